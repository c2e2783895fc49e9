package sim

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
)

// The ledger knows nothing of these channels.
const loadChannel, registerChannel = secretChannel + "kw", secretChannel + "kwh"

// analystsInterval is a power of two in seconds, so that a register's growth in a bucket of such a length is exact.
const analystsMeters, analystsInterval = 12, 64 * time.Second

// RunAnalysing is Run with an analyst at work, who has the query engine run plans.
func RunAnalysing(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) {
		w.scaleIndexLife()
		w.found()
		a := &analyst{w: w, client: w.newClient(), stored: map[point]float64{}}
		healed, ended := false, false
		a.runErrand(route.Forever, func(c settle.Cluster) {
			a.errand, a.holdsNothing = c.(*errand), seed%2 == 0
			for !healed && !a.errand.done {
				a.write()
				for range 1 + a.rand.IntN(4) {
					if a.ask(); a.violation != nil {
						return
					}
					a.rest(a.upTo(w.shape.faultGap / 2))
				}
			}
			if !a.ask() {
				a.violation = errors.New("a plan failed after healing")
			}
		}, func() { ended = true; w.complain(a.violation) })
		w.storm()
		w.heal()
		w.requireService("after healing")
		if healed = true; !w.runUntil(time.Minute, func() bool { return ended }) {
			w.failf("the analyst's last plan never ended")
		}
	})
}

// analyst alone writes its meters, and repeats each write until it is saved. So between writes it knows every
// reading, and holds each answer to the naive twin's. It is the query engine's Host and Driver.
type analyst struct {
	// token is set if it plays a gateway.
	token string
	w     *world
	*client
	errand *errand
	stored map[point]float64
	meters [analystsMeters]struct {
		moves, readings int
		register        float64
	}
	// loads are those of stored that may be corrected.
	loads []point
	// writesBefore counts down to the read before which it moves the meter mover.
	writesBefore, mover int
	violation           error
	// holdsNothing has every answer that could be suspect made from pins.
	holdsNothing bool
}

func (a *analyst) Router() *caller.Caller          { return a.router }
func (a *analyst) Now() time.Duration              { return a.w.now }
func (*analyst) TimeOfDay() int64                  { return int64(1000 * 24 * time.Hour) }
func (*analyst) Charge(context.Context, int) error { return nil }
func (*analyst) Yield()                            {}
func (*analyst) Vast() bool                        { return false }
func (*analyst) End()                              {}

func (a *analyst) Drive(context.Context) query.Driver {
	if a.writesBefore--; a.writesBefore == 0 {
		a.meters[a.mover].moves++
		a.write(a.mover)
	}
	return a
}

func (a *analyst) HeldBytes() int {
	if a.holdsNothing {
		return 0
	}
	return query.DefaultHeldBytes
}

// OnBehalfOf implements query.Host.
func (a *analyst) OnBehalfOf(context.Context) string { return a.token }

// Beside has another client run the operation, with the same router.
func (a *analyst) Beside(_ context.Context, begin func(route.Network) route.Operation) {
	c := &client{w: a.w, router: a.router, detains: func(call *route.Call) bool { return a.detains != nil && a.detains(call) }}
	c.run(begin(c), route.Forever, func() {}, func() {})
}

func (a *analyst) Present(context.Context) (now, latest int64, err error) {
	return a.TimeOfDay(), a.TimeOfDay(), nil
}

func (a *analyst) Declarations(context.Context) (facts declared.Facts, _ query.Explanation) {
	if a.w.unique {
		facts.IDs = declared.IDsUnique
	}
	facts.ExchangesMoved = !a.w.oldExchanges
	return facts, query.Explanation{}
}

func (a *analyst) AwaitDeclarations(ctx context.Context, _ time.Duration) (declared.Facts, query.Explanation) {
	return a.Declarations(ctx)
}

func (a *analyst) Stopped() error {
	if a.errand.done {
		return errErrandEnded
	}
	return nil
}

func (a *analyst) Advance(op route.Operation) {
	if a.errand.done || !a.errand.sleep(op.Wake()) {
		op.Close(errErrandEnded)
		return
	}
	a.w.stepOperation(op)
	a.answerProbes()
}

func (a *analyst) rest(length time.Duration) {
	for until := a.w.now + length; a.w.now < until && !a.errand.done; {
		a.errand.sleep(until)
	}
}

