package balance

import (
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/node/tree"
	"meterline/internal/points/keys"
)

const (
	// A machine's bytes are cut into fineCut ranges, so that they can be evened out.
	// Ranges never merge, so beyond manySeats the cut coarsens, down to coarseCut.
	fineCut, coarseCut = 14, 4
	manySeats          = 60
	// Splits for load stop at spareSeats a machine, beyond twice what ranges of
	// smallRange would call for. Earlier releases cut all history that fine, for good.
	spareSeats, smallRange = 300, 2 << 30

	// hugeMeter is in units of MinSplitBytes.
	hugeMeter = 8
	// stuckLevel is more bytes than moves should leave on a machine.
	stuckLevel = 1.27
	// starvedLevel is fewer bytes than they should, and a range of lumpShare of the mean may be too large to mend that.
	starvedLevel, lumpShare = 0.65, 0.3

	// A range is hot if it alone puts hotShare of the mean load on a machine above hotLevel.
	hotShare, hotLevel = 0.3, 1.15
	// A hot range splits down to these fractions of MinSplitBytes.
	hotFloor, hotDirectoryFloor = 8, 64
	// A hot range is probed every probeEvery, and splits after hotProbes in a row.
	probeEvery = 750 * time.Millisecond
	hotProbes  = 4
	// A load whose middle only ever moves right is a tail, and would leave the
	// left half behind at once. It is split after tailProbes all the same.
	tailProbes = 40

	// A range that a split cannot help gains a keeper while each has reads of growShare
	// of the mean load, and loses one when the rest would have under keepShare.
	growShare, keepShare = 1, 0.5
)

// heat is a run of probes that found a range hot.
type heat struct {
	probeAt time.Duration
	probes  int
	middle  keys.Key
	// steady means that the middle of the load has at some time not moved right.
	steady bool
}

// roomy reports whether the cluster can afford ranges that their size does not call for.
func (b *Balancer) roomy() bool {
	bySize := float64(b.around.MeanBytes) / float64(max(min(b.policy.SplitBytes, smallRange)/2, 1)) * cluster.Voters / cluster.Copies
	limit := spareSeats + 2*bySize
	return b.around.MeanSeats < limit && float64(b.around.Self.Seats) < 2*limit
}

func (b *Balancer) splitLarge(r *Range) bool {
	limit := b.policy.SplitBytes
	if r.Stats.Bytes > b.policy.MinSplitBytes && b.now >= b.share.doubtUntil {
		// A machine far above the mean should first give away what it has already cut.
		level := 1.0
		for i := range r.Members {
			level = max(level, b.level(&r.Members[i].Machine, bytesHeld)/2)
		}
		cut := max(fineCut*min(manySeats/b.scale.means[seatsHeld], 1), coarseCut)
		limit = min(limit, max(int64(max(level*b.scale.means[bytesHeld], float64(b.share.peak))/cut), b.policy.MinSplitBytes))
	}
	lumpy := b.tooLumpy(r) && r.Stats.Bytes > 2*limit
	if !r.Settled || r.Stats.Bytes <= limit || b.now < r.cutAt {
		return false
	}
	at, ok := r.Do.Middle(false)
	// A cut in a feeder adds a piece to its collectors' batches, and one in a meter a read
	// check to its queries. So only a huge or lumpy feeder is cut, and in that only a huge meter.
	meterEnd, found := betweenMeters(at, r.Descriptor.Span, ok)
	if (!lumpy || !found) && r.Stats.Bytes <= min(b.policy.SplitBytes, max(2*limit, hugeMeter*b.policy.MinSplitBytes)) {
		at, ok = betweenFeeders(meterEnd, r.Descriptor.Span, found)
	} else if found && r.Stats.Bytes <= b.policy.SplitBytes {
		at = meterEnd
	}
	if !ok {
		r.cutAt = b.now + max(lookEvery, r.copyTime()) // a look costs more, the larger it is
	}
	return ok && b.splitAt(r, at, "size")
}

// tooLumpy reports whether one of a range's keepers has stayed well over the mean, or a partner
// far under it, as they do when all that could be given away is too large for any machine to take.
func (b *Balancer) tooLumpy(r *Range) bool {
	stuck, large := false, float64(r.Stats.Bytes) > lumpShare*b.scale.means[bytesHeld]
	for _, p := range r.layout() {
		level := b.level(p.machine, bytesHeld)
		stuck = stuck || p.keeper && level > stuckLevel && level < graveLevel
	}
	for i := range b.around.Partners {
		m := &b.around.Partners[i]
		stuck = stuck || large && m.Keeps > 0 && m.TakesMore() && b.level(m, bytesHeld) < starvedLevel
	}
	if !stuck || b.now < b.shakenUntil {
		r.evenAt = b.now
	}
	return b.now-max(r.evenAt, r.since) > slideFor
}

