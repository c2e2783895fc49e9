package replica

import (
	"cmp"
	"maps"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/storage/wal"
	"meterline/internal/wire/protocol"
)

// An accepted loss forks a range's history: the log goes on from what the survivors have, and uses
// the later indexes again. A machine that returns may bring logs, stores and whole ranges that were
// made from the entries that are written off. None of them may be believed.

// isWrittenOff reports whether another seat's history has forked from this one's within what this one has committed.
func (s *seat) isWrittenOff(theirs lineage.Mark) bool {
	own := s.line()
	if s.state == nil || len(theirs.Branches) == 0 || own.Head() == theirs.Head {
		return false
	}
	own.At = s.log.HardState().Commit
	for _, c := range s.unappliedChanges(own.At) {
		if c.StartsBranch() {
			return false // the next message will tell
		}
	}
	return theirs.Line().WritesOff(own.Mark())
}

// startOver replaces the seat by one with an empty disk.
func (s *seat) startOver() {
	h := s.host
	s.logger.Warn("dropping a log from before an accepted loss; the range's own will be copied")
	s.feedAll(regardless)
	meta := seatMeta{ID: s.id, Known: cluster.Route{Descriptor: *s.known()}, Fenced: s.meta.Fenced}
	s.remove(s.log.HardState().Term)
	h.Stores.NoteLoss(meta.Known.Span)
	h.Stores.WriteOff(s.rangeID)
	h.addSeat(meta)
}

// dropOverruled gives up the seats of ranges whose splits a route shows to be written off.
func (h *Host) dropOverruled(route *cluster.Route) {
	if route.Epoch == 0 {
		return
	}
	for _, s := range slices.Clone(h.ordered) {
		if route.Overrules(s.known()) {
			s.logger.Warn("giving up a range that an accepted loss has written off", "for", route.ID.String())
			s.meta.Intact, s.meta.Earlier = keys.Span{}, nil
			s.feedAll(regardless)
			s.retire(*route)
		}
	}
}

