package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fullOutboxBytes is the backlog from which no new reply is begun for a session.
	fullOutboxBytes = 1 << 20
	// outboxStallTimeout is how long the other end may take to read a backlog or, while that is wanted, any more of it.
	outboxStallTimeout = 10 * time.Second
)

// outbox is the sending side of a session. Any goroutine may add frames and
// flush them, and none ever waits for the reader at the other end. If writing
// fails the connection is closed, which its own reader then sees.
type outbox struct {
	wire *wire
	// total counts the backlogs of all the outboxes that share it.
	total *atomic.Int64

	mu     sync.Mutex
	queued *buffer // nil if empty
	// backlog is the bytes that are queued or being written.
	backlog int
	waiters []func()
	writing bool
	closed  bool
	// wantedUntil is the latest deadline of a client's calls.
	wantedUntil time.Time
	// catchingUp has a goroutine while the socket is full.
	catchingUp sync.WaitGroup
}

// add queues a frame. The parts may be mapped from files, and a memory fault leaves the frame out.
func (o *outbox) add(h header, parts ...[]byte) error {
	h.length = totalBytes(parts)
	if err := checkLength(h.length); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return ErrClosed
	}
	if o.queued == nil {
		o.queued = borrow(headerBytes + h.length)
		o.queued.bytes = o.queued.bytes[:0]
	}
	o.queued = o.queued.withRoom(headerBytes + h.length)
	return guardFaults(func() error {
		frames := h.append(o.queued.bytes)
		for _, part := range parts {
			frames = append(frames, part...)
		}
		o.queued.bytes = frames
		o.count(headerBytes + h.length)
		return nil
	})
}

func (o *outbox) wantUntil(deadline time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if deadline.After(o.wantedUntil) {
		o.wantedUntil = deadline
	}
}

func (o *outbox) count(bytes int) {
	o.backlog += bytes
	o.total.Add(int64(bytes))
}

// deferIfFull reports whether the outbox is full, and if so calls then once it is not. then must not block.
func (o *outbox) deferIfFull(then func()) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	full := o.backlog >= fullOutboxBytes && !o.closed
	if full {
		o.waiters = append(o.waiters, then)
	}
	return full
}

// Flush writes what is queued, or leaves it to whoever is writing already.
func (o *outbox) Flush() {
	o.mu.Lock()
	busy := o.writing
	o.writing = true
	o.mu.Unlock()
	if !busy {
		o.write(0)
	}
}

// write has the turn at writing, in which so many bytes have just gone.
func (o *outbox) write(written int) {
	for frames := o.take(written); frames != nil; frames = o.take(written) {
		socket := o.wire.socket
		socket.setHasty(true)
		err := o.wire.writeJoined(frames.bytes)
		socket.setHasty(false)
		written = len(frames.bytes)
		frames.release()
		if err != nil {
			_ = o.wire.Close()
		} else if socket.behind() {
			o.startCatchingUp(written)
			return
		}
	}
}

// take returns the queue, or nil and ends the turn at writing.
func (o *outbox) take(written int) *buffer {
	o.mu.Lock()
	frames := o.queued
	o.queued, o.writing = nil, frames != nil
	var woken []func()
	if !o.closed {
		if o.count(-written); o.backlog < fullOutboxBytes {
			woken, o.waiters = o.waiters, nil
		}
	}
	o.mu.Unlock()
	for _, wake := range woken {
		wake()
	}
	return frames
}

func (o *outbox) startCatchingUp(bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return
	}
	wantedUntil := o.wantedUntil
	o.catchingUp.Go(func() {
		allowTime := func() { _ = o.wire.SetWriteDeadline(time.Now().Add(outboxStallTimeout)) }
		// On a new connection, a request that is only slow would begin again and never arrive.
		onProgress := func() {
			if time.Now().Before(wantedUntil) {
				allowTime()
			}
		}
		if allowTime(); o.wire.socket.catchUp(onProgress) != nil {
			_ = o.wire.Close()
			return
		}
		_ = o.wire.SetWriteDeadline(time.Time{})
		o.write(bytes)
	})
}

// close closes the connection, and waits for the outbox's goroutine.
func (o *outbox) close() {
	o.mu.Lock()
	o.count(-o.backlog)
	woken := o.waiters
	o.closed, o.queued, o.waiters = true, nil, nil
	o.mu.Unlock()
	_ = o.wire.Close()
	for _, wake := range woken {
		wake()
	}
	o.catchingUp.Wait()
}

func (o *outbox) length() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.backlog
}
