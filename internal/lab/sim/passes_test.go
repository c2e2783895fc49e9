package sim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

const dayLong = 24 * time.Hour

// passesCase is a meter with a reading on each of some days, and a plan that reads them several times.
type passesCase struct {
	refiling
	// moved are refiled, and kept stay on feeder 20.
	moved, kept []int
	exchanged   bool
	// feeder is the last that is asked for, from 20 on. With none, the meter is.
	feeder   string
	source   plan.Source
	from, to int
}

func (j *joiners) mustWriteDays(feeder string, meter int, days []int) {
	if len(days) == 0 {
		return
	}
	j.mustWriteBatch(func(points *batch.Builder) {
		for _, day := range days {
			addDay(points, j.point(feeder, meter, 0), day)
		}
	})
}

// figures gives the sum, and how much of it is estimated.
func (c passesCase) figures(host query.Host, name point) (figures [2]float64, err error) {
	p := plan.Plan{Source: c.source, Bucket: plan.Bucket{Every: dayLong}, Select: plan.Select{
		Meters: []string{name.Meter}, Channels: []string{name.Channel + name.Meter}, From: int64(c.from-100) * int64(dayLong), To: int64(c.to-100) * int64(dayLong),
	}}
	if c.feeder != "" {
		p.Per, p.Select.Meters, p.Select.Feeders = plan.PerMeter, nil, []plan.FeederSpan{{First: "20", Last: c.feeder}}
	}
	answer := query.Run(context.Background(), host, &p)
	for answer.Next() {
		if rows := answer.Rows(); c.feeder == "" || rows.Feeder == "20" {
			figures[0], figures[1] = figures[0]+sumOf(rows.Figures[plan.FigureSum]), figures[1]+sumOf(rows.Figures[plan.FigureEstimated])
		}
	}
	return figures, answer.Err()
}

func (c passesCase) play(j *joiners, r refiling) {
	a := &analyst{w: j.w, client: j.w.newClient()}
	var want [2]float64
	for scans, more := 0, true; more; scans++ {
		meter := scans + 1
		old := j.point(r.from, meter, 0)
		j.mustWriteDays(r.from, meter, c.moved)
		j.mustWriteDays("20", meter, c.kept)
		if c.exchanged {
			e := declared.Exchange{Feeder: r.from, Meter: old.Meter, Channel: old.Channel + old.Meter, Time: time.Unix(0, -97*int64(dayLong)).Add(time.Hour), Final: 1073, Initial: 1072}
			j.mustDeclare(e)
		}
		more = a.interrupt(scans, func() {
			if j.mustWriteDays(r.to, meter, c.moved); r.from != "" {
				j.mustErase(keys.Meter(r.from, old.Meter), int64(c.moved[len(c.moved)-1]-100)*int64(dayLong)+1)
			}
		}, func() error {
			got, err := c.figures(a, old)
			if scans == 0 {
				want = got // the move came first
			}
			if err == nil && (want[0] == 0 || got != want) {
				return fmt.Errorf("it gives %v for %v, with a move after %d scans", got, want, scans)
			}
			return err
		})
	}
}

func TestThePassesOfATotalAgreeWithAMoveBeforeAnyScan(t *testing.T) {
	t.Parallel()
	first, later, around := []int{0, 1, 2, 3, 4, 5}, []int{6, 7, 8, 9}, []int{0, 1, 2, 3, 4, 5, 40, 41, 42}
	named := refiling{ids: declared.IDsUndeclared, to: "20"}
	unique := func(from, to string) refiling { return refiling{ids: declared.IDsUnique, from: from, to: to} }
	for name, c := range map[string]passesCase{
		"a meter's exchange":                   {named, first, nil, true, "", plan.Increases, 0, 5},
		"a meter's outage":                     {named, around, nil, false, "", plan.Increases, 0, 10},
		"a refiled meter's outage":             {unique("10", "30"), around, nil, false, "", plan.Increases, 0, 10},
		"the rest of a meter with an outage":   {named, around[2:], around[:2], true, "", plan.Increases, 0, 10},
		"the rest of a feeder's meter":         {unique("", "20"), first, later, true, "20", plan.Increases, 6, 9},
		"a slow meter's load":                  {named, []int{-9, -2, 5, 40, 41, 42}, nil, false, "", plan.Loads, 7, 9},
		"a step's start gets a feeder":         {unique("", "30"), first, later, false, "30", plan.Increases, 5, 7},
		"a step's start comes from outside":    {unique("10", "30"), first, later, false, "30", plan.Increases, 5, 7},
		"a step's start leaves the one feeder": {unique("20", "30"), first, later, false, "20", plan.Increases, 5, 7},
	} {
		t.Run(name, func(t *testing.T) { tellRefiling(t, map[string]refiling{"moved": c.refiling}, c.play) })
	}
}

