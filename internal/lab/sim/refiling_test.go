package sim

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

var kindsWithValues = []digest.Kind{0, digest.Summaries, digest.Totals, digest.Latest, digest.Stepped, digest.Stays}

// race runs a plan, and has something happen after it has read the keys outside late, and before it reads the values there.
func (j *joiners) race(p *plan.Plan, late keys.Span, meanwhile func(), each func(*plan.Rows)) (answer *query.Answer) {
	w, held, ended := j.w, false, false
	a := &analyst{w: w, client: w.newClient()}
	a.detains = func(call *route.Call) bool {
		if call.Method != protocol.MethodScan {
			return false
		}
		scan := routetest.Decode[protocol.ScanRequest](call.Request)
		detained := scan.ChangesSince == 0 && late.Overlaps(scan.Selection.Span) && slices.Contains(kindsWithValues, digest.KindOf(scan.Digest))
		held = held || detained
		return detained
	}
	a.runErrand(time.Minute, func(c settle.Cluster) {
		a.errand = c.(*errand)
		for answer = query.Run(context.Background(), a, p); answer.Next(); {
			each(answer.Rows())
		}
	}, func() { ended = true })
	w.until("the query is held up", func() bool { return held })
	w.runFor(100 * time.Millisecond)
	meanwhile()
	a.detains = nil
	w.until("the query has ended", func() bool { return ended })
	w.complain(answer.Err())
	return answer
}

// plansOfAMeter are the ways to ask for the readings of meter 0. Those that are apart are SQL's.
func plansOfAMeter() map[string]*plan.Plan {
	joined := plan.Select{Meters: []string{"j0"}, To: int64(30 * 24 * time.Hour)}
	apart := joined
	apart.Apart = true
	return map[string]*plan.Plan{
		"points": {Select: joined}, "points apart": {Select: apart},
		"latest": {Select: joined, Source: plan.Latest}, "latest apart": {Select: apart, Source: plan.Latest},
		"summary": {Select: joined, Source: plan.Summaries, Bucket: plan.Bucket{Every: time.Hour}},
		"count":   {Select: apart, Groups: []plan.Group{{Measures: []plan.Measure{{Op: plan.Count}}}}},
	}
}

// requireOneReading is race for a plan that should find one, and be sure of it.
func (j *joiners) requireOneReading(p *plan.Plan, late string, meanwhile func()) {
	var readings, estimated float64
	j.race(p, keys.Feeders(late, late), meanwhile, func(rows *plan.Rows) {
		for i := range rows.Times {
			if p.Source <= plan.Latest && !p.HasSteps() {
				readings++
			} else if readings += rows.Figures[plan.FigureCount][i]; !p.HasSteps() {
				estimated += rows.Figures[plan.FigureEstimated][i]
			}
		}
	})
	if readings != 1 || estimated != 0 {
		j.w.failf("one reading is given as %v, with %v estimated, by %+v", readings, estimated, *p)
	}
}

func (j *joiners) mustDelete(p point) {
	j.insist("deleting", func(c *client, then func(error)) { j.delete(c, p, then) })
}

// tellUnique gives each feeder a range, and has had meter 0 on both of the named ones.
func tellUnique(t *testing.T, story func(j *joiners, twenty cluster.RangeID)) {
	t.Helper()
	tellJoined(t, func(w *world, _ *joiners, named cluster.RangeID) {
		w.splitAt(named, keys.Feeders("30", "30").Start)
		j := w.newJoiners(declared.IDsUnique)
		j.declare(1, declared.IDsUnique)
		for _, feeder := range []string{"20", "30"} {
			j.mustWrite(j.point(feeder, 0, 0))
			j.mustDelete(j.point(feeder, 0, 0))
		}
		story(j, named)
	})
}

