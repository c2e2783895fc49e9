package read_test

import (
	"errors"
	"runtime"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
)

// allocated returns the MiB that a query takes from the heap, keepers included.
func (w *world) allocated(request read.Request) (mib uint64, rows []routetest.Summary, err error) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	k := w.startDigest(request, &rows)
	w.Run()
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) >> 20, rows, k.Op.Err()
}

// Each frame has far fewer rows than the limit, and the series has ten times as many.
func TestOversizedTotalIsRefusedBeforeItIsGathered(t *testing.T) {
	for _, increase := range []bool{false, true} {
		w := newWorld(t, 1, 5)
		w.Cluster.BlockPoints, w.Cluster.FrameBytes = 50, 64
		for at := int64(0); at < 10*digest.MaxRows; at += 1000 {
			w.Cluster.Load(callertest.Row(1, 1, 0, 0).Series, []int64{at * second}, []float64{float64(at)})
		}
		request := callertest.Feeders(1, 1)
		request.Digest = spec(digest.Totals, 1)
		request.Digest.Increase = increase
		if mib, rows, err := w.allocated(request); !errors.Is(err, route.ErrInvalid) || len(rows) > 0 || mib > 1000 {
			t.Errorf("increase %v: %d rows and %v, after %d MiB", increase, len(rows), err, mib)
		}
	}
}
