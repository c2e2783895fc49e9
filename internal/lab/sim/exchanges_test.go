package sim

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	exchanges "meterline/internal/caller/exchange"
	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

func (j *joiners) mustErase(span keys.Span, before int64) {
	j.insist("deleting", func(c *client, then func(error)) {
		var err error
		c.runErrand(time.Minute, func(cluster settle.Cluster) {
			err = settle.Tell(cluster, protocol.EraseRequest{Spans: []keys.Span{span}, From: keys.MinTime, To: before})
		}, func() { then(err) })
	})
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
				j.mustDeclare(exchangeOf(name))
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
		j.mustDeclare(exchangeOf(name))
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
				j.mustDeclare(e)
				var got float64
				more = a.interrupt(scans, func() { j.mustWriteRegister(r.to, meter) }, func() (err error) { got, err = a.gist(everyPlan(name)[kind]); return err })
				if got != 4.25 {
					t.Errorf("%s gives %v for 4.25, with a copy from %q to %q after %d scans", kind, got, r.from, r.to, scans)
				}
			}
		}
	})
}

// Each meter has also had a reading with no feeder, on another channel.
func TestAnExchangeHoldsOnAnyFeederThatAnIncreaseFollowsItsMeterTo(t *testing.T) {
	tellRefiling(t, map[string]refiling{"down": {ids: declared.IDsUnique, from: "30", to: "20"}}, func(j *joiners, r refiling) {
		a, meter := &analyst{w: j.w, client: j.w.newClient()}, 0
		for _, kind := range []string{"increase of all", "increase by meter of all", "increase of the meter", "increase by meter of the meter"} {
			for scans, more := 0, true; more; scans++ {
				meter++
				name := j.point("", meter, 0).Series
				e := exchangeOf(name)
				e.Feeder = r.from
				j.mustWriteBatch(func(points *batch.Builder) { points.Add([]byte(name.Key()), 0, 1) })
				j.mustWriteRegister(r.from, meter)
				j.mustDeclare(e)
				var got float64
				more = a.interrupt(scans, func() { r.carryOut(j, meter) }, func() (err error) { got, err = a.gist(everyPlan(name)[kind]); return err })
				if got != 4.25 {
					t.Errorf("%s gives %v for 4.25, with a copy after %d scans", kind, got, scans)
				}
			}
		}
	})
}

func TestATotalIncreaseKeepsAnExchangeWhoseFeederIsDeletedMeanwhile(t *testing.T) {
	stories := map[string]refiling{"up": {ids: declared.IDsUndeclared, from: "20", to: "30"}, "down": {ids: declared.IDsUndeclared, from: "30", to: "20"}}
	tellRefiling(t, stories, func(j *joiners, r refiling) {
		a, admin, meter := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient(), 0
		for _, kind := range []string{"increase of all", "increase of a span", "increase of the meter"} {
			for scans, more := 0, true; more; scans++ {
				meter++
				j.mustWriteRegister(r.from, meter)
				j.mustDeclareOn(meter, r.from)
				j.mustWriteRegister(r.to, meter)
				p, got := everyPlan(j.point("", meter, 0).Series)[kind], 0.0
				more = a.interrupt(scans, func() { j.beginDelete(admin, meter, math.MaxInt, r.from).finish() }, func() (err error) { got, err = a.gist(p); return err })
				if got != 4.25 {
					t.Errorf("%s gives %v for 4.25, with a delete after %d scans", kind, got, scans)
				}
			}
		}
	})
}

// Each reader is held up at each of its scans in turn, while the exchange is declared for another feeder.
func TestAnExchangeIsFoundThoughItIsDeclaredForAnotherFeederMeanwhile(t *testing.T) {
	joined := maps.Clone(refilings)
	maps.DeleteFunc(joined, func(_ string, r refiling) bool { return !turns.Joined(r.ids, r.from, r.to) })
	tellRefiling(t, joined, func(j *joiners, r refiling) {
		a, name := &analyst{w: j.w, client: j.w.newClient()}, j.point("", 1, 0).Series
		j.mustWriteRegister(r.to, 1)
		for kind, p := range increasesOf(name, r.to) {
			for scans, more := 0, true; more; scans++ {
				var got float64
				j.mustDeclareOn(1, r.from)
				more = a.interrupt(scans, func() { j.mustDeclareOn(1, r.to) }, func() (err error) { got, err = a.gist(p); return err })
				if got != 4.25 {
					j.w.failf("%s gives %v for 4.25, with a declaration after %d scans", kind, got, scans)
				}
			}
		}
	})
}

