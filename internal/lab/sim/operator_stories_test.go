package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	operating "meterline/internal/caller/admin"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/declared"
	"meterline/internal/wire/protocol"
)

// Each step goes to the directory first, so an interrupted run can leave that a step ahead of the points.
func TestARestoreOfExchangesGoesOnWhereverItWasInterrupted(t *testing.T) {
	t.Parallel()
	o := new(operator)
	o.run(t, 2, func() {
		o.send(0, 1, allHours)
		o.declareFor(swap{0, swapHours[0]}, 1)
		o.backUp()
		for _, step := range []restoring.Step{restoring.Claim, restoring.Open, restoring.Seal, restoring.Lift} {
			o.declareFor(swap{0, swapHours[0]}, 1)
			first, interrupt := context.WithCancel(context.Background())
			o.weather.intercept = func(_ *machine, x *exchange) bool {
				if x.method != protocol.MethodMark {
					return false
				}
				request := routetest.Decode[protocol.EraseRequest](x.request)
				if request.Mark.Step == step && request.Range == pointsRange {
					interrupt()
				}
				return first.Err() != nil
			}
			o.wait(time.Minute, func(context.Context) {
				_, _ = o.client.Restore(first, o.backups[0].Storage, operating.RestoreOptions{Overwrite: true})
			})
			if o.weather.intercept = nil; first.Err() == nil {
				o.failf("the story is stuck before %s", step)
			}
			o.do(fmt.Sprint("restore after an interrupted ", step), func(ctx context.Context) error {
				_, err := o.client.Restore(ctx, o.backups[0].Storage, operating.RestoreOptions{Overwrite: true})
				return err
			})
			o.restore(o.backups[0].books, anyOne, true)
			o.followers = followers{}
			o.audit()
		}
	})
}

func TestADeleteTakesAnExchangeThatTheOtherFeederHasItsOwnFor(t *testing.T) {
	t.Parallel()
	o, s := new(operator), swap{0, swapHours[1]}
	o.run(t, 1, func() {
		o.send(0, 2, allHours)
		o.declareFor(s, 2)
		o.send(0, 1, hours{s.hour + 1, bookHours})
		o.changeIDsTo(declared.IDsPerFeeder)
		o.declareFor(s, 1)
		o.do("delete", func(ctx context.Context) error { return o.client.Delete(ctx, selectionOf(anyOne, 2)) })
		o.delete(anyOne, 2, allHours)
		o.audit()
	})
}

func TestARefilingFromAnExchangeOnFollowsTheBooks(t *testing.T) {
	t.Parallel()
	o, s := new(operator), swap{0, swapHours[0]}
	o.run(t, 1, func() {
		o.send(0, 1, allHours)
		o.declareFor(s, 1)
		o.send(0, 2, hours{s.hour + 1, bookHours})
		o.do("delete", func(ctx context.Context) error {
			of := selectionOf(0, 1)
			of.From = hourTime(s.hour)
			return o.client.Delete(ctx, of)
		})
		o.delete(0, 1, hours{s.hour, bookHours})
		o.audit()
	})
}

func TestAPreparedDeleteTakesAnExchangeThatHasYetToBeMoved(t *testing.T) {
	t.Parallel()
	o := &operator{old: true}
	o.run(t, 1, func() {
		o.send(0, 1, allHours)
		for o.tally["store"] == 0 {
			o.storeOldExchange()
		}
		o.convert()
		o.requireHealth()
		o.do("delete", func(ctx context.Context) error {
			prepared, err := o.client.PrepareDelete(ctx, selectionOf(0, anyOne))
			if err != nil {
				return err
			}
			return prepared.Do(ctx)
		})
		o.delete(0, anyOne, allHours)
		o.audit()
	})
}

func TestASlowDeleteLeavesNoReadingsWithoutTheirExchange(t *testing.T) {
	t.Parallel()
	o := new(operator)
	o.run(t, 1, func() {
		for meter := range bookMeters {
			o.send(meter, 1, allHours)
			o.declareFor(swap{meter, swapHours[0]}, 1)
		}
		o.audit()
		o.weather.intercept = func(to *machine, x *exchange) bool {
			slow := x.method == protocol.MethodTicket && routetest.Decode[protocol.EraseRequest](x.request).Range == pointsRange
			if slow {
				to.after(500*time.Millisecond, func() { to.admit(x) })
			}
			return slow
		}
		o.do("delete", func(ctx context.Context) error { return o.client.Delete(ctx, selectionOf(anyOne, 1)) })
		o.delete(anyOne, 1, allHours)
		o.audit()
	})
}

func TestAPullTellsOfAMarkThatAnotherFeederBringsOrEnds(t *testing.T) {
	t.Parallel()
	o, s := new(operator), swap{0, swapHours[1]}
	o.run(t, 1, func() {
		o.send(0, noFeeder, allHours)
		o.declareFor(s, noFeeder)
		o.send(0, 3, allHours)
		o.audit()
		step := cell{s.meter, 3, s.hour}
		for _, act := range []func(){func() { o.declareFor(swap{0, swapHours[0]}, 2) }, func() { o.deleteOf(0, 2, hours{0, s.hour}) }} {
			before := o.figures[step]
			act()
			if o.audit(); !o.ofFeeders[step.feeder].told[step] {
				o.failf("the increase has gone from %+v to %+v, and no pull has given its readings", before, o.figures[step])
			}
		}
	})
}
