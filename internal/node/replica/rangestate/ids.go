package rangestate

import (
	"meterline/internal/base/format"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
)

// hearsEnds reports whether the range is told when a rule of ids is everywhere. In version 4, only the one that hears last was.
func (s *State) hearsEnds() bool { return s.Version() >= format.V5{}.Version() }

// HearsLast reports whether the range is told that after all others.
func (s *State) HearsLast() bool { return s.Descriptor.Span.Covers(turns.LastToHear) }

// Amends is turns.Job.Amends for the debts of an entry. One from before an accepted loss may have been paid, and another feeder written since.
func (s *State) Amends(index uint64) bool {
	before, ending := s.Turns.AmendsBefore.Get()
	return s.Turns.Rule.IDs == declared.IDsUnique && s.Turns.Rule.Everywhere && (!ending || index < uint64(before)) && index > s.LossAccepted
}

// announce has later debts leave other named feeders alone. Otherwise a payer could reach only those that have yet to hear the new rule.
func (s *State) announce(rule turns.Rule) {
	if rule.Version > s.Turns.Rule.Version && rule.IDs != declared.IDsUnique && s.Amends(s.Applied.Index) {
		s.Turns = new(*s.Turns)
		_ = s.Turns.AmendsBefore.Set(s, turns.Index(s.Applied.Index)) // until version 7 it goes on amending
	}
}

// RuleForWriters has a version that rises only when the ids change, since a write may fail for that. It is everywhere once payers amend.
func (s *State) RuleForWriters() turns.Rule {
	changedBy, _ := s.Turns.ChangedBy.Get()
	return turns.Rule{Version: changedBy.Version, IDs: s.Turns.Rule.IDs, Everywhere: s.Amends(s.Applied.Index + 1)}
}

// endEarlierRule is for the entry that brings version 5. Nobody would tell the range that a rule from before is everywhere.
func (s *State) endEarlierRule() {
	if !s.HearsLast() {
		s.Turns = new(*s.Turns)
		s.Turns.Rule.Everywhere = true
	}
}

// keepingEnd returns a change that leaves the ids everywhere if they are, and only their version rises. Payers would otherwise stop amending.
func (s *State) keepingEnd(c *turns.Change) *turns.Change {
	if held := s.Turns.Rule; c.Rule != nil && s.hearsEnds() && held.Everywhere && c.Rule.IDs == held.IDs {
		held.Version = c.Rule.Version
		return &turns.Change{Rule: &held}
	}
	return c
}

// ruledSince returns the entry that a payer must have known of before its check, since that saw the rule of ids. It is zero for any other write.
func (s *State) ruledSince(w *Write) uint64 {
	if w.Kind != whereabouts.Amend || !s.hearsEnds() {
		return 0
	}
	return s.Doubted.Index()
}
