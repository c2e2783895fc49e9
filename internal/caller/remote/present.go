package remote

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// clockSlack is how far this machine's clock may be from the nodes', and still be used.
	clockSlack = 2 * time.Second
	// clockMemory is how long the nodes' time is carried forward before they are asked again.
	clockMemory = 10 * time.Second
	// clockMajority is the fewest clocks among which one that is wrong is outvoted.
	clockMajority = cluster.Voters/2 + 1
	// clockWitnesses is the fewest later clocks that put the present in doubt. With fewer, one wrong clock would mark every total.
	clockWitnesses = 2
	// witnessWait is how long they are waited for, once most nodes have agreed with this machine.
	witnessWait = 100 * time.Millisecond
)

// clusterClock is the median of a few nodes' clocks, so that one wrong clock cannot move the present.
type clusterClock struct {
	asking singleflight.Group
	// last is nil until enough nodes have answered.
	last atomic.Pointer[clockReading]
}

type clockVote struct {
	// epoch is what the clocks showed when Cluster.Now was zero.
	epoch int64
	// doubt is how much later that is, if two of those that answered are slow.
	doubt int64
	// dissent is how much later it is by clockWitnesses of them.
	dissent int64
}

type clockReading struct {
	clockVote
	// ownEpoch is the epoch of this machine's clock.
	ownEpoch int64
	at       time.Duration
}

func (c *Cluster) ownEpoch() int64 { return time.Now().UnixNano() - int64(c.Now()) }

// lastReading is nil too if this machine's clock has leapt since. It may have been suspended, and Cluster.Now with it.
func (c *Cluster) lastReading() *clockReading {
	if last := c.clock.last.Load(); last != nil && c.agreesWith(last.ownEpoch) {
		return last
	}
	return nil
}

// Present returns the time in nanoseconds since 1970. It never relies on this machine's clock alone.
// latest is later than now if only three nodes have answered, and the two that outvote the third may be slow, or if this machine is.
func (c *Cluster) Present(ctx context.Context) (now, latest int64, err error) {
	admission.TurnOf(ctx).Aside(func() { err = c.awaitClocks(ctx) })
	if err != nil {
		return 0, 0, fmt.Errorf("the present time is not known: %w", err)
	}
	last := c.clock.last.Load()
	if now = last.epoch + int64(c.Now()); c.agreesWith(last.epoch) {
		now = max(now, time.Now().UnixNano())
	}
	// A clock that has fallen behind may have timers that run slow, and those have carried the nodes' time forward.
	lost := min(max(last.epoch-last.ownEpoch, 0), int64(c.Now()-last.at)/4)
	return now, now + last.doubt + lost, nil
}

// Dissent returns how many nanoseconds later than the last Present it is, by two of the nodes that were asked.
func (c *Cluster) Dissent() int64 {
	if last := c.clock.last.Load(); last != nil {
		return last.dissent
	}
	return 0
}

// awaitClocks renews a reading that is old, or else lets it stand. Without any, it keeps asking.
func (c *Cluster) awaitClocks(ctx context.Context) error {
	for began := c.Now(); ; {
		last := c.lastReading()
		if last != nil && c.Now()-last.at <= clockMemory {
			return nil
		}
		var err error
		select {
		case outcome := <-c.clock.asking.DoChan("", func() (any, error) { return nil, c.readClocks() }):
			err = outcome.Err
		case <-ctx.Done():
			return ctx.Err()
		}
		if !errors.Is(err, route.ErrUnavailable) || c.Now()-began >= c.router.Patience() {
			return err
		}
		if err = Pause(ctx, err); err != nil {
			return err
		}
	}
}

func (c *Cluster) readClocks() error {
	vote, err := c.medianClock()
	if last := c.lastReading(); err != nil && last != nil {
		vote, err = last.clockVote, nil
	}
	if err == nil {
		c.clock.last.Store(&clockReading{vote, c.ownEpoch(), c.Now()})
	}
	return err
}

func (c *Cluster) agreesWith(epoch int64) bool {
	return time.Duration(c.ownEpoch()-epoch).Abs() <= clockSlack
}

// medianClock stops waiting soon after most of the nodes have agreed with this machine.
func (c *Cluster) medianClock() (vote clockVote, err error) {
	addrs, err := c.nodesWithClocks()
	if err != nil {
		return vote, err
	}
	answers, err := c.askClocks(c.Closed, addrs)
	if err != nil {
		return vote, err
	}
	// A node that has two addresses has one vote.
	epochs, agreeing := map[string]int64{}, 0
	var failures []error
	var enough <-chan time.Time
voting:
	for waiting := len(addrs); waiting > 0 && (agreeing < clockMajority || waiting+len(epochs)-agreeing >= clockWitnesses); waiting-- {
		if enough == nil && agreeing >= clockMajority {
			enough = time.After(witnessWait)
		}
		var got clockAnswer
		select {
		case got = <-answers:
		case <-enough:
			break voting
		}
		if _, voted := epochs[got.node]; got.err != nil {
			failures = append(failures, got.err)
		} else if !voted {
			if epochs[got.node] = got.epoch; c.agreesWith(got.epoch) {
				agreeing++
			}
		}
	}
	if len(epochs) < clockMajority {
		return vote, tooFewClocks(len(epochs), failures)
	}
	sorted := slices.Sorted(maps.Values(epochs))
	epoch := sorted[len(sorted)/2]
	return clockVote{epoch, max(sorted[clockMajority-1]-epoch, 0), sorted[len(sorted)-clockWitnesses] - epoch}, nil
}

