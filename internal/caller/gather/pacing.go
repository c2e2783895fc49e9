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
	// LongestBeat bounds a wait for offers.
	LongestBeat = 2 * protocol.MaxWavePace
)

// Credit allows one departure for each beat.
type Credit struct{ spentUntil time.Duration }

// LastCredit returns one that allows a single departure now.
func LastCredit(now, beat time.Duration) Credit { return Credit{now + (creditBeats-1)*beat} }

// Allows reports whether there is credit left.
func (c *Credit) Allows(now, beat time.Duration) bool {
	return c.spentUntil <= now+(creditBeats-1)*beat
}

// Spend bounds the debt, since what leaves with no credit has had its wait, or has a reason not to.
func (c *Credit) Spend(now, beat time.Duration) {
	c.spentUntil = min(max(c.spentUntil, now)+beat, now+(creditBeats+1)*beat)
}

// Tempo is a plan's timing, as a request tells it. Pace bounds the beat, and sets how long all else is waited for.
type Tempo struct{ Pace, Beat time.Duration }

// TempoOf keeps it within bounds.
func TempoOf(request *protocol.GatherRequest) Tempo {
	pace := paceOf(request)
	if beat, given := request.Beat.Get(); given {
		return Tempo{pace, min(max(time.Duration(beat), time.Millisecond), pace)}
	}
	return Tempo{pace, pace}
}

func paceOf(request *protocol.GatherRequest) time.Duration {
	return min(max(request.Pace, time.Millisecond), protocol.MaxWavePace)
}

// SetRoom takes the share of the machine's cores that has lately been idle. Until then they are taken to be so.
func (g *Gatherer) SetRoom(idle float64) { g.full.Store(idle < leastIdle) }

// HasIdleCores reports whether the node may spend some on shorter waits.
func (g *Gatherer) HasIdleCores() bool { return !g.full.Load() }

// Until returns the wait for the next time of day that is early of a whole number of periods.
func (c *Sender) Until(period, early time.Duration) time.Duration {
	return period - ((time.Duration(c.router.TimeOfDay())%period).Abs()+early)%period
}
