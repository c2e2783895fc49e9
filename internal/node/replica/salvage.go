package replica

import (
	"math"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
)

// When no keeper is whole, a salvage makes one keeper's store the range's history. That keeper, the salvager, first gleans
// for its holes from every store that is left on any disk, and gives up only the rest. The others set their stores aside, and copy it.
//
// Its seat may come back on another disk meanwhile, whose store is not the one that they have copied.
// So a keeper first notes an offer on its disk, and only a disk with that offer is the salvager.

// salvage chooses a salvager if the range needs one, once an operator has accepted the loss.
func (s *seat) salvage() {
	if s.consent() == 0 {
		return
	}
	ahead, known := s.hasStoreAhead()
	if s.wholeKeepers(0) > 0 && !ahead {
		// A leader may have outlived its majority, whose seats have yet to ask for the consent.
		if known && s.state.Descriptor.Majority(func(other cluster.Seat) bool { return s.reportOf(other) != nil }) {
			s.consentUntil, s.leader.woken = 0, true
		}
		return
	}
	var fullest cluster.Seat
	var best *Report
	for _, other := range s.state.Descriptor.Seats {
		report := s.reportOf(other)
		switch {
		case report == nil && !s.isGone(other.ID):
			return // it may hold the history
		case report == nil || !other.Keeper:
		case report.Lacks == nil && !ahead || other.ID == s.state.Salvager && s.isGleaning(report):
			return
		case best == nil || report.fuller(best):
			fullest, best = other, report
		}
	}
	if best == nil || best.Offered == 0 || !ahead && s.awaitsFormer(best.lack()) {
		return
	}
	change := rangestate.Change{Action: rangestate.Salvage, Seat: fullest, Number: best.Offered, Span: best.lack().Span}
	if ahead || s.state.Floor < s.lastFork() {
		change.Level = rangestate.TakesWrittenOff
	}
	if s.proposeChange(&change) {
		s.logger.Warn("gathering what is left, and writing off history that no node holds", "on", fullest.Node.Name, "keys", change.Span.String())
	}
}

// gleaner returns the salvager, if the leader has yet to hear that it is done.
func (s *seat) gleaner() (cluster.Seat, bool) {
	salvager, seated := s.state.Descriptor.Seat(s.state.Salvager)
	return salvager, seated && s.state.Salvaged != 0 && s.isGleaning(s.reportOf(salvager))
}

// isGleaning takes the report of the salvager's seat, and tells whether the last salvage will make it whole.
func (s *seat) isGleaning(report *Report) bool {
	return report != nil && s.tookOffer(report.Offered) && s.marks(report.lack().Span)
}

// lastFork returns the index of the range's last fork, or zero.
func (s *seat) lastFork() uint64 {
	if n := len(s.state.Forks); n > 0 {
		return s.state.Forks[n-1].Index
	}
	return 0
}

// unsettledForks returns the indexes of the last fork, and of any earlier one that no three whole copies have followed.
func (s *seat) unsettledForks() (indexes []uint64) {
	for _, fork := range s.state.Forks {
		if fork.Index > s.state.Floor || fork.Index == s.lastFork() {
			indexes = append(indexes, fork.Index)
		}
	}
	return indexes
}

// followsFork reports whether the last loss was a fork, and is still marked.
func (s *seat) followsFork() bool {
	return s.lastFork() > Genesis.Index && s.lastFork() == s.state.LossAccepted && !s.state.Lost.Empty()
}

// hasStoreAhead reports whether some disk has points of entries that a fork wrote off. Even whole keepers lack those.
func (s *seat) hasStoreAhead() (ahead, known bool) {
	if !s.followsFork() {
		return false, true
	}
	q, holes := &s.leader.storesAhead, store.OfForks(s.state.Descriptor.Span, s.unsettledForks())
	s.inquire(q, holes, func(hole store.Hole, _ cluster.Node) store.Need {
		return store.Need{Hole: hole, Retired: s.state.Erased.Deleted, Forks: s.state.Forks, Passed: math.MaxUint64, Salvage: true}
	}, s.holders())
	for i := 0; i < len(holes) && !ahead; i++ {
		_, ahead = q.best(i, s.holders())
	}
	return ahead, s.isAnswered(q)
}

