package transport

import (
	"bufio"
	"context"
	"errors"
	"os"
	"sync"
	"time"
)

// watchAfter is the longest that a waiting handler misses a cancellation or a
// deadline. One that is sending notices both at its next frame.
const watchAfter = 25 * time.Millisecond

// callContext is a handler's context. It has no timer; the watcher ends it.
type callContext struct {
	context.Context
	cancel   context.CancelCauseFunc
	deadline time.Duration // or noDeadline
}

func newCallContext(parent context.Context, deadline time.Duration) *callContext {
	ctx, cancel := context.WithCancelCause(parent)
	return &callContext{ctx, cancel, deadline}
}

func (c *callContext) Deadline() (time.Time, bool) {
	if c.deadline == noDeadline {
		return time.Time{}, false
	}
	return processStart.Add(c.deadline), true
}

func (c *callContext) Err() error {
	if c.deadline != noDeadline && c.deadline <= now() {
		c.cancel(context.DeadlineExceeded)
	}
	err := c.Context.Err()
	if err != nil && errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

// watcher reads a connection while its own goroutine is busy in a handler.
//
// A second goroutine for every call would cost a thread's wake-up, and so would
// a timer set for every call. So one timer is left running across calls, and
// watches whichever call it finds when it fires. Most calls are never watched.
type watcher struct {
	wire *wire
	in   *bufio.Reader
	// reading is held by the timer's goroutine while it uses in.
	reading sync.Mutex

	mu    sync.Mutex
	call  *callContext // running and not yet watched
	timer *time.Timer
	armed bool
}

func (w *watcher) begin(call *callContext) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.call = call
	switch {
	case w.timer == nil:
		w.timer = time.AfterFunc(watchAfter, w.watch)
	case !w.armed:
		w.timer.Reset(watchAfter)
	}
	w.armed = true
}

func (w *watcher) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.call = nil
}

// wait, called after end, returns once the connection may be read again.
func (w *watcher) wait() {
	w.reading.Lock()
	defer w.reading.Unlock()
}

func (w *watcher) watch() {
	w.mu.Lock()
	call := w.call
	w.call, w.armed = nil, false
	if call == nil {
		w.mu.Unlock()
		return
	}
	w.reading.Lock()
	defer w.reading.Unlock()
	w.mu.Unlock()

	// Whatever arrives ends the call: a cancellation, a close, or the next call.
	deadline, _ := call.Deadline()
	_ = w.wire.SetReadDeadline(deadline)
	_, err := w.in.Peek(1)
	_ = w.wire.SetReadDeadline(time.Time{})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		call.cancel(context.DeadlineExceeded)
	}
	call.cancel(nil)
}
