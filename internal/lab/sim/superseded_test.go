package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// freezeAndReplace freezes a machine's process, and leaves an empty disk in its place. The
// function that it returns ends whatever runs there by then, and wakes the first process.
func (w *world) freezeAndReplace(m *machine) (wake func()) {
	m.paused = true
	w.runFor(5 * time.Second) // until all its timers wait in the backlog
	frozen, disk := m.process, m.disk
	m.process, m.disk, m.lost = nil, vfs.NewMemory(), true
	return func() {
		m.stop(true)
		m.process, m.disk = frozen, disk
		m.resume()
	}
}

// wakeBesideTwo has a write saved without two machines, and wakes the first process on their side.
// It reports whether the three then answer a query, which must have the write.
func (w *world) wakeBesideTwo(m *machine, wake func(), two []*machine) (answered bool) {
	w.requireHealth()
	others := slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool { return other == m || slices.Contains(two, other) })
	return w.wakeAcrossCut(m, wake, two, others)
}

func (w *world) wakeAcrossCut(m *machine, wake func(), two, others []*machine) (answered bool) {
	w.weather.cut.part(two, append(others, m))
	w.writeOn(append(others, m))
	for _, other := range others {
		other.paused = true
	}
	w.runFor(failoverLimit)
	w.weather.cut = links{}
	wake()
	w.lossAccepted = true // so that only answers are checked, and not the logs
	w.runFor(10 * time.Second)
	answered = w.read() == nil
	for _, other := range others {
		other.resume()
	}
	return answered
}

func TestAWokenProcessLosesNoWriteThatItsSuccessorSaved(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		first, c, d, _, _ := w.seatsInTurn()
		wake := w.freezeAndReplace(first)
		first.start()
		for _, m := range []*machine{c, d} {
			w.requireHealth()
			m.stop(false)
			m.start()
		}
		if w.wakeBesideTwo(first, wake, []*machine{c, d}) {
			w.failf("three seats that lack a write have answered a query")
		}
		w.until("the first recovers", func() bool { return first.serves(pointsRange) })
		first.stop(false) // the two that were not restarted still ignore its start
		first.start()
		w.requireHealth()
		w.requireService("once the first has recovered")
	})
}

func TestAWokenProcessWhoseAddressWasReusedIsToldToStartAgain(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		first, restarted, _, _, _ := w.seatsInTurn()
		wake := w.freezeAndReplace(first)
		first.start()
		if w.requireHealth(); w.chance(0.5) {
			restarted.stop(false)
			restarted.start()
			w.requireHealth()
		}
		w.lossAccepted = true // so that only answers are checked, and not the logs
		wake()
		w.until("it is told", func() bool { return errors.Is(first.node.Refusal(), node.ErrDisplaced) })
		first.stop(false) // as the server then does
		first.start()
		w.requireHealth()
		w.requireService("once it has started again")
	})
}

// surveyAfterBlackout starts all machines again, and lets none be cleared by a leader.
func (w *world) surveyAfterBlackout() {
	w.blackout()
	w.withholdAll(replica.KindRejoin)
	startAll(w.machines)
}

func TestAWokenProcessLosesNoWriteThatItsSuccessorSavedAfterABlackout(t *testing.T) {
	t.Parallel()
	for i := range cluster.Voters {
		t.Run(fmt.Sprint("m", i), func(t *testing.T) {
			script(t, func(w *world) {
				w.holdDice(true)
				in := slices.Concat(w.machines[i:], w.machines[:i])
				wake := w.freezeAndReplace(in[0])
				w.surveyAfterBlackout()
				w.wakeBesideTwo(in[0], wake, in[1:3])
			})
		})
	}
}

// restoreBesideTwoForgotten freezes a node, starts it again on an image, and forgets two that are only cut off.
func (w *world) restoreBesideTwoForgotten(first *machine, image *vfs.Memory, two, others []*machine) (wake func()) {
	wake = w.freezeAndReplace(first)
	first.disk = image
	w.weather.cut.part(two, append(others, first))
	first.start()
	w.runFor(failoverLimit)
	var order protocol.ForgetRequest
	for _, route := range w.newestRoutes() {
		for _, m := range two {
			seat, _ := route.SeatOn(m.self.Name)
			order.Seats = append(order.Seats, protocol.ForgottenSeat{Range: route.ID, Seat: seat.ID})
		}
	}
	for _, m := range append(others, first) {
		m.now(func() { m.node.Seats.Forget(m.clock(), &order) })
	}
	return wake
}

