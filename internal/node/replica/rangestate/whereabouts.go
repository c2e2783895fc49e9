package rangestate

import (
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
)

// Stamp returns the place of the entry that was applied last.
func (s *State) Stamp() whereabouts.Stamp {
	return whereabouts.StampAt(s.Descriptor.Epoch, s.Applied.Index)
}

// note applies a saved piece that holds no points.
func (s *State) note(w *Write) {
	if w.Kind == whereabouts.Doubt {
		s.Whereabouts, s.Doubted = s.Whereabouts.Doubting(s.Stamp()), s.Stamp()
		return
	}
	var rows []string
	for reader := batch.Batch(w.Batch).Reader(); reader.Next(); {
		rows = append(rows, string(reader.Series()))
	}
	s.Whereabouts = s.Whereabouts.With(s.Stamp(), rows)
}
