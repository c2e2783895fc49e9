package write

import (
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// savedRun is some sorted points that are on three disks, or were left out as expired.
type savedRun struct {
	points   *batch.Builder
	from, to int
}

// NoteSaved records that some of the points are saved.
func (r *Rounds) NoteSaved(from, to int) {
	if last := len(r.saved) - 1; last >= 0 && r.saved[last].points == r.Points && r.saved[last].to == from {
		r.saved[last].to = to
	} else {
		r.saved = append(r.saved, savedRun{r.Points, from, to})
	}
}

// SavedMeters is for a write of readings that has failed. It says, by id, whether all of a meter's points are known to be saved.
//
// It goes by meters since what a point means depends on its meter's others: with no feeder, or under two, one replaces another.
// So the points of the other meters can be sent again by themselves, with the same outcome as if all were.
func (w *Write) SavedMeters() map[string]bool {
	if len(w.rounds.saved) == 0 || w.twins.ruled {
		return nil
	}
	saved := make([]bool, w.points.Len())
	for _, run := range w.rounds.saved {
		for i := run.from; i < run.to; i++ {
			saved[w.points.Search(run.points.Key(i))] = true
		}
	}
	if expired := w.rounds.expired; expired != nil {
		for _, key := range expired.Points {
			saved[w.points.Search(key)] = false // the repeat names them
		}
	}
	meters := map[string]bool{}
	for i := range saved {
		series, _, _ := w.points.Point(i)
		name, _ := keys.ParseSeries(series) // cannot fail: it is a reading's
		all, seen := meters[name.Meter]
		meters[name.Meter] = saved[i] && (all || !seen)
	}
	return meters
}
