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
	if spec != nil && len(spec.Aside) > 0 && len(spans) > 0 {
		h = h.without(spec.Aside, keys.Spans(spans).Hull())
	}
	s := &Scan{Env: e, Digest: spec, brief: brief, later: h.cut(spans), selection: selection, horizon: *h}
	if h.Flanks != nil {
		s.trimmer = &digest.Trimmer{Flanks: *h.Flanks}
	}
	s.addLegs()
	return s
}

// without returns the part that meets a span, less that of some meters which are not read. Each would cost two more calls.
func (h *Horizon) without(meters []string, within keys.Span) *Horizon {
	rest := &Horizon{Flanks: h.Flanks}
	for at := h.firstAfter(within.Start); at < len(h.spans) && h.spans[at].Overlaps(within); at++ {
		after := sort.Search(len(meters), func(i int) bool { return meters[i] > h.spans[at].Start.Series })
		if after == 0 || !keys.Under(meters[after-1]).Covers(h.spans[at]) {
			rest.Add(h.spans[at], h.times[at])
		}
	}
	return rest
}

// firstAfter returns the place of the first span that ends after a key.
func (h *Horizon) firstAfter(key keys.Key) int {
	return sort.Search(len(h.spans), func(i int) bool { return key.Less(h.spans[i].End) })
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
	if at := h.firstAfter(selection.Span.Start); at < len(h.spans) && h.spans[at].Overlaps(selection.Span) {
		selection.From, selection.To = min(selection.From, h.times[at].From), max(selection.To, h.times[at].To)
	}
	return selection
}
