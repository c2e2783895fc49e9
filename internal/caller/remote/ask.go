package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

const (
	// QuickAnswer is the wait for what a node answers from memory.
	QuickAnswer = 2 * time.Second
	// SlowAnswer is the wait for what it must act on.
	SlowAnswer = 15 * time.Second
	// PollInterval is the pause before a question is repeated.
	PollInterval = 200 * time.Millisecond
	// MaxContacts bounds the nodes that are tried for a question that any can answer.
	MaxContacts = 16
	// nextContactAfter is the longest that one of them is waited for alone.
	nextContactAfter = 250 * time.Millisecond
)

// Ask makes one call with one reply frame. Its errors are ErrDenied, ErrClosed,
// the context's, or ErrUnavailable.
func (c *Cluster) Ask(ctx context.Context, addr string, wait time.Duration, method protocol.Method, request msgp.Marshaler, reply msgp.Unmarshaler) error {
	callCtx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	err := c.Pool.Ask(callCtx, addr, method, request, reply)
	switch {
	case err == nil:
	case c.Closed.Err() != nil:
		return ErrClosed
	case errors.Is(err, transport.ErrDenied):
		return fmt.Errorf("%w: %w", route.ErrDenied, err)
	case ctx.Err() != nil:
		return fmt.Errorf("waiting for node %s: %w", addr, ctx.Err())
	case callCtx.Err() != nil:
		err = Unavailable(fmt.Sprintf("node %s: no answer within %s", addr, wait))
	case errors.Is(err, transport.ErrBehind):
		err = fmt.Errorf("%w: %w", route.ErrUnavailable, err)
	default:
		err = Unavailable(err.Error())
	}
	c.router.Reached(c.Now(), addr, err == nil)
	return err
}

// Unavailable is ErrUnavailable in other words.
type Unavailable string

func (e Unavailable) Error() string { return string(e) }
func (Unavailable) Unwrap() error   { return route.ErrUnavailable }

// FaultError returns a node's fault, if it has one, as an error.
func FaultError(addr string, fault protocol.Fault) error {
	switch fault.Code {
	case protocol.OK:
		return nil
	case protocol.Invalid:
		return fmt.Errorf("%w: %s", route.ErrInvalid, route.FaultText(fault))
	}
	return Unavailable(fmt.Sprintf("node %s: %s", addr, route.FaultText(fault)))
}

// AskAny returns the first outcome that is neither ErrUnavailable nor ErrDenied, which may come
// from a stranger. It asks one node after another, and goes on as soon as one fails or is slow.
//
// A question that is overtaken runs to its end, so that a silent node is found
// out and is asked last from then on.
func AskAny[T any](ctx context.Context, c *Cluster, question func(ctx context.Context, addr string) (T, error)) (answer T, from string, err error) {
	return AskInTurns(ctx, c, nextContactAfter, question)
}

// AskInTurns is AskAny, with the longest that one node is waited for alone.
func AskInTurns[T any](ctx context.Context, c *Cluster, turn time.Duration, question func(ctx context.Context, addr string) (T, error)) (answer T, from string, err error) {
	type outcome struct {
		answer T
		addr   string
		err    error
	}
	contacts := c.router.Contacts(MaxContacts)
	if deadline, ok := ctx.Deadline(); ok {
		turn = min(turn, time.Until(deadline)/time.Duration(len(contacts)+1))
	}
	outcomes := make(chan outcome, len(contacts))
	var waiting, reasons []string
	var denials []error
	for len(contacts)+len(waiting) > 0 {
		var turnOver <-chan time.Time
		if len(contacts) > 0 {
			addr := contacts[0]
			contacts, waiting, turnOver = contacts[1:], append(waiting, addr), time.After(turn)
			if !c.Spawn(func() {
				answer, err := question(c.Closed, addr)
				outcomes <- outcome{answer, addr, err}
			}) {
				return answer, "", ErrClosed
			}
		}
		select {
		case got := <-outcomes:
			if errors.Is(got.err, route.ErrDenied) {
				denials = append(denials, got.err)
			} else if !errors.Is(got.err, route.ErrUnavailable) {
				return got.answer, got.addr, got.err
			}
			at := slices.Index(waiting, got.addr)
			waiting, reasons = slices.Delete(waiting, at, at+1), append(reasons, got.err.Error())
		case <-turnOver:
		case <-ctx.Done():
			reasons = append(reasons, "waiting for node "+strings.Join(waiting, ", "))
			return answer, "", fmt.Errorf("%s: %w", strings.Join(reasons, "; "), ctx.Err())
		}
	}
	if 2*len(denials) > len(reasons) {
		return answer, "", denials[0]
	}
	return answer, "", fmt.Errorf("%w: %s", route.ErrUnavailable, strings.Join(reasons, "; "))
}

// Pause waits before a question is repeated. If the context ends first, the error includes the last answer.
func Pause(ctx context.Context, last error) error {
	select {
	case <-time.After(PollInterval):
		return nil
	case <-ctx.Done():
		return Interrupted(ctx, last)
	}
}

// Interrupted returns the context's error, with the last answer if there was one.
func Interrupted(ctx context.Context, last error) error {
	if last == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w: %w", ctx.Err(), last)
}

// KeepLooking repeats a write's look-up for as long as the write has time.
func KeepLooking(ctx context.Context, try func() error) error {
	err := try()
	for errors.Is(err, route.ErrUnavailable) && Pause(ctx, err) == nil {
		err = try()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return write.ErrTimeout
	}
	return err
}
