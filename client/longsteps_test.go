package client_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
)

// figure is a day's row of an increase or total.
type figure struct {
	sum       float64
	estimated int
}

type dayOfGroup struct {
	feeder, meter string
	day           int
}

var increasePlans = map[string]plan.Plan{
	"all":         {Select: plan.Select{All: true}},
	"each feeder": {Select: plan.Select{All: true}, Per: plan.PerFeeder},
	"each meter":  {Select: plan.Select{All: true}, Per: plan.PerMeter},
	"meters":      {Select: plan.Select{Meters: []string{"6", "7", "8", "9"}}, Per: plan.PerMeter},
	"feeder 1":    {Select: plan.Select{Feeders: []plan.FeederSpan{{First: "1", Last: "1"}}}},
	"1 and 2":     {Select: plan.Select{Feeders: []plan.FeederSpan{{First: "1", Last: "2"}}}},
}

func overDays(p plan.Plan, source plan.Source, from, to int) *plan.Plan {
	p.Source, p.Bucket.Every, p.Select.From, p.Select.To = source, oneDay, dayNumber(from).UnixNano(), dayNumber(to).UnixNano()
	return &p
}

// figuresOf also fails if the rows repeat, or their groups are out of order.
func figuresOf(t *testing.T, c *client.Client, p *plan.Plan) map[dayOfGroup]figure {
	t.Helper()
	figures, answer := map[dayOfGroup]figure{}, c.Run(t.Context(), p)
	var order []string
	for answer.Next() {
		d := answer.Digested()
		for _, load := range d.Loads {
			row := dayOfGroup{d.Feeder, d.Meter, int((load.Start - firstDay.UnixNano()) / int64(oneDay))}
			if _, repeats := figures[row]; repeats {
				t.Fatalf("%v comes twice", row)
			}
			figures[row] = figure{load.Sum, load.Estimated}
		}
		if order = append(order, d.Feeder+" "+d.Meter); len(p.Select.Meters) > 0 {
			order[len(order)-1] = d.Meter
		}
	}
	if must(t, answer.Err()); !slices.IsSorted(order) {
		t.Fatalf("the groups are %q", order)
	}
	return figures
}

func TestAMeasuredDayIsTheSameInEveryWindow(t *testing.T) {
	const days = 60
	for seed := range *totalSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 0))
				f, c := startWithIDs(t, []client.IDs{client.IDsUndeclared, client.IDsUnique, client.IDsPerFeeder}[seed%3])
				f.Shape(20+r.IntN(200), 1<<(9+r.IntN(9)))
				f.loadStays("6", stay{"1", -9, 2 * days, 0})
				stays := map[string][]stay{}
				for _, meter := range []string{"7", "8", "9"} {
					for day := r.IntN(9); day < days; day += 1 + r.IntN(3)*r.IntN(15) {
						next := stay{[]string{"1", "1", "1", "2", "3", ""}[r.IntN(6)], day, day + r.IntN(8), 0}
						stays[meter], day = append(stays[meter], next), next.to
					}
					f.loadStays(meter, stays[meter]...)
				}
				history := f.Rows()
				for range seed % 4 {
					inside := history[r.IntN(len(history))]
					f.Split(keys.Key{Series: inside.Key(), Time: inside.Time})
				}
				for _, name := range slices.Sorted(maps.Keys(increasePlans)) {
					p := increasePlans[name]
					ask := func(from, to int) map[dayOfGroup]figure {
						figures := map[dayOfGroup]figure{}
						for row, got := range figuresOf(t, c, overDays(p, plan.Increases, from, to)) {
							if name == "meters" {
								row.feeder = ""
							}
							figures[row] = figure{figures[row].sum + got.sum, figures[row].estimated + got.estimated}
						}
						return figures
					}
					whole := ask(-10, 3*days)
					for range 10 {
						from := r.IntN(days)
						to := from + 1 + r.IntN(2)*r.IntN(12)
						part := ask(from, to)
						for row, want := range whole {
							if got := part[row]; from <= row.day && row.day < to && got.estimated == 0 && math.Abs(got.sum-want.sum) > 1e-6 {
								t.Fatalf("%v, asked of %s from day %d to %d: %v is %v, and %v in a wider window", stays, name, from, to, row, got, want)
							}
						}
					}
				}
			})
		})
	}
}

