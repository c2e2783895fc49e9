package sql

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestRefusalsNameTheirCause(t *testing.T) {
	us := connect(t, ours)
	nest := func(before, inner, after string, times int) string {
		return strings.Repeat(before, times) + inner + strings.Repeat(after, times)
	}
	doubling := "with t0 as (select 1)"
	for i := range 40 {
		doubling += fmt.Sprintf(", t%d as (table t%d union all table t%[2]d)", i+1, i)
	}
	for text, cause := range map[string]string{
		"delete from readings":                                        "DELETE is not supported, as SQL here is read-only",
		"with d as (delete from readings) select 1":                   "DELETE within WITH",
		"select * into t from readings":                               "SELECT INTO",
		"COPY readings from stdin":                                    "COPY FROM",
		"COPY readings to 'file'":                                     "anything but STDOUT",
		"vacuum":                                                      "VACUUM",
		"select * from readings natural join latest":                  "NATURAL JOIN",
		"select (select r.value from latest limit 1) from readings r": "correlated subquery",
		"select ntile(4) over () from readings":                       "ntile with those arguments as a window function",
		"select meter from readings group by rollup (meter)":          "ROLLUP",
		"select 1 except select 2":                                    "EXCEPT",
		"select to_char(1.5, '9.9')":                                  "to_char",
		"select to_char(now(), 'DDth')":                               "template",
		"select to_date('2026-1-2', 'YYYY-MM-DD')":                    "exactly",
		"select 1 where (1, null::int) in (select 1, 2)":              "NULL in a ROW",
		"select '{}'::jsonb":                                          "jsonb",
		"select 0.1::float8 ^ 2":                                      "power",
		"select date 'J2461043'":                                      "not supported",
		"select interval '1 day 1 day'":                               "invalid",
		"select time '12:30PM-08:00'":                                 "not supported",
		"select interval '-59:1:1.5 1.5 day'":                         "not supported",
		"prepare p as select $1, $1 + 1":                              "inconsistent types",
		"select sqrt(2.0)":                                            "sqrt(numeric)",
		"select (1, 2)":                                               "ROW",
		`select 'a' collate "en_US"`:                                  "en_US",
		"select date '9999-12-31' + 1":                                "years 1 to 9999",
		"set datestyle = german":                                      "DateStyle",
		"set client_encoding = latin1":                                "client_encoding",

		"select " + strings.Repeat(" ", 256<<10):                                   "256 KiB",
		"select " + nest("abs(", "1", ")", 300):                                    "200 levels",
		"select " + nest("(select ", "1", ")", 990):                                "200 levels",
		"select " + nest("f(", "1", ")", 1990):                                     "200 levels",
		"select 1" + strings.Repeat("+1", 100_000):                                 "2000 operators",
		"select 1, 1" + strings.Repeat(" union select 1, 1", 10_000):               "2000 operators",
		"select " + nest("(", "1", strings.Repeat("+1", 1000)+")", 100):            "2000 operators",
		"select " + nest("(", "true", " between false and true)", 60):              "100000 terms",
		doubling + " table t40":                                                    "100000 terms",
		"select 1" + strings.Repeat(", 1", 2000):                                   "1664 columns",
		nest("select x || x as x from (", "select meter x from latest", ") s", 40): "1 MiB",
		nest("select x * x as x from (", "select 9.9 x", ") s", 40):                "2000 digits",
		"select 1e2001": "2000 digits",
		"select count(*) from generate_series(1, 4000) a, generate_series(1, 4000) b":                 "10000000 rows",
		"select count(*) from (select distinct n from generate_series(1, 1000001) n) s":               "1000000 groups",
		"select n, '" + strings.Repeat("x", 100_000) + "' from generate_series(1, 5000) n order by 1": "256 MiB",
	} {
		if got := ask(t, us, text, false); got.failure == nil || !strings.Contains(got.failure.Message, cause) {
			t.Errorf("%.80s: got %v, want %s", text, got.failure, cause)
		}
	}
	if got := ask(t, us, "select count(*) > 0 from readings where meter in ('7'"+strings.Repeat(", '12345'", 25_000)+")", false); fmt.Sprint(got.rows) != `["t" ]` {
		t.Errorf("a long list gave %v", got)
	}
}

func TestAStatementIsCancelledAndItsSessionGoesOn(t *testing.T) {
	const endless = "select sum(n * 1e900 / 7e-900) from generate_series(1, 9000000) n"
	us := connect(t, ours)
	if got := ask(t, us, "set statement_timeout = '20ms'; "+endless, false); got.head != "57014 I" {
		t.Errorf("after the timeout: %v", got)
	}
	running, ended := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ; running.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = us.CancelRequest(t.Context()) // one that comes too early does nothing
		}
	}()
	got := ask(t, us, endless, false)
	ended()
	<-stopped
	if next := ask(t, us, "select 1", false); got.head != "57014 I" || len(next.rows) != 1 {
		t.Errorf("after cancelling: %v, and then %v", got, next)
	}
}

func TestPreparedStatementsAreBoundedAndGivenBack(t *testing.T) {
	us, large := connect(t, ours), "select '"+strings.Repeat("x", 250_000)+"'"
	fill := func() (count int) {
		for ; count < 100; count++ {
			if _, err := us.Prepare(t.Context(), fmt.Sprint("s", count), large, nil); err != nil {
				break
			}
		}
		return count
	}
	first := fill()
	ask(t, us, "deallocate all", false)
	if second := fill(); first == 0 || first == 100 || second != first {
		t.Errorf("%d fitted, and then %d", first, second)
	}
}

func TestSavepointsAreCountedWithWhatASessionKeeps(t *testing.T) {
	us := connect(t, ours)
	for count := 0; count < 1000; count++ {
		if _, err := us.Prepare(t.Context(), fmt.Sprint("s", count), "select '"+strings.Repeat("x", 4000)+"'", nil); err != nil {
			break
		}
	}
	if got := ask(t, us, "begin;"+strings.Repeat("savepoint a;", 500), false); got.failure == nil || !strings.Contains(got.failure.Message, "64 MiB") {
		t.Errorf("a full session took a message of 500 savepoints: %v", got.failure)
	}
	// That is refused for its own size.
	got := ask(t, us, "rollback; begin", false)
	for count := 0; count < 500 && got.failure == nil; count++ {
		got = ask(t, us, "savepoint a", false)
	}
	if got.failure == nil || !strings.Contains(got.failure.Message, "64 MiB") {
		t.Errorf("a full session took 500 savepoints: %v", got.failure)
	}
	if got := ask(t, us, "rollback; begin; savepoint a; rollback", false); got.failure != nil {
		t.Errorf("they were not given back: %v", got.failure)
	}
}

// What a FETCH of many rows takes to encode them must not add up to the statement's limit.
func TestACursorOutlastsManyLongFetches(t *testing.T) {
	conn := connect(t, ours)
	_, err := conn.Exec(t.Context(), "begin; declare c cursor for select n % 2, n % 3, n % 4, n % 5, n % 6, n % 7, n % 8, n % 9 from generate_series(1, 2000000) n").ReadAll()
	for i := 0; i < 100 && err == nil; i++ {
		err = conn.Exec(t.Context(), "fetch 20000 c").Close()
	}
	check(t, err)
}
