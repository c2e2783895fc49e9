package transport

import (
	"errors"
	"time"
)

const (
	// replyStallTimeout bounds how long one frame may wait for a reader, since a scan pins files meanwhile.
	replyStallTimeout = 2 * time.Minute
	// deadlineGrace lets a frame that was begun in time be completed, which saves the connection.
	deadlineGrace = time.Second
)

var errReplyEnded = errors.New("the reply has already ended")

// Reply sends a call's frames, from one goroutine at a time. Its methods block
// while the caller is not reading, and keep no part once they return. Parts may
// be mapped from files: a memory fault fails this call alone.
type Reply struct {
	wire   *wire
	call   *callContext
	ended  bool
	broken error
}

// Send sends the parts, joined, as one frame.
func (r *Reply) Send(parts ...[]byte) error { return r.send(kindData, parts) }

// Finish is like Send, and ends the stream in the same write. The handler
// should return soon after, as the connection's next call waits for that.
func (r *Reply) Finish(parts ...[]byte) error { return r.send(kindLast, parts) }

func (r *Reply) send(k kind, parts [][]byte) error {
	if r.broken != nil {
		return r.broken
	}
	if r.ended {
		return errReplyEnded
	}
	if err := checkLength(totalBytes(parts)); err != nil {
		return err
	}
	// A last frame goes out regardless: it may tell a caller what became of its write.
	if k != kindLast {
		if r.wire.socket.readable() { // only a cancellation or a close can arrive now
			r.call.cancel(nil)
		}
		if err := r.call.Err(); err != nil {
			return err
		}
	}
	clock := now()
	patience := replyStallTimeout
	if r.call.deadline != noDeadline {
		patience = min(patience, max(r.call.deadline-clock, 0)+deadlineGrace)
	}
	_ = r.wire.SetWriteDeadline(processStart.Add(clock + patience))
	if r.broken = r.wire.writeFrame(header{kind: k, clock: clock}, parts...); r.broken != nil {
		r.call.cancel(nil)
		_ = r.wire.Close()
	}
	r.ended = k == kindLast
	return r.broken
}
