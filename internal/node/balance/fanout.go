package balance

import (
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// A burst on one feeder is mostly queries that read all of its meters. Every cut
// in the feeder adds a scan to each of those for good, since ranges never merge,
// while a keeper adds nothing to a query and goes when the burst does. So such a
// range is fanned out, and only while its keepers are really short of CPU: first
// to five keepers, and then by halves, each of which moves to idle machines.

const (
	// A range fans out once its keepers have averaged busyLoad of their cores for
	// busyFor, with its reads as leastShare of each. With five, it splits at splitShare.
	busyLoad, leastShare, splitShare = 0.6, 0.2, 0.5
	busyFor                          = time.Second
	// A machine is worth fanning out to if its load is lower by idleGap.
	idleGap = 0.3
	// A range sheds its neighbouring feeders if it takes briefCopy to copy, and is halved at longCopy.
	briefCopy, longCopy = time.Second, 8 * time.Second
	// A keeper stays while the others would each be this busy with the range.
	restShare = 0.25
)

// readAcross reports whether scans of many meters are over a quarter of a range's work.
// Excerpts make them cheap, but each piece of one still costs a scan.
func (r *Range) readAcross() bool {
	writes := cluster.Voters*r.Writes.Log + cluster.Copies*r.Writes.Keep + r.Writes.Lead
	return 4*r.WideShare*r.readWork() > r.readWork()+writes
}

// machineShare returns the part of a usual machine that the reads would take of each of so many keepers.
func (b *Balancer) machineShare(r *Range, keepers int) float64 {
	return r.readWork() * r.workPrice() / float64(keepers) / b.scale.cores
}

// load returns the share of its cores that a machine is expected to keep busy.
func (b *Balancer) load(m *cluster.Machine) float64 {
	held, _ := b.holdings(m)
	return held[coresBusy] / float64(max(m.Cores, 1))
}

// fanOut may make one change to a range whose keepers cannot keep up with wide scans.
func (b *Balancer) fanOut(r *Range) bool {
	serving, load := r.count(whole), 0.0
	for i := range r.Members {
		if r.Members[i].Whole {
			load += fullness(&r.Members[i].Machine) / float64(serving)
		}
	}
	share := b.machineShare(r, max(serving, 1))
	if !r.readAcross() || load < busyLoad || share < leastShare || serving < cluster.Copies {
		r.easyAt = b.now
	}
	if b.now-max(r.easyAt, r.since) < busyFor {
		return false
	}
	present := r.layout()
	if r.copyTime() > briefCopy && r.healthy() && b.shrink(r, share) {
		return true
	}
	if present.keepers() < cluster.Voters {
		return b.moveReads(r, load, false)
	}
	if !r.healthy() {
		return false
	}
	if moved := b.moveReads(r, load, true); moved || share < splitShare {
		return moved
	}
	idle := false
	b.eachOutsider(r, true, func(m *cluster.Machine, _ float64) { idle = idle || b.load(m) < load-idleGap })
	return idle && b.halve(r)
}

// shrink cuts down what a new keeper would have to copy.
func (b *Balancer) shrink(r *Range, share float64) bool {
	middle, ok := r.Do.Middle(true)
	if at, ok := betweenFeeders(middle, r.Descriptor.Span, ok); ok {
		return b.roomy() && b.splitAt(r, at, "burst")
	}
	return r.copyTime() > longCopy && share >= splitShare && b.halve(r)
}

func (b *Balancer) halve(r *Range) bool {
	middle, ok := r.Do.Middle(true)
	at, ok := betweenMeters(middle, r.Descriptor.Span, ok)
	return ok && b.roomy() && b.splitAt(r, at, "burst")
}

// betweenFeeders moves a cut out of a feeder, to one of its ends.
func betweenFeeders(at keys.Key, span keys.Span, found bool) (keys.Key, bool) {
	series, err := keys.ParseSeries(at.Series)
	if err != nil || at.Series[0] != keys.SpacePoints {
		return firstInside(span, found, at)
	}
	feeder := keys.Feeders(series.Feeder, series.Feeder)
	return firstInside(span, found, feeder.Start, feeder.End)
}

// moveReads gives the idlest machine a copy, in place of a witness or else of a busy keeper.
func (b *Balancer) moveReads(r *Range, load float64, ofKeeper bool) bool {
	var best choice
	present := r.layout()
	for i, p := range present {
		if p.keeper != ofKeeper {
			continue
		}
		from, gap := load, idleGap
		if ofKeeper {
			from, gap = b.load(p.machine), b.machineShare(r, cluster.Voters)+idleGap/2
		}
		offer := func(to *cluster.Machine, goal layout, handicap float64) {
			if b.load(to) < from-gap && !b.shunned(r, to) && b.allows(r, optional, i, &goal) {
				best.consider(i, goal, b.load(to)-from+handicap)
			}
		}
		if !ofKeeper && r.Members[i].Running && p.machine.TakesMore() {
			offer(p.machine, present.withKeeper(i, true), 0)
		}
		// Other leaders see the same idle machines, so chance has a part.
		outsiders, _ := b.outsiders(r)
		for _, to := range outsiders {
			if !b.busyCopying(to) {
				offer(to, present.withSeat(i, to, true), b.rand.Float64()*idleGap/2)
			}
		}
	}
	return b.begin(r, &best, "burst")
}
