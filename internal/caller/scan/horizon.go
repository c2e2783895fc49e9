package scan

import (
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Horizon has a total's scans read some spans over more times than the rest. The zero value has none.
type Horizon struct {
	// spans ascend, and are disjoint.
	spans    keys.Spans
	from, to int64
}

// NewHorizon reads some spans to that of a total.
func NewHorizon(spec *digest.Spec, spans keys.Spans) Horizon {
	from, to := spec.Horizon()
	return Horizon{spans, from, to}
}

// NewScan is NewMeterScan with the horizon.
func (h *Horizon) NewScan(e *Group, selection keys.Selection, spec *digest.Spec, brief bool, spans []keys.Span) *Scan {
	s := &Scan{Env: e, Digest: spec, brief: brief, later: h.cut(spans), selection: selection, horizon: *h}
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
	if len(h.spans.Near(selection.Span)) > 0 {
		selection.From, selection.To = h.from, h.to
	}
	return selection
}
