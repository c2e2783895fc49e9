package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meterline/internal/cluster"
	"meterline/internal/protocol"
	"meterline/internal/route"
)

// Forget declares a node gone for good, so that ranges that are waiting to hear
// from it count it as an empty disk. It refuses if the node answers. With
// acceptLoss, those ranges restart from what is left even if acknowledged
// points may be lost.
func (c *Client) Forget(ctx context.Context, name string, acceptLoss bool) error {
	routes, walkErr := c.routesNaming(ctx, name)
	if len(routes) == 0 && walkErr == nil {
		return fmt.Errorf("%w: no range has a seat on a node named %q", ErrInvalid, name)
	}
	var lostAddrs []string
	requests := map[string]*protocol.ForgetRequest{}
	for _, r := range routes {
		lost, _ := r.SeatOn(name)
		lostAddrs = append(lostAddrs, lost.Node.Addr)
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
	slices.Sort(lostAddrs)
	for _, addr := range slices.Compact(lostAddrs) {
		hello, err := c.hello(ctx, addr)
		if err == nil && hello.Node.Name == name {
			return fmt.Errorf("%w: node %q is running at %s; use `meterline node leave` for a node that works", ErrInvalid, name, addr)
		} else if err != nil && !errors.Is(err, ErrUnavailable) {
			return err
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
	return walkErr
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

// routesNaming returns every version of a range that gives the node a seat.
func (c *Client) routesNaming(ctx context.Context, name string) ([]cluster.Route, error) {
	var routes []cluster.Route
	silent := map[string]bool{}
	consider := func(r cluster.Route) {
		if _, ok := r.SeatOn(name); ok {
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
