package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/node/replica"
)

func TestAfterAShutdownFourMachinesSufficeAtNewAddresses(t *testing.T) {
	script(t, func(w *world) {
		_, a, b, c, d := w.seatsInTurn()
		w.shutDown()
		w.changeAddress(a, b)
		startAll([]*machine{a, b, c, d})
		w.runFor(time.Minute)
		w.requireService("with four of five machines")
	})
}

func (w *world) terminateInTurn(machines ...*machine) {
	for _, m := range machines {
		m.terminate()
		w.until("it has stopped", func() bool { return m.process == nil })
	}
}

func TestAfterAShutdownTheFirstMachinesMayBeRestarted(t *testing.T) {
	script(t, func(w *world) {
		_, a, b, c, d := w.seatsInTurn()
		w.shutDown()
		startAll([]*machine{a, b})
		w.runFor(failoverLimit)
		// The last two are down together, so neither could tell the other that it was stopping.
		for _, restarted := range [][]*machine{{a}, {b}, {a, b}} {
			w.terminateInTurn(restarted...)
			startAll(restarted)
			w.runFor(failoverLimit)
		}
		startAll([]*machine{c, d})
		w.runFor(time.Minute)
		w.requireService("with four of five machines")
	})
}

// The restored disk lists a start that was never cleared. The holder that knows has since vouched for one that was.
func TestAFarewellThatWasPassedOnIsGoodForOneStart(t *testing.T) {
	script(t, func(w *world) {
		restored, rolledBack, writer, knowing, late := w.seatsInTurn()
		images := w.shutDown()
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return to == knowing && m.Kind != replica.KindSurvey })
			return false
		}
		startAll([]*machine{restored, knowing})
		w.runFor(failoverLimit)
		w.terminateInTurn(restored)
		images[restored] = restored.disk.Clone()
		startAll([]*machine{restored, rolledBack, writer})
		w.writeOn([]*machine{restored, rolledBack, writer})
		w.restoreWith(images, restored, rolledBack, knowing, late)
	})
}

func TestAfterAShutdownEarlyMachinesDoNotEndTheWaitForALateOne(t *testing.T) {
	const repairAfter = time.Minute
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.machines, w.shape.policy.RepairAfter, w.shape.clockRates = 7, repairAfter, []float64{1}
	}, func(w *world) {
		r := w.settled(pointsRange)
		early, late := []*machine{r.keepers[0], r.leader}[:pick(w, 1, 2)], r.keepers[1]
		w.shutDown()
		startAll(early)
		w.runFor(2 * repairAfter)
		for _, m := range w.machines {
			if m != late && !slices.Contains(early, m) {
				m.start()
			}
		}
		if w.runFor(repairAfter / 2); !w.isSeated(late) {
			w.complain(errors.New("a machine that is half a minute late has been replaced"))
		}
		w.runFor(repairAfter / 2)
		w.until("it is replaced", func() bool { return !w.isSeated(late) })
	})
}
