package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// One seat misses the forgotten one's recovery, and has no word from it until the next election.
func TestASeatThatWasForgottenByMistakeAndHasRejoinedStillVotes(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		mistaken, unaware := r.witnesses[0], r.witnesses[1]
		mistaken.paused = true
		w.runFor(time.Second)
		w.forgetOnce(mistaken, false)
		w.weather.cut.part([]*machine{mistaken}, []*machine{unaware})
		w.runFor(time.Second)
		mistaken.resume()
		w.runFor(5 * time.Second)
		w.heal()
		w.runFor(10 * time.Second)
		w.requireHealth()
		r.leader.stop(true)
		r.keepers[0].stop(true)
		w.runFor(failoverLimit)
		w.requireService("with two machines lost")
	})
}

func TestAForgottenNodeThatWakesAfterItsReplacementIsLeftInPeace(t *testing.T) {
	script(t, func(w *world) {
		w.spare()
		r := w.settled(pointsRange)
		mistaken := r.witnesses[0]
		mistaken.paused = true
		w.runFor(time.Second)
		w.forgetOnce(mistaken, false)
		w.insist(pointsRange, "its seat is replaced", func(r *target) bool { return r.seatOf(mistaken) == 0 })
		mistaken.resume()
		w.runFor(5 * time.Second)
		fences := 0
		w.weather.withhold = func(_, _ *machine, e *node.Envelope) bool {
			if carries(e, replica.KindFenced) {
				fences++
			}
			return false
		}
		if w.runFor(time.Second); fences > 0 {
			w.failf("%d envelopes a second still tell a seat that has gone that it is fenced", fences)
		}
	})
}

// The leader counts one seat that then loses the entry and is cleared without asking it, since it
// is forgotten. A request from the leader's own recovery, long over, must not lift the fence.
func TestALateRejoinLiftsNoFence(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		forgotten, late, loser := r.keepers[0], r.witnesses[0], r.witnesses[1]
		rest := []*machine{loser, r.leader, r.keepers[1]}
		var rejoins, appends []*node.Envelope
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			// The late seat's machine may lead the root range, which must take the restarted node back.
			rejoin := slices.ContainsFunc(e.Seats, func(m replica.Message) bool { return m.Kind == replica.KindRejoin && m.Range == pointsRange })
			if from == forgotten && to == late && rejoin {
				rejoins = append(rejoins, e)
				return true
			}
			return false
		}
		forgotten.stop(false)
		forgotten.start()
		w.requireHealth()
		w.until("the restarted seat leads", func() bool {
			r = w.quietRange()
			r.order(func(led *replica.LedRange) bool { return led.Transfer(r.seatOf(forgotten)) })
			return r.leader == forgotten
		})
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(200 * time.Millisecond)

		image := loser.disk.Clone()
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			held := from == forgotten && to != loser && carries(e, replica.KindAppend)
			if held && to == late {
				appends = append(appends, e)
			}
			return held
		}
		w.clients[0].write(w.spread(), func(error) {})
		w.runFor(100 * time.Millisecond)
		w.weather.cut.part([]*machine{forgotten}, rest)
		w.weather.withhold = func(from, _ *machine, _ *node.Envelope) bool { return from == forgotten }
		loser.restoreAndPart(image, late)
		forgotten.lost = true
		w.forgetOnce(forgotten, false)
		w.until("the restored seat is cleared", func() bool { return loser.serves(pointsRange) })
		w.weather.cut.part([]*machine{late}, rest)
		for _, e := range append(rejoins, appends...) {
			late.now(func() { late.node.Receive(late.clock(), e) })
		}
		w.runFor(failoverLimit)
		w.heal()
		w.requireService("after a mistaken forget and a restored disk")
	})
}

// A seat reports that it has fenced the leader, and loses that mark, and nothing else, in a power cut.
func TestAPowerCutLiftsNoFence(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.quietRange()
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(200 * time.Millisecond)
		forgotten, cycled, loser := r.leader, r.witnesses[0], r.witnesses[1]
		rest := append(r.keepers, loser)

		image, reached := loser.disk.Clone(), loser
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			return from == forgotten && to != reached && carries(e, replica.KindAppend) || carries(e, replica.KindFenced)
		}
		w.clients[0].write(w.spread(), func(error) {})
		w.runFor(100 * time.Millisecond)
		w.weather.cut.part([]*machine{forgotten}, rest)
		loser.stop(true)
		loser.restore(image)
		loser.start()
		forgotten.lost, cycled.stalledUntil = true, w.now+time.Second
		w.forgetOnce(forgotten, false)
		w.runUntil(2*time.Second, func() bool { return loser.serves(pointsRange) })

		cycled.stop(true)
		cycled.stalledUntil, reached = 0, cycled
		cycled.start()
		w.asSoonAs(func() bool { return cycled.serves(pointsRange) }, func() { w.weather.cut.part([]*machine{cycled}, rest) })
		w.runFor(failoverLimit)
		w.heal()
		w.requireService("after a mistaken forget, a restored disk and a power cut")
	})
}

