package sim

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Feeder 20 has the readings 100, 101 and so on, and an exchange after the second.
func TestWithUndeclaredIDsAnExchangeFollowsRefiledReadingsAndSparesANamesake(t *testing.T) {
	tellRefiling(t, map[string]refiling{"undeclared": {ids: declared.IDsUndeclared}}, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, c := range []struct {
			other []float64
			want  string
		}{
			{[]float64{100, 101, 102, 103}, "101.5 101.25;"}, {[]float64{100, 101}, "NaN 101.25;"}, {[]float64{70, 71, 72, 73}, ""}, {[]float64{100}, ""},
		} {
			j.mustWriteRegister("20", meter)
			j.mustDeclareOn(meter, "20")
			j.mustWriteBatch(func(points *batch.Builder) {
				for at, value := range c.other {
					p := j.point("30", meter, at)
					points.Add([]byte(p.Key()+p.Meter), p.time, value)
				}
			})
			j.beginDelete(admin, meter, math.MaxInt, "20").finish()
			a.interrupt(math.MaxInt, nil, func() error {
				left, err := query.Exchanges(context.Background(), a, read.Request{Meters: []string{j.point("", meter, 0).Meter}, To: math.MaxInt64})
				var got string
				for _, e := range left {
					got += fmt.Sprintf("%v %v;", e.Final, e.Initial)
				}
				if got != c.want {
					t.Errorf("a feeder with %v gets %q, and not %q", c.other, got, c.want)
				}
				return err
			})
		}
	})
}

// Each meter has two exchanges, and its readings are from a minute to over a year apart. Feeder 30 differs in all but those next to the first, and the one before the second.
func TestADeleteComparesTheReadingsOfManyExchangesInFewScans(t *testing.T) {
	tellRefiling(t, map[string]refiling{"undeclared": {ids: declared.IDsUndeclared}}, func(j *joiners, _ refiling) {
		const meters = 42
		j.mustWriteBatch(func(points *batch.Builder) {
			for meter := range meters {
				step := int64(time.Minute) << (meter / 2)
				for at, other := range []float64{1, 101, 102, 1, 104, 1} {
					points.Add([]byte(j.point("20", meter, 0).Key()+j.point("20", meter, 0).Meter), int64(at)*step, float64(100+at))
					points.Add([]byte(j.point("30", meter, 0).Key()+j.point("30", meter, 0).Meter), int64(at)*step, other)
				}
				e := exchangeOf(j.point("", meter, 0).Series)
				for _, after := range []int64{1, 4} {
					e.Feeder, e.Time = "20", time.Unix(0, after*step+step/2)
					e.Points(points.Add)
				}
			}
		})
		d, scans := j.beginErase(j.w.newClient(), protocol.EraseRequest{Spans: []keys.Span{keys.Feeders("20", "20")}, From: keys.MinTime, To: keys.MaxTime}, math.MaxInt), 0
		d.detains = func(call *route.Call) bool {
			if call.Method == protocol.MethodScan {
				scans++
			}
			return false
		}
		if j.w.until("the delete has ended", func() bool { return d.ended }); scans > 5*meters { // four of them read its exchanges
			t.Errorf("it takes %d scans for %d meters", scans, meters)
		}
		a := &analyst{w: j.w, client: j.w.newClient()}
		a.interrupt(math.MaxInt, nil, func() error {
			left, err := query.Exchanges(context.Background(), a, read.Request{Spans: []keys.Span{keys.Feeders("30", "30")}, To: math.MaxInt64})
			if len(left) != 2*meters {
				t.Errorf("%d exchanges are left of %d", len(left), 2*meters)
			}
			for i, e := range left {
				if math.IsNaN(e.Final) != (i%2 == 1) {
					t.Errorf("exchange %d has the final reading %v", i, e.Final)
				}
			}
			return err
		})
	})
}

func TestATotalIncreaseKeepsAnExchangeThatADeleteHandsToATwinMeanwhile(t *testing.T) {
	stories := map[string]refiling{"up": {ids: declared.IDsUndeclared, from: "20", to: "30"}, "down": {ids: declared.IDsUndeclared, from: "30", to: "20"}}
	tellRefiling(t, stories, func(j *joiners, r refiling) {
		a, admin, meter := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient(), 0
		for _, kind := range []string{"increase of all", "increase of a span", "increase of the meter"} {
			for scans, more := 0, true; more; scans++ {
				meter++
				j.mustWriteRegister(r.from, meter)
				j.mustDeclareOn(meter, r.from)
				j.mustWriteRegister(r.to, meter)
				p, got := everyPlan(j.point("", meter, 0).Series)[kind], 0.0
				more = a.interrupt(scans, func() { j.beginDelete(admin, meter, math.MaxInt, r.from).finish() }, func() (err error) { got, err = a.gist(p); return err })
				if got != 4.25 {
					t.Errorf("%s gives %v for 4.25, with a delete after %d scans", kind, got, scans)
				}
			}
		}
	})
}
