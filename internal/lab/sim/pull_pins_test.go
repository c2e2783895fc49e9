package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/node/pins"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

func (w *world) restartEachCleanly() {
	for _, m := range w.machines {
		w.terminateInTurn(m)
		m.start()
		w.until("it is cleared", m.node.Cleared)
	}
}

func (m *mirror) requireAll(points []point) {
	for _, p := range points {
		if !isIn(m.points, p) {
			m.w.failf("the mirror lacks %v", p)
		}
	}
}

func TestAPullOutlastsARollingRestart(t *testing.T) {
	script(t, func(w *world) {
		w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		m, points := w.newMirror(), w.spread()
		w.complain(w.write(w.newClient(), points))
		w.complain(m.pullAround(func() {
			w.restartEachCleanly()
			w.complain(w.write(w.newClient(), w.spread()))
		}))
		m.requireAll(points)
		w.complain(m.catchUp())
		w.requireNoPins()
	})
}

// beginPull is begin for a pull with no cursor.
func (e *export) beginPull() *export {
	of := plan.Select{All: true, Channels: []string{new(joiners).point("", 0, 0).Channel}, To: keys.MaxTime}
	e.runErrand(time.Hour, func(c settle.Cluster) {
		e.errand = c.(*errand)
		pull := query.Changes(context.Background(), e.analyst, of, "")
		for pull.Next() {
			eachPoint(pull.Columns(), func(p point, value float64) { e.readings = append(e.readings, reading{p, value}) })
			for e.rows++; e.rows >= e.allow && !e.errand.done; e.rest(50 * time.Millisecond) {
				e.begun = true
			}
		}
		e.err = pull.Err()
	}, func() { e.ended = true })
	return e
}

func TestASlowPullOutlastsTheMovesOfAllItsKeepers(t *testing.T) {
	const limit = 20 * time.Second
	tellPinned(t, pins.Limits{Queries: 9, SnapshotBytes: 1 << 20, Erasure: limit}, func(w *world, s *pinnedStage) {
		w.runFor(3 * time.Second) // for the flush
		e, r := s.newExport(1), s.last()
		e.detains = func(call *route.Call) bool { // or the last range would be read ahead
			if call.Method != protocol.MethodScan {
				return false
			}
			scan := routetest.Decode[protocol.ScanRequest](call.Request)
			return scan.ChangesSince == 0 && scan.Selection.Span.Contains(s.far.key())
		}
		e.beginPull().awaitPause()
		for _, keeper := range append(r.keepers, r.leader) {
			w.replace(r.ID, s.last().witnesses[0], w.spare(), true)
			w.insist(r.ID, "a keeper has become a witness", func(t *target) bool {
				seat, _ := t.SeatOn(keeper.self.Name)
				t.order(func(led *replica.LedRange) bool {
					return led.SetKeeper(seat.ID, false)
				})
				return !seat.Keeper && len(t.Former) == 0
			})
		}
		w.runFor(2 * limit)
		e.require(s.point("", 8, 0), s.far)
		w.requireNoPins()
	})
}

func TestAPullThatHasLostItsPinsGivesTheDeleteOfACorrectedPoint(t *testing.T) {
	script(t, func(w *world) {
		m, lone := w.newMirror(), w.spread()[:1]
		lone[0].Meter = "lone"
		w.hireAdmin()
		w.complain(w.write(w.clients[0], lone))
		w.complain(m.catchUp())
		w.complain(w.write(w.clients[0], lone))
		w.complain(m.pullAround(func() {
			w.restartEachCleanly()
			meter := read.Request{Spans: []keys.Span{keys.Meter(lone[0].Feeder, lone[0].Meter)}, From: keys.MinTime, To: keys.MaxTime}
			w.complain(w.await(func(then func(error)) { w.admin.delete(meter, then) }))
		}))
		if isIn(m.points, lone[0]) {
			w.failf("the mirror has neither the correction nor the delete")
		}
	})
}

