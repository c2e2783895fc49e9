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

// Once feeder 20's readings have gone, nothing shows that feeder 30's are another meter's.
func TestKnownBugADeletedFeedersExchangeMarksItsNamesake(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		s := swapped{joiners: w.newJoiners(declared.IDsUndeclared), admin: w.newClient()}
		a := &analyst{w: w, client: w.newClient()}
		s.name = s.point("", 1, 0).Series
		s.send("20", daily{-2: 100, -1: 101, 1: 102, 2: 103})
		s.declareFor("20")
		s.send("30", daily{-2: 10, -1: 60, 1: 160, 2: 210})
		w.complain(a.checkWeek(s, "30", 200))
		s.delete("20")
		return a.checkWeek(s, "30", 200)
	}))
}
