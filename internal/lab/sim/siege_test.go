package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
)

// A storm spreads its faults over a whole cluster, and seldom lines up the five or six that a mistake in
// forgetting needs. A siege aims them all at one range, and delays single kinds of message.

var (
	siegeFirst = flag.Uint64("siege-seed", 1, "the first seed of TestSieges")
	siegeRuns  = flag.Uint64("siege-runs", 20, "how many seeds it runs")
)

func TestSieges(t *testing.T) {
	t.Parallel()
	for seed := *siegeFirst; seed < *siegeFirst+*siegeRuns; seed++ {
		playSeed(t, seed, func(w *world) {
			calm(w)
			w.shape.machines, w.shape.zones, w.shape.clients = pick(w, 5, 5, 6), 0, 2
			w.shape.tuning.MaxLogBytes, w.shape.tuning.RetryWriters = 1<<20, 100
			w.shape.policy.RepairAfter, w.shape.think = time.Hour, 300*time.Millisecond
			w.found()
			for range 3 {
				w.besiege()
			}
			w.requireService("after the sieges")
		})
	}
}

// siege is one stretch of faults, in which only two machines lose their disks or are forgotten.
type siege struct {
	*world
	losers []*machine
	// delayed are the kinds of message that are being held up on each link, and for how long.
	delayed map[delay]time.Duration
}

type delay struct {
	from, to *machine
	kind     replica.Kind
}

func (w *world) besiege() {
	var r *target
	w.insist(pointsRange, "the range is led", func(now *target) bool { r = now; return true })
	others := slices.Concat(r.keepers, r.witnesses)
	s := &siege{world: w, losers: []*machine{pick(w, r.leader, r.leader, others[0]), pick(w, others[1:]...)}, delayed: map[delay]time.Duration{}}
	w.weather.withhold = s.holdUp
	w.underLoad(func() {
		for range 4 {
			s.harass(w.rand.IntN(3))
			s.loseUndecidedEntry()
			s.harass(w.rand.IntN(4))
			w.runFor(w.upTo(2 * time.Second))
			s.mend()
			w.runFor(w.upTo(3 * time.Second))
		}
	})
	w.heal()
	// As an operator would, before counting on those two disks again.
	wholeSince := w.now
	w.until("status has long shown the ranges whole", func() bool {
		for _, route := range w.newestRoutes() {
			if r := w.aimAt(route.ID); r == nil || !r.order(func(led *replica.LedRange) bool { return !led.Stats.UnderReplicated }) {
				wholeSince = w.now
			}
		}
		return w.now-wholeSince > 10*time.Second
	})
	w.forgiveLosses()
}

func (s *siege) harass(times int) {
	for range times {
		pick(s.world, s.forgetOne, s.restoreOne, s.delayKind, s.delayKind, s.cutOff, s.restart, s.restart, s.stall,
			func() { takeImage(s.world) }, func() { stirRanges(s.world) })()
		s.runFor(s.upTo(500 * time.Millisecond))
	}
}

