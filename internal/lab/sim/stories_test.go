package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
)

func TestBlackoutWaitsForEveryNodeUntilItIsForgotten(t *testing.T) {
	tell(t, func(w *world) {
		keepers, _ := w.seatsOfLastRange()
		w.blackout()
		keepers[0].lost = true
		w.destroy(keepers[0])
		for _, m := range w.machines {
			m.start()
		}
		w.runFor(10 * time.Second)
		w.requireRefusal("meterline node forget " + keepers[0].self.Name)
		w.forget(keepers[0], false)
		w.heal()
		w.requireService("after forgetting")
	})
}

func TestThreeEmptyDisksAreRefusedUntilTheLossIsAccepted(t *testing.T) {
	tell(t, func(w *world) {
		keepers, _ := w.seatsOfLastRange()
		w.blackout()
		w.lossAccepted = true
		for _, m := range keepers[:3] {
			m.disk, m.lost = vfs.NewMemory(), true
		}
		for _, m := range w.machines {
			m.start()
		}
		w.runFor(10 * time.Second)
		w.requireRefusal("--accept-loss")
		for _, m := range keepers[:3] {
			w.destroy(m)
			w.forget(m, true)
		}
		w.heal()
		w.requireLossMarked()
		w.ledger.writeOff()
		w.sayResent()
		w.requireService("after accepting the loss")
	})
}

func TestHistorySurvivesTheLossOfAMajorityIfOneKeeperDoes(t *testing.T) {
	t.Parallel()
	t.Run("witnesses first", func(t *testing.T) { loseMajority(t, 1) })
	t.Run("keepers first", func(t *testing.T) { loseMajority(t, 2) })
}

// loseMajority destroys three seats of the last range, at least so many of them keepers.
func loseMajority(t *testing.T, keepersLost int) {
	t.Helper()
	tell(t, func(w *world) {
		w.runFor(3 * time.Second)
		// A keeper that has only just been added holds no history that could survive.
		filling := func(route cluster.Route) bool {
			return slices.ContainsFunc(route.Seats, func(s cluster.Seat) bool { return s.Keeper && !w.byAddr[s.Node.Addr].keepsWhole(&route) })
		}
		var keepers, witnesses []*machine
		w.until("every keeper is whole", func() bool {
			keepers, witnesses = w.seatsOfLastRange()
			return !slices.ContainsFunc(w.newestRoutes(), filling)
		})
		w.lossAccepted = true
		lost := slices.Concat(keepers[:keepersLost], witnesses, keepers[keepersLost:])[:3] // a range may have a fourth keeper
		for _, route := range w.newestRoutes() {
			if !slices.ContainsFunc(route.Seats, func(s cluster.Seat) bool { return s.Keeper && !slices.Contains(lost, w.byAddr[s.Node.Addr]) }) {
				w.ledger.writeOff() // another range had all its keepers among them
			}
		}
		for _, m := range lost {
			m.lost = true
			w.destroy(m)
			w.forget(m, false)
		}
		w.runFor(10 * time.Second)
		w.requireRefusal("no majority")
		for _, m := range lost {
			w.forget(m, true)
		}
		w.heal()
		w.requireLossMarked()
		w.sayResent()
		w.requireService("after accepting the loss")
	})
}

func TestWitnessesSayWhatToDoWhenEveryKeeperIsGone(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		for _, m := range append(r.keepers, r.leader) {
			m.stop(false)
		}
		w.runFor(failoverLimit)
		w.requireRefusal("meterline node forget")
	})
}

// An operator who is told that all is well may go on to empty two more disks.
func TestNoNewLeaderCallsARangeHealthyWhileAnEmptiedSeatIsUncleared(t *testing.T) {
	script(t, func(w *world) {
		emptied := w.settled(pointsRange).witnesses[0]
		w.blackout()
		emptied.disk, emptied.lost = vfs.NewMemory(), true
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool {
				return to == emptied && m.Range == pointsRange && m.Kind == replica.KindExcerpt
			})
			return false
		}
		for _, m := range w.machines {
			m.start()
		}
		var led replica.Held
		w.until("the range has a leader", func() bool {
			return slices.ContainsFunc(w.running(), func(m *machine) bool {
				led, _ = m.node.Seats.Held(pointsRange)
				return led.Leading
			})
		})
		if !led.Stats.UnderReplicated {
			w.failf("the range is called healthy, though %s has nothing of it", emptied.self.Name)
		}
		w.weather.withhold = nil
	})
}
