package client_test

import (
	"context"
	"net"
	"slices"
	"testing"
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
		return nil, net.ErrClosed
	}
}

var testsBegan = time.Now()

// startOnVirtualTime is start, for use inside synctest.Test.
func startOnVirtualTime(t *testing.T, nodes int) (*fake, *client.Client) {
	return startOnVirtualTimeWith(t, nodes, client.Config{})
}

func startOnVirtualTimeWith(t *testing.T, nodes int, config client.Config) (*fake, *client.Client) {
	time.Sleep(time.Until(testsBegan)) // since the transport counts from the start of the process
	var listeners []net.Listener
	for node := range nodes {
		l := &pipeListener{addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + node}, conns: make(chan net.Conn)}
		l.closed, l.close = context.WithCancel(t.Context())
		listeners = append(listeners, l)
	}
	f := newFakeOn(t, listeners, plain)
	config.Addrs = f.addrs[:2]
	c, err := client.NewSecured(config, transport.Security{
		Connect: func(_ context.Context, _, addr string) (net.Conn, error) {
			return listeners[slices.Index(f.addrs, addr)].(*pipeListener).dial()
		},
	})
	must(t, err)
	t.Cleanup(c.Close)
	return f, c
}