func (b *Balancer) splitAt(r *Range, at keys.Key, why string) bool {
	if !r.Do.SplitAt(at, tree.DrawLevel(b.rand)) {
		return false
	}
	r.heat, r.evenAt, r.inherited = heat{probeAt: b.now + probeEvery}, b.now, false
	b.logger.Info("splitting", "range", r.Descriptor.ID.String(), "why", why, "bytes", r.Stats.Bytes, "load", r.Stats.Load)
	return true
}

// hot reports whether a range is hot, leaving out some of its work.
func (b *Balancer) hot(r *Range, apart replica.WriteWork) bool {
	if r.fillsKeepers() && 2*apart.Seat(true, true) < r.Writes.Seat(true, true)+r.readWork() {
		return true
	}
	present := r.layout()
	for i, p := range present {
		work := r.burden(&present, i)[coresBusy] - apart.Seat(p.keeper, p.leader)*r.workPrice()
		// Most of a small read's cost is in waking and in system calls, whose price differs most between machines.
		reads := r.Members[i].ReadLoad * r.marginalPrice(p.machine)
		if max(work, reads) > hotShare*b.scale.means[coresBusy] && b.level(p.machine, coresBusy) > hotLevel {
			return true
		}
	}
	return false
}

// relieveHot splits a range that has stayed hot, or else gives it another keeper.
func (b *Balancer) relieveHot(r *Range) bool {
	// One that fills its keepers is turning work away, so it is looked at in each plan. Only probes count as time.
	due := b.now >= r.probeAt
	if !due && !r.fillsKeepers() {
		return false
	}
	if !b.hot(r, replica.WriteWork{}) {
		r.heat = heat{probeAt: b.now + probeEvery}
		return false
	}
	middle, ok := r.Do.Middle(true)
	between := betweenSeries
	if r.readAcross() {
		between = betweenFeeders
	}
	at, ok := between(middle, r.Descriptor.Span, ok)
	r.steady = r.steady || r.probes > 0 && !r.middle.Less(at)
	if r.middle = at; due || r.probes == 0 {
		r.probeAt, r.probes = b.now+probeEvery, r.probes+1
	}
	floor := b.policy.MinSplitBytes / hotFloor
	if r.Descriptor.Span.Start.Less(keys.Space(keys.SpacePoints).Start) {
		floor = b.policy.MinSplitBytes / hotDirectoryFloor
	}
	switch {
	case r.probes < hotProbes && !r.fillsKeepers():
		return false
	// A batch that spans the cut becomes two, so that part of the work is doubled, not shared.
	case ok && r.Stats.Bytes >= floor && b.roomy() && b.hot(r, r.Do.Undivided(at)):
		return (r.steady || r.probes >= tailProbes) && b.splitAt(r, at, "load")
	}
	return r.probes >= hotProbes && r.healthy() && b.addReader(r)
}

// betweenMeters moves a cut out of a meter, to one of its ends.
func betweenMeters(at keys.Key, span keys.Span, found bool) (keys.Key, bool) {
	cuts := []keys.Key{keys.First(at.Series)}
	if series, err := keys.ParseSeries(at.Series); err == nil && at.Series[0] == keys.SpacePoints {
		meter := keys.Meter(series.Feeder, series.Meter)
		cuts = []keys.Key{meter.Start, meter.End}
	}
	return firstInside(span, found, cuts...)
}

// betweenSeries moves a cut out of a series, to one of its ends. All of a series'
// writes and most of its reads are at its tail, so a cut inside shares nothing.
func betweenSeries(at keys.Key, span keys.Span, found bool) (keys.Key, bool) {
	return firstInside(span, found, keys.First(at.Series), keys.First(at.Series+"\x00"))
}

func firstInside(span keys.Span, found bool, cuts ...keys.Key) (keys.Key, bool) {
	for _, cut := range cuts {
		if found && span.Start.Less(cut) && cut.Less(span.End) {
			return cut, true
		}
	}
	return keys.Key{}, false
}

// readShare returns the reads that each of so many keepers would have, over the mean load.
func (b *Balancer) readShare(r *Range, keepers int) float64 {
	return r.readWork() * r.workPrice() / float64(keepers) / b.scale.means[coresBusy]
}

func (b *Balancer) needsKeepers(r *Range) bool {
	return b.readShare(r, r.count(whole)-1) >= keepShare || r.readAcross() && b.machineShare(r, r.count(whole)-1) >= restShare
}

func (b *Balancer) addReader(r *Range) bool {
	present := r.layout()
	if b.readShare(r, present.keepers()) < growShare {
		return false
	}
	var best choice
	for i, p := range present {
		if !p.keeper && p.machine.TakesMore() {
			goal := present.withKeeper(i, true)
			best.consider(i, goal, b.placementCost(r, &goal))
		}
	}
	return b.begin(r, &best, "reads")
}
