package rangestate

import (
	"meterline/internal/batch"
	"meterline/internal/whereabouts"
)

// Stamp returns the place of the entry that was applied last.
func (s *State) Stamp() whereabouts.Stamp {
	return whereabouts.StampAt(s.Descriptor.Epoch, s.Applied.Index)
}

// Unwritten reports whether the range, and any that it split from, has yet to save a write.
func (s *State) Unwritten() bool { return len(s.Retries.Writers) == 0 && s.Retries.EvictedThrough == 0 }

// proveFromBirth spares a new cluster the search of the directory. If a range's first
// write is checked against its record, it will never hold a point from before there were records.
func (s *State) proveFromBirth(w *Write) {
	if span := s.Descriptor.Span; s.Unwritten() && (w.Checked != 0 || w.Kind == whereabouts.Notice) {
		s.Whereabouts = s.Whereabouts.Proving(s.Stamp(), span, span, 0)
	}
}

// note applies a saved piece that holds no points.
func (s *State) note(w *Write) {
	if w.Kind == whereabouts.Doubt {
		s.Whereabouts = s.Whereabouts.Doubting(s.Stamp())
		return
	}
	var rows []string
	for reader := batch.Batch(w.Batch).Reader(); reader.Next(); {
		rows = append(rows, string(reader.Series()))
	}
	s.Whereabouts = s.Whereabouts.With(s.Stamp(), rows)
}
