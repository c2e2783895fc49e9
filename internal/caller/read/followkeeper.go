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

// A part that has been in two slow calls may be their cause, and shares a call with no other range.
const aloneAfter = 2

// keeper is what a Follower knows of a node.
type keeper struct {
	addr string
	// rank is the same for all clients and ranges. So clients meet at one keeper and share its checks, and a call has many ranges.
	rank uint64
	route.Spacing
	// drafts are its calls of the round that is being made.
	drafts []*followCall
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

// callFor returns the call of this round that is to ask for a part. With none, the part is put off, or else no keeper is left to ask.
func (f *Follower) callFor(p *follow.Part, at route.Place, crowded bool) (shared *followCall, putOff bool) {
	if at.Route == nil {
		return nil, false
	}
	var buffer [cluster.Voters + 1]*keeper
	keepers := buffer[:0]
	for _, seat := range at.Route.Seats {
		if seat.Keeper && !slices.Contains(p.Tried, seat.Node.Addr) {
			keepers = append(keepers, f.keeperAt(seat.Node.Addr))
		}
	}
	if len(keepers) > 1 && at.Shuns(f.Now) {
		keepers = slices.DeleteFunc(keepers, func(k *keeper) bool { return k.addr == at.Shunned })
	}
	slices.SortFunc(keepers, func(a, b *keeper) int {
		return cmp.Or(cmp.Compare(a.wanted(f.Now), b.wanted(f.Now)), cmp.Compare(a.rank, b.rank))
	})
	alone := len(p.Tried) >= aloneAfter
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
	if shared != nil || len(keepers) == 0 {
		return shared, false
	}
	k := f.choose(keepers, crowded)
	if f.Now < k.OpenAt() {
		f.putOffUntil = min(cmp.Or(f.putOffUntil, k.OpenAt()), k.OpenAt())
		f.Due(f.putOffUntil)
		return nil, true
	}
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
