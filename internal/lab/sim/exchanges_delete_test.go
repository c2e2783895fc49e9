package sim

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	exchanges "meterline/internal/caller/exchange"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var uniqueIDs = map[string]refiling{"unique": {ids: declared.IDsUnique}}

var undeclaredIDs = map[string]refiling{"undeclared": {ids: declared.IDsUndeclared}}

// heldAct is an admin's act that is held up after some of its calls.
type heldAct struct {
	*client
	held, ended bool
}

func (j *joiners) beginAct(c *client, calls int, act func(settle.Cluster) error) *heldAct {
	d := &heldAct{client: c}
	var passed []*route.Call
	d.detains = func(call *route.Call) bool {
		if len(passed) < calls && !slices.Contains(passed, call) {
			passed = append(passed, call)
		}
		detained := !slices.Contains(passed, call)
		d.held = d.held || detained
		return detained
	}
	var err error
	d.runErrand(time.Minute, func(c settle.Cluster) { err = act(c) }, func() { d.ended = true; j.w.complain(err) })
	return d
}

// beginDelete is of one meter on some feeders.
func (j *joiners) beginDelete(c *client, meter, calls int, feeders ...string) *heldAct {
	return j.beginErase(c, calls, exchanges.Selection{Meters: []string{j.point("", meter, 0).Meter}, From: keys.MinTime, To: keys.MaxTime}, feeders...)
}

// beginErase does as package admin does.
func (j *joiners) beginErase(c *client, calls int, of exchanges.Selection, feeders ...string) *heldAct {
	request, d := protocol.EraseRequest{From: of.From, To: of.To}, exchanges.Delete{Selection: of, IDs: j.ids()}
	for _, feeder := range feeders {
		d.Feeders = append(d.Feeders, keys.Feeders(feeder, feeder))
		for _, meter := range of.Meters {
			request.Spans = append(request.Spans, keys.Meter(feeder, meter))
		}
	}
	if len(of.Meters) == 0 {
		request.Spans = d.Feeders
	}
	return j.beginAct(c, calls, func(c settle.Cluster) error {
		d.Store = &exchanges.Store{Cluster: c, Moved: true}
		found := false
		erased, err := d.Recall(func() { found = true })
		if d.Erased = erased; err != nil && found {
			return err
		}
		if err := erased.Objection(); err != nil {
			return err
		}
		if err := settle.Tell(c, request); err != nil {
			return err
		}
		d.Store = &exchanges.Store{Cluster: c, Moved: true}
		return d.Run()
	})
}

// around reports whether the act was held up.
func (d *heldAct) around(meanwhile func()) bool {
	d.w.until("the act is held up", func() bool { return d.held || d.ended })
	meanwhile()
	d.finish()
	return d.held
}

func (d *heldAct) finish() {
	d.detains = nil
	d.w.until("the act has ended", func() bool { return d.ended })
}

// mustSurround writes the readings next to a meter's exchange on some feeders, and an earlier and a later one on feeders 25 and 35.
func (j *joiners) mustSurround(meter int, feeders ...string) {
	minutes := map[string][]int{"25": {0}, "35": {3}}
	for _, feeder := range feeders {
		minutes[feeder] = []int{1, 2}
	}
	for _, feeder := range append(feeders, "25", "35") {
		j.mustWriteBatch(func(points *batch.Builder) {
			for _, at := range minutes[feeder] {
				p := j.point(feeder, meter, at)
				points.Add([]byte(p.Key()+p.Meter), p.time, float64(100+at))
			}
		})
	}
}

func TestTwoDeletesAtOnceKeepAnExchange(t *testing.T) {
	for name, holders := range map[string][]string{"on both": {"20", "30"}, "on the first": {"20"}, "on the second": {"30"}} {
		t.Run(name, func(t *testing.T) {
			tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
				a, first, second := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient(), j.w.newClient()
				for calls, more := 0, true; more; calls++ {
					meter := calls
					j.mustSurround(meter, "20", "30")
					j.mustDeclareOn(meter, holders...)
					more = j.beginDelete(first, meter, calls, "20").around(func() { j.beginDelete(second, meter, math.MaxInt, "30").finish() })
					j.w.complain(a.checkExchange(j.point("", meter, 0).Series))
				}
				for meter := 100; meter < 105; meter++ {
					j.mustSurround(meter, "20", "30")
					j.mustDeclareOn(meter, holders...)
					inStep := j.beginDelete(first, meter, math.MaxInt, "20")
					j.beginDelete(second, meter, math.MaxInt, "30").finish()
					inStep.finish()
					j.w.complain(a.checkExchange(j.point("", meter, 0).Series))
				}
			})
		})
	}
}

