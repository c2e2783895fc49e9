package read_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/callertest"
	engine "meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
)

// engineHost runs the query engine in a world. Its reads take turns, so they share one task, which is awake once it has been stepped.
type engineHost struct {
	*callertest.Task
	awake bool
}

func (h *engineHost) Router() *caller.Caller              { return h.Caller }
func (h *engineHost) Drive(context.Context) engine.Driver { return h }
func (h *engineHost) Now() time.Duration                  { return h.Time }
func (*engineHost) TimeOfDay() int64                      { return 400 * dayLength * second }
func (*engineHost) Charge(context.Context, int) error     { return nil }
func (*engineHost) Stopped() error                        { return nil }
func (*engineHost) Yield()                                {}
func (*engineHost) Vast() bool                            { return false }
func (*engineHost) End()                                  {}

func (*engineHost) Dissent() int64 { return 0 }

func (*engineHost) HeldBytes() int { return engine.DefaultHeldBytes }

func (*engineHost) OnBehalfOf(context.Context) string { return "" }

func (h *engineHost) Beside(_ context.Context, begin func(route.Network) route.Operation) {
	beside := &callertest.Task{World: h.World}
	beside.Begin(begin(beside))
}

func (h *engineHost) Present(context.Context) (now, latest int64, err error) {
	return h.TimeOfDay(), h.TimeOfDay(), nil
}

func (h *engineHost) AwaitDeclarations(ctx context.Context, _ time.Duration) (declared.Facts, engine.Explanation) {
	return h.Declarations(ctx)
}

func (h *engineHost) Declarations(context.Context) (declared.Facts, engine.Explanation) {
	return declared.Facts{IDs: h.Cluster.IDs}, engine.Explanation{}
}

func (h *engineHost) Advance(op route.Operation) {
	due := op.Wake()
	if h.awake = h.awake || due <= h.Time; !h.awake && due != route.Forever {
		h.After(due-h.Time, func() { h.awake = true })
	}
	h.RunWhile(func() bool { return !h.awake || h.Events[0].At <= h.Time })
	h.awake = false
	op.Step(h.Time)
	for _, addr := range h.Caller.Probes() {
		h.Probe(addr)
	}
}

func (w *world) startPlan(p plan.Plan) *engine.Answer {
	h := &engineHost{Task: &callertest.Task{World: w.World}}
	h.Read = func() bool { h.awake = true; return false }
	return engine.Run(context.Background(), h, &p)
}

func (w *world) runPlan(p plan.Plan) (rows []naive.Row, spent engine.Explanation) {
	w.T.Helper()
	answer := w.startPlan(p)
	for answer.Next() {
		rows = naive.Append(rows, answer.Rows())
	}
	if err := answer.Err(); err != nil {
		w.T.Fatal(err)
	}
	return rows, answer.Explain()
}

func ofTheDay(source plan.Source, per plan.Per, groups ...plan.Group) plan.Plan {
	return plan.Plan{Select: plan.Select{All: true, To: dayLength * second}, Source: source, Per: per, Bucket: plan.Bucket{Every: 24 * time.Hour}, Groups: groups}
}

func sumOfFigure(rows []naive.Row, figure int) (sum float64) {
	for _, row := range rows {
		sum += row.Figures[figure]
	}
	return sum
}

