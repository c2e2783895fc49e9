package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/route"
)

var blackoutRuns = flag.Uint64("blackout-runs", 20, "how many seeds TestOneOrderToForgetEndsABlackout runs")

// One seat has the order and runs, and speaks for the range. It must say what the others wait for.
func TestStatusNamesTheNodeThatOtherSeatsStillAwait(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		gone, told := w.machines[4], w.machines[0]
		w.blackout()
		startAll(w.machines[:4])
		told.orderToForget(r, gone)
		w.runFor(10 * time.Second)
		if held, _ := told.node.Seats.Held(pointsRange); held.Recovering || !strings.Contains(held.Stats.Problem, "meterline node forget "+gone.self.Name) {
			w.failf("%s says %q", told, held.Stats.Problem)
		}
	})
}

// Ranges split and move as the lights go out, so the survivors come to have seats that they did not have at the order.
func TestOneOrderToForgetEndsABlackout(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *blackoutRuns; seed++ {
		playSeed(t, seed, func(w *world) {
			calm(w)
			w.shape.machines, w.shape.zones = pick(w, 5, 6, 7), 0
			w.shape.tuning.MaxLogBytes, w.shape.tuning.RetryWriters = 1<<20, 100
			w.shape.policy.RepairAfter, w.shape.think = time.Hour, 50*time.Millisecond
			w.found()
			lagging, gone := w.machines[:w.rand.IntN(3)], w.machines[3:5]
			w.underLoad(func() {
				w.runFor(time.Second)
				for _, m := range pick(w, lagging, gone) {
					m.paused = true
				}
				for range 30 {
					stirRanges(w)
					w.runFor(w.upTo(100 * time.Millisecond))
				}
				w.blackout()
			})
			w.destroyAll(gone...)
			startAll(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process != nil }))
			w.runFor(w.upTo(3 * time.Second))
			for _, m := range gone {
				w.forgetOnce(m, false)
			}
			w.runFor(20 * time.Second)
			w.requireService("after one order for each machine")
		})
	}
}

// A new leader's store may lack a meter's points for a moment. A writer that is sent to the directory then waits there if that is down.
func TestAKnownMeterNeedsNoDirectoryJustAfterABlackout(t *testing.T) {
	longLogs := func(w *world) {
		calm(w)
		w.shape.tuning.CheckpointBytes, w.shape.tuning.CheckpointAge = 1<<19, time.Hour
	}
	tellShaped(t, longLogs, func(w *world) {
		w.holdDice(true)
		reading := readingOn("5", "7")
		w.complain(w.write(w.clients[0], reading))
		w.blackout()
		startAll(w.machines)
		running, saved := 0, false
		for !saved {
			c := w.newClient()
			c.timeout, c.detains = time.Minute, func(call *route.Call) bool {
				if stageOf(call) == entryStage {
					w.failf("a writer was sent to the directory")
				}
				return false
			}
			running++
			reading[0].time++
			c.write(slices.Clone(reading), func(err error) { w.complain(err); running, saved = running-1, true })
			w.runFor(5 * time.Millisecond)
		}
		w.until("the writes end", func() bool { return running == 0 })
	})
}
