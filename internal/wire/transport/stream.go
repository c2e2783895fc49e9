package transport

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

// maxUnreadBytes bounds what a Stream keeps for a caller that is not reading.
const maxUnreadBytes = 4 * MaxFrameBytes

// Stream is a call for a caller that waits, and must be closed. It is for one
// goroutine at a time; to interrupt it from another, cancel its context.
type Stream struct {
	call Call
	// unwatch stops its context from cancelling it.
	unwatch func() bool
	// last is the frame that Recv last returned.
	last []byte
	news chan struct{}

	mu     sync.Mutex
	frames [][]byte
	unread int
	err    error
}

// Call sends a request, which it does not keep. ctx bounds the whole stream. An error from
// Call is ErrNotSent. So are those from Recv that say why the call could not be made.
func (p *Pool) Call(ctx context.Context, addr string, method uint8, request []byte) (*Stream, error) {
	if err := ctx.Err(); err != nil {
		return nil, notSent{fmt.Errorf("node %s: %w", addr, err)}
	}
	s := &Stream{news: make(chan struct{}, 1)}
	s.call = Call{Addr: addr, Method: method, Class: flow.Small, Request: bytes.Clone(request), Receiver: (*streamReceiver)(s)}
	if method == protocol.MethodCopy {
		s.call.Class = flow.Bulk
	}
	s.call.Deadline, _ = ctx.Deadline()
	p.Start(&s.call).Flush()
	s.unwatch = context.AfterFunc(ctx, func() { s.cancel(ctx.Err()) })
	return s, nil
}

// Ask makes a call that has one reply frame. A nil request is an empty one.
func (p *Pool) Ask(ctx context.Context, addr string, method uint8, request msgp.Marshaler, reply msgp.Unmarshaler) (err error) {
	var body []byte
	if request != nil {
		if body, err = request.MarshalMsg(nil); err != nil {
			return err
		}
	}
	stream, err := p.Call(ctx, addr, method, body)
	if err != nil {
		return err
	}
	defer stream.Close()
	frame, err := stream.Recv()
	if err != nil {
		return err
	}
	if _, err = reply.UnmarshalMsg(frame); err != nil {
		return fmt.Errorf("node %s: bad reply: %w", addr, err)
	}
	return nil
}

// streamReceiver keeps Receiver's methods off Stream.
type streamReceiver Stream

func (r *streamReceiver) Frame(frame []byte, _ flow.Report) {
	r.mu.Lock()
	if r.err == nil {
		r.frames, r.unread = append(r.frames, frame), r.unread+len(frame)
	}
	tooMuch := r.unread > maxUnreadBytes
	r.mu.Unlock()
	if r.signal(); tooMuch {
		(*Stream)(r).cancel(fmt.Errorf("over %d bytes of the reply are unread", maxUnreadBytes))
	}
}

func (r *streamReceiver) End(err error) {
	r.mu.Lock()
	if r.err == nil {
		r.err = err
	}
	r.mu.Unlock()
	r.signal()
}

func (r *streamReceiver) signal() {
	select {
	case r.news <- struct{}{}:
	default:
	}
}

// Recv returns the next frame, valid until the next Recv or Close. The error
// is io.EOF only after the handler has ended the stream cleanly.
func (s *Stream) Recv() ([]byte, error) {
	Release(s.last)
	for s.last = nil; ; {
		s.mu.Lock()
		frames, err := s.frames, s.err
		if len(frames) > 0 {
			s.last, s.frames, s.unread = frames[0], frames[1:], s.unread-len(frames[0])
		}
		s.mu.Unlock()
		if len(frames) > 0 {
			return s.last[:len(s.last):len(s.last)], nil
		} else if err != nil {
			return nil, err
		}
		<-s.news
	}
}

// Close cancels the call if it is still running. It never blocks, and may be repeated.
func (s *Stream) Close() {
	s.unwatch()
	s.cancel(ErrClosed)
}

// cancel ends the stream, unless it has ended, and tells the node.
func (s *Stream) cancel(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return
	}
	defer (*streamReceiver)(s).signal()
	s.frames, s.unread, s.err = nil, 0, fmt.Errorf("node %s: %w", s.call.Addr, cause)
	if session := s.call.session.Load(); session.withdraw(&s.call, true) {
		s.err = notSent{s.err}
	} else {
		session.Flush()
	}
}