// The three have only been frozen or cut off, and no message has told them of the other side. So that side must take no write.
func TestAWokenProcessAndTwoForgottenNodesLoseNoWrite(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		first, two, others := r.leader, r.witnesses, r.keepers
		wake := w.restoreBesideTwoForgotten(first, first.disk.Copy(), two, others)
		if w.runUntil(20*time.Second, func() bool { return first.serves(pointsRange) }) || w.write(w.newClient(), w.spread()) == nil {
			w.failf("a copy has made a majority with two forgotten nodes")
		}
		if said := others[0].says(); !strings.Contains(said, "meterline node moved") {
			w.failf("status says %q", said)
		}
		for _, other := range others {
			other.paused = true
		}
		w.weather.cut = links{}
		wake()
		w.runFor(10 * time.Second)
		w.complain(w.read())
	})
}

// The two are cut off as the successor is admitted, so they never hear that its entry is committed.
func TestAWokenProcessLosesNoWriteThatItsSuccessorSavedJustAfterAPartition(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		// A first write would need the directory too, which the cut may leave with no majority.
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		first, two := r.keepers[0], r.witnesses
		others := []*machine{r.leader, r.keepers[1]}
		wake := w.freezeAndReplace(first)
		for _, m := range two {
			m.stop(false)
			m.start()
			w.until("a restarted node is cleared", m.node.Cleared)
		}
		admitted := false
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			admitted = admitted || slices.ContainsFunc(e.Seats, func(m replica.Message) bool { return m.Range == pointsRange && m.Kind == replica.KindFetch })
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return m.Kind == replica.KindRaft && slices.Contains(two, to) })
			return admitted && slices.Contains(two, from) != slices.Contains(two, to)
		}
		first.start()
		w.until("the successor is admitted", func() bool { return admitted })
		w.weather.withhold = nil
		w.wakeAcrossCut(first, wake, two, others)
	})
}

// The first process has a rank of its own, which its successor must outdo in the right half too.
func TestAWokenProcessLosesNoWriteAfterRestartsAndASplit(t *testing.T) {
	script(t, func(w *world) {
		first, c, d, _, _ := w.seatsInTurn()
		for range 3 {
			w.surveyAfterBlackout()
			w.requireHealth()
		}
		w.holdDice(true)
		w.splitUnseen(pointsRange, "2")
		w.requireHealth()
		wake := w.freezeAndReplace(first)
		w.surveyAfterBlackout()
		w.wakeBesideTwo(first, wake, []*machine{c, d})
	})
}

// The seat that is late applies the split only after it has heard of a rank that holds in the left half alone.
func TestALateSplitStopsNoSeatOfItsRightHalf(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		late, again := r.witnesses[0], r.witnesses[1]
		w.weather.cut.part([]*machine{late}, w.machines)
		for _, m := range w.machines {
			m.flushLag = time.Minute // so that the split stays in the log
		}
		right := w.splitUnseen(pointsRange, "2")
		w.withholdAll(replica.KindRejoin)
		w.until("the right half runs", func() bool { return again.serves(right) })
		seat, _ := r.SeatOn(again.self.Name)
		r.leader.now(func() {
			r.leader.node.Seats.Forget(r.leader.clock(), &protocol.ForgetRequest{Seats: []protocol.ForgottenSeat{{Range: pointsRange, Seat: seat.ID}}})
		})
		w.until("the left half's seat stops", func() bool { return !again.serves(pointsRange) })
		w.weather.withhold = nil
		w.until("it is cleared again", func() bool { return again.serves(pointsRange) })
		w.weather.cut = links{}
		if w.runUntil(10*time.Second, func() bool { return !again.serves(right) }) || !late.serves(right) {
			w.failf("a seat of the right half does not run")
		}
	})
}

// clearAmongStalledDisks returns how long after its claim a machine's seat is cleared.
func (w *world) clearAmongStalledDisks(m *machine) time.Duration {
	w.blackout()
	startAll(w.machines)
	for _, other := range w.machines {
		other.stalledUntil = w.now + time.Minute
	}
	var claimedAt time.Duration
	w.weather.withhold = func(from, _ *machine, e *node.Envelope) bool {
		if from == m && slices.ContainsFunc(e.Seats, func(m replica.Message) bool { return m.Ranked && m.Range == pointsRange }) {
			claimedAt = cmp.Or(claimedAt, w.now)
		}
		return false
	}
	w.until("a seat is cleared", func() bool {
		held, seated := m.node.Seats.Held(pointsRange)
		return seated && !held.Recovering
	})
	return w.now - cmp.Or(claimedAt, w.now)
}

func TestASurveyWaitsAMomentForItsClaimToBeSynced(t *testing.T) {
	script(t, func(w *world) {
		if waited := w.clearAmongStalledDisks(w.machines[0]); waited < 700*time.Millisecond {
			w.failf("it is cleared after %v, though no disk has its rank", waited)
		}
	})
}

