package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/base/admission"
)

// webConn is a connection as net/http sees it. It lies above TLS, so that it can look at a request before net/http does.
type webConn struct {
	net.Conn
	sock    *socket
	server  *Server
	started func()
	// between means that the next read begins a request, used that there has been one, and spared that it was not refused for load.
	between, used, spared bool
	// heading means that the request's headers are still coming, and stall is the longest wait for more of them.
	heading bool
	stall   atomic.Int64
	// idledAt is when idleAnew last moved the deadlines, or zero while they are net/http's.
	idledAt time.Duration
}

// secureWebConn is a webConn with TLS.
type secureWebConn struct{ *webConn }

// acceptsAtOnce new connections take about 10 ms to reach a door. With fewer, a collector's waits too long behind them in the kernel.
func (s *Server) acceptsAtOnce() int {
	if s.config.Security.ListenTLS != nil {
		return 32
	}
	return 128
}

type webListener struct {
	net.Listener
	server   *Server
	tls      *tls.Config // may be nil
	accepted int
	// starting counts the connections whose goroutines have yet to run.
	starting sync.WaitGroup
}

func (l *webListener) Accept() (net.Conn, error) {
	// Go hardly looks at the network while goroutines are runnable, so a steady stream of new ones would shut out peers' messages.
	if l.accepted++; l.accepted%l.server.acceptsAtOnce() == 0 {
		l.starting.Wait()
		admission.GiveWay()
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.starting.Add(1)
	c := &webConn{Conn: conn, sock: socketUnder(conn), server: l.server, started: sync.OnceFunc(l.starting.Done)}
	if l.tls == nil || c.sock.plain {
		return c, nil
	}
	c.Conn = tls.Server(conn, l.tls)
	return secureWebConn{c}, nil
}

func asWebConn(conn net.Conn) *webConn {
	if secure, ok := conn.(secureWebConn); ok {
		return secure.webConn
	}
	return conn.(*webConn)
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, asWebConn(conn))
}

// socketOf takes a request's context, and returns nil unless the request came to a Server.
func socketOf(ctx context.Context) *socket {
	if c, ok := ctx.Value(connKey{}).(*webConn); ok {
		return c.sock
	}
	return nil
}

// AddrOf takes a request's context, and returns the zero Addr unless the request came to a Server.
func AddrOf(ctx context.Context) (from netip.Addr) {
	if sock := socketOf(ctx); sock != nil {
		from = sock.holding.addr
	}
	return from
}

// noteState is the http.Server's ConnState.
func noteState(conn net.Conn, state http.ConnState) {
	c := asWebConn(conn)
	c.between, c.heading = state == http.StateNew || state == http.StateIdle, false
	if c.between {
		c.stall.Store(0)
	}
	c.server.idle.note(c.sock, c.between)
}

func (c *webConn) Read(p []byte) (int, error) {
	if c.heading {
		return c.readHeaders(p)
	} else if !c.between {
		return c.Conn.Read(p)
	}
	c.between, c.heading = false, true
	c.started()
	// Clients keep spare connections that they have never used, and a write fails if it meets the closing of one.
	if !c.used {
		_ = c.idleAnew() // the read fails too
	}
	for {
		n, err := c.Conn.Read(p)
		if err != nil {
			c.server.stiles.ended.Pass(closingCost)
			return n, err
		}
		shed, err := c.sheds(p[:n])
		if !shed {
			if beginsWrite(p[:n]) {
				c.server.idle.noteWriter(c.sock)
			}
			c.server.stiles.arrived.Pass(headersCost)
			shed, err = c.sheds(p[:n]) // those before it may have taken the room
		}
		if c.used = true; err != nil {
			return 0, err
		} else if !shed {
			return n, c.handOver()
		}
	}
}

// readHeaders hangs up if they time out. net/http would answer a cut line with 400, on which a collector drops its batch.
func (c *webConn) readHeaders(p []byte) (int, error) {
	began := now()
	n, err := c.Conn.Read(p)
	if c.stall.Store(max(c.stall.Load(), int64(now()-began))); errors.Is(err, os.ErrDeadlineExceeded) {
		_ = c.sock.Close()
	}
	return n, err
}

// handOver readies the connection for net/http to read a request.
func (c *webConn) handOver() error {
	if c.spared = true; c.idledAt == 0 {
		return nil
	}
	c.idledAt = 0
	return errors.Join(c.SetReadDeadline(time.Now().Add(handshakeTimeout)), c.SetWriteDeadline(time.Time{}))
}

// idleAnew gives the connection about the time of an idle one. Moving its timers for each refusal would add much to the cost.
func (c *webConn) idleAnew() error {
	if c.idledAt != 0 && now()-c.idledAt < handshakeTimeout {
		return nil
	}
	c.idledAt = now()
	return c.SetDeadline(time.Now().Add(httpIdleTimeout))
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *webConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// ConnectionState is the first thing that net/http asks for, so it shakes hands. If that fails, so does the first read.
func (c secureWebConn) ConnectionState() tls.ConnectionState {
	c.started()
	secure := c.Conn.(*tls.Conn)
	_ = c.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := secure.Handshake(); err != nil {
		// Any port scan fails handshakes.
		c.server.config.Logger.Debug("TLS handshake error", "from", c.RemoteAddr(), "error", err)
		if wrong, ok := errors.AsType[tls.RecordHeaderError](err); ok && wrong.Conn != nil && 'A' <= wrong.RecordHeader[0] && wrong.RecordHeader[0] <= 'Z' {
			_, _ = io.WriteString(wrong.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		}
		_ = c.sock.Close()
	}
	_ = c.SetDeadline(time.Time{})
	return secure.ConnectionState()
}
