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
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// refiling sends a meter's readings under another feeder, and may delete them under the first.
type refiling struct {
	ids      declared.IDs
	from, to string
	deletes  deletesWhen
}

type deletesWhen uint8

const (
	deletesNever deletesWhen = iota
	deletesAfter
	deletesBefore
)

var refilings = map[string]refiling{
	"they get a feeder":            {declared.IDsUndeclared, "", "20", deletesNever},
	"a unique id's get a feeder":   {declared.IDsUnique, "", "20", deletesNever},
	"they go to an earlier feeder": {declared.IDsUndeclared, "30", "20", deletesAfter},
	"they go to a later feeder":    {declared.IDsUndeclared, "20", "30", deletesBefore},
	"a unique id's go back":        {declared.IDsUnique, "30", "20", deletesAfter},
	"a unique id's go on":          {declared.IDsUnique, "20", "30", deletesBefore},
	"they lose their feeder":       {declared.IDsUndeclared, "20", "", deletesBefore},
}

// A register has registerReadings, which are a minute and 1 apart.
const registerReadings = 5

func (j *joiners) mustWriteRegister(feeder string, meter int) {
	j.mustWriteBatch(func(points *batch.Builder) {
		for at := range registerReadings {
			p := j.point(feeder, meter, at)
			points.Add([]byte(p.Key()+p.Meter), p.time, float64(100+at))
		}
	})
}

func (j *joiners) mustWriteBatch(fill func(*batch.Builder)) {
	j.insist("writing", func(c *client, then func(error)) {
		var points batch.Builder
		fill(&points)
		var err error
		c.runErrand(time.Minute, func(cluster settle.Cluster) {
			var p *settle.Placement
			if p, err = settle.Place(&points, &settle.LookUp{Cluster: cluster}, &j.loners); err == nil {
				err = cluster.Write(p.Points, func(write *write.Write) { p.Prepare(write, settle.Terms{}) }, p.Check)
			}
		}, func() { then(err) })
	})
}

func (r refiling) carryOut(j *joiners, meter int) {
	if r.deletes == deletesBefore {
		j.mustDelete(j.point(r.from, meter, 0))
	}
	if j.mustWriteRegister(r.to, meter); r.deletes == deletesAfter {
		j.mustDelete(j.point(r.from, meter, 0))
	}
}

// tellRefiling gives each feeder a range. A story tries every moment by itself, so each refiling has just one seed.
func tellRefiling(t *testing.T, refilings map[string]refiling, story func(*joiners, refiling)) {
	t.Parallel()
	for i, name := range slices.Sorted(maps.Keys(refilings)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playSeed(t, uint64(1+i), func(w *world) {
				w.stage(calm)
				w.holdDice(true)
				w.splitAt(w.splitAt(pointsRange, keys.EmptyFeeder.End), keys.Feeders("30", "30").Start)
				r := refilings[name]
				j := w.newJoiners(r.ids)
				j.declare(1, r.ids)
				w.unique = r.ids == declared.IDsUnique
				story(j, r)
			})
		})
	}
}

// interrupt has something happen once a reader's first calls have been answered, and before any later one is. It reports whether there were more.
func (a *analyst) interrupt(first int, meanwhile func(), read func() error) (interrupted bool) {
	w, ended := a.w, false
	var passed []*route.Call
	a.detains = func(call *route.Call) bool {
		if call.Method != protocol.MethodScan && call.Method != protocol.MethodPin || slices.Contains(passed, call) {
			return false
		}
		if len(passed) < first {
			passed = append(passed, call)
			return false
		}
		interrupted = true
		return true
	}
	var err error
	a.runErrand(time.Minute, func(c settle.Cluster) { a.errand = c.(*errand); err = read() }, func() { ended = true })
	if w.until("the reader is held up", func() bool { return interrupted || ended }); interrupted {
		w.runFor(20 * time.Millisecond)
		meanwhile()
	}
	a.detains = nil
	w.until("the reader has ended", func() bool { return ended })
	w.complain(err)
	return interrupted
}

// everyPlan has each way to ask for a meter that has a channel of its own.
func everyPlan(name keys.Series) map[string]plan.Plan {
	hour, count := plan.Bucket{Every: time.Hour}, []plan.Measure{{Op: plan.Count}}
	kinds := map[string]plan.Plan{
		"points": {}, "latest": {Source: plan.Latest}, "meters": {Source: plan.MeterNames}, "channels": {Source: plan.ChannelNames},
		"summary": {Source: plan.Summaries, Bucket: hour}, "filter": {Filter: plan.Below(1000)}, "count": {Groups: []plan.Group{{Measures: count}}},
		"having": {Groups: []plan.Group{{By: plan.Meter, Measures: count, Having: plan.Condition{{{In: plan.Below(99)}}}}}},
		"total":  {Source: plan.Loads, Bucket: hour}, "total by feeder": {Source: plan.Loads, Per: plan.PerFeeder, Bucket: hour},
		"increase": {Source: plan.Increases, Bucket: hour}, "increase by feeder": {Source: plan.Increases, Per: plan.PerFeeder, Bucket: hour},
		"increase by meter": {Source: plan.Increases, Per: plan.PerMeter, Bucket: hour},
	}
	meter, plans := []string{name.Meter}, map[string]plan.Plan{}
	for kind, p := range kinds {
		for of, s := range map[string]plan.Select{
			"all": {All: true}, "a span": {Feeders: []plan.FeederSpan{{Last: "30"}}},
			"the meter": {Meters: meter}, "the meter apart": {Meters: meter, Apart: true},
			"two meters apart": {Meters: []string{name.Meter, "none"}, Apart: true}, "the meter's feeders": {All: true, Near: meter},
		} {
			if s.Meters != nil && p.Per == plan.PerFeeder || s.Apart && p.Source > plan.Latest || s.Near != nil && p.Per != plan.PerMeter {
				continue
			}
			s.Channels, s.To = []string{name.Channel + name.Meter}, int64(time.Hour)
			p.Select = s
			plans[kind+" of "+of] = p
		}
	}
	return plans
}

