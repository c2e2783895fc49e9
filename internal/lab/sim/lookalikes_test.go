package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
)

// In each of these stories, the nodes see just what they would in one where they owe service.

func TestACloneAtANewAddressReplacesNoStoppedOriginal(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		original := w.settled(pointsRange).witnesses[0]
		original.stop(true)
		return w.replacesItsOriginal(w.cloneOf([]*machine{original})[0])
	}))
}

func TestNodesThatWereDeclaredLostTakeNoWrite(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) (symptom error) {
		w.among(w.cutOffAndDeclareLost(cluster.Quorum, false), func() {
			if w.runUntil(30*time.Second, func() bool { return w.write(w.clients[0], w.spread()) == nil }) {
				symptom = errors.New("they have acknowledged a write that will only be set aside")
			}
		})
		return symptom
	}))
}

func TestClocksThatAreUnderAMinuteFastRemoveNothingEarly(t *testing.T) {
	inRealTime(t, usualClocks, func(w *world, a *admin) {
		w.complain(w.await(func(then func(error)) { a.retain(40*time.Second, then) }))
		at := w.writeNow()
		w.blackout()
		a.setClocks(45 * time.Second)
		w.startAll()
		w.runFor(15 * time.Second)
		r := w.settled(pointsRange)
		var symptom error
		w.until("the leader answers", func() bool {
			left, answered := r.leader.held(r, at)
			if answered && left < metersEach {
				symptom = fmt.Errorf("after 15 s of 40, %d of %d points are left", left, metersEach)
			}
			return answered
		})
		knownbug.Shows(t, symptom)
	})
}
