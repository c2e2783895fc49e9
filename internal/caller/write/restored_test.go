package write_test

import (
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route/routetest"
)

// A client outlives a restore from backup, and so knows a bound that the cluster no longer has. It cuts a write
// there and the left piece is saved. The range then splits again, and the new half inherits that piece's row.
func TestWriteCutAtABoundFromBeforeARestoreIsWholeOrFails(t *testing.T) {
	for _, splitAt := range []int{2, 3} {
		w := newWorld(t, 1, 5)
		w.Cluster.Split(callertest.FeederKey(2))
		w.Write(callertest.Row(0, 1, 1, 101), callertest.Row(3, 3, 1, 102))

		w.Cluster = routetest.New(1, w.Addrs)
		w.After(500*time.Millisecond, func() { w.Cluster.Split(callertest.FeederKey(splitAt)) })
		left, right := callertest.Row(0, 1, 2, 103), callertest.Row(3, 3, 2, 104)
		w.Cluster.Load(left.Series, []int64{0}, []float64{0})
		w.Cluster.Load(right.Series, []int64{0}, []float64{0})
		if err := w.Write(left, right).Op.Err(); err == nil && w.Cluster.Saves(right.Value) == 0 {
			t.Errorf("with a split at feeder %d the write was acknowledged, and %v was never saved", splitAt, right)
		}
	}
}
