package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster"
	"meterline/internal/node/pins"
	"meterline/internal/node/replica"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

var pinnedStride = flag.Int("pinned-stride", 7, "one in how many moments of each pinned plan has a move")

func pinStep(call *route.Call) protocol.PinStep {
	if call.Method != protocol.MethodPin {
		return 0
	}
	return routetest.Decode[protocol.PinRequest](call.Request).Step
}

func (w *world) pinned() (ranges int) {
	for _, m := range w.running() {
		ranges += m.node.Pins.Count()
	}
	return ranges
}

func (w *world) requireNoPins() {
	if w.runFor(time.Second); w.pinned() > 0 {
		w.failf("%d pins outlast their queries", w.pinned())
	}
}

func TestEveryPinnedPlanHasItsReadingsOnceWithAMoveBeforeAnyCall(t *testing.T) {
	tellRefiling(t, refilings, func(j *joiners, r refiling) {
		r.interruptEveryPlan(j, &analyst{w: j.w, client: j.w.newClient(), holdsNothing: true}, *pinnedStride)
		j.w.requireNoPins()
	})
}

// export is a long answer of the joiners' readings, from pins. Its reader takes so many rows and then waits for the story.
type export struct {
	*analyst
	readings     []reading
	rows, allow  int
	err          error
	explanation  query.Explanation
	begun, ended bool
}

func (j *joiners) newExport(allow int) *export {
	return &export{analyst: &analyst{w: j.w, client: j.w.newClient(), holdsNothing: true}, allow: allow}
}

func (e *export) begin() *export {
	p := &plan.Plan{Select: plan.Select{All: true, Channels: []string{new(joiners).point("", 0, 0).Channel}, To: keys.MaxTime}}
	e.runErrand(time.Hour, func(c settle.Cluster) {
		e.errand = c.(*errand)
		answer := query.Run(context.Background(), e.analyst, p)
		for answer.Next() {
			eachPoint(answer.Columns(), func(p point, value float64) { e.readings = append(e.readings, reading{p, value}) })
			for e.rows++; e.rows >= e.allow && !e.errand.done; e.rest(50 * time.Millisecond) {
				e.begun = true
			}
		}
		e.err, e.explanation = answer.Err(), answer.Explain()
	}, func() { e.ended = true })
	return e
}

func (e *export) awaitPause() *export {
	e.w.until("the export has begun", func() bool { return e.begun || e.ended })
	e.w.complain(e.err)
	return e
}

func (e *export) finish() error {
	e.allow, e.detains = math.MaxInt, nil
	e.w.until("the export has ended", func() bool { return e.ended })
	return e.err
}

func (e *export) require(want ...point) {
	if e.w.complain(e.finish()); !slices.EqualFunc(e.readings, want, func(r reading, p point) bool { return r.point == p }) {
		e.w.failf("the export has %v, want %v", e.readings, want)
	}
}

// pinnedStage has a range for each of the feeders "", 20 and 30, and one for each of 20 later ones, which an export is slow to ask for.
type pinnedStage struct {
	*joiners
	ranges []cluster.RangeID
	// far lies in the last range.
	far point
}

func tellPinned(t *testing.T, limits pins.Limits, story func(*world, *pinnedStage)) {
	t.Helper()
	t.Parallel()
	for seed := uint64(1); seed <= max(*storySeeds/4, 1); seed++ {
		playSeed(t, seed, func(w *world) {
			w.shape.pins = limits
			w.stage(calm)
			w.holdDice(true)
			s := &pinnedStage{joiners: w.newJoiners(declared.IDsUndeclared), ranges: []cluster.RangeID{pointsRange}}
			s.ranges = append(s.ranges, w.splitAt(pointsRange, keys.EmptyFeeder.End))
			s.far = s.point("49", 9, 0)
			for feeder := 30; feeder < 50; feeder++ {
				name := strconv.Itoa(feeder)
				s.ranges = append(s.ranges, w.splitAt(s.ranges[len(s.ranges)-1], keys.Feeders(name, name).Start))
			}
			s.mustWrite(s.point("", 8, 0), s.far)
			story(w, s)
		})
	}
}

