package render

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/dataio/export"
	"meterline/internal/sql/execute"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
)

var (
	firstSeed  = flag.Uint64("seed", 0, "the first costly statement's")
	statements = flag.Uint64("statements", 20, "how many costly statements to try")
)

const (
	// A statement is lent lentBytes, and may take slackBytes more within one call.
	lentBytes, slackBytes = 128 << 20, 128 << 20
	// It is cancelled soon, or once it has had time to fill the memory, and must end within lateness more.
	soon, timeToFill, lateness = 500 * time.Millisecond, 8 * time.Second, 3 * time.Second
)

type account struct {
	admission.Account
	lent int
}

func (a *account) Charge(bytes int) error {
	if a.lent += bytes; a.lent > lentBytes {
		return admission.ErrBusy
	}
	return nil
}

func (*account) Wanted() bool { return false }

// cpuTime is the measure, so that a busy machine fails no test.
func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano())
}

func checkCost(t *testing.T, name, text string, timeLimit time.Duration) {
	t.Helper()
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	syntax.Load()
	runtime.GC()
	ctx, cancel := context.WithCancel(admission.WithAccount(t.Context(), new(account)))
	defer cancel()
	var outcome atomic.Pointer[error]
	go func() {
		_, err := Write(ctx, execute.Engine{}, text, io.Discard, export.CSV)
		outcome.Store(&err)
	}()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for began := cpuTime(); outcome.Load() == nil; time.Sleep(time.Millisecond) {
		metrics.Read(live)
		if took, bytes := cpuTime()-began, live[0].Value.Uint64(); took > timeLimit+lateness || bytes > lentBytes+slackBytes {
			t.Fatalf("%s goes on after %v, with %d MiB: %.300s", name, took, bytes>>20, text)
		} else if took > timeLimit {
			cancel()
		}
	}
	if err := *outcome.Load(); err != nil {
		if code := sqlerr.From(sqlerr.Internal, err).Code; code == sqlerr.Internal || code == sqlerr.Syntax {
			t.Errorf("%s: %v: %.300s", name, err, text)
		}
		t.Logf("%s: %.80v", name, err)
	}
}

// nest puts a form in place of its own @, and a text in the innermost.
func nest(form, text string, times int) string {
	for ; times > 0 && strings.Count(form, "@")*len(text)+len(form) < syntax.MaxBytes*3/4; times-- {
		text = strings.ReplaceAll(form, "@", text)
	}
	return text
}

// list repeats a form, with a count in place of its #.
func list(form string, times int) string {
	var items []string
	for i := range max(min(times, syntax.MaxBytes/4/(len(form)+4)), 1) {
		items = append(items, strings.ReplaceAll(form, "#", fmt.Sprint(i)))
	}
	return strings.Join(items, ",")
}

const large, someRows = "lpad(x, 1000000, 'a,')", "(select n::text x from generate_series(1, 100000) n) s"

