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

// Shutdown is what came of stopping a cluster.
type Shutdown struct {
	// Nodes have stopped.
	Nodes int
	// Exposed counts the Ranges that had a seat away or on the move. They may wait for every machine, as after a blackout.
	Ranges, Exposed int
}

// Shutdown stops every node, so that each range can start again with one of its machines missing.
// It fails if some node is left running, though the others have then stopped. It needs the admin right.
func (c *Client) Shutdown(ctx context.Context) (Shutdown, error) {
	ask := func() (roster, error) { return c.patientRoster(ctx, protocol.RosterRequest{}) }
	nodes, err := c.outwaitHearing(ctx, ask, func(nodes roster) bool { return len(nodes.passedOver()) > 0 })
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
	done, running := outcomeOf(parted), c.endProcesses(ctx, nodes, parted)
	done.Nodes = len(nodes) - len(running)
	if running = slices.AppendSeq(running, maps.Keys(nodes.passedOver())); len(running) > 0 {
		slices.Sort(running)
		return done, remote.Unavailable("these nodes may still be running; stop them by hand: " + strings.Join(running, ", "))
	}
	return done, nil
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

// endProcesses returns the names of the nodes that are not known to have gone. Silence shows that only of one that has parted, and so exits by itself.
func (c *Client) endProcesses(ctx context.Context, nodes roster, parted shutdownReplies) (running []string) {
	var mu sync.Mutex
	_ = nodes.each(func(addr string, node *protocol.RosterReply) error { // no call fails it
		_, exits := parted[addr]
		for until := time.Now().Add(stepPatience); time.Now().Before(until); {
			reply, err := c.askStep(ctx, addr, node, protocol.ShutdownExit)
			if exits = exits || err == nil; exits && errors.Is(err, route.ErrUnavailable) && reply.Fault.Code == protocol.OK && ctx.Err() == nil {
				return nil
			}
			if err != nil || remote.Pause(ctx, nil) != nil {
				break
			}
		}
		mu.Lock()
		defer mu.Unlock()
		running = append(running, node.Node.Name)
		return nil
	})
	return running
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
