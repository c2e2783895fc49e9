package read_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"meterline/internal/caller/callertest"
	engine "meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
)

// movingFleet has meters with two registers each, which grow at their own paces.
type movingFleet struct {
	*world
	// unmoved have yet to be moved during a query. Each is on the feeder of a tenth of its number, and moves to another.
	unmoved []int
}

const fleetMeters, fleetFeeders = 120, 12

func newMovingFleet(t *testing.T, seed uint64) *movingFleet {
	f := &movingFleet{world: newWorld(t, seed, 5)}
	f.Cluster.BlockPoints, f.Cluster.FrameBytes, f.Cluster.IDs = 1+f.Rand.IntN(40), 1<<(7+f.Rand.IntN(8)), []declared.IDs{declared.IDsUndeclared, declared.IDsUnique}[seed%2]
	f.unmoved = f.Rand.Perm(fleetMeters)
	for meter := range fleetMeters {
		switch home := meter / 10; f.Rand.IntN(6) {
		case 0:
			f.file(fleetFeeders, meter, -24, 13)
			f.file(home, meter, 12, 48)
		case 1:
			f.file(fleetFeeders, meter, -900, -890)
			fallthrough
		default:
			f.file(home, meter, -24, 48)
		}
		if f.Rand.IntN(6) == 0 {
			f.Cluster.Split(keys.Meter(fmt.Sprint(meter/10), fmt.Sprint(meter)).Start)
		}
	}
	f.cutAnywhere()
	f.Cluster.Split(keys.Series{Feeder: fmt.Sprint(f.unmoved[0] / 10), Meter: fmt.Sprint(f.unmoved[0] ^ 1), Channel: "kwh"}.Span().Start)
	return f
}

func (f *movingFleet) file(feeder, meter int, from, to int64) {
	for h := from; h < to; h += 4 {
		for _, channel := range []string{"kvarh", "kwh"} {
			f.Cluster.Load(keys.Series{Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(meter), Channel: channel}, []int64{h * hour * second}, []float64{1e6 + float64(h*int64(meter+1))})
		}
	}
}

// move files some hours of one more meter under another feeder. With refile, its old one loses all.
func (f *movingFleet) move(from, to int64, refile bool) {
	meter := f.unmoved[0]
	f.unmoved = f.unmoved[1:]
	if f.file((meter/10+1+f.Rand.IntN(fleetFeeders-1))%fleetFeeders, meter, from, to); refile {
		old := keys.Series{Feeder: fmt.Sprint(meter / 10), Meter: fmt.Sprint(meter)}
		f.Cluster.Remove(func(row routetest.Row) bool { return row.Feeder == old.Feeder && row.Meter == old.Meter })
	}
}

// ask calls meanwhile in each pass of one of some kinds that names no meters. The plan must not list the whole directory.
func (f *movingFleet) ask(p plan.Plan, meanwhile func(), during ...digest.Kind) []naive.Row {
	wait := f.Rand.IntN(8)
	f.Serve = func(call *route.Call) callertest.Reply {
		switch scan, kind := scanOf(call), kindOf(call); {
		case kind == digest.SharedEntries:
			wait = f.Rand.IntN(8)
		case kind == digest.Meters && keys.Space(keys.SpaceDirectory).Contains(scan.Selection.Span.Start):
			f.T.Fatalf("%+v has listed the directory", p)
		case slices.Contains(during, kind) && !scan.Digest.Listed:
			if wait--; wait == -1 {
				meanwhile()
			}
		}
		return f.Honest(call)
	}
	defer func() { f.Serve = f.Honest }()
	return f.sortedRows(p)
}

func (f *movingFleet) sortedRows(p plan.Plan) []naive.Row {
	rows, _ := f.runPlan(p)
	if len(p.Groups) > 0 && p.Top.K == 0 {
		slices.SortFunc(rows, func(a, b naive.Row) int { return cmp.Compare(a.Key(), b.Key()) })
	}
	return rows
}

// slowly gives the answer of the way that lists every meter.
func (f *movingFleet) slowly(p plan.Plan) []naive.Row {
	p.Select.Partial = true
	return f.sortedRows(p)
}

