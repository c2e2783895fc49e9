package client

import (
	"context"
	"fmt"
	"slices"

	"meterline/internal/protocol"
)

// ForgetOptions says which nodes are gone for good.
type ForgetOptions struct {
	Names []string
	// Missing adds every node with a seat that answers neither this client nor any other node.
	Missing bool
	// AcceptLoss restarts their ranges from what is left, even if acknowledged points
	// may be lost. A named node may then be one that runs with an empty disk.
	AcceptLoss bool
}

// Forget is ForgetNodes for one node.
func (c *Client) Forget(ctx context.Context, name string, acceptLoss bool) error {
	_, err := c.ForgetNodes(ctx, ForgetOptions{Names: []string{name}, AcceptLoss: acceptLoss})
	return err
}

// ForgetNodes declares nodes gone for good, so that ranges that are waiting to hear from them
// count them as empty disks, and returns their names in order. It refuses if a named node answers.
//
// With AcceptLoss it waits for the ranges, and rebuilds the meter directory from what they hold.
// What may have been lost stays marked until Resent.
func (c *Client) ForgetNodes(ctx context.Context, options ForgetOptions) (forgotten []string, err error) {
	nodes, err := c.roster(ctx, protocol.RosterRequest{Names: options.Names, Silent: options.Missing})
	if err != nil {
		return nil, err
	}
	running, heard := map[string]bool{}, map[string]bool{}
	for _, reply := range nodes {
		running[reply.Node.Name] = true
		for _, partner := range reply.Heard {
			heard[partner.Name] = true
		}
	}
	requests := map[string]*protocol.ForgetRequest{}
	for addr, reply := range nodes {
		for _, seat := range reply.Seats {
			name := seat.Node.Name
			if !slices.Contains(options.Names, name) && (running[name] || heard[name]) {
				continue
			}
			if running[name] {
				seat.Seat = 0 // its seat stays
			}
			if requests[addr] == nil {
				requests[addr] = &protocol.ForgetRequest{AcceptLoss: options.AcceptLoss}
			}
			requests[addr].Seats = append(requests[addr].Seats, protocol.ForgottenSeat{Range: seat.Range, Seat: seat.Seat})
			forgotten = append(forgotten, name)
		}
	}
	slices.Sort(forgotten)
	forgotten = slices.Compact(forgotten)
	for _, name := range options.Names {
		switch {
		case options.AcceptLoss: // its seats may all have been replaced by the time that this is run again
		case running[name]:
			return nil, fmt.Errorf("%w: node %q is running; use `meterline node leave` for a node that works", ErrInvalid, name)
		case !slices.Contains(forgotten, name):
			return nil, fmt.Errorf("%w: no range has a seat on a node named %q", ErrInvalid, name)
		}
	}
	if err := tell(ctx, c, protocol.MethodForget, requests); err != nil || !options.AcceptLoss {
		return forgotten, err
	}
	if err := c.mendDirectory(ctx); err != nil {
		return forgotten, fmt.Errorf("the loss is accepted, but the meter directory is not yet rebuilt; "+
			"forget any other lost nodes, and then run this again: %w", err)
	}
	return forgotten, nil
}