// loseUndecidedEntry has one loser lead and be forgotten, while the other acknowledges an entry and loses it.
// The entry reaches a third seat late, at about the time that the second is cleared.
func (s *siege) loseUndecidedEntry() {
	leader, loser := s.losers[0], s.losers[1]
	leads := func() bool {
		r := s.aimAt(pointsRange)
		if r != nil && r.leader != leader {
			r.order(func(led *replica.LedRange) bool { return led.Transfer(r.seatOf(leader)) })
		}
		return r != nil && r.leader == leader
	}
	if !leads() && !s.runUntil(2*time.Second, leads) || !s.mayLose(leader) || !s.mayLose(loser) {
		return
	}
	image := loser.disk.Clone()
	rest := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(s.losers, m) })
	third := pick(s.world, rest...)
	for _, m := range rest {
		s.delayed[delay{leader, m, replica.KindAppend}] = time.Hour
		for _, kind := range []replica.Kind{replica.KindFenced, replica.KindStopped} {
			if s.chance(0.5) {
				s.delayed[delay{leader, m, kind}], s.delayed[delay{m, leader, kind}] = 5*time.Second, 5*time.Second
			}
		}
	}
	var appends []*node.Envelope
	s.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
		if from == leader && to == third && carries(e, replica.KindAppend) {
			appends = append(appends, &node.Envelope{Version: e.Version, Latest: e.Latest, Header: e.Header, Cluster: e.Cluster, Seats: slices.Clone(e.Seats)})
		}
		return s.holdUp(from, to, e)
	}
	s.rouse()
	s.runFor(200 * time.Millisecond)
	loser.stop(true)
	loser.restore(image)
	loser.start()
	s.weather.cut.part([]*machine{leader}, slices.DeleteFunc(append(s.some(), loser), func(m *machine) bool { return m == third }))
	if s.chance(0.3) {
		third.stalledUntil = max(third.stalledUntil, s.now+time.Second)
	}
	s.note("forgotten by mistake", leader)
	leader.mistaken = true
	s.forgetOnce(leader, false)
	s.runUntil(time.Second, func() bool { return loser.serves(pointsRange) })
	if s.chance(0.3) {
		s.restartNow(third)
	}
	delete(s.delayed, delay{leader, third, replica.KindAppend})
	third.after(s.upTo(500*time.Millisecond), func() {
		for _, e := range appends {
			third.node.Receive(third.clock(), e)
		}
	})
}

func (s *siege) holdUp(from, to *machine, e *node.Envelope) bool {
	e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool {
		wait, held := s.delayed[delay{from, to, m.Kind}]
		if held {
			late := &node.Envelope{Version: e.Version, Latest: e.Latest, Header: e.Header, Cluster: e.Cluster, Seats: []replica.Message{m}}
			to.after(s.upTo(wait), func() { to.node.Receive(to.clock(), late) })
		}
		return held
	})
	return false
}

func (s *siege) some() []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(*machine) bool { return s.chance(0.4) })
}

func (s *siege) delayKind() {
	kind := pick(s.world, replica.KindRaft, replica.KindAppend, replica.KindRejoin, replica.KindAdmitted, replica.KindSurvey,
		replica.KindHolding, replica.KindFenced, replica.KindFenced, replica.KindStopped, replica.KindStopped, replica.KindCounted)
	wait := pick(s.world, time.Second, 5*time.Second)
	for _, from := range s.some() {
		for _, to := range s.some() {
			s.delayed[delay{from, to, kind}] = wait
		}
	}
}

func (s *siege) forgetOne() {
	if m := pick(s.world, s.losers[0], s.losers[0], s.losers[1]); s.mayLose(m) {
		s.note("forgotten by mistake", m)
		m.mistaken = true
		s.forgetOnce(m, false)
		if s.chance(0.5) {
			s.weather.cut.part([]*machine{m}, s.some())
		}
	}
}

func (s *siege) restoreOne() {
	if m := pick(s.world, s.losers[0], s.losers[1], s.losers[1]); s.mayLose(m) {
		m.stop(true)
		if len(m.images) == 0 || s.chance(0.1) {
			m.disk = vfs.NewMemory()
		} else {
			m.restore(pick(s.world, m.images[len(m.images)-1], pick(s.world, m.images...)))
		}
		m.start()
	}
}

func (s *siege) cutOff() { s.weather.cut.part([]*machine{pick(s.world, s.machines...)}, s.some()) }

func (s *siege) restart() { s.restartNow(pick(s.world, s.machines...)) }

func (s *siege) restartNow(m *machine) {
	s.note("crash", m)
	m.stop(s.chance(0.8))
	m.stalledUntil = 0
	m.start()
}

func (s *siege) stall() {
	m := pick(s.world, s.machines...)
	m.stalledUntil = max(m.stalledUntil, s.now+s.upTo(2*time.Second))
}

func (s *siege) mend() {
	clear(s.weather.cut)
	clear(s.delayed)
}
