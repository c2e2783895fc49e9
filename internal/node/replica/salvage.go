package replica

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
)

// When no keeper is whole, a salvage makes one keeper's store the range's history, and the others copy it.
// That seat may come back on another disk meanwhile, whose store is not the one that they have copied.
// So a keeper first notes an offer on its disk, and only a disk with that offer is the salvager.

// salvage writes off the history that no keeper holds, once an operator has accepted the loss.
func (s *seat) salvage() {
	if s.consent() > 0 && s.wholeKeepers(0) > 0 {
		// A leader may have outlived its majority, whose seats have yet to ask for the consent.
		if s.state.Descriptor.Majority(func(other cluster.Seat) bool { return s.reportOf(other) != nil }) {
			s.consentUntil, s.leader.woken = 0, true
		}
		return
	}
	if s.consent() == 0 || len(s.liveFormer()) > 0 {
		return
	}
	for _, node := range s.state.Descriptor.Former {
		if !s.host.Peers.Alive(node.Name) && s.host.Peers.Silence(node.Name) < auditAfter {
			return // it is not yet known to be down
		}
	}
	var fullest cluster.Seat
	var best *Report
	for _, other := range s.state.Descriptor.Seats {
		report := s.reportOf(other)
		switch {
		case report == nil && !s.isGone(other.ID):
			return // it may hold the history
		case report == nil || !other.Keeper:
		case report.Lacks == nil || other.ID == s.state.Salvager && s.tookOffer(report.Offered) && s.marks(report.Lacks.Span):
			return
		case best == nil || report.fuller(best):
			fullest, best = other, report
		}
	}
	if best == nil || best.Offered == 0 {
		return
	}
	if s.proposeChange(&rangestate.Change{Action: rangestate.Salvage, Seat: fullest, Number: best.Offered, Span: best.Lacks.Span}) {
		s.logger.Warn("writing off history that no keeper holds", "keys", best.Lacks.Span.String())
	}
}

// fuller compares two keepers with holes. Sizes are the last resort, since a copy may be larger than its source.
func (r *Report) fuller(other *Report) bool {
	switch mine, theirs := r.Lacks, other.Lacks; {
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
	case s.consent() == 0 || len(status.Holes) == 0 || behind:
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
	case s.inReserve():
	case state.Floor >= state.LossAccepted || state.Salvager != 0 && !s.isSalvager():
		return state.LossAccepted
	case !s.tookOffer(s.meta.Offered):
		return state.Salvaged // a fork has followed it
	}
	return 0
}

// inReserve reports whether the salvager's seat is on another disk, whose store may be the fullest that is left.
// That store stays short of the salvage, so it serves no read and no copy, until a second salvage takes it or it is dropped.
// It is dropped once another keeper is whole, the mark is lifted, the range splits, or the log begins after the salvage.
func (s *seat) inReserve() bool {
	state := s.state
	if state.Salvager != s.id || s.isSalvager() || s.copied == state.Salvaged || state.Lost.Empty() {
		return false
	}
	st := s.host.Stores.Store(s.rangeID)
	return st != nil && state.LastSplit <= st.Through() && max(st.Through(), s.log.Base().Index) < state.Salvaged
}

// storeStatus is what the leader is told of the store. One in reserve is never whole.
func (s *seat) storeStatus() store.Status {
	status := s.store.Status()
	if s.inReserve() && len(status.Holes) == 0 {
		status.Holes = []store.Hole{{Span: s.state.Lost, Since: status.Through, Through: s.state.Salvaged}}
	}
	status.Whole = status.Whole && !s.inReserve()
	return status
}

// releaseReserve tells the salvager's seat if it has no need to keep a store in reserve.
func (s *seat) releaseReserve(sender cluster.Seat, report *Report) {
	switch {
	case sender.ID != s.state.Salvager || report.Whole || !report.Replaying || s.wholeKeepers(sender.ID) == 0:
	case sender.ID == s.id:
		s.copied = s.state.Salvaged
	default:
		s.sendTo(sender, Message{Kind: KindCopied, Nonce: s.state.Salvaged})
	}
}

// liveFormer returns the former keepers that answer, and so may still supply history.
func (s *seat) liveFormer() []string {
	var names []string
	for _, node := range s.state.Descriptor.Former {
		if s.host.Peers.Alive(node.Name) && !s.reportedBlank(node) {
			names = append(names, node.Name)
		}
	}
	return names
}

// reportedBlank is false for a node with no seat, which sends no report.
func (s *seat) reportedBlank(node cluster.Node) bool {
	other, seated := s.state.Descriptor.SeatOn(node.Name)
	if !seated || s.leader == nil {
		return false
	}
	report := s.reportOf(other)
	return report != nil && report.Blank
}

// isBlank looks at orphans too, since they serve repairs.
func (s *seat) isBlank() bool {
	for _, st := range s.host.Stores.Stores() {
		status := st.Status()
		held := status.Span.Intersect(s.state.Descriptor.Span)
		lacksAll := func(hole store.Hole) bool {
			return hole.Since == 0 && hole.Through >= s.log.Base().Index && hole.Span.Covers(held)
		}
		if !held.Empty() && !slices.ContainsFunc(status.Holes, lacksAll) {
			return false
		}
	}
	return true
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
