package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

// slowUplink relays one connection to addr. It passes on 200 KB a second at most, until fast is closed.
func slowUplink(t *testing.T, addr string, fast <-chan struct{}) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	far, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), far.Close() })
	go func() {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		_ = near.(*net.TCPConn).SetReadBuffer(128 << 10)
		go func() { _, _ = io.Copy(near, far) }()
		for ; err == nil; _, err = io.CopyN(far, near, 20<<10) {
			select {
			case <-fast:
			case <-time.After(100 * time.Millisecond):
			}
		}
	}()
	return listener.Addr().String()
}

func TestARequestThatIsSlowToSendKeepsItsSession(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		fast := make(chan struct{})
		addr := slowUplink(t, startNode(t, ServerConfig{Security: security, Calls: echo}).addr, fast)
		pool := newPool(t, security)
		mustEcho(t, pool, addr, write)
		socket := pool.sessionFor(&Call{Addr: addr}).out.wire.socket
		must(t, socket.Conn.(*net.TCPConn).SetWriteBuffer(128<<10))
		socket.giveUpAfter(time.Hour) // unlike a real link, the relay closes its window
		time.AfterFunc(outboxStallTimeout+2*time.Second, func() { close(fast) })
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err := call(ctx, pool, addr, write, noise()[:4<<20])
		must(t, err)
	})
}