func fleetPlans() map[string]plan.Plan {
	sum := []plan.Measure{{Op: plan.Sum, Of: plan.Figure(plan.FigureSum)}}
	most, least := ofTheDay(plan.Increases, plan.PerMeter, plan.Group{By: plan.Meter, Measures: sum}), ofTheDay(plan.Increases, plan.PerMeter, plan.Group{By: plan.Meter, Measures: sum})
	most.Top, least.Top = plan.Top{K: 5, By: plan.Figure(0)}, plan.Top{K: 5, By: plan.Figure(0), Least: true}
	return map[string]plan.Plan{
		"one load": ofTheDay(plan.Loads, plan.PerSelection), "one increase": ofTheDay(plan.Increases, plan.PerSelection), "increases by feeder": ofTheDay(plan.Increases, plan.PerFeeder),
		"groups by feeder": ofTheDay(plan.Increases, plan.PerMeter, plan.Group{By: plan.Feeder, Measures: sum}), "the most": most, "the least": least,
	}
}

func eachFleetPlan(t *testing.T, try func(*movingFleet, plan.Plan)) {
	read.SetMaxCensus(t, 5)
	defer func(usual int) { engine.FleetBytes = usual }(engine.FleetBytes)
	for name, p := range fleetPlans() {
		for seed := range uint64(*seeds / 10) {
			if engine.FleetBytes = 1 << 20; len(p.Groups) == 0 && seed%3 == 0 {
				engine.FleetBytes = 9000
			}
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) { try(newMovingFleet(t, seed), p) })
		}
	}
}

func TestMetersThatMoveDuringAReadOfTheFleetChangeNoFigure(t *testing.T) {
	eachFleetPlan(t, func(f *movingFleet, p plan.Plan) {
		reads := 0
		got := f.ask(p, func() {
			if reads++; reads > 1 {
				return // that one has pins, and would not show these moves
			}
			f.move(-24, 48, true)
			f.move(20, 48, false)
			f.move(48, 56, false)
		}, digest.Totals)
		if want := f.slowly(p); reads != 2 || !slices.EqualFunc(got, want, func(a, b naive.Row) bool {
			// A series that has begun since the search for outages may end one.
			if at := plan.FigureEstimated; len(a.Figures) > at && a.Figures[at] == b.Figures[at]+1 {
				a.Figures[at]--
			}
			return a.Series == b.Series && slices.EqualFunc(a.Figures, b.Figures, func(x, y float64) bool { return !(math.Abs(x-y) > 1e-5) })
		}) {
			f.T.Errorf("%d reads gave %v, want two and %v", reads, got, want)
		}
	})
}

func TestADayThatIsFiledAnewInEachReadCountsOnce(t *testing.T) {
	eachFleetPlan(t, func(f *movingFleet, p plan.Plan) {
		var pinned []routetest.Row
		got := f.ask(p, func() {
			if pinned == nil && f.Cluster.Pinned() > 0 {
				pinned = f.Cluster.Rows()
			}
			for range 4 {
				f.move(-24, 48, true)
			}
		}, digest.Totals, digest.Meters)
		if pinned != nil {
			f.Cluster.Remove(func(routetest.Row) bool { return true })
			for _, row := range pinned {
				f.Cluster.Load(row.Series, []int64{row.Time}, []float64{row.Value})
			}
		}
		figure := plan.FigureSum
		if len(p.Groups) > 0 {
			figure = 0
		}
		if got, want := sumOfFigure(got, figure), sumOfFigure(f.slowly(p), figure); math.Abs(got-want) > 1e-5 {
			f.T.Errorf("the rows add up to %v, want %v", got, want)
		}
	})
}

// Meter 6 moves, so the answer is made from pins. Meter 7 then comes to a feeder that those lack.
func TestAStayThatComesAfterAMeterIsNamedTakesNoneOfItsGrowth(t *testing.T) {
	read.SetKnownPerBatch(t, 1)
	w := newWorld(t, 1, 5)
	w.loadHours("1", "6", -24, 48, steadily)
	w.loadHours("1", "7", -24, 7, steadily)
	w.loadHours("1", "7", 18, 48, steadily)
	w.Serve = func(call *route.Call) callertest.Reply {
		if kind := kindOf(call); kind == digest.Totals {
			w.loadHours("2", "6", 48, 50, steadily)
		} else if kind == digest.Entries {
			w.loadHours("3", "7", 7, 18, steadily)
		}
		return w.Honest(call)
	}
	if rows, _ := w.runPlan(ofTheDay(plan.Increases, plan.PerFeeder)); sumOfFigure(rows, plan.FigureSum) != 48 {
		t.Errorf("a growth of 48 is given as %v", rows)
	}
}

