package execute

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/analyze"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

func newRun(ctx context.Context, run func(context.Context, *plan.Plan) Answer) *Run {
	return &Run{Context: ctx, Engine: Engine{Run: run}, Env: &value.Env{Budget: budget.New(ctx), Zone: time.UTC, ExtraFloatDigits: 1}}
}

func (r *Run) analyzed(t testing.TB, text string) (q *algebra.Query) {
	if failure := sqlerr.Try(func() { q, _ = analyze.Select(syntax.Parse(r.Context, r.Env.Budget, text)[0].Node, nil, r.Env) }); failure != nil {
		t.Fatalf("%s: %v", text, failure)
	}
	return q
}

func printed(t value.Type, v value.Value, env *value.Env) string {
	if v.Null {
		return "NULL"
	}
	return t.Print(v, env)
}

// The twin of a computer is Run.eval. They must give the same rows, and fail at the same one in the same way.
func TestBatchesAreComputedAsRowsAre(t *testing.T) {
	samples := [][]string{
		{"1.5", "-2", "0", "-0", "1e308", "1e-308", "NaN", "Infinity", "3e9"}, {"2", "0.25", "0", "-1e308", "1e-300", "NaN", "-Infinity"},
		{"3", "-7", "0", "2147483647", "-2147483648"}, {"1", "-1", "0", "9223372036854775807", "4000000000"},
		{"2026-01-01 00:07", "2026-01-01 00:31", "1969-12-31 23:59", "9999-01-01", "infinity"}, {"2026-01-01", "2026-01-01 00:16", "0001-01-01", "-infinity"},
		{"a", "b", "", "ab"}, {"t", "f"},
	}
	types := []value.Type{value.Float8, value.Float8, value.Int4, value.Int8, value.TimestampTZ, value.TimestampTZ, value.Text, value.Bool}
	r := newRun(t.Context(), nil)
	q := r.analyzed(t, `select x + y, x - y, x * y, x / y, -x, abs(x), sqrt(x), floor(x), round(y), x < y, x >= 0, x = y, x::int, x::bigint, x::real * y, x::text, 1 / x::numeric,
		i + i, i - 1, i * n, n / i, i % n, n + n, i::bigint, n::float8, i::smallint + 1::smallint, b::int, i <> n, i in (3, null), i = any (array[n, 0]),
		t - u > '15 min', t - u = '1 mon', t < u, date_bin('15 min', t, '2000-01-01'), extract(hour from t), to_char(t, 'Dy'), t + interval '1 day', t::date - u::date <= 0,
		s = 'a', s < s || 'a', s || i, length(s), s like 'a%', concat(s, x), not b, b is null, x is null,
		b and i / i = 1, i = 0 or 1 / i = 0, (b or x > y) and (s = 'a' or n > 0), coalesce(x, y, 1 / n), coalesce(s, 'c'), nullif(i, 0),
		case when i <> 0 then 6 / i when b then n end, case when b then s when x > 0 then 'p' else case when i > 0 then 'q' end end,
		case when b then extract(day from t) else n end, (select i + 1 where b)
		from (select 0::float8 x, 0::float8 y, 0 i, 0::bigint n, now() t, now() u, '' s, true b) v`)
	random := rand.New(rand.NewPCG(1, 2))
	for _, e := range q.Steps[1].(algebra.Project) {
		e = r.fold(e)
		c := r.computer(e)
		for range 300 {
			rows, in := 1+random.IntN(12), new(batch)
			for i, texts := range samples {
				texts, nulls := texts[:max(2, 1+random.IntN(2*len(texts))-len(texts))], random.IntN(3) == 0
				column := &vector.Vector{Form: vector.FormOf(types[i]), Constant: random.IntN(4) == 0}
				for range column.Entry(rows-1) + 1 {
					v := types[i].Parse(texts[random.IntN(len(texts))], r.Env)
					v.Null = nulls && random.IntN(3) == 0
					column.Add(v)
				}
				in.Len, in.Columns = rows, append(in.Columns, column)
			}
			var got, want []string
			c.span = firstSpan
			gotFailure := sqlerr.Try(func() {
				c.each(in, func(part *batch, _ int, results []*vector.Vector) bool {
					for row := range part.Len {
						got = append(got, printed(e.Type, results[0].At(row), r.Env))
					}
					return true
				})
			})
			wantFailure := sqlerr.Try(func() {
				for row := range rows {
					want = append(want, printed(e.Type, r.eval(e, in.Row(nil, row)), r.Env))
				}
			})
			if !slices.Equal(got, want) || fmt.Sprint(gotFailure) != fmt.Sprint(wantFailure) {
				t.Fatalf("%s\ngot  %q %v\nwant %q %v", e, got, gotFailure, want, wantFailure)
			}
		}
	}
}

