package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/protocol"
	"meterline/internal/route"
	"meterline/internal/transport"
)

const (
	// quickAnswer is the wait for what a node answers from memory, and slowAnswer for what it must act on.
	quickAnswer = 2 * time.Second
	slowAnswer  = 15 * time.Second
	// pollInterval is the pause before a question is repeated.
	pollInterval = 200 * time.Millisecond
	// maxContacts bounds the nodes that are tried for a question that any can answer.
	maxContacts = 16
)

// ask makes one call with one reply frame. Its errors are ErrDenied, ErrClosed,
// the context's, or ErrUnavailable.
func (c *Client) ask(ctx context.Context, addr string, wait time.Duration, method protocol.Method, request msgp.Marshaler, reply msgp.Unmarshaler) error {
	callCtx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	err := c.call(callCtx, addr, method, request, reply)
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
	default:
		err = unavailable(err.Error())
	}
	c.router.Reached(c.now(), addr, err == nil)
	return err
}

func (c *Client) call(ctx context.Context, addr string, method protocol.Method, request msgp.Marshaler, reply msgp.Unmarshaler) (err error) {
	var body []byte
	if request != nil {
		if body, err = request.MarshalMsg(nil); err != nil {
			return err
		}
	}
	stream, err := c.pool.Call(ctx, addr, method, body)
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

// askAny tries one node after another until one is not unavailable.
func (c *Client) askAny(try func(addr string) error) error {
	var reasons []string
	for _, addr := range c.router.Contacts(maxContacts) {
		err := try(addr)
		if !errors.Is(err, ErrUnavailable) {
			return err
		}
		reasons = append(reasons, err.Error())
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, strings.Join(reasons, "; "))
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
