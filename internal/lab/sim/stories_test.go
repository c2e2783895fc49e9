package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/batch"
	"meterline/internal/cluster"
	"meterline/internal/keys"
	"meterline/internal/route"
	"meterline/internal/vfs"
)

// tell runs a story on a calm, loaded cluster of seven, under several seeds.
func tell(t *testing.T, story func(*world)) {
	t.Helper()
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var trace strings.Builder
			_, err := play(seed, &trace, func(w *world) {
				w.shape.machines, w.shape.zones, w.shape.tuning.MaxLogBytes = 7, 0, 1<<20
				w.shape.policy.RepairAfter, w.shape.tuning.RetryWriters = time.Hour, 100
				w.found()
				w.underLoad(func() { w.runFor(2 * time.Second) })
				w.requireHealth()
				story(w)
			})
			if err != nil {
				lines := strings.Split(trace.String(), "\n")
				t.Fatalf("%v\n%s", err, strings.Join(lines[max(0, len(lines)-1000):], "\n"))
			}
		})
	}
}

// seatsOfLastRange returns the machines of the rightmost range, keepers first.
func (w *world) seatsOfLastRange() (keepers, witnesses []*machine) {
	var last cluster.Route
	w.runUntil(time.Minute, func() bool {
		routes := w.newestRoutes()
		last = routes[len(routes)-1]
		return !last.Moving() && len(last.Former) == 0
	})
	for _, seat := range last.Seats {
		if m := w.byAddr[seat.Node.Addr]; seat.Keeper {
			keepers = append(keepers, m)
		} else {
			witnesses = append(witnesses, m)
		}
	}
	return keepers, witnesses
}

func (w *world) requireRefusal(words string) {
	request := route.Request{From: keys.MinTime, To: keys.MaxTime, Spans: []keys.Span{keys.Space(keys.SpacePoints)}}
	err := w.await(func(then func(error)) { w.newClient().query(request, then) })
	if !says(err, words) {
		w.failf("the query should fail and say %q, but gave: %v", words, err)
	}
}

// rebuildDirectory does what `node forget --accept-loss` does once the ranges are back.
func (w *world) rebuildDirectory() {
	c := w.newClient()
	var entries batch.Builder
	for _, e := range w.ledger.ordered {
		entries.Add(keys.AppendDirectoryEntry(nil, e.Key()), 0, 0)
	}
	write := c.router.Write(c, &entries, writeTimeout)
	w.complain(w.await(func(then func(error)) { c.run(write, writeTimeout, func() {}, func() { then(write.Err()) }) }))
}

func (w *world) blackout() {
	for _, m := range w.running() {
		m.stop(true)
	}
}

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
		w.ledger.writeOff()
		for _, m := range keepers[:3] {
			w.destroy(m)
			w.forget(m, true)
		}
		w.heal()
		w.rebuildDirectory()
		w.requireService("after accepting the loss")
	})
}

func TestHistorySurvivesTheLossOfAMajorityIfOneKeeperDoes(t *testing.T) {
	tell(t, func(w *world) {
		w.runFor(3 * time.Second)
		keepers, witnesses := w.seatsOfLastRange()
		w.lossAccepted = true
		lost := slices.Concat(keepers[:1], witnesses)[:3]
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
		w.rebuildDirectory()
		w.requireService("after accepting the loss")
	})
}

// A machine that falls silent for a moment must not set its partners' idle ranges talking.
func TestALivenessBlipWakesNoSleepingRange(t *testing.T) {
	tell(t, func(w *world) {
		w.runFor(30 * time.Second)
		before := map[cluster.RangeID]cluster.Route{}
		m := pick(w, w.running()...)
		for _, route := range w.newestRoutes() {
			held, _ := m.node.Seats.Held(route.ID)
			if !held.Leading {
				before[route.ID] = route
			}
		}
		terms := func() (sum uint64) {
			for _, other := range w.running() {
				for id := range before {
					if log := other.node.Log.Lookup(id); log != nil {
						sum += log.HardState().Term + log.Last().Index
					}
				}
			}
			return sum
		}
		was := terms()
		m.paused = true
		w.runFor(2 * time.Second)
		m.resume()
		w.runFor(300 * time.Millisecond)
		if now := terms(); len(before) > 0 && now != was {
			w.failf("ranges that %s did not lead held elections or wrote entries", m)
		}
	})
}
