package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/internal/cluster"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/route"
)

// Forget declares a node gone for good, so that ranges that are waiting to hear
// from it count it as an empty disk. It refuses if the node answers. With
// acceptLoss, those ranges restart from what is left even if acknowledged
// points may be lost. The node may then be one that runs with an empty disk.
// Forget waits for the ranges, and rebuilds the meter directory from what they hold.
func (c *Client) Forget(ctx context.Context, name string, acceptLoss bool) error {
	routes, walkErr := c.routesNaming(ctx, name)
	if len(routes) == 0 && walkErr == nil && !acceptLoss {
		return fmt.Errorf("%w: no range has a seat on a node named %q", ErrInvalid, name)
	}
	running, err := c.answers(ctx, name, routes)
	if err != nil {
		return err
	}
	if running && !acceptLoss {
		return fmt.Errorf("%w: node %q is running; use `meterline node leave` for a node that works", ErrInvalid, name)
	}
	requests := map[string]*protocol.ForgetRequest{}
	for _, r := range routes {
		lost, _ := r.SeatOn(name)
		if running {
			lost.ID = 0 // its seat stays
		}
		forgotten := protocol.ForgottenSeat{Range: r.ID, Seat: lost.ID}
		for _, seat := range r.Seats {
			if seat.ID == lost.ID {
				continue
			}
			if requests[seat.Node.Addr] == nil {
				requests[seat.Node.Addr] = &protocol.ForgetRequest{AcceptLoss: acceptLoss}
			}
			if request := requests[seat.Node.Addr]; !slices.Contains(request.Seats, forgotten) {
				request.Seats = append(request.Seats, forgotten)
			}
		}
	}
	told, err := c.tell(ctx, requests)
	if err != nil {
		return err
	}
	for _, r := range routes {
		if !slices.ContainsFunc(r.Seats, func(seat cluster.Seat) bool { return told[seat.Node.Addr] }) {
			return fmt.Errorf("%w: no other node of range %s answered; start one and try again", ErrUnavailable, r.ID)
		}
	}
	if walkErr != nil || !acceptLoss {
		return walkErr
	}
	return c.rebuildDirectory(ctx)
}

// answers reports whether a node runs at any address that the routes give for it.
func (c *Client) answers(ctx context.Context, name string, routes []cluster.Route) (bool, error) {
	var addrs []string
	for _, r := range routes {
		if seat, ok := r.SeatOn(name); ok && !slices.Contains(addrs, seat.Node.Addr) {
			addrs = append(addrs, seat.Node.Addr)
		}
	}
	for _, addr := range addrs {
		hello, err := c.hello(ctx, addr)
		if err == nil && hello.Node.Name == name {
			return true, nil
		} else if err != nil && !errors.Is(err, ErrUnavailable) {
			return false, err
		}
	}
	return false, nil
}

// rebuildPatience is how long the ranges get to come back after a loss is accepted.
const rebuildPatience = 45 * time.Second

// rebuildDirectory lists every meter in the directory again. A leader asks for
// an entry only if it has no points of the meter, so a lost entry would hide
// even the meter's later readings from queries by number.
func (c *Client) rebuildDirectory(ctx context.Context) error {
	for began := time.Now(); ; {
		err := c.listMetersInDirectory(ctx)
		if err == nil {
			return nil
		}
		if time.Since(began) > rebuildPatience || pause(ctx, err) != nil {
			return fmt.Errorf("the loss is accepted, but the meter directory is not yet rebuilt; "+
				"forget any other lost nodes, and then run this again: %w", err)
		}
	}
}

func (c *Client) listMetersInDirectory(ctx context.Context) error {
	const entriesEach = 100_000
	var entries Batch
	meters := c.List(ctx, ListQuery{Level: Meters})
	defer meters.Close()
	for meters.Next() {
		name := meters.Name()
		entries.series = keys.AppendSeries(entries.series[:0], name.Feeder, name.Meter, "")
		if entries.points.Add(keys.AppendDirectoryEntry(nil, entries.series), 0, 0); entries.Len() == entriesEach {
			if err := c.WriteBatch(ctx, &entries); err != nil {
				return err
			}
			entries.Reset()
		}
	}
	return cmp.Or(meters.Err(), c.WriteBatch(ctx, &entries))
}

// tell sends the requests, and says which nodes took theirs. Others may well be lost too.
func (c *Client) tell(ctx context.Context, requests map[string]*protocol.ForgetRequest) (map[string]bool, error) {
	var mu sync.Mutex
	told := map[string]bool{}
	var group errgroup.Group
	group.SetLimit(maxContacts)
	for addr, request := range requests {
		group.Go(func() error {
			var fault protocol.Fault
			if err := c.ask(ctx, addr, slowAnswer, protocol.MethodForget, request, &fault); errors.Is(err, ErrUnavailable) {
				return nil
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			told[addr] = true
			return faultError(addr, fault)
		})
	}
	err := group.Wait()
	return told, err
}

// routesNaming returns every version of a range that gives the node a seat, or names it as a former keeper.
func (c *Client) routesNaming(ctx context.Context, name string) ([]cluster.Route, error) {
	var routes []cluster.Route
	silent := map[string]bool{}
	consider := func(r cluster.Route) {
		if _, ok := r.SeatOn(name); ok || slices.ContainsFunc(r.Former, func(n cluster.Node) bool { return n.Name == name }) {
			routes = append(routes, r)
		}
	}
	err := c.walk(ctx, func(found route.Found) bool {
		consider(found.Route)
		if found.Route.Leader != 0 {
			return true
		}
		// Without a leader, the seats may disagree on who the members are.
		for _, seat := range found.Route.Seats {
			var reply protocol.LocateReply
			if addr := seat.Node.Addr; !silent[addr] {
				silent[addr] = c.ask(ctx, addr, quickAnswer, protocol.MethodLocate, &protocol.LocateRequest{Key: found.Route.Span.Start}, &reply) != nil
			}
			if reply.Owner && len(reply.Routes) > 0 && reply.Routes[0].Changed != found.Route.Changed {
				consider(reply.Routes[0])
			}
		}
		return true
	})
	return routes, err
}
