package transport

import (
	"context"
	"io"
	"net"
	"testing"
)

func TestAnotherProtocolSharesThePort(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		n := startNode(t, ServerConfig{Security: security, Calls: echo, Other: func(_ context.Context, conn net.Conn) { _, _ = io.Copy(conn, conn) }})
		dial := func() net.Conn {
			conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", n.addr)
			must(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			return conn
		}
		silent, other := dial(), dial()
		const message = "\x00hello"
		_, err := io.WriteString(other, message)
		must(t, err)
		back := make([]byte, len(message))
		if _, err = io.ReadFull(other, back); err != nil || string(back) != message {
			t.Fatalf("got %q, %v", back, err)
		}
		mustEcho(t, newPool(t, security), n.addr, 1)

		n.stop()
		for _, conn := range []net.Conn{silent, other} {
			if _, err := conn.Read(back); err == nil {
				t.Error("a connection outlived the server")
			}
		}
		eventually(t, "no connection to be counted", func() bool { return n.connections.Load() == 0 })
	})
}
