package gather

import (
	"sync"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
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

// isEmpty is true but for a while after new meters have come.
func (v *vouchers) isEmpty(now time.Duration) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.age(now)
	return len(v.fresh)+len(v.old) == 0
}

// of returns the one that holds for a point's range, if there is any.
func (v *vouchers) of(series []byte, time int64) (made voucher, found bool) {
	pair := turns.PairOf(series)
	v.mu.Lock()
	defer v.mu.Unlock()
	if made, found = v.fresh[string(pair)]; !found {
		made, found = v.old[string(pair)]
	}
	return made, found && made.asking.span.Contains(keys.Key{Series: string(series), Time: time})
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
	all := &f.relay.gatherer.vouchers
	if all.isEmpty(f.Now) {
		return
	}
	var vouched protocol.Vouched
	var listing protocol.Listing
	var made voucher
	found, last := false, ^uint32(0)
	for i, position := range f.series(p) {
		if position != last {
			series, time, _ := f.merged.Point(i)
			if made, found = all.of(series, time); found {
				if vouched.Positions = append(vouched.Positions, position); vouched.AskedAt == 0 || made.asking.at < vouched.AskedAt {
					vouched.AskedAt = made.asking.at
				}
				listing.Fence = max(listing.Fence, made.fence)
			}
		}
		f.places[i].vouched, last = found, position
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
