package rangestate

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

// Incomplete returns the keys whose answers are marked as partial at all times, until an operator says otherwise.
func (s *State) Incomplete() keys.Spans {
	if s.Lost.Empty() {
		return s.Unrestored
	}
	return append(s.lost(), s.Unrestored...)
}

// MarkedSettings is the part of a mark that is of the settings and of meters' records. It reaches to the end of their range, so that one span is left without it.
var MarkedSettings = keys.Span{Start: keys.Space(keys.SpaceExchanges).Start, End: keys.Space(keys.SpacePoints).Start}

// lost leaves the settings out of an earlier release's mark. That release recorded neither forks nor
// salvages, and its cluster has gone by the settings that were left.
func (s *State) lost() keys.Spans {
	if len(s.Forks) == 0 && s.Salvaged == 0 {
		return keys.Spans{s.Lost}.Without(MarkedSettings)
	}
	return keys.Spans{s.Lost}
}

// Loss covers the range's own part of those keys, which both halves of a split inherit whole, and what restores hold.
func (s *State) Loss() (span keys.Span, marked bool) {
	span = slices.Concat(s.Incomplete(), s.Restores.Spans()).Within(s.Descriptor.Span).Hull()
	return span, !span.Empty()
}

// LastMarked is the latest entry that may have marked keys. A Resent that names another does nothing.
func (s *State) LastMarked() uint64 { return max(s.LossAccepted, s.RestoreMarked) }

// maxLifted bounds State.Lifted. A run that is forgotten before it hears of its success fails, as if it had been given up.
const maxLifted = 16

// stepRestore takes effect only if the sender knew of the last step, so that no late copy undoes a later one.
func (s *State) stepRestore(c *Change) bool {
	if c.Order == nil || c.Number < s.RestoreMarked || !s.covers(c.Selections) {
		return false
	}
	if c.Order.Step == restoring.Lift && slices.Contains(s.Lifted, c.Order.Run) {
		return true
	}
	marks, err := s.Restores.After(c.Order, s.Descriptor.Span)
	if err != nil || c.Order.Step == restoring.Look {
		return err == nil
	}
	if c.Order.Step == restoring.Open {
		lacking := keys.Spans(c.Order.Lacking).Within(s.Descriptor.Span)
		s.Unrestored = slices.Concat(keys.Spans(s.Unrestored).Without(lacking...), lacking)
	}
	if c.Order.Step == restoring.Lift && c.Order.Strict && len(marks) < len(s.Restores) {
		s.Lifted = append(slices.Clone(s.Lifted[max(0, len(s.Lifted)+1-maxLifted):]), c.Order.Run)
	}
	s.setRestores(marks)
	restored := s.Restored()
	if s.noteRestore(); c.Order.Step == restoring.Claim || c.Order.Step == restoring.Withdraw {
		_ = s.BeforeClaims.Set(s, turns.Index(restored)) // version 6 counted every step
	}
	return true
}

func (s *State) noteRestore() {
	s.RestoreMarked, s.BeforeClaims = s.Applied.Index, format.Field[format.V7, turns.Index]{}
}

// Restored is the latest step of a restore that may have changed points. One that is refused or never confirmed takes none.
func (s *State) Restored() uint64 {
	if before, onlyClaims := s.BeforeClaims.Get(); onlyClaims {
		return uint64(before)
	}
	return s.RestoreMarked
}

func (s *State) judgeByRestores(w *Write) Verdict {
	switch {
	case w.Restore != 0 && !s.Restores.Admits(w.Restore):
		return Fenced
	case w.Restore == 0 && w.Kind == whereabouts.Points && s.Restores.HoldsAny(w.Batch):
		return Held
	}
	return Saved
}

// markRestore replays the entries of format 2.
func (s *State) markRestore(c *Change) bool {
	if c.Number < s.RestoreMarked || !s.covers(c.Selections) {
		return false
	}
	marks := keys.Spans(s.Unrestored).Within(s.Descriptor.Span)
	for _, selection := range c.Selections {
		if marks = marks.Without(selection.Span); c.Action == BeginRestore {
			marks = append(marks, selection.Span)
		}
	}
	s.Unrestored = marks
	s.noteRestore()
	return true
}

func (s *State) covers(selections []keys.Selection) bool {
	return !slices.ContainsFunc(selections, func(sel keys.Selection) bool { return !s.Descriptor.Span.Covers(sel.Span) })
}
