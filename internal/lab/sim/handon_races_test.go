package sim

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var uniqueIDs = map[string]refiling{"unique": {ids: declared.IDsUnique}}

// feederDelete is an admin's delete of one meter from some feeders.
type feederDelete struct {
	*client
	held, ended bool
}

// beginDelete holds it up after so many calls.
func (j *joiners) beginDelete(c *client, meter, calls int, feeders ...string) *feederDelete {
	request := protocol.EraseRequest{From: keys.MinTime, To: keys.MaxTime}
	for _, feeder := range feeders {
		request.Spans = append(request.Spans, keys.Meter(feeder, j.point("", meter, 0).Meter))
	}
	return j.beginErase(c, request, calls)
}

func (j *joiners) beginErase(c *client, request protocol.EraseRequest, calls int) *feederDelete {
	d := &feederDelete{client: c}
	var passed []*route.Call
	d.detains = func(call *route.Call) bool {
		if len(passed) < calls && !slices.Contains(passed, call) {
			passed = append(passed, call)
		}
		detained := !slices.Contains(passed, call)
		d.held = d.held || detained
		return detained
	}
	var err error
	d.runErrand(time.Minute, func(c settle.Cluster) {
		err = settle.Delete{
			Cluster: c, Check: func(*protocol.EraseRequest) error { return nil },
			HandOn: func(some keys.Spans) (unread keys.Spans, err error) {
				for range 3 {
					if unread, err = settle.HandOnFromDelete(c, &request, some); err == nil {
						break
					}
				}
				return unread, err
			},
		}.Run(request)
	}, func() { d.ended = true; j.w.complain(err) })
	return d
}

// around reports whether the delete was held up.
func (d *feederDelete) around(meanwhile func()) bool {
	d.w.until("the delete is held up", func() bool { return d.held || d.ended })
	meanwhile()
	d.finish()
	return d.held
}

func (d *feederDelete) finish() {
	d.detains = nil
	d.w.until("the delete has ended", func() bool { return d.ended })
}

// mustSurround writes the readings next to a meter's exchange on some feeders, and an earlier and a later one on feeders 25 and 35.
func (j *joiners) mustSurround(meter int, feeders ...string) {
	minutes := map[string][]int{"25": {0}, "35": {3}}
	for _, feeder := range feeders {
		minutes[feeder] = []int{1, 2}
	}
	for _, feeder := range append(feeders, "25", "35") {
		j.mustWriteBatch(func(points *batch.Builder) {
			for _, at := range minutes[feeder] {
				p := j.point(feeder, meter, at)
				points.Add([]byte(p.Key()+p.Meter), p.time, float64(100+at))
			}
		})
	}
}

func (j *joiners) mustDeclareOn(meter int, feeders ...string) {
	e := exchangeOf(j.point("", meter, 0).Series)
	for _, e.Feeder = range feeders {
		j.mustWriteBatch(func(points *batch.Builder) { e.Points(points.Add) })
	}
}

func (a *analyst) checkExchange(name keys.Series) (wrong error) {
	a.interrupt(math.MaxInt, nil, func() error {
		list, err := query.Exchanges(context.Background(), a, read.Request{Meters: []string{name.Meter}, To: keys.MaxTime})
		want := exchangeOf(name)
		if len(list) == 0 || slices.ContainsFunc(list, func(e digest.Exchange) bool { return e.Final != want.Final || e.Initial != want.Initial }) {
			wrong = fmt.Errorf("meter %s is left with the exchanges %v", name.Meter, list)
		}
		return err
	})
	return wrong
}

func TestTwoDeletesAtOnceKeepAnExchange(t *testing.T) {
	for name, holders := range map[string][]string{"on both": {"20", "30"}, "on the first": {"20"}, "on the second": {"30"}} {
		t.Run(name, func(t *testing.T) {
			tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
				a, first, second := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient(), j.w.newClient()
				for calls, more := 0, true; more; calls++ {
					meter := calls
					j.mustSurround(meter, "20", "30")
					j.mustDeclareOn(meter, holders...)
					more = j.beginDelete(first, meter, calls, "20").around(func() { j.beginDelete(second, meter, math.MaxInt, "30").finish() })
					j.w.complain(a.checkExchange(j.point("", meter, 0).Series))
				}
				for meter := 100; meter < 105; meter++ {
					j.mustSurround(meter, "20", "30")
					j.mustDeclareOn(meter, holders...)
					inStep := j.beginDelete(first, meter, math.MaxInt, "20")
					j.beginDelete(second, meter, math.MaxInt, "30").finish()
					inStep.finish()
					j.w.complain(a.checkExchange(j.point("", meter, 0).Series))
				}
			})
		})
	}
}

// declareDuringDeletes tries every moment. One of the heirs lies between the deleted feeders.
func (j *joiners) declareDuringDeletes() (wrong error) {
	a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
	for calls, more := 0, true; more && wrong == nil; calls++ {
		meter := calls
		j.mustSurround(meter, "20")
		more = j.beginDelete(admin, meter, calls, "20", "27").around(func() { j.mustDeclareOn(meter, "20") })
		wrong = a.checkExchange(j.point("", meter, 0).Series)
	}
	return wrong
}

func TestAnExchangeThatIsDeclaredDuringADeleteIsKept(t *testing.T) {
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) { j.w.complain(j.declareDuringDeletes()) })
}
