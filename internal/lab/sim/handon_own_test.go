package sim

import (
	"context"
	"fmt"
	"math"
	"testing"

	"meterline/internal/caller/query"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

func TestADeleteLeavesAnotherFeedersExchangeAsItIs(t *testing.T) {
	at := exchangeOf(keys.Series{}).Time.UnixNano()
	for name, c := range map[string]struct {
		from, to int64
		differs  float64
	}{
		"with other readings":     {keys.MinTime, keys.MaxTime, 1},
		"ending between points":   {at, at + 1, 0},
		"starting between points": {at + 1, keys.MaxTime, 0},
	} {
		t.Run(name, func(t *testing.T) {
			tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
				a, register := &analyst{w: j.w, client: j.w.newClient()}, j.point("", 1, 0).Series
				j.mustSurround(1, "20", "30")
				j.mustDeclareOn(1, "30")
				e := exchangeOf(register)
				e.Feeder, e.Initial = "20", e.Initial+c.differs
				j.mustWriteBatch(func(points *batch.Builder) { e.Points(points.Add) })
				request := protocol.EraseRequest{Spans: keys.Spans{keys.Meter("20", register.Meter)}, From: c.from, To: c.to}
				j.beginErase(j.w.newClient(), request, math.MaxInt).finish()
				j.beginDelete(j.w.newClient(), 1, math.MaxInt, "20").finish() // for any half that is left there
				j.w.complain(a.checkExchange(register))
			})
		})
	}
}

// Feeder 30 has the later and right copy, which goes with it.
func TestKnownBugADeleteOfOneOfTwoDifferingExchangesTakesTheMark(t *testing.T) {
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
		a, register := &analyst{w: j.w, client: j.w.newClient()}, j.point("", 1, 0).Series
		increase := func() (sum, marks float64) {
			a.interrupt(math.MaxInt, nil, func() error {
				p := everyPlan(register)["increase of the meter"]
				answer := query.Run(context.Background(), a, &p)
				for answer.Next() {
					figures := answer.Rows().Figures
					sum, marks = sum+sumOf(figures[plan.FigureSum]), marks+sumOf(figures[plan.FigureEstimated])
				}
				return answer.Err()
			})
			return sum, marks
		}
		j.mustSurround(1, "20", "30")
		e := exchangeOf(register)
		e.Feeder, e.Final = "20", e.Final+0.25
		j.mustWriteBatch(func(points *batch.Builder) { e.Points(points.Add) })
		j.mustDeclareOn(1, "30")
		before, marks := increase()
		if marks == 0 {
			j.w.failf("the copies differ, but the increase is %v with no mark", before)
		}
		j.beginDelete(j.w.newClient(), 1, math.MaxInt, "30").finish()
		var symptom error
		if after, marks := increase(); marks == 0 {
			symptom = fmt.Errorf("an estimated increase of %v has become %v with no mark", before, after)
		}
		knownbug.Shows(t, symptom)
	})
}