// pauseBeforeFar begins an export that has its pins, and has yet to ask for the last range.
func (s *pinnedStage) pauseBeforeFar() *export { return s.newExport(1).begin().awaitPause() }

func (s *pinnedStage) last() *target { return s.w.settled(s.ranges[len(s.ranges)-1]) }

func TestPinsOutlastASplitMovesAndTwoLostKeepers(t *testing.T) {
	tellPinned(t, pins.Limits{}, func(w *world, s *pinnedStage) {
		e, r := s.pauseBeforeFar(), s.last()
		s.mustDelete(s.far)
		s.mustWrite(s.point("20", 9, 0), s.point("49", 7, 0))
		w.splitAt(r.ID, s.far.key())
		w.insist(r.ID, "a keeper has become a witness", func(t *target) bool {
			t.order(func(led *replica.LedRange) bool {
				return led.SetKeeper(t.seatOf(r.keepers[0]), false) || led.SetKeeper(t.seatOf(r.witnesses[0]), true)
			})
			return slices.Contains(t.witnesses, r.keepers[0]) && len(t.Former) == 0
		})
		for _, m := range []*machine{r.leader, r.keepers[1]} {
			m.stop(true)
			m.start()
		}
		e.require(s.point("", 8, 0), s.far)
		w.requireNoPins()
	})
}

func TestAnAnswerThatHasLostItsPinsFailsOnlyIfAReadingHasMoved(t *testing.T) {
	tellPinned(t, pins.Limits{}, func(w *world, s *pinnedStage) {
		still, overtaken := s.pauseBeforeFar(), s.pauseBeforeFar()
		w.blackout()
		w.heal()
		w.splitAt(s.ranges[len(s.ranges)-1], keys.Meter("49", "j5").Start)
		still.require(s.point("", 8, 0), s.far)
		s.mustDelete(s.point("", 8, 0))
		s.mustWrite(s.point("49", 8, 0))
		if err := overtaken.finish(); !errors.Is(err, route.ErrUnavailable) || !says(err, "has restarted") {
			w.failf("the export ends with %v", err)
		}
		w.requireNoPins()
	})
}

func TestASlowReaderKeepsItsPinsAndOneThatVanishesDoesNot(t *testing.T) {
	tellPinned(t, pins.Limits{}, func(w *world, s *pinnedStage) {
		slow, vanished := s.pauseBeforeFar(), s.pauseBeforeFar()
		vanished.detains = func(*route.Call) bool { return true }
		w.runFor(protocol.PinLease * 3 / 2)
		slow.require(s.point("", 8, 0), s.far)
		w.requireNoPins()
	})
}

func TestARangesPinsGoOnceItHasBeenRead(t *testing.T) {
	tellPinned(t, pins.Limits{}, func(w *world, s *pinnedStage) {
		e := s.newExport(2).begin().awaitPause()
		if w.runFor(3 * time.Second); w.pinned() > cluster.Copies {
			w.failf("%d pins are left, with only the last range to read", w.pinned())
		}
		e.require(s.point("", 8, 0), s.far)
	})
}

func TestATokenHasPinsForOnlySoManyQueries(t *testing.T) {
	tellPinned(t, pins.Limits{Queries: 2, Erasure: time.Hour}, func(w *world, s *pinnedStage) {
		first, second := s.pauseBeforeFar(), s.pauseBeforeFar()
		if err := s.newExport(1).begin().finish(); !errors.Is(err, route.ErrUnavailable) || !says(err, "which is the limit") {
			w.failf("a third export ends with %v", err)
		}
		third := s.newExport(1).begin()
		w.runFor(queryPatience / 2)
		for _, e := range []*export{first, third, second} {
			e.require(s.point("", 8, 0), s.far)
		}
	})
}

