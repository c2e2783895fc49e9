package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// One seed in ten catches a merged row that hides a correction, so fewer would miss it by chance.
var pollingSeeds = &seedSet{RunPolling, 48}

func TestSeedsWithPolls(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= pollingSeeds.count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if counts, err := RunPolling(seed, nil); err != nil || counts["debts paid"] == 0 {
				t.Fatalf("%v, with %d debts paid\nreplay: go run ./cmd/meterlab sim --polls --trace --seed %d", err, counts["debts paid"], seed)
			}
		})
	}
}

func (j *joiners) tryDelete(p point) error {
	return j.w.await(func(then func(error)) { j.deleteAsAdmin(j.clients[0], p, then) })
}

func TestADeleteWaitsForTheSurveyOfItsMeters(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("20", 1, 0))
		j.leaveCopies()
		if err := j.tryDelete(j.point("20", 0, 0)); !errors.Is(err, route.ErrUnavailable) {
			w.failf("before the survey, the delete ends with %v", err)
		}
		w.complain(j.tryDelete(j.point("20", 1, 0)))
		w.holdsUpJobs = nil
		w.runFor(15 * time.Second)
		w.complain(j.tryDelete(j.point("20", 0, 0)))
		j.requireOnly(j.point("", 0, 0))
	})
}

func TestADeleteUncoversNoCopyThatALossHasBroughtBack(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		w.apart()
		j.mustWrite(j.point("", 0, 0), j.point("", 1, 0))
		j.mustWrite(j.point("20", 0, 1), j.point("20", 1, 1))
		r := w.quietRange()
		majority := append(r.witnesses, r.leader)
		w.weather.cut.part(r.keepers, majority)
		j.mustWrite(j.point("20", 0, 0))
		w.wipe(majority)
		if err := j.tryDelete(j.point("20", 0, 0)); !errors.Is(err, route.ErrInvalid) {
			w.failf("beside the copy, the delete ends with %v", err)
		}
		w.complain(j.tryDelete(j.point("20", 1, 0)))
	})
}

func TestTheSurveyOfARestoreBarsOnlyItsTimes(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		restored, live := j.point("20", 0, 0), j.point("", 0, 5)
		j.mustWrite(j.point("", 0, 0), live)
		step := func(step restoring.Step) { w.complain(j.stepRestoreOf(step, keys.MinTime, live.time)) }
		step(restoring.Claim)
		step(restoring.Open)
		var err error
		w.complain(w.await(func(then func(error)) {
			j.clients[0].runErrand(time.Minute, func(c settle.Cluster) { err = (&settle.Restore{Run: 1}).Write(c, onePoint(restored, 0)) }, func() { then(err) })
		}))
		w.holdsUpJobs = func(*route.Call) bool { return true }
		step(restoring.Seal)
		count := func(from int64) (points int, err error) {
			_ = w.await(func(then func(error)) {
				j.clients[0].runErrand(time.Minute, func(c settle.Cluster) {
					err = c.Read(read.Request{Spans: []keys.Span{keys.EmptyFeeder}, From: from, To: keys.MaxTime}, func(q *read.Query) bool {
						points += len(q.Columns().Times)
						return true
					}).Err()
				}, func() { then(nil) })
			})
			return points, err
		}
		if points, err := count(live.time); err != nil || points != 1 {
			w.failf("later times have %d points: %v", points, err)
		}
		if _, err := count(restored.time); err == nil {
			w.failf("a replaced copy is served")
		}
		w.holdsUpJobs = nil
		w.runFor(15 * time.Second)
		if points, err := count(restored.time); err != nil || points != 1 {
			w.failf("the survey has left %d points: %v", points, err)
		}
		step(restoring.Lift)
	})
}

var rowBugs = []plantedBug{
	{
		name: "take a merged row's time for a meter's own", file: "cluster/turns/write.go", old: "if keeps && row.merged()",
		new: "if !BUG && keeps && row.merged()", seeds: pollingSeeds,
	},
	{
		name: "delete before the survey", file: "caller/settle/uncover.go", old: "if len(named) == 0 {",
		new: "if BUG || len(named) == 0 {", story: "TestADeleteWaitsForTheSurveyOfItsMeters", seeds: pollingSeeds,
	},
	{
		name: "survey all times after a restore", file: "cluster/turns/survey.go", old: "if times != AllTimes &&",
		new: "if !BUG && times != AllTimes &&", story: "TestTheSurveyOfARestoreBarsOnlyItsTimes",
	},
	{
		name: "pass a survey with a copy", file: "node/frames.go", old: "part != nil {",
		new: "!BUG && part != nil {", story: "TestTheSurveyOfARestoreBarsOnlyItsTimes",
	},
}

func TestABlindDeleteUncoversNoCopy(t *testing.T) {
	story := func(w *world) error {
		w.holdDice(true)
		j := w.newJoiners(declared.IDsUndeclared)
		w.splitAt(pointsRange, keys.EmptyFeeder.End)
		j.leaveCopies()
		j.clients[0].detains = func(call *route.Call) bool {
			return call.Method == protocol.MethodScan && !routetest.Decode[protocol.ScanRequest](call.Request).Selection.Span.Overlaps(keys.NamedFeeders)
		}
		if j.tryDelete(j.point("20", 0, 0)) != nil {
			return nil
		}
		return errors.New("the delete has come before the survey")
	}
	if err := symptomOf(t, calm, story); err != nil {
		t.Error(err)
	}
}
