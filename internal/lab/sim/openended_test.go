package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// busyHost has something happen before each of a query's reads.
type busyHost struct {
	*analyst
	meanwhile func()
}

func (h busyHost) Drive(ctx context.Context) query.Driver {
	h.meanwhile()
	return h.analyst.Drive(ctx)
}

// No reading is ever under both feeders.
func TestKnownBugAnOpenEndedDeleteOfAMovedMeterPassesForARefiling(t *testing.T) {
	t.Parallel()
	var symptom error
	_, err := play(1, nil, func(w *world) {
		w.stage(calm)
		a, ended := &analyst{w: w, client: w.newClient()}, false
		var unsaved error
		report := func(feeder string) {
			var live batch.Builder
			live.Add(keys.AppendSeries(nil, feeder, "moved", loadChannel), int64(w.now), 1)
			if err := a.errand.Write(&live, func(*route.Write) {}, passChecks); err != nil {
				unsaved = err
			}
		}
		a.runErrand(time.Minute, func(c settle.Cluster) {
			a.errand = c.(*errand)
			report("20")
			answer := query.Run(context.Background(), busyHost{a, func() {
				c.Erase(func(r *route.Router, net route.Network, patience time.Duration) *route.Erase {
					return r.Erase(net, protocol.EraseRequest{Spans: []keys.Span{keys.Meter("20", "moved")}, From: keys.MinTime, To: keys.MaxTime}, patience)
				})
				report("30")
			}}, &plan.Plan{Select: plan.Select{Feeders: []plan.FeederSpan{{First: "20", Last: "30"}}, To: keys.MaxTime}})
			for answer.Next() {
				continue
			}
			if err := answer.Err(); err != nil && strings.Contains(err.Error(), "filed under another feeder") {
				symptom = err
			}
		}, func() { ended = true })
		w.until("the query has ended", func() bool { return ended })
		w.complain(unsaved)
	})
	must(t, err)
	knownbug.Shows(t, symptom)
}
