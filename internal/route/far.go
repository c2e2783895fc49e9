package route

import (
	"slices"

	"meterline/internal/digest"
	"meterline/internal/keys"
)

// fewFar series of a feeder are read by themselves. For more, one scan of all that lies between costs less.
const fewFar = 16

// Far names the series that a total of loads reads to its horizon, and not only to its margins. It is always right to name more.
type Far struct {
	// Series are in key order. An id that is on several of the feeders that are added up must be named on all of them.
	Series []keys.Series
	All    bool
	// Gaps are what a partial answer met in looking for them. It names them too, and does not wait again for those that were down.
	Gaps []Gap
}

// Any reports whether there are any.
func (f *Far) Any() bool { return f.All || len(f.Series) > 0 }

// Spans returns their keys. With others, it may take in other series of named feeders, to spare scans.
func (f *Far) Spans(others bool) (spans keys.Spans) {
	for rest := f.Series; len(rest) > 0; {
		feeder := rest[0].Feeder
		n := slices.IndexFunc(rest, func(s keys.Series) bool { return s.Feeder != feeder })
		if n < 0 {
			n = len(rest)
		}
		if others && n > fewFar && feeder != "" {
			spans = append(spans, spanOf(rest[0]).Hull(spanOf(rest[n-1])))
		} else {
			for _, series := range rest[:n] {
				spans = append(spans, spanOf(series))
			}
		}
		rest = rest[n:]
	}
	return spans
}

func spanOf(series keys.Series) keys.Span {
	key := series.Key()
	return keys.Span{Start: keys.First(key), End: keys.First(key + "\x00")}
}

// horizon has a total's scans read some spans over more times than the rest. The zero value has none.
type horizon struct {
	// spans ascend, and are disjoint.
	spans    keys.Spans
	from, to int64
}

func newHorizon(spec *digest.Spec, spans keys.Spans) horizon {
	from, to := spec.Horizon()
	return horizon{spans, from, to}
}

// newScan is newMeterScan with the horizon.
func (h *horizon) newScan(q *Query, selection keys.Selection, spec *digest.Spec, brief bool, spans []keys.Span) *scan {
	s := &scan{query: q, digest: spec, brief: brief, later: h.cut(spans), selection: selection, horizon: *h}
	s.addLegs()
	return s
}

// cut divides ascending spans, so that each is read to the horizon in full or not at all.
func (h *horizon) cut(spans []keys.Span) []keys.Span {
	if len(h.spans) == 0 {
		return spans
	}
	far, near := h.spans.Divide(spans)
	return slices.Concat(far, near).Disjoint()
}

// widen takes the selection of a span that has been cut.
func (h *horizon) widen(selection keys.Selection) keys.Selection {
	if len(h.spans.Near(selection.Span)) > 0 {
		selection.From, selection.To = h.from, h.to
	}
	return selection
}
