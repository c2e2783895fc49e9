package transport

import (
	"fmt"
	"time"
)

// maxBriefBatch bounds the calls that a BriefHandler is given at once.
const maxBriefBatch = 128

// BriefHandler takes the brief calls that arrived together. The slice and the
// requests are valid until it returns, and meanwhile the connection is not read.
// Each call should be answered or declined once, then or later, from any goroutine.
type BriefHandler func(calls []BriefCall)

// BriefCall is a small request, whose reply is one small frame.
type BriefCall struct {
	Method  uint8
	Request []byte
	Reply   BriefReply
}

// BriefReply answers a BriefCall. Its methods never wait for the caller.
type BriefReply struct {
	out *outbox
	id  callID
}

// Answer queues the parts, joined, and keeps none. They may be mapped from files.
func (r BriefReply) Answer(parts ...[]byte) {
	if !r.out.add(r.id.header(kindLast), parts...) {
		r.Decline()
	}
}

// Decline tells the caller to make an ordinary call instead.
func (r BriefReply) Decline() {
	if !r.out.add(r.id.header(kindDeclined)) {
		_ = r.out.wire.Close()
	}
}

// Flush sends the replies that are queued on this one's connection.
func (r BriefReply) Flush() { r.out.flush() }

// serveBriefs serves the rest of a connection, whose first brief call has header h.
func (c *callServer) serveBriefs(h header) error {
	out := &outbox{wire: c.wire}
	defer out.close()
	_ = c.wire.SetWriteDeadline(time.Time{})
	var calls []BriefCall
	var requests []byte
	for {
		if h.kind != kindBrief || h.length > maxBriefRequestBytes {
			return fmt.Errorf("a frame of kind %d and %d bytes on a shared connection", h.kind, h.length)
		}
		request, _, err := c.frames.body()
		if err != nil {
			return err
		}
		reply := BriefReply{out, h.callID()}
		if c.access.MayCall(h.method) != nil {
			reply.Decline()
			reply.Flush()
		} else {
			requests = append(requests, request...)
			calls = append(calls, BriefCall{h.method, requests[len(requests)-len(request):], reply})
		}
		if len(calls) == maxBriefBatch || len(calls) > 0 && c.frames.in.Buffered() == 0 {
			c.server.config.Briefs(calls)
			if calls, requests = calls[:0], requests[:0]; cap(requests) > readBufferBytes {
				calls, requests = nil, nil // an idle connection holds little
			}
		}
		if h, err = c.frames.next(); err != nil {
			return err
		}
	}
}
