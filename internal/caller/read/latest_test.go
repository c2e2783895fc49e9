package read_test

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

func TestLatestInChaos(t *testing.T) {
	for seed := range uint64(*seeds) {
		c := &chaos{world: newWorld(t, seed, 8)}
		c.Serve = c.unreliable
		for range 60 {
			name := c.series()
			for time := -c.Rand.Int64N(60); time < 0 && c.Rand.IntN(9) > 0; time += 1 + c.Rand.Int64N(3) {
				c.Cluster.Load(name, []int64{time}, []float64{float64(c.Rand.IntN(3))})
			}
		}
		history := c.Cluster.Rows()
		answers := map[*callertest.Task][]routetest.Row{}
		for range 30 {
			c.disturb()
			request := c.request()
			request.From, request.Digest = keys.MinTime, &digest.Spec{Kind: digest.Latest}
			var want []routetest.Row
			for _, row := range routetest.Answer(history, request) {
				switch n := len(want) - 1; {
				case n < 0 || row.Meter != want[n].Meter || row.Channel != want[n].Channel || row.Feeder != want[n].Feeder && len(request.Meters) == 0:
					want = append(want, row)
				case row.Time > want[n].Time:
					want[n] = row
				}
			}
			answers[c.StartQuery(request)] = want
			c.Sleep(time.Duration(c.Rand.ExpFloat64() * float64(15*ms)))
		}
		c.RunWhile(func() bool { return true })
		for k, want := range answers {
			if k.Op.Err() != nil || !slices.Equal(k.Rows, want) {
				t.Fatalf("seed %d: %v\n got %v\nwant %v", seed, k.Op.Err(), k.Rows, want)
			}
		}
	}
}
