package sim

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
)

func TestARangeServesWhileTheSeatsThatAreLeftCatchUp(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 12; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			must(t, serviceBesideLaggards(t, seed))
		})
	}
}

func serviceBesideLaggards(t *testing.T, seed uint64) (symptom error) {
	_, err := play(seed, nil, func(w *world) {
		calm(w)
		s := &w.shape
		s.zones, s.policy.RepairAfter = 0, time.Hour
		s.tuning.MessageBytes, s.tuning.MaxLogBytes, s.tuning.CheckpointBytes, s.tuning.CheckpointAge = 100, 1<<30, 1<<30, time.Hour
		// A checkpoint would let the witnesses skip most of what they have missed.
		s.tuning.MaxHeadBytes, s.log.SegmentBytes, s.log.RelogBytes = 1<<30, 1<<20, 1<<30
		w.found()
		w.holdDice(true)
		w.requireHealth()
		r := w.settled(pointsRange)
		w.weather.cut.part(r.witnesses, append(r.keepers, r.leader))
		for range 1700 {
			w.complain(w.write(w.clients[0], w.spread()))
		}
		w.weather.cut, s.leastSync = links{}, 300*time.Millisecond
		w.runFor(failoverLimit)
		for _, m := range r.keepers {
			m.stop(true)
		}
		w.runFor(failoverLimit)
		symptom = w.tryService("beside seats that lag")
	})
	if err != nil {
		t.Fatal(err)
	}
	return symptom
}

// The network lets the appends of one burst overtake each other.
func TestAKeeperCatchesUpOnAPathThatReorders(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		playSeed(t, seed, func(w *world) {
			r := w.leaveKeeperBehind(600)
			w.weather.cut, w.shape.leastSync = links{}, 30*time.Millisecond
			if missed := r.leader.lastEntry(pointsRange); !w.runUntil(failoverLimit, func() bool { return r.keepers[0].lastEntry(pointsRange) >= missed }) {
				w.failf("after %v the keeper has %d of %d entries", failoverLimit, r.keepers[0].lastEntry(pointsRange), missed)
			}
		})
	}
}

// The only keeper that is left needs far longer than a query's patience, and is always over a second behind.
func TestAQueryWaitsForAKeeperThatIsCatchingUp(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 2; seed++ {
		playSeed(t, seed, func(w *world) {
			r := w.leaveKeeperBehind(900)
			w.weather.cut, w.shape.leastSync = links{}, 400*time.Millisecond
			r.leader.stop(true)
			r.keepers[1].stop(true)
			before := r.keepers[0].lastEntry(pointsRange)
			w.until("it begins to catch up", func() bool { return r.keepers[0].lastEntry(pointsRange) > before })
			c := w.newClient()
			c.router = caller.New(route.Config{Seeds: []string{r.keepers[0].self.Addr}, Rand: w.fork()})
			w.complain(w.await(func(then func(error)) { c.query(everything, then) }))
		})
	}
}

// leaveKeeperBehind cuts the first keeper off, for so many writes. Each append holds one entry.
func (w *world) leaveKeeperBehind(writes int) *target {
	calm(w)
	s := &w.shape
	s.zones, s.policy.RepairAfter = 0, time.Hour
	s.tuning.MessageBytes, s.tuning.MaxLogBytes, s.tuning.MaxUnsyncedBytes, s.tuning.MaxHeadBytes = 100, 1<<30, 1<<20, 1<<30
	w.found()
	w.holdDice(true)
	w.requireHealth()
	r := w.settled(pointsRange)
	w.weather.cut.part(r.keepers[:1], w.machines)
	for range writes {
		w.complain(w.write(w.clients[0], w.spread()))
	}
	return r
}

func (m *machine) lastEntry(id cluster.RangeID) uint64 { return m.node.Log.Group(id).Last().Index }