func TestOneTokenLeavesAnotherItsPinsAtAGateway(t *testing.T) {
	tellPinned(t, pins.Limits{Queries: 1, Erasure: time.Hour}, func(_ *world, s *pinnedStage) {
		alices, bobs := s.newExport(1), s.newExport(1)
		alices.token, bobs.token = "alice", "bob"
		alices.begin().awaitPause()
		bobs.begin().require(s.point("", 8, 0), s.far)
		alices.require(s.point("", 8, 0), s.far)
	})
}

func TestAnAnswerThatKeepsErasedBytesForTooLongFailsAndNamesTheDelete(t *testing.T) {
	const limit = 20 * time.Second
	tellPinned(t, pins.Limits{Queries: 9, SnapshotBytes: 1 << 20, Erasure: limit}, func(w *world, s *pinnedStage) {
		w.runFor(3 * time.Second) // for the flush
		prompt, late := s.pauseBeforeFar(), s.pauseBeforeFar()
		s.mustDelete(s.far)
		w.runFor(limit / 2)
		prompt.require(s.point("", 8, 0), s.far)
		w.runFor(limit)
		for _, m := range w.running() {
			if files := m.node.Stores.TaintedFiles(); files > 0 {
				w.failf("%s still has %d files with the erased points", m, files)
			}
		}
		if err := late.finish(); !errors.Is(err, route.ErrUnavailable) || !says(err, `a delete of [feeder "49" meter "j9"`) {
			w.failf("the export ends with %v", err)
		}
	})
}

func TestAReadingThatGetsItsFeederEndsNoPin(t *testing.T) {
	const limit = 10 * time.Second
	tellPinned(t, pins.Limits{Queries: 9, SnapshotBytes: 1 << 20, Erasure: limit}, func(w *world, s *pinnedStage) {
		w.runFor(3 * time.Second)
		s.tell(protocol.PinRequest{Query: 1, Step: protocol.PinTake, Spans: allPoints.Spans})
		w.runFor(time.Second)
		before := w.pinned()
		s.mustWrite(s.point("20", 8, 0))
		if w.runFor(3 * limit); w.pinned() != before || before == 0 {
			w.failf("%d pins of %d are left", w.pinned(), before)
		}
	})
}

// raceKeepers has a move come between the pins of two keepers, and the export then read each side of it from another.
func (s *pinnedStage) raceKeepers(earlyFor keys.Span, move func()) *export {
	w, e := s.w, s.newExport(math.MaxInt)
	early, taking, moved := s.last().leader.self.Addr, false, false
	e.detains = func(call *route.Call) bool {
		if call.Method == protocol.MethodScan {
			scan := routetest.Decode[protocol.ScanRequest](call.Request)
			return !scan.Pins.IsZero() && earlyFor.Overlaps(scan.Selection.Span) != (call.Addr == early)
		}
		taking = taking || pinStep(call) == protocol.PinTake
		return pinStep(call) == protocol.PinTake && call.Addr != early && !moved
	}
	e.begin()
	w.until("the first pins are asked for", func() bool { return taking })
	w.runFor(30 * time.Millisecond)
	e.within = func(func()) {} // the client stands still, or it would go on without the others
	move()
	moved, e.within = true, nil
	e.Wake()
	w.until("the export has ended", func() bool { return e.ended })
	w.complain(e.err)
	return e
}

func TestPinsThatAMoveComesBetweenAreTakenAgain(t *testing.T) {
	tellPinned(t, pins.Limits{}, func(w *world, s *pinnedStage) {
		twenty, thirty := keys.Feeders("20", "20"), keys.Feeders("30", "30")
		once := func(meter int, e *export) {
			if copies := slices.DeleteFunc(e.readings, func(r reading) bool { return r.Meter != s.point("", meter, 0).Meter }); len(copies) != 1 {
				w.failf("one reading of meter %d is given as %v", meter, copies)
			}
		}
		s.mustWrite(s.point("", 1, 0), s.point("20", 2, 0), s.point("20", 3, 0), s.point("", 4, 0), s.point("30", 5, 0))
		once(1, s.raceKeepers(keys.EmptyFeeder, func() { s.mustWrite(s.point("20", 1, 0)) }))
		once(2, s.raceKeepers(thirty, func() { s.mustWrite(s.point("30", 2, 0)); s.mustDelete(s.point("20", 2, 0)) }))
		once(3, s.raceKeepers(twenty, func() { s.mustDelete(s.point("20", 3, 0)); s.mustWrite(s.point("30", 3, 0)) }))
		once(5, s.raceKeepers(thirty, func() {
			s.mustDelete(s.point("30", 5, 0))
			s.mustWrite(s.point("20", 5, 0))
			w.splitAt(s.ranges[2], keys.Meter("30", "j5").Start)
		}))
	})
}

