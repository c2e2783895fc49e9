package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
)

func (m *machine) fillDisk() {
	free, total, _ := m.disk.Space()
	m.disk.SetCapacity(total - free)
}

func (w *world) requireKeepsNothing(m *machine) {
	for _, route := range w.newestRoutes() {
		if seat, _ := route.SeatOn(m.self.Name); seat.Keeper {
			w.failf("%s still keeps range %s", m, route.ID)
		}
	}
}

// The full node cannot flush the split, so neither half settles until it has a third keeper elsewhere.
func TestANodeThatFillsUpAsItSplitsShedsBothHalves(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		w.insist(pointsRange, "a split", (*target).split)
		w.rightOf(r)
		r.leader.fillDisk()
		w.underLoad(func() { w.runFor(30 * time.Second) })
		w.requireKeepsNothing(r.leader)
	})
}

// The full node cannot sync the split, so it never applies it, and its seat in the right half never starts.
func TestAFullNodeThatMissesASplitShedsBothHalves(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		full := r.keepers[0]
		full.fillDisk()
		w.insist(pointsRange, "a split", (*target).split)
		w.rightOf(r)
		w.underLoad(func() { w.runFor(30 * time.Second) })
		w.requireKeepsNothing(full)
	})
}

// A keeper whose disk hangs is live and whole, but flushes nothing. The floor needs another in its place.
func TestAKeeperWhoseDiskStaysStalledIsReplacedBeforeTheLogFills(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.tuning.MaxLogBytes, w.shape.think = 32<<10, 50*time.Millisecond
	}, func(w *world) {
		stalled := w.settled(pointsRange).keepers[0]
		stalled.stalledUntil = w.now + 70*time.Second
		w.underLoad(func() { w.runFor(60 * time.Second) })
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.aimAt(pointsRange)
		if others := slices.DeleteFunc(append(r.keepers, r.leader), func(m *machine) bool { return m == stalled }); len(others) < cluster.Copies {
			w.failf("beside %s, the keepers are %v", stalled, others)
		}
	})
}

// Three other seats elect it, though it cannot sync what it recovered, and so has no report of its own.
func TestASeatThatIsElectedBeforeItHasSyncedItsRecoveryPassesTheLeadOn(t *testing.T) {
	script(t, func(w *world) {
		w.runFor(3 * w.shape.tuning.CheckpointAge) // a seat that misses the last checkpoint's entries cannot be elected
		w.until("it leads", w.favourAFullSeat())
		w.runFor(failoverLimit)
		w.requireService("beside a full disk")
	})
}

// A checkpoint may come once the disk is full. If the seat then cannot be elected, the others get to hear each other.
func TestServiceGoesOnIfADiskFillsBeforeItsRangeHasRested(t *testing.T) {
	script(t, func(w *world) {
		w.runUntil(30*time.Second, w.favourAFullSeat())
		w.weather.withhold = nil
		w.runFor(failoverLimit)
		w.requireService("beside a full disk")
	})
}

// favourAFullSeat restarts a witness on a full disk, and kills the leader. Until that seat has led, the others hear only it.
func (w *world) favourAFullSeat() (hasLed func() bool) {
	r := w.settled(pointsRange)
	full := r.witnesses[0]
	full.stop(false)
	full.start()
	full.fillDisk()
	w.until("it is cleared", func() bool { return full.serves(pointsRange) })
	w.runFor(time.Second)
	led := false
	w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
		if led = led || full.leads(r); !led && from != full && to != full {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return m.Range == pointsRange })
		}
		return false
	}
	r.leader.stop(true)
	return func() bool { return led }
}

func TestReserveSeeds(t *testing.T) {
	t.Parallel()
	taken := 0
	for seed := uint64(ReserveSeeds + 1); seed <= ReserveSeeds+30; seed++ {
		counts, err := Run(seed, nil)
		if taken += counts["full disks that took a reserve"]; err != nil {
			t.Errorf("%v\nreplay: %s", err, ReplayCommand(seed, false))
		}
	}
	if taken < 5 {
		t.Errorf("only %d full disks took a reserve", taken)
	}
}

// With no reserve, each seat that recovers answers read checks with entries that no majority can sync.
func TestQueriesGoOnAfterRestartsWhileDisksTakeNoByte(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.log.Reserves = 4
	}, func(w *world) {
		w.holdDice(true)
		r := w.quietRange()
		for _, m := range w.running() {
			m.fillDisk()
		}
		w.runFor(5 * time.Second)
		w.complain(w.read())
		for _, m := range slices.Concat(r.witnesses, r.keepers) {
			m.stop(false)
			m.start()
			m.fillDisk()
			w.until("it is cleared", func() bool { return m.serves(pointsRange) })
			w.runFor(5 * time.Second)
		}
		w.complain(w.read())
		for _, m := range w.running() {
			m.disk.SetCapacity(ampleDisk)
		}
		w.requireHealth()
		w.complain(w.read())
	})
}

func TestANodeWhoseDiskStaysFullLeavesAndStaysListed(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.log.Reserves = 4
	}, func(w *world) {
		w.spare()
		full := w.settled(pointsRange).keepers[0]
		full.disk.SetCapacity(1) // so that what it removes frees nothing
		w.underLoad(func() { w.runFor(10 * time.Second) })
		full.leaving = true
		w.until("no range has a seat on it", func() bool {
			return !slices.ContainsFunc(w.newestRoutes(), func(route cluster.Route) bool {
				_, seated := route.SeatOn(full.self.Name)
				return seated
			})
		})
		if !w.runUntil(2*time.Minute, func() bool { return full.gone }) {
			w.failf("two minutes after its last seat has moved, it may not be switched off")
		}
		if !slices.ContainsFunc(w.running(), func(m *machine) bool { return len(m.node.Seats.DepartedAmong([]string{full.self.Name})) > 0 }) {
			w.failf("its log has points, and no range lists it for purge")
		}
		w.requireHealth()
		w.requireService("without it")
	})
}
