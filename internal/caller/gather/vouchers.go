package gather

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A gatherer remembers the meters that it has listed until their ranges have them. So a write whose time ran out meanwhile needs only one flight when it comes again.

const (
	// A voucher is kept for voucherLife or more, if there is room.
	voucherLife = time.Minute
	// voucherBytes is what one takes, besides its pair.
	voucherBytes = 96
	// Vouchers may have one part in voucherShare of what a gatherer may hold.
	voucherShare = 4
	// A search among a flight's points costs as much as so many look-ups in a map.
	searchCost = 8
)

// voucher says that a pair of feeder and meter is listed, and that its meter has no other entry that matters.
type voucher struct {
	asking *asking
	// fence is the greatest that the listing met.
	fence whereabouts.Stamp
}

// asking is a leader's answer that some meters are not listed. Its stamp means something only to that range and to its parts, one of which has any key of the span.
type asking struct {
	span keys.Span
	at   whereabouts.Stamp
}

// vouchers has them by their pairs. Any goroutine may use it.
type vouchers struct {
	mu sync.Mutex
	// Those of old are forgotten when fresh takes its place: at turnAt, or when it is full.
	fresh, old map[string]voucher
	turnAt     time.Duration
	bytes      int
}

func (v *vouchers) add(now time.Duration, pair string, made voucher, maxBytes int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.age(now); v.fresh == nil || v.bytes > maxBytes/2 {
		v.turn(now)
	}
	if _, known := v.fresh[pair]; !known {
		v.bytes += voucherBytes + len(pair)
	}
	v.fresh[pair] = made
}

// age needs mu.
func (v *vouchers) age(now time.Duration) {
	if now >= v.turnAt+voucherLife {
		v.fresh = nil
	}
	if now >= v.turnAt {
		v.turn(now)
	}
}

// turn needs mu.
func (v *vouchers) turn(now time.Duration) {
	v.old, v.fresh, v.bytes, v.turnAt = v.fresh, map[string]voucher{}, 0, now+voucherLife
}

// vouchedRun is the places of one pair in a cargo.
type vouchedRun struct {
	from, to int
	voucher
}

// among returns the ascending runs of sorted points that it has vouchers for. A fleet always has a few new meters, so it goes by the smaller side.
func (v *vouchers) among(now time.Duration, points *batch.Builder) (runs []vouchedRun) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.age(now); searchCost*(len(v.fresh)+len(v.old)) < points.Len() {
		for _, all := range [...]map[string]voucher{v.fresh, v.old} {
			for pair := range all {
				runs, _ = v.appendRun(runs, points, points.Search(keys.First(pair)))
			}
		}
		slices.SortFunc(runs, func(a, b vouchedRun) int { return a.from - b.from })
		return slices.Compact(runs)
	}
	for i := 0; i < points.Len(); {
		runs, i = v.appendRun(runs, points, i)
	}
	return runs
}

// appendRun is for the pair whose first point is at from, if any is, and also returns where that ends. It needs mu.
func (v *vouchers) appendRun(runs []vouchedRun, points *batch.Builder, from int) (_ []vouchedRun, to int) {
	if from == points.Len() {
		return runs, from
	}
	series, _, _ := points.Point(from)
	pair := turns.PairOf(series)
	for to = from + 1; to < points.Len(); to++ {
		if next, _, _ := points.Point(to); !bytes.HasPrefix(next, pair) {
			break
		}
	}
	if made, found := v.get(pair); found {
		run := vouchedRun{from, to, made}
		if span := made.asking.span; !span.Covers(keys.Under(string(pair))) {
			run.from, run.to = max(from, points.Search(span.Start)), min(to, points.Search(span.End)) // the pair may lie in another range too
		}
		if run.from < run.to {
			runs = append(runs, run)
		}
	}
	return runs, to
}

// get needs mu.
func (v *vouchers) get(pair []byte) (made voucher, found bool) {
	if made, found = v.fresh[string(pair)]; !found {
		made, found = v.old[string(pair)]
	}
	return made, found
}

// holdsFor reports whether it has one that a point's range would take.
func (v *vouchers) holdsFor(series []byte, time int64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	made, found := v.get(turns.PairOf(series))
	return found && made.asking.span.Contains(keys.Key{Series: string(series), Time: time})
}

func (v *vouchers) drop(pair []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, found := v.fresh[string(pair)]; found {
		v.bytes -= voucherBytes + len(pair)
		delete(v.fresh, string(pair))
	}
	delete(v.old, string(pair))
}

// vouch has an attempt name those of its series that the gatherer has listed.
func (f *flight) vouch(p *write.Piece, next *protocol.WritePiece) {
	runs := f.vouched[sort.Search(len(f.vouched), func(i int) bool { return f.vouched[i].to > p.From }):]
	if len(runs) == 0 || runs[0].from >= p.To {
		return
	}
	var vouched protocol.Vouched
	var listing protocol.Listing
	for i, position := range f.series(p) {
		if len(runs) > 0 && i >= runs[0].to {
			runs = runs[1:]
		}
		if len(runs) == 0 || i < runs[0].from {
			continue
		}
		f.places[i].vouched = true
		if count := len(vouched.Positions); count == 0 || vouched.Positions[count-1] != position {
			vouched.Positions = append(vouched.Positions, position)
		}
		vouched.AskedAt = min(cmp.Or(vouched.AskedAt, runs[0].asking.at), runs[0].asking.at)
		listing.Fence = max(listing.Fence, runs[0].fence)
	}
	if len(vouched.Positions) > 0 {
		format.Put(&next.Vouched, vouched)
		_ = next.Listed.Set(atVersion7, listing)
	}
}

func (f *flight) forgetVoucher(i int) {
	series, _, _ := f.merged.Point(i)
	f.relay.gatherer.vouchers.drop(turns.PairOf(series))
}
