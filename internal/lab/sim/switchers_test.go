package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var switchingSeeds = &seedSet{RunSwitching, 24}

func TestSeedsWithSwitchedMeters(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= switchingSeeds.count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if counts, err := RunSwitching(seed, nil); err != nil || counts["debts paid"] == 0 {
				t.Fatalf("%v, with %d debts paid\nreplay: go run ./cmd/meterlab sim --switch --trace --seed %d", err, counts["debts paid"], seed)
			}
		})
	}
}

// sendBacklog has three meters go live on feeder 30, and send their earlier readings between the live ones. It returns how many debts that left.
func (j *joiners) sendBacklog(feeder string, newestFirst bool) (debts int) {
	const missed = 30
	poll := func(feeder string, at int) {
		j.mustWrite(j.point(feeder, 0, at), j.point(feeder, 1, at), j.point(feeder, 2, at))
	}
	poll("30", missed+1)
	before := j.w.counts["debts paid"]
	for i := 1; i <= missed; i++ {
		if newestFirst {
			poll(feeder, missed+1-i)
		} else {
			poll(feeder, i)
		}
		poll("30", missed+1+i)
	}
	j.w.complain(j.tryRead(allJoined()))
	return j.w.counts["debts paid"] - before
}

func TestABacklogOwesNothing(t *testing.T) {
	for _, each := range []struct {
		name, feeder string
		// known says that the meters had readings on feeder 20.
		known, newestFirst bool
		debts              int
	}{
		{"under the old feeder", "20", true, false, 0},
		{"newest first", "20", true, true, 0},
		{"under the new feeder, newest first", "30", true, true, 1},
		{"under a feeder that has had no turn", "20", false, false, 6},
		{"the same, newest first", "20", false, true, 6},
	} {
		t.Run(each.name, func(t *testing.T) {
			tellOnceUnique(t, func(w *world, j *joiners) {
				if each.known {
					j.mustWrite(j.point("20", 0, 0), j.point("20", 1, 0), j.point("20", 2, 0))
				}
				if debts := j.sendBacklog(each.feeder, each.newestFirst); debts > each.debts {
					w.failf("it has left %d debts", debts)
				}
			})
		})
	}
}

func TestACorrectionBeyondAKeptTurnReachesTheOtherFeeder(t *testing.T) {
	tellOnceUnique(t, func(w *world, j *joiners) {
		for _, p := range []point{j.point("20", 0, 0), j.point("30", 0, 5), j.point("30", 0, 2), j.point("20", 0, 2), j.point("20", 0, 5), j.point("30", 0, 0), j.point("30", 0, 9), j.point("20", 0, 0)} {
			j.mustWrite(p)
			w.complain(j.tryRead(allJoined()))
			w.complain(j.book.checkOneValue(j.clients[0].answer))
		}
	})
}

// Each payment is held up until the next debt has come, so the meter is never free of them.
func TestAScanWaitsForNoDebtThatCameAfterItsFrame(t *testing.T) {
	tellUnique(t, func(j *joiners, _ cluster.RangeID) {
		const writes = 8
		w, answered := j.w, false
		for at := range writes {
			j.mustWrite(j.point("30", 0, at))
		}
		j.mustWrite(j.point("20", 0, 0))
		seen := map[*route.Call]time.Duration{}
		w.holdsUpJobs = func(call *route.Call) bool {
			if _, old := seen[call]; !old {
				seen[call] = w.now
			}
			return call.Method == protocol.MethodWrite && w.now < seen[call]+400*time.Millisecond
		}
		for at := 1; at < writes && !answered; at++ {
			j.write(w.newClient(), []point{j.point("20", 0, at)}, func(error) {})
			if w.runFor(300 * time.Millisecond); at == 1 {
				j.read(j.clients[0], read.Request{Spans: []keys.Span{keys.Feeders("20", "20")}}, func(err error) { w.complain(err); answered = true })
			}
		}
		if !answered {
			w.failf("a query has been starved")
		}
		w.holdsUpJobs = nil
		w.runFor(5 * time.Second)
	})
}

func TestAPartialAnswerGoesAsFarAsAnOverdueDebt(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("", 1, 0), j.point("20", 0, 0))
		resume, c, points := j.owe(j.point("20", 1, 0)), j.clients[0], 0
		w.runFor(2 * replica.DebtPatience)
		request := read.Request{Spans: []keys.Span{keys.Feeders("20", "20")}, From: keys.MinTime, To: keys.MaxTime, Partial: true}
		_ = w.await(func(then func(error)) {
			c.runErrand(time.Minute, func(cluster settle.Cluster) {
				cluster.Read(request, func(q *read.Query) bool { points += len(q.Columns().Times); return true })
			}, func() { then(nil) })
		})
		if points != 1 {
			w.failf("the answer has %d points, and one comes before the debt", points)
		}
		resume()
	})
}

// A meter that only goes on from one feeder to the next needs one yield. These come back, and so take the turn from each other.
func TestAChainOfMovesToAndFroTakesFewRounds(t *testing.T) {
	tellOnceUnique(t, func(w *world, j *joiners) {
		var points []point
		for i := range 60 {
			for at := range 4 {
				points = append(points, j.point(strconv.Itoa(200+i+at%2), i, at))
			}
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

var stayBugs = []plantedBug{
	{
		name: "take earlier times than were yielded", file: "cluster/turns/write.go", old: "isJoined && !Unnamed(taken[i]) {",
		new: "!BUG && isJoined && !Unnamed(taken[i]) {", story: "TestACorrectionBeyondAKeptTurnReachesTheOtherFeeder",
	},
	{
		name: "write beyond a kept turn", file: "cluster/turns/write.go", old: "return !row.stay().Times.covers(times)",
		new: "return !BUG && !row.stay().Times.covers(times)", seeds: switchingSeeds,
	},
	{
		name: "wait for a moment with no debt at all", file: "node/frames.go", old: "paid, news := f.settled.Paid(",
		new: "if BUG {\nf.awaited = append(f.awaited, f.settled.Turns().DebtsIn(f.selection)...)\n}\npaid, news := f.settled.Paid(", story: "TestAScanWaitsForNoDebtThatCameAfterItsFrame",
	},
}
