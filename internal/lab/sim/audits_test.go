package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// ask repeats a question through any outage.
func (o *operator) ask(question func(context.Context) error) {
	var err error
	if o.wait(10*time.Minute, func(ctx context.Context) { err = persist(ctx, question) }); err != nil {
		o.failf("a question keeps failing: %v", err)
	}
}

// audit holds the cluster to the books.
func (o *operator) audit() {
	if o.old {
		o.ask(func(ctx context.Context) error {
			moved, err := o.remote.ExchangesMoved(ctx)
			o.old = !moved
			return err
		})
	}
	if o.old {
		o.forgetIDs()
	}
	readings := o.export()
	if !maps.Equal(readings, o.readings) {
		o.failf("the readings are not those of the books: %s", difference(readings, o.readings))
	}
	listed := o.auditListing()
	if o.stricken { // an outage may mark any figure
		o.auditIncreases()
		o.heal()
		o.stricken = false
	}
	figures := o.auditIncreases()
	o.auditMirrors(figures, listed)
	o.auditGlimpses()
}

// glimpse is the measured figure of a step with an exchange, from a query that ran beside an act.
type glimpse struct {
	cell
	sum float64
}

// watch asks for a feeder's increases again and again, until it is stopped.
func (o *operator) watch(ctx context.Context, feeder int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for pause := time.Millisecond; ctx.Err() == nil; pause = min(pause*3/2, time.Second) {
			figures, err := o.increases(ctx, selectionOf(anyOne, feeder))
			for c, got := range figures {
				if err == nil && !got.marked && got.sum != 0 && slices.Contains(swapHours[:], c.hour) {
					o.glimpses[glimpse{cell{c.meter, feeder, c.hour}, got.sum}] = true
				}
			}
			time.Sleep(pause)
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// auditGlimpses wants each to be right for the books before the act or after it. A query that began before may also have the later readings.
func (o *operator) auditGlimpses() {
	for g := range o.glimpses {
		right := func(readings, exchanges *books) bool {
			b := *exchanges
			b.readings = readings.readings
			return slices.ContainsFunc(b.exchanges[swap{g.meter, g.hour}], func(state statements) bool { return b.allows(figure{sum: g.sum}, g.cell, state) })
		}
		if o.tally["glimpses"]++; o.audited != nil && !right(o.audited, o.audited) && !right(o.books, o.audited) && !right(o.books, o.books) {
			o.failf("during the last act an increase gave %+v, with no mark", g)
		}
	}
	o.audited, o.glimpses = o.clone(), map[glimpse]bool{}
}

func difference[K comparable](got, want map[K]float64) string {
	var lines []string
	for key, value := range got {
		if other, has := want[key]; !has || other != value {
			lines = append(lines, fmt.Sprintf("it has %+v = %v", key, value))
		}
	}
	for key, value := range want {
		if other, has := got[key]; !has || other != value {
			lines = append(lines, fmt.Sprintf("it lacks %+v = %v", key, value))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "; ")
}

func cellOf(series keys.Series, at int64) (c cell) {
	_, _ = fmt.Sscanf(series.Meter, "m%d", &c.meter) // a wrong name shows as a wrong reading
	c.feeder, c.hour = slices.Index(bookFeeders[:], series.Feeder), int((at-hourTime(0))/int64(time.Hour))
	return c
}

func (o *operator) eachRow(ctx context.Context, p plan.Plan, take func(c cell, rows *plan.Rows, i int)) error {
	answer := query.Run(ctx, o.remote, &p)
	for answer.Next() {
		for i, at := range answer.Rows().Times {
			take(cellOf(answer.Rows().Series, at), answer.Rows(), i)
		}
	}
	return answer.Err()
}

func (o *operator) export() (readings map[cell]float64) {
	o.ask(func(ctx context.Context) error {
		readings = map[cell]float64{}
		return o.eachRow(ctx, plan.Plan{Select: selectionOf(anyOne, anyOne)}, func(c cell, rows *plan.Rows, i int) { readings[c] = rows.Figures[0][i] })
	})
	return readings
}

// takeEither is for an act that was refused when it was repeated, and so has happened wholly or not at all.
func (o *operator) takeEither(before *books) {
	if !maps.Equal(before.readings, o.readings) {
		if maps.Equal(before.readings, o.export()) {
			o.books = before
		}
		return
	}
	for _, s := range allSwaps() {
		o.change(s, func(state statements) []statements { return append([]statements{state}, before.exchanges[s]...) })
	}
}

func (o *operator) auditListing() (listed []declared.Exchange) {
	o.ask(func(ctx context.Context) (err error) {
		listed, err = o.client.Exchanges(ctx, selectionOf(anyOne, anyOne))
		return err
	})
	rest := len(listed)
	for _, s := range allSwaps() {
		own := slices.DeleteFunc(slices.Clone(listed), func(e declared.Exchange) bool {
			return e.Meter != meterName(s.meter) || e.Time != s.declared(noFeeder, statement{}).Time
		})
		if rest -= len(own); !o.narrow(s, func(state statements) bool {
			var want []declared.Exchange
			for f, said := range state {
				if said.standing == inForce {
					want = append(want, s.declared(f, said))
				}
			}
			return slices.Equal(own, want)
		}) {
			o.failf("exchange %v is listed as %v, and the books have %v", s, own, o.exchanges[s])
		}
	}
	if rest > 0 {
		o.failf("exchanges are listed that nobody declared: %v", listed)
	}
	return listed
}

func (o *operator) increases(ctx context.Context, of plan.Select) (map[cell]figure, error) {
	figures := map[cell]figure{}
	of.From, of.To = hourTime(0), hourTime(bookHours)
	return figures, o.eachRow(ctx, plan.Plan{Select: of, Source: plan.Increases, Per: plan.PerMeter, Bucket: plan.Bucket{Every: time.Hour}}, func(c cell, rows *plan.Rows, i int) {
		figures[c] = figure{rows.Figures[plan.FigureSum][i], rows.Figures[plan.FigureEstimated][i] > 0}
	})
}

// auditIncreases asks for each feeder's, and then for those of all, or of the meters by name. It returns the feeders'.
func (o *operator) auditIncreases() map[cell]figure {
	wide := selectionOf(anyOne, anyOne)
	if o.choose(2) == 0 {
		for wide.All = false; len(wide.Meters) < bookMeters; {
			wide.Meters = append(wide.Meters, meterName(len(wide.Meters)))
		}
	}
	var apart, together map[cell]figure
	o.ask(func(ctx context.Context) (err error) {
		apart = map[cell]figure{}
		for f := range bookFeeders {
			figures, err := o.increases(ctx, selectionOf(anyOne, f))
			if err != nil {
				return err
			}
			for c, got := range figures {
				apart[cell{c.meter, f, c.hour}] = got
			}
		}
		together, err = o.increases(ctx, wide)
		return err
	})
	if o.ids != declared.IDsPerFeeder {
		for c, got := range maps.Clone(together) {
			if c.feeder != noFeeder && (got != figure{}) {
				together[cell{c.meter, noFeeder, c.hour}] = got
			}
		}
	}
	for meter := range bookMeters {
		for hour := range bookHours - 1 {
			for f := range bookFeeders {
				if c := (cell{meter, f, hour}); o.ownsStep(c) {
					o.judge("of its feeder", c, apart, f)
					if o.ids == declared.IDsPerFeeder {
						o.judge(fmt.Sprint("of the meters ", wide.Meters), c, together, f)
					} else if o.ids == declared.IDsUnique || len(o.feedersOf(meter)) == 1 {
						o.judge(fmt.Sprint("of the meters ", wide.Meters), c, together, noFeeder)
					}
				}
			}
		}
	}
	return apart
}

// judge takes a step, and the feeder under which an answer names its meter.
func (o *operator) judge(query string, c cell, figures map[cell]figure, named int) {
	got, s := figures[cell{c.meter, named, c.hour}], swap{c.meter, c.hour}
	var allowed bool
	// A fall or a doubt marks the step on each side, and only an exchange or a gap can have one.
	beside := func(hour int) bool {
		owned := o.ownsStep(cell{c.meter, c.feeder, hour})
		// With unique ids, that step may be another feeder's.
		marked := figures[cell{c.meter, named, hour}].marked || !owned && o.ids == declared.IDsUnique && len(o.feedersOf(c.meter)) > 1
		return marked && (!owned || slices.Contains(swapHours[:], hour))
	}
	switch _, swapped := o.exchanges[s]; {
	case got.marked && (o.stricken || beside(c.hour-1) || beside(c.hour+1)):
		return
	case swapped:
		allowed = o.narrow(s, func(state statements) bool { return o.allows(got, c, state) })
		o.tally[map[bool]string{false: "steps measured", true: "steps marked"}[got.marked]]++
	default:
		allowed = o.allows(got, c, statements{})
	}
	if !allowed {
		o.failf("the increase %s gives %+v for %+v, whose exchanges are %v", query, got, c, o.exchanges[s])
	}
}

// followers are copies that are fed only by pulls of changes.
type followers struct {
	ofFeeders   [len(bookFeeders)]follower
	ofExchanges follower
	// figures are the feeders' increases at the last pull.
	figures map[cell]figure
	// pulled are the books' readings at that time.
	pulled map[cell]float64
}

type follower struct {
	points map[point]float64
	cursor string
	// told has the readings that the last audit's pulls gave or deleted.
	told map[cell]bool
}

type puller func(context.Context, query.Host, plan.Select, string) *query.Pull

func (f *follower) pull(ctx context.Context, host query.Host, begin puller, of plan.Select) error {
	pull := begin(ctx, host, of, f.cursor)
	defer pull.Close()
	if f.points == nil {
		f.points = map[point]float64{}
	}
	for pull.Next() {
		if deletion := pull.Deletion(); deletion != nil {
			maps.DeleteFunc(f.points, func(p point, _ float64) bool {
				from, to := deletion.Window([]byte(p.Key()))
				gone := from <= p.time && p.time < to
				f.told[cellOf(p.Series, p.time)] = f.told[cellOf(p.Series, p.time)] || gone
				return gone
			})
			continue
		}
		f.take(pull.Columns())
	}
	f.cursor = pull.Cursor()
	return pull.Err()
}

func (f *follower) take(columns *read.Columns) {
	eachPoint(columns, func(p point, value float64) { f.points[p], f.told[cellOf(p.Series, p.time)] = value, true })
}

func (o *operator) auditMirrors(figures map[cell]figure, listed []declared.Exchange) {
	f := &o.followers
	f.ofExchanges.told = map[cell]bool{}
	told := map[cell]bool{}
	o.ask(func(ctx context.Context) error {
		for feeder := range f.ofFeeders {
			f.ofFeeders[feeder].told = told
			if err := f.ofFeeders[feeder].pull(ctx, o.remote, query.Changes, selectionOf(anyOne, feeder)); err != nil {
				return err
			}
		}
		if o.old {
			return nil
		}
		return f.ofExchanges.pull(ctx, o.remote, query.ExchangeChanges, selectionOf(anyOne, anyOne))
	})
	mirrored := map[cell]float64{}
	for _, each := range f.ofFeeders {
		for p, value := range each.points {
			mirrored[cellOf(p.Series, p.time)] = value
		}
	}
	if !maps.Equal(mirrored, o.readings) {
		o.failf("the mirror's readings are not those of the books: %s", difference(mirrored, o.readings))
	}
	want := map[point]float64{}
	for _, e := range listed {
		for tag, value := range map[string]float64{",exchange=final": e.Final, ",exchange=initial": e.Initial} {
			want[point{keys.Series{Feeder: e.Feeder, Meter: e.Meter, Channel: e.Channel + tag}, e.Time.UnixNano()}] = value
		}
	}
	if !o.old && !maps.Equal(f.ofExchanges.points, want) {
		o.failf("the mirror's exchanges are not those listed: %s", difference(f.ofExchanges.points, want))
	}
	for _, s := range allSwaps() {
		for feeder := range bookFeeders {
			c, next := cell{s.meter, feeder, s.hour}, cell{s.meter, feeder, s.hour + 1}
			before, had := f.figures[c]
			if !had || before == figures[c] || !o.ownsStep(c) {
				continue
			}
			o.tally["figures changed"]++
			// A figure also changes with the readings near it, and then any news of the meter will do.
			if o.hasSameReadings(f.pulled, c) && (o.has(c) && !told[c] || !told[next]) || !tellsOf(told, s.meter) {
				o.failf("the increase at %+v has gone from %+v to %+v, and the mirror was not told", c, before, figures[c])
			}
		}
	}
	f.figures, f.pulled = figures, maps.Clone(o.readings)
}

// hasSameReadings reports whether those that a step's feeder counts of its meter are as they were.
func (b *books) hasSameReadings(before map[cell]float64, step cell) bool {
	for _, c := range slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(b.readings)) {
		was, had := before[c]
		if c.meter == step.meter && (c.feeder == step.feeder || b.ids == declared.IDsUnique) && (had != b.has(c) || was != b.readings[c]) {
			return false
		}
	}
	return true
}

func tellsOf(told map[cell]bool, meter int) bool {
	for c, is := range told {
		if is && c.meter == meter {
			return true
		}
	}
	return false
}

const booksTest = "TestExchangesBackupsAndRestoresFollowTheBooks"

var bookBugs = []plantedBug{
	{
		name: "delete an exchange that another feeder needs", file: "caller/exchange/delete.go", old: "d.selects(r) && !needed[r.place()]",
		new: "d.selects(r) && (BUG || !needed[r.place()])", story: booksTest,
	},
	{
		name: "delete an exchange that another feeder has one side of", file: "caller/exchange/needed.go", old: "	heirs = slices.DeleteFunc(heirs, func(f Fit) bool { return needed[f.place()] })\n",
		new:   "for _, f := range heirs {\nneeded[f.place()] = needed[f.place()] && (!BUG || f.Verdict != Pending)\n}\nheirs = slices.DeleteFunc(heirs, func(f Fit) bool { return needed[f.place()] || BUG && f.Verdict == Pending })\n",
		story: "TestARefilingFromAnExchangeOnFollowsTheBooks",
	},
	{
		name: "pull no step that another feeder has changed", file: "caller/query/pullexchanges.go", old: "if facts.IDs != declared.IDsUnique {",
		new: "if !BUG && facts.IDs != declared.IDsUnique {", story: "TestAPullTellsOfAMarkThatAnotherFeederBringsOrEnds",
	},
	{
		name: "delete exchanges before their readings", file: "caller/admin/delete.go", old: "if err = c.tellRanges(ctx, request).Err(); err == nil &&",
		new:   "if BUG {\n_ = c.deleteExchanges(ctx, &q, erased, nil)\n}\nif err = c.tellRanges(ctx, request).Err(); err == nil &&",
		story: "TestASlowDeleteLeavesNoReadingsWithoutTheirExchange",
	},
	{
		name: "keep a step's mark once the old copy is deleted", file: "caller/exchange/fit.go", old: "case home.Unseen:", new: "case home.Unseen || BUG:", story: booksTest,
	},
	{
		name: "restore no exchange of another feeder", file: "caller/exchange/bring.go", old: "for _, some := range Chunks(saved, recordsAtOnce) {",
		new: "for _, some := range Chunks(saved, recordsAtOnce) {\nif BUG {\nbreak\n}", story: booksTest,
	},
	{
		name: "undo a declaration by a restore", file: "caller/exchange/bring.go", old: "if !taken || overwrite &&", new: "if BUG || !taken || overwrite &&", story: booksTest,
	},
	{
		name: "pull no reading beside an exchange", file: "caller/query/pullexchanges.go", old: "	if x == nil {\n		return\n", new: "if x == nil || BUG {\nreturn\n", story: booksTest,
	},
	{
		name: "erase old exchanges without moving them", file: "caller/exchange/old.go", old: "if err := s.copyOld(some, ids);",
		new: "if BUG {\nreturn s.eraseOld(some)\n}\nif err := s.copyOld(some, ids);", story: booksTest,
	},
}
