package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
)

// stopping is a machine's planned stop. It first asks the other seats of its ranges
// whether they run, so that it can stay while one of those would lose its majority.
type stopping struct {
	answers map[seatIn]stopAnswer
	// parted means that the seats have stopped for good. Their logs are on disk once ticket is.
	parted bool
	ticket uint64
	// withAll means that the whole cluster is stopping.
	withAll bool
}

// stallPatience is how long a seat that said it would stay may be silent before its range counts as down
// anyway. To stop during its stall would turn a moment without a majority into a wait for a restart.
const stallPatience = 5 * time.Second

type seatIn struct {
	id   cluster.RangeID
	seat cluster.SeatID
}

type stopAnswer struct {
	at       time.Duration
	stopping bool
}

// BeginStop makes the machine hand over its leaderships, and find out whether it is Needed.
func (h *Host) BeginStop(now time.Duration) {
	if h.now, h.draining = now, true; h.stop == nil {
		h.stop = &stopping{answers: map[seatIn]stopAnswer{}}
		h.tickStop()
	}
}

// Stopping reports whether BeginStop has been called.
func (h *Host) Stopping() bool { return h.stop != nil }

func (h *Host) hasParted() bool { return h.stop != nil && h.stop.parted }

func (h *Host) tickStop() {
	for _, s := range h.ordered {
		if h.stop.parted {
			s.sayFarewell()
		} else if s.recovery == nil {
			s.broadcast(Message{Kind: KindStopping})
		}
	}
}

func (s *seat) answerStopping(sender cluster.Seat) {
	switch {
	case s.recovery != nil:
	case s.host.stop != nil:
		s.sendTo(sender, Message{Kind: KindAlsoStopping})
	default:
		s.sendTo(sender, Message{Kind: KindStaying})
	}
}

func (s *seat) noteStopAnswer(m *Message) {
	if h := s.host; h.stop != nil {
		h.stop.answers[seatIn{s.rangeID, m.From}] = stopAnswer{at: h.now, stopping: m.Kind == KindAlsoStopping}
	}
}

// Needed returns a range that this machine's stop would leave under three cleared seats, if a wait could mend that.
func (h *Host) Needed() (id cluster.RangeID, needed bool) {
	for _, s := range h.ordered {
		if s.recovery == nil && s.isNeeded() {
			return s.rangeID, true
		}
	}
	return 0, false
}

func (s *seat) isNeeded() bool {
	h, d := s.host, &s.state.Descriptor
	answer := func(other cluster.Seat) stopAnswer { return h.stop.answers[seatIn{s.rangeID, other.ID}] }
	runs := func(other cluster.Seat) bool { return answer(other).at > 0 && h.now-answer(other).at < resendAfter }
	stays := func(other cluster.Seat) bool { return runs(other) && !answer(other).stopping }
	// Of two that stop together, the first by name goes first.
	outlasts := func(other cluster.Seat) bool { return stays(other) || runs(other) && other.Node.Name > h.Self.Name }
	recovers := func(other cluster.Seat) bool {
		return other.ID != s.id && !runs(other) && h.Peers.Alive(other.Node.Name)
	}
	switch {
	case d.Majority(outlasts):
		return false
	case slices.ContainsFunc(voters(d), recovers):
		return true
	}
	// The range may be down already, or all of it may be stopping.
	meantToStay := func(other cluster.Seat) bool {
		return answer(other).at > 0 && !answer(other).stopping && h.now-answer(other).at < stallPatience
	}
	return slices.ContainsFunc(d.Seats, meantToStay) &&
		d.Majority(func(other cluster.Seat) bool { return other.ID == s.id || runs(other) || meantToStay(other) })
}

// Part stops all seats for good, and has them say farewell at every tick. It reports whether their logs are on disk.
func (h *Host) Part(now time.Duration) (durable bool) {
	if h.BeginStop(now); !h.stop.parted {
		for _, s := range h.ordered {
			s.part()
		}
		h.stop.parted, h.stop.ticket = true, h.needed
		h.tickStop()
	}
	return h.Durable(h.stop.ticket)
}

// Cleared reports whether every seat that has a vote is running, has caught up with its own absence, and will go on.
func (h *Host) Cleared() bool {
	return h.stop == nil && !h.anyAlert(func(s *seat) bool {
		if !s.awaitsClearing() {
			return false
		}
		own, _ := s.known().Seat(s.id)
		return own.Standing != cluster.Learner
	})
}

func (s *seat) awaitsClearing() bool {
	return s.recovery != nil || !s.host.Durable(s.clearedTicket) || s.state.Applied.Index < s.farewells.missedTo
}
