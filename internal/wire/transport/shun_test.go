package transport

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// lateListener accepts a connection only once it has spoken, as a server that is behind would.
type lateListener struct{ net.Listener }

func (l lateListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		_, _ = newSocket(conn).firstByte()
	}
	return conn, err
}

func TestAShunnedReaderIsRefusedUnreadAndNobodyElse(t *testing.T) {
	t.Parallel()
	server := NewServer(ServerConfig{Calls: echo, HTTP: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/points" {
			Shun(w, r, false, time.Hour)
		}
	})})
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(lateListener{listener}) }()
	defer server.Close()
	want := func(status int, request string) {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, request+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Errorf("%s: %v", request, err)
			return
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if refused := status != http.StatusOK; err != nil || response.StatusCode != status || refused != strings.Contains(string(body), "busy") || refused != (response.Header.Get("Retry-After") != "") {
			t.Errorf("%s: %s %v %s %v", request, response.Status, response.Header, body, err)
		}
	}
	want(http.StatusOK, "GET /v1/points")
	var shunned sync.WaitGroup
	shunned.Go(func() { want(http.StatusServiceUnavailable, "GET /v1/points") })
	want(http.StatusOK, "POST /write")
	want(http.StatusOK, "GET /health")
	shunned.Wait()
	eventually(t, "no connection to be counted", func() bool { return server.connections.Load() == 0 })
	mustEcho(t, newPool(t, Security{}), listener.Addr().String(), read)
}