// fleet has feeders of 100 meters, each with two channels. Every 37th meter is on the next feeder for the second half of its readings.
type fleet struct {
	meters, readings int
	// unlisted has the directory fail.
	unlisted bool
	// peak is the most that the statement has held when it asked for rows.
	peak int
	run  *Run
}

type fleetAnswer struct {
	*fleet
	filter plan.Values
	pieces []plan.Rows
	shared digest.SeriesSet
	rows   plan.Rows
}

func (f *fleet) engine(_ context.Context, p *plan.Plan) Answer {
	if len(p.Groups) > 0 {
		panic("this fleet has no keepers")
	}
	a := &fleetAnswer{fleet: f, filter: p.Filter, shared: digest.SeriesSet{All: f.unlisted || !p.NamesShared}}
	for m := range f.meters {
		halves := [][]int64{{0, int64(f.readings)}}
		if m%37 == 0 {
			halves = [][]int64{{0, int64(f.readings / 2)}, {int64(f.readings / 2), int64(f.readings)}}
		}
		for i, half := range halves {
			series := keys.Series{Feeder: strconv.Itoa(m/100 + i), Meter: strconv.Itoa(m)}
			if len(halves) > 1 {
				a.shared.Keys = append(a.shared.Keys, series.Key())
			}
			for _, series.Channel = range []string{"a", "b"} {
				if _, listed := slices.BinarySearch(p.Select.Meters, series.Meter); (listed || len(p.Select.Meters) == 0) && (len(p.Select.Channels) == 0 || slices.Contains(p.Select.Channels, series.Channel)) {
					a.pieces = append(a.pieces, plan.Rows{Series: series, Times: half})
				}
			}
		}
	}
	if slices.Sort(a.shared.Keys); len(p.Select.Meters) == 0 || p.HasSteps() {
		slices.SortFunc(a.pieces, func(x, y plan.Rows) int { return strings.Compare(x.Key(), y.Key()) })
	}
	return a
}

func (a *fleetAnswer) Next() bool {
	if a.peak = max(a.peak, a.run.Env.Budget.Held()); len(a.pieces) == 0 {
		return false
	}
	piece := a.pieces[0]
	meter, _ := strconv.Atoi(piece.Meter)
	a.pieces, a.rows = a.pieces[1:], plan.Rows{Series: piece.Series, Figures: [][]float64{nil}}
	for i := piece.Times[0]; i < piece.Times[1]; i++ {
		if mixed := (int64(meter)*7919 + i*i*31 + int64(piece.Channel[0])) % 1009; mixed%97 != 0 && (!a.filter.Only || a.filter.Has(float64(mixed)/8)) {
			a.rows.Times, a.rows.Figures[0] = append(a.rows.Times, i*900e9), append(a.rows.Figures[0], float64(mixed)/8)
		}
	}
	return true
}

func (a *fleetAnswer) Rows() *plan.Rows          { return &a.rows }
func (a *fleetAnswer) Shared() *digest.SeriesSet { return &a.shared }
func (*fleetAnswer) Err() error                  { return nil }
func (*fleetAnswer) Explain() query.Explanation  { return query.Explanation{} }
func (*fleetAnswer) End()                        {}
func (*fleetAnswer) Close()                      {}

// ask returns a statement's rows, sorted.
func (f *fleet) ask(t *testing.T, text string) (rows []string) {
	f.run, f.peak = newRun(t.Context(), f.engine), 0
	q := f.run.analyzed(t, text)
	if failure := sqlerr.Try(func() {
		for b := range f.run.Batches(q) {
			for row := range b.Len {
				var cells []string
				for i, c := range q.Columns {
					cells = append(cells, printed(c.Type, b.Columns[i].At(row), f.run.Env))
				}
				rows = append(rows, strings.Join(cells, ","))
			}
		}
	}); failure != nil {
		t.Fatalf("%s: %v", text, failure)
	}
	slices.Sort(rows)
	return rows
}

