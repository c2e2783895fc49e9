package sim

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// The halves of a split have the same seats and the same leader, and one heir to them all would be swamped.
func TestTheLeadsOfAMachineThatGoesFallToSeveral(t *testing.T) {
	for name, goes := range map[string]func(*world, *machine){
		"stopped": func(_ *world, m *machine) { m.now(func() { m.node.Seats.BeginStop(m.clock()) }) },
		"killed": func(w *world, m *machine) {
			m.stop(false)
			for _, other := range w.running() { // its connections are reset, so all know at once
				other.now(func() { other.node.Down(other.clock(), m.self.Addr) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				w.holdDice(true)
				ranges := []cluster.RangeID{pointsRange}
				for feeder := range 24 {
					ranges = append(ranges, w.splitAt(ranges[feeder], keys.Feeders(fmt.Sprint(feeder+1), "").Start))
				}
				r := w.settled(ranges[24])
				goes(w, r.leader)
				w.rouse()
				w.runFor(5 * time.Second)
				leads := map[*machine]int{}
				for _, id := range ranges {
					leads[w.aimAt(id).leader]++
				}
				if min(leads[r.keepers[0]], leads[r.keepers[1]]) < 4 {
					w.failf("the leads fell thus: %v", leads)
				}
			})
		})
	}
}

// With hundreds of ranges, that many flushes would keep the other machines from their work.
func TestANodeShortOfSpaceHasNoCheckpointMadeForEachWrite(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.tuning.CheckpointBytes, w.shape.tuning.CheckpointAge = 64<<20, time.Hour
	}, func(w *world) {
		r := w.settled(pointsRange)
		r.witnesses[0].runShortOfSpace()
		bases := map[cluster.Position]bool{}
		w.underLoad(func() {
			w.runUntil(10*time.Second, func() bool { bases[r.leader.node.Log.Group(r.ID).Base()] = true; return false })
		})
		if len(bases) > 2 {
			w.failf("the log was trimmed %d times", len(bases)-1)
		}
	})
}
