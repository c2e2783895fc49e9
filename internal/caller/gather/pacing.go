package gather

import (
	"time"

	"meterline/internal/wire/protocol"
)

// A wave costs each of its ranges an entry however few its points, and a trip costs a call. The plan's beat is how often the cluster's cores can afford that.
// At the beat those of all nodes leave together, and share envelopes and syncs. While the cores are idle, a wave waits only for the one before it.
// Where there are couriers, no node can tell that, and what has credit leaves at once. See journal/pacing.md.

const (
	// With leastIdle of its cores to spare, a node spends them on shorter waits.
	leastIdle = 0.5
	// Credit builds up for so many beats.
	creditBeats = 4
	// A wave with paidPiece points for each range costs no more for its entries than for those, and so need not wait. One with fullWavePiece
	// is closed, and leaves even though it then shares no sync. A piece has room for ten times as many.
	paidPiece, fullWavePiece = 1024, 8192
	// A carried gatherer may spend a tenth of a core on calling its ranges, which takes rangeBeat of the beat for each.
	rangeBeat = 2500 * time.Microsecond
	// senderMemory is how long a wave is kept open for a sender that came before.
	senderMemory = 2 * time.Second
)

// credit allows one departure for each beat.
type credit struct{ spentUntil time.Duration }

func (c *credit) allows(now, beat time.Duration) bool {
	return c.spentUntil <= now+(creditBeats-1)*beat
}

// spend bounds the debt, since what leaves with no credit has had its wait, or has a reason not to.
func (c *credit) spend(now, beat time.Duration) {
	c.spentUntil = min(max(c.spentUntil, now)+beat, now+(creditBeats+1)*beat)
}

// tempo is a plan's timing, as a request tells it. pace bounds the beat, and sets how long all else is waited for.
type tempo struct{ pace, beat time.Duration }

func tempoOf(request *protocol.GatherRequest) tempo {
	pace := paceOf(request)
	if beat, given := request.Beat.Get(); given {
		return tempo{pace, min(max(time.Duration(beat), time.Millisecond), pace)}
	}
	return tempo{pace, pace}
}

func paceOf(request *protocol.GatherRequest) time.Duration {
	return min(max(request.Pace, time.Millisecond), protocol.MaxWavePace)
}

// period is the time between a span's waves. They thin out when the ranges are slow to answer, as they are when cores are full.
func (at *gathering) period() time.Duration {
	period := at.beat
	if at.carriedRanges > 0 && at.askedAt < at.crowdedUntil { // with couriers, the beat leaves no room for those
		period *= 2
	}
	for 2*period <= longestBeat && (2*period <= 3*at.took || period < time.Duration(at.carriedRanges)*rangeBeat) {
		period *= 2
	}
	return period
}

// SetRoom takes the share of the machine's cores that has lately been idle. Until then they are taken to be so.
func (g *Gatherer) SetRoom(idle float64) { g.full.Store(idle < leastIdle) }

// hasRoom reports whether a span's waves need no beat. How soon its ranges answer is the only word of other machines' cores. It needs mu.
func (g *Gatherer) hasRoom(at *gathering) bool {
	return !at.carried && !g.full.Load() && 2*at.took <= at.beat
}

// departureOf returns when a new wave is to leave. It needs mu.
func (g *Gatherer) departureOf(now time.Duration, at *gathering) time.Duration {
	period := at.period()
	if at.carried && at.credit.allows(now, period) || g.hasRoom(at) && at.out == 0 {
		return now
	}
	return now + g.sender.until(period, 0)
}

// land notes that a wave is half answered, or has ended before that. It needs mu.
func (g *Gatherer) land(w *Wave) {
	at := w.gathering
	if at.out--; at.out > 0 || !g.hasRoom(at) {
		return
	}
	for _, next := range [...]*Wave{at.open, at.enrolling} {
		if next != nil {
			next.leaveBy(w.Now)
		}
	}
}

// hasAllSenders reports whether a wave would wait in vain, since each sender waits for its answer before it writes again.
// Writes that never overlap look the same, so now and then it is false, and they do.
func (g *Gatherer) hasAllSenders(w *Wave) bool {
	return len(w.members) >= len(w.gathering.senders) && g.sender.until(senderMemory, 0) > 2*w.beat
}

// until returns the wait for the next time of day that is early of a whole number of periods.
func (c *Sender) until(period, early time.Duration) time.Duration {
	return period - ((time.Duration(c.router.TimeOfDay())%period).Abs()+early)%period
}
