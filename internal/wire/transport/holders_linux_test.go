package transport

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestTheLargestHolderOfConnectionsGivesWayAtTheLimit(t *testing.T) {
	const limit = 8
	messages := make(chan []byte, 1)
	n := startNode(t, ServerConfig{MaxConnections: limit + 1, Messages: func(m []byte) { messages <- m }, HTTP: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})})
	// hold makes a request that never ends.
	hold := func(from byte) (status int) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}
		conn, err := dialer.Dial("tcp", n.addr)
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
		must(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // it ends with the connection
		must(t, err)
		return response.StatusCode
	}
	newMesh(t, Security{}, nil).Send(n.addr, LaneControl, nil)
	receive(t, messages)
	for range limit {
		if status := hold(1); status != http.StatusOK {
			t.Fatalf("below the limit, one address got %d", status)
		}
	}
	for range 2 {
		if status := hold(2); status != http.StatusOK {
			t.Fatalf("at the limit, another address got %d", status)
		}
	}
	if status := hold(1); status != http.StatusServiceUnavailable {
		t.Errorf("at the limit, the largest holder got %d", status)
	}
	if err := n.conns()[0].SetWriteDeadline(time.Time{}); err != nil {
		t.Errorf("the peer's connection, the oldest from that address, was closed: %v", err)
	}
}
