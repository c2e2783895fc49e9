package read

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"meterline/internal/base/flow"
	"meterline/internal/caller/follow"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

const (
	// A part that has been in two calls that stood out may be their cause, and shares a call with no other range.
	aloneAfter = 2
	// mostAwaited lets one round travel while the keeper works on another.
	mostAwaited = 2
	// When all keepers are slow, they are asked again after this long at least, in case a call was lost. One that has a fault says so sooner.
	startOverAfter = 2 * flow.Memory
	// A keeper that lags is passed over for lagLasts. The queries of its next few calls pay for finding out whether it still does.
	lagLasts = 4 * flow.Memory
)

// lane counts the calls to one keeper that are out, and do not stand out as slow.
type lane struct {
	awaited int
	// blocked is the latest round that had to leave out a part, or zero if a place has come free since.
	blocked follow.Round
}

// keeper is what a Follower knows of a node.
type keeper struct {
	addr string
	// rank is the same for all clients and ranges. So clients meet at one keeper and share its checks, and a call has many ranges.
	rank uint64
	route.Spacing
	// wait is a moving average of its replies'.
	wait, lagsUntil time.Duration
	// drafts are its calls of the round that is being made.
	drafts []*followCall
	// Calls that go alone may wait for a range that is down, so they have places of their own.
	shared, alone lane
}

func (k *keeper) lane(alone bool) *lane {
	if alone {
		return &k.alone
	}
	return &k.shared
}

// hasRoom lets a round that has begun go on, since it takes several calls if its asks are too many for one.
func (k *keeper) hasRoom(alone bool) bool {
	return k.lane(alone).awaited < mostAwaited || !alone && slices.ContainsFunc(k.drafts, func(c *followCall) bool { return !c.alone })
}

// release frees a call's place, and has the parts that wait for it asked for.
func (f *Follower) release(call *followCall) {
	if call.released {
		return
	}
	call.released = true
	l := call.keeper.lane(call.alone)
	if l.awaited--; l.blocked > 0 {
		l.blocked, f.troubled = 0, f.troubled || call.alone
		f.putOff(f.Now)
	}
}

// putOff asks for a wave, for a part that cannot be asked for sooner.
func (f *Follower) putOff(until time.Duration) {
	f.putOffUntil = min(cmp.Or(f.putOffUntil, until), until)
	f.Due(f.putOffUntil)
}

func (f *Follower) keeperAt(addr string) *keeper {
	k := f.keepers[addr]
	if k == nil {
		if len(f.keepers) == route.MaxNodes {
			clear(f.keepers)
		}
		k = &keeper{addr: addr, rank: xxhash.Sum64String(addr)}
		f.keepers[addr] = k
	}
	return k
}

// wanted is how many waves it has lately asked this client to sit out.
func (k *keeper) wanted(now time.Duration) time.Duration {
	if now > k.OpenAt()+flow.Memory { // or one that is never chosen could never say that it has room again
		return 0
	}
	return k.Pause / maxWaveGap
}

// noteWait finds a keeper that is steadily slower than the rest. No hedge would, since its calls set what counts as slow.
func (k *keeper) noteWait(now, wait, usual time.Duration) {
	if k.wait += (wait - k.wait) / 4; min(wait, k.wait) > max(2*usual, flow.Late/2) {
		k.lagsUntil = now + lagLasts
	}
}

// passLaggards leaves out the keepers that lag, if another is sound.
func (f *Follower) passLaggards(keepers []*keeper) []*keeper {
	lags := func(k *keeper) bool { return f.Now < k.lagsUntil }
	if slices.ContainsFunc(keepers, lags) && slices.ContainsFunc(keepers, func(k *keeper) bool { return !lags(k) && f.isOpen(k) }) {
		return slices.DeleteFunc(keepers, lags)
	}
	return keepers
}

// untried appends the keepers that a part may be asked of. With none, it is put off, or else a fault has left it no hope.
func (f *Follower) untried(keepers []*keeper, p *follow.Part, at route.Place) (_ []*keeper, putOff bool) {
	if at.Route == nil {
		return nil, p.Open > 0
	}
	for _, seat := range at.Route.Seats {
		if seat.Keeper && !slices.Contains(p.Tried, seat.Node.Addr) {
			keepers = append(keepers, f.keeperAt(seat.Node.Addr))
		}
	}
	switch againAt := p.AskedAt + max(startOverAfter, 4*f.slow.Value); {
	case len(keepers) > 0 || len(p.Tried) == 0 || p.Open == 0 && p.Faulted:
		return keepers, false
	case f.Now < againAt:
		f.putOff(againAt)
		return nil, true
	}
	p.Tried, p.Faulted = nil, false
	return f.untried(keepers, p, at)
}

// callFor returns the call of this round that is to ask for a part. With none, the part is put off, or else no keeper is left to ask.
func (f *Follower) callFor(p *follow.Part, at route.Place, round follow.Round, crowded bool) (shared *followCall, putOff bool) {
	var buffer [cluster.Voters + 1]*keeper
	keepers, putOff := f.untried(buffer[:0], p, at)
	if len(keepers) == 0 {
		return nil, putOff
	}
	alone := p.Stalls >= aloneAfter
	if len(keepers) > 1 && at.Shuns(f.Now) {
		keepers = slices.DeleteFunc(keepers, func(k *keeper) bool { return k.addr == at.Shunned })
	}
	keepers = f.passLaggards(keepers)
	slices.SortFunc(keepers, func(a, b *keeper) int {
		return cmp.Or(cmp.Compare(a.wanted(f.Now), b.wanted(f.Now)), cmp.Compare(a.rank, b.rank))
	})
	for i, k := range keepers {
		for _, call := range k.drafts {
			switch {
			case len(call.needs) == protocol.MaxFollowAsks || call.alone != alone:
			case slices.Contains(call.ranges, at.Route.ID): // a range's parts go together, and then share their read check
				return call, false
			case shared == nil && !alone && (!crowded || !slices.ContainsFunc(keepers[:i], f.isOpen)):
				shared = call
			}
		}
	}
	if shared != nil {
		return shared, false
	}
	k := f.choose(keepers, crowded)
	if f.Now < k.OpenAt() {
		f.putOff(k.OpenAt())
		return nil, true
	}
	l := k.lane(alone)
	if !k.hasRoom(alone) {
		if l.blocked != round {
			l.blocked = round
			f.blocked++
		}
		return nil, true
	}
	l.awaited++
	shared = &followCall{keeper: k, alone: alone}
	f.calls, k.drafts = append(f.calls, shared), append(k.drafts, shared)
	return shared, false
}

func (f *Follower) isOpen(k *keeper) bool {
	return k.OpenAt() <= f.Now && !f.Router.Avoids(f.Now, k.addr)
}

// choose takes keepers in order of rank. If all that are sound have asked for a pause, it returns the one that opens first.
func (f *Follower) choose(keepers []*keeper, crowded bool) (soonest *keeper) {
	var buffer [cluster.Voters + 1]string
	addrs := buffer[:0]
	for _, k := range keepers {
		addrs, crowded = append(addrs, k.addr), crowded || f.Now < k.OpenAt()
	}
	for _, k := range keepers {
		switch {
		case !crowded || soonest != nil && soonest.OpenAt() <= k.OpenAt() || f.Router.Avoids(f.Now, k.addr):
		case k.OpenAt() <= f.Now:
			return k
		default:
			soonest = k
		}
	}
	if soonest == nil {
		addr, _ := f.Router.Pick(f.Now, addrs)
		return f.keeperAt(addr)
	}
	return soonest
}