// A seat is forgotten twice, and leads in between. Its answer to the first fence says nothing about the second.
func TestAnAnswerToAnEarlierFenceLiftsNoLaterOne(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.quietRange()
		forgotten, unaware, loser := r.keepers[0], r.witnesses[0], r.witnesses[1]
		rest := []*machine{loser, r.leader, r.keepers[1]}
		unanswered := func(_, to *machine, e *node.Envelope) bool { return to == unaware && carries(e, replica.KindStopped) }
		w.weather.withhold, w.weather.intercept = unanswered, blockCopies // so that no other seat takes over its role
		forgotten.lost = true
		w.forgetOnce(forgotten, false)
		w.runFor(failoverLimit)
		w.insist(pointsRange, "the forgotten seat leads", func(r *target) bool {
			r.order(func(led *replica.LedRange) bool { return led.Transfer(r.seatOf(forgotten)) })
			return r.leader == forgotten
		})
		w.complain(w.write(w.clients[0], w.spread()))

		image := loser.disk.Clone()
		aside := func(from, to *machine, e *node.Envelope) bool {
			return from == forgotten && to != loser && to != unaware && carries(e, replica.KindAppend) ||
				from != unaware && carries(e, replica.KindFenced)
		}
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool { return unanswered(from, to, e) || aside(from, to, e) }
		w.clients[0].write(w.spread(), func(error) {})
		w.runFor(100 * time.Millisecond)
		loser.restoreAndPart(image, unaware)
		w.forgetOnce(forgotten, false)
		w.until("the restored seat is cleared", func() bool { return loser.serves(pointsRange) })
		w.weather.cut.part([]*machine{unaware}, rest)
		w.weather.withhold = aside
		w.runFor(failoverLimit)
		w.heal()
		w.requireService("after two mistaken forgets and a restored disk")
	})
}

// As TestAPowerCutLiftsNoFence, in the right half of a split that the seat applies after it has been told to forget.
func TestAPowerCutLiftsNoInheritedFence(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.quietRange()
		forgotten, cycled, loser := r.leader, r.witnesses[0], r.witnesses[1]
		rest := append(r.keepers, loser)
		log := cycled.node.Log.Group(pointsRange)
		last := log.Last()
		unaware := func(_, to *machine, _ *node.Envelope) bool { return to == cycled && log.Last() != last }
		w.weather.withhold = unaware
		w.insist(pointsRange, "a split begins", (*target).split)
		right := w.rightOf(r)
		w.until("the right half is led", func() bool { return w.aimAt(right) != nil })
		w.complain(w.write(w.clients[0], w.spread()))
		if held, _ := forgotten.node.Seats.Held(right); !held.Leading || cycled.node.Log.Lookup(right) != nil {
			w.failf("the story is stuck: the halves are not as it needs them")
		}

		image := loser.disk.Clone()
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			return unaware(from, to, e) || from == forgotten && to != loser && carries(e, replica.KindAppend)
		}
		w.clients[0].write(w.spread(), func(error) {})
		w.runFor(100 * time.Millisecond)
		// Heartbeats still pass, so that the forgotten seat keeps its lead.
		apart := func(from, to *machine, e *node.Envelope) bool {
			if from == forgotten && slices.Contains(rest, to) || to == forgotten && from != cycled || carries(e, replica.KindFenced) {
				e.Seats = nil
			}
			if from != forgotten && to != forgotten { // no election yet
				e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return m.Kind == replica.KindRaft })
			}
			return false
		}
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			return from == forgotten && to == cycled && len(e.Seats) > 0 || apart(from, to, e)
		}
		loser.stop(true)
		loser.restore(image)
		loser.start()
		forgotten.lost, cycled.stalledUntil = true, w.now+2*time.Second
		w.forgetOnce(forgotten, false)
		w.runUntil(3*time.Second, func() bool { return loser.serves(right) })

		cycled.stop(true)
		cycled.stalledUntil, w.weather.withhold = 0, apart
		cycled.start()
		w.runUntil(failoverLimit, func() bool { return cycled.serves(right) })
		w.runFor(500 * time.Millisecond)
		w.weather.withhold = nil
		w.weather.cut.part([]*machine{forgotten, cycled}, rest)
		w.runFor(failoverLimit)
		w.heal()
		w.requireService("after a split, a mistaken forget, a restored disk and a power cut")
	})
}

