package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

var sightingBugs = []plantedBug{
	{
		name: "keep sightings in memory only", file: "node/sightings.go", old: "if !n.unstored ||",
		new: "if BUG || !n.unstored ||", story: "TestAPartnerInAnotherRangeExposesARollback",
	},
	{
		name: "let an exposed disk vouch for its seats", file: "node/replica/odometer.go", old: "if s.clearedAt != 0 ||",
		new: "if BUG || s.clearedAt != 0 ||", story: "TestAPartnerInAnotherRangeExposesARollback",
	},
	{
		name: "show a reading before it is synced", file: "node/replica/odometer.go", old: "if o.ticket <= synced {",
		new: "if BUG || o.ticket <= synced {", story: "TestABlackoutMakesNoDiskOld",
	},
	{
		name: "let an exposed clone catch up", file: "node/sightings.go", old: "case n.untried && n.OwnsFolder()",
		new: "case !BUG && n.untried && n.OwnsFolder()", story: "TestClonesOfNodesThatRanOnLeadNobodyToTheirCluster",
	},
}

// sightedWithin is how long it takes until a node's partners have stored its latest reading.
const sightedWithin = 2500 * time.Millisecond

func scriptWithSightings(t *testing.T, story func(*world)) {
	t.Helper()
	tellShaped(t, func(w *world) { calm(w); w.hidesRollbacks = false }, story)
}

func (m *machine) isOld() bool { return m.node.Roster(&protocol.RosterRequest{Disk: true}).Disk.Old }

// The write is on the old disk and the two that are gone. The range's other two seats have not seen that disk since its snapshot.
func TestAPartnerInAnotherRangeExposesARollback(t *testing.T) {
	scriptWithSightings(t, func(w *world) {
		stranger := w.spare()
		w.holdDice(true)
		r := w.settled(pointsRange)
		old := r.leader
		w.replace(cluster.RootRange, r.witnesses[0], stranger, false)
		w.settled(cluster.RootRange)
		w.weather.cut.part(r.witnesses, w.machines)
		w.runFor(time.Second)
		snapshot := old.disk.Clone()
		w.writeOn(append(r.keepers, old))
		w.runFor(sightedWithin)
		w.blackout()
		w.weather.cut, w.lossAccepted = links{}, true
		old.restore(snapshot)
		w.destroyAll(r.keepers...)
		for range w.rand.IntN(3) { // starts by itself bring it no nearer
			old.start()
			w.runFor(2 * time.Second)
			old.stop(true)
		}
		startAll(w.machines)
		w.runFor(2 * time.Second)
		if w.chance(0.5) {
			w.blackout()
			startAll(w.machines)
			w.runFor(2 * time.Second)
		}
		for _, m := range r.keepers {
			w.forgetOnce(m, false)
		}
		if w.runUntil(15*time.Second, func() bool { return old.serves(pointsRange) || r.witnesses[1].serves(pointsRange) }) {
			w.failf("an old disk has made a majority with two forgotten nodes")
		}
		for _, m := range r.keepers {
			w.forgetOnce(m, true)
		}
		w.until("the range goes on", func() bool { return old.serves(pointsRange) })
		if held, _ := old.node.Seats.Held(pointsRange); !held.Stats.Partial {
			w.failf("the loss is not marked")
		}
	})
}

func TestAnExposedDiskBesideOneForgottenNodeNeedsNoMore(t *testing.T) {
	scriptWithSightings(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		snapshot := r.leader.disk.Clone()
		w.underLoad(func() { w.runFor(sightedWithin) })
		w.blackout()
		r.leader.restore(snapshot)
		w.destroyAll(r.keepers[0])
		startAll(w.machines)
		w.until("the disk is exposed", r.leader.isOld)
		w.forgetOnce(r.keepers[0], false)
		w.until("it has caught up", func() bool { return !r.leader.isOld() })
		w.runFor(failoverLimit)
		w.requireService("beside an old disk")
	})
}

