package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// nodesAtOnce bounds the calls in flight when every node is asked or told. A silent node holds one for quickAnswer.
const nodesAtOnce = 512

// roster is the reply of every node that answered, by the address at which it did.
type roster map[string]*protocol.RosterReply

// roster asks every node, following each reply to the nodes that it names.
// That takes a few round trips however many ranges there are, and needs none of them to be up.
func (c *Client) roster(ctx context.Context, request protocol.RosterRequest) (roster, error) {
	return c.extendRoster(ctx, roster{}, c.remote.Router().Contacts(remote.MaxContacts), map[string]bool{}, remote.QuickAnswer, request)
}

// busyAnswer is the wait for a node that has missed a quick one, though others hear it.
const busyAnswer = 5 * remote.QuickAnswer

// patientRoster asks again those that were passed over.
func (c *Client) patientRoster(ctx context.Context, request protocol.RosterRequest) (roster, error) {
	seen := map[string]bool{}
	nodes, err := c.extendRoster(ctx, roster{}, c.remote.Router().Contacts(remote.MaxContacts), seen, remote.QuickAnswer, request)
	if err != nil {
		return nil, err
	}
	var again []string
	for _, node := range nodes.passedOver() {
		seen[node.Addr], again = false, append(again, node.Addr)
	}
	return c.extendRoster(ctx, nodes, again, seen, busyAnswer, request)
}

// hearingLagsBy outlasts the time that idle nodes take to miss a dead partner, or to meet a new one.
const hearingLagsBy = 8 * time.Second

// outwaitHearing asks again while the replies may only lag behind a death or a start.
// It fails if they are all from nodes with no cluster, which lead to no other and would pass for all that there are.
func (c *Client) outwaitHearing(ctx context.Context, ask func() (roster, error), mayLag func(roster) bool) (roster, error) {
	for began := time.Now(); ; {
		late := time.Since(began) > hearingLagsBy
		nodes, err := ask()
		if err != nil {
			return nil, err
		}
		blank := nodes.isBlank()
		if blank {
			err = c.requireJoined(ctx, nodes)
		}
		if late || !blank && !mayLag(nodes) {
			return nodes, err
		}
		if err := remote.Pause(ctx, err); err != nil {
			return nodes, err
		}
	}
}

// joinedRoster is for answers that rest on the roster alone. It asks nodes that their peers have lost too, since those may only be cut off.
func (c *Client) joinedRoster(ctx context.Context) (roster, error) {
	ask := func() (roster, error) { return c.roster(ctx, protocol.RosterRequest{Silent: true}) }
	return c.outwaitHearing(ctx, ask, func(roster) bool { return false })
}

// isBlank reports whether no node has a seat. One with an empty disk can route, and meet others like it, before it leads to the rest.
// A copied folder is refused for a reason of its own.
func (r roster) isBlank() bool {
	for _, reply := range r {
		if reply.Condition.Seats > 0 || reply.CopyProblem != "" {
			return false
		}
	}
	return true
}

// requireJoined fails unless one of the nodes has a cluster.
func (c *Client) requireJoined(ctx context.Context, nodes roster) (unjoined error) {
	for addr := range nodes {
		hello, err := c.remote.Hello(ctx, addr)
		if err != nil || hello.Settings.ID != "" {
			return err
		}
		unjoined = remote.Unavailable(fmt.Sprintf("node %s %s", hello.Node.Name, hello.Unjoined))
	}
	return unjoined
}

// passedOver returns, by name, the nodes that have not answered though another hears them.
func (r roster) passedOver() map[string]cluster.Node {
	answered, passed := r.answered(), map[string]cluster.Node{}
	for _, reply := range r {
		for _, node := range reply.Heard {
			if !answered[node.Name] {
				passed[node.Name] = node
			}
		}
	}
	return passed
}

