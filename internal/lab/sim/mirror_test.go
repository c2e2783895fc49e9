package sim

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

var mirroringSeeds = &seedSet{RunMirroring, 24}

func TestMirroringSeeds(t *testing.T) {
	for seed := uint64(1); seed <= mirroringSeeds.count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := RunMirroring(seed, nil); err != nil {
				t.Fatalf("%v\nreplay: %s --mirror", err, ReplayCommand(seed, false))
			}
		})
	}
}

// catchUp pulls while nothing is being written, until the cluster answers. If it succeeds, the copy must equal an export.
func (m *mirror) catchUp() error {
	return m.do(func() (err error) {
		for err = m.pull(-1); errors.Is(err, route.ErrUnavailable) && !m.errand.done; {
			err = m.pull(-1)
		}
		if all := m.export(); err == nil && !maps.Equal(m.points, all) {
			m.violation = fmt.Errorf("the mirror's %d points are not the export's %d", len(m.points), len(all))
		}
		return err
	})
}

func (m *mirror) do(work func() error) error {
	var err error
	_ = m.w.await(func(then func(error)) {
		m.runErrand(25*time.Second, func(c settle.Cluster) { m.errand = c.(*errand); err = work() }, func() { then(nil) })
	})
	m.w.complain(m.violation)
	return err
}

func (m *mirror) requireRefused(why string) {
	if err := m.catchUp(); !errors.Is(err, query.ErrStaleCursor) || !says(err, why) {
		m.w.failf("the cursor should be refused, since %s; got %v", why, err)
	}
	m.points, m.cursor = map[point]float64{}, ""
}

func (w *world) caughtUpMirror() *mirror {
	m := w.newMirror()
	w.complain(w.write(w.clients[0], w.spread()))
	w.complain(m.catchUp())
	return m
}

func TestACursorOutlastsSplitsMovesAndBlackouts(t *testing.T) {
	script(t, func(w *world) {
		m := w.caughtUpMirror()
		w.underLoad(func() { w.runFor(3 * time.Second) }) // so that the changes are left only in snapshots
		r := w.settled(pointsRange)
		w.insist(pointsRange, "a split begins", (*target).split)
		right := w.rightOf(r)
		w.replace(right, w.settled(right).witnesses[0], w.spare(), true)
		w.complain(w.write(w.clients[0], w.spread()))
		w.blackout()
		w.heal()
		w.complain(m.catchUp())

		late := w.spread()[0]
		late.time = -int64(24 * time.Hour)
		w.complain(w.write(w.clients[0], []point{late}))
		if w.complain(m.catchUp()); len(m.given) != 1 {
			w.failf("one late reading brought %d points of %d", len(m.given), len(m.points))
		}
	})
}

func TestAMirrorLearnsThatAReadingHasLeftTheEmptyFeeder(t *testing.T) {
	script(t, func(w *world) {
		j, m := w.newJoiners(declared.IDsUndeclared), w.newMirror()
		for _, feeder := range []string{"", "20"} {
			j.insist("writing", func(c *client, then func(error)) { j.write(c, []point{j.point(feeder, 0, 1)}, then) })
			w.complain(m.catchUp())
		}
		if isIn(m.points, j.point("", 0, 1)) || !isIn(m.points, j.point("20", 0, 1)) {
			w.failf("the reading has not moved in the mirror")
		}
	})
}

// pullAround has something happen after a pull has had its first records, and before it reads any point.
func (m *mirror) pullAround(meanwhile func()) error {
	return m.pullSomeAround(-1, keys.PointSpace, meanwhile)
}

// pullSomeAround waits for the first read of some keys.
func (m *mirror) pullSomeAround(steps int, read keys.Span, meanwhile func()) error {
	w := m.w
	held, ended := false, false
	m.detains = func(call *route.Call) bool {
		if call.Method != protocol.MethodScan {
			return false
		}
		scan := routetest.Decode[protocol.ScanRequest](call.Request)
		points := scan.ChangesSince == 0 && read.Overlaps(scan.Selection.Span)
		held = held || points
		return points
	}
	var err error
	m.runErrand(time.Minute, func(c settle.Cluster) { m.errand = c.(*errand); err = m.pull(steps) }, func() { ended = true })
	w.until("the pull asks for points", func() bool { return held })
	meanwhile()
	m.detains = nil
	w.until("the pull ends", func() bool { return ended })
	return err
}

// newUnpinnedMirror copies only feeder 0, which has the first of a spread's points.
func (w *world) newUnpinnedMirror() *mirror {
	m := w.newMirror()
	m.of.All, m.of.Feeders = false, []plan.FeederSpan{{First: "0", Last: "0"}}
	return m
}