// The partners have forgotten a node that had left, so only the machine that was away has a reading of its earlier disk.
func TestANewDiskReadsHigherThanOneThatItsPartnersHaveForgotten(t *testing.T) {
	scriptWithSightings(t, func(w *world) {
		spare := w.spare()
		w.holdDice(true)
		renewed := w.settled(pointsRange).witnesses[0]
		w.underLoad(func() { w.runFor(2 * sightedWithin) })
		for _, id := range []cluster.RangeID{cluster.RootRange, pointsRange} {
			w.replace(id, renewed, spare, false)
			w.settled(id)
		}
		earlier := renewed.node.Seats.Odometer()
		renewed.stop(true)
		w.runFor(time.Minute)
		w.underLoad(func() { w.runFor(sightedWithin) })
		renewed.disk = vfs.NewMemory()
		renewed.start()
		w.runFor(5 * time.Second)
		w.replace(pointsRange, spare, renewed, false)
		if w.settled(pointsRange); renewed.node.Seats.Lacks(earlier) {
			w.failf("the new disk reads %d, and a sighting of the earlier one at %d would write it off", renewed.node.Seats.Odometer(), earlier)
		}
	})
}

func TestABlackoutMakesNoDiskOld(t *testing.T) {
	scriptWithSightings(t, func(w *world) {
		stalled := w.settled(pointsRange).keepers[0]
		w.underLoad(func() {
			stalled.stalledUntil = w.now + time.Hour
			w.runFor(sightedWithin)
			w.blackout()
		})
		stalled.stalledUntil = 0
		startAll(w.machines[:4]) // so that no seat is cleared
		if w.runFor(2 * time.Second); slices.ContainsFunc(w.running(), (*machine).isOld) {
			w.failf("a sound disk counts as old")
		}
	})
}

// clonesOfStopped stops two nodes, and returns clones of their devices from some seconds before.
func (w *world) clonesOfStopped() []*machine {
	clones := w.cloneOf(w.machines[3:])
	w.underLoad(func() { w.runFor(sightedWithin) })
	for _, m := range w.machines[3:] {
		m.stop(false)
	}
	w.weather.cut = links{}
	return clones
}

func TestClonesOfNodesThatRanOnLeadNobodyToTheirCluster(t *testing.T) {
	scriptWithSightings(t, func(w *world) {
		clones := w.clonesOfStopped()
		for range 2 { // a restart changes nothing
			for i, m := range clones {
				m.vanish()
				m.start()
				if w.runUntil(w.upTo(5*time.Second)+time.Second, m.node.Ready) {
					w.failf("the clone of %s takes clients", m)
				}
				w.requireNoWayFrom(clones[:i+1])
			}
			w.runFor(10 * time.Second)
			w.requireNoWayFrom(clones)
		}
		if said := clones[0].says(); !strings.Contains(said, "--join") || !strings.Contains(said, "node separate") {
			w.failf("the clone says %q", said)
		}
		startAll(w.machines)
		w.requireUntouchedBy(clones)
	})
}

func TestARestoredSnapshotAtANewAddressNeedsOnlyALiveNodeInJoin(t *testing.T) {
	t.Parallel()
	restore := func(w *world, seed *machine, blackout bool) {
		w.holdDice(true)
		restored := w.machines[4]
		snapshot := restored.disk.Clone()
		w.underLoad(func() { w.runFor(sightedWithin) })
		if restored.stop(true); blackout {
			w.blackout()
			w.changeAddress(w.machines[:4]...)
		}
		w.changeAddress(restored)
		restored.restore(snapshot)
		for _, m := range w.machines {
			m.seeds = []string{seed.self.Addr}
		}
		startAll(w.machines)
		w.requireHealth()
		w.requireService("after a restore")
	}
	t.Run("a partner", func(t *testing.T) { scriptWithSightings(t, func(w *world) { restore(w, w.machines[0], false) }) })
	t.Run("a spare", func(t *testing.T) { scriptWithSightings(t, func(w *world) { restore(w, w.spare(), false) }) })
	t.Run("as all move", func(t *testing.T) { scriptWithSightings(t, func(w *world) { restore(w, w.machines[0], true) }) })
}

func TestSeparatedFoldersOfDifferentMomentsExposeNoneOfEachOther(t *testing.T) {
	scriptWithSightings(t, func(w *world) {
		var images []*vfs.Memory
		for _, m := range w.machines {
			images = append(images, m.disk.Copy())
			w.underLoad(func() { w.runFor(sightedWithin) })
		}
		drill := w.copyOf(w.machines)
		for i, m := range drill {
			m.disk = images[i]
			_, _, err := node.Separate(m.disk, "drill")
			w.complain(err)
		}
		startAll(drill)
		w.until("the drill runs", func() bool { return drill[0].serves(pointsRange) })
	})
}
