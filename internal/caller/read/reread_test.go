package read_test

import (
	"fmt"
	"slices"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// Readings get their feeders before some calls of the query. The first to do so gives its meter a feeder that the directory did not list.
func TestAMetersAnswerHasEachReadingOnceWhileTheyGetTheirFeeders(t *testing.T) {
	for seed := range uint64(400) {
		c := &chaos{world: newWorld(t, seed, 8)}
		c.Cluster.FrameBytes = 40
		for meter, feeders := range [][]string{{""}, {"", "", "1", "2"}} {
			for _, channel := range []string{"", "kw", "volts"} {
				name := keys.Series{Meter: fmt.Sprint(meter), Channel: channel}
				c.Cluster.Split(keys.Key{Series: name.Key(), Time: -c.Rand.Int64N(120)})
				for at := int64(-60); at < 0; at++ {
					if c.Rand.IntN(12) == 0 {
						name.Feeder = feeders[c.Rand.IntN(len(feeders))]
					}
					c.Cluster.Send(name, at, float64(-at))
				}
			}
		}
		for range c.Rand.IntN(12) {
			c.disturb()
		}
		request := callertest.Meters("0", "1")
		if seed%2 == 1 {
			c.Expect(request) // so that it guesses the feeders
		}
		before := c.Cluster.Rows()
		want := routetest.Answer(before, request)
		if seed%4 >= 2 {
			request.Digest, want = &digest.Spec{Kind: digest.Latest}, slices.DeleteFunc(want, func(r routetest.Row) bool { return r.Time != -1 })
		}
		moves := 40
		c.Serve = func(call *route.Call) callertest.Reply {
			for ; moves > 0 && c.Rand.IntN(3) > 0; moves-- {
				if r := before[c.Rand.IntN(len(before))]; r.Feeder == "" {
					c.Cluster.Send(keys.Series{Feeder: "3", Meter: r.Meter, Channel: r.Channel}, r.Time, r.Value)
				}
			}
			return c.unreliable(call)
		}
		k := c.StartQuery(request)
		c.RunWhile(func() bool { return true })
		if err := k.Op.Err(); err != nil || !slices.EqualFunc(k.Rows, want, func(got, want routetest.Row) bool {
			got.Feeder = want.Feeder
			return got == want
		}) {
			t.Fatalf("seed %d: %v, with\n%v, want\n%v", seed, err, k.Rows, want)
		}
	}
}

// The empty feeder's range is slow to be read, and the other is not.
func TestAListingHasAMeterThatGetsItsFeederMeanwhile(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.Cluster.Split(keys.EmptyFeeder.End)
	w.Cluster.Send(keys.Series{Meter: "1", Channel: "kw"}, 0, 1)
	request := read.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, From: keys.MinTime, To: keys.MaxTime}
	w.Expect(request) // so that it knows the ranges
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method != protocol.MethodScan || !scanOf(call).Selection.Span.Overlaps(keys.EmptyFeeder) {
			return w.Honest(call)
		}
		return callertest.Reply{Cut: true}
	}
	w.After(100*ms, func() {
		w.Cluster.Send(keys.Series{Feeder: "3", Meter: "1", Channel: "kw"}, 0, 1)
		w.Serve = w.Honest
	})
	answer := w.startPlan(plan.Plan{Select: plan.Select{All: true, To: 1}, Source: plan.MeterNames})
	if listed := answer.Next(); !listed || answer.Drain() != nil {
		t.Errorf("the meter is listed: %v, %v", listed, answer.Err())
	}
}
