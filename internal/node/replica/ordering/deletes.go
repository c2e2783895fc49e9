package ordering

import (
	"slices"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// A range's state names no deleted key, so its log turns back every write that was sent without knowing of the last delete.
// The leader remembers the keys for a while, and vouches for a write that has no meter and time in common with the deletes that it missed.

type deletes struct {
	list  []deletion
	spans int
}

type deletion struct {
	extent
	// before is the index of the range's previous delete.
	before, index uint64
}

// Deleted takes a delete that has been applied at index, and the index of the one before.
func (t *Trail) Deleted(before, index uint64, selections []keys.Selection) {
	d, e := &t.deletes, extentOf(selections)
	d.list, d.spans = append(d.list, deletion{e, before, index}), d.spans+e.weight()
	for d.spans > maxSpans {
		d.spans -= d.list[0].weight()
		d.list[0], d.list = deletion{}, d.list[1:]
	}
}

// Spares reports whether the deletes after since, of which latest is the last, are known to have
// touched no meter of the points at their times. If so, known is the last delete up to since.
func (t *Trail) Spares(points batch.Batch, since, latest uint64) (known uint64, spared bool) {
	var missed []*deletion
	for i := len(t.deletes.list) - 1; latest > since; i-- {
		if i < 0 || t.deletes.list[i].index != latest {
			return 0, false
		}
		missed, latest = append(missed, &t.deletes.list[i]), t.deletes.list[i].before
	}
	for _, meets := range meetings(points, missed) {
		if slices.ContainsFunc(missed, meets) {
			return 0, false
		}
	}
	return latest, true
}
