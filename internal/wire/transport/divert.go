package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"meterline/internal/base/admission"
)

// ConnHandler speaks another protocol on a connection from which nothing has been read. The context ends, and
// the connection is closed, when the server is.
type ConnHandler func(ctx context.Context, conn net.Conn)

// divertingListener passes on the connections that are not ServerConfig.Other's.
// Each waits for its first byte on a goroutine of its own, so a silent one holds up no other.
type divertingListener struct {
	net.Listener
	server   *Server
	accepted chan accepted
	closed   context.Context
	close    context.CancelFunc
	// passing is held for reading by each connection that waits for net/http.
	passing sync.RWMutex
}

type accepted struct {
	conn net.Conn
	err  error
}

func (s *Server) diverting(listener net.Listener) net.Listener {
	l := &divertingListener{Listener: listener, server: s, accepted: make(chan accepted)}
	l.closed, l.close = context.WithCancel(s.ctx)
	go func() {
		for count := 1; l.closed.Err() == nil; count++ {
			// Those that net/http is not ready for stay in the kernel, where they count against no limit.
			if count%s.acceptsAtOnce() == 0 {
				admission.GiveWay()
				l.passing.Lock()
				l.passing.Unlock() //nolint:staticcheck // it only waits
			}
			if conn, err := listener.Accept(); err != nil {
				l.pass(accepted{err: err})
			} else {
				go l.sort(socketUnder(conn))
			}
		}
	}()
	return l
}

func (l *divertingListener) sort(sock *socket) {
	s := l.server
	s.idle.note(sock, true)
	keep := context.AfterFunc(l.closed, func() { _ = sock.Close() })
	first, err := sock.firstByte()
	s.idle.note(sock, false)
	const tlsHandshake = 22
	sock.plain = s.config.AlsoPlain && first != tlsHandshake
	switch {
	case !keep() || err != nil:
	case first == 0:
		defer context.AfterFunc(s.ctx, func() { _ = sock.Close() })()
		s.config.Other(s.ctx, sock)
	case l.pass(accepted{conn: sock}):
		return
	}
	_ = sock.Close()
}

func (l *divertingListener) pass(a accepted) (taken bool) {
	l.passing.RLock()
	defer l.passing.RUnlock()
	select {
	case l.accepted <- a:
		return true
	case <-l.closed.Done():
		return false
	}
}

func (l *divertingListener) Accept() (net.Conn, error) {
	select {
	case a := <-l.accepted:
		return a.conn, a.err
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *divertingListener) Close() error {
	l.close()
	return l.Listener.Close()
}

// firstByte waits for a byte, and leaves it to be read.
func (s *socket) firstByte() (byte, error) {
	conn, ok := s.Conn.(syscall.Conn)
	if !ok {
		return 0, errors.ErrUnsupported
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	_ = s.SetReadDeadline(time.Now().Add(httpIdleTimeout))
	var first [1]byte
	var n int
	err = raw.Read(func(fd uintptr) (done bool) {
		var err error = unix.EINTR
		for errors.Is(err, unix.EINTR) {
			n, _, err = unix.Recvfrom(int(fd), first[:], unix.MSG_PEEK)
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	if err == nil && n < 1 {
		err = net.ErrClosed
	}
	return first[0], errors.Join(err, s.SetReadDeadline(time.Time{}))
}
