package rangestate

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// takesTurns is false of a restore's writes, which put back each feeder as it was. A survey follows them.
func (w *Write) takesTurns() bool { return w.Kind == whereabouts.Points && w.Restore == 0 }

// restoresUnique reports whether a write is a restore's, and must heed the corrections that have come under other feeders.
func (s *State) restoresUnique(w *Write) bool {
	return w.Kind == whereabouts.Points && w.Restore != 0 && s.Turns.Rule.IDs == declared.IDsUnique
}

func (w *Write) registeredSince(at whereabouts.Stamp) bool {
	return at == 0 || w.Registered && w.Checked >= at
}

func (s *State) judgeByTurns(w *Write) Verdict {
	switch needs := s.Turns.Needs(w.Batch); {
	case !w.registeredSince(needs.Registered):
		return OutOfTurn
	case w.Since < needs.Since:
		return Outdated
	case s.leavesDebt(w, needs) && s.Turns.Indebted():
		return Indebted
	}
	return Saved
}

func (s *State) boundsDebts() bool { return s.Version() >= format.V5{}.Version() }

// leavesDebt may err towards true. Version 4 overlooked the pairs that have no row yet.
func (s *State) leavesDebt(w *Write, needs turns.Needs) bool {
	return needs.Debt || len(w.Joined) > 0 && s.boundsDebts()
}

// LeavesDebt reports whether a write may, as the next entry.
func (s *State) LeavesDebt(w *Write) bool {
	return w.takesTurns() && s.leavesDebt(w, s.Turns.Needs(w.Batch))
}

// OwesTooMuch reports whether a write is to be refused for the size of its own debt.
func (s *State) OwesTooMuch(w *Write) bool {
	return s.LeavesDebt(w) && turns.MayOweTooMuch(w.Batch)
}

// LeastSince returns the entry that the sender of an Outdated write must know of.
func (s *State) LeastSince(w *Write) uint64 {
	if !w.takesTurns() {
		return max(s.Erased.Deleted, s.ruledSince(w))
	}
	return max(s.Erased.Deleted, s.Turns.Needs(w.Batch).Since)
}

// MayHaveCopies is false only if the empty feeder holds no reading of some spans. A meter that has been on both has a row,
// unless a loss has taken it, or a rule of ids may have kept it from being made.
func (s *State) MayHaveCopies(spans []keys.Span) bool {
	rule := s.Turns.Rule
	return rule.IDs != declared.IDsPerFeeder && (rule.Version != 0 || s.LastMarked() != 0 || slices.ContainsFunc(spans, s.Turns.HasRows))
}

func (s *State) changeTurns(c *turns.Change) {
	if c.Rule != nil && !c.Rule.Announced.IsZero() {
		s.announce(*c.Rule)
		return
	}
	ids := s.Turns.Rule.IDs
	if s.Turns = s.Turns.After(s.Stamp(), s.Descriptor.Span, s.keepingEnd(c)); s.Turns.Rule.IDs != ids {
		s.Doubted = s.Stamp()                      // a registration that is under way has gone by the old rule
		_ = s.Turns.ChangedBy.Set(s, s.Turns.Rule) // version 4 did not keep it
	}
	if c.Surveyed != nil && !c.Surveyed.Doubted.Empty() {
		s.Unrestored = append(slices.Clip(s.Unrestored), c.Surveyed.Doubted)
		s.noteRestore()
	}
}

// setRestores has the empty feeder surveyed wherever a restore has stopped writing.
func (s *State) setRestores(marks restoring.Marks) {
	for _, old := range s.Restores {
		goesOn := func(m restoring.Mark) bool { return m.Name == old.Name && m.Phase == restoring.Loading }
		if old.Phase == restoring.Loading && !slices.ContainsFunc(marks, goesOn) {
			for _, hold := range old.Holds {
				s.Turns = s.Turns.Resurveying(s.Stamp(), keys.Selection{Span: hold.Span, From: hold.From, To: hold.To})
			}
			s.Turns = s.Turns.Disputing(s.Stamp(), s.uncompared(old))
		}
	}
	s.Restores = marks
}

// uncompared returns the keys where some restores may have written hidden corrections. Version 4 kept no disputes.
func (s *State) uncompared(marks ...restoring.Mark) keys.Spans {
	if s.Version() < (format.V5{}).Version() || !slices.ContainsFunc(marks, restoring.Mark.MayHideCorrections) {
		return nil
	}
	return keys.Spans{s.Descriptor.Span}.Within(keys.EmptyFeeder)
}

// Spared returns the keys that a job takes for disputed. A survey may be ordered while a restore is still writing.
func (s *State) Spared() keys.Spans {
	if loading := s.uncompared(s.Restores...); len(loading) > 0 && !s.Turns.Unsurveyed.Empty() {
		return slices.Concat(s.Turns.Disputed(), loading).Disjoint()
	}
	return s.Turns.Disputed()
}
