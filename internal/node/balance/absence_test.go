package balance

import (
	"testing"
	"time"
)

// quiet returns a lightly loaded cluster in which nothing moves any more.
func quiet(seed uint64) *model {
	w := newModel(seed, 12, 0)
	w.fill(100<<20, 0.05)
	w.run(8 * time.Minute)
	clear(w.changes)
	return w
}

func (w *model) away(m *machine, lasts time.Duration) {
	m.downAt = w.now
	w.run(lasts)
	m.downAt = 0
	m.balancer.NotePause(w.now, lasts)
}

// On processes, the heir to a paused node's leads was at 2.19 times the mean load a second after its return.
func TestLoadLeftByAnAbsenceCopiesNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := quiet(seed)
		heir := w.machines[4]
		heir.strain = 0.15
		w.away(w.machines[3], 30*time.Second)
		w.require(t, heir.report(0).Load > graveLevel*w.summary.MeanLoad, "at twice the mean load")
		w.run(5 * time.Second)
		heir.strain = 0
		w.run(shakenFor - 6*time.Second)
		w.require(t, w.changes["copy"] == 0, "nothing copied")
	})
}

func TestMeanThatIsOffDuringAnAbsenceCopiesNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := quiet(seed)
		// One machine is at 1.8 times the mean, which can wait, but seems to be at 2.5.
		w.machines[4].disk, w.unreported = w.machines[4].disk*5/9, 0.28
		w.away(w.machines[3], 30*time.Second)
		w.require(t, w.changes["copy"] == 0, "nothing copied")
	})
}

func TestSaturatedMachineIsRelievedDuringAnAbsence(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := quiet(seed)
		w.machines[4].strain = 0.9
		w.away(w.machines[3], 30*time.Second)
		w.require(t, w.changes["copy"] > 0, "relieved")
	})
}

func TestFlappingPartnerDoesNotStopAJoinerFilling(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := quiet(seed)
		joiner := w.add("")
		for range 15 {
			w.away(w.machines[3], 5*time.Second)
			w.run(15 * time.Second)
		}
		w.require(t, w.fillOf(joiner) >= 0.7, "a fair share")
	})
}

// Ranges never merge, and the mean that sets their size is too low while ranges are down.
func TestRangesThatAreDownMakeNoOthersSplit(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := quiet(seed)
		ranges := len(w.ranges)
		for _, w.unreported = range []float64{0.8, 0} {
			w.run(4 * time.Second)
		}
		w.require(t, len(w.ranges) == ranges, "no split in a dip that is too short to be flagged")
		w.unreported, w.flagged = 0.8, true
		w.run(30 * time.Second)
		w.require(t, len(w.ranges) == ranges, "no split while ranges are down")
	})
}