// A range stands for one of 1,300 meters, so the batches of names are cut in proportion. One meter in 30 has been on another feeder, and a few move within the day.
func TestAQueryOfTheWholeFleetKeepsEveryMachineAtWork(t *testing.T) {
	const nodes, ranges, perRange, meters = 150, 3000, 8, 3000 * 8
	read.SetKnownPerBatch(t, (1<<15)*perRange/1300)
	read.SetMaxCensus(t, 1_000_000*perRange/1300)
	w := newWorld(t, 1, nodes)
	w.Cluster.BlockPoints, w.Cluster.FrameBytes = 360, 1<<20
	load := func(feeder, meter int, from, to int64) {
		var times []int64
		var values []float64
		for h := from; h < to; h += 4 {
			times, values = append(times, h*hour*second), append(values, steadily(h))
		}
		w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(meter), Channel: "kwh"}, times, values)
	}
	for meter := range meters {
		switch feeder := meter / (2 * perRange); {
		case meter%1500 == 7:
			load(feeder, meter, -24, 13)
			load(feeder+1, meter, 12, 48)
		case meter%30 == 7:
			load(feeder+1, meter, -900, -890)
			fallthrough
		default:
			load(feeder, meter, -24, 48)
		}
	}
	for meter := 0; meter < meters; meter += perRange {
		start := keys.Meter(fmt.Sprint(meter/(2*perRange)), fmt.Sprint(meter)).Start
		w.Cluster.Split(start)
		w.Cluster.Move(start, w.Rand.Perm(nodes)[:5]...)
	}
	w.runPlan(plan.Plan{Select: plan.Select{All: true, To: 1}}) // fills the cache of routes
	w.Delay = func(string) time.Duration { return slowTrip / 2 }
	sum := []plan.Measure{{Op: plan.Sum, Of: plan.Figure(plan.FigureSum)}}
	top := ofTheDay(plan.Increases, plan.PerMeter, plan.Group{By: plan.Meter, Measures: sum})
	top.Top.K = 100
	for _, job := range []struct {
		name   string
		plan   plan.Plan
		figure int
		want   float64
		// passes is how often it needs each range.
		passes time.Duration
	}{
		{"percentiles", ofTheDay(plan.Readings, 0, plan.Group{By: plan.Feeder, Measures: []plan.Measure{{Op: plan.PercentileDisc, Fraction: 1}}}), 0, steadily(20) * ranges / 2, 1},
		{"loads by feeder", ofTheDay(plan.Loads, plan.PerFeeder), plan.FigureCount, meters + meters/1500, 2},
		{"one load", ofTheDay(plan.Loads, plan.PerSelection), plan.FigureCount, meters, 3},
		{"increases by feeder", ofTheDay(plan.Increases, plan.PerFeeder), plan.FigureSum, 24 * meters, 3},
		{"one increase", ofTheDay(plan.Increases, plan.PerSelection), plan.FigureSum, 24 * meters, 4}, // one more, to learn of refiled readings
		{"top increases", top, 0, 24 * 100, 3},
	} {
		w.MostHeld, w.Calls = 0, nil
		rows, spent := w.runPlan(job.plan)
		trips := spent.Elapsed / slowTrip
		t.Logf("%s: %d round trips, %d scans, %d bytes, of which %d were held", job.name, trips, spent.Scans, spent.Bytes, w.MostHeld)
		if got := sumOfFigure(rows, job.figure); math.Abs(got-job.want) > 1e-6 {
			t.Errorf("%s: the rows add up to %v, want %v", job.name, got, job.want)
		}
		if trips > 2*job.passes*ranges/nodes || w.MostHeld > 4<<20 {
			t.Errorf("%s took %d round trips, and held %d bytes", job.name, trips, w.MostHeld)
		}
		if job.passes > 3 { // which is all that release a8378ce3 needed
			var symptom error
			if trips > 2*3*ranges/nodes {
				symptom = fmt.Errorf("%s took %d round trips", job.name, trips)
			}
			knownbug.Shows(t, symptom)
		}
	}
}