// tell makes a call to every node, with no client.
func (s *pinnedStage) tell(request protocol.PinRequest) {
	for _, m := range s.w.running() {
		m.now(func() { m.node.Pins.Serve(m.clock(), pins.Caller{}, &request, func(*protocol.PinReply) {}) })
	}
}

// holdUp has an attempt with holds stop after its marks. It returns the function that ends that.
func (s *pinnedStage) holdUp(by protocol.PinID) (end func()) {
	s.tell(protocol.PinRequest{Query: by, Step: protocol.PinMark, Hold: true, Spans: allPoints.Spans})
	return func() { s.tell(protocol.PinRequest{Query: by, Step: protocol.PinKeep}) }
}

func (w *world) timeOf(act func()) time.Duration {
	began := w.now
	act()
	return w.now - began
}

func TestAHoldPutsOffMovesAndNoPlainWrite(t *testing.T) {
	tellPinned(t, pins.Limits{}, func(w *world, s *pinnedStage) {
		s.mustWrite(s.point("", 1, 0), s.point("20", 2, 0), s.point("20", 3, 0))
		w.runFor(time.Second)
		for name, move := range []func(then func(error)){
			func(then func(error)) { s.write(s.clients[1], []point{s.point("20", 1, 0)}, then) },
			func(then func(error)) { s.delete(s.clients[1], s.point("20", 2, 0), then) },
		} {
			end, moved := s.holdUp(1), false
			move(func(err error) { w.complain(err); moved = true })
			w.runFor(400 * time.Millisecond)
			if took := w.timeOf(func() { s.mustWrite(s.point("20", 3, 1+name)) }); took > 300*time.Millisecond || moved {
				w.failf("during a hold a plain write took %s, and move %d has ended: %v", took, name, moved)
			}
			if end(); !w.runUntil(time.Second, func() bool { return moved }) {
				w.failf("move %d outwaits the hold", name)
			}
		}
	})
}

func TestHoldsThatFollowEachOtherStarveNoMove(t *testing.T) {
	tellPinned(t, pins.Limits{}, func(w *world, s *pinnedStage) {
		s.mustWrite(s.point("", 1, 0))
		for i := range 20 {
			w.after(time.Duration(i)*protocol.PinHold/4, func() { s.holdUp(protocol.PinID(1 + i)) })
		}
		w.runFor(time.Millisecond)
		w.complain(w.await(func(then func(error)) { s.write(s.clients[1], []point{s.point("20", 1, 0)}, then) }))
	})
}

// keepMoving has a client give one meter after another its feeder, and refile it to and fro, with no pause.
func (s *pinnedStage) keepMoving(meter, stride int, moves *int) {
	w, c := s.w, s.w.newClient()
	var steps []func(then func(error))
	var next func(error)
	next = func(err error) {
		if err == nil && len(steps) > 0 {
			steps, *moves = steps[1:], *moves+1
		}
		if len(steps) == 0 {
			from, to := s.point(strconv.Itoa(30+meter%20), meter, 0), s.point(strconv.Itoa(30+(meter+7)%20), meter, 0)
			write := func(p point) func(func(error)) { return func(then func(error)) { s.write(c, []point{p}, then) } }
			steps = append(steps, write(s.point("", meter, 0)), write(from), write(to), func(then func(error)) { s.delete(c, from, then) })
			meter += stride
		}
		if !s.stopped {
			w.after(time.Millisecond, func() { steps[0](next) })
		}
	}
	next(errors.New("not begun"))
}

