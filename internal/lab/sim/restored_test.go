package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/storage/vfs"
)

func (w *world) isCopy(m *machine) bool {
	copied, err := node.IsCopy(m.disk)
	w.complain(err)
	return copied
}

// requireWaitFor fails unless the range of points stays down, and status has the given advice.
func (w *world) requireWaitFor(advice string) {
	if w.runUntil(15*time.Second, func() bool {
		return slices.ContainsFunc(w.running(), func(m *machine) bool { return m.serves(pointsRange) })
	}) {
		w.failf("the range goes on without %q", advice)
	}
	for _, m := range w.running() {
		if said := m.says(); !strings.Contains(said, advice) {
			w.failf("%s says %q", m, said)
		}
	}
}

// A folder that has been cleared must stop counting as lost, or the second two would be too many.
func TestTwoRestoredFoldersAtATimeNeedNoOperator(t *testing.T) {
	tell(t, func(w *world) {
		for pair := range slices.Chunk(w.machines, maxLostDisks) {
			var backups []*vfs.Memory
			for _, m := range pair {
				backups = append(backups, m.disk.Copy())
			}
			if w.underLoad(func() { w.runFor(time.Second) }); w.chance(0.5) {
				w.blackout()
			}
			for i, m := range pair {
				m.stop(true)
				m.restore(backups[i])
			}
			startAll(w.machines)
			w.underLoad(func() { w.until("the copies are cleared", func() bool { return !slices.ContainsFunc(pair, w.isCopy) }) })
			w.requireHealth()
			w.requireService("after a restore")
		}
	})
}

func TestASeatThatWasClearedInACopyStaysSoAfterARestart(t *testing.T) {
	script(t, func(w *world) {
		for _, m := range w.machines {
			m.stop(true)
			m.disk = m.disk.Copy()
			m.start()
			m.stamped = true // as if it had a seat in a range that stays down
			w.requireHealth()
			w.until("it has synced", m.synced)
		}
		if w.blackout(); !w.isCopy(w.machines[0]) {
			w.failf("the story has let a folder be stamped")
		}
		startAll(w.machines)
		w.requireHealth()
		w.requireService("after a blackout")
	})
}

func TestThreeCopiedFoldersWaitUntilOneIsSaidToHaveMoved(t *testing.T) {
	script(t, func(w *world) {
		w.blackout()
		for _, m := range w.machines[:3] {
			m.disk = m.disk.Copy()
		}
		startAll(w.machines)
		w.requireWaitFor("meterline node moved")
		moved := pick(w, w.machines[:3]...)
		moved.stop(false)
		w.complain(node.Moved(moved.disk, false))
		moved.start()
		w.requireHealth()
		w.requireService("after a move")
	})
}

func TestARestoredFolderBesideTwoForgottenNodesGoesOnOnlyWithAMark(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		old, backup := r.leader, r.leader.disk.Copy()
		w.weather.cut.part(r.witnesses, w.machines)
		w.writeOn(append(r.keepers, old))
		w.blackout()
		w.weather.cut, w.lossAccepted = links{}, true
		old.restore(backup)
		for _, m := range r.keepers {
			w.destroy(m)
		}
		startAll(w.machines)
		forget := func(acceptLoss bool) {
			w.runFor(2 * time.Second)
			for _, m := range r.keepers {
				w.forgetOnce(m, acceptLoss)
			}
		}
		forget(true)
		w.requireWaitFor("meterline node moved --old")

		w.blackout()
		w.complain(node.Moved(old.disk, true))
		startAll(w.machines)
		forget(false)
		w.requireWaitFor("--accept-loss")
		forget(true)
		w.until("the range goes on", func() bool { return old.serves(pointsRange) })
		if held, _ := old.node.Seats.Held(pointsRange); !held.Stats.Partial {
			w.failf("the loss is not marked")
		}
	})
}
