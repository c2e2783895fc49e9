package httpapi

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// Whatever is runnable stands in front of peers' messages.
func TestACrowdOfRequestsWaitsParked(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callers = 2000
	g := newGateway(t, defaultLimits, nil)
	var crowd sync.WaitGroup
	var answered atomic.Int64
	for range callers {
		crowd.Go(func() {
			for answered.Load() < 10*callers {
				g.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/ping", nil))
				answered.Add(1)
				runtime.Gosched() // as for a next request that is already on its way
			}
		})
	}
	var runnable []uint64
	for sample := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}; len(runnable) == 0 || answered.Load() < 10*callers; runtime.Gosched() {
		runtimemetrics.Read(sample)
		runnable = append(runnable, sample[0].Value.Uint64())
	}
	crowd.Wait()
	slices.Sort(runnable)
	if usual := runnable[len(runnable)/2]; usual > callers/10 {
		t.Errorf("%d of %d callers are usually runnable", usual, callers)
	}
}
