package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// A stir is an entry that could make two ranges disagree about where a reading is filed: a delete, a debt, its payment, or
// whatever orders a survey. Pins that were all taken between two stirs agree. This file is what package pins needs of the seats.

// SeatState is how far one seat has come.
type SeatState struct {
	Descriptor *cluster.Descriptor
	Applied    whereabouts.Stamp
	// Leads is false for a follower. Still says of a leader that it has no stir under way.
	Leads, Still bool
}

// SeatsIn returns those that have any of some disjoint spans.
func (h *Host) SeatsIn(spans keys.Spans) (seats []SeatState) {
	for _, s := range h.ordered {
		if s.state != nil && len(spans.Near(s.state.Descriptor.Span)) > 0 {
			seats = append(seats, SeatState{&s.state.Descriptor, s.state.Stamp(), s.leader != nil, s.leader != nil && isStill(s.leader, s.state)})
		}
	}
	return seats
}

func isStill(l *leader, state *rangestate.State) bool {
	owes := func(w Write) bool { return state.LeavesDebt(&w.Write) }
	return state.Applied.Term == l.term && len(state.Turns.Debts) == 0 && l.deletes.Proposal() == 0 &&
		!slices.ContainsFunc(l.proposed, func(p proposal) bool { return slices.ContainsFunc(p.writes, owes) })
}

// stirs reports whether the entry that a state has just applied is one.
func stirs(state *rangestate.State, before *turns.Record, command *rangestate.Command, effect *rangestate.Effect) bool {
	return len(state.Turns.Debts) != len(before.Debts) || state.Turns.Resurveyed != before.Resurveyed || state.LossAccepted == state.Applied.Index ||
		effect.Changed && command.Change.Action == rangestate.Delete
}

// Hold has the leaders of some disjoint spans put off their stirs. They go on paying debts, and taking plain writes.
func (h *Host) Hold(now time.Duration, by protocol.PinID, spans keys.Spans) {
	h.Peers.NoteWork(now)
	h.pinHolds.Add(now, by, spans)
}

// EndHold may be for none.
func (h *Host) EndHold(by protocol.PinID) {
	if !h.pinHolds.Remove(by) {
		return
	}
	for _, s := range h.ordered {
		if l := s.leader; l != nil && len(l.queued)+l.deletes.Tickets() > 0 {
			s.touch()
		}
	}
}

// putsOff reports whether a proposal is to wait for a hold. It asks only then whether that would be a stir.
func (s *seat) putsOff(isStir func() bool) bool {
	if !s.host.pinHolds.Covers(s.host.now, s.state.Descriptor.Span) {
		s.leader.heldUp.End()
		return false
	}
	// A queue that is full would turn plain writes away.
	return s.leader.queuedBytes < s.host.Tuning.window() && isStir() && s.leader.heldUp.Lasts(s.host.now)
}

// Pinned returns a grant that stays as this one is now, for a pin of its store.
func (g ReadGrant) Pinned(pin *store.Store) *ReadGrant {
	g.Store, g.Holes, g.record = pin, nil, nil
	return g.frozen()
}
