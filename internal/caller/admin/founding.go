package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// InitOptions are fixed for the life of a cluster.
type InitOptions struct {
	// FeederTag and MeterTag name the line-protocol tags that hold the two ids. The defaults are "feeder" and "meter".
	FeederTag, MeterTag string
	// SkipDirectory makes most queries by meter cheaper. A meter's first write under a new feeder then needs the ranges of its earlier feeders too.
	SkipDirectory bool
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

// LeaveProgress is what a leaving node still holds.
type LeaveProgress struct {
	// Seats it has yet to hand over, and Stores of points, of Bytes in all, that are still needed.
	Seats, Stores int
	Bytes         int64
	// Done means that the machine can be switched off.
	Done bool
}

// Leave makes the node with the given name or address hand everything over, and
// returns nil once it can be switched off. progress, if not nil, hears of each
// change. The node goes on leaving if the context ends first.
func (c *Client) Leave(ctx context.Context, name string, progress func(LeaveProgress)) error {
	node, err := c.findNode(ctx, name)
	if err != nil {
		return err
	}
	var last LeaveProgress
	for heard := time.Now(); ; {
		var reply protocol.LeaveReply
		if err = c.remote.Ask(ctx, node.Addr, remote.SlowAnswer, protocol.MethodLeave, &protocol.LeaveRequest{Name: node.Name}, &reply); err == nil {
			err = remote.FaultError(node.Addr, reply.Fault)
		}
		if err == nil {
			now := LeaveProgress{Seats: reply.Seats, Stores: reply.Stores, Bytes: reply.Bytes, Done: reply.Done}
			if progress != nil && now != last {
				progress(now)
			}
			if now.Done {
				return nil
			}
			last, heard = now, time.Now()
		} else if !errors.Is(err, route.ErrUnavailable) || time.Since(heard) > c.remote.Timeout {
			return err
		}
		if err := remote.Pause(ctx, err); err != nil {
			return fmt.Errorf("node %q is not yet safe to switch off (seats: %d, stores: %d): %w", name, last.Seats, last.Stores, err)
		}
	}
}

// findNode returns a live node, with the address at which it answered. A name wins over an address that is spelt the same.
func (c *Client) findNode(ctx context.Context, name string) (Node, error) {
	var failure error
	// nodeAt gives no name if nothing answers.
	nodeAt := func(addr string) Node {
		hello, err := c.remote.Hello(ctx, addr)
		failure = cmp.Or(failure, err)
		return Node{Name: hello.Node.Name, Addr: addr}
	}
	var found Node
	if remote.IsAddress(name) {
		if found = nodeAt(name); found.Name == name {
			return found, nil
		}
	}
	var seated string
	err := c.walk(ctx, func(each route.Found) bool {
		seat, ok := each.Route.SeatOn(name)
		seated = seat.Node.Addr
		return !ok
	})
	if seated != "" {
		if node := nodeAt(seated); node.Name == name {
			return node, nil
		}
		return Node{}, cmp.Or(failure, fmt.Errorf("%w: node %q is no longer at %s", route.ErrUnavailable, name, seated))
	}
	if found.Name != "" {
		return found, nil
	}
	err = cmp.Or(failure, err)
	// A node with no seat is in no range, but may be among the addresses given.
	for _, addr := range c.remote.Router().Contacts(remote.MaxContacts) {
		if node := nodeAt(addr); node.Name == name && name != "" {
			return node, nil
		}
	}
	return Node{}, cmp.Or(err, fmt.Errorf("%w: no range has a seat on a node named %q; if it is running, give its address", route.ErrInvalid, name))
}
