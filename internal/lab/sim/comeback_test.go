package sim

import (
	"errors"
	"testing"
	"time"

	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
)

func TestKnownBugNewAddressesAfterAShutdownWaitForFive(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		_, a, b, c, d := w.seatsInTurn()
		w.shutDown()
		w.changeAddress(a, b)
		startAll([]*machine{a, b, c, d})
		w.runFor(time.Minute)
		return w.tryService("with four of five machines")
	}))
}

func TestKnownBugACleanRestartAfterAShutdownWaitsForFive(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		_, a, b, c, d := w.seatsInTurn()
		w.shutDown()
		startAll([]*machine{a, b})
		w.runFor(failoverLimit)
		for _, m := range []*machine{a, b} {
			m.terminate()
			w.until("it has stopped", func() bool { return m.process == nil })
			m.start()
			w.runFor(failoverLimit)
		}
		startAll([]*machine{c, d})
		w.runFor(time.Minute)
		return w.tryService("with four of five machines")
	}))
}

func TestKnownBugOneEarlyMachineEndsTheWaitForALateOne(t *testing.T) {
	const repairAfter = time.Minute
	knownbug.Shows(t, symptomOf(t, func(w *world) {
		calm(w)
		w.shape.machines, w.shape.policy.RepairAfter, w.shape.clockRates = 7, repairAfter, []float64{1}
	}, func(w *world) error {
		keepers := w.settled(pointsRange).keepers
		early, late := keepers[0], keepers[1]
		w.shutDown()
		early.start()
		w.runFor(2 * repairAfter)
		for _, m := range w.machines {
			if m != early && m != late {
				m.start()
			}
		}
		if w.runFor(repairAfter / 2); !w.isSeated(late) {
			return errors.New("a machine that is half a minute late has been replaced")
		}
		return nil
	}))
}

func TestKnownBugAPullFailsInARollingRestart(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		w.complain(w.write(w.newClient(), w.spread()))
		return w.newMirror().pullAround(func() {
			for _, m := range w.machines {
				m.terminate()
				w.until("it has stopped", func() bool { return m.process == nil })
				m.start()
				w.until("it is cleared", m.node.Cleared)
			}
		})
	}))
}
