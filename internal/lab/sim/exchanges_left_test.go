package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/internal/lab/knownbug"
	"meterline/internal/points/declared"
	"meterline/internal/points/plan"
)

// checkWeek fails unless a feeder's increase over the week of the exchange is measured.
func (a *analyst) checkWeek(s swapped, feeder string, want float64) error {
	const day = 24 * time.Hour
	p := everyPlan(s.name)["increase of a span"]
	p.Select.Feeders, p.Bucket.Every = []plan.FeederSpan{{First: feeder, Last: feeder}}, 7*day
	p.Select.From, p.Select.To = swapTime-int64(2*day), swapTime+int64(5*day)
	var sum, marks float64
	a.interrupt(math.MaxInt, nil, func() (err error) {
		sum, marks, err = a.figures(p)
		return err
	})
	if sum != want || marks != 0 {
		return fmt.Errorf("feeder %s has the increase %v for %v, and %v marks", feeder, sum, want, marks)
	}
	return nil
}

func TestADeletedFeedersExchangeLeavesItsNamesakeMeasured(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		alike, renewed := daily{-2: 100, -1: 101, 1: 102, 2: 103}, daily{-2: 48000, -1: 48001, 1: 1, 2: 2}
		for meter, c := range []struct {
			own            daily
			final, initial float64
			before, later  daily
		}{
			// The namesake could have passed through this one, so only the deleted readings tell.
			{alike, 101.5, 101.25, daily{-2: 10, -1: 60, 1: 160, 2: 210}, nil},
			{renewed, 48002, 0, daily{-2: 10, -1: 60, 1: 160, 2: 210}, nil},
			{renewed, 48002, 0, daily{-2: 10, -1: 60}, daily{1: 160, 2: 210}},
			{renewed, 48002, 0, daily{-2: 10}, daily{-1: 60, 1: 160, 2: 210}},
		} {
			s := swapped{j, admin, j.point("", meter, 0).Series}
			s.send("20", c.own)
			s.declareFrom("20", c.final, c.initial)
			s.send("30", c.before)
			if s.delete("20"); c.later != nil {
				s.send("30", c.later)
			}
			if err := a.checkWeek(s, "30", 200); err != nil {
				t.Errorf("%+v: %v", c, err)
			}
			s.delete("30")
		}
	})
}

// The namesake's step comes after the delete, and could have passed through the exchange's two readings.
func TestKnownBugADeletedFeedersExchangeMarksANamesakesPlausibleStep(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		j, a := w.newJoiners(declared.IDsUndeclared), &analyst{w: w, client: w.newClient()}
		s := swapped{j, w.newClient(), j.point("", 1, 0).Series}
		s.send("20", daily{-2: 100, -1: 101, 1: 102, 2: 103})
		s.declareFor("20")
		s.send("30", daily{-2: 10, -1: 60})
		s.delete("20")
		s.send("30", daily{1: 160, 2: 210})
		return a.checkWeek(s, "30", 200)
	}))
}

// They contradict the deleted ones, as a namesake's would.
func TestReadingsThatAreRefiledWithSmallCorrectionsKeepTheirExchange(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		a, s := &analyst{w: j.w, client: j.w.newClient()}, swapped{j, j.w.newClient(), j.point("", 1, 0).Series}
		s.send("20", daily{-2: 100, -1: 101, 1: 102, 2: 103})
		s.declareFor("20")
		s.send("30", daily{-2: 100.25, -1: 101.25, 1: 102.25, 2: 103.25})
		s.delete("20")
		j.w.complain(a.checkExchange(s.name))
	})
}

func TestADeleteLeavesNoExchangeToANamesakeWithTheSameSteps(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		a, s := &analyst{w: j.w, client: j.w.newClient()}, swapped{j, j.w.newClient(), j.point("", 1, 0).Series}
		s.send("20", daily{-2: 100, -1: 101, 1: 102, 2: 103})
		s.declareFor("20")
		s.send("30", daily{-2: 70, -1: 71, 1: 72, 2: 73})
		j.w.complain(a.checkWeek(s, "30", 3))
		s.delete("20")
		j.w.complain(a.checkWeek(s, "30", 3))
	})
}

// The new values keep neither the old ones nor their proportions, so they pass for a namesake's.
func TestKnownBugARefilingWithOtherStepsLosesItsExchange(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		j, a := w.newJoiners(declared.IDsUndeclared), &analyst{w: w, client: w.newClient()}
		s := swapped{j, w.newClient(), j.point("", 1, 0).Series}
		s.send("20", daily{-2: 100, -1: 101, 1: 102, 2: 103})
		s.declareFor("20")
		s.send("30", daily{-2: 9100, -1: 9101.25, 1: 9102, 2: 9103})
		s.delete("20")
		return a.checkExchange(s.name)
	}))
}
