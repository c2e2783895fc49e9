package expiry

import (
	"fmt"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// Range is one range's retention, as a seat sees it at one moment.
type Range struct {
	ID    cluster.RangeID
	Held  rangestate.Retention
	Clock *Clock
	Now   time.Duration
}

func (r Range) period() time.Duration { return time.Duration(r.Held.Period) }

// believed is the time of day by which the horizon was last set.
func (r Range) believed() int64 { return r.Held.Horizon + r.Held.Period }

// KeepCounting has the machine count on from the range's last step.
func (r Range) KeepCounting() {
	if r.Held.Period != 0 {
		r.counted()
	}
}

// counted returns the count under the range's retention, which it needs. The machine counts on from there.
func (r Range) counted() int64 {
	stored := r.believed() - r.Held.Uncounted
	if r.Clock.Note(r.Now, Count{r.Held.Version, stored}); r.Clock.version != r.Held.Version {
		return stored
	}
	return r.Clock.offset + int64(r.Now)
}

// believe returns a clock's time, or the count if the clock is too far ahead of that.
// The count can have missed only time from before this start, so hardly anything that a clock has gained since is believed.
func (r Range) believe(clock int64) int64 {
	counted := r.counted()
	if time.Duration(clock-counted) > r.Clock.limits.Slack {
		return counted
	}
	const gainsInSlack = 60
	return min(clock, max(counted, r.Clock.openedAt+int64(r.Now))+int64(r.Clock.limits.Slack/gainsInSlack))
}

// trusted is as much of the agreed clock as is believed. It needs a retention.
func (r Range) trusted(seats Seats) (now int64, ok bool) {
	now, ok = seats.agreed()
	return r.believe(now), ok
}

// Problem tells an admin if the clocks are far from the count.
func (r Range) Problem(seats Seats) string {
	period := r.period()
	if period == 0 {
		return ""
	}
	// Even the briefest blackout loses the count since the last step. A second step is too little to call an admin for.
	allowed := r.Clock.limits.Slack + 2*protocol.RetentionLag(period)
	clock, ok := seats.agreed()
	if counted := r.counted(); ok && time.Duration(clock-counted).Abs() > allowed {
		return fmt.Sprintf("its nodes' clocks say %s, but retention has counted to %s; put the clocks right, or if they are, set the same period again with `meterline retention`",
			minuteText(clock), minuteText(counted))
	}
	return ""
}

func minuteText(at int64) string { return time.Unix(0, at).UTC().Format("2006-01-02 15:04 MST") }
