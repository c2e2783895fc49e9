package transport

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/base/flow"
)

var answerAll = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})

func TestReadersConnectionsDoNotPushOutACollectors(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		const limit = 8
		n := startNode(t, ServerConfig{Security: security, HTTP: answerAll, MaxConnections: limit})
		collector := newWebSender(t, security, n.addr)
		collector.want(http.StatusOK, "POST /write", "", "x")
		for range limit - 1 {
			newWebSender(t, security, n.addr).want(http.StatusOK, "GET /", "", "")
		}
		time.Sleep(flow.Silence)
		newWebSender(t, security, n.addr).want(http.StatusOK, "GET /", "", "")
		collector.want(http.StatusOK, "POST /write", "", "x")
	})
}

func TestAConnectionWithAnUnreadRequestIsNotIdle(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	sender := newWebSender(t, Security{}, listener.Addr().String())
	conn, err := listener.Accept()
	must(t, err)
	defer conn.Close()
	var idle idleSockets
	sock := newSocket(conn)
	sock.onClose = func() {}
	idle.note(sock, true)
	sock.idle.since -= time.Minute
	_, err = io.WriteString(sender.conn, "POST")
	must(t, err)
	eventually(t, "the request to arrive", sock.readable)
	if idle.closeOldest(0) {
		t.Error("it was closed")
	}
}

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return nil }

func TestASpareConnectionLastsAsLongAsAnIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, listener := NewServer(ServerConfig{HTTP: answerAll}), make(pipeListener)
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		began := time.Now()
		dial := func() webSender {
			near, far := net.Pipe()
			listener <- far
			return webSender{t, near, bufio.NewReader(near)}
		}
		closesAfter := func(s webSender, want time.Duration) {
			if _, err := io.ReadAll(s.in); err != nil || time.Since(began) != want {
				t.Errorf("it was closed after %v, and not %v: %v", time.Since(began), want, err)
			}
		}
		spare, silent, dawdling := dial(), dial(), dial()
		_, err := io.WriteString(dawdling.conn, "GET / HTTP/1.1\r\n")
		must(t, err)
		closesAfter(dawdling, handshakeTimeout)
		time.Sleep(100 * time.Second)
		spare.want(http.StatusOK, "POST /write", "", "x")
		closesAfter(silent, httpIdleTimeout)
	})
}
