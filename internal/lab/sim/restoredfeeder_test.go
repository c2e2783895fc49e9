package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/restoring"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// The empty feeder has no point at the restored times, so it can have no replaced copy either.
func TestTheSurveyOfARestoreBarsNoTimesWithoutPoints(t *testing.T) {
	if err := readDuringASurvey(t, 0); err != nil {
		t.Error(err)
	}
}

func TestKnownBugTheSurveyOfARestoreBarsReadingsThatAreNoCopies(t *testing.T) {
	knownbug.Shows(t, readDuringASurvey(t, 1))
}

// readDuringASurvey reads all of the empty feeder, after a restore of the times up to so long past its one reading.
func readDuringASurvey(t *testing.T, past int64) error {
	return symptomOf(t, calm, func(w *world) (symptom error) {
		j := w.newJoiners(declared.IDsUndeclared)
		live := j.point("", 0, 5)
		j.mustWrite(live)
		w.holdsUpJobs = func(*route.Call) bool { return true }
		for _, step := range []restoring.Step{restoring.Claim, restoring.Open, restoring.Seal} {
			w.complain(j.stepRestoreOf(step, keys.MinTime, live.time+past))
		}
		w.complain(w.await(func(then func(error)) {
			j.clients[0].runErrand(time.Minute, func(c settle.Cluster) {
				symptom = c.Read(read.Request{Spans: []keys.Span{keys.EmptyFeeder}, From: keys.MinTime, To: keys.MaxTime}, func(*read.Query) bool { return true }).Err()
				if settle.AwaitSurvey(c) == nil {
					w.failf("a command does not wait for the survey")
				}
			}, func() { then(nil) })
		}))
		w.holdsUpJobs = nil
		w.complain(j.stepRestoreOf(restoring.Lift, keys.MinTime, live.time+past))
		return symptom
	})
}
