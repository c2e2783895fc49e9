package tests

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"meterline/client"
)

// The answer is longer than a client's buffers, so its end is fetched after the faults.
func TestALongAnswerOutlastsARefilingAndTwoKeepers(t *testing.T) {
	t.Parallel()
	const meters, slots = 500, 4000
	c, values := newCluster(t, setup{}).found(), rand.New(rand.NewPCG(1, 1))
	file := func(feeder, meter string) {
		points := make([]client.Point, slots)
		for slot := range points {
			points[slot] = client.Point{Feeder: feeder, Meter: meter, Channel: "kw", Time: slotTime(int64(slot)), Value: values.Float64()}
		}
		check(t, c.db.Write(t.Context(), points))
	}
	file("9", "moving")
	for meter := range meters {
		file("5", strconv.Itoa(meter))
	}
	ranges := c.settle()

	rows, given := c.db.Query(t.Context(), client.Query{All: true}), map[string]int{}
	defer rows.Close()
	for first := true; rows.Next(); first = false {
		if given[rows.Columns().Feeder] += len(rows.Columns().Times); first {
			file("1", "moving")
			check(t, c.db.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("9")}}))
			kill(ranges[len(ranges)-1].keepers[:2]...)
		}
	}
	check(t, rows.Err())
	check(t, expect(len(given) == 2 && given["5"] == meters*slots && given["9"] == slots, "the feeders have %v points", given))
}
