package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

const (
	// unreadTime is how long a stalled reader has to come back for its answer's ending.
	unreadTime = time.Hour
	// maxRestBytes is far more than a query writes once it is interrupted.
	maxRestBytes = 8 << 20
	// directBytes of a whole answer fit in a socket's buffer, unless its reader has left earlier ones there.
	directBytes = 64 << 10
)

var errStalled = errors.New("its reader paused for too long")

// outlet sends an answer's pieces. A write that is cut at its deadline leaves a body that may read as whole, so
// a stalled one goes on. Only the query is ended, and the ending that it writes waits behind that piece.
type outlet struct {
	w         http.ResponseWriter
	interrupt context.CancelCauseFunc
	// stalled, unless nil, gives the outcome of the write that outlasted its time. Later pieces are in rest.
	stalled    chan error
	pieceBytes int
	rest       []byte
}

// sendDirectly is for a piece that is all of the answer, or that has its length in the headers.
func (o *outlet) sendDirectly(p []byte, timeout time.Duration) error {
	_ = http.NewResponseController(o.w).SetWriteDeadline(time.Now().Add(timeout))
	_, err := o.w.Write(p)
	return err
}

// send keeps the piece whose write stalls, and no other.
func (o *outlet) send(p []byte, timeout time.Duration) error {
	if o.stalled != nil {
		if len(o.rest)+len(p) > maxRestBytes {
			return errStalled
		}
		o.rest = append(o.rest, p...)
		return nil
	}
	_ = http.NewResponseController(o.w).SetWriteDeadline(time.Now().Add(unreadTime))
	done := make(chan error, 1)
	go func() { done <- o.writeAndFlush(p) }()
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case err := <-done:
		return err
	case <-timer.C:
		o.stalled, o.pieceBytes = done, len(p)
		o.interrupt(errStalled)
		return nil
	}
}

func (o *outlet) writeAndFlush(p []byte) (err error) {
	// net/http would have kept a panic on the handler's goroutine to this connection.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("writing panicked: %v", cause)
		}
	}()
	if _, err := o.w.Write(p); err != nil {
		return err
	}
	return http.NewResponseController(o.w).Flush()
}

// awaitReader delivers what a stalled reader has left unread, if there is room to keep that.
func (o *outlet) awaitReader(unread *pool) error {
	lease := unread.lease()
	defer lease.release()
	// TLS has a copy of the piece.
	if err := lease.grow(2*o.pieceBytes + cap(o.rest)); err != nil {
		_ = http.NewResponseController(o.w).SetWriteDeadline(time.Now())
		return errors.Join(errStalled, <-o.stalled)
	}
	if err := <-o.stalled; err != nil {
		return err
	}
	return o.writeAndFlush(o.rest)
}