// Each way has other meters looked up, and the query that may be partial lists them all.
func TestAnIncreaseIsTheSameHoweverItsMetersAreFound(t *testing.T) {
	for seed := range uint64(2 * *seeds) {
		w := newWorld(t, seed, 5)
		r := w.Rand
		read.SetKnownPerBatch(t, 1+r.IntN(12))
		w.Cluster.BlockPoints, w.Cluster.FrameBytes, w.Cluster.IDs = 1+r.IntN(40), 1<<(6+r.IntN(8)), []declared.IDs{declared.IDsUndeclared, declared.IDsUndeclared, declared.IDsUnique}[r.IntN(3)]
		for meter := range 9 {
			feeder := fmt.Sprint(1 + r.IntN(3))
			for h := int64(-130); h < 150; {
				shift, length := []float64{0, 0, 0, 0, 40, -20, 900}[r.IntN(7)], []int64{1, 3, 12, 60, 130}[r.IntN(5)]
				w.loadHours(feeder, fmt.Sprint(meter), h, h+length, func(h int64) float64 { return steadily(h) + shift })
				if h += length + []int64{0, 0, 0, 5, 200}[r.IntN(5)]; meter%3 > 0 {
					feeder = []string{"", "1", "1", "2", "3"}[r.IntN(5)]
				}
			}
		}
		w.cutAnywhere()
		byFeeder := plan.Group{By: plan.Feeder, Measures: []plan.Measure{{Op: plan.Sum, Of: plan.Figure(plan.FigureSum)}, {Op: plan.Sum, Of: plan.Figure(plan.FigureEstimated)}}}
		for _, p := range []plan.Plan{ofTheDay(plan.Increases, plan.PerFeeder), ofTheDay(plan.Increases, plan.PerMeter, byFeeder), ofTheDay(plan.Increases, plan.PerMeter)} {
			listed, named := p, p
			listed.Select.Partial, named.Select.All, named.Select.Feeders = true, false, []plan.FeederSpan{{First: "", Last: "3"}}
			want := w.rowsInOrder(listed)
			for _, other := range []plan.Plan{p, named} {
				if got := w.rowsInOrder(other); !slices.EqualFunc(got, want, func(a, b naive.Row) bool {
					return a.Series == b.Series && slices.EqualFunc(a.Figures, b.Figures, func(x, y float64) bool { return !(math.Abs(x-y) > 1e-6) })
				}) {
					t.Fatalf("seed %d, %+v: got %v, want %v", seed, other, got, want)
				}
			}
		}
	}
}

func (w *world) rowsInOrder(p plan.Plan) []naive.Row {
	rows, _ := w.runPlan(p)
	if len(p.Groups) > 0 {
		slices.SortFunc(rows, func(a, b naive.Row) int { return keys.CompareIDs(a.Feeder, b.Feeder) })
	}
	return rows
}

// The directory has had the meter on feeder 2 all along, so its second list shows nothing new.
func TestAStayThatComesToAnOldFeederDuringAnIncreaseIsNotGivenTwice(t *testing.T) {
	w := newWorld(t, 1, 5)
	w.loadHours("2", "7", -900, -890, steadily)
	w.loadHours("1", "7", -24, 7, steadily)
	w.loadHours("1", "7", 18, 48, steadily)
	w.Serve = func(call *route.Call) callertest.Reply {
		if kindOf(call) == digest.Totals {
			w.loadHours("2", "7", 7, 18, steadily)
		}
		return w.Honest(call)
	}
	if rows, _ := w.runPlan(ofTheDay(plan.Increases, plan.PerFeeder)); sumOfFigure(rows, plan.FigureSum) != 24 {
		t.Errorf("a growth of 24 is given as %v", rows)
	}
}

// Its first read finds the meters too many to list, and its second relies on the directory.
func TestAMeterThatMovesDuringAVastTotalCountsOnce(t *testing.T) {
	read.SetMaxCensus(t, 5)
	for name, c := range map[string]struct{ from, to int64 }{"inside the window": {0, 24}, "after it": {48, 50}} {
		for _, source := range []plan.Source{plan.Loads, plan.Increases} {
			w := newWorld(t, 1, 5)
			for meter := range 20 {
				w.loadHours(fmt.Sprint(1+meter%2), fmt.Sprint(meter), -24, 48, steadily)
			}
			w.loadHours("3", "1", -24, 48, steadily)
			w.loadHours("3", "2", -900, -890, steadily)
			listings := 0
			w.Serve = func(call *route.Call) callertest.Reply {
				if scan := scanOf(call); kindOf(call) == digest.Totals {
					w.loadHours("4", "0", c.from, c.to, steadily)
				} else if kindOf(call) == digest.Meters && keys.Space(keys.SpaceDirectory).Contains(scan.Selection.Span.Start) {
					listings++
				}
				return w.Honest(call)
			}
			rows, _ := w.runPlan(ofTheDay(source, plan.PerSelection))
			if got := sumOfFigure(rows, plan.FigureHeld); math.Abs(got-20) > 1e-9 || listings > 0 {
				t.Errorf("with a move %s, source %d counts %v meters, after %d listings of the directory", name, source, got, listings)
			}
		}
	}
}
