package sim

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// tellOnceUnique plays one seed, since these stories have many points and no race.
func tellOnceUnique(t *testing.T, story func(w *world, j *joiners)) {
	t.Helper()
	t.Parallel()
	playSeed(t, 1, func(w *world) {
		w.stage(calm)
		w.holdDice(true)
		j := w.newJoiners(declared.IDsUnique)
		j.declare(1, declared.IDsUnique)
		story(w, j)
	})
}

// countCalls has a client count its calls of one kind.
func countCalls(c *client, method protocol.Method) map[*route.Call]bool {
	calls := map[*route.Call]bool{}
	c.timeout, c.detains = time.Minute/2, func(call *route.Call) bool {
		if call.Method == method {
			calls[call] = true
		}
		return false
	}
	return calls
}

func TestAChainOfMovesTakesFewRounds(t *testing.T) {
	tellOnceUnique(t, func(w *world, j *joiners) {
		var points []point
		for i := range 60 {
			points = append(points, j.point(strconv.Itoa(200+i), i, 0), j.point(strconv.Itoa(201+i), i, 1))
		}
		yields := countCalls(j.clients[0], protocol.MethodYield)
		if j.mustWrite(points...); len(yields) == 0 || len(yields) > 10 {
			w.failf("the write has asked for turns %d times", len(yields))
		}
		if w.complain(j.tryRead(read.Request{Spans: []keys.Span{keys.Feeders("200", "300")}})); len(j.clients[0].answer) != len(points) {
			w.failf("%d of %d points are saved", len(j.clients[0].answer), len(points))
		}
	})
}

func TestAWriteInFewRoundsRefusesOnlyAMeterOnVeryManyFeeders(t *testing.T) {
	tellOnceUnique(t, func(w *world, j *joiners) {
		for _, feeders := range []int{20, 200} {
			var points batch.Builder
			for i := range feeders {
				points.Add([]byte(j.point(strconv.Itoa(200+i), 0, 0).Key()), int64(i), 1)
			}
			var err error
			_ = w.await(func(then func(error)) {
				j.clients[0].runErrand(time.Minute, func(c settle.Cluster) { err = c.Write(&points, (*write.Write).InFewRounds, nil) }, func() { then(nil) })
			})
			if refused := errors.Is(err, route.ErrRefused) && errors.Is(err, write.ErrManyFeeders); feeders == 200 && !refused || feeders == 20 && err != nil {
				w.failf("with %d feeders, the outcome is %v", feeders, err)
			}
		}
	})
}

func TestARegistrationAsksForNoMoreYieldsThanARangeKeepsApart(t *testing.T) {
	tellOnceUnique(t, func(w *world, j *joiners) {
		calls := countCalls(j.clients[0], protocol.MethodYield)
		for at, feeder := range []string{"20", "30"} {
			points := make([]point, 1500)
			for i := range points {
				points[i] = j.point(fmt.Sprintf("f%0120s", feeder), 0, at)
				points[i].Meter = fmt.Sprintf("j%0120d", i)
			}
			j.mustWrite(points...)
		}
		asked := map[uint32]map[string]bool{}
		for call := range calls {
			request := routetest.Decode[protocol.EraseRequest](call.Request)
			if asked[request.Yield.Tries] == nil {
				asked[request.Yield.Tries] = map[string]bool{}
			}
			for _, span := range request.Spans {
				pairs, pair := asked[request.Yield.Tries], span.Start.Series
				if pairs[pair] = true; (len(pairs)-1)*turns.YieldBytes(pair) > turns.RoomOfRegistration {
					w.failf("one registration has %d pairs yield", len(pairs))
				}
			}
		}
		if len(asked) == 0 {
			w.failf("the story is stuck before any yield")
		}
	})
}

var boundBugs = []plantedBug{
	{
		name: "move all of a batch's meters at once", file: "caller/write/progress.go", old: "if fit == len(pairs) {",
		new: "if BUG || fit == len(pairs) {", story: "TestABatchOfManyMovesFinishesWhileItMakesProgress",
	},
	{
		name: "take a round for each move", file: "caller/write/twins.go", old: "moves > fewMoves",
		new: "!BUG && moves > fewMoves", story: "TestAChainOfMovesToAndFroTakesFewRounds",
	},
	{
		name: "ask for any number of yields", file: "caller/write/turns.go", old: "room := turns.RoomOfRegistration",
		new: "room := turns.RoomOfRegistration\nif BUG {\nroom = 1 << 30\n}", story: "TestARegistrationAsksForNoMoreYieldsThanARangeKeepsApart",
	},
}

// manyMoves has slow syncs and small frames stand in for a lack of CPU. It returns a write of so many of 3,000 meters to another feeder.
func manyMoves(w *world) (c *client, move func(meters int, then func(error))) {
	j := w.newJoiners(declared.IDsUnique)
	j.declare(1, declared.IDsUnique)
	on := func(feeder, meters int) []point {
		points := make([]point, meters)
		for i := range points {
			points[i] = j.point(fmt.Sprintf("f%0120d", feeder), 0, 0)
			points[i].Meter = fmt.Sprintf("j%0120d", i)
		}
		return points
	}
	c = j.clients[0]
	j.mustWrite(on(1, 3000)...)
	c.timeout, w.shape.leastSync = 3500*time.Millisecond, 30*time.Millisecond
	c.leastStride, c.errandLimit = write.LeastStride, 5*time.Minute
	return c, func(meters int, then func(error)) { j.write(c, on(2, meters), then) }
}

func roomyLog(w *world) {
	calm(w)
	w.shape.tuning.MaxLogBytes = 1 << 30
}

func TestABatchOfManyMovesFinishesWhileItMakesProgress(t *testing.T) {
	t.Parallel()
	_ = symptomOf(t, roomyLog, func(w *world) error {
		c, move := manyMoves(w)
		for _, meters := range []int{100, 3000} {
			move(meters, w.complain)
			if !w.runUntil(c.errandLimit, func() bool { return !c.busy }) {
				w.failf("a write of %d moves never ended", meters)
			}
		}
		return nil
	})
}

func TestABatchOfManyMovesFailsInItsTimeOnceItMakesNoProgress(t *testing.T) {
	t.Parallel()
	_ = symptomOf(t, roomyLog, func(w *world) error {
		c, move := manyMoves(w)
		var err error
		move(3000, func(outcome error) { err = outcome })
		if w.runFor(3 * c.timeout); !c.busy {
			w.failf("the write has ended while it made progress: %v", err)
		}
		for _, m := range w.machines {
			m.paused = true
		}
		if w.runFor(c.timeout + 200*time.Millisecond); !errors.Is(err, route.ErrUnknown) {
			w.failf("after its time with no progress, the outcome is %v", err)
		}
		return nil
	})
}

func TestOneMovedMeterPutsOffNoError(t *testing.T) {
	tellOnceUnique(t, func(w *world, j *joiners) {
		down := w.splitAt(pointsRange, keys.Feeders("9", "9").Start)
		j.mustWrite(j.point("1", 0, 0), j.point("9", 1, 0))
		c, began := j.clients[0], w.now
		c.timeout, c.leastStride = 3500*time.Millisecond, write.LeastStride
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			return x.method == protocol.MethodWrite && (w.now < began+time.Second || routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Range == down)
		}
		err := w.await(func(then func(error)) { j.write(c, []point{j.point("2", 0, 0), j.point("9", 1, 1)}, then) })
		if took := w.now - began; err == nil || took > c.timeout+200*time.Millisecond {
			w.failf("after %v the outcome is %v", took, err)
		}
		w.weather.intercept = nil
	})
}