func TestAPullGivesNoBlurredDeleteAfterItsPoints(t *testing.T) {
	script(t, func(w *world) {
		m, points := w.newUnpinnedMirror(), w.spread()
		w.complain(m.catchUp())
		w.hireAdmin()
		w.complain(w.write(w.clients[0], points))
		absent := read.Request{From: keys.MinTime, To: keys.MaxTime}
		for i := range 250 { // more than a record holds, with ids so long
			absent.Spans = append(absent.Spans, keys.Meter(points[0].Feeder, fmt.Sprintf("x%0120d", i)))
		}
		err := m.pullAround(func() { w.complain(w.await(func(then func(error)) { w.admin.delete(absent, then) })) })
		if !isIn(m.points, points[0]) || !errors.Is(err, route.ErrUnavailable) {
			w.failf("the pull left %d points, and ended with %v", len(m.points), err)
		}
		w.complain(m.catchUp())
	})
}

func TestAPullLeavesNoOldValueOfACorrectionThatIsDeletedMeanwhile(t *testing.T) {
	script(t, func(w *world) {
		m, points := w.newUnpinnedMirror(), w.spread()
		w.hireAdmin()
		w.complain(w.write(w.clients[0], points))
		w.complain(m.catchUp())
		w.complain(w.write(w.clients[0], points))
		if w.complain(m.pullAround(w.deleteAll)); isIn(m.points, points[0]) {
			w.failf("the mirror has neither the correction nor the delete")
		}
	})
}

func TestAPullLacksNoReadingThatLeavesTheEmptyFeederMeanwhile(t *testing.T) {
	script(t, func(w *world) {
		j, m := w.newJoiners(declared.IDsUndeclared), w.caughtUpMirror()
		write := func(feeder string) {
			j.insist("writing", func(c *client, then func(error)) { j.write(c, []point{j.point(feeder, 0, 1)}, then) })
		}
		write("")
		if w.complain(m.pullAround(func() { write("20") })); isIn(m.points, j.point("20", 0, 1)) == isIn(m.points, j.point("", 0, 1)) {
			w.failf("the mirror lacks the reading, or has it twice")
		}
		if w.complain(m.catchUp()); !isIn(m.points, j.point("20", 0, 1)) || isIn(m.points, j.point("", 0, 1)) {
			w.failf("the next pull has not given the reading its feeder")
		}
	})
}

func TestAnExportThatIsResumedLearnsOfADelete(t *testing.T) {
	script(t, func(w *world) {
		m := w.newMirror()
		w.complain(w.write(w.clients[0], w.spread()))
		if w.complain(m.do(func() error { return m.pull(1) })); len(m.points) == 0 {
			w.failf("the story is stuck before the first points")
		}
		w.hireAdmin()
		w.deleteAll()
		w.complain(w.write(w.clients[0], w.spread()))
		w.complain(m.catchUp())
	})
}

func TestACursorFromBeforeARestoreIsRefused(t *testing.T) {
	script(t, func(w *world) {
		m := w.caughtUpMirror()
		w.restoreWhatIsThere(keys.MinTime, keys.MaxTime)
		m.requireRefused("a backup has since been restored")
		w.complain(m.catchUp())
	})
}

func TestACursorFromBeforeAnAcceptedLossIsRefused(t *testing.T) {
	script(t, func(w *world) {
		m := w.caughtUpMirror()
		w.emptyMajority()
		w.heal()
		m.requireRefused("a loss has since been accepted")
		w.ledger.writeOff()
		w.sayResent()
		w.complain(m.catchUp())
	})
}

func (w *world) imageAllDisks() (images []*vfs.Memory) {
	for _, m := range w.machines {
		images = append(images, m.disk.Clone())
	}
	return images
}

func (m *mirror) rollBackAllDisks(images []*vfs.Memory) {
	w := m.w
	w.blackout()
	w.lossAccepted = true
	w.ledger.writeOff()
	clear(w.commits)
	for i, machine := range w.machines {
		machine.disk = images[i]
	}
	w.heal()
	m.client = w.newClient()
	for at := range int64(50) { // which takes the log past the cursor's index again
		m.mustWrite(point{keys.Series{Feeder: "0", Meter: "m", Channel: loadChannel}, at})
	}
}

func (m *mirror) mustWrite(p point) {
	m.w.complain(m.do(func() error { return m.errand.Write(onePoint(p, 1), func(*write.Write) {}, passChecks) }))
}

