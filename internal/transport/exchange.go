package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// Limits on draining a cancelled call. Beyond them a new connection is cheaper.
const (
	drainTimeout  = time.Second
	maxDrainBytes = 4 << 20
)

var longAgo = time.Unix(1, 0)

// exchange is one request and its reply, on a connection borrowed from the pool.
type exchange struct {
	pool   *Pool
	conn   *clientConn
	ctx    context.Context
	sentAt time.Duration
	ended  bool  // the last frame's header has been read
	broken error // the connection cannot be used again

	// stopWatching is nil if ctx can never end. interrupted is done when interrupt has returned.
	stopWatching func() bool
	interrupted  sync.WaitGroup

	mu         sync.Mutex // orders interrupt against the end of sending
	sent       bool
	cancelSent bool
}

// startExchange sends one frame. If it fails, the server has not got all of it.
func startExchange(ctx context.Context, pool *Pool, conn *clientConn, h header, body []byte) (*exchange, error) {
	e := &exchange{pool: pool, conn: conn, ctx: ctx, sentAt: now()}
	if deadline, ok := ctx.Deadline(); ok {
		h.clock = conn.clock.translate(deadline, e.sentAt)
	}
	if ctx.Done() != nil {
		e.interrupted.Add(1)
		e.stopWatching = context.AfterFunc(ctx, e.interrupt)
	}
	if err := conn.writeFrame(h, body); err != nil {
		err = e.explain(err)
		e.broken = err
		e.finish()
		return nil, err
	}
	e.mu.Lock()
	e.sent = true
	e.mu.Unlock()
	return e, nil
}

// interrupt wakes the caller, and tells the server even if the caller is busy elsewhere.
func (e *exchange) interrupt() {
	defer e.interrupted.Done()
	e.mu.Lock()
	defer e.mu.Unlock()
	_ = e.conn.SetDeadline(longAgo)
	if e.sent {
		e.sendCancel()
	}
}

func (e *exchange) sendCancel() {
	e.cancelSent = true
	_ = e.conn.SetWriteDeadline(time.Now().Add(drainTimeout))
	if e.conn.writeFrame(header{kind: kindCancel}) != nil {
		_ = e.conn.Close()
	}
}

// explain replaces the error of an interrupted read or write with its cause.
func (e *exchange) explain(err error) error {
	switch {
	case e.ctx.Err() != nil:
		return e.ctx.Err()
	case e.pool.ctx.Err() != nil:
		return ErrClosed
	}
	return err
}

func (e *exchange) nextHeader() (header, error) {
	h, err := e.conn.frames.next()
	if err != nil {
		return h, err
	}
	if h.kind < kindData || h.kind > kindExpired {
		return h, fmt.Errorf("unknown frame kind %d", h.kind)
	}
	if e.ended = h.kind != kindData; e.ended {
		e.conn.clock.observe(h.clock, e.sentAt, now())
	}
	return h, nil
}

// receive returns the next frame, as frameReader.body does.
func (e *exchange) receive() (k kind, body []byte, loan *buffer, err error) {
	h, err := e.nextHeader()
	if err == nil {
		body, loan, err = e.conn.frames.body()
	}
	if err != nil {
		if e.ctx.Err() == nil { // otherwise draining may save the connection
			e.broken = err
		}
		return 0, nil, nil, e.explain(err)
	}
	return h.kind, body, loan, nil
}

// finish gives up the connection, without waiting for the network.
func (e *exchange) finish() {
	interrupted := e.stopWatching != nil && !e.stopWatching()
	switch {
	case e.broken != nil:
		e.pool.discard(e.conn, e.broken)
	case e.ended && !interrupted:
		e.pool.put(e.conn)
	default:
		e.pool.background(func() {
			if interrupted {
				e.interrupted.Wait()
			}
			if e.drain() == nil {
				e.pool.put(e.conn)
			} else {
				e.pool.discard(e.conn, nil)
			}
		})
	}
}

// drain cancels the call and reads to its end, so that hedging costs no handshakes.
func (e *exchange) drain() error {
	if !e.ended && !e.cancelSent {
		e.sendCancel()
	}
	_ = e.conn.SetReadDeadline(time.Now().Add(drainTimeout))
	for drained := 0; !e.ended; {
		h, err := e.nextHeader()
		if err != nil {
			return err
		}
		if drained += h.length; drained > maxDrainBytes {
			return errors.New("too much to drain")
		}
	}
	return errors.Join(e.conn.frames.skip(), e.conn.SetDeadline(time.Time{}))
}

// keep ends the exchange in place of finish, and reports whether the caller may go on using the connection.
func (e *exchange) keep() bool {
	return (e.stopWatching == nil || e.stopWatching()) && e.ended
}