// No keeper could compute sqrt(value * value), so these bring all readings to the gateway.
var streamingJobs = []string{
	"select meter, since, time from (select meter, time, lag(time) over (partition by meter order by time) since from # r where channel = 'a') s where time - since > '15 min'",
	"select meter, count(*) from (select meter, rank() over (partition by meter, channel order by value) n from # r) s where n < 4 group by 1",
	"select meter, count(*), max(x) from (select meter, time, sum(sqrt(value * value)) x from # r group by 1, 2) s group by 1",
	"select feeder, meter, count(distinct sqrt(value * value)) from # r group by 1, 2",
	"select feeder, max(x) from (select feeder, time, value, max(sqrt(value * value)) x from # r group by 1, 2, 3) s group by 1",
	"select t, max(x) from (select t, time, sum(value) x from # r join (select n::text meter, n % 700 t from generate_series(0, 2000) n) m using (meter) where channel = 'a' group by 1, 2) s group by 1",
	"select meter, count(*), count(b.value), sum(a.value * b.value) from (select * from # r where channel = 'a') a left join (select * from # r where channel = 'b') b using (meter, time) group by 1",
}

func TestStretchesChangeNoAnswer(t *testing.T) {
	for _, job := range append(streamingJobs, "select distinct on (meter, time::date) meter, feeder, time, value from # r order by meter, time::date, value desc, time, channel") {
		f := &fleet{meters: 1500, readings: 40}
		want := f.ask(t, strings.ReplaceAll(job, "#", "(select * from readings order by 1 offset 0)")) // a sort has one stretch
		for _, f.unlisted = range []bool{false, true} {
			if got := f.ask(t, strings.ReplaceAll(job, "#", "readings")); !slices.Equal(got, want) || len(got) == 0 {
				t.Errorf("%s: got %d rows, and want %d others; unlisted: %v", job, len(got), len(want), f.unlisted)
			}
		}
	}
}

func TestStreamingJobsHoldNoMoreForMoreMeters(t *testing.T) {
	for _, job := range streamingJobs {
		few, many := &fleet{meters: 2100, readings: 80}, &fleet{meters: 8400, readings: 80}
		few.ask(t, strings.ReplaceAll(job, "#", "readings"))
		if many.ask(t, strings.ReplaceAll(job, "#", "readings")); many.peak > few.peak*3/2+4*ripeBytes {
			t.Errorf("%s held %d bytes, and then %d for four times the meters", job, few.peak, many.peak)
		}
	}
}

func TestEachHoldingStepKeepsToTheLimitOnMemory(t *testing.T) {
	const wide = "(select n, n || lpad('', 100000) x from generate_series(1, 5000) n)"
	for _, text := range []string{
		"select count(*) from # a join # b using (x)", "select max(x) from (select distinct on (n) x from # a) s", "select count(distinct x) from # a",
		"select lag(x) over () from # a", "select first(x, n) from # a group by n", "select x from # a group by x",
	} {
		r := newRun(t.Context(), nil)
		q := r.analyzed(t, strings.ReplaceAll(text, "#", wide))
		if failure := sqlerr.Try(func() { r.Batches(q)(func(*batch) bool { return true }) }); failure == nil || !strings.Contains(failure.Message, "256 MiB") {
			t.Errorf("%s: %v", text, failure)
		}
	}
}

func TestEachStepStopsOnceItIsCancelled(t *testing.T) {
	for _, job := range append(streamingJobs, "select count(*) from # a join # b on a.value < b.value") {
		ctx, cancel := context.WithCancel(t.Context())
		f := &fleet{meters: 1000, readings: 100}
		f.run = newRun(ctx, func(ctx context.Context, p *plan.Plan) Answer { cancel(); return f.engine(ctx, p) })
		q := f.run.analyzed(t, strings.ReplaceAll(job, "#", "readings"))
		if failure := sqlerr.Try(func() { f.run.Batches(q)(func(*batch) bool { return true }) }); failure == nil || failure.Code != sqlerr.Canceled || f.run.received > 1000 {
			t.Errorf("%s: %v after %d rows", job, failure, f.run.received)
		}
		cancel()
	}
}
