package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"meterline/internal/protocol"
)

// pingAfter is the idle time in which no machine can lose power and come back.
const pingAfter = 250 * time.Millisecond

var errStale = errors.New("the node closed the connection")

// repeatable says whether a call may run twice without its caller knowing.
//
// A pooled connection may lead to a process that is gone. A repeatable call
// finds out by trying, and goes again. Any other checks the connection first,
// because once it is sent nobody can tell whether it ran.
func repeatable(method uint8) bool {
	switch method {
	case protocol.MethodHello, protocol.MethodLocate, protocol.MethodScan, protocol.MethodCopy, protocol.MethodStatus:
		return true
	}
	return false
}

// Stream is the reply to a call, and must be closed. It is for one goroutine at
// a time; to interrupt it from another, cancel the call's context.
type Stream struct {
	pool   *Pool
	ctx    context.Context
	addr   string
	method uint8

	exchange *exchange // nil once the connection is given up
	loan     *buffer   // under the frame last returned
	err      error

	mayRepeat bool
	request   []byte // a copy, if mayRepeat
}

// Call sends a request, which it does not keep. ctx bounds the whole stream.
// Every error from Call is ErrNotSent; so are a server's refusals, from Recv.
func (p *Pool) Call(ctx context.Context, addr string, method uint8, request []byte) (*Stream, error) {
	s := &Stream{pool: p, ctx: ctx, addr: addr, method: method}
	if err := s.send(request); err != nil {
		return nil, notSent{s.describe(err)}
	}
	if repeatable(method) && s.exchange.conn.pooled {
		s.mayRepeat, s.request = true, bytes.Clone(request)
	}
	return s, nil
}

// describe never wraps io.EOF, as a broken handshake would, since that means a clean end.
func (s *Stream) describe(err error) error {
	return fmt.Errorf("node %s: %w", s.addr, unexpectedEOF(err))
}

func (s *Stream) send(request []byte) error {
	if err := checkLength(len(request)); err != nil {
		return err
	}
	const attempts = 3 // a failure closes the idle connections, so the second is nearly always new
	for attempt := 1; ; attempt++ {
		if err := s.ctx.Err(); err != nil {
			return err
		}
		conn, err := s.pool.get(s.ctx, s.addr)
		if err != nil {
			return err
		}
		if !repeatable(s.method) {
			conn, err = s.checked(conn)
		}
		if err == nil {
			s.exchange, err = startExchange(s.ctx, s.pool, conn, header{kind: kindCall, method: s.method}, request)
		}
		if err == nil || attempt == attempts {
			return err
		}
	}
}

// checked returns a connection that was alive a moment ago, or gives conn up.
func (s *Stream) checked(conn *clientConn) (*clientConn, error) {
	if conn.socket.readable() {
		s.pool.discard(conn, errStale)
		return nil, errStale
	}
	if now()-conn.idleSince < pingAfter {
		return conn, nil
	}
	ping, err := startExchange(s.ctx, s.pool, conn, header{kind: kindPing}, nil)
	if err != nil {
		return nil, err
	}
	if _, _, _, err = ping.receive(); err == nil && ping.keep() {
		return conn, nil
	}
	if err != nil {
		ping.finish()
		return nil, err
	}
	s.pool.discard(conn, nil)
	return nil, ping.explain(errStale)
}

// Recv returns the next frame, valid until the next Recv or Close. The error
// is io.EOF only after the handler has ended the stream cleanly.
func (s *Stream) Recv() ([]byte, error) {
	switch {
	case s.err != nil:
		return nil, s.err
	case s.exchange.ended:
		return nil, s.end(io.EOF)
	case s.ctx.Err() != nil:
		return nil, s.end(s.describe(s.ctx.Err()))
	}
	s.loan.release()
	k, body, loan, err := s.exchange.receive()
	s.loan = loan
	if s.mayRepeat {
		s.mayRepeat = false
		if s.exchange.broken != nil {
			return s.repeat()
		}
	}
	switch {
	case err != nil:
		return nil, s.end(s.describe(err))
	case k == kindData || k == kindLast:
		return body, nil
	case k == kindEnd:
		return nil, s.end(io.EOF)
	}
	return nil, s.end(s.describe(remoteError(k, body)))
}

// Take is like Recv, but the frame is the caller's until it passes it to Release.
func (s *Stream) Take() ([]byte, error) {
	frame, err := s.Recv()
	if err != nil {
		return nil, err
	}
	if loan := s.loan; loan != nil {
		s.loan = nil
		return loan.bytes, nil
	}
	return bytes.Clone(frame), nil
}

func (s *Stream) repeat() ([]byte, error) {
	s.exchange.finish()
	s.exchange = nil
	if err := s.send(s.request); err != nil {
		return nil, s.end(s.describe(err))
	}
	return s.Recv()
}

func remoteError(k kind, message []byte) error {
	switch k {
	case kindDenied:
		return notSent{fmt.Errorf("%w: %s", ErrDenied, message)}
	case kindOverloaded:
		return notSent{fmt.Errorf("%w: %s", ErrOverloaded, message)}
	case kindExpired:
		return notSent{context.DeadlineExceeded}
	case kindTimedOut:
		return context.DeadlineExceeded
	}
	return errors.New(string(message))
}

// Close cancels the call if it is still running. It never blocks, and may be repeated.
func (s *Stream) Close() {
	if s.err == nil {
		_ = s.end(ErrClosed)
	}
}

func (s *Stream) end(err error) error {
	s.loan.release()
	if s.exchange != nil {
		s.exchange.finish()
	}
	s.loan, s.exchange, s.err = nil, nil, err
	return err
}
