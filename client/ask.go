package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

const (
	// quickAnswer is the wait for what a node answers from memory, and slowAnswer for what it must act on.
	quickAnswer = 2 * time.Second
	slowAnswer  = 15 * time.Second
	// pollInterval is the pause before a question is repeated.
	pollInterval = 200 * time.Millisecond
	// maxContacts bounds the nodes that are tried for a question that any can answer.
	maxContacts = 16
	// nextContactAfter is the longest that one of them is waited for alone.
	nextContactAfter = 250 * time.Millisecond
)

// ask makes one call with one reply frame. Its errors are ErrDenied, ErrClosed,
// the context's, or ErrUnavailable.
func (c *Client) ask(ctx context.Context, addr string, wait time.Duration, method protocol.Method, request msgp.Marshaler, reply msgp.Unmarshaler) error {
	callCtx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	err := c.pool.Ask(callCtx, addr, method, request, reply)
	switch {
	case err == nil:
	case c.closed.Err() != nil:
		return ErrClosed
	case errors.Is(err, transport.ErrDenied):
		return fmt.Errorf("%w: %w", ErrDenied, err)
	case ctx.Err() != nil:
		return fmt.Errorf("waiting for node %s: %w", addr, ctx.Err())
	case callCtx.Err() != nil:
		err = unavailable(fmt.Sprintf("node %s: no answer within %s", addr, wait))
	case errors.Is(err, transport.ErrBehind):
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	default:
		err = unavailable(err.Error())
	}
	c.router.Reached(c.now(), addr, err == nil)
	return err
}

// unavailable is ErrUnavailable in other words.
type unavailable string

func (e unavailable) Error() string { return string(e) }
func (unavailable) Unwrap() error   { return ErrUnavailable }

func faultError(addr string, fault protocol.Fault) error {
	switch fault.Code {
	case protocol.OK:
		return nil
	case protocol.Invalid:
		return fmt.Errorf("%w: %s", ErrInvalid, route.FaultText(fault))
	}
	return unavailable(fmt.Sprintf("node %s: %s", addr, route.FaultText(fault)))
}

// askAny returns the first outcome that is neither ErrUnavailable nor ErrDenied, which may come
// from a stranger. It asks one node after another, and goes on as soon as one fails or is slow.
//
// A question that is overtaken runs to its end, so that a silent node is found
// out and is asked last from then on.
func askAny[T any](ctx context.Context, c *Client, question func(ctx context.Context, addr string) (T, error)) (answer T, from string, err error) {
	return askInTurns(ctx, c, nextContactAfter, question)
}

// askInTurns is askAny, with the longest that one node is waited for alone.
func askInTurns[T any](ctx context.Context, c *Client, turn time.Duration, question func(ctx context.Context, addr string) (T, error)) (answer T, from string, err error) {
	type outcome struct {
		answer T
		addr   string
		err    error
	}
	contacts := c.router.Contacts(maxContacts)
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
			if !c.spawn(func() {
				answer, err := question(c.closed, addr)
				outcomes <- outcome{answer, addr, err}
			}) {
				return answer, "", ErrClosed
			}
		}
		select {
		case got := <-outcomes:
			if errors.Is(got.err, ErrDenied) {
				denials = append(denials, got.err)
			} else if !errors.Is(got.err, ErrUnavailable) {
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
	return answer, "", fmt.Errorf("%w: %s", ErrUnavailable, strings.Join(reasons, "; "))
}

// pause waits before a question is repeated. If the context ends first, the error includes the last answer.
func pause(ctx context.Context, last error) error {
	select {
	case <-time.After(pollInterval):
		return nil
	case <-ctx.Done():
		return interrupted(ctx, last)
	}
}

func interrupted(ctx context.Context, last error) error {
	if last == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w: %w", ctx.Err(), last)
}