// gist returns a figure of a plan's answer that a reading too many or too few would change.
func (a *analyst) gist(p plan.Plan) (gist float64, err error) {
	answer := query.Run(context.Background(), a, &p)
	for answer.Next() {
		switch rows := answer.Rows(); {
		case p.Source >= plan.FeederNames:
			gist++
		case p.Source == plan.Latest && rows.Times[0] < (registerReadings-1)*int64(time.Minute):
			// A feeder's last reading is the one before any that has come with no feeder.
		case p.Source <= plan.Latest:
			gist += sumOf(rows.Figures[0])
		default:
			gist += sumOf(rows.Figures[plan.FigureSum])
		}
	}
	return gist, answer.Err()
}

func sumOf(figures []float64) (sum float64) {
	for _, figure := range figures {
		sum += figure
	}
	return sum
}

func TestEveryPlanHasItsReadingsOnceWithAMoveBeforeAnyScan(t *testing.T) {
	tellRefiling(t, refilings, func(j *joiners, r refiling) { r.interruptEveryPlan(j, &analyst{w: j.w, client: j.w.newClient()}, 1) })
}

// interruptEveryPlan has a move come first, and then before one in stride of each plan's calls.
func (r refiling) interruptEveryPlan(j *joiners, a *analyst, stride int) {
	meter := 0
	for i, name := range slices.Sorted(maps.Keys(everyPlan(keys.Series{}))) {
		var got, want float64
		for calls, more := 0, true; more; calls += stride - (calls+i)%stride {
			meter++
			j.mustWriteRegister(r.from, meter)
			p := everyPlan(j.point("", meter, 0).Series)[name]
			more = a.interrupt(calls, func() { r.carryOut(j, meter) }, func() (err error) {
				if got, err = a.gist(p); err != nil {
					return fmt.Errorf("%s, with a move after %d calls: %w", name, calls, err)
				}
				return nil
			})
			if calls == 0 {
				want = got // the move came first
			}
			if want == 0 || math.Abs(got-want) > 1e-9 {
				j.w.failf("%s gives %v for %v, with a move after %d calls", name, got, want, calls)
			}
		}
	}
}

// pullInto applies a pull to a copy: its deletions first, or else all in order.
func (a *analyst) pullInto(copied map[point]bool, of plan.Select, cursor *string, inOrder bool) error {
	pull, given := query.Changes(context.Background(), a, of, *cursor), map[point]bool{}
	for pull.Next() {
		if deletion := pull.Deletion(); deletion != nil {
			maps.DeleteFunc(copied, func(p point, _ bool) bool {
				from, to := deletion.Window([]byte(p.Key()))
				return from <= p.time && p.time < to && (inOrder || !given[p])
			})
			continue
		}
		run := pull.Columns()
		for _, at := range run.Times {
			p := point{keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}, at}
			copied[p], given[p] = true, true
		}
	}
	*cursor = pull.Cursor()
	return pull.Err()
}

func TestAWholePullLeavesEachReadingOnceWithAMoveBeforeAnyScan(t *testing.T) {
	tellRefiling(t, refilings, func(j *joiners, r refiling) {
		a, meter := &analyst{w: j.w, client: j.w.newClient()}, 0
		for _, c := range []struct{ pulledBefore, writtenAgain, inOrder bool }{{}, {true, false, false}, {true, true, false}, {true, true, true}} {
			for scans, more := 0, true; more; scans++ {
				meter++
				j.mustWriteRegister(r.from, meter)
				name, copied, cursor := j.point("", meter, 0), map[point]bool{}, ""
				pull := func() error {
					return a.pullInto(copied, plan.Select{All: true, Channels: []string{name.Channel + name.Meter}, To: keys.MaxTime}, &cursor, c.inOrder)
				}
				if c.pulledBefore {
					a.interrupt(math.MaxInt, nil, pull)
				}
				if c.writtenAgain {
					j.mustWriteRegister(r.from, meter)
				}
				var failed error
				more = a.interrupt(scans, func() { r.carryOut(j, meter) }, func() error { failed = pull(); return nil })
				if failed != nil || len(copied) != registerReadings {
					j.w.failf("%+v, with a move after %d scans: the copy has %v, %v", c, scans, copied, failed)
				}
				a.interrupt(math.MaxInt, nil, pull)
				if maps.DeleteFunc(copied, func(p point, _ bool) bool { return more && p.Feeder != r.to }); len(copied) != registerReadings {
					j.w.failf("%+v, with a move after %d scans: the next pull leaves %v on the new feeder", c, scans, copied)
				}
			}
		}
	})
}