func TestLongAnswersAreServedWhileMetersMoveWithNoPause(t *testing.T) {
	tellPinned(t, pins.Limits{}, func(w *world, s *pinnedStage) {
		const movers = 8
		moves := 0
		for i := range movers {
			s.keepMoving(100+i, movers, &moves)
		}
		w.weather.distance = 20 * time.Millisecond // so that no attempt falls between two moves by luck
		w.runFor(3 * time.Second)
		for round := range 6 {
			w.splitAnyAt(keys.Meter(strconv.Itoa(30+round), "j5").Start)
			before := moves
			e := s.newExport(math.MaxInt).begin()
			w.complain(e.finish())
			s.requireMovedMeters(e.readings, movers)
			if w.runFor(time.Second); moves < before+movers {
				w.failf("only %d steps were taken beside an export", moves-before)
			}
		}
		s.stopped = true
	})
}

// requireMovedMeters holds an export to what keepMoving stores. Only a mover's last meter can be half refiled, or yet to be written.
func (s *pinnedStage) requireMovedMeters(readings []reading, movers int) {
	on := map[int][]string{}
	for _, r := range readings {
		if meter, _ := strconv.Atoi(r.Meter[1:]); meter >= 100 {
			on[meter] = append(on[meter], r.Feeder)
		}
	}
	for _, meter := range slices.Sorted(maps.Keys(on)) {
		feeders, last := on[meter], on[meter+movers] == nil
		if len(feeders) > 1 && (!last || feeders[0] == "") || meter >= 100+movers && on[meter-movers] == nil {
			s.w.failf("meter %d is on %q, and the one before it on %q", meter, feeders, on[meter-movers])
		}
	}
}

var pinnedRanges = flag.Int("pinned-ranges", 64, "how many ranges are pinned while meters move")

func TestManyRangesArePinnedWhileMetersMoveAndLeadersChange(t *testing.T) {
	t.Parallel()
	playSeed(t, 1, func(w *world) {
		w.stage(func(w *world) {
			calm(w)
			w.shape.prices, w.shape.tuning.CheckpointAge = prices{}, time.Hour
		})
		w.holdDice(true)
		s := &pinnedStage{joiners: w.newJoiners(declared.IDsUndeclared)}
		for ranges := 1; ranges < *pinnedRanges; ranges *= 2 {
			w.until("the ranges have doubled", func() bool {
				if w.runFor(200 * time.Millisecond); len(w.newestRoutes()) > 2*ranges {
					return true
				}
				for i := 1; i < 2*ranges; i += 2 {
					at := 20 * *pinnedRanges / (2 * ranges) * i
					w.splitAnyAt(keys.Meter(strconv.Itoa(30 + at / *pinnedRanges), "j"+strconv.Itoa(100_000+at%*pinnedRanges)).Start)
				}
				return false
			})
		}
		const movers = 8
		moves := 0
		for i := range movers {
			s.keepMoving(100+i, movers, &moves)
		}
		w.weather.distance = 10 * time.Millisecond
		for round := range 3 {
			m := w.machines[round]
			w.runFor(2 * time.Second)
			m.now(func() { m.node.Seats.SetDraining(true) })
			e := s.newExport(math.MaxInt)
			took := w.timeOf(func() { w.complain(e.begin().finish()) })
			m.now(func() { m.node.Seats.SetDraining(false) })
			s.requireMovedMeters(e.readings, movers)
			t.Logf("%d ranges, after %d steps of moves: %d calls for pins, and %s in all", len(w.newestRoutes()), moves, e.explanation.Pins, took)
		}
		s.stopped = true
	})
}

