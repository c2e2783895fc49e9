package pin_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/pin"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/hold"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var pinnedRanges = flag.Int("pinned-ranges", 20_000, "the ranges of the fleet that is pinned")

// stirredFleet has ranges that are only stamps, on nodes that keep holds as real ones do. Its client knows one range at first.
type stirredFleet struct {
	*callertest.World
	ranges []stirredRange
	nodes  map[string]*stirredNode
	// stirs has the times of all so far, and takes those of the last attempt's pins.
	stirs, takes []time.Duration
	attempts     uint32
	longestWait  time.Duration
}

type stirredRange struct {
	cluster.Route
	leader           int
	applied, stirred whereabouts.Stamp
	wait             hold.Wait
}

type stirredNode struct {
	holds  hold.Table
	ranges []*stirredRange
	silent bool
}

func newStirredFleet(t *testing.T, ranges int) *stirredFleet {
	nodes := ranges * 3 / 70
	f := &stirredFleet{World: callertest.NewWorld(t, 1, nodes), ranges: make([]stirredRange, ranges), nodes: map[string]*stirredNode{}}
	for i, addr := range f.Addrs {
		f.nodes[addr] = &stirredNode{silent: i == nodes-1}
	}
	for i := range f.ranges {
		r := &f.ranges[i]
		r.ID, r.applied, r.Span = cluster.RangeID(1+i), 1, keys.Span{Start: keys.Feeders(fmt.Sprint(i), "").Start, End: keys.Feeders(fmt.Sprint(i+1), "").Start}
		for len(r.Seats) < cluster.Voters {
			if addr := f.Addrs[f.Rand.IntN(nodes)]; !slices.ContainsFunc(r.Seats, func(s cluster.Seat) bool { return s.Node.Addr == addr }) {
				r.Seats = append(r.Seats, cluster.Seat{ID: cluster.SeatID(1 + len(r.Seats)), Node: cluster.Node{Name: addr, Addr: addr}, Keeper: len(r.Seats) < cluster.Copies})
				f.nodes[addr].ranges = append(f.nodes[addr].ranges, r)
			}
		}
		f.elect(r)
	}
	f.Serve = f.answer
	return f
}

func (f *stirredFleet) leaderOf(r *stirredRange) *stirredNode {
	return f.nodes[r.Seats[r.leader].Node.Addr]
}

func (f *stirredFleet) elect(r *stirredRange) {
	for r.leader = f.Rand.IntN(cluster.Copies); f.leaderOf(r).silent; {
		r.leader = f.Rand.IntN(cluster.Copies)
	}
}

func (f *stirredFleet) stir(r *stirredRange, since time.Duration) {
	if !f.leaderOf(r).holds.Covers(f.Time, r.Span) {
		r.wait.End()
	} else if r.wait.Lasts(f.Time) {
		f.After(50*time.Millisecond, func() { f.stir(r, since) })
		return
	}
	r.applied++
	r.stirred, f.stirs, f.longestWait = r.applied, append(f.stirs, f.Time), max(f.longestWait, f.Time-since)
}

// churn has 2,000 stirs and 500 changes of leader a second.
func (f *stirredFleet) churn(random *rand.Rand, until func() bool) {
	for range 4 {
		f.stir(&f.ranges[random.IntN(len(f.ranges))], f.Time)
	}
	if f.elect(&f.ranges[random.IntN(len(f.ranges))]); !until() {
		f.After(2*time.Millisecond, func() { f.churn(random, until) })
	}
}

func (f *stirredFleet) answer(call *route.Call) callertest.Reply {
	n := f.nodes[call.Addr]
	if n.silent {
		return callertest.Reply{}
	}
	if call.Method == protocol.MethodLocate {
		return callertest.Reply{Frames: [][]byte{routetest.Encode(&protocol.LocateReply{Routes: []cluster.Route{f.ranges[0].Route}})}}
	}
	request, answer := routetest.Decode[protocol.PinRequest](call.Request), protocol.PinReply{Pins: 1}
	if request.Step == protocol.PinMark && request.Attempt != f.attempts {
		f.attempts, f.takes = request.Attempt, nil
	}
	if request.Step == protocol.PinTake {
		f.takes = append(f.takes, f.Time)
	} else if request.Step != protocol.PinMark {
		n.holds.Remove(request.Query)
	} else if request.Hold {
		n.holds.Add(f.Time, request.Query, request.Spans)
	}
	for _, r := range n.ranges {
		switch seat, _ := r.SeatOn(call.Addr); {
		case request.Step == protocol.PinMark:
			answer.Ranges = append(answer.Ranges, protocol.PinnedRange{ID: r.ID, Span: r.Span, Stamp: r.applied, Ready: f.leaderOf(r) == n})
			for _, other := range r.Seats {
				answer.Partners = append(answer.Partners, other.Node.Addr)
			}
		case seat.Keeper && request.Step != protocol.PinKeep:
			answer.Ranges = append(answer.Ranges, protocol.PinnedRange{ID: r.ID, Span: r.Span, Stamp: r.stirred, Pinned: r.applied, Ready: true})
		}
	}
	return callertest.Reply{Frames: [][]byte{routetest.Encode(&answer)}, Takes: time.Duration(f.Rand.Int64N(int64(20 * time.Millisecond)))}
}

func TestAFleetIsPinnedWhileMetersKeepMoving(t *testing.T) {
	t.Parallel()
	f := newStirredFleet(t, *pinnedRanges)
	k, all := &callertest.Task{World: f.World}, f.ranges[0].Span.Hull(f.ranges[len(f.ranges)-1].Span)
	pinning := pin.Take(f.Caller.Router, k, pin.Order{Spans: keys.Spans{all}})
	f.churn(rand.New(rand.NewPCG(1, 2)), pinning.Done)
	began := time.Now()
	k.Begin(pinning)
	f.RunWhile(func() bool { return !k.Ended })
	t.Logf("%d attempts and %d calls took %s, and %s of this machine's time; a move waited up to %s", f.attempts, pinning.Trace().Pins, k.Took, time.Since(began), f.longestWait)
	if err := pinning.Err(); err != nil || f.attempts > 3 {
		t.Fatalf("after %d attempts: %v", f.attempts, err)
	}
	if _, _, err := pinning.Set().Stamps(all); err != nil {
		t.Error(err)
	}
	if slices.ContainsFunc(f.stirs, func(at time.Duration) bool { return f.takes[0] < at && at < f.takes[len(f.takes)-1] }) {
		t.Error("a stir has come between the pins")
	}
}
