package read

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/follow"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Calls go at once while they are few. Beyond that they go in waves, which only ever delay a start.
const (
	// callGap is the time that a core earns a call in.
	callGap    = 5 * time.Millisecond
	maxWaveGap = 30 * time.Millisecond
	// A client that is behind spaces its waves by gapPerLateness times its timers' lateness, if that is more.
	gapPerLateness = 6
)

// Following sets up a Follower.
type Following struct {
	// Bytes is the budget for copies.
	Bytes int64
	// Cores is how many the client has, and one if zero.
	Cores int
	// Eager follows whatever is asked for, which suits tests.
	Eager bool
	// Start gives an operation a driver of its own, which runs it to its end.
	Start func(func(route.Network) route.Operation)
}

// Follower keeps a client's copies current for the queries that wait for them. See package follow.
// It is an Operation that never ends by itself, and has a driver of its own, since a query's caller may dawdle.
type Follower struct {
	route.Env
	reader *Reader
	shelf  *follow.Shelf
	cores  int
	start  func(func(route.Network) route.Operation)
	calls  []*followCall
	fills  []*fill
	pace   flow.Pace
	// slow is about the 95th percentile of the wait for a call, which busy keepers lengthen on purpose.
	// usual is its median.
	slow, usual   flow.Percentile
	waveAt, ageAt time.Duration
	// putOffUntil, unless zero, is when a keeper may be called for some part that the last wave left out.
	putOffUntil time.Duration
	keepers     map[string]*keeper
	lateness    time.Duration
	// troubled means that some part must be asked of another keeper.
	troubled bool
	// blocked counts the calls that the latest round would have made, had their keepers had room.
	blocked int
	needs   []follow.Need
	places  []route.Place // of needs
	done    bool
}

// Follow makes the client's later queries use copies. Call it at most once, before any query.
func (r *Reader) Follow(network route.Network, config Following) *Follower {
	r.shelf = follow.NewShelf(config.Bytes, config.Eager, network.Wake)
	scouts := scoutsPerCore * cmp.Or(config.Cores, 1)
	r.scoutGate = flow.Window{First: scouts, Least: scouts, Fixed: true, Line: scouts * linePerScout}
	return &Follower{
		Env: route.Env{Router: r.router, Net: network}, reader: r, shelf: r.shelf, cores: cmp.Or(config.Cores, 1), start: config.Start,
		keepers: map[string]*keeper{},
		slow:    flow.Percentile{OneIn: 20, Value: 10 * time.Millisecond, Least: time.Millisecond, Most: route.DefaultPatience},
		usual:   flow.Percentile{OneIn: 2, Value: 10 * time.Millisecond, Least: time.Millisecond, Most: flow.Silence},
	}
}

// Stats counts what it has done. Any goroutine may call it.
func (f *Follower) Stats() follow.Stats { return f.shelf.Stats() }

// Step takes in replies and makes the calls that are due.
func (f *Follower) Step(now time.Duration) {
	if f.done {
		return
	}
	f.noteLateness(now)
	f.Now, f.WakeAt = now, math.MaxInt64
	f.calls = slices.DeleteFunc(f.calls, f.collect)
	f.shelf.Settle(now)
	f.calls = slices.DeleteFunc(f.calls, f.outlived)
	f.stepFills()
	some, all := f.shelf.Crowd()
	if !some && f.putOffUntil > 0 {
		some, all = f.Due(f.putOffUntil), false
	}
	if wave := some && (all || f.Due(f.pace.Next())); wave || f.troubled {
		f.ask(wave)
	}
	if now >= f.ageAt && f.shelf.Age(now) {
		f.ageAt = now + flow.Memory
	}
	if now < f.ageAt {
		f.Due(f.ageAt)
	}
}

// noteLateness finds out whether this client is short of CPU, by how late its timers are. Replies then lie
// unread, which is not their keepers' doing, and fewer calls leave more time for the queries.
func (f *Follower) noteLateness(now time.Duration) {
	if f.WakeAt <= f.Now || now < f.WakeAt {
		return
	}
	late := min(now-f.WakeAt, flow.Silence)
	f.lateness += (late - f.lateness) / 8
	for _, call := range f.calls {
		call.owedSince += late
	}
}

