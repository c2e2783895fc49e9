package sim

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/lab/knownbug"
	"meterline/internal/wire/protocol"
)

// Four clocks are right, but nobody remembers those of the two machines that have stopped.
func TestKnownBugOneSlowClockHoldsUpANewRetentionWhileTwoNodesAreDown(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.holdDice(true)
		old, r := w.writeNow(), w.settled(pointsRange)
		a.skews[r.leader] = -int64(2 * time.Minute)
		w.runFor(25 * time.Second)
		for _, m := range r.witnesses {
			m.stop(true)
		}
		w.runFor(5 * time.Second)
		now := w.timeOfDay(w.now)
		setting := protocol.Retention{Version: now, Until: now, Period: 20 * time.Second}
		w.complain(w.finish(a.client, a.router.Erase(a.client, protocol.EraseRequest{Spans: allPoints.Spans, Retention: &setting}, queryPatience)))
		var symptom error
		w.until("the leader answers", func() bool {
			left, answered := r.leader.held(r, old)
			if left > 0 {
				symptom = fmt.Errorf("%d points are left, 30 s into a period of 20", left)
			}
			return answered
		})
		knownbug.Shows(t, symptom)
	})
}
