package sim

import (
	"testing"
	"time"

	"meterline/internal/wire/protocol"
)

// adoptWithout stops some machines, and then sets a period by which an admin's clock that is so far ahead keeps the last 20 s.
func (a *admin) adoptWithout(ahead time.Duration, down ...*machine) {
	w := a.w
	w.runFor(25 * time.Second)
	for _, m := range down {
		m.stop(true)
	}
	w.runFor(5 * time.Second)
	now := w.timeOfDay(w.now) + int64(ahead)
	setting := protocol.Retention{Version: now, Until: now, Period: 20*time.Second + ahead}
	w.complain(w.finish(a.client, a.router.Erase(a.client, protocol.EraseRequest{Spans: allPoints.Spans, Retention: &setting}, queryPatience)))
}

func (w *world) requireLeftOn(keeper *machine, r *target, at int64, want int) {
	w.until("a keeper answers", func() bool {
		left, answered := keeper.held(r, at)
		if answered && left != want {
			w.failf("%d points are left, and not %d", left, want)
		}
		return answered
	})
}

func TestOneSlowClockHoldsUpNoNewRetentionWhileTwoNodesAreDown(t *testing.T) {
	for name, leaderIsDown := range map[string]bool{"the leader is slow": false, "the leader is down": true} {
		t.Run(name, func(t *testing.T) {
			inRealTime(t, usualClocks, func(w *world, a *admin) {
				w.holdDice(true)
				old, r := w.writeNow(), w.settled(pointsRange)
				slow, down := r.leader, r.witnesses
				if leaderIsDown {
					slow, down = r.keepers[0], []*machine{r.leader, r.witnesses[0]}
				}
				a.skews[slow] = -int64(2 * time.Minute)
				a.adoptWithout(0, down...)
				w.requireLeftOn(slow, r, old, 0)
			})
		})
	}
}

// A clock that has fallen silent may have been put right since.
func TestAClockThatWasLastHeardFastMakesNoThird(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.holdDice(true)
		recent, r := w.writeNow(), w.settled(pointsRange)
		for _, m := range append(r.witnesses, r.leader) {
			a.skews[m] = int64(time.Hour)
		}
		a.adoptWithout(time.Hour, r.witnesses[0])
		w.requireLeftOn(r.leader, r, recent, metersEach)
	})
}