// declareDuringDeletes tries every moment. One of the heirs lies between the deleted feeders.
func (j *joiners) declareDuringDeletes() (wrong error) {
	a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
	for calls, more := 0, true; more && wrong == nil; calls++ {
		meter := calls
		j.mustSurround(meter, "20")
		more = j.beginDelete(admin, meter, calls, "20", "27").around(func() { j.mustDeclareOn(meter, "20") })
		wrong = a.checkExchange(j.point("", meter, 0).Series)
	}
	return wrong
}

func TestAnExchangeThatIsDeclaredDuringADeleteIsKept(t *testing.T) {
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) { j.w.complain(j.declareDuringDeletes()) })
}

// changeDuringDeletes gives each moment of a delete of feeder 20 a meter of its own, whose readings are on feeder 30 too.
func changeDuringDeletes(t *testing.T, change func(j *joiners, meter int, wrong exchanges.Record), check func(a *analyst, name keys.Series) error) {
	stories := maps.Clone(uniqueIDs)
	maps.Copy(stories, undeclaredIDs)
	tellRefiling(t, stories, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, more := 0, true; more; meter++ {
			j.mustWriteRegister("20", meter)
			j.mustWriteRegister("30", meter)
			wrong := j.mustMisdeclareOn(meter, "20")
			more = j.beginDelete(admin, meter, meter, "20").around(func() { change(j, meter, wrong) })
			j.w.complain(check(a, j.point("", meter, 0).Series))
		}
	})
}

func (a *analyst) checkMeasured(name keys.Series, feeder string, want float64) error {
	if sum, marks := a.increaseOn(name, feeder); sum != want || marks != 0 {
		return fmt.Errorf("meter %s has the increase %v for %v, and %v marks", name.Meter, sum, want, marks)
	}
	return nil
}

func TestACorrectionDuringADeleteHoldsOnTheNewFeeder(t *testing.T) {
	changeDuringDeletes(t, func(j *joiners, meter int, _ exchanges.Record) { j.mustDeclareOn(meter, "20") }, func(a *analyst, name keys.Series) error {
		return errors.Join(a.checkExchange(name), a.checkMeasured(name, "30", 4.25))
	})
}

func TestAWithdrawalDuringADeleteHoldsOnTheNewFeeder(t *testing.T) {
	changeDuringDeletes(t, func(j *joiners, _ int, wrong exchanges.Record) {
		j.mustRecord(wrong.Withdrawn())
	}, func(a *analyst, name keys.Series) error {
		if left := a.listExchanges(name.Meter); len(left) > 0 {
			return fmt.Errorf("meter %s still has %v", name.Meter, left)
		}
		return a.checkMeasured(name, "30", 4)
	})
}

// Two feeders have a record each, as earlier versions could leave them. The correction is for a third.
func TestACorrectionDuringADeleteLeavesItsStepMeasured(t *testing.T) {
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, more := 0, true; more; meter++ {
			name := j.point("", meter, 0).Series
			j.mustWriteRegister("20", meter)
			j.mustWriteRegister("30", meter)
			j.mustMisdeclareOn(meter, "20")
			j.mustMisdeclareOn(meter, "25")
			more = j.beginDelete(admin, meter, meter, "20").around(func() { j.mustDeclareOn(meter, "25") })
			j.w.complain(errors.Join(a.checkExchange(name), a.checkMeasured(name, "30", 4.25)))
		}
	})
}

func TestADeleteOfOneOfTwoDifferingExchangesLeavesTheMark(t *testing.T) {
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
		a, name := &analyst{w: j.w, client: j.w.newClient()}, j.point("", 1, 0).Series
		j.mustWriteRegister("20", 1)
		j.mustWriteRegister("30", 1)
		j.mustDeclareOn(1, "30")
		j.mustMisdeclareOn(1, "20")
		j.beginDelete(j.w.newClient(), 1, math.MaxInt, "30").finish()
		if sum, marks := a.increaseOn(name, "20"); marks == 0 {
			j.w.failf("the records differ, but the increase is %v with no mark", sum)
		}
		j.mustDeclareOn(1, "20")
		j.w.complain(errors.Join(a.checkExchange(name), a.checkMeasured(name, "20", 4.25)))
	})
}