func TestKnownWaysRoundTheBudgetAreClosed(t *testing.T) {
	twice := nest("nullif(@, '{}')", "'{"+strings.Repeat("1,", 50_000)+"1}'::int[]", 12)
	const cheap, filled = "x || filler", "(select x, lpad('', 1000000) filler from " + someRows + ") s"
	for name, text := range map[string]string{
		"shared subqueries":  "select " + nest("(select nullif(@, ''))", "x", 30) + " from " + someRows,
		"parts of texts":     "select split_part(x || ',' || (select lpad('', 1000000)), ',', 1) from " + someRows + " where length(x) < 4 order by 1",
		"a literal in WITH":  "with t as (select '{" + strings.Repeat("1,", 100_000) + "1}'::int[]) select " + list("(table t)", 400),
		"waiting arguments":  "select " + nest("greatest("+list(cheap, 15)+", @)", "x", 40) + " from " + filled,
		"a row in each step": "select x from " + nest("(select x, filler, "+list(cheap+" c#", 15)+" from @) s", filled, 40),
		"nested unnest":      "select " + nest("(select @ from unnest(array["+list(cheap, 20)+"]) limit 1)", "x", 20) + " from " + filled,
	} {
		t.Run(name, func(t *testing.T) { checkCost(t, "it", text, timeToFill) })
	}
	for name, text := range map[string]string{
		"rows in a list":     "select (" + strings.Repeat("1,", 20_000) + "1) in (" + "(" + strings.Repeat("1,", 20_000) + "1))",
		"a named window":     "select greatest(" + list("rank() over w", 4000) + ") from " + someRows + " window w as (order by " + list("x", 20_000) + ")",
		"a wide IN":          "select greatest(" + list("x", 5000) + ") in (" + list("x", 10_000) + ") from " + someRows,
		"many keys":          "select " + list("greatest("+list("x || '1599'", 5)+")", 1000) + " from " + someRows + " group by " + list("x || '#'", 1600),
		"a repeated key":     "select " + nest("nullif(@, '')", "x", 14) + " from " + someRows + " group by " + strings.Repeat("1,", 50_000) + "1",
		"compared literals":  "select " + twice + " group by " + twice,
		"many large terms":   "select greatest(" + list("max("+nest("nullif(@,x)", "x", 14)+")", 2000) + ") from " + someRows,
		"a printed constant": "explain select " + nest("nullif(@, x)", "x || (select lpad('', 1000000))", 8) + " from " + someRows,
		"long numbers":       "select array(select 1e1999 from generate_series(1, 100000))",
	} {
		t.Run(name, func(t *testing.T) { checkCost(t, "it", text, soon) })
	}
}

func TestCostlyStatementsKeepToTheirTimeAndMemory(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*statements; seed++ {
		checkCost(t, fmt.Sprint("-seed ", seed), costlyStatement(rand.New(rand.NewPCG(seed, 0))), soon)
	}
}

// costlyStatement nests and repeats forms, of which each takes and gives a text, or rows with a text x.
func costlyStatement(random *rand.Rand) string {
	pick := func(forms ...string) string { return forms[random.IntN(len(forms))] }
	many := func() int { return 1 << random.IntN(11) }
	expression := func() string {
		text := pick("x", "x", large, "lpad('', 1000000)", "'"+strings.Repeat("a,", 10*many())+"'")
		for range 1 + random.IntN(2) {
			text = nest(pick(
				"nullif(@, x)", "(select @)", "(@ between symmetric 'a' and x)::text", "case @ when 'a' then x when x then 'b' end", "btrim(@, x)",
				"greatest("+list(large, many())+", @)", "(@ in ("+list("x", many())+"))::text", "(string_to_array(@, ','))[2]", "replace(@, 'a', 'b')",
				"(@ ~ '(a|,){200}b')::text", "array_to_string(array[@, @], x)", "((@, x) < (x, x))::text", "(parse_ident(@))[1]", "(length(@) * 1e900 / 7e-900)::text",
				"(select max(u) from unnest(string_to_array(@, ',')) u)", "(@ = any(string_to_array("+large+", ',')))::text", "to_char(now(), @)",
				"('{' || @ || 'a}')::text[]::text", "strpos(@, lpad('b', 500000, 'a,'))::text",
			), text, 1<<random.IntN(4))
		}
		return text
	}
	rows := someRows
	for range 1 + random.IntN(2) {
		rows = nest(pick(
			"(select "+expression()+" x from @) s", "(select x, "+list(expression()+" c#", many())+" from @) s", "(select distinct "+expression()+" x from @) s",
			"(select * from @ order by "+list(expression()+" || '#'", many())+") s", "(select max("+expression()+") x from @ group by s.x) s",
			"(select string_agg("+expression()+", x) x from @) s", "(select 'a' || array_agg("+expression()+")::text x from @) s",
			"(select max("+expression()+") over (order by x rows 1000 preceding) x from @) s", "(with t as (select * from @) table t union all table t) s",
			"(select x from @, generate_series(1, 1000) where "+expression()+" is not null) s",
		), rows, 1<<random.IntN(4))
	}
	return pick("", "", "", "explain ") + "select * from " + rows
}