// stayHeard reports whether each node that was passed over is still heard at a given time, and so had not just died.
// It asks one partner of each, since a node that is only out of this client's reach should not cost another whole roster.
func (c *Client) stayHeard(ctx context.Context, nodes roster, until time.Time) bool {
	unwatched, watched := nodes.passedOver(), map[string][]cluster.Node{}
	for addr, reply := range nodes {
		for _, node := range reply.Heard {
			if _, passed := unwatched[node.Name]; passed {
				delete(unwatched, node.Name)
				watched[addr] = append(watched[addr], node)
			}
		}
	}
	for last := len(watched) == 0; !last; {
		last = time.Now().After(until)
		for addr, heard := range watched {
			var reply protocol.RosterReply
			err := c.remote.Ask(ctx, addr, remote.QuickAnswer, protocol.MethodRoster, &protocol.RosterRequest{}, &reply)
			if err != nil || slices.ContainsFunc(heard, func(node cluster.Node) bool { return !slices.Contains(reply.Heard, node) }) {
				return false
			}
		}
		if !last && remote.Pause(ctx, nil) != nil {
			return false
		}
	}
	return true
}

// extendRoster begins at some addresses, and asks none that has been seen.
func (c *Client) extendRoster(ctx context.Context, replies roster, addrs []string, seen map[string]bool, wait time.Duration, request protocol.RosterRequest) (roster, error) {
	type outcome struct {
		addr  string
		reply protocol.RosterReply
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var due []string
	meet := func(addr string) {
		if addr != "" && !seen[addr] {
			seen[addr], due = true, append(due, addr)
		}
	}
	for _, addr := range addrs {
		meet(addr)
	}
	outcomes := make(chan *outcome, nodesAtOnce)
	var silence error
	for asking := 0; asking+len(due) > 0; asking-- {
		for ; len(due) > 0 && asking < nodesAtOnce; due, asking = due[1:], asking+1 {
			o := &outcome{addr: due[0]}
			go func() {
				o.err = c.remote.Ask(ctx, o.addr, wait, protocol.MethodRoster, &request, &o.reply)
				outcomes <- o
			}()
		}
		o := <-outcomes
		if errors.Is(o.err, route.ErrUnavailable) {
			silence = o.err
			continue
		} else if o.err != nil {
			return nil, o.err
		}
		replies[o.addr] = &o.reply
		for _, node := range append(o.reply.Linked, o.reply.Heard...) {
			meet(node.Addr)
		}
		for _, seat := range o.reply.Seats {
			meet(seat.Node.Addr)
		}
	}
	if len(replies) == 0 {
		return nil, fmt.Errorf("no node answers: %w", silence)
	}
	return replies, nil
}

// answered returns the names of the nodes.
func (r roster) answered() map[string]bool {
	names := map[string]bool{}
	for _, reply := range r {
		names[reply.Node.Name] = true
	}
	return names
}

// hearers returns, for each node that some other hears, the name of one that does.
func (r roster) hearers() map[string]string {
	hearers := map[string]string{}
	for _, reply := range r {
		for _, partner := range reply.Heard {
			hearers[partner.Name] = reply.Node.Name
		}
	}
	return hearers
}

// tell sends each node its request. It fails if none takes it; that some do not is usual.
func tell[T msgp.Marshaler](ctx context.Context, c *Client, method protocol.Method, requests map[string]T) error {
	var mu sync.Mutex
	var silences []error
	var group errgroup.Group
	group.SetLimit(nodesAtOnce)
	for addr, request := range requests {
		group.Go(func() error {
			var fault protocol.Fault
			err := c.remote.Ask(ctx, addr, remote.SlowAnswer, method, request, &fault)
			if err == nil {
				return remote.FaultError(addr, fault)
			} else if !errors.Is(err, route.ErrUnavailable) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			silences = append(silences, err)
			return nil
		})
	}
	if err := group.Wait(); err != nil || len(silences) == 0 || len(silences) < len(requests) {
		return err
	}
	return silences[0]
}