func TestAPullOfSeveralFeedersGoesAsFarAsItsPins(t *testing.T) {
	tellPinned(t, pins.Limits{}, func(w *world, s *pinnedStage) {
		m, moved := w.newMirror(), s.point("20", 9, 0)
		w.complain(m.catchUp())
		s.mustWrite(s.point("20", 1, 0))
		checked, refiled := false, false
		m.detains = func(call *route.Call) bool {
			checked = checked || pinStep(call) == protocol.PinCheck
			return checked && !refiled && call.Method == protocol.MethodScan
		}
		var err error
		pull := m.runErrand(time.Minute, func(c settle.Cluster) { m.errand = c.(*errand); err = m.pull(-1) }, func() {})
		w.until("the pins are checked", func() bool { return checked })
		w.runFor(50 * time.Millisecond)
		s.mustWrite(moved)
		s.mustDelete(s.far)
		refiled = true
		w.until("the pull has ended", pull.Done)
		if w.complain(err); !isIn(m.points, s.far) || isIn(m.points, moved) {
			w.failf("the copy is not as it was at the pins: %s", fmt.Sprint(m.given))
		}
		if w.complain(m.catchUp()); isIn(m.points, s.far) || !isIn(m.points, moved) {
			w.failf("the next pull does not refile the reading")
		}
	})
}

var pinBugs = []plantedBug{
	{
		name: "check no pins", file: "caller/pin/evidence.go", old: "s.stir > s.mark",
		new: "!BUG && s.stir > s.mark", story: "TestPinsThatAMoveComesBetweenAreTakenAgain",
	},
	{
		name: "check no answer that has lost its pins", file: "caller/query/check.go", old: `s.run.pins.Forgone() != ""`,
		new: `!BUG && s.run.pins.Forgone() != ""`, story: "TestAnAnswerThatHasLostItsPinsFailsOnlyIfAReadingHasMoved",
	},
	{
		name: "take a debt for no stir", file: "node/replica/stirs.go", old: "len(state.Turns.Debts) != len(before.Debts)",
		new: "!BUG && len(state.Turns.Debts) != len(before.Debts)", story: "TestPinsThatAMoveComesBetweenAreTakenAgain",
	},
	{
		name: "take a delete for no stir", file: "node/replica/stirs.go", old: "effect.Changed &&",
		new: "!BUG && effect.Changed &&", story: "TestPinsThatAMoveComesBetweenAreTakenAgain",
	},
	{
		name: "pin a head that goes on taking writes", file: "storage/store/pin.go", old: "frozen = h.Snapshot()",
		new: "if frozen = h.Snapshot(); BUG {\nfrozen = h\n}", story: "TestAPinKeepsItsPointsThroughAnyHistory", beside: true,
	},
	{
		name: "hold plain writes", file: "node/replica/stirs.go", old: "&& isStir() &&",
		new: "&& (BUG || isStir()) &&", story: "TestAHoldPutsOffMovesAndNoPlainWrite",
	},
	{
		name: "hold no move", file: "node/replica/stirs.go", old: "if !s.host.pinHolds.Covers(",
		new: "if BUG || !s.host.pinHolds.Covers(", story: "TestAHoldPutsOffMovesAndNoPlainWrite",
	},
	{
		name: "heed holds with no rest", file: "node/replica/hold/hold.go", old: "return now < w.since+protocol.PinHold",
		new: "return BUG || now < w.since+protocol.PinHold", story: "TestHoldsThatFollowEachOtherStarveNoMove",
	},
	{
		name: "keep erased bytes for a pin", file: "node/pins/lease.go", old: "erasure != nil &&",
		new: "!BUG && erasure != nil &&", story: "TestAnAnswerThatKeepsErasedBytesForTooLongFailsAndNamesTheDelete",
	},
	{
		name: "give a pull the deletes that came after its pins", file: "caller/query/changes.go", old: "return r.Index > latest.Index()",
		new: "return !BUG && r.Index > latest.Index()", story: "TestAPullOfSeveralFeedersGoesAsFarAsItsPins",
	},
	{
		name: "take a pull's cursor past its pins", file: "caller/query/changes.go", old: "return earliest.Index(), err",
		new: "if BUG {\nreturn report.Index, err\n}\nreturn earliest.Index(), err", story: "TestAPullOfSeveralFeedersGoesAsFarAsItsPins",
	},
}