// A seat that is behind has missed both the order to forget a live node and its replacement. That seat will never answer a fence.
func TestASurveyThatNamesAReplacedSeatIsAnswered(t *testing.T) {
	script(t, func(w *world) {
		w.spare()
		r := w.settled(pointsRange)
		mistaken, behind := r.witnesses[0], r.witnesses[1]
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return m.Range == pointsRange && (to == behind || to == mistaken) })
			return false
		}
		told := append(r.keepers, r.leader)
		for _, m := range told {
			m.orderToForget(r, mistaken)
		}
		w.insist(pointsRange, "its seat is replaced", func(now *target) bool { return now.seatOf(mistaken) != r.seatOf(mistaken) })
		w.runFor(time.Second)
		for _, m := range told {
			m.stop(false)
			m.start()
			m.orderToForget(r, mistaken) // a restart alone would drop an order about a live node
		}
		w.heal()
		w.requireService("after three restarts")
	})
}

// With a seat down, the fenced leader cannot recover by itself, and so never stands again.
func TestNoSeatStaysLoyalToAFencedLeader(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		r.witnesses[0].stop(false)
		w.forgetOnce(r.leader, false)
		w.runFor(failoverLimit)
		if w.aimAt(pointsRange) == nil {
			w.failf("three running seats have elected no leader")
		}
		w.requireService("with one seat down and one forgotten")
	})
}

// The fence is long lifted when a copy of its message, which the seat has never seen, arrives.
func TestALateFenceStopsNoSeatInGoodStanding(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		mistaken, fencer := r.witnesses[0], r.witnesses[1]
		var late []*node.Envelope
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			held := to == mistaken && carries(e, replica.KindFenced)
			if held && from == fencer {
				late = append(late, e)
			}
			return held
		}
		w.forgetOnce(mistaken, false)
		w.runFor(200 * time.Millisecond)
		stale := len(late)
		r.keepers[0].stop(false) // its survey has the others draw new fences
		r.keepers[0].start()
		w.weather.cut.part(r.keepers[:1], []*machine{r.leader})
		w.runFor(time.Second)
		if w.heal(); stale == 0 {
			w.failf("the story is stuck: nothing was delayed")
		}
		w.runFor(2 * time.Second)
		w.requireHealth()
		for _, m := range r.keepers {
			m.stop(true)
		}
		mistaken.receiveLate(late[:stale]...)
		w.runFor(failoverLimit)
		w.requireService("with two machines lost")
	})
}

// A node is forgotten, comes back, and counts again. Two backups from the time between are then restored,
// while that node alone has the latest write.
func TestABackupBringsBackNoOrderToForget(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		returned, restored := r.witnesses[0], []*machine{r.leader, r.keepers[0]}
		returned.stop(true)
		w.forgetOnce(returned, false)
		w.runFor(2 * time.Second)
		images := []*vfs.Memory{restored[0].disk.Clone(), restored[1].disk.Clone()}
		w.heal()
		w.runFor(15 * time.Second)
		w.settled(pointsRange)

		r.keepers[1].stop(true)
		r.witnesses[1].stop(true)
		w.runFor(failoverLimit)
		w.complain(w.write(w.clients[0], w.spread()))
		returned.paused = true
		for i, m := range restored {
			m.stop(true)
			m.restore(images[i])
		}
		for _, m := range w.machines {
			m.start()
		}
		w.runFor(5 * time.Second)
		w.heal()
		w.requireService("after two old backups were restored")
	})
}

// A forgotten node counts among the two lost disks until status says otherwise, so status must know of every seat that would skip it.
func TestARangeIsNotWholeWhileAnySeatHoldsAnotherForgotten(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		mistaken, unaware := r.witnesses[0], r.witnesses[1]
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool { return to == unaware && carries(e, replica.KindStopped) }
		w.forgetOnce(mistaken, false)
		w.runFor(5 * time.Second)
		w.requireHealth()
		if w.aimAt(pointsRange).order(func(led *replica.LedRange) bool { return !led.Stats.UnderReplicated }) {
			w.failf("the range counts as whole, though %s would recover without asking %s", unaware, mistaken)
		}
		w.heal()
		w.settled(pointsRange)
	})
}

// No number of fences shows that the order still stands. See TestAnOldOrderToForgetLosesNoWrite.
func TestAnOrderToForgetIsAskedForAgainAfterABlackout(t *testing.T) {
	script(t, func(w *world) {
		gone := w.settled(pointsRange).witnesses[0]
		gone.stop(true)
		gone.gone, gone.lost = true, true
		w.forgetOnce(gone, false)
		w.runFor(time.Second)
		w.blackout()
		for _, m := range w.machines {
			m.start()
		}
		w.runFor(5 * time.Second)
		w.requireRefusal("meterline node forget " + gone.self.Name)
		w.forgetOnce(gone, false)
		w.runFor(5 * time.Second)
		w.requireService("after a blackout, with a node forgotten before and after it")
	})
}

