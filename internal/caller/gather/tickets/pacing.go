package tickets

import (
	"time"

	"meterline/internal/caller/gather"
)

// period is the time between a span's waves. They thin out when the ranges are slow to answer, as they are when cores are full.
func (at *gathering) period() time.Duration {
	period := at.Beat
	if at.carriedRanges > 0 && at.askedAt < at.crowdedUntil { // with couriers, the beat leaves no room for those
		period *= 2
	}
	for 2*period <= gather.LongestBeat && (2*period <= 3*at.took || period < time.Duration(at.carriedRanges)*gather.RangeBeat) {
		period *= 2
	}
	return period
}

// hasRoom reports whether a span's waves need no beat. How soon its ranges answer is the only word of other machines' cores. It needs mu.
func (g *Gatherer) hasRoom(at *gathering) bool {
	return !at.carried && g.host.HasIdleCores() && 2*at.took <= at.Beat
}

// departureOf returns when a new wave is to leave. It needs mu.
func (g *Gatherer) departureOf(now time.Duration, at *gathering) time.Duration {
	period := at.period()
	if at.carried && at.credit.Allows(now, period) || g.hasRoom(at) && at.out == 0 {
		return now
	}
	return now + g.sender.Until(period, 0)
}

// land notes that a wave is half answered, or has ended before that. It needs mu.
func (g *Gatherer) land(w *Wave) {
	at := w.gathering
	if at.out--; at.out > 0 || !g.hasRoom(at) {
		return
	}
	for _, next := range [...]*Wave{at.open, at.enrolling} {
		if next != nil {
			next.LeaveBy(w.Now)
		}
	}
}

// hasAllSenders reports whether a wave would wait in vain, since each sender waits for its answer before it writes again.
// Writes that never overlap look the same, so now and then it is false, and they do.
func (g *Gatherer) hasAllSenders(w *Wave) bool {
	return len(w.members) >= len(w.gathering.senders) && g.sender.Until(gather.SenderMemory, 0) > 2*w.Beat
}
