package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The first round merges the twins on the named feeder, and withdraws them with a correction whose reading is deleted.
func TestMergedTwinsThatArePlacedAgainHeedAChangeOfIDs(t *testing.T) {
	withdrawTwins(t, declared.IDsUndeclared, "")
}

// The first round gives both the later value, so the second cannot tell that they differed.
func TestTwinsThatArePlacedAgainHeedTheEndOfUniqueIDs(t *testing.T) {
	withdrawTwins(t, declared.IDsUnique, "30")
}

func withdrawTwins(t *testing.T, ids declared.IDs, second string) {
	t.Parallel()
	must(t, symptomOf(t, calm, func(w *world) error {
		d := w.newJoiners(declared.IDsUndeclared).newDeclarer()
		if ids != declared.IDsUndeclared {
			d.must(ids)
		}
		unnamed, corrected := d.point("", 0, 0), d.point("20", 1, 0)
		d.mustWrite(unnamed)
		d.mustWrite(corrected)

		c, held := d.clients[1], false
		var deleted, checked, confirmed bool
		c.timeout = time.Minute
		c.detains = func(call *route.Call) bool {
			checked = checked || deleted && call.Method == protocol.MethodScan
			if call.Method != protocol.MethodWrite {
				return false
			}
			asks := routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Asks
			confirmed = confirmed || checked && asks
			holds := !asks && (!deleted || confirmed)
			held = held || holds
			return holds
		}
		var outcome error
		written := false
		d.write(c, []point{d.point("20", 0, 0), d.point(second, 0, 0), d.point("", 1, 0)}, func(err error) { outcome, written = err, true })
		w.until("the first round is on its way", func() bool { return held })
		w.complain(w.await(func(then func(error)) { d.delete(d.clients[0], corrected, then) }))
		deleted, held = true, false
		w.until("the second round is on its way", func() bool { return held })
		d.must(declared.IDsPerFeeder)
		c.detains = nil
		w.until("the write has ended", func() bool { return written })

		// The joiners' own read would end the story at the wrong value.
		var answer []reading
		w.complain(w.await(func(then func(error)) {
			var err error
			c.runErrand(time.Minute, func(cluster settle.Cluster) {
				request := read.Request{Spans: []keys.Span{keys.EmptyFeeder}, From: keys.MinTime, To: keys.MaxTime}
				err = cluster.Read(request, func(q *read.Query) bool {
					eachPoint(q.Columns(), func(p point, value float64) { answer = append(answer, reading{p, value}) })
					return true
				}).Err()
			}, func() { then(err) })
		}))
		if outcome == nil && slices.Contains(answer, reading{unnamed, 0}) {
			w.failf("the write is acknowledged, and the empty feeder has its older value: %v", answer)
		}
		return nil
	}))
}
