package render

import (
	"fmt"
	"strings"
	"testing"
)

func TestWideStatementsKeepToTheirMemory(t *testing.T) {
	filtered := "select g, " + strings.Repeat("n,", 1599) + "n from (select g, g::numeric n from generate_series(1, 20000) g) s"
	for level := range 12 {
		filtered = fmt.Sprintf("select * from (%s) s where g %% 1000 <> %d", filtered, level)
	}
	for name, text := range map[string]string{
		"nested filters":  filtered + " offset 99999",
		"many lags":       "select g, " + list("lag(g, #) over w", 336) + " from generate_series(1::bigint, 5000) g window w as (order by g) offset 99999",
		"many aggregates": "select " + list("max(n) filter (where g <> #)", 1600) + " from (select g, g::numeric n from generate_series(1, 20000) g) s",
	} {
		t.Run(name, func(t *testing.T) { checkCost(t, "it", text, timeToFill) })
	}
}

func TestPlanningCanBeCancelled(t *testing.T) {
	const start = "set time zone 'Europe/Berlin'; explain select count(*) from "
	days := func(count int) string { return "greatest(" + strings.Repeat("time::date,", count-1) + "time::date)" }
	for name, text := range map[string]string{
		"an inlined column": start + "(select " + days(60) + " d from readings where time > '2000-01-01') s group by greatest(" + strings.Repeat("d,", 5999) + "d)",
		"many days":         start + "readings where time > '1700-01-01' group by " + days(20_000),
	} {
		t.Run(name, func(t *testing.T) { checkCost(t, "it", text, soon) })
	}
}