// The seat has lost its mark with its disk, and with another down there is no leader to let it rejoin.
func TestAWipedSeatTakesAnOrderToForgetOnlyFromTheOperator(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		gone, wiped, restarted := r.witnesses[0], r.witnesses[1], r.keepers[0]
		gone.stop(true)
		gone.gone, gone.lost = true, true
		restarted.stop(true)
		w.forgetOnce(gone, false)
		w.runFor(time.Second)
		wiped.stop(true)
		wiped.disk, wiped.lost = vfs.NewMemory(), true
		wiped.start()
		restarted.start()
		w.runFor(5 * time.Second)
		w.requireRefusal("meterline node forget " + gone.self.Name)
		w.forgetOnce(gone, false)
		w.runFor(5 * time.Second)
		w.requireService("with two seats that got the order late")
	})
}

// The surveyor's own report is one of those that it counts, and is made last.
func TestAnAnswerFromBeforeASurveyEndedLiftsNoFence(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		forgotten, surveyor := r.witnesses[0], r.witnesses[1]
		var answer *replica.Message
		presses := 0
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool {
				if m.Range == r.ID && m.Kind == replica.KindStopped && to == surveyor && answer == nil {
					answer = &m
				}
				if m.Range == r.ID && m.Kind == replica.KindFenced && from == surveyor {
					presses++
				}
				return m.Kind == replica.KindStopped || m.Kind == replica.KindAdmitted || m.Kind == replica.KindHolding && answer == nil
			})
			return false
		}
		surveyor.stop(false)
		surveyor.start()
		w.forgetOnce(forgotten, false)
		w.until("the survey ends", func() bool { return surveyor.serves(r.ID) })
		surveyor.now(func() { surveyor.node.Seats.Step(surveyor.clock(), forgotten.self, answer) })
		w.runFor(100 * time.Millisecond)
		presses = 0
		if w.runFor(time.Second); presses == 0 {
			w.failf("%s has lifted its fence", surveyor)
		}
	})
}

// requireRunning fails if the seat goes into recovery at any moment of a failover's time.
func (w *world) requireRunning(m *machine, why string) {
	end := w.now + failoverLimit
	w.asSoonAs(func() bool { return w.now >= end || !m.serves(pointsRange) }, func() {
		if w.now < end {
			w.failf("%s has stopped for %s", m, why)
		}
	})
	w.runFor(failoverLimit)
}

func TestOldWordOfAForgetStopsNoSeatInGoodStanding(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		good, other, sender := r.witnesses[0], r.witnesses[1], r.keepers[0]
		deliver := func(to *machine, m replica.Message) {
			m.Range, m.From, m.To, m.Nonce = r.ID, r.seatOf(sender), r.seatOf(to), 1
			to.now(func() { to.node.Seats.Step(to.clock(), sender.self, &m) })
		}
		deliver(good, replica.Message{Kind: replica.KindFenced})
		w.requireRunning(good, "a fence that no longer stands")
		route, _ := sender.node.Seats.Route(r.ID)
		deliver(other, replica.Message{Kind: replica.KindSurvey, Route: &route, Forgotten: []cluster.SeatID{r.seatOf(good)}})
		w.requireRunning(good, "an old survey that names it")
	})
}

func TestASeatStopsOnceForAFenceThatStands(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		mistaken, unaware := r.witnesses[0], r.witnesses[1]
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool { return to == unaware && carries(e, replica.KindStopped) }
		w.forgetOnce(mistaken, false)
		w.runFor(failoverLimit)
		w.requireRunning(mistaken, "a fence that it has obeyed")
	})
}

// Its followers' next reports would also tell them, but those are two seconds apart.
func TestAFencedLeaderLosesItsFollowersAtOnce(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		fencer, follower := r.witnesses[0], r.witnesses[1]
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			return from == follower && carries(e, replica.KindReport) || to == follower && carries(e, replica.KindRaft)
		}
		fencer.orderToForget(r, r.leader)
		w.until("the leader stops", func() bool { return !r.leader.leads(r) })
		w.runFor(200 * time.Millisecond)
		if route, _ := follower.node.Seats.Route(r.ID); route.Leader == r.seatOf(r.leader) {
			w.failf("%s still follows %s", follower, r.leader)
		}
	})
}

// orderToForget gives the order to this machine alone.
func (m *machine) orderToForget(r *target, gone *machine) {
	order := protocol.ForgetRequest{Seats: []protocol.ForgottenSeat{{Range: r.ID, Seat: r.seatOf(gone)}}}
	m.now(func() { m.node.Seats.Forget(m.clock(), &order) })
}