// By its new feeder alone, each that moves has used next to nothing. Those rows crowd out the true least, which keepers then do not send.
func TestTheLeastAreSoughtAgainIfMovedMetersHaveCrowdedThemOut(t *testing.T) {
	w := newWorld(t, 1, 5)
	for meter := 100; meter < 200; meter++ {
		w.loadHours("2", fmt.Sprint(meter), -2, 24, steadily)
	}
	for meter := range 5 {
		w.loadHours("99", fmt.Sprint(meter), -2, 27, func(h int64) float64 { return steadily(h) / 2 })
	}
	for feeder := range 100 {
		w.Cluster.Split(keys.Meter(fmt.Sprint(feeder), "0").Start)
	}
	move := sync.OnceFunc(func() {
		for meter := 100; meter < 200; meter++ {
			w.loadHours("1", fmt.Sprint(meter), 23, 27, steadily)
		}
	})
	w.Serve = func(call *route.Call) callertest.Reply {
		if kindOf(call) == digest.Totals {
			move()
		}
		return w.Honest(call)
	}
	if rows, _ := w.runPlan(fleetPlans()["the least"]); sumOfFigure(rows, 0) != 5*12 {
		t.Errorf("five meters have used 12, and the least are given as %v", rows)
	}
}

// The sweep has a share of a feeder's row, and so do the meters that are named. Steps must see only the whole.
func TestStepsTakeEachRowOfAFleetsTotalWhole(t *testing.T) {
	eachFleetPlan(t, func(f *movingFleet, p plan.Plan) {
		sum := plan.Figure(plan.FigureSum)
		grouped, ranked := p, p
		grouped.Groups, grouped.Top = []plan.Group{{By: plan.Feeder, Measures: []plan.Measure{{Op: plan.Count, Of: sum}, {Op: plan.Max, Of: sum}}}}, plan.Top{}
		ranked.Groups, ranked.Top = nil, plan.Top{K: 3, By: sum}
		for _, p := range []plan.Plan{grouped, ranked} {
			got, want := f.ask(p, sync.OnceFunc(func() { f.move(-24, 48, true) }), digest.Totals), f.slowly(p)
			if len(got) == 0 || !slices.EqualFunc(got, want, func(a, b naive.Row) bool {
				at := min(plan.FigureSum, len(a.Figures)-1)
				return a.Series == b.Series && a.Figures[0] == b.Figures[0] && math.Abs(a.Figures[at]-b.Figures[at]) < 1e-5
			}) {
				f.T.Errorf("got %v, want %v", got, want)
			}
		}
	})
}

// Other meters lie between the two feeders, so that the second is looked up after the first has been read.
func TestARefiledDayCountsOnceAmongMoreMetersThanAreRemembered(t *testing.T) {
	read.SetFirstLookBytes(t, 0)
	read.SetKnownPerBatch(t, 1)
	for _, c := range []struct {
		ids           declared.IDs
		filed, change string
	}{
		{declared.IDsUndeclared, "11111111111111111", "xxxxxxxxxxxxxxxxx+99999999999999999"},
		{declared.IDsUnique, "11111111111111111", "xxxxxxxxxxxxxxxxx+99999999999999999"},
		{declared.IDsUnique, "99999999999999999", "11111111111111111"},
	} {
		for turn, scans := 0, 1; scans > turn; turn++ {
			w := newWorld(t, 1, 5)
			w.Cluster.FrameBytes, w.Cluster.IDs = 1<<16, c.ids
			w.refile(c.filed)
			w.Cluster.Load(keys.Series{Feeder: "9", Meter: "0", Channel: "v"}, []int64{-dayLength * second}, []float64{230})
			for meter := range 2100 {
				w.loadHours("5", fmt.Sprint(1+meter), 1, 2, steadily)
			}
			scans = 0
			w.Serve = func(call *route.Call) callertest.Reply {
				if kindOf(call) != 0 {
					if scans++; scans == turn+1 {
						w.refile(c.change)
					}
				}
				return w.Honest(call)
			}
			if rows, _ := w.runPlan(ofTheDay(plan.Increases, plan.PerMeter)); math.Abs(sumOfFigure(rows, plan.FigureSum)-10) > 1e-9 {
				t.Errorf("%+v, before scan %d: a growth of 10 is given as %v", c, turn, rows)
			}
		}
	}
}