func TestAReadingThatIsDeletedAndSentUnderAnotherFeederComesOnce(t *testing.T) {
	tellUnique(t, func(j *joiners, _ cluster.RangeID) {
		plans, old, fresh := plansOfAMeter(), j.point("20", 0, 1), j.point("30", 0, 1)
		for _, name := range slices.Sorted(maps.Keys(plans)) {
			j.mustWrite(old)
			j.requireOneReading(plans[name], "30", func() {
				j.mustDelete(old)
				j.mustWrite(fresh)
			})
			j.requireOnly(fresh)
			j.mustDelete(fresh)
		}
	})
}

func TestATotalHasOneValueOfAReadingThatIsDeletedAndSentUnderAnotherFeeder(t *testing.T) {
	tellUnique(t, func(j *joiners, _ cluster.RangeID) {
		for _, s := range []plan.Select{{All: true}, {Meters: []string{"j0"}}} {
			s.To, s.Channels = int64(time.Hour), []string{j.point("", 0, 0).Channel}
			total := func(meanwhile func()) (sum float64) {
				p := &plan.Plan{Select: s, Source: plan.Loads, Bucket: plan.Bucket{Every: time.Hour}}
				j.race(p, keys.Meter("30", "j0"), meanwhile, func(rows *plan.Rows) { sum += rows.Figures[plan.FigureSum][0] })
				return sum
			}
			old, fresh := j.point("20", 0, 1), j.point("30", 0, 1)
			j.mustWrite(j.point("30", 0, 0), old)
			before := total(func() {})
			raced := total(func() {
				j.mustDelete(old)
				j.mustWrite(fresh)
			})
			if after := total(func() {}); before == after || raced != before && raced != after {
				j.w.failf("a total is %v between %v and %v", raced, before, after)
			}
			j.mustDelete(fresh)
		}
	})
}

func TestAReadingThatGetsItsFeederComesOnceInEveryQueryOfItsMeter(t *testing.T) {
	tellJoined(t, func(_ *world, j *joiners, _ cluster.RangeID) {
		plans, meter := plansOfAMeter(), 0
		for _, name := range slices.Sorted(maps.Keys(plans)) {
			for _, late := range []string{"", "20"} {
				meter++ // an earlier move would have it read again anyway
				unnamed, named := j.point("", meter, 1), j.point("20", meter, 1)
				plans[name].Select.Meters = []string{named.Meter}
				j.mustWrite(named)
				j.mustDelete(named)
				j.mustWrite(unnamed)
				j.requireOneReading(plans[name], late, func() { j.mustWrite(named) })
			}
		}
	})
}

func TestAnOpenScanTellsOfADebtThatHasComeAndGone(t *testing.T) {
	tellUnique(t, func(j *joiners, twenty cluster.RangeID) {
		r := j.w.settled(twenty)
		j.mustWrite(j.point("20", 1, 0)) // an empty head is not read
		moved := func(meanwhile ...point) (latest whereabouts.Stamp) {
			frames, _ := r.leader.openScan(r)
			defer frames.Close()
			j.mustWrite(meanwhile...)
			for frame := new(protocol.ScanFrame); !frame.Last; latest = max(latest, frame.Moved) {
				parts, _ := frames.Next(false)
				_, err := frame.UnmarshalMsg(bytes.Join(parts, nil))
				j.w.complain(err)
			}
			return latest
		}
		if before := moved(j.point("20", 1, 1)); moved(j.point("20", 0, 1)) <= before {
			j.w.failf("a frame may have a reading that another feeder has shown, and does not say so")
		}
	})
}

func TestAReadingThatGetsItsFeederComesOnceInTheLastReadingsOfAll(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("20", 0, 0), j.point("", 0, 1))
		var times []int64
		p := &plan.Plan{Select: plan.Select{All: true, Channels: []string{j.point("", 0, 0).Channel}, To: keys.MaxTime}, Source: plan.Latest}
		j.race(p, keys.NamedFeeders, func() { j.mustWrite(j.point("20", 0, 1)) }, func(rows *plan.Rows) { times = append(times, rows.Times...) })
		// Feeder 20 has the earlier reading only until the later one has come there.
		if !slices.Equal(times, []int64{int64(time.Minute), 0}) && !slices.Equal(times, []int64{int64(time.Minute)}) {
			w.failf("the last readings are at %v", times)
		}
	})
}

