package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var offerBugs = []plantedBug{
	{
		name: "delete a returning machine's files unoffered", file: "node/replica/offers.go", old: "if !s.isKeeper() || s.state.Replaces",
		new: "if BUG || !s.isKeeper() || s.state.Replaces", story: "TestAMachineThatWasReplacedCopiesOnlyWhatItMissed",
	},
	{
		name: "seat files that have missed a delete", file: "node/replica/offers.go", old: "|| m.Position.Index < s.state.Erased.Deleted",
		new: "|| !BUG && m.Position.Index < s.state.Erased.Deleted", story: "TestFilesThatHaveMissedADeleteAreNotWaitedFor",
	},
}

func offering(w *world) {
	calm(w)
	w.shape.policy.RepairAfter, w.shape.tuning.LeastOffer = 3*time.Second, 1
}

// replaceAKeeper stops one, and returns once a spare has its seat. The spare then has the history too, unless copies are blocked.
func (w *world) replaceAKeeper(copying bool) (away *machine) {
	w.spare()
	w.holdDice(true)
	w.runFor(5 * time.Second)
	away = w.settled(pointsRange).keepers[0]
	if away.stop(true); !copying {
		w.weather.intercept = blockCopies
	}
	w.underLoad(func() {
		w.until("it is replaced", func() bool {
			r := w.aimAt(pointsRange)
			return r != nil && r.seatOf(away) == 0
		})
		w.runFor(3 * time.Second)
	})
	return away
}

func (m *machine) keeps(id cluster.RangeID) bool {
	held, _ := m.node.Seats.Held(id)
	return held.Keeping && !held.Recovering && !held.Copying
}

func TestAMachineThatWasReplacedCopiesOnlyWhatItMissed(t *testing.T) {
	t.Parallel()
	for name, copied := range map[string]bool{"once it has a successor": true, "while its successor copies": false} {
		t.Run(name, func(t *testing.T) {
			tellShaped(t, offering, func(w *world) {
				away := w.replaceAKeeper(copied)
				away.start()
				had := away.node.Stores.Store(pointsRange).Status().Flushed
				w.weather.intercept = func(_ *machine, x *exchange) bool {
					var request protocol.CopyRequest
					if _, err := request.UnmarshalMsg(x.request); x.copier == away && err == nil && !request.Hole.Span.Start.Less(allPoints.Spans[0].Start) && request.Hole.Since < had {
						w.failf("it has the history through %d, and copies it from %d", had, request.Hole.Since)
					}
					return x.copier != nil && x.copier != away && !copied
				}
				if !w.runUntil(15*time.Second, func() bool { return away.keeps(pointsRange) }) {
					w.failf("it does not get its range back")
				}
				w.weather.intercept = nil
				w.requireHealth()
				w.readOften()
			})
		})
	}
}

func TestFilesThatHaveMissedADeleteAreNotWaitedFor(t *testing.T) {
	tellShaped(t, offering, func(w *world) {
		w.hireAdmin()
		away := w.replaceAKeeper(true)
		w.complain(w.await(func(then func(error)) {
			w.admin.delete(read.Request{Spans: keys.Spans{keys.Feeders("3", "3")}, From: keys.MinTime, To: keys.MaxTime}, then)
		}))
		away.start()
		away.unlucky = true
		if !w.runUntil(15*time.Second, func() bool { return away.node.Stores.Store(pointsRange) == nil }) {
			w.failf("its files stay")
		}
		w.readOften()
	})
}