// increasesOf gives each way to ask for the increase of a register that is on one feeder.
func increasesOf(name keys.Series, feeder string) iter.Seq2[string, plan.Plan] {
	plans := everyPlan(name)
	one := plans["increase of a span"]
	one.Select.Feeders = []plan.FeederSpan{{First: feeder, Last: feeder}}
	plans["increase of one feeder"] = one
	return func(yield func(string, plan.Plan) bool) {
		for _, kind := range slices.Sorted(maps.Keys(plans)) {
			if plans[kind].Source == plan.Increases && !yield(kind, plans[kind]) {
				return
			}
		}
	}
}

func (j *joiners) ids() declared.IDs {
	if j.w.unique {
		return declared.IDsUnique
	}
	return declared.IDsUndeclared
}

func (j *joiners) mustChange(change func(*exchanges.Store) error) {
	j.insist("changing exchanges", func(c *client, then func(error)) {
		var err error
		c.runErrand(time.Minute, func(cluster settle.Cluster) { err = change(&exchanges.Store{Cluster: cluster, Moved: true}) }, func() { then(err) })
	})
}

func (j *joiners) mustRecord(r exchanges.Record) {
	j.mustChange(func(s *exchanges.Store) error {
		changes, err := s.Plan([]exchanges.Record{r}, j.ids())
		if err == nil {
			_, err = s.Write(changes)
		}
		return err
	})
}

func (j *joiners) mustDeclare(e declared.Exchange) { j.mustRecord(exchanges.RecordOf(e, j.ids())) }

func (j *joiners) mustDeclareOn(meter int, feeders ...string) {
	e := exchangeOf(j.point("", meter, 0).Series)
	for _, e.Feeder = range feeders {
		j.mustDeclare(e)
	}
}

// mustMisdeclareOn stores the exchange that mustDeclareOn corrects, and replaces none.
func (j *joiners) mustMisdeclareOn(meter int, feeder string) exchanges.Record {
	r := exchanges.RecordOf(exchangeOf(j.point("", meter, 0).Series), j.ids())
	r.Feeder, r.Final = feeder, r.Final+0.25
	j.mustChange(func(s *exchanges.Store) error {
		_, err := s.Write([]exchanges.Record{r})
		return err
	})
	return r
}

// listExchanges returns those of a meter, or of all.
func (a *analyst) listExchanges(meters ...string) (list []declared.Exchange) {
	a.interrupt(math.MaxInt, nil, func() error {
		return query.EachExchange(context.Background(), a, read.Request{Meters: meters, To: keys.MaxTime}, true, func(e declared.Exchange) error {
			list = append(list, e)
			return nil
		})
	})
	return list
}

func (a *analyst) checkExchange(name keys.Series) error {
	list, want := a.listExchanges(name.Meter), exchangeOf(name)
	if len(list) != 1 || list[0].Final != want.Final || list[0].Initial != want.Initial {
		return fmt.Errorf("meter %s is left with the exchanges %v", name.Meter, list)
	}
	return nil
}

// figures returns a plan's sum, and how many of its rows' meters are estimated.
func (a *analyst) figures(p plan.Plan) (sum, marks float64, err error) {
	answer := query.Run(context.Background(), a, &p)
	for answer.Next() {
		figures := answer.Rows().Figures
		sum, marks = sum+sumOf(figures[plan.FigureSum]), marks+sumOf(figures[plan.FigureEstimated])
	}
	return sum, marks, answer.Err()
}

func (a *analyst) increaseOn(name keys.Series, feeder string) (sum, marks float64) {
	a.interrupt(math.MaxInt, nil, func() (err error) {
		sum, marks, err = a.figures(maps.Collect(increasesOf(name, feeder))["increase of one feeder"])
		return err
	})
	return sum, marks
}
