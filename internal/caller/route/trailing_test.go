package route_test

import (
	"fmt"
	"slices"
	"testing"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

const replacedValue = -1

// loadCopies gives two meters stretches of readings with no feeder, with one, and with none and then one. Feeder 1's are to be deleted.
func (c *chaos) loadCopies() {
	for _, meter := range []string{"0", "1"} {
		for _, channel := range []string{"", "kw", "volts"} {
			feeder, replaces := "", false
			for at := int64(-60); at < 0; at++ {
				if c.rand.IntN(12) == 0 {
					feeder, replaces = []string{"", "1", "1", "2"}[c.rand.IntN(4)], c.rand.IntN(3) > 0
				}
				if replaces {
					c.cluster.Load(keys.Series{Meter: meter, Channel: channel}, []int64{at}, []float64{replacedValue})
				}
				c.cluster.Load(keys.Series{Feeder: feeder, Meter: meter, Channel: channel}, []int64{at}, []float64{float64(-at)})
			}
			c.cluster.Split(keys.Key{Series: keys.Series{Meter: meter, Channel: channel}.Key(), Time: -c.rand.Int64N(120)})
		}
	}
}

// The delete takes the copies and then their replacements, each before some call of the query.
func TestAQueryThatOverlapsADeleteGivesNoReplacedCopy(t *testing.T) {
	for seed := range uint64(400) {
		c := &chaos{world: newWorld(t, seed, 8)}
		c.cluster.FrameBytes = 40
		c.loadCopies()
		for range c.rand.IntN(12) {
			c.disturb()
		}
		request := meters("0", "1")
		if seed%2 == 1 {
			c.expect(request) // so that it guesses the feeders
		}
		before := c.cluster.Rows()
		if seed%4 >= 2 {
			request.Digest = &digest.Spec{Kind: digest.Latest}
		}
		calls, copiesAt := 0, c.rand.IntN(30)
		replacementsAt := copiesAt + c.rand.IntN(3)
		c.serve = func(call *route.Call) reply {
			if calls == copiesAt {
				c.cluster.Remove(func(r routetest.Row) bool {
					return r.Feeder == "" && slices.ContainsFunc(before, func(other routetest.Row) bool {
						return other.Series == keys.Series{Feeder: "1", Meter: r.Meter, Channel: r.Channel} && other.Time == r.Time
					})
				})
			}
			if calls++; calls-1 == replacementsAt {
				c.cluster.Remove(func(r routetest.Row) bool { return r.Feeder == "1" })
			}
			return c.unreliable(call)
		}
		k := c.startQuery(request)
		c.runWhile(func() bool { return true })
		if err := k.op.Err(); err != nil || slices.ContainsFunc(k.rows, func(r routetest.Row) bool { return r.Value == replacedValue }) {
			t.Fatalf("seed %d: %v, with %v", seed, err, k.rows)
		}
		spared := func(rows []routetest.Row) string {
			return fmt.Sprint(slices.DeleteFunc(rows, func(r routetest.Row) bool { return r.Feeder == "1" }))
		}
		if got, want := spared(k.rows), spared(routetest.Answer(before, meters("0", "1"))); request.Digest == nil && got != want {
			t.Fatalf("seed %d:\n got %s\nwant %s", seed, got, want)
		}
	}
}
