package sim

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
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

// readBesideDeletes has a delete with no end come before each of a query's reads, while a meter reports on the feeder that it has moved to.
// No reading is ever under both feeders.
func readBesideDeletes(t *testing.T, deleted ...keys.Span) {
	t.Parallel()
	_, err := play(1, nil, func(w *world) {
		w.stage(calm)
		a, ended := &analyst{w: w, client: w.newClient()}, false
		var failure error
		report := func(feeder string) {
			var live batch.Builder
			live.Add(keys.AppendSeries(nil, feeder, "moved", loadChannel), int64(w.now), 1)
			failure = cmp.Or(failure, a.errand.Write(&live, func(*route.Write) {}, passChecks))
		}
		a.runErrand(time.Minute, func(c settle.Cluster) {
			a.errand = c.(*errand)
			report("20")
			answer := query.Run(context.Background(), busyHost{a, func() {
				c.Erase(func(r *route.Router, net route.Network, patience time.Duration) *route.Erase {
					return r.Erase(net, protocol.EraseRequest{Spans: deleted, From: keys.MinTime, To: keys.MaxTime}, patience)
				})
				report("30")
			}}, &plan.Plan{Select: plan.Select{Feeders: []plan.FeederSpan{{First: "20", Last: "30"}}, To: keys.MaxTime}})
			for answer.Next() {
				continue
			}
			failure = cmp.Or(failure, answer.Err())
		}, func() { ended = true })
		w.until("the query has ended", func() bool { return ended })
		w.complain(failure)
	})
	must(t, err)
}

func TestAnOpenEndedDeleteOfAMovedMeterIsNoRefiling(t *testing.T) {
	readBesideDeletes(t, keys.Meter("20", "moved"))
}

// Their ids are long, so the record of changes blurs them into one of the whole feeder.
func TestManyDeletesOfOtherMetersAreNoRefiling(t *testing.T) {
	var others []keys.Span
	for meter := range protocol.MaxEraseSpans {
		others = append(others, keys.Meter("20", fmt.Sprintf("m%0120d", meter)))
	}
	readBesideDeletes(t, others...)
}
