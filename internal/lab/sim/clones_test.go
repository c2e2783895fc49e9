package sim

import (
	"strings"
	"testing"
	"time"

	"meterline/internal/node"
)

// The manual's limits for a snapshot of a whole device, which no node can tell from its own disk, and the commands that lift them.

func TestACloneTakesThePlaceOfAStoppedOriginalUnlessItIsSeparated(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		original := r.witnesses[0]
		original.stop(true)
		clone := w.cloneOf([]*machine{original})[0]
		w.separate(clone)
		w.complain(w.replacesItsOriginal(clone))
		clone.stop(true)
		if clone.disk = original.disk.Clone(); w.replacesItsOriginal(clone) == nil {
			w.failf("the clone was kept out, so the manual's limit is out of date")
		}
	})
}

func TestARollbackBesideTwoForgottenNodesUndoesAWriteUnlessItIsDeclared(t *testing.T) {
	t.Parallel()
	t.Run("declared", func(t *testing.T) {
		script(t, func(w *world) {
			w.holdDice(true)
			r := w.settled(pointsRange)
			image := r.leader.disk.Clone()
			w.complain(node.Moved(image, true))
			w.restoreBesideTwoForgotten(r.leader, image, r.witnesses, r.keepers)
			if w.runUntil(20*time.Second, func() bool { return r.leader.serves(pointsRange) }) {
				w.failf("an old disk has made a majority with two forgotten nodes")
			}
		})
	})
	_ = symptomOf(t, calm, func(w *world) error {
		r := w.settled(pointsRange)
		wake := w.restoreBesideTwoForgotten(r.leader, r.leader.disk.Clone(), r.witnesses, r.keepers)
		defer func() {
			found := recover()
			if words, _ := found.(violation); !strings.HasPrefix(string(words), "a point is missing") {
				w.failf("want a missing point, as the manual warns; got %v", found)
			}
		}()
		w.wakeAcrossCut(r.leader, wake, r.witnesses, r.keepers)
		return nil
	})
}