// One more day gets its feeder before each of the query's reads.
func TestATotalIsServedWhileItsMetersReadingsKeepGettingTheirFeeder(t *testing.T) {
	tellRefiling(t, map[string]refiling{"undeclared": {ids: declared.IDsUndeclared}, "unique": {ids: declared.IDsUnique}}, func(j *joiners, _ refiling) {
		var days []int
		for day := range 400 {
			days = append(days, day)
		}
		for meter, c := range []passesCase{{source: plan.Increases}, {source: plan.Loads}, {source: plan.Increases, feeder: "20"}} {
			c.from, c.to = -1, len(days)+1
			j.mustWriteDays("", meter, days)
			j.mustWriteDays("20", meter, days[:2])
			a, name, day := &analyst{w: j.w, client: j.w.newClient()}, j.point("20", meter, 0), 1
			a.interrupt(math.MaxInt, nil, func() error {
				got, err := c.figures(interrupted{a, func() {
					var points batch.Builder
					day++
					addDay(&points, name, day)
					a.violation = cmp.Or(a.violation, a.errand.Write(&points, func(*write.Write) {}, passChecks))
				}}, name)
				if whole := c.source == plan.Increases && c.feeder == ""; err == nil && (got[0] == 0 || day >= len(days) || whole && got != [2]float64{24 * 399}) {
					err = fmt.Errorf("%+v gives %v after %d moves", c, got, day)
				}
				return cmp.Or(err, a.violation)
			})
		}
	})
}

func addDay(points *batch.Builder, name point, day int) {
	points.Add([]byte(name.Key()+name.Meter), int64(day-100)*int64(dayLong), float64(1000+24*day))
}

func TestAnOutageKeepsItsMarkWithARefilingBeforeAnyScan(t *testing.T) {
	tellRefiling(t, map[string]refiling{"unique": {ids: declared.IDsUnique}}, func(j *joiners, _ refiling) {
		a, meter, days := &analyst{w: j.w, client: j.w.newClient()}, 0, []int{0, 1, 2, 3, 4, 5, 40, 41, 42}
		for _, moved := range [][]int{days, days[:6]} {
			for scans, more := 0, true; more; scans++ {
				meter++
				name := j.point("30", meter, 0).Series
				j.mustWriteDays("30", meter, days)
				p := everyPlan(name)["increase by feeder of all"]
				if len(moved) < len(days) {
					p = everyPlan(name)["increase of the meter"]
					p.Select.Feeders = []plan.FeederSpan{{First: "30", Last: "30"}}
				}
				p.Select.From, p.Select.To, p.Bucket.Every = -100*int64(dayLong), -90*int64(dayLong), dayLong
				more = a.interrupt(scans, func() {
					j.mustWriteDays("20", meter, moved)
					j.mustErase(keys.Meter("30", name.Meter), int64(moved[len(moved)-1]-100)*int64(dayLong)+1)
				}, func() error {
					answer, marks := query.Run(context.Background(), a, &p), 0.0
					for answer.Next() {
						marks += sumOf(answer.Rows().Figures[plan.FigureEstimated])
					}
					if answer.Err() == nil && marks < 5 {
						return fmt.Errorf("%v days of 5 are marked, with %d readings refiled after %d scans", marks, len(moved), scans)
					}
					return answer.Err()
				})
			}
		}
	})
}
