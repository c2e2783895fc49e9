package sim

import (
	"context"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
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

// redeclare does what naming its feeder does.
func (j *joiners) redeclare(e declared.Exchange, from, to string) {
	old := e.Withdrawn()
	old.Feeder, e.Feeder = from, to
	for _, each := range []declared.Exchange{e, old} {
		j.mustWriteBatch(func(points *batch.Builder) { each.Points(points.Add) })
	}
}

func (j *joiners) mustErase(span keys.Span, before int64) {
	j.insist("deleting", func(c *client, then func(error)) {
		var err error
		c.runErrand(time.Minute, func(cluster settle.Cluster) {
			err = cluster.Erase(func(r *caller.Caller, net route.Network, patience time.Duration) *write.Erase {
				return r.Erase(net, protocol.EraseRequest{Spans: []keys.Span{span}, From: keys.MinTime, To: before}, patience)
			}).Err()
		}, func() { then(err) })
	})
}

// dodge moves an exchange to the other feeder just before each of the first reads of the one that has it.
func (a *analyst) dodge(move func(e declared.Exchange, from, to string), e declared.Exchange, from, to string, moves int, read func() error) {
	w, held, ended := a.w, false, false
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
			move(e, from, to)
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
	tellRefiling(t, joined, func(j *joiners, r refiling) { j.seekExchange(r, j.moveExchange, 3) })
}

func TestAnExchangeIsFoundThoughItIsGivenItsFeederMeanwhile(t *testing.T) {
	tellRefiling(t, map[string]refiling{"named": {ids: declared.IDsUndeclared, to: "20"}}, func(j *joiners, r refiling) { j.seekExchange(r, j.redeclare, 1) })
}

func (j *joiners) seekExchange(r refiling, move func(e declared.Exchange, from, to string), mostMoves int) {
	a, name := &analyst{w: j.w, client: j.w.newClient()}, j.point("", 1, 0).Series
	e := exchangeOf(name)
	j.mustWriteRegister(r.to, 1)
	readers := a.readersOfExchanges(name, r)
	for _, kind := range slices.Sorted(maps.Keys(readers)) {
		for moves := 1; moves <= mostMoves; moves++ {
			var got, want float64
			j.moveExchange(e, r.to, r.from)
			a.dodge(move, e, r.from, r.to, 0, func() (err error) { want, err = readers[kind](); return err })
			a.dodge(move, e, r.from, r.to, moves, func() (err error) { got, err = readers[kind](); return err })
			if want == 0 || math.Abs(got-want) > 1e-9 {
				j.w.failf("%s gives %v for %v beside %d moves", kind, got, want, moves)
			}
		}
	}
}

func exchangeOf(name keys.Series) declared.Exchange {
	return declared.Exchange{Meter: name.Meter, Channel: name.Channel + name.Meter, Time: time.Unix(90, 0), Final: 101.5, Initial: 101.25}
}

// The meter is not owed, since it comes to those feeders during the query.
func TestAMeterThatComesToTheAskedFeedersBringsItsExchangeOrIsLeftOut(t *testing.T) {
	tellRefiling(t, map[string]refiling{"undeclared": {ids: declared.IDsUndeclared}, "unique": {ids: declared.IDsUnique}}, func(j *joiners, _ refiling) {
		a, meter := &analyst{w: j.w, client: j.w.newClient()}, 0
		for _, kind := range []string{"increase of a span", "increase by feeder of a span", "increase of the meter"} {
			for scans, more := 0, true; more; scans++ {
				meter++
				name := j.point("", meter, 0).Series
				j.mustWriteRegister("", meter)
				j.mustWriteBatch(func(points *batch.Builder) { exchangeOf(name).Points(points.Add) })
				p := everyPlan(name)[kind]
				p.Select.Feeders = []plan.FeederSpan{{First: "20", Last: "30"}}
				var got float64
				more = a.interrupt(scans, func() { j.mustWriteRegister("20", meter) }, func() (err error) { got, err = a.gist(p); return err })
				if got != 4.25 && (got != 0 || scans == 0) {
					j.w.failf("%s gives %v for 4.25, with a move after %d scans", kind, got, scans)
				}
			}
		}
	})
}

// The meter comes to feeder 20 after the search. The sum has its readings from before they leave the empty one, and from after they have come.
func TestAnExchangeHoldsIfItsReadingsAreMetWithAndWithoutTheirFeeder(t *testing.T) {
	tellRefiling(t, map[string]refiling{"named": {ids: declared.IDsUndeclared}}, func(j *joiners, _ refiling) {
		w, a, name := j.w, &analyst{w: j.w, client: j.w.newClient()}, j.point("", 1, 0).Series
		j.mustWriteRegister("", 1)
		j.mustWriteBatch(func(points *batch.Builder) { exchangeOf(name).Points(points.Add) })
		var registered, held, ended bool
		reads := 0
		a.detains = func(call *route.Call) bool {
			if call.Method != protocol.MethodScan {
				return false
			}
			scan := routetest.Decode[protocol.ScanRequest](call.Request)
			detained := registered && scan.Selection.Span.Overlaps(keys.Meter("20", name.Meter))
			held = held || detained
			return detained
		}
		host := interrupted{a, func() {
			if reads++; reads == 4 { // after the watch's look, the first pass and the look-up
				a.violation = a.errand.Write(onePoint(j.point("20", 1, 0), 0), func(*write.Write) {}, passChecks)
				registered = true
			}
		}}
		p, sum := everyPlan(name)["increase of the meter"], 0.0
		p.Select.From, p.Select.To = keys.MinTime, keys.MaxTime
		a.runErrand(time.Minute, func(c settle.Cluster) {
			a.errand = c.(*errand)
			for answer := query.Run(context.Background(), host, &p); answer.Next(); {
				sum += sumOf(answer.Rows().Figures[plan.FigureSum])
			}
		}, func() { ended = true })
		w.until("the sum is held up", func() bool { return held })
		w.runFor(20 * time.Millisecond)
		j.mustWriteRegister("20", 1)
		a.detains = nil
		if w.until("the query has ended", func() bool { return ended }); sum != 4.25 || a.violation != nil {
			w.failf("the increase is %v for 4.25: %v", sum, a.violation)
		}
	})
}

func TestAnExchangeHoldsOnAFeederThatItsMeterGetsDuringAnIncreaseOfAll(t *testing.T) {
	stories := map[string]refiling{
		"down": {ids: declared.IDsUnique, from: "30", to: "20"}, "up": {ids: declared.IDsUnique, from: "20", to: "30"}, "named": {ids: declared.IDsUndeclared, to: "20"},
	}
	tellRefiling(t, stories, func(j *joiners, r refiling) {
		a, meter := &analyst{w: j.w, client: j.w.newClient()}, 0
		for _, kind := range []string{"increase of all", "increase by feeder of all", "increase by meter of all"} {
			for scans, more := 0, true; more; scans++ {
				meter++
				name := j.point(r.from, meter, 0).Series
				e := exchangeOf(name)
				e.Feeder = r.from
				j.mustWriteRegister(r.from, meter)
				j.mustWriteBatch(func(points *batch.Builder) { e.Points(points.Add) })
				var got float64
				more = a.interrupt(scans, func() { j.mustWriteRegister(r.to, meter) }, func() (err error) { got, err = a.gist(everyPlan(name)[kind]); return err })
				if got != 4.25 {
					t.Errorf("%s gives %v for 4.25, with a copy from %q to %q after %d scans", kind, got, r.from, r.to, scans)
				}
			}
		}
	})
}
