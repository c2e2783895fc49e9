package ordering

import (
	"slices"
	"sort"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// A range's state names no deleted key, so its log turns back every write that was sent without knowing of the last delete.
// The leader remembers the keys for a while, and vouches for a write that has no meter and time in common with the deletes that it missed.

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
	// from and to cover its times.
	from, to int64
}

// Deleted takes a delete that has been applied at index, and the index of the one before.
func (t *Trail) Deleted(before, index uint64, selections []keys.Selection) {
	var spans keys.Spans
	from, to := int64(keys.MaxTime), int64(keys.MinTime)
	for _, selection := range selections {
		spans, from, to = append(spans, selection.Span), min(from, selection.From), max(to, selection.To)
	}
	if spans = spans.Disjoint(); len(spans) > maxDeletedSpans/4 {
		spans = keys.Spans{spans.Hull()}
	}
	d := &t.deletes
	d.list, d.spans = append(d.list, deletion{before, index, spans, from, to}), d.spans+max(len(spans), 1)
	for d.spans > maxDeletedSpans {
		d.spans -= max(len(d.list[0].spans), 1)
		d.list[0], d.list = deletion{}, d.list[1:]
	}
}

// Spares reports whether the deletes after since, of which latest is the last, are known to have
// touched no meter of the points at their times. If so, known is the last delete up to since.
func (t *Trail) Spares(points batch.Batch, since, latest uint64) (known uint64, spared bool) {
	var missed keys.Spans
	var near []*deletion
	around := pairsAround(points)
	for i := len(t.deletes.list) - 1; latest > since; i-- {
		if i < 0 || t.deletes.list[i].index != latest {
			return 0, false
		}
		d := &t.deletes.list[i]
		if spans := d.spans.Within(around); len(spans) > 0 {
			missed, near = append(missed, spans...), append(near, d)
		}
		latest = d.before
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
			times, _ := reader.Points()
			if slices.ContainsFunc(near, func(d *deletion) bool { return d.meets(meter, times) }) {
				return 0, false
			}
		}
	}
	return latest, true
}

func (d *deletion) meets(meter keys.Span, times []int64) bool {
	at, _ := slices.BinarySearch(times, d.from)
	return at < len(times) && times[at] < d.to && len(d.spans.Near(meter)) > 0
}
