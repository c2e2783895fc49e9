package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
)

// An operator goes by status to know when the next disk may be lost, so it must count no copy that is not there.

// asLed returns the range as its leader sees it.
func (t *target) asLed() (view replica.LedRange) {
	if !t.order(func(led *replica.LedRange) bool { view = *led; return true }) {
		t.leader.w.failf("the story is stuck: %s does not lead", t.leader)
	}
	return view
}

// keepEverywhere makes every seat a keeper, again and again since the balancer wants three, until done.
func (w *world) keepEverywhere(id cluster.RangeID, what string, done func(*target) bool) {
	w.insist(id, what, func(r *target) bool {
		if len(r.witnesses) == 0 {
			return done(r)
		}
		r.order(func(led *replica.LedRange) bool { return led.SetKeeper(r.seatOf(r.witnesses[0]), true) })
		return false
	})
}

func (t *target) member(m *machine) replica.Member {
	for _, member := range t.asLed().Members {
		if member.Node.Name == m.self.Name {
			return member
		}
	}
	return replica.Member{}
}

// hearOfHole gives the leader a keeper's report that it lacks some history.
func (t *target) hearOfHole(in *machine) {
	m := t.leader
	m.node.Seats.Step(m.clock(), in.self, &replica.Message{
		Kind: replica.KindReport, Range: t.ID, From: t.seatOf(in), To: t.seatOf(m),
		Report: &replica.Report{Condition: replica.Condition{Hears: len(t.Seats)}},
	})
}

func TestAKeeperOnItsWayOutIsNoCopyButStillHasTheHistory(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		heir := w.spare()
		w.runFor(2 * time.Second)
		var r *target
		w.keepEverywhere(pointsRange, "a move begins", func(now *target) bool {
			r = now
			return !slices.ContainsFunc(r.asLed().Members, func(m replica.Member) bool { return !m.Whole }) && r.move(r.keepers[0], heir, false)
		})
		joint, checked := func() bool {
			route, _ := r.leader.node.Seats.Route(r.ID)
			_, found := route.InStanding(cluster.Outgoing)
			return found
		}, false
		w.asSoonAs(joint, func() {
			r.hearOfHole(r.keepers[1])
			if r.hearOfHole(r.keepers[2]); !r.asLed().Stats.UnderReplicated {
				w.failf("the range counts as whole, with two whole keepers that stay")
			}
			r.hearOfHole(r.keepers[3])
			if r.hearOfHole(r.leader); r.asLed().Stats.Unavailable {
				w.failf("the history is called lost, though %s has it", r.keepers[0])
			}
			checked = true
		})
		w.until("the old seat is on its way out", func() bool { return checked })
	})
}

// It has no hole yet, since it has not heard how far the others have gone.
func TestAKeeperBehindTheTrimmedLogIsNotWhole(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		behind := r.keepers[0]
		w.weather.jammed.part([]*machine{behind}, w.machines)
		ledSince := w.now
		w.underLoad(func() {
			w.keepEverywhere(pointsRange, "the log is trimmed", func(now *target) bool {
				if now.leader != r.leader {
					r, ledSince = now, w.now
				}
				member := now.member(behind)
				stranded := member.Running && w.now-ledSince > 2*time.Second && // a new leader does not know how far it has got
					r.leader.node.Log.Group(r.ID).Base().Index > behind.node.Log.Group(r.ID).Last().Index
				if stranded && member.Whole {
					w.failf("%s counts as whole", behind)
				}
				return stranded
			})
		})
	})
}

func TestANewLeaderThatHasHeardFromAllHidesNoShortage(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		w.insist(pointsRange, "another keeper leads", func(now *target) bool {
			now.order(func(led *replica.LedRange) bool { return led.Transfer(r.seatOf(r.keepers[0])) })
			return now.leader == r.keepers[0]
		})
		w.runFor(200 * time.Millisecond)
		next := w.aimAt(pointsRange)
		if next.hearOfHole(r.keepers[1]); !next.asLed().Stats.UnderReplicated {
			w.failf("the range counts as whole, with two whole keepers")
		}
	})
}

// The voter may have come back with an old disk, and counts as one until it is cleared.
func TestALearnerDoesNotMakeUpForAVoterInRecovery(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		learner := w.spare()
		w.runFor(2 * time.Second)
		r := w.settled(pointsRange)
		restarted := r.witnesses[0]
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
			return to == learner && carries(e, replica.KindAppend) ||
				to == restarted && (carries(e, replica.KindAdmitted) || carries(e, replica.KindHolding))
		}
		restarted.stop(true)
		restarted.start()
		w.runFor(time.Second)
		w.insist(pointsRange, "a move begins", func(now *target) bool { return now.move(r.witnesses[1], learner, false) })
		w.until("the learner runs", func() bool { return r.member(learner).Running })
		if !r.asLed().Stats.UnderReplicated {
			w.failf("the range counts as whole while %s recovers", restarted)
		}
	})
}
