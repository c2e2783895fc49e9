package route_test

import (
	"testing"
	"time"

	"meterline/internal/caller/route/routetest"
)

// A client outlives a restore from backup, and so knows a bound that the cluster no longer has. It cuts a write
// there and the left piece is saved. The range then splits again, and the new half inherits that piece's row.
func TestWriteCutAtABoundFromBeforeARestoreIsWholeOrFails(t *testing.T) {
	for _, splitAt := range []int{2, 3} {
		w := newWorld(t, 1, 5)
		w.cluster.Split(feederKey(2))
		w.write(row(0, 1, 1, 101), row(3, 3, 1, 102))

		w.cluster = routetest.New(1, w.addrs)
		w.after(500*time.Millisecond, func() { w.cluster.Split(feederKey(splitAt)) })
		left, right := row(0, 1, 2, 103), row(3, 3, 2, 104)
		w.cluster.Load(left.Series, []int64{0}, []float64{0})
		w.cluster.Load(right.Series, []int64{0}, []float64{0})
		if err := w.write(left, right).op.Err(); err == nil && w.cluster.Saves(right.Value) == 0 {
			t.Errorf("with a split at feeder %d the write was acknowledged, and %v was never saved", splitAt, right)
		}
	}
}
