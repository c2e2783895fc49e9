package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// tellOnThreeFeeders gives each a range, and the same reading with its own value.
func tellOnThreeFeeders(t *testing.T, story func(w *world, d *declarer)) {
	t.Helper()
	tellDeclared(t, func(w *world, d *declarer, last cluster.RangeID) {
		w.splitAt(last, keys.Feeders("40", "40").Start)
		for _, feeder := range []string{"20", "30", "40"} {
			d.mustWrite(d.point(feeder, 0, 0))
		}
		story(w, d)
	})
}

// requireValues takes the outcomes that the two rules have for the three feeders.
func (d *declarer) requireValues(either ...[]float64) {
	d.w.complain(d.tryRead(read.Request{Spans: []keys.Span{keys.Feeders("20", "40")}}))
	var values []float64
	for _, r := range d.clients[0].answer {
		values = append(values, r.value)
	}
	if !slices.ContainsFunc(either, func(want []float64) bool { return slices.Equal(values, want) }) {
		d.w.failf("the feeders have %v, want one of %v", values, either)
	}
}

// The payer's call is on its way when the last feeder hears of the change.
func correctAcross(ids declared.IDs) func(*world, *declarer) {
	return func(w *world, d *declarer) {
		d.must(declared.IDsUnique)
		// Its first call is turned back for a check, which takes scans.
		asked, checked := false, false
		w.holdsUpJobs = func(call *route.Call) bool {
			asked, checked = asked || call.Method == protocol.MethodWrite, checked || asked && call.Method == protocol.MethodScan
			return checked && call.Method == protocol.MethodWrite
		}
		stored, owed := false, false
		d.client.detains = func(call *route.Call) bool {
			if call.Method != protocol.MethodJoin {
				return false
			}
			request := routetest.Decode[protocol.EraseRequest](call.Request)
			if request.Rule == nil || request.Rule.IDs != ids {
				return false
			}
			stored = true
			return !owed || request.Rule.Announced.IsZero() && keys.Spans(request.Spans).Overlaps(keys.Feeders("20", "30"))
		}
		changed, written := false, false
		d.change(d.client, ids, func(err error) { w.complain(err); changed = true })
		w.until("the ids are stored", func() bool { return stored })
		d.clients[1].timeout = time.Minute
		d.write(d.clients[1], []point{d.point("20", 0, 0)}, func(err error) { w.complain(err); written = true })
		for _, next := range []func(){func() { owed = true }, func() { w.holdsUpJobs = nil }, func() { d.client.detains = nil }} {
			w.runFor(500 * time.Millisecond)
			next()
		}
		w.until("both have ended", func() bool { return changed && written })
		d.requireValues([]float64{3, 3, 3}, []float64{3, 1, 2})
	}
}

func TestACorrectionReachesAllFeedersOrNoneAsIDsBecomeUndeclared(t *testing.T) {
	tellOnThreeFeeders(t, correctAcross(declared.IDsUndeclared))
}

func TestACorrectionReachesAllFeedersOrNoneAsIDsBecomePerFeeder(t *testing.T) {
	tellOnThreeFeeders(t, correctAcross(declared.IDsPerFeeder))
}

// A range that is down may keep a change of ids from ending for long.
func TestCorrectionsGoOnWhileTheEndOfUniqueIDsIsOnlyAnnounced(t *testing.T) {
	tellOnThreeFeeders(t, func(_ *world, d *declarer) {
		d.must(declared.IDsUnique)
		d.interruptAt(true, declared.IDsUndeclared, keys.Feeders("40", "40"))
		d.mustWrite(d.point("20", 0, 0))
		d.requireValues([]float64{3, 1, 2})
		d.mustWrite(d.point("40", 0, 0))
		d.requireValues([]float64{4, 4, 4})
		d.must(declared.IDsUndeclared)
	})
}

// The change began before the upgrade was finished. Then a range with the old rule owes one that has the new.
func TestAnAnnouncementThatComesLateWaitsForNoDebtThatCannotBePaid(t *testing.T) {
	tellOnThreeFeeders(t, func(_ *world, d *declarer) {
		d.must(declared.IDsUnique)
		d.reached = format.V6{}
		d.interrupt(declared.IDsUndeclared, keys.Feeders("20", "20"))
		d.abandon(d.point("20", 0, 0), protocol.MethodScan)
		d.w.holdsUpJobs = nil
		d.insist("announcing", func(c *client, then func(error)) {
			rule := turns.Rule{Version: d.state.Version}
			err := rule.Announced.Set(c.router, true)
			c.runErrand(time.Minute, func(cluster settle.Cluster) {
				err = cmp.Or(err, settle.Tell(cluster, protocol.EraseRequest{Rule: &rule, Spans: []keys.Span{keys.NamedFeeders}}))
			}, func() { then(err) })
		})
	})
}

func TestABatchWithTwinsGoesByOneRuleWhileIDsBecomeUnique(t *testing.T) {
	tellOnThreeFeeders(t, func(w *world, d *declarer) {
		d.interrupt(declared.IDsUnique, keys.EmptyFeeder)
		err := w.await(func(then func(error)) { d.write(d.clients[1], []point{d.point("20", 0, 0), d.point("30", 0, 0)}, then) })
		if d.must(declared.IDsUndeclared); err != nil {
			d.requireValues([]float64{0, 1, 2})
		} else {
			d.requireValues([]float64{4, 4, 4}, []float64{3, 4, 2})
		}
	})
}
