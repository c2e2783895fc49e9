package sim

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// moveExchange does to it what a delete does, and leaves the readings.
func (j *joiners) moveExchange(e declared.Exchange, from, to string) {
	e.Feeder = to
	j.mustWriteBatch(func(points *batch.Builder) { e.Points(points.Add) })
	j.mustErase(e.SpanOn(from), keys.MaxTime)
}

func (j *joiners) mustErase(span keys.Span, before int64) {
	j.insist("deleting", func(c *client, then func(error)) {
		var err error
		c.runErrand(time.Minute, func(cluster settle.Cluster) {
			err = cluster.Erase(func(r *route.Router, net route.Network, patience time.Duration) *route.Erase {
				return r.Erase(net, protocol.EraseRequest{Spans: []keys.Span{span}, From: keys.MinTime, To: before}, patience)
			}).Err()
		}, func() { then(err) })
	})
}

// dodge moves an exchange to the other feeder just before each of the first reads of the one that has it.
func (a *analyst) dodge(j *joiners, e declared.Exchange, from, to string, moves int, read func() error) {
	w, held, ended := a.w, false, false
	j.moveExchange(e, to, from)
	a.detains = func(call *route.Call) bool {
		if call.Method != protocol.MethodScan || moves == 0 {
			return false
		}
		scan := routetest.Decode[protocol.ScanRequest](call.Request)
		kind := digest.KindOf(scan.Digest)
		detained := (kind == digest.Ends || kind == digest.ExchangePoints) && scan.Selection.Span.Overlaps(e.SpanOn(from))
		held = held || detained
		return detained
	}
	var err error
	a.runErrand(time.Minute, func(c settle.Cluster) { a.errand = c.(*errand); err = read() }, func() { ended = true })
	for !ended {
		if w.until("the reader is held up", func() bool { return held || ended }); !ended {
			w.runFor(20 * time.Millisecond)
			j.moveExchange(e, from, to)
			from, to, moves, held = to, from, moves-1, false
		}
	}
	w.complain(err)
}

// readersOfExchanges each give a figure that a missed one would change.
func (a *analyst) readersOfExchanges(name keys.Series, r refiling) map[string]func() (float64, error) {
	some := func(list []digest.Exchange, err error) (float64, error) { return float64(min(len(list), 1)), err }
	readers := map[string]func() (float64, error){"holders": func() (float64, error) {
		return some(query.ExchangesOfMeters(context.Background(), a, []keys.Series{{Feeder: r.from, Meter: name.Meter}, {Feeder: r.to, Meter: name.Meter}}, 0, keys.MaxTime))
	}}
	plans := everyPlan(name)
	one := plans["increase of a span"]
	one.Select.Feeders = []plan.FeederSpan{{First: r.to, Last: r.to}}
	plans["increase of one feeder"] = one
	for kind, p := range plans {
		switch p.Source {
		case plan.Increases:
			readers[kind] = func() (float64, error) { return a.gist(p) }
		case plan.ChannelNames:
			readers["exchanges beside the "+kind] = func() (float64, error) {
				return some(query.Exchanges(context.Background(), a, query.Request(&p.Select)))
			}
		}
	}
	return readers
}

func TestAnExchangeIsFoundThoughItIsHandedOnBeforeEachRead(t *testing.T) {
	joined := maps.Clone(refilings)
	maps.DeleteFunc(joined, func(_ string, r refiling) bool { return !turns.Joined(r.ids, r.from, r.to) })
	tellRefiling(t, joined, func(j *joiners, r refiling) {
		a, name := &analyst{w: j.w, client: j.w.newClient()}, j.point("", 1, 0).Series
		e := declared.Exchange{Meter: name.Meter, Channel: name.Channel + name.Meter, Time: time.Unix(90, 0), Final: 101.5, Initial: 101.25}
		j.mustWriteRegister(r.to, 1)
		readers := a.readersOfExchanges(name, r)
		for _, kind := range slices.Sorted(maps.Keys(readers)) {
			var want float64
			for moves := range 4 {
				a.dodge(j, e, r.from, r.to, moves, func() error {
					got, err := readers[kind]()
					if moves == 0 {
						want = got
					}
					if err == nil && (want == 0 || math.Abs(got-want) > 1e-9) {
						return fmt.Errorf("%s gives %v for %v beside %d moves", kind, got, want, moves)
					}
					return err
				})
			}
		}
	})
}
