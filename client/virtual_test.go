package client_test

import (
	"context"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"meterline/client"
	"meterline/internal/wire/transport"
)

// pipeListener accepts connections in memory. A goroutine that waits on a socket would stop virtual time.
type pipeListener struct {
	addr   net.Addr
	conns  chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func (l *pipeListener) Addr() net.Addr { return l.addr }

func (l *pipeListener) Close() error {
	l.close()
	return nil
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) dial() (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed.Done():
		return nil, syscall.ECONNREFUSED
	}
}

// readAhead gives a pipe a receive buffer, as a socket has. Without one, a node that refuses a call and a client that sends its next wait for each other.
func readAhead(conn net.Conn) net.Conn {
	near, far := net.Pipe()
	chunks := make(chan []byte, 1024)
	go func() {
		defer close(chunks)
		for chunk := make([]byte, 4096); ; {
			n, err := conn.Read(chunk)
			if err != nil {
				return
			}
			chunks <- slices.Clone(chunk[:n])
		}
	}()
	go func() {
		defer far.Close()
		for chunk := range chunks {
			_, _ = far.Write(chunk) // it fails only once the client has hung up
		}
	}()
	go func() {
		defer conn.Close()
		_, _ = io.Copy(conn, far)
	}()
	return near
}

var testsBegan = time.Now()

// onVirtualTime is for every test that has a fake. The model answers under one lock, and the client repeats
// a call that is slow and then gives up, so on the real clock a busy machine would change what a test sees.
func onVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(testsBegan)) // since the transport counts from the start of the process
		test(t)
	})
}

// callTime is what a call takes on pipes, so that an answer is later than its question.
const callTime = 100 * time.Microsecond

// newFake serves on pipes, for use inside onVirtualTime.
func newFake(t *testing.T, nodes int, security transport.Security) *fake {
	var listeners []net.Listener
	for node := range nodes {
		l := &pipeListener{addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + node}, conns: make(chan net.Conn)}
		l.closed, l.close = context.WithCancel(t.Context())
		listeners = append(listeners, l)
	}
	f := newFakeOn(t, listeners, security, callTime)
	f.newClient = func(config client.Config) (*client.Client, error) {
		return client.NewSecured(config, transport.Security{
			Connect: func(_ context.Context, _, addr string) (net.Conn, error) {
				node := slices.Index(f.addrs, addr)
				if node < 0 {
					return nil, syscall.ECONNREFUSED
				}
				conn, err := listeners[node].(*pipeListener).dial()
				if err == nil && f.buffersReplies {
					conn = readAhead(conn)
				}
				return conn, err
			},
		})
	}
	return f
}
