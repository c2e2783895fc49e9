package scan

import (
	"slices"
	"sort"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// Horizon has a total's scans read some spans over more times than the rest. The zero value has none.
type Horizon struct {
	// spans ascend, and are disjoint. Each has one of times.
	spans keys.Spans
	times []timeline.Period
	// Flanks, if set, narrows a scan of blocks again.
	Flanks *digest.Flanks
}

// Add takes a span that begins no earlier than the last.
func (h *Horizon) Add(span keys.Span, times timeline.Period) {
	if last := len(h.spans) - 1; last >= 0 && h.spans[last].Overlaps(span) {
		h.spans[last], h.times[last] = h.spans[last].Hull(span), h.times[last].With(times)
	} else {
		h.spans, h.times = append(h.spans, span), append(h.times, times)
	}
}

// NewScan is NewMeterScan with the horizon.
func (h *Horizon) NewScan(e *Group, selection keys.Selection, spec *digest.Spec, brief bool, spans []keys.Span) *Scan {
	s := &Scan{Env: e, Digest: spec, brief: brief, later: h.cut(spans), selection: selection, horizon: *h}
	if h.Flanks != nil {
		s.trimmer = &digest.Trimmer{Flanks: *h.Flanks}
	}
	s.addLegs()
	return s
}

// cut divides ascending spans, so that each is read to the horizon in full or not at all.
func (h *Horizon) cut(spans []keys.Span) []keys.Span {
	if len(h.spans) == 0 {
		return spans
	}
	far, near := h.spans.Divide(spans)
	return slices.Concat(far, near).Disjoint()
}

// widen takes the selection of a span that has been cut.
func (h *Horizon) widen(selection keys.Selection) keys.Selection {
	at := sort.Search(len(h.spans), func(i int) bool { return selection.Span.Start.Less(h.spans[i].End) })
	if at < len(h.spans) && h.spans[at].Overlaps(selection.Span) {
		selection.From, selection.To = min(selection.From, h.times[at].From), max(selection.To, h.times[at].To)
	}
	return selection
}
