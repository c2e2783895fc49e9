package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"meterline/internal/base/format"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// InitOptions are fixed for the life of a cluster.
type InitOptions struct {
	// FeederTag and MeterTag name the line-protocol tags that hold the two ids. The defaults are "feeder" and "meter".
	FeederTag, MeterTag string
	// SkipDirectory spares most queries by meter one of their two scans, which on five nodes is about a tenth of their CPU.
	// It is off because a meter's first write under a new feeder then needs the ranges of its earlier feeders too, and meters
	// move most in an outage. Turn it on where they seldom move. See journal/skipping-the-directory.md.
	SkipDirectory bool
	// SharedCredentials says that another cluster has the same credentials. This one then refuses a write token that names no cluster.
	SharedCredentials bool
	// Waiting, if set, is told whenever the reason for waiting changes.
	Waiting func(reason string)
}

// Init founds a cluster on the nodes that the first reachable node has met. It
// waits until there are five or the context ends, and returns ErrInvalid if one
// of them already belongs to a cluster.
func (c *Client) Init(ctx context.Context, options InitOptions) error {
	request := &protocol.InitRequest{FeederTag: cmp.Or(options.FeederTag, "feeder"), MeterTag: cmp.Or(options.MeterTag, "meter"), SkipsDirectory: options.SkipDirectory}
	if request.FeederTag == request.MeterTag {
		return fmt.Errorf("%w: the feeder and meter tags are both %q", route.ErrInvalid, request.MeterTag)
	}
	if options.SharedCredentials {
		format.Put(&request.IDSuffix, cluster.SharedSuffix)
	}
	// One node gets every request, so that two never set about founding at once.
	var founder string
	attempt := func() (err error) {
		if founder == "" {
			if _, founder, err = remote.AskAny(ctx, c.remote, c.remote.Hello); err != nil {
				return err
			}
		}
		var fault protocol.Fault
		if err := c.remote.Ask(ctx, founder, remote.SlowAnswer, protocol.MethodInit, request, &fault); err != nil {
			return err
		}
		return remote.FaultError(founder, fault)
	}
	var last error
	for {
		err := attempt()
		if err != nil && ctx.Err() != nil {
			return remote.Interrupted(ctx, last)
		}
		if err == nil {
			c.awaitStatus(ctx)
			_ = c.MoveExchanges(ctx) // there are none, and a node would record that later
		}
		if !errors.Is(err, route.ErrUnavailable) {
			return err
		}
		if options.Waiting != nil && (last == nil || last.Error() != err.Error()) {
			options.Waiting(err.Error())
		}
		last = err
		if err := remote.Pause(ctx, last); err != nil {
			return err
		}
	}
}

// awaitStatus gives a new cluster a moment to elect its leaders and add up its summaries.
func (c *Client) awaitStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.remote.Timeout)
	defer cancel()
	for {
		status, err := c.Status(ctx)
		if err == nil && status.RangesUnavailable == 0 || remote.Pause(ctx, route.ErrUnavailable) != nil {
			return
		}
	}
}