// Nothing is left of the first process's rank, so its successor's is the lower one in half of the runs.
func TestAWokenProcessWhoseRankNoDiskTookLosesNoWrite(t *testing.T) {
	t.Parallel()
	for i := range 40 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			_ = symptomOf(t, calm, func(w *world) error {
				w.runFor(time.Duration(20+i) * 100 * time.Millisecond)
				first := w.machines[4]
				w.clearAmongStalledDisks(first)
				wake := w.freezeAndReplace(first)
				for _, m := range w.machines {
					m.stalledUntil = 0
				}
				w.surveyAfterBlackout()
				if w.wakeBesideTwo(first, wake, w.machines[:2]) {
					w.failf("three seats that lack a write have answered a query")
				}
				return nil
			})
		})
	}
}

// With one machine dead, seats that went back into recovery at the other's restart would stay there.
func TestARankThatIsSyncedLateCountsWithAnyProcess(t *testing.T) {
	script(t, func(w *world) {
		w.blackout()
		startAll(w.machines)
		for _, m := range w.machines {
			m.stalledUntil = w.now + 5*time.Second
		}
		w.runFor(8 * time.Second)
		w.requireHealth()
		w.machines[0].stop(true)
		w.machines[1].stop(true)
		w.machines[1].start()
		w.until("the restarted node is cleared", func() bool { return w.machines[1].serves(pointsRange) })
		w.runFor(failoverLimit)
		w.requireService("with one machine dead")
	})
}

func TestARangeReturnsFromABlackoutWithTwoStalledDisks(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		w.surveyAfterBlackout()
		for _, m := range r.witnesses {
			m.stalledUntil = w.now + time.Minute
		}
		w.runFor(2 * failoverLimit)
		w.requireService("with two stalled disks")
	})
}

// The seat's first entry must not void its farewell, since the two that are left cannot commit the second.
func TestALeaderThatDiesBetweenTwoRejoinEntriesStopsNoRange(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		restarted, dead := r.witnesses[0], r.witnesses[1]
		dead.stop(true)
		w.runFor(failoverLimit)
		w.stopCleanly(restarted)
		claimed := false
		w.weather.withhold = func(from, _ *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool {
				claimed = claimed || from == restarted && m.Ranked && m.Range == pointsRange
				return from == restarted && (m.Ranked || m.Kind == replica.KindSurvey)
			})
			return false
		}
		restarted.start()
		w.until("the first entry commits", func() bool { return claimed })
		w.runFor(500 * time.Millisecond)
		r.leader.stop(true)
		w.weather.withhold = nil
		w.runFor(failoverLimit)
		w.requireService("with two machines down")
	})
}

func TestANodeWhoseNameWasTakenRecoversThoughItsPeersHaveRestarted(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		first := w.machines[0]
		wake := w.freezeAndReplace(first)
		first.self.Addr += "0"
		w.byAddr[first.self.Addr] = first
		first.start()
		for _, m := range w.machines[1:cluster.Voters] {
			w.requireHealth()
			m.stop(false)
			m.start()
		}
		w.requireHealth()
		w.requireService("with the second process")
		first.self.Addr = first.self.Addr[:len(first.self.Addr)-1]
		wake()
		w.runFor(10 * time.Second)
		w.requireHealth()
		w.requireService("with the first process")
	})
}

// commitRejoinLate has the entry of a start that has ended commit without its seat, which a farewell has cleared since.
// It leaves one machine dead, and the restarted one cut off.
func (w *world) commitRejoinLate() (restarted *machine, others []*machine) {
	r := w.settled(pointsRange)
	leader, restarted, dead := r.leader, r.witnesses[0], r.witnesses[1]
	two := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == leader || m == restarted || m == dead })
	dead.stop(true)
	w.runFor(failoverLimit)
	w.stopCleanly(restarted)

	w.weather.cut.part([]*machine{leader, restarted}, two)
	w.withholdAll(replica.KindRaft) // no election may write the entry off
	restarted.start()
	w.runFor(1500 * time.Millisecond)
	restarted.stop(false)

	w.weather.cut = links{}
	w.weather.cut.part([]*machine{leader}, w.machines)
	restarted.start()
	w.until("the farewell clears the seat", func() bool { return restarted.serves(pointsRange) })

	others = append(two, leader)
	w.weather.cut, w.weather.withhold = links{}, nil
	w.weather.cut.part([]*machine{restarted}, others)
	w.writeOn(others)
	return restarted, others
}

func TestALateRejoinEntryStopsNoRangeWithThreeSeatsUp(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		_, others := w.commitRejoinLate()
		w.weather.cut = links{}
		others[0].stop(true)
		w.runFor(failoverLimit)
		w.complain(w.tryService("with two machines down"))
	})
}
