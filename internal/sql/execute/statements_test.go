package execute

import (
	"context"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/points/digest"
	"meterline/internal/points/plan"
	"meterline/internal/sql/analyze"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// oneReading is a whole answer of one row.
type oneReading struct {
	value float64
	calls int
}

func (a *oneReading) Next() bool { a.calls++; return a.calls == 1 }
func (a *oneReading) Rows() *plan.Rows {
	return &plan.Rows{Times: []int64{0}, Figures: [][]float64{{a.value}}}
}
func (*oneReading) Err() error                 { return nil }
func (*oneReading) Explain() query.Explanation { return query.Explanation{} }
func (*oneReading) End()                       {}
func (*oneReading) Shared() *digest.SeriesSet  { return new(digest.SeriesSet) }
func (*oneReading) Close()                     {}

// countRows runs a statement on a cluster whose one reading is corrected after each read.
func countRows(t *testing.T, text string) (count, reads int) {
	env := &value.Env{Budget: budget.New(t.Context()), Zone: time.UTC}
	r := &Run{Context: t.Context(), Env: env, Engine: Engine{Run: func(context.Context, *plan.Plan) Answer {
		reads++
		return &oneReading{value: float64(reads)}
	}}}
	if failure := sqlerr.Try(func() {
		q, _ := analyze.Select(syntax.Parse(t.Context(), env.Budget, text)[0].Node, nil, env)
		for b := range r.Batches(q) {
			count += b.Len
		}
	}); failure != nil {
		t.Fatalf("%s: %v", text, failure)
	}
	return count, reads
}

func TestTheUsesOfAWithSeeOneRead(t *testing.T) {
	const all, greatest = " (select value v from readings) ", "select * from s where v - (select v from s) = 0"
	for text, want := range map[string][2]int{
		"with s as" + all + greatest:                                    {1, 1},
		"with s as" + all + "select * from s union select * from s":     {1, 1},
		"with r as" + all + ", s as (select * from r) " + greatest:      {1, 1},
		"with s as" + all + ", u as (" + greatest + ") select * from u": {1, 1},
		"with s as not materialized" + all + greatest:                   {0, 2},
	} {
		if count, reads := countRows(t, text); [2]int{count, reads} != want {
			t.Errorf("%s has %d rows from %d reads, want %v", text, count, reads, want)
		}
	}
}

func TestFunctionsOfOneWindowSeeItsTiesInOneOrder(t *testing.T) {
	if differing, _ := countRows(t, `select * from (
		select row_number() over (order by i % 3) a, count(*) over (partition by i % 7), count(*) over (order by i % 3 rows unbounded preceding) b
		from generate_series(1, 300) i) s where a <> b`); differing > 0 {
		t.Errorf("%d rows have two numbers", differing)
	}
}

func TestOnlyASCIILettersHaveCases(t *testing.T) {
	if matched, _ := countRows(t, "select 1 where '\u017f' ilike 's' or '\u212a' ~* 'k' or '\u017f' not ilike '_'"); matched > 0 {
		t.Error("a letter that is not ASCII was folded")
	}
}

// PostgreSQL takes such a function to be LATERAL, and does not look in the outer query.
func TestAFunctionInFromDoesNotPassOverTheTableBesideIt(t *testing.T) {
	for from, refused := range map[string]bool{
		"(values (1), (2)) v(n), generate_series(1, n)":                              true,
		"(values (1), (2)) v(n) join unnest(array[(select n)]) x on true":            true,
		"(values (1), (2)) v(n), (values (1)) w(m) cross join generate_series(1, n)": true,
		"(values (1), (2)) o(n), generate_series(1, o.n)":                            true,
		"generate_series(1, n), (values (1), (2)) v(n)":                              false,
		"(values (1), (2)) v(n), (select * from generate_series(1, n)) s":            false,
		"(values (1), (2)) v(n), generate_series(1, o.n) where n > 0":                false,
	} {
		text := "select (select count(*) from " + from + ") from (values (5)) o(n)"
		env := &value.Env{Budget: budget.New(t.Context()), Zone: time.UTC}
		failure := sqlerr.Try(func() { analyze.Select(syntax.Parse(t.Context(), env.Budget, text)[0].Node, nil, env) })
		if (failure != nil) != refused || refused && failure.Code != sqlerr.NotSupported {
			t.Errorf("%s: %v", text, failure)
		}
	}
}
