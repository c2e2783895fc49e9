package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxOutboxBytes is the queue length from which an outbox takes no more bodies.
	maxOutboxBytes = 1 << 20
	// outboxStallTimeout is how long the other end may read nothing.
	outboxStallTimeout = 10 * time.Second
	// maxLaggards bounds the outboxes of a process that wait for their readers, and so their memory.
	maxLaggards = 64
)

var laggards atomic.Int64

// outbox is the sending side of a shared connection. Any goroutine may add
// frames and flush them, and none ever waits for the reader at the other end.
// If writing fails the connection is closed, which its own reader then sees.
type outbox struct {
	wire *wire

	mu      sync.Mutex
	queued  *buffer // nil if empty
	writing bool
	closed  bool
	// catchingUp has a goroutine while the socket is full.
	catchingUp sync.WaitGroup
}

// add queues a frame, unless the outbox is full or closed or a part faults.
func (o *outbox) add(h header, parts ...[]byte) (added bool) {
	h.length = totalBytes(parts)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.queued == nil {
		o.queued = borrow(0)
	}
	length, limit := len(o.queued.bytes), maxOutboxBytes
	if h.length == 0 {
		limit *= 2 // room to say that a body was left out
	}
	if o.closed || length >= limit || checkLength(h.length) != nil {
		return false
	}
	o.queued = o.queued.withRoom(headerBytes + h.length)
	return guardFaults(func() error {
		frames := h.append(o.queued.bytes)
		for _, part := range parts {
			frames = append(frames, part...)
		}
		o.queued.bytes = frames
		return nil
	}) == nil
}

// flush writes what is queued, or leaves it to whoever is writing already.
func (o *outbox) flush() {
	o.mu.Lock()
	busy := o.writing
	o.writing = true
	o.mu.Unlock()
	if busy {
		return
	}
	for frames := o.take(); frames != nil; frames = o.take() {
		socket := o.wire.socket
		socket.setHasty(true)
		err := o.wire.writeJoined(frames.bytes)
		socket.setHasty(false)
		frames.release()
		if err != nil {
			_ = o.wire.Close()
		} else if socket.behind() {
			o.startCatchingUp()
			return
		}
	}
}

// take returns the queue, or nil and ends the turn at writing.
func (o *outbox) take() *buffer {
	o.mu.Lock()
	defer o.mu.Unlock()
	frames := o.queued
	o.queued, o.writing = nil, frames != nil
	return frames
}

func (o *outbox) startCatchingUp() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.closed {
		o.catchingUp.Go(o.catchUp)
	}
}

func (o *outbox) catchUp() {
	defer laggards.Add(-1)
	_ = o.wire.SetWriteDeadline(time.Now().Add(outboxStallTimeout))
	if laggards.Add(1) > maxLaggards || o.wire.socket.catchUp() != nil {
		_ = o.wire.Close()
		return
	}
	_ = o.wire.SetWriteDeadline(time.Time{})
	o.mu.Lock()
	o.writing = false
	o.mu.Unlock()
	o.flush()
}

// close closes the connection, and waits for the outbox's goroutine.
func (o *outbox) close() {
	o.mu.Lock()
	o.closed = true
	o.mu.Unlock()
	_ = o.wire.Close()
	o.catchingUp.Wait()
}