func TestADeleteTakesAnExchangeWholeOrNotAtAll(t *testing.T) {
	at := exchangeOf(keys.Series{}).Time.UnixNano()
	tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, c := range []struct {
			from, to int64
			left     int
		}{{at, at + 1, 0}, {at + 1, keys.MaxTime, 1}, {keys.MinTime, at, 1}, {at + 2, at + 3, 1}} {
			name := j.point("", meter, 0).Series
			j.mustWriteRegister("20", meter)
			j.mustDeclareOn(meter, "20")
			j.beginErase(admin, math.MaxInt, exchanges.Selection{Meters: []string{name.Meter}, From: c.from, To: c.to}, "20").finish()
			var stored []exchanges.Record
			j.mustChange(func(s *exchanges.Store) (err error) {
				stored, err = s.All(exchanges.Selection{Meters: []string{name.Meter}, To: keys.MaxTime})
				return err
			})
			if len(stored) != c.left || len(a.listExchanges(name.Meter)) != c.left {
				j.w.failf("a delete from %d to %d leaves %v", c.from, c.to, stored)
			}
		}
	})
}

// Feeder 20 has the readings 100, 101 and so on, and an exchange after the second.
func TestWithUndeclaredIDsAnExchangeFollowsRefiledReadingsAndSparesANamesake(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, c := range []struct {
			other []float64
			kept  int
			sum   float64
		}{
			{[]float64{100, 101, 102, 103}, 1, 3.25}, {[]float64{100, 101.25, 102.25, 103}, 1, 3.25}, {[]float64{100, 101}, 1, 1}, {[]float64{70, 71, 72, 73}, 0, 3},
			{[]float64{100}, 1, 0}, {[]float64{200}, 0, 0},
		} {
			name := j.point("", meter, 0).Series
			j.mustWriteRegister("20", meter)
			j.mustDeclareOn(meter, "20")
			j.mustWriteBatch(func(points *batch.Builder) {
				for at, value := range c.other {
					p := j.point("30", meter, at)
					points.Add([]byte(p.Key()+p.Meter), p.time, value)
				}
			})
			if sum, marks := a.increaseOn(name, "30"); sum != c.sum && marks == 0 || c.kept == 0 && marks > 0 {
				t.Errorf("before the delete, a feeder with %v has the increase %v, and %v marks", c.other, sum, marks)
			}
			j.beginDelete(admin, meter, math.MaxInt, "20").finish()
			if left, wrong := a.listExchanges(name.Meter), a.checkMeasured(name, "30", c.sum); len(left) != c.kept || wrong != nil {
				t.Errorf("a feeder with %v is left with %v: %v", c.other, left, wrong)
			}
		}
	})
}

// Each meter has two exchanges, and its readings are from a minute to over a year apart. Feeder 30 has the same, or for every other meter a namesake's.
func TestADeleteComparesTheReadingsOfManyExchangesInFewScans(t *testing.T) {
	tellRefiling(t, undeclaredIDs, func(j *joiners, _ refiling) {
		const meters = 42
		var records []exchanges.Record
		j.mustWriteBatch(func(points *batch.Builder) {
			records = nil
			for meter := range meters {
				step := int64(time.Minute) << (meter / 2)
				for at := range int64(6) {
					points.Add([]byte(j.point("20", meter, 0).Key()+j.point("20", meter, 0).Meter), at*step, float64(100+at))
					points.Add([]byte(j.point("30", meter, 0).Key()+j.point("30", meter, 0).Meter), at*step, float64(100+at+int64(meter%2)*1000))
				}
				e := exchangeOf(j.point("", meter, 0).Series)
				for _, after := range []int64{1, 4} {
					e.Feeder, e.Time, e.Final, e.Initial = "20", time.Unix(0, after*step+step/2), 100.5+float64(after), 100.25+float64(after)
					records = append(records, exchanges.RecordOf(e, j.ids()))
				}
			}
		})
		for _, r := range records {
			j.mustRecord(r)
		}
		d, scans := j.beginErase(j.w.newClient(), math.MaxInt, exchanges.Selection{From: keys.MinTime, To: keys.MaxTime}, "20"), 0
		d.detains = func(call *route.Call) bool {
			if call.Method == protocol.MethodScan {
				scans++
			}
			return false
		}
		if j.w.until("the delete has ended", func() bool { return d.ended }); scans > 5*meters {
			t.Errorf("it takes %d scans for %d meters", scans, meters)
		}
		left := (&analyst{w: j.w, client: j.w.newClient()}).listExchanges()
		records = slices.DeleteFunc(records, func(r exchanges.Record) bool {
			return !slices.Contains(left, r.Declared())
		})
		for meter := range meters {
			kept := slices.DeleteFunc(slices.Clone(records), func(r exchanges.Record) bool { return r.Meter != j.point("", meter, 0).Meter })
			if len(kept) != 2-meter%2*2 {
				t.Errorf("meter %d keeps %v", meter, kept)
			}
		}
	})
}
