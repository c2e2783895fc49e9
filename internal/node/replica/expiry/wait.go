package expiry

import (
	"math"
	"time"

	"meterline/internal/wire/protocol"
)

// patience is how long reads wait for a step. It may never come, if the setting cannot be read or this clock is wrong.
const patience = 5 * time.Second

// IsOverdue reports whether the range should have stepped some time ago.
func (r Range) IsOverdue() bool {
	return r.period() != 0 && time.Duration(r.believe(r.Clock.wall())-r.believed())-protocol.RetentionLag(r.period()) > r.Clock.limits.Late
}

// OverdueHorizon is the least to which an overdue step will move the horizon.
func (r Range) OverdueHorizon() int64 {
	return r.believe(r.Clock.wall()) - int64(r.period()+protocol.RetentionLag(r.period()))
}

// UnexpiredFrom is zero unless a step is stuck. Points before it have then expired, by the count and the clock alike, and no answer may have them.
// They are not hidden either, since the setting that cannot be read may have changed.
func (r Range) UnexpiredFrom() int64 {
	period := r.period()
	if period == 0 {
		return 0
	}
	const waits = 3 // of reads, which outlast an election in the first range
	late := min(r.Clock.limits.Late, math.MaxInt64/(2*waits))
	allowed := max(protocol.RetentionLag(period)+late, r.stride()+waits*late)
	if overdue := time.Duration(min(r.Clock.wall(), r.counted())-r.believed()) - allowed; overdue > 0 {
		return r.Held.Horizon + int64(overdue)
	}
	return 0
}

// Wait holds a seat's reads back for an overdue step.
type Wait struct {
	// heldUntil is when they stop waiting, or zero.
	heldUntil time.Duration
	// onTimeAt is when the range last ran with no such step.
	onTimeAt time.Duration
}

// ForHalf returns the wait of a range that splits off. With a new one, all its keepers would wait again, together.
func (w *Wait) ForHalf() Wait { return Wait{heldUntil: w.heldUntil} }

// wasJustOnTime reports whether the range was running, with no step overdue, too lately for an outage to lie between.
func (w *Wait) wasJustOnTime(now time.Duration) bool {
	return w.onTimeAt != 0 && now-w.onTimeAt <= 2*time.Second
}

// Holds reads after an outage, until what expired meanwhile has gone. That only delays, so a wrong clock removes nothing.
func (w *Wait) Holds(r Range) bool {
	if !r.IsOverdue() {
		return false
	}
	if w.heldUntil == 0 {
		// If the range has run all along, the step is stuck, and waiting would only fail queries.
		if w.heldUntil = r.Now; !w.wasJustOnTime(r.Now) {
			w.heldUntil += patience
		}
	}
	return r.Now < w.heldUntil
}

// Tick is for a range in service. It reports whether reads may have been held, and so need another look.
func (w *Wait) Tick(r Range) (held bool) {
	switch {
	case !r.IsOverdue():
		w.heldUntil, w.onTimeAt = 0, r.Now
	case w.heldUntil != 0:
		return true
	case w.wasJustOnTime(r.Now):
		w.heldUntil = r.Now
	}
	return false
}

// Reset is for a range out of service, whose reads will wait anew.
func (w *Wait) Reset() { w.heldUntil = 0 }