// overruling returns a route that a seat or a tombstone here has, and that shows a range to be written off.
func (h *Host) overruling(d *cluster.Descriptor) (cluster.Route, bool) {
	for _, s := range h.ordered {
		if s.known().Overrules(d) {
			return s.route(), true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(h.tombstones)) {
		if known := h.tombstones[id].Known; known.Overrules(d) {
			return known, true
		}
	}
	return cluster.Route{}, false
}

// Extents returns the keys of the ranges in which this machine is a voter with a log.
func (h *Host) Extents() (extents []protocol.Extent) {
	for _, s := range h.ordered {
		if own, _ := s.known().Seat(s.id); s.state != nil && own.Standing != cluster.Learner {
			d := &s.state.Descriptor
			led := s.leader != nil && s.hasLiveMajority() && s.state.Applied.Term == s.leader.term
			extents = append(extents, protocol.Extent{Range: d.ID, Span: d.Span, Epoch: d.Epoch, Changed: d.Changed.Index, Led: led})
		}
	}
	return extents
}

// livingWithin returns the first run of ranges that have split off without this seat's knowledge. They are in key order.
func (s *seat) livingWithin(living []protocol.Extent) *keys.Span {
	if s.state == nil {
		return nil
	}
	var run *keys.Span
	d := &s.state.Descriptor
	for _, other := range living {
		switch {
		case other.Epoch < d.Epoch || other.Span.Start == d.Span.Start || !d.Span.Contains(other.Span.Start):
		case run == nil:
			run = new(other.Span)
		case !run.End.Less(other.Span.Start):
			*run = run.Hull(other.Span)
		}
	}
	return run
}

// spare keeps a fork from taking over keys that another range still holds. Of two such runs, the first counts.
func (s *seat) spare(run *keys.Span) {
	if run == nil || s.consent() == 0 {
		return
	}
	if old := s.spared; old == nil || cmp.Or(run.Start.Compare(old.Start), old.End.Compare(run.End)) < 0 {
		s.spared = run
	}
}

// forkEntries returns the entries that fork the log by a Rewind or a Reseat. If ranges that split off unseen
// live on, the range ends where they begin. The keys past them go to a new range, which has a loss of its own to accept.
func (s *seat) forkEntries(change *rangestate.Change, term uint64) (entries []wal.Entry) {
	h := s.host
	change.Epoch = cluster.ForkEpoch(s.known().Epoch)
	change.Span, change.Number = s.state.Descriptor.Span, h.Rand.Uint64()|1
	for _, unapplied := range s.unappliedChanges(s.log.Last().Index) {
		if unapplied.StartsBranch() {
			change.Branches = append(change.Branches, lineage.Branch{ID: unapplied.Number})
		}
	}
	changes := []*rangestate.Change{change}
	if s.spared != nil {
		change.Span.End = s.spared.Start
		rest := &rangestate.Change{Action: rangestate.Split, At: s.spared.End, Number: h.newRangeID(), Epoch: change.Epoch}
		changes = []*rangestate.Change{rest, change}
	}
	for i, c := range changes {
		command := rangestate.Command{Change: c}
		entries = append(entries, wal.Entry{Term: term + 1, Index: s.log.Last().Index + 1 + uint64(i), Data: command.Encode()})
	}
	entries[len(entries)-1].Term = max(term+1, cluster.FirstTerm(change.Epoch))
	return entries
}

// refound has a range that is led here replace one that has no log left. Its log lets only one such order take effect.
func (h *Host) refound(order *protocol.Refounding) {
	s := h.seats[order.Sponsor.Range]
	if s != nil && order.Span.Start == keys.Everything.Start {
		s.branching.replacesRoot = true // or each would wait for the other
	}
	if s == nil || s.leader == nil || s.state.Descriptor.Epoch != order.Sponsor.Epoch || s.state.Descriptor.Changed.Index != order.Sponsor.Changed {
		return
	}
	if s.proposeChange(h.refounding(order)) {
		s.logger.Warn("replacing a range that has no log left", "keys", order.Span.String())
	}
}

// RefoundRoot replaces the root range when no range is left to do so. Only one machine is told to, so
// there is one first log. The other seats are empty disks, whose loss is accepted in the usual way.
func (h *Host) RefoundRoot(order *protocol.Refounding, vouching bool) {
	seats := slices.Clone(order.Seats)
	own := slices.IndexFunc(seats, func(seat cluster.Seat) bool { return seat.Node.Is(h.Self) })
	known, _ := h.Route(cluster.RootRange)
	if own < 0 || len(seats) != cluster.Voters || order.Span.Start != keys.Everything.Start || known.Epoch >= order.Epoch || len(h.Extents()) > 0 {
		return
	}
	for i := range seats {
		seats[i].ID, seats[i].Standing = h.NewSeatID(), cluster.Voter
	}
	if old := h.seats[cluster.RootRange]; old != nil {
		old.remove(0)
	}
	state := rangestate.Refounded(h.refounding(order), seats, h.Tuning.RetryWriters, vouching)
	s := h.addSeat(seatMeta{ID: seats[own].ID, Known: cluster.Route{Descriptor: state.Descriptor, Floor: state.Floor}})
	s.install(state)
	s.takeConsent(consentLasts, nil)
	s.logger.Warn("replacing the first range, as no range has a log left")
}

func (h *Host) refounding(order *protocol.Refounding) *rangestate.Change {
	change := &rangestate.Change{Action: rangestate.Refound, Number: h.newRangeID(), Span: order.Span, Level: order.Level, Epoch: order.Epoch}
	if order.Span.Start == keys.Everything.Start {
		// Its lineage is the whole cluster's, which must go on from the one that the nodes know.
		change.Number = uint64(cluster.RootRange)
		change.Branches = lineage.Extend(h.Index.Lineage().Branches, lineage.Branch{ID: h.Rand.Uint64() | 1, From: Genesis.Index, Rewound: true})
	}
	change.Branches = lineage.Extend(change.Branches, lineage.Branch{ID: h.Rand.Uint64() | 1, From: Genesis.Index})
	return change
}

// newRangeID is never a founding range's small id.
func (h *Host) newRangeID() uint64 { return uint64(h.NewSeatID()) | 1<<62 }
