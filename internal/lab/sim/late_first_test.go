package sim

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// readingOf returns a reading that is later than all of the first client's.
func (w *world) readingOf(feeder, meter string) []point {
	return []point{{keys.Series{Feeder: feeder, Meter: meter, Channel: "kw"}, w.spread()[0].time}}
}

// rememberAll keeps the leaders from turning writes back only because they have forgotten others.
func rememberAll(w *world) {
	calm(w)
	w.shape.tuning.RecentSeries = replica.DefaultTuning().RecentSeries
}

func TestAMetersAbandonedFirstWriteCrossesNoDeleteByMeter(t *testing.T) {
	for _, feeder := range []string{"1", ""} {
		for name, between := range map[string]func(*world){
			"at once": func(*world) {},
			"after other new meters": func(w *world) {
				for i := range 50 {
					w.complain(w.write(w.admin.client, w.readingOf("1", fmt.Sprint("new", i))))
				}
			},
			"under a new leader": func(w *world) {
				old := w.settled(pointsRange).leader
				old.stop(true)
				w.runFor(3 * time.Second)
				old.start()
				w.requireHealth()
			},
		} {
			t.Run(fmt.Sprintf("feeder %q %s", feeder, name), func(t *testing.T) {
				script(t, func(w *world) {
					w.holdDice(true)
					a, c := w.hireAdmin(), w.clients[0]
					w.complain(w.write(c, w.spread()))
					deliver := w.abandonWrite(c, w.readingOf(feeder, "42"))
					w.complain(w.await(func(then func(error)) {
						a.delete(read.Request{Meters: []string{"42"}, From: keys.MinTime, To: keys.MaxTime}, then)
					}))
					w.complain(w.write(a.client, w.readingOf(feeder, "42")))
					between(w)
					deliver()
					w.readOften()
				})
			})
		}
	}
}

// attemptsOf returns how often a write sends its points.
func (w *world) attemptsOf(c *client, points []point, beforeEach func()) int {
	calls := map[*route.Call]bool{}
	held, ended := false, false
	c.timeout, c.detains = time.Minute, func(call *route.Call) bool {
		if call.Method == protocol.MethodWrite && !calls[call] {
			calls[call], held = true, true
		}
		return held
	}
	c.write(points, func(err error) { w.complain(err); ended = true })
	for w.until("an attempt", func() bool { return held }); !ended && len(calls) < 5; w.until("an answer", func() bool { return held || ended }) {
		beforeEach()
		held = false
	}
	return len(calls)
}

func TestNewMetersHoldUpNoWriteOfOthers(t *testing.T) {
	for name, c := range map[string]struct {
		sharesAMeter bool
		most         int
	}{"that are not in their batches": {false, 1}, "and one in their batches only once": {true, 2}} {
		t.Run(name, func(t *testing.T) {
			tellShaped(t, func(w *world) {
				rememberAll(w)
				w.shape.slowDisk = 0
			}, func(w *world) {
				w.holdDice(true)
				w.settled(pointsRange)
				steady, other, meters := w.newClient(), w.newClient(), 0
				w.complain(w.write(other, w.readingOf("1", "41")))
				w.complain(w.write(steady, w.readingOf("1", "42")))
				attempts := w.attemptsOf(steady, w.readingOf("1", "42"), func() {
					meters++
					points := w.readingOf("1", fmt.Sprint("new", meters))
					if c.sharesAMeter {
						points = append(points, point{keys.Series{Feeder: "1", Meter: "42", Channel: "v"}, points[0].time})
					}
					w.complain(w.write(other, points))
				})
				if attempts > c.most {
					w.failf("the write took %d attempts", attempts)
				}
			})
		})
	}
}
