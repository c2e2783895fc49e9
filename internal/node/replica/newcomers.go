package replica

import (
	"hash/maphash"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// A delete by meter, or a correction with no feeder, shuts out earlier writes only under the feeders that the directory lists.
// But a first attempt carries its points before their entries are written, and is let in if the store has their meters when it arrives.
// So it is turned back, once, if one of those may have come to its feeder beyond the entry that the sender had seen.

// mayBringMeters reports whether an ordered write has its sender's word for the directory, and not the store's.
func (w *Write) mayBringMeters() bool { return w.Kind == whereabouts.Points && w.Stored == 0 }

// mayPrecedeItsEntries reports whether an ordered write may have been given up before the directory listed all its meters.
func (s *seat) mayPrecedeItsEntries(w *Write, seen uint64) bool {
	recent, table := &s.leader.recent, &s.host.recent
	// A write that has been turned back had all its entries by then.
	if w.Stored == 0 || w.BeganBy != 0 || seen >= recent.metersBrought {
		return false
	}
	return table.mayHaveWritten(recent, pairsOf(recent, w.Batch), seen)
}

func (s *seat) noteMetersOf(w *Write, mark uint64) {
	recent := &s.leader.recent
	s.host.recent.note(recent, pairsOf(recent, w.Batch), mark, s.host.Tuning.RecentSeries)
	recent.metersBrought = mark
}

// pairsOf has each (feeder, meter) pair stand in the table as a series of its own.
func pairsOf(r *recentWrites, points batch.Batch) (pairs []seriesStretch) {
	for reader := points.Reader(); reader.Next(); {
		series := reader.Series()
		_, _, channel, _ := keys.Cut(series)
		pair := ^seriesHash(maphash.Bytes(r.seed, series[:len(series)-len(channel)]))
		if len(pairs) == 0 || pairs[len(pairs)-1].series != pair {
			pairs = append(pairs, seriesStretch{series: pair})
		}
	}
	return pairs
}