func TestAPullThatHasLostItsPinsBearsADeleteBesideAWrite(t *testing.T) {
	script(t, func(w *world) {
		m, points, lone := w.newMirror(), w.spread(), w.spread()[:1]
		lone[0].Meter = "lone"
		w.hireAdmin()
		w.complain(w.write(w.clients[0], points))
		w.complain(w.write(w.clients[0], lone))
		w.complain(m.pullAround(func() {
			w.restartEachCleanly()
			meter := read.Request{Spans: []keys.Span{keys.Meter(lone[0].Feeder, lone[0].Meter)}, From: keys.MinTime, To: keys.MaxTime}
			w.complain(w.await(func(then func(error)) { w.admin.delete(meter, then) }))
			w.complain(w.write(w.clients[0], w.spread()))
		}))
		m.requireAll(points)
		w.complain(m.catchUp())
		if isIn(m.points, lone[0]) {
			w.failf("the mirror keeps the deleted meter")
		}
	})
}

func TestAPullThatHasLostItsPinsFailsIfAReadingHasMoved(t *testing.T) {
	script(t, func(w *world) {
		j, m := w.newJoiners(declared.IDsUndeclared), w.caughtUpMirror()
		write := func(feeder string) {
			j.insist("writing", func(c *client, then func(error)) { j.write(c, []point{j.point(feeder, 0, 1)}, then) })
		}
		write("")
		if err := m.pullAround(func() { w.restartEachCleanly(); write("20") }); !errors.Is(err, route.ErrUnavailable) || !says(err, "had lost its pins") {
			w.failf("the pull ends with %v", err)
		}
		w.complain(m.catchUp())
	})
}

// A pull is no snapshot, so it may meet a reading before its correction on one feeder, and after it on another.
func TestTheNextPullMendsAReadingThatOneWithoutPinsGaveWithTwoValues(t *testing.T) {
	script(t, func(w *world) {
		second := keys.Feeders("30", "30")
		w.splitAt(pointsRange, second.Start)
		j, m := w.newJoiners(declared.IDsUnique), w.newMirror()
		j.declare(1, declared.IDsUnique)
		old, refiled := j.point("20", 0, 1), j.point("30", 0, 1)
		write := func(p point, value float64) {
			j.mustWriteBatch(func(points *batch.Builder) { points.Add([]byte(p.Key()), p.time, value) })
		}
		write(old, 1)
		write(refiled, 1)
		w.complain(m.pullSomeAround(-1, second, func() {
			w.until("the first feeder is given", func() bool { return isIn(m.points, old) })
			w.restartEachCleanly()
			write(refiled, 2)
		}))
		if m.points[old] != 1 || m.points[refiled] != 2 {
			w.failf("the story is stuck before a pull gives two values: %v", m.points)
		}
		if w.complain(m.catchUp()); m.points[old] != 2 || m.points[refiled] != 2 {
			w.failf("the mirror keeps an old value: %v", m.points)
		}
	})
}

var pullPinBugs = []plantedBug{
	{
		name: "fail a pull that loses its pins", file: "caller/query/pullpins.go", old: "Forgoable = true",
		new: "Forgoable = !BUG", story: "TestASlowPullOutlastsTheMovesOfAllItsKeepers",
	},
	{
		name: "ask no second time in a pull that has lost its pins", file: "caller/query/pullpins.go", old: `p.run.pins.Forgone() == ""`,
		new: `(BUG || p.run.pins.Forgone() == "")`, story: "TestAPullThatHasLostItsPinsGivesTheDeleteOfACorrectedPoint",
	},
	{
		name: "check no pull that has lost its pins", file: "caller/query/changes.go", old: `case p.run.pins.Forgone() != "":`,
		new: `case !BUG && p.run.pins.Forgone() != "":`, story: "TestAPullThatHasLostItsPinsFailsIfAReadingHasMoved",
	},
}
