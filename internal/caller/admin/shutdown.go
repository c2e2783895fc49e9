package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// stepPatience bounds each step of a shutdown, since the power may be about to fail.
const stepPatience = 10 * time.Second

// restartShowsIn is how long a supervisor is given to start a node again.
const restartShowsIn = 2 * time.Second

// Shutdown is what came of stopping a cluster.
type Shutdown struct {
	// Nodes have stopped.
	Nodes int
	// Exposed counts the Ranges that had a seat away or on the move. They may wait for every machine, as after a blackout.
	Ranges, Exposed int
	// Silent names the nodes with seats that answered neither their partners nor this client.
	Silent []string
}

// Shutdown stops every node, so that each range can start again with one of its machines missing.
// It fails if some node is left running or is started again at once, though the others have then stopped. It needs the admin right.
func (c *Client) Shutdown(ctx context.Context) (Shutdown, error) {
	ask := func() (roster, error) { return c.patientRoster(ctx, protocol.RosterRequest{Silent: true}) }
	nodes, err := c.outwaitHearing(ctx, ask, func(nodes roster) bool { return len(nodes.passedOver()) > 0 || nodes.missesOneThatAnswered() })
	if err != nil {
		return Shutdown{}, err
	}
	if _, err := c.takeStep(ctx, nodes, protocol.ShutdownHold); err != nil {
		return Shutdown{}, fmt.Errorf("nothing has stopped: %w", err)
	}
	parted, err := c.takeStep(ctx, nodes, protocol.ShutdownPart)
	if err != nil {
		return Shutdown{}, fmt.Errorf("some nodes may be stopping; run this again: %w", err)
	}
	absent := nodes.absent()
	all := maps.Clone(nodes)
	maps.Copy(all, absent)
	done, stopped, running := outcomeOf(parted), roster{}, slices.Collect(maps.Keys(nodes.passedOver()))
	for addr, end := range c.endProcesses(ctx, all, parted) {
		switch node := all[addr]; {
		case end == exited:
			stopped[addr] = node
		case end == stillRunning || absent[addr] == nil:
			running = append(running, node.Node.Name)
		case node.Condition.Seats > 0:
			done.Silent = append(done.Silent, node.Node.Name)
		}
	}
	done.Nodes, done.Silent = len(stopped), sortedSet(done.Silent)
	if len(running) > 0 {
		return done, remote.Unavailable("these nodes may still be running; stop them by hand: " + strings.Join(sortedSet(running), ", "))
	}
	return done, c.checkNotRestarted(ctx, stopped)
}

// missesOneThatAnswered reports whether a node still takes such a partner for silent, and so would leave it out of its farewells.
func (r roster) missesOneThatAnswered() bool {
	answered := r.answered()
	for _, reply := range r {
		if slices.ContainsFunc(reply.Seats, func(seat protocol.NamedSeat) bool { return seat.Seat != 0 && answered[seat.Node.Name] }) {
			return true
		}
	}
	return false
}

// absent stands in for the nodes that are known only from others' ranges. One whose disk has failed is among them, though it runs.
func (r roster) absent() roster {
	answered, passed, absent := r.answered(), r.passedOver(), roster{}
	for _, reply := range r {
		for _, seat := range reply.Seats {
			node := seat.Node
			if _, heard := passed[node.Name]; heard || answered[node.Name] || node.Addr == "" || r[node.Addr] != nil {
				continue
			}
			if absent[node.Addr] == nil {
				absent[node.Addr] = &protocol.RosterReply{Node: node}
			}
			if seat.Seat != 0 {
				absent[node.Addr].Condition.Seats = 1
			}
		}
	}
	return absent
}

// shutdownReplies are by address.
type shutdownReplies map[string]protocol.ShutdownReply

