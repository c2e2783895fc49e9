package read

import (
	"slices"

	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// fewFar series of a feeder are read by themselves. For more, one scan of all that lies between costs less.
const fewFar = 16

// Far names the series that a total reads beyond its margins: a load to the horizon, and a register as far as its Reach. It is always right to name more.
type Far struct {
	// Series are in key order. An id that is on several of the feeders that are added up must be named on all of them, unless it is a load and two have readings in the margins.
	Series []keys.Series
	// Runs ascend. Each covers some of them, and few points of any others.
	Runs keys.Spans
	// All is only for loads.
	All bool
	// Reach has the times in which all of a meter's readings are needed. For loads it has only ids on several feeders, and any that it lacks needs its margins.
	Reach map[string]timeline.Period
	// Gaps are what a partial answer met in looking for them. It names them too, and does not wait again for those that were down.
	Gaps []scan.Gap
}

// Times returns all that a total reads.
func (f *Far) Times(spec *digest.Spec) (all timeline.Period) {
	if all.From, all.To = spec.Margins(); !spec.Increase && (f.All || len(f.Series) > 0) {
		all.From, all.To = spec.Horizon()
	}
	for _, reach := range f.Reach {
		all = all.With(reach)
	}
	return all
}

// Spans returns the keys of loads. With others, it may take in other series, to spare scans. On the empty feeder, those are only the ones in Runs.
func (f *Far) Spans(others bool) (spans keys.Spans) {
	for rest := f.Series; len(rest) > 0; {
		feeder := rest[0].Feeder
		n := slices.IndexFunc(rest, func(s keys.Series) bool { return s.Feeder != feeder })
		if n < 0 {
			n = len(rest)
		}
		if others && n > fewFar && feeder != "" {
			spans = append(spans, rest[0].Span().Hull(rest[n-1].Span()))
		} else {
			for _, series := range rest[:n] {
				if span := series.Span(); !others || len(f.Runs.Near(span)) == 0 {
					spans = append(spans, span)
				}
			}
		}
		rest = rest[n:]
	}
	if others {
		return append(spans, f.Runs...).Disjoint()
	}
	return spans
}

// prepareFar follows the choice of a total's selection.
func (q *Query) prepareFar() {
	far := &q.far
	q.reached, q.farChannels = far.Times(q.digest), make(map[string][]string, len(far.Series))
	for _, series := range far.Series {
		// A read of a meter takes a channel as far on all feeders, as it may have come to one since.
		if at, found := slices.BinarySearch(q.farChannels[series.Meter], series.Channel); !found {
			q.farChannels[series.Meter] = slices.Insert(q.farChannels[series.Meter], at, series.Channel)
		}
		if span := series.Span(); q.digest.Increase {
			q.farInSpans.Add(append(keys.Spans{span}, far.Runs.Near(span)...).Hull(), q.farTimes(series.Meter))
		}
	}
	if !q.digest.Increase {
		for _, span := range far.Spans(true) {
			q.farInSpans.Add(span, q.farTimes(""))
		}
	}
}

func (q *Query) farTimes(meter string) (times timeline.Period) {
	if times = q.far.Reach[meter]; !q.digest.Increase {
		times.From, times.To = q.digest.Horizon()
	}
	times.From = max(times.From, q.deletions.ExchangesFrom())
	return times
}

// newFarScan is for keys of which a total may read some beyond its margins.
func (q *Query) newFarScan(spec *digest.Spec, spans []keys.Span) *scan.Scan {
	return q.farInSpans.NewScan(&q.Group, q.selection, spec, false, spans)
}

// horizonOn returns how far the meter is read on a feeder, for a digest or else as points.
func (m *meterRead) horizonOn(feeder string, spec *digest.Spec) (h scan.Horizon) {
	q := m.query
	if spec == nil && digest.KindOf(q.digest) == digest.Totals && !q.digest.Increase {
		// The readings that show whether feeders take turns may lie days away, and no keeper can tell.
		since := q.selection.From
		if reach, known := q.far.Reach[m.meter]; known {
			since = reach.From
		}
		h.Add(keys.Meter(feeder, m.meter), q.farTimes(m.meter))
		h.Flanks, q.reached = new(q.digest.Flanks(since)), q.reached.With(q.farTimes(m.meter))
		return h
	}
	for _, channel := range q.farChannels[m.meter] {
		h.Add(keys.Series{Feeder: feeder, Meter: m.meter, Channel: channel}.Span(), q.farTimes(m.meter))
	}
	return h
}
