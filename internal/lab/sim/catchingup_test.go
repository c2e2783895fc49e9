package sim

import (
	"fmt"
	"testing"
	"time"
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

// The network lets the appends of one burst overtake each other, and each holds one entry.
func TestAKeeperCatchesUpOnAPathThatReorders(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		playSeed(t, seed, func(w *world) {
			calm(w)
			s := &w.shape
			s.zones, s.policy.RepairAfter = 0, time.Hour
			s.tuning.MessageBytes, s.tuning.MaxLogBytes, s.tuning.MaxUnsyncedBytes, s.tuning.MaxHeadBytes = 100, 1<<30, 1<<20, 1<<30
			w.found()
			w.holdDice(true)
			w.requireHealth()
			r := w.settled(pointsRange)
			w.weather.cut.part(r.keepers[:1], w.machines)
			for range 600 {
				w.complain(w.write(w.clients[0], w.spread()))
			}
			w.weather.cut, s.leastSync = links{}, 30*time.Millisecond
			end := func(m *machine) uint64 { return m.node.Log.Group(pointsRange).Last().Index }
			if missed := end(r.leader); !w.runUntil(failoverLimit, func() bool { return end(r.keepers[0]) >= missed }) {
				w.failf("after %v the keeper has %d of %d entries", failoverLimit, end(r.keepers[0]), missed)
			}
		})
	}
}
