package replica

import (
	"time"

	"meterline/internal/cluster"
)

// Most seats have nothing to do at most ticks, and finding that out is most of what an idle machine does. So a
// quiet seat sleeps: its timers run every sleepTick. It still takes messages and calls at once.
// No tick is dropped for good, so a reason to wake that is missing here costs sleepTick and no more.
const (
	sleepTick = 500 * time.Millisecond
	// A seat stays awake for stirLasts after it had work. That is time to send held notices, and to find a follower that lags.
	stirLasts = 4 * busyBeat
	// All stay awake for troubleLasts after their machine or a partner has been unwell, and one that long after a change.
	troubleLasts = 5 * time.Second
)

type sleep struct {
	tickAt, awakeUntil time.Duration
	// lastAtTick is where the log ended.
	lastAtTick cluster.Position
}

func (s *seat) stir() { s.awakeUntil = s.host.now + stirLasts }

// routine reports whether a message is one that a quiet range goes on exchanging.
func (m *Message) routine() bool {
	return m.Kind == KindRaft || m.Kind == KindReport || m.Kind == KindReadAsk || m.Kind == KindReadAnswer
}

func (h *Host) tickSeats() {
	if h.draining || h.diskFull || h.backlogged() || h.now < h.jammedUntil || !h.Peers.AllWell() {
		h.awakeUntil = h.now + troubleLasts
	}
	h.ticking = append(h.ticking, h.ordered...) // a tick may add or remove seats
	for _, s := range h.ticking {
		if s.retired {
			continue
		}
		if s.hasWork() {
			s.stir()
		}
		if h.now >= s.tickAt || h.now < max(h.awakeUntil, s.awakeUntil, s.changedAt+troubleLasts) {
			s.tickAt, s.lastAtTick = (h.now/sleepTick+1)*sleepTick, s.log.Last()
			s.tick()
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