// takeStep repeats a step until all that answer have done it in one round, or the time is up. It returns that round's replies.
func (c *Client) takeStep(ctx context.Context, nodes roster, step protocol.ShutdownStep) (shutdownReplies, error) {
	for until := time.Now().Add(stepPatience); ; {
		var mu sync.Mutex
		var silence error
		replies, done := shutdownReplies{}, true
		err := nodes.each(func(addr string, node *protocol.RosterReply) error {
			reply, err := c.askStep(ctx, addr, node, step)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				replies[addr], done = reply, done && reply.Done
			} else if errors.Is(err, route.ErrUnavailable) {
				silence, err = err, nil
			}
			return err
		})
		switch {
		case err != nil:
			return nil, err
		case len(replies) == 0:
			return nil, silence
		case done || time.Now().After(until):
			return replies, nil
		}
		if err := remote.Pause(ctx, nil); err != nil {
			return nil, err
		}
	}
}

func (c *Client) askStep(ctx context.Context, addr string, node *protocol.RosterReply, step protocol.ShutdownStep) (reply protocol.ShutdownReply, err error) {
	if err = c.remote.Ask(ctx, addr, busyAnswer, protocol.MethodShutdown, &protocol.ShutdownRequest{Step: step, Start: node.Start}, &reply); err == nil {
		err = remote.FaultError(addr, reply.Fault)
	}
	return reply, err
}

// ending is what has become of a node's process.
type ending uint8

const (
	unanswered ending = iota
	exited
	stillRunning
)

// endProcesses returns the endings by address.
func (c *Client) endProcesses(ctx context.Context, nodes roster, parted shutdownReplies) map[string]ending {
	var mu sync.Mutex
	endings := map[string]ending{}
	_ = nodes.each(func(addr string, node *protocol.RosterReply) error { // no call fails it
		_, exits := parted[addr]
		end := c.endProcess(ctx, addr, node, exits)
		mu.Lock()
		defer mu.Unlock()
		endings[addr] = end
		return nil
	})
	return endings
}

// endProcess takes silence for an exit only if the node has agreed to one, or has parted and so exits by itself.
func (c *Client) endProcess(ctx context.Context, addr string, node *protocol.RosterReply, exits bool) ending {
	for until := time.Now().Add(stepPatience); time.Now().Before(until); exits = true {
		reply, err := c.askStep(ctx, addr, node, protocol.ShutdownExit)
		switch silent := errors.Is(err, route.ErrUnavailable) && reply.Fault.Code == protocol.OK; {
		case silent && exits, reply.Fault.Code == protocol.Unavailable && exits: // the second is a new start, which is reported later
			return exited
		case silent:
			return unanswered
		case err != nil || remote.Pause(ctx, nil) != nil:
			return stillRunning
		}
	}
	return stillRunning
}

// checkNotRestarted fails if a supervisor is undoing the shutdown. The power would then be cut on a running cluster.
func (c *Client) checkNotRestarted(ctx context.Context, stopped roster) error {
	select {
	case <-time.After(restartShowsIn):
	case <-ctx.Done():
		return ctx.Err()
	}
	var mu sync.Mutex
	var restarted []string
	_ = stopped.each(func(addr string, node *protocol.RosterReply) error { // no call fails it
		var reply protocol.RosterReply
		if c.remote.Ask(ctx, addr, busyAnswer, protocol.MethodRoster, &protocol.RosterRequest{}, &reply) == nil && reply.Start != node.Start {
			mu.Lock()
			defer mu.Unlock()
			restarted = append(restarted, node.Node.Name)
		}
		return nil
	})
	if len(restarted) > 0 {
		return remote.Unavailable("these nodes have been started again, which undoes the shutdown: " + strings.Join(sortedSet(restarted), ", ") +
			"; have their supervisor restart them only on failure, or give them --linger, and run this again")
	}
	return nil
}

func (r roster) each(do func(addr string, node *protocol.RosterReply) error) error {
	var group errgroup.Group
	group.SetLimit(nodesAtOnce)
	for addr, node := range r {
		group.Go(func() error { return do(addr, node) })
	}
	return group.Wait()
}

func outcomeOf(parted shutdownReplies) Shutdown {
	holders := map[cluster.RangeID]int{}
	for _, reply := range parted {
		for _, held := range reply.Held {
			count := holders[held.Range]
			if held.All {
				count++
			}
			holders[held.Range] = count
		}
	}
	done := Shutdown{Ranges: len(holders)}
	for _, count := range holders {
		if count < cluster.Voters {
			done.Exposed++
		}
	}
	return done
}