// Meter 1 comes to a second feeder during the first read. A reading of meter 0 may get its feeder while those keys are read again.
func TestAGroupOfAMeterIsWholeThoughItsKeysAreReadAgain(t *testing.T) {
	moved, refiled := new(joiners).point("30", 1, 1), new(joiners).point("30", 0, 0)
	t.Run("moved", func(t *testing.T) { groupBeside(t, map[int]point{3: moved}) })
	t.Run("refiled", func(t *testing.T) { groupBeside(t, map[int]point{3: moved, 5: refiled}) })
}

// groupBeside writes a point before some of a query's reads.
func groupBeside(t *testing.T, writes map[int]point) {
	tellJoined(t, func(w *world, j *joiners, named cluster.RangeID) {
		w.splitAt(named, keys.Feeders("30", "30").Start)
		j.mustWrite(j.point("", 0, 0), j.point("30", 0, 1), j.point("20", 1, 0))
		p := &plan.Plan{
			Select: plan.Select{All: true, Channels: []string{j.point("", 0, 0).Channel}, To: keys.MaxTime},
			Groups: []plan.Group{{By: plan.Meter, Measures: []plan.Measure{{Op: plan.Count}}, Having: plan.Condition{{{In: plan.Below(9)}}}}},
		}
		// The reads are the ranges' indexes, the directory's list, the readings and the list again. Then come the pins.
		a, reads := &analyst{w: w, client: w.newClient()}, 0
		host := interrupted{a, func() {
			reads++
			if moving, due := writes[reads]; due {
				a.violation = cmp.Or(a.violation, a.errand.Write(onePoint(moving, 0), func(*write.Write) {}, passChecks))
			}
		}}
		var counts []float64
		w.complain(w.await(func(then func(error)) {
			a.runErrand(time.Minute, func(c settle.Cluster) {
				a.errand = c.(*errand)
				answer := query.Run(context.Background(), host, p)
				for answer.Next() {
					counts = append(counts, answer.Rows().Figures[0]...)
				}
				a.violation = cmp.Or(a.violation, answer.Err())
			}, func() { then(a.violation) })
		}))
		if !slices.Equal(counts, []float64{2, 2}) {
			w.failf("two meters have %v readings", counts)
		}
	})
}

// interrupted has something happen before each read of a query.
type interrupted struct {
	*analyst
	before func()
}

func (i interrupted) Drive(ctx context.Context) query.Driver {
	i.before()
	return i.analyst.Drive(ctx)
}

// Each meter's debt is left unpaid until the next one's has begun.
func TestAScanGetsPastDebtsThatFollowEachOtherWithNoBreak(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		const first, last = 10, 17
		for meter := first; meter <= last; meter++ {
			j.mustWrite(j.point("", meter, 0))
		}
		unpaid, answered := keys.EmptyFeeder, false
		w.holdsUpJobs = func(call *route.Call) bool {
			return call.Method == protocol.MethodTicket && keys.Spans(routetest.Decode[protocol.EraseRequest](call.Request).Spans).Overlaps(unpaid)
		}
		for meter := last; meter >= first && !answered; meter-- {
			j.write(w.newClient(), []point{j.point("20", meter, 0)}, func(error) {})
			w.runFor(600 * time.Millisecond) // so that it has a payer of its own
			if unpaid.End = keys.Meter("", j.point("", meter, 0).Meter).End; meter == last {
				j.read(j.clients[0], read.Request{Spans: []keys.Span{keys.Feeders("20", "20")}}, func(err error) { w.complain(err); answered = true })
			}
		}
		if !answered {
			w.failf("a query has not got past any debt")
		}
		w.holdsUpJobs = nil
		w.runFor(5 * time.Second)
	})
}
