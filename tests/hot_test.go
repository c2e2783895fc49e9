package tests

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"meterline/client"
)

func TestHotRangeIsSplitAndSpread(t *testing.T) {
	c := startCluster(t, setup{nodes: 7})
	// At about a byte a point, this is enough to split for load and too little to split for size.
	const slots = 4000
	random := rand.New(rand.NewPCG(1, 2))
	var points []client.Point
	for meter := range fleetSize {
		for slot := range int64(slots) {
			points = append(points, client.Point{
				Feeder: strconv.Itoa(meter / metersPerFeeder), Meter: strconv.Itoa(meter), Channel: "kw",
				Time: slotTime(slot), Value: float64(random.IntN(100)),
			})
		}
	}
	check(t, c.db.Write(t.Context(), points))
	// That write is a load too, and now and then is enough for a split.
	spans, seatless := c.stillFor(settleTime), c.nodes
	splits := c.logged("why=load")
	for _, s := range spans {
		seatless = without(seatless, s.seats...)
	}
	check(t, expect(len(spans) <= 1+splits, "there are %d ranges before the load, and %d splits for load", len(spans), splits))

	var readers sync.WaitGroup
	var stopping atomic.Bool
	defer func() { stopping.Store(true); readers.Wait() }()
	for first := range 8 {
		readers.Go(func() {
			for meter := first; !stopping.Load() && !t.Failed(); meter += 8 {
				rows, count := c.db.Query(t.Context(), oneMeter(meter%fleetSize).query), 0
				for rows.Next() {
					count += len(rows.Columns().Times)
				}
				if rows.Err() != nil || count != slots {
					t.Errorf("a query of the hot range gave %d points, and the error %v", count, rows.Err())
				}
			}
		})
	}
	eventually(t, "a split for load, and reads on a node that had no seat", func() error {
		helps := func(n *node) bool { return n.metric("meterline_points_read_total") > 0 }
		return errors.Join(
			expect(len(c.ranges()) > len(spans) && c.logged("why=load") > splits, "it has not split"),
			expect(slices.ContainsFunc(seatless, helps), "none has any"))
	})
}
