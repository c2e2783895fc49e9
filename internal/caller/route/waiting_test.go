package route_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

func TestAPartialListWaitsOnceForARangeThatIsDown(t *testing.T) {
	w := warmWorld(t)
	request := meters("10")
	for meter := 1000; meter < 1320; meter++ {
		w.cluster.Load(keys.Series{Feeder: "2", Meter: fmt.Sprint(meter), Channel: "kw"}, []int64{1}, []float64{1})
		request.Meters = append(request.Meters, fmt.Sprint(meter))
	}
	w.kill(5, 6, 7, 8, 9)
	request.Partial = true
	k := w.startQuery(request)
	w.run()
	if gaps := k.query().Gaps(); k.op.Err() != nil || len(k.rows) != 40 || len(gaps) != 320 || k.took > 4*time.Second {
		t.Errorf("%d points and %d gaps took %v: %v", len(k.rows), len(gaps), k.took, k.op.Err())
	}
}

// startUnread begins a query as Client.Query does, for a caller who reads nothing yet.
func (w *world) startUnread(request route.Request) *task {
	k := &task{world: w}
	query := w.router.Query(k, request)
	k.read = func() bool { return !query.Begun() }
	k.begin(query)
	w.runWhile(func() bool { return !query.Begun() })
	return k
}

func TestUnreadQueriesHoldUpNoOthers(t *testing.T) {
	for name, prepare := range map[string]func(*world){
		"with no routes":  func(w *world) { w.restartClient(route.Config{}) },
		"of a dead range": func(w *world) { w.kill(5, 6, 7, 8, 9) },
	} {
		w := warmWorld(t)
		prepare(w)
		began := w.now
		var tasks []*task
		for range 200 {
			tasks = append(tasks, w.startUnread(feeders(2, 2)))
		}
		if took := w.now - began; name == "with no routes" && took > 100*ms {
			t.Errorf("200 queries %s took %v to begin", name, took)
		}
		for i, k := range tasks {
			if err := k.op.Err(); err != nil {
				t.Errorf("query %d %s was not let in: %v", i, name, err)
			}
			k.query().Close(nil)
		}
	}
}
