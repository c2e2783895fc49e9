package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/wire/transport"
)

// A collector's write that was held up has the same bytes as a new one, and would undo a correction made meanwhile.
// So it is saved only while its sender is there, and only within the patience, counted from its arrival at this machine.

// refusalTime is the part of the patience that a failed write takes to end, and to be answered.
const refusalTime = 150 * time.Millisecond

var (
	errSenderGone     = errors.New("the sender has closed its connection")
	errRequestStalled = errors.New("the request stalled on its way, so its sender may have given it up; nothing was saved, so send it again")
)

// whileSenderWaits guards a handler that changes something.
func (a *API) whileSenderWaits(limit bodyLimit, serve http.HandlerFunc) http.HandlerFunc {
	serve = a.withBody(limit, serve)
	return func(w http.ResponseWriter, r *http.Request) {
		if _, err := a.deadlineOf(r.Context()); err != nil {
			unavailable(w, err)
			return
		}
		serve(w, r.WithContext(whileWanted(r.Context())))
	}
}

// bodyLimit is the longest body that a route takes.
type bodyLimit struct {
	bytes int64
	// advice ends the refusal of a longer one.
	advice string
}

// smallBody is for routes that take some JSON, or nothing.
var smallBody = bodyLimit{bytes: 64 << 10}

// withBody calls a handler only once all of the body is in memory, so the handler needs no limit of its own.
func (a *API) withBody(limit bodyLimit, serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		arrival := &stallWatch{Reader: r.Body, last: time.Now()}
		body, err := io.ReadAll(io.LimitReader(arrival, limit.bytes+1))
		switch {
		case err != nil:
			unavailable(w, fmt.Errorf("%w, and nothing was changed: %w", errNotArrived, err))
		case int64(len(body)) > limit.bytes:
			a.drain(r)
			refuse(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("the body is over %d bytes, and nothing was changed%s", limit.bytes, limit.advice))
		case a.hasStalled(r, arrival):
			unavailable(w, errRequestStalled)
		default:
			_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // it was for the body, and would end a long act
			whole := *r                                                    // the server needs its own Body
			whole.Body = io.NopCloser(bytes.NewReader(body))
			serve(w, &whole)
		}
	}
}

// hasStalled is for a sender who states the length, and so has all the bytes. One who sends chunks may be waiting for more.
func (a *API) hasStalled(r *http.Request, arrival *stallWatch) bool {
	return r.ContentLength > 0 && arrival.longest >= a.savingTime()
}

// inParts gives an act until a deadline for its first part, and the usual time for each that follows one which was in time.
func (a *API) inParts(ctx context.Context, deadline time.Time, act func(context.Context) error) error {
	first, cancel := context.WithDeadline(ctx, deadline)
	defer func() { cancel() }()
	return act(admission.InParts(first, func() (part context.Context) {
		// After a pause of this node, the sender may have given up.
		if now := time.Now(); now.Before(deadline) {
			deadline = now.Add(a.savingTime())
		}
		cancel()
		part, cancel = context.WithDeadline(ctx, deadline)
		return part
	}))
}

func whileWanted(ctx context.Context) context.Context {
	return admission.WhileWanted(ctx, func() error {
		if transport.SenderOf(ctx).Gone {
			return errSenderGone
		}
		return nil
	})
}

// deadlineOf returns the last time for the cluster to save what has arrived of a request.
func (a *API) deadlineOf(ctx context.Context) (time.Time, error) { return a.deadlineAfter(ctx, 0) }

// deadlineAfter does not count the time of some steady work on it as a wait.
func (a *API) deadlineAfter(ctx context.Context, work time.Duration) (time.Time, error) {
	now := time.Now()
	sender := transport.SenderOf(ctx)
	if sender.Stall >= a.savingTime() {
		return now, errRequestStalled
	}
	left := a.savingTime() - sender.Silence + work
	if left <= 0 {
		return now, fmt.Errorf("the request has waited %v at this node, so its sender may have given it up; nothing was saved, so send it again", sender.Silence)
	}
	return now.Add(left), nil
}

func (a *API) savingTime() time.Duration { return a.limits.patience - refusalTime }

// stallWatch times the longest wait for the next bytes of a body. The kernel knows only the age of the last.
type stallWatch struct {
	io.Reader
	last    time.Time
	longest time.Duration
}

func (s *stallWatch) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	now := time.Now()
	s.last, s.longest = now, max(s.longest, now.Sub(s.last))
	return n, err
}
