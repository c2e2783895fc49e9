package rangestate

import (
	"slices"

	"meterline/internal/keys"
)

// Incomplete returns the keys whose answers are marked as partial.
func (s *State) Incomplete() keys.Spans {
	if s.Lost.Empty() {
		return s.Unrestored
	}
	return append(keys.Spans{s.Lost}, s.Unrestored...)
}

// Loss covers the range's own part of those keys, which both halves of a split inherit whole.
func (s *State) Loss() (span keys.Span, marked bool) {
	span = s.Incomplete().Within(s.Descriptor.Span).Hull()
	return span, !span.Empty()
}

// LastMarked is the latest entry that may have marked keys. A Resent that names another does nothing.
func (s *State) LastMarked() uint64 { return max(s.LossAccepted, s.RestoreMarked) }

// markRestore takes effect only if the sender knew of the last one, so that no late copy undoes a later step.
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
	s.Unrestored, s.RestoreMarked = marks, s.Applied.Index
	return true
}

func (s *State) covers(selections []keys.Selection) bool {
	return !slices.ContainsFunc(selections, func(sel keys.Selection) bool { return !s.Descriptor.Span.Covers(sel.Span) })
}