// write adds readings to some meters, any that are given first, moves a few to other feeders, and corrects some loads.
func (a *analyst) write(first ...int) {
	var points batch.Builder
	add := func(p point, value float64) {
		a.stored[p] = value
		points.Add([]byte(p.Key()), p.time, value)
	}
	for i := range 1 + a.rand.IntN(6) {
		number := a.rand.IntN(analystsMeters)
		if i < len(first) {
			number = first[i]
		}
		m := &a.meters[number]
		// Only the first few move, so that the others' totals need no guess.
		if number < 3 && a.chance(0.3) {
			m.moves++
		}
		for range 1 + a.rand.IntN(8) {
			m.readings, m.register = m.readings+1, max(m.register, 5000)+float64(4+a.rand.IntN(3))/4
			p := point{keys.Series{Feeder: strconv.Itoa((number + m.moves) % feeders), Meter: "a" + strconv.Itoa(number), Channel: loadChannel}, int64(m.readings) * int64(analystsInterval)}
			add(p, float64(a.rand.IntN(41))/4)
			a.loads = append(a.loads, p)
			p.Channel = registerChannel
			add(p, m.register)
		}
	}
	for range a.rand.IntN(6) {
		add(pick(a, a.loads...), float64(a.rand.IntN(41))/4)
	}
	for !a.errand.done && a.errand.Write(&points, func(*write.Write) {}, passChecks) != nil {
		a.rest(100 * time.Millisecond)
		a.restartIfStranded()
		a.answerProbes()
	}
}

func passChecks(write *write.Write, checks []write.Check) {
	for _, check := range checks {
		write.Checked(check, true)
	}
}

func (a *analyst) drawPlan() *plan.Plan {
	p := &plan.Plan{Source: pick(a, plan.Readings, plan.Readings, plan.Readings, plan.Latest, plan.Loads, plan.Increases)}
	s := &p.Select
	*s = plan.Select{Apart: true, Channels: pick(a, []string{loadChannel}, []string{loadChannel, registerChannel}), To: a.TimeOfDay() / 2}
	if a.chance(0.5) {
		s.From = a.rand.Int64N(20) * int64(analystsInterval) / 2
		s.To = s.From + (1+a.rand.Int64N(80))*int64(analystsInterval)/2
	}
	first := a.rand.IntN(feeders)
	switch a.rand.IntN(4) {
	case 0:
		s.Feeders = []plan.FeederSpan{{First: strconv.Itoa(first), Last: strconv.Itoa(first + pick(a, 0, 3))}}
	case 1:
		for range 1 + a.rand.IntN(6) {
			s.Meters = append(s.Meters, "a"+strconv.Itoa(a.rand.IntN(analystsMeters)))
		}
	default:
		s.All = true
	}
	switch p.Source {
	case plan.Loads:
		// Its sums are not exact, so it takes no steps.
		p.Bucket.Every, s.Channels = pick[time.Duration](a, 2, 16)*analystsInterval, []string{loadChannel}
		return p
	case plan.Increases:
		p.Bucket.Every, s.Channels, p.Per = pick[time.Duration](a, 2, 16)*analystsInterval, []string{registerChannel}, plan.PerMeter
	}
	naive.DrawSteps(a.rand, p)
	return p
}

// firstUnmoved returns a meter that has readings on one feeder only, or -1. The later half never move.
func (a *analyst) firstUnmoved() int {
	for number, m := range a.meters[:analystsMeters/2] {
		if m.readings > 0 && m.moves == 0 {
			return number
		}
	}
	return -1
}

// countByMeter has keepers finish the groups of the meters that the directory has on one feeder.
func (a *analyst) countByMeter() *plan.Plan {
	return &plan.Plan{
		Select: plan.Select{All: true, Apart: true, Channels: []string{loadChannel}, To: a.TimeOfDay() / 2},
		Groups: []plan.Group{{By: plan.Meter, Measures: []plan.Measure{{Op: plan.Count}}, Having: plan.Condition{{{In: plan.Below(1000)}}}}},
	}
}

// ask runs a plan, and reports whether it was answered.
func (a *analyst) ask() bool {
	const afterLists = 3 // the ranges' indexes and the directory's, so that the answer is still of all that is stored
	p := a.drawPlan()
	if unmoved := a.firstUnmoved(); unmoved >= 0 && a.chance(0.2) {
		p, a.writesBefore, a.mover = a.countByMeter(), afterLists, unmoved
	} else if p.Source == plan.Increases && p.Select.All && p.HasSteps() {
		a.writesBefore, a.mover = afterLists, 0
	}
	var rules digest.Spec
	_ = rules.Lapses.Set(a.router, true) // as the query is about to
	got, err := a.answer(p)
	a.writesBefore = 0
	var source []naive.Row
	if err == nil && p.Source == plan.Increases {
		source, err = a.answer(&plan.Plan{Select: p.Select, Source: p.Source, Bucket: p.Bucket, Per: p.Per})
	}
	a.w.logf("the analyst's plan of source %d gave %d rows: %v", p.Source, len(got), err)
	a.w.logValue("its rows", got)
	switch {
	case errors.Is(err, route.ErrUnavailable) || errors.Is(err, errErrandEnded):
		a.w.counts["plans failed"]++
		return false
	case err != nil:
		a.violation = err
	case p.Source == plan.Loads:
		a.violation = a.checkLoads(p, rules, got)
	case p.Source == plan.Increases:
		a.violation = cmp.Or(a.checkIncreases(p, source), naive.Differ(p, got, naive.Run(p, source)))
	default:
		a.violation = naive.Differ(p, got, naive.Run(p, a.readings(p)))
	}
	a.w.counts["plans answered"]++
	return true
}

