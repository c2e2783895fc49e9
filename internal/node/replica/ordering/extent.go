package ordering

import (
	"iter"
	"slices"
	"sort"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// maxSpans bounds those of the deletes that a leader remembers, and again those of the closings:
// two minutes of deletes of two meters each, at the greatest pace. One entry may take a quarter.
const maxSpans, maxExtentSpans = 1024, 256

// extent covers the meters and times that an entry was about.
type extent struct {
	spans    keys.Spans
	from, to int64
}

func extentOf(selections []keys.Selection) extent {
	e := extent{from: keys.MaxTime, to: keys.MinTime}
	for _, selection := range selections {
		e.spans, e.from, e.to = append(e.spans, selection.Span), min(e.from, selection.From), max(e.to, selection.To)
	}
	if e.spans = e.spans.Disjoint(); len(e.spans) > maxExtentSpans {
		e.spans = keys.Spans{e.spans.Hull()}
	}
	return e
}

func (e *extent) weight() int { return max(len(e.spans), 1) }

// absorb leaves e with one span.
func (e *extent) absorb(other *extent) {
	*e = extent{keys.Spans{e.spans.Hull().Hull(other.spans.Hull())}, min(e.from, other.from), max(e.to, other.to)}
}

func (e *extent) covered() *extent { return e }

func (e *extent) meets(meter keys.Span, times []int64) bool {
	at, _ := slices.BinarySearch(times, e.from)
	return at < len(times) && times[at] < e.to && len(e.spans.Near(meter)) > 0
}

// meetings yields the position of each series whose meter some of the entries were about, and a test of whether one also has any of its times.
func meetings[E interface{ covered() *extent }](points batch.Batch, entries []E) iter.Seq2[uint32, func(E) bool] {
	return func(yield func(uint32, func(E) bool) bool) {
		var spans keys.Spans
		around := pairsAround(points)
		for _, e := range entries {
			spans = append(spans, e.covered().spans.Within(around)...)
		}
		spans = spans.Disjoint()
		for reader, position := points.Reader(), uint32(0); len(spans) > 0 && reader.Next(); position++ {
			pair := turns.PairOf(reader.Series())
			if start := spans[0].Start.Series; start[:min(len(pair), len(start))] > string(pair) {
				continue
			}
			meter := keys.Under(string(pair))
			spans = spans[sort.Search(len(spans), func(i int) bool { return meter.Start.Less(spans[i].End) }):]
			if len(spans) > 0 && spans[0].Overlaps(meter) {
				times, _ := reader.Points()
				if !yield(position, func(e E) bool { return e.covered().meets(meter, times) }) {
					return
				}
			}
		}
	}
}