func TestOnlyAMeterThatIsDarkMarksItsFeeder(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		early, late := stay{"1", 0, 10, 0}, stay{"1", 50, 60, 0}
		for name, c := range map[string]struct {
			ids   client.IDs
			stays []stay
			// These are how many meters are estimated, in feeder 1 and in all.
			own, all int
		}{
			"an outage":                   {client.IDsUndeclared, []stay{early, late}, 1, 1},
			"an outage, filed twice":      {client.IDsUndeclared, []stay{early, late, {"2", 0, 10, 0}, {"2", 50, 60, 0}}, 1, 1},
			"a reading now and then":      {client.IDsUndeclared, []stay{{"1", 0, 0, 0}, {"1", 30, 30, 0}, {"1", 60, 60, 0}}, 1, 1},
			"retired":                     {client.IDsUndeclared, []stay{early}, 0, 0},
			"fitted later":                {client.IDsUndeclared, []stay{late}, 0, 0},
			"moved away":                  {client.IDsUndeclared, []stay{early, {"2", 10, 60, 0}}, 0, 0},
			"moved here later":            {client.IDsUnique, []stay{{"2", 0, 50, 0}, late}, 0, 0},
			"given its feeder later":      {client.IDsUndeclared, []stay{{"", 0, 50, 0}, late}, 0, 0},
			"a stay elsewhere":            {client.IDsUndeclared, []stay{early, {"2", 10, 50, 0}, late}, 0, 0},
			"a unique id's stay":          {client.IDsUnique, []stay{early, {"2", 10, 50, 0}, late}, 0, 0},
			"no feeder meanwhile":         {client.IDsUndeclared, []stay{early, {"", 10, 50, 0}, late}, 1, 0},
			"a namesake meanwhile":        {client.IDsUndeclared, []stay{early, {"2", 10, 50, 9000}, late}, 1, 2},
			"a namesake that reads alike": {client.IDsUndeclared, []stay{early, {"2", 0, 60, 30}, late}, 1, 2},
			"back on another feeder":      {client.IDsUnique, []stay{early, {"2", 50, 60, 0}}, 0, 1},
			"back from another feeder":    {client.IDsUnique, []stay{{"2", 0, 10, 0}, late}, 1, 1},
			"another meter with its id":   {client.IDsPerFeeder, []stay{{"2", 0, 10, 0}, late}, 0, 0},
		} {
			f, cl := startWithIDs(t, c.ids)
			f.Shape(100, 1<<16)
			f.loadStays("6", stay{"1", 0, 60, 0})
			f.loadStays("7", c.stays...)
			for query, want := range map[string]int{"feeder 1": c.own, "each feeder": c.own, "all": c.all} {
				figures := figuresOf(t, cl, overDays(increasePlans[query], plan.Increases, 29, 32))
				long := figuresOf(t, cl, overDays(increasePlans[query], plan.Increases, -1, 62))
				for day := 29; day < 32; day++ {
					row := dayOfGroup{day: day}
					if query == "each feeder" {
						row.feeder = "1"
					}
					if got := figures[row]; got.sum < 24 || got.estimated != want || long[row].estimated != want || math.Abs(got.sum-long[row].sum) > 1e-6 {
						t.Errorf("%s, asked of %s: day %d is %+v, and %+v in a long window", name, query, day, got, long[row])
					}
				}
			}
		}
	})
}

func TestAPlansStepsHaveTheMetersThatAreDark(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.loadStays("6", stay{"1", 25, 35, 0})
		f.loadStays("7", stay{"1", 9, 10, 0}, stay{"1", 50, 51, 0})
		f.loadStays("8", stay{"1", 9, 10, 0}, stay{"1", 30, 35, 0})
		r := rand.New(rand.NewPCG(1, 0))
		for i := range 60 {
			p := overDays(increasePlans[[]string{"all", "feeder 1", "1 and 2"}[i%3]], plan.Increases, 29, 32)
			p.Per = plan.PerMeter
			if got := figuresOf(t, c, p); len(got) != 9 || got[dayOfGroup{"1", "8", 30}] != (figure{24, 1}) {
				t.Fatalf("got %v", got)
			}
			naive.DrawSteps(r, p)
			wantTwin(t, c, p)
		}
	})
}
