package replica

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/cluster"
)

// Most seats have nothing to do at most ticks, and finding that out is most of what an idle machine does. So a
// quiet seat sleeps: its timers run every sleepTick. It still takes messages and calls at once.
// Between those sweeps, a tick looks only at the seats that are alert: they have had input, or were not yet asleep at the last.
// No tick is dropped for good, so a reason to wake that is missing here costs sleepTick and no more.
const (
	sleepTick = 500 * time.Millisecond
	// A seat stays awake for stirLasts after it had work. That is time to send held notices, and to find a follower that lags.
	stirLasts = 4 * busyBeat
	// All stay awake for troubleLasts after their machine or a partner has been unwell, and one that long after a change.
	troubleLasts = 5 * time.Second
	// Sweeps come half as often with over seatsPerSweep, and so on, down to one in longestStretch.
	seatsPerSweep, longestStretch = 256, 4
)

type sleep struct {
	awakeUntil time.Duration
	// lastAtTick is where the log ended.
	lastAtTick cluster.Position
	isAlert    bool
}

// sleepers is a Host's part.
type sleepers struct {
	alert   []*seat
	ticking []*seat // for its memory
	// All seats are ticked at sweepAt, and before awakeUntil at troubleSweepAt too.
	sweepAt, troubleSweepAt, awakeUntil time.Duration
}

// SweepEvery stretches the period of some work on all seats, which would otherwise fill a machine that has thousands.
func (h *Host) SweepEvery(usual time.Duration) time.Duration {
	return usual * time.Duration(min(1+max(len(h.ordered)-1, 0)/seatsPerSweep, longestStretch))
}

// rouse has the next tick look whether the seat has work.
func (s *seat) rouse() {
	if !s.isAlert {
		s.isAlert, s.host.alert = true, append(s.host.alert, s)
	}
}

func (s *seat) stir() {
	s.awakeUntil = s.host.now + stirLasts
	s.rouse()
}

func (s *seat) isAwake() bool { return s.host.now < max(s.awakeUntil, s.changedAt+troubleLasts) }

// anyAlert is for what only an alert seat can be.
func (h *Host) anyAlert(is func(*seat) bool) bool {
	return slices.ContainsFunc(h.alert, func(s *seat) bool { return !s.retired && is(s) })
}

// routine reports whether a message is one that a quiet range goes on exchanging.
func (m *Message) routine() bool {
	return m.Kind == KindRaft || m.Kind == KindReport || m.Kind == KindReadAsk || m.Kind == KindReadAnswer
}

func (h *Host) tickSeats() {
	if h.draining || h.diskFull || h.backlogged() || h.now < h.jammedUntil || !h.Peers.AllWell() {
		h.awakeUntil = h.now + troubleLasts
	}
	// A tick may add, remove or rouse seats.
	sweeps := h.now >= h.sweepAt || h.now >= h.troubleSweepAt && h.now < h.awakeUntil
	if sweeps {
		every := min(h.SweepEvery(sleepTick), idleBeat/2)
		h.sweepAt, h.troubleSweepAt = (h.now/every+1)*every, h.now+h.SweepEvery(TickInterval)-TickInterval
		h.ticking = append(h.ticking, h.ordered...)
	} else {
		h.ticking = append(h.ticking, h.alert...)
		slices.SortFunc(h.ticking, func(a, b *seat) int { return cmp.Compare(a.rangeID, b.rangeID) })
	}
	for _, s := range h.alert {
		s.isAlert = false
	}
	clear(h.alert)
	h.alert = h.alert[:0]
	for _, s := range h.ticking {
		if s.retired {
			continue
		}
		if s.hasWork() {
			s.stir()
		}
		if sweeps || s.isAwake() {
			s.lastAtTick = s.log.Last()
			s.tick()
		}
		if !s.retired && (s.isAwake() || s.awaitsClearing() || s.presplits()) {
			s.rouse()
		}
	}
	clear(h.ticking)
	h.ticking = h.ticking[:0]
}

func (s *seat) hasWork() bool {
	last := s.log.Last()
	switch l := s.leader; {
	case s.raft == nil || last != s.lastAtTick || last != s.state.Applied || len(s.checkpoints) > 0:
		return true
	case len(s.held)+s.reads.Waiting()+len(s.meta.Fenced) > 0 || s.hearsay.Index != 0 || s.pressed || s.host.now < s.consentUntil:
		return true
	case s.store != nil && (!s.reported.Whole || s.fed < last.Index):
		return true
	case l == nil:
		return s.lead == 0 || s.leadStart == 0 || s.campaignAt != 0
	default:
		calls := len(l.queued) + len(l.turning.asked) + len(l.turning.owing)
		return calls > 0 || !l.deletes.IsIdle() || l.woken || l.changing != 0 || l.outrankedTicks > 0 || len(s.state.Descriptor.Seats) != cluster.Voters
	}
}