func (a *analyst) answer(p *plan.Plan) (rows []naive.Row, err error) {
	answer := query.Run(context.Background(), a, p)
	for answer.Next() {
		rows = naive.Append(rows, answer.Rows())
	}
	return rows, answer.Err()
}

// history returns all readings in key order.
func (a *analyst) history() (rows []routetest.Row) {
	for p, value := range a.stored {
		rows = append(rows, routetest.Row{Series: p.Series, Time: p.time, Value: value})
	}
	slices.SortFunc(rows, func(a, b routetest.Row) int {
		return cmp.Or(cmp.Compare(a.Feeder, b.Feeder), cmp.Compare(a.Meter, b.Meter), cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Time, b.Time))
	})
	return rows
}

// readings is the twin of Readings and Latest.
func (a *analyst) readings(p *plan.Plan) (rows []naive.Row) {
	s, spans := &p.Select, keys.Spans(query.Request(&p.Select).Spans)
	for _, r := range a.history() {
		if len(s.Meters) > 0 && !slices.Contains(s.Meters, r.Meter) || len(spans) > 0 && !spans.Overlaps(r.Span()) ||
			!slices.Contains(s.Channels, r.Channel) || r.Time >= s.To || r.Time < s.From && p.Source != plan.Latest {
			continue
		}
		if last := len(rows) - 1; p.Source == plan.Latest && last >= 0 && rows[last].Series == r.Series {
			rows = rows[:last]
		}
		rows = append(rows, naive.Row{Series: r.Series, Time: r.Time, Figures: []float64{r.Value}})
	}
	return rows
}

func (a *analyst) checkLoads(p *plan.Plan, rules digest.Spec, rows []naive.Row) error {
	var got []routetest.Summary
	for _, r := range rows {
		f := r.Figures
		got = append(got, routetest.Summary{
			Series: r.Series, Time: r.Time, Count: int64(f[plan.FigureCount]), Min: f[plan.FigureMin], Max: f[plan.FigureMax],
			Sum: f[plan.FigureSum], Held: f[plan.FigureHeld], Estimated: int64(f[plan.FigureEstimated]),
		})
	}
	length := int64(p.Bucket.Every)
	bucket := func(t int64) (start, end int64) { return t - t%length, t - t%length + length }
	request := query.Request(&p.Select)
	request.Far.All = true // or the twin would see only the margins, where the engine searches beyond them
	request.Digest, rules.Window = &rules, digest.Window{From: request.From, To: request.To, Now: a.TimeOfDay()}
	return routetest.Differ(got, routetest.Total(a.history(), request, bucket), true)
}

// checkIncreases shares each step of the meters that have not moved among the buckets, by time.
func (a *analyst) checkIncreases(p *plan.Plan, rows []naive.Row) error {
	moved := func(r naive.Row) bool {
		number, _ := strconv.Atoi(r.Meter[1:])
		return a.meters[number].moves > 0
	}
	always := plan.Plan{Select: p.Select}
	always.Select.From, always.Select.To = keys.MinTime, keys.MaxTime
	var shares []naive.Row
	readings := slices.DeleteFunc(a.readings(&always), moved)
	for i := 1; i < len(readings); i++ {
		from, to := readings[i-1], readings[i]
		if inside := min(to.Time, p.Select.To) - max(from.Time, p.Select.From); from.Series == to.Series && inside > 0 {
			shares = append(shares, naive.Row{Series: from.Series, Time: from.Time, Figures: []float64{(to.Figures[0] - from.Figures[0]) * float64(inside) / float64(analystsInterval)}})
		}
	}
	sum := func(figure int) *plan.Plan {
		return &plan.Plan{Groups: []plan.Group{{
			By: plan.Series, Bucket: p.Bucket, Measures: []plan.Measure{{Op: plan.Sum, Of: plan.Figure(figure)}}, Having: plan.Condition{{{In: plan.Between(0, 0).Not()}}},
		}}}
	}
	return naive.Differ(&plan.Plan{Select: p.Select, Source: p.Source}, naive.Run(sum(plan.FigureSum), slices.DeleteFunc(slices.Clone(rows), moved)), naive.Run(sum(0), shares))
}

// Dissent implements query.Host.
func (*analyst) Dissent() int64 { return 0 }
