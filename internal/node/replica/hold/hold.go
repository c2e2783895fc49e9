// Package hold lets queries keep readings from moving while they take their pins. No answer's safety rests on it.
//
// A hold is on keys, and is sent to every node that has a seat there. So it outlasts splits and changes of leader, with no entry in any log.
package hold

import (
	"slices"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// rest is how long a range that has waited for protocol.PinHold heeds no hold, so that readers cannot starve moves.
const rest = protocol.PinHold / 2

// Table has one node's holds.
type Table struct{ holds []hold }

type hold struct {
	by    protocol.PinID
	spans keys.Spans
	until time.Duration
}

// Add holds some disjoint spans until Remove, or for protocol.PinHold.
func (t *Table) Add(now time.Duration, by protocol.PinID, spans keys.Spans) {
	t.holds = append(slices.DeleteFunc(t.holds, func(h hold) bool { return h.by == by || now >= h.until }), hold{by, spans, now + protocol.PinHold})
}

// Remove reports whether there was such a hold.
func (t *Table) Remove(by protocol.PinID) bool {
	before := len(t.holds)
	t.holds = slices.DeleteFunc(t.holds, func(h hold) bool { return h.by == by })
	return len(t.holds) < before
}

// Covers reports whether any of a range's keys are held.
func (t *Table) Covers(now time.Duration, span keys.Span) bool {
	return slices.ContainsFunc(t.holds, func(h hold) bool { return now < h.until && len(h.spans.Near(span)) > 0 })
}

// Wait is how long one range's moves have waited for holds.
type Wait struct{ since time.Duration }

// Lasts is asked for a move that a hold covers, and reports whether that is to wait.
func (w *Wait) Lasts(now time.Duration) bool {
	if w.since == 0 || now >= w.since+protocol.PinHold+rest {
		w.since = now
	}
	return now < w.since+protocol.PinHold
}

// End says that no hold covers the range.
func (w *Wait) End() { w.since = 0 }
