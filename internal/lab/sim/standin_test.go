package sim

import (
	"errors"
	"testing"
	"time"

	"meterline/internal/lab/knownbug"
	"meterline/internal/node"
	"meterline/internal/storage/vfs"
)

var membershipBugs = []plantedBug{
	{
		name: "answer for any silent seed", file: "node/joining.go", old: "return listed && ",
		new: "return (BUG || listed) && ", story: "TestAnEmptiedNodeFollowsNoCallerThatDoesNotKnowItsSeeds",
	},
	{
		name: "call a node cleared before it has found what split off", file: "node/housekeeping.go", old: "len(n.index.unseen) == 0 &&",
		new: "(BUG || len(n.index.unseen) == 0) &&", story: "TestANodeIsNotClearedWhileItsSearchForARightHalfIsHeldUp",
	},
	{
		name: "take no reserve on a full disk", file: "storage/wal/sync.go", old: "if vfs.Full(err) && s.wasFull {",
		new: "if !BUG && vfs.Full(err) && s.wasFull {", story: "TestQueriesGoOnAfterRestartsWhileDisksTakeNoByte",
	},
}

// emptyAmidSilence empties a machine that has seats, and stops two others. It reports whether that one joins, given some seeds.
func (w *world) emptyAmidSilence(seeds ...string) (joined bool) {
	w.holdDice(true)
	emptied := w.settled(pointsRange).leader
	if seeds == nil {
		for _, down := range w.settled(pointsRange).witnesses {
			down.stop(true)
			seeds = append(seeds, down.self.Addr)
		}
	}
	emptied.stop(true)
	emptied.disk, emptied.lost, emptied.seeds = vfs.NewMemory(), true, seeds
	emptied.start()
	w.runFor(20 * time.Second)
	return emptied.isMember()
}

func TestAnEmptiedNodeRejoinsThoughItsSeedsAreDown(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.shape.machines = 7 }, func(w *world) {
		if !w.emptyAmidSilence() {
			w.failf("it has not joined")
		}
	})
}

func TestAnEmptiedNodeFollowsNoCallerThatDoesNotKnowItsSeeds(t *testing.T) {
	script(t, func(w *world) {
		if w.emptyAmidSilence(w.addMachine().self.Addr, w.addMachine().self.Addr) {
			w.failf("it has joined a cluster that it never named")
		}
	})
}

// A drill has its original's addresses, in its ranges and in --join.
func TestAnEmptiedNodeFollowsNoSeparatedCopyThatKnowsItsSeeds(t *testing.T) {
	script(t, func(w *world) {
		w.blackout()
		for _, m := range w.machines {
			_, _, err := node.Separate(m.disk, "drill")
			w.complain(err)
		}
		startAll(w.machines)
		w.requireHealth()
		if w.emptyAmidSilence() {
			w.failf("it has joined the copy")
		}
	})
}

// The machine is meant to be the first of a new cluster, and the two that are down its next. All that it and its callers can see is as in
// TestAnEmptiedNodeRejoinsThoughItsSeedsAreDown, so a fix needs a word from the operator.
func TestANewClustersFirstNodeOnOldAddressesStaysOutOfTheOldOne(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, func(w *world) { calm(w); w.shape.machines = 7 }, func(w *world) error {
		if w.emptyAmidSilence() {
			return errors.New("it has joined the old cluster")
		}
		return nil
	}))
}