// awaitsFormer reports whether a former keeper may yet supply what a keeper lacks, so that nothing need be marked.
func (s *seat) awaitsFormer(lack Lack) bool {
	h, q := s.host, &s.leader.formerStores
	former := h.whereHeard(s.state.Descriptor.Former)
	s.inquire(q, []store.Hole{store.AtAnyTime(lack.Span, lack.Since, s.log.Base().Index)}, func(hole store.Hole, _ cluster.Node) store.Need {
		return store.Need{Hole: hole, Retired: s.baseErased.Deleted, Applied: s.state.Applied.Index, Forks: s.state.Forks, Passed: s.state.Salvaged}
	}, former)
	if _, supplied := q.best(0, former); supplied {
		return true
	}
	return slices.ContainsFunc(former, func(node cluster.Node) bool {
		return q.reaches[node.Name] == nil && h.Peers.Silence(node.Name) < auditAfter // it is not yet known to be down
	})
}

// lack is empty for a keeper with no holes.
func (r *Report) lack() Lack {
	if r.Lacks == nil {
		return Lack{}
	}
	return *r.Lacks
}

// fuller compares two keepers with holes. Sizes are the last resort, since a copy may be larger than its source.
func (r *Report) fuller(other *Report) bool {
	switch mine, theirs := r.Lacks, other.Lacks; {
	case mine == nil || theirs == nil:
		return r.Whole && !other.Whole
	case mine.Span == theirs.Span && mine.Since != theirs.Since:
		return mine.Since > theirs.Since
	case theirs.Span.Covers(mine.Span) != mine.Span.Covers(theirs.Span):
		return theirs.Span.Covers(mine.Span)
	}
	return r.Bytes > other.Bytes
}

// offer keeps this disk's offer up to date, and returns it if it stands and is durable.
func (s *seat) offer(status *store.Status) uint64 {
	record := func(offered uint64, spent bool) {
		s.meta.Offered, s.meta.Spent = offered, spent
		s.saveMeta()
		s.raiseBarrier()
		s.offerTicket = s.barrier
	}
	// The log that cleared the seat may end in the salvage of another disk.
	behind := s.raft == nil || s.state.Applied.Index < min(s.clearedAt, s.log.Last().Index)
	switch taken := s.state.Salvaged != 0 && s.isSalvager() && !s.meta.Spent; {
	case taken && status.Whole && status.Flushed >= s.state.Salvaged:
		record(s.meta.Offered, true)
	case taken:
	case s.consent() == 0 || len(status.Holes) == 0 && !s.followsFork() || behind:
		s.offerTicket = 0
		return 0
	case s.offerTicket == 0 || s.meta.Offered < s.state.LossAccepted:
		record(s.state.Applied.Index, false)
	}
	if s.meta.Spent || !s.host.Durable(s.offerTicket) {
		return 0
	}
	return s.meta.Offered
}

// tookOffer reports whether an offer is the one that the last salvage names, or was made again before that entry.
// A salvage of an earlier release names none.
func (s *seat) tookOffer(offered uint64) bool {
	return s.state.Salvaged == 0 || s.state.Offered <= offered && offered < s.state.Salvaged
}

func (s *seat) isSalvager() bool { return s.state.Salvager == s.id && s.tookOffer(s.meta.Offered) }

// writtenOffBefore returns the accepted loss that this seat's store must have passed, as others hold what the range has gone on with.
// An older store may have points that they lack, and a query would then find those only now and then.
func (s *seat) writtenOffBefore() uint64 {
	switch state := s.state; {
	case state.Floor >= state.LossAccepted || state.Salvager != 0 && !s.isSalvager():
		return state.LossAccepted
	case !s.tookOffer(s.meta.Offered):
		return state.Salvaged // a fork has followed it
	}
	return 0
}

// marks reports whether the range's loss covers all that the range has of a span.
func (s *seat) marks(span keys.Span) bool {
	span = span.Intersect(s.state.Descriptor.Span)
	return span.Empty() || s.state.Lost.Covers(span)
}

// lacking sums up the holes within a span. It returns nil if there are no holes.
func lacking(holes []store.Hole, within keys.Span) *Lack {
	if len(holes) == 0 {
		return nil
	}
	lack := &Lack{Since: holes[0].Since}
	for _, hole := range holes {
		lack.Span, lack.Since = lack.Span.Hull(hole.Span.Intersect(within)), min(lack.Since, hole.Since)
	}
	return lack
}
