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
// change. The node goes on leaving if the context ends first, and after a restart.
func (c *Client) Leave(ctx context.Context, name string, progress func(LeaveProgress)) error {
	node, err := c.FindNode(ctx, name)
	if err != nil {
		return err
	}
	return c.Drain(ctx, node, progress)
}

// Drain is Leave, for a node that Nodes or FindNode has given.
func (c *Client) Drain(ctx context.Context, node Node, progress func(LeaveProgress)) error {
	return c.askToLeave(ctx, node, false, progress)
}

// Stay cancels a leave, finished or not, so that the node takes seats again.
func (c *Client) Stay(ctx context.Context, node Node) error {
	return c.askToLeave(ctx, node, true, nil)
}

func (c *Client) askToLeave(ctx context.Context, node Node, cancel bool, progress func(LeaveProgress)) (err error) {
	var last LeaveProgress
	request := protocol.LeaveRequest{Name: node.Name, Cancel: cancel}
	for heard := time.Now(); ; {
		var reply protocol.LeaveReply
		if err = c.remote.Ask(ctx, node.Addr, remote.SlowAnswer, protocol.MethodLeave, &request, &reply); err == nil {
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
			last, heard, request.Cancels = now, time.Now(), &reply.Cancels
		} else if !errors.Is(err, route.ErrUnavailable) || time.Since(heard) > c.remote.Timeout {
			return err
		}
		if err := remote.Pause(ctx, err); err != nil {
			return fmt.Errorf("node %q is not yet safe to switch off (seats: %d, stores: %d): %w", node.Name, last.Seats, last.Stores, err)
		}
	}
}

// FindNode returns a live node, with the address at which it answered. A name wins over an address that is spelt the same.
func (c *Client) FindNode(ctx context.Context, name string) (Node, error) {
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
	// A node with no seat is in no range.
	nodes, _ := c.Nodes(ctx)
	for _, n := range nodes {
		if n.Name == name && n.State != NodeSilent {
			return n.Node, nil
		}
	}
	return Node{}, cmp.Or(err, fmt.Errorf("%w: no range has a seat on a node named %q; if it is running, give its address", route.ErrInvalid, name))
}
