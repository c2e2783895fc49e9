package sim

import (
	"context"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// The named feeders are read before a reading moves there, and the empty one only once ids are per feeder.
func TestAQueryMissesNoReadingThatMovedJustBeforeIDsBecamePerFeeder(t *testing.T) {
	tellDeclared(t, func(w *world, d *declarer, _ cluster.RangeID) {
		d.mustWrite(d.point("", 0, 0))
		d.mustWrite(d.point("20", 1, 0))
		c, held, ended := d.clients[1], false, false
		w.complain(w.await(func(then func(error)) { d.read(c, allJoined(), then) })) // so that it knows the ranges
		c.detains = func(call *route.Call) bool {
			if call.Method != protocol.MethodScan {
				return false
			}
			request := routetest.Decode[protocol.ScanRequest](call.Request)
			holds := request.ChangesSince == 0 && request.Selection.Span.Overlaps(keys.EmptyFeeder)
			held = held || holds
			return holds
		}
		found := false
		c.runErrand(time.Minute, func(cluster settle.Cluster) {
			p := allJoinedPlan()
			p.Select.Feeders = []plan.FeederSpan{{Last: "30"}} // one scan, which asks its ranges at once
			answer := query.Run(context.Background(), &analyst{w: w, client: c, errand: cluster.(*errand)}, p)
			for answer.Next() {
				found = found || answer.Columns().Meter == "j0"
			}
			w.complain(answer.Err())
		}, func() { ended = true })
		w.until("the empty feeder is being asked", func() bool { return held })
		w.runFor(50 * time.Millisecond)
		d.mustWrite(d.point("20", 0, 0))
		d.must(declared.IDsPerFeeder)
		c.detains = nil
		if w.until("the read has ended", func() bool { return ended }); !found {
			w.failf("the answer lacks the reading")
		}
	})
}
