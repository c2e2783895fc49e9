package ordering

import (
	"sort"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// A range's state names no deleted key, so its log turns back every write that was sent without knowing of the last delete.
// The leader remembers the keys for a while, and vouches for a write that has no meter in common with the deletes that it missed.

// maxDeletedSpans bounds those that a trail remembers: two minutes of deletes of two meters each, at the greatest pace.
const maxDeletedSpans = 1024

type deletes struct {
	list  []deletion
	spans int
}

type deletion struct {
	// before is the index of the range's previous delete.
	before, index uint64
	spans         keys.Spans
}

// Deleted takes a delete that has been applied at index, and the index of the one before.
func (t *Trail) Deleted(before, index uint64, selections []keys.Selection) {
	var spans keys.Spans
	for _, selection := range selections {
		spans = append(spans, selection.Span)
	}
	if spans = spans.Disjoint(); len(spans) > maxDeletedSpans/4 {
		spans = keys.Spans{spans.Hull()}
	}
	d := &t.deletes
	d.list, d.spans = append(d.list, deletion{before, index, spans}), d.spans+max(len(spans), 1)
	for d.spans > maxDeletedSpans {
		d.spans -= max(len(d.list[0].spans), 1)
		d.list[0], d.list = deletion{}, d.list[1:]
	}
}

// Spares reports whether the deletes after since, of which latest is the last, are known to have
// touched no meter of the points. If so, known is the last delete up to since.
func (t *Trail) Spares(points batch.Batch, since, latest uint64) (known uint64, spared bool) {
	var missed keys.Spans
	around := pairsAround(points)
	for i := len(t.deletes.list) - 1; latest > since; i-- {
		if i < 0 || t.deletes.list[i].index != latest {
			return 0, false
		}
		missed, latest = append(missed, t.deletes.list[i].spans.Within(around)...), t.deletes.list[i].before
	}
	missed = missed.Disjoint()
	for reader := points.Reader(); len(missed) > 0 && reader.Next(); {
		pair := turns.PairOf(reader.Series())
		if start := missed[0].Start.Series; start[:min(len(pair), len(start))] > string(pair) {
			continue
		}
		meter := keys.Under(string(pair))
		missed = missed[sort.Search(len(missed), func(i int) bool { return meter.Start.Less(missed[i].End) }):]
		if len(missed) > 0 && missed[0].Overlaps(meter) {
			return 0, false
		}
	}
	return latest, true
}
