package sim

import (
	"testing"
	"time"

	"meterline/internal/cluster"
)

// In each of these stories, the nodes see just what they would in one where they owe service.
// So each shows an assumption of docs/reference/promises.md.

func TestACloneOfAStoppedNodePassesForItsMovedDisk(t *testing.T) {
	replacement := symptomOf(t, calm, func(w *world) error {
		original := w.settled(pointsRange).witnesses[0]
		original.stop(true)
		return w.replacesItsOriginal(w.cloneOf([]*machine{original})[0])
	})
	if replacement == nil {
		t.Error("it is kept out, as a disk that was put into another machine would be")
	}
}

func TestNodesThatWereDeclaredLostServeOnIfTheyAreOnlyCutOff(t *testing.T) {
	must(t, symptomOf(t, calm, func(w *world) (refusal error) {
		w.among(w.cutOffAndDeclareLost(cluster.Quorum, false), func() {
			w.runUntil(30*time.Second, func() bool {
				refusal = w.write(w.clients[0], w.spread())
				return refusal == nil
			})
		})
		return refusal
	}))
}

func TestClocksThatGainUnderAMinuteInABlackoutAreBelieved(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(40*time.Second, then) }))
		at := w.writeNow()
		w.blackout()
		a.setClocks(45 * time.Second)
		w.startAll()
		w.runFor(15 * time.Second)
		r := w.settled(pointsRange)
		w.until("the leader answers", func() bool {
			left, answered := r.leader.held(r, at)
			if answered && left > 0 {
				t.Errorf("%d points are left, as they would be after an outage of 45 s", left)
			}
			return answered
		})
	})
}
