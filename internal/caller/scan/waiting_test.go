package scan_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

func TestAPartialListWaitsOnceForARangeThatIsDown(t *testing.T) {
	w := warmWorld(t)
	request := callertest.Meters("10")
	for meter := 1000; meter < 1320; meter++ {
		w.Cluster.Load(keys.Series{Feeder: "2", Meter: fmt.Sprint(meter), Channel: "kw"}, []int64{1}, []float64{1})
		request.Meters = append(request.Meters, fmt.Sprint(meter))
	}
	w.Kill(5, 6, 7, 8, 9)
	request.Partial = true
	k := w.StartQuery(request)
	w.Run()
	if gaps, err := k.Query().Outcome(); err != nil || len(k.Rows) != 40 || len(gaps) != 320 || k.Took > 4*time.Second {
		t.Errorf("%d points and %d gaps took %v: %v", len(k.Rows), len(gaps), k.Took, err)
	}
}

// startUnread begins a query as Client.Query does, for a caller who reads nothing yet.
func (w *world) startUnread(request read.Request) *callertest.Task {
	k := &callertest.Task{World: w.World}
	query := w.Caller.Query(k, request)
	k.Read = func() bool { return !query.Begun() }
	k.Begin(query)
	w.RunWhile(func() bool { return !query.Begun() })
	return k
}

func TestUnreadQueriesHoldUpNoOthers(t *testing.T) {
	for name, prepare := range map[string]func(*world){
		"with no routes":  func(w *world) { w.RestartClient(route.Config{}) },
		"of a dead range": func(w *world) { w.Kill(5, 6, 7, 8, 9) },
	} {
		w := warmWorld(t)
		prepare(w)
		began := w.Time
		var tasks []*callertest.Task
		for range 200 {
			tasks = append(tasks, w.startUnread(callertest.Feeders(2, 2)))
		}
		if took := w.Time - began; name == "with no routes" && took > 100*ms {
			t.Errorf("200 queries %s took %v to begin", name, took)
		}
		for i, k := range tasks {
			if err := k.Op.Err(); err != nil {
				t.Errorf("query %d %s was not let in: %v", i, name, err)
			}
			k.Query().Close(nil)
		}
	}
}