func TestACursorFromBeforeARollbackOfAllDisksIsRefused(t *testing.T) {
	script(t, func(w *world) {
		w.blackout()
		images := w.imageAllDisks()
		w.heal()
		m := w.caughtUpMirror()
		m.rollBackAllDisks(images)
		m.requireRefused("taken back to an earlier time")
	})
}

// rollBackIntoPull has a pull give a point that came after its records, which the disks then lose.
func (m *mirror) rollBackIntoPull(steps, writes int) {
	w := m.w
	var images []*vfs.Memory
	points := w.spread()
	w.complain(w.write(w.clients[0], points))
	w.complain(m.pullSomeAround(steps, keys.NamedFeeders, func() {
		images = w.imageAllDisks()
		for range writes {
			w.complain(w.write(w.clients[0], points))
		}
	}))
	m.rollBackAllDisks(images)
}

func TestACursorIsRefusedAfterARollbackIntoItsPull(t *testing.T) {
	for name, pulls := range map[string]int{"a first pull": 0, "a later one": 1} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				m := w.newUnpinnedMirror()
				for range pulls {
					w.complain(m.catchUp())
				}
				m.rollBackIntoPull(-1, 2)
				m.requireRefused("taken back to an earlier time")
			})
		})
	}
}

func TestACopyKeepsNoPointOfOneEntryThatARollbackLoses(t *testing.T) {
	script(t, func(w *world) {
		m := w.newUnpinnedMirror()
		m.rollBackIntoPull(-1, 1)
		if err := m.catchUp(); !errors.Is(err, query.ErrStaleCursor) {
			w.complain(err)
		}
	})
}

func TestAPullThatIsResumedAfterARollbackKeepsNoLostPoint(t *testing.T) {
	script(t, func(w *world) {
		m, lost := w.newUnpinnedMirror(), point{keys.Series{Feeder: "0", Meter: "0", Channel: loadChannel}, 1}
		var images []*vfs.Memory
		w.complain(m.pullSomeAround(1, keys.NamedFeeders, func() {
			images = w.imageAllDisks()
			w.newMirror().mustWrite(lost)
		}))
		if !isIn(m.points, lost) {
			w.failf("the story is stuck before the point is given")
		}
		m.rollBackAllDisks(images)
		w.complain(m.catchUp())
	})
}

var changeBugs = []plantedBug{
	{
		name: "leave a widened box its old index", file: "cluster/changes/record.go", old: "b.Oldest, b.Newest, b.Index = hull.oldest, hull.newest, index",
		new: "if b.Oldest, b.Newest = hull.oldest, hull.newest; !BUG {\nb.Index = index\n}", seeds: mirroringSeeds,
	},
	{
		name: "blur deletes and send nothing again", file: "cluster/changes/record.go", old: "count > 1 && s.From < s.To",
		new: "!BUG && count > 1 && s.From < s.To", seeds: mirroringSeeds,
	},
	{
		name: "give a new range no record of changes", file: "node/replica/rangestate/apply.go", old: "s.Changes.Part(right.Descriptor.Span, 0)",
		new: "s.Changes.Part(right.Descriptor.Span, 0)\nif BUG {\nright.Changes = changes.New(0)\n}", story: "TestACursorOutlastsSplitsMovesAndBlackouts",
	},
	{
		name: "record no drop of a replaced copy", file: "node/replica/rangestate/erase.go", old: "s.Changes.Remove(s.Applied.Index, removed...)",
		new: "if !BUG || c.Action != Drop {\ns.Changes.Remove(s.Applied.Index, removed...)\n}", story: "TestAMirrorLearnsThatAReadingHasLeftTheEmptyFeeder",
	},
	{
		name: "resume an export as if it had given nothing", file: "caller/query/changes.go", old: "if old.Index == 0 {",
		new: "if !BUG && old.Index == 0 {", story: "TestAnExportThatIsResumedLearnsOfADelete",
	},
	{
		name: "give no deletion that a pull's scans have seen", file: "caller/query/changes.go", old: "if old.Index != 0 &&",
		new: "if !BUG && old.Index != 0 &&", story: "TestAPullLeavesNoOldValueOfACorrectionThatIsDeletedMeanwhile",
	},
	{
		name: "give a blurred deletion after the points", file: "caller/query/changes.go", old: "return r.Blurred",
		new: "return !BUG && r.Blurred", story: "TestAPullGivesNoBlurredDeleteAfterItsPoints",
	},
	{
		name: "take a cursor of another branch", file: "cluster/changes/cursor.go", old: "|| !r.leadsThrough(old)",
		new: "|| !BUG && !r.leadsThrough(old)", story: "TestACursorFromBeforeARollbackOfAllDisksIsRefused",
	},
}