// ask sends a round of calls, one to a node.
func (f *Follower) ask(wave bool) {
	// A keeper may add to a wait that is already long, and to no other.
	crowded := wave && f.waveAt+flow.LeastGathering <= f.Now && f.Now < f.pace.Next()+flow.LeastGathering+gapPerLateness*f.lateness
	if wave {
		f.putOffUntil = 0
	}
	var round follow.Round
	f.needs, round = f.shelf.NextRound(f.needs[:0], wave)
	first := len(f.calls)
	f.blocked = 0
	f.findPlaces()
	for i := 0; i < len(f.needs); i++ {
		need := f.needs[i]
		c, p := need.Copy, need.Part
		if i == len(f.places) {
			f.findPlaces()
		}
		at := f.places[i]
		var call *followCall
		var putOff bool
		cut := at.Route != nil && at.Span.End.Less(p.Span.End)
		if !cut {
			call, putOff = f.callFor(p, at, round, crowded)
		}
		switch {
		case call != nil:
			call.round, call.needs = round, append(call.needs, need)
			p.Asked, p.AskedAt, p.Open = round, f.Now, p.Open+1
			ask := protocol.FollowAsk{Range: at.Route.ID, Generation: at.Route.Generation(), Span: p.Span, LookUp: c == nil}
			if c != nil {
				ask.From, ask.Since, ask.Record = c.From, p.At, need.Record.Version()
			}
			if call.request.Asks = append(call.request.Asks, ask); !slices.Contains(call.ranges, ask.Range) {
				call.ranges = append(call.ranges, ask.Range)
			}
		case cut && c != nil:
			left, right := c.Split(p, at.Span.End)
			f.needs = append(f.needs, follow.Need{Copy: c, Part: left, Record: p.Record}, follow.Need{Copy: c, Part: right, Record: p.Record})
		case putOff || cut && p.Open > 0:
		case c == nil:
			f.shelf.LookedUp(need, round, nil)
		default:
			p.Tried, p.Faulted = nil, false
			f.shelf.Rest(f.Now, c)
		}
	}
	clear(f.needs)
	clear(f.places)
	f.places = f.places[:0]
	for _, call := range f.calls[first:] {
		call.request.Crowded, call.owedSince = crowded, f.Now
		call.keeper.drafts = nil
		call.keeper.Called(f.Now, f.Now)
		call.env = route.Env{Router: f.Router, Net: f.Net, Now: f.Now, WakeAt: f.WakeAt, Owed: true}
		call.Call = call.env.Send(&route.Call{Addr: call.keeper.addr, Method: protocol.MethodFollow, Class: flow.Small}, &call.request)
		f.WakeAt = min(call.env.WakeAt, f.Now+min(f.hedgeDelay(call), flow.Silence/2))
	}
	f.shelf.Settle(f.Now)
	if f.troubled = false; wave {
		f.waveAt = f.Now
		f.pace.Spend(f.Now, time.Duration(len(f.calls)-first+f.blocked)*callGap/time.Duration(f.cores), f.longestGap())
	}
}

// longestGap grows when this client is behind, or its keepers are. More calls would then only add to the wait.
func (f *Follower) longestGap() time.Duration {
	return min(max(maxWaveGap, gapPerLateness*f.lateness, 2*(f.usual.Value-flow.MostGathering)), flow.Silence)
}

func (f *Follower) findPlaces() {
	f.places = f.Router.LookupEach(f.places, len(f.needs), func(i int) keys.Key { return f.needs[i].Part.Span.Start })
}

// Done reports whether it has been closed.
func (f *Follower) Done() bool { return f.done }

// Err is always nil.
func (f *Follower) Err() error { return nil }

// Close ends its calls. Queries that wait for it are refused in the end.
func (f *Follower) Close(error) {
	for _, call := range f.calls {
		f.hangUp(call)
	}
	for _, fill := range f.fills {
		fill.refused.Store(true)
	}
	f.done, f.calls, f.fills = true, nil, nil
}