type clockAnswer struct {
	node  string
	epoch int64
	err   error
}

// askClocks gives one answer for each address.
func (c *Cluster) askClocks(ctx context.Context, addrs []string) (<-chan clockAnswer, error) {
	answers := make(chan clockAnswer, len(addrs))
	for _, addr := range addrs {
		if !c.Spawn(func() {
			node, epoch, err := c.readClock(func() (protocol.HelloReply, error) { return c.Hello(ctx, addr) })
			answers <- clockAnswer{node, epoch, err}
		}) {
			return nil, ErrClosed
		}
	}
	return answers, nil
}

// ClocksHaveReached reports whether enough nodes say that a time has come for one of them to be right, if two are wrong.
func (c *Cluster) ClocksHaveReached(ctx context.Context, at int64) bool {
	addrs, witnesses := c.router.Contacts(MaxContacts), map[string]bool{}
	answers, err := c.askClocks(ctx, addrs)
	for waiting := len(addrs); err == nil && waiting > 0 && len(witnesses) < clockMajority; waiting-- {
		if got := <-answers; got.err == nil && got.epoch+int64(c.Now()) >= at {
			witnesses[got.node] = true
		}
	}
	return len(witnesses) == clockMajority
}

// readClock refuses a late answer, which a pause of this process can leave: the time in it may be that much out of date.
func (c *Cluster) readClock(ask func() (protocol.HelloReply, error)) (node string, epoch int64, err error) {
	sent := c.Now()
	hello, err := ask()
	took := c.Now() - sent
	if err == nil && took > QuickAnswer {
		err = Unavailable(fmt.Sprintf("node %s: its clock was read %s after it was asked", hello.Node.Name, took.Round(time.Millisecond)))
	}
	// The clock was read at some moment of the call. Unless this machine's fits that, it errs late, which hides no reading.
	epoch = hello.Time - int64(sent)
	if own := c.ownEpoch(); epoch-int64(took) <= own && own <= epoch {
		epoch = own
	}
	return hello.Node.Name, epoch, err
}

func tooFewClocks(answered int, failures []error) error {
	err := fmt.Errorf("%d of the %d nodes that it takes have told their clocks", answered, clockMajority)
	if len(failures) == 0 {
		return fmt.Errorf("%w: %w", route.ErrUnavailable, err)
	}
	return fmt.Errorf("%w: %w", err, failures[0])
}

// nodesWithClocks returns nodes to ask. Until it has had a reading, a client may know too few, or
// one under several names, and so adds those that a node names.
func (c *Cluster) nodesWithClocks() ([]string, error) {
	addrs := c.router.Contacts(cluster.Voters)
	if c.lastReading() != nil {
		return addrs, nil
	}
	reply, _, err := AskAny(c.Closed, c, func(ctx context.Context, addr string) (reply protocol.LocateReply, err error) {
		if err = c.Ask(ctx, addr, QuickAnswer, protocol.MethodLocate, &protocol.LocateRequest{Key: keys.Space(keys.SpaceDirectory).Start}, &reply); err == nil && len(reply.Routes)+len(reply.Peers) == 0 {
			err = Unavailable(fmt.Sprintf("node %s knows no other", addr))
		}
		return reply, err
	})
	others := reply.Peers
	for _, r := range reply.Routes {
		for _, seat := range r.Seats {
			others = append(others, seat.Node.Addr)
		}
	}
	for _, addr := range others {
		if len(addrs) < MaxContacts && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs, err
}

// AsIfSuspended is for tests. It leaves the client as a suspension does, in which only the time of day moves on.
func (c *Cluster) AsIfSuspended(length time.Duration) {
	last := *c.clock.last.Load()
	last.epoch, last.ownEpoch = last.epoch-int64(length), last.ownEpoch-int64(length)
	c.clock.last.Store(&last)
}

// AsIfSlow is for tests. It leaves the client as if its timers had lost some time, in an age since it read the nodes' clocks.
func (c *Cluster) AsIfSlow(lost, age time.Duration) {
	last := *c.clock.last.Load()
	last.epoch, last.at = last.epoch-int64(lost), last.at-age
	c.clock.last.Store(&last)
}
