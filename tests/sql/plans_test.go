package sql

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestKeepersDoTheWork(t *testing.T) {
	us := connect(t, ours)
	for text, want := range map[string]string{
		"select time, value from readings where meter = '7' and channel in ('kw', 'v') and time between '2026-01-01' and '2026-01-02' and value > 3": `readings, meter "7", channel "kw" "v", from 2026-01-01T00:00:00Z, before 2026-01-02T00:00:00.000001Z; filter by value`,

		"select floor(extract(epoch from time)/60)*60 as time, avg(value) from readings where feeder = '9' group by 1":                                           `readings, feeder "9"; group by () every 1m0s for (avg)`,
		"select to_timestamp(floor(extract(epoch from time)/0.2)*0.2), percentile_disc(0.5) within group (order by value) from readings group by 1":              `readings, every feeder; group by () every 200ms for (percentile_disc)`,
		"select feeder, percentile_cont(0.95) within group (order by value) from readings group by 1":                                                            `readings, every feeder; group by (feeder) for (percentile_cont)`,
		"select date_trunc('day', time, 'Europe/Berlin'), sum(value) from readings where time >= '2025-01-01' group by 1":                                        `readings, every feeder, from 2025-01-01T00:00:00Z; group by () every 24h0m0s in Europe/Berlin for (sum)`,
		"select meter, max(value) - min(value) from readings group by 1 order by 2 desc limit 100":                                                               `readings, every feeder; group by (meter) for (max, min); top 100; sort; limit`,
		"select extract(hour from time), avg(value) from readings where meter like '8%' group by 1":                                                              `readings, every feeder; group by (feeder, meter) every 1h0m0s for (sum, count); filter; group`,
		"select feeder, count(distinct meter) from readings where value > 253 group by 1":                                                                        `readings, every feeder; filter by value; group by (feeder, meter) for (count); group by (feeder) for (count)`,
		"select meter, min(time), max(time) from readings group by 1":                                                                                            `readings, every feeder; group by (meter) for (earliest, newest)`,
		"select * from increases('1 day') where meter = '8812'":                                                                                                  `increases, every feeder of the condition's meters every 24h0m0s in UTC; filter`,
		"select to_char(time, 'YYYY-MM-DD'), sum(case when value > 253 then 1 else 0 end), max(case when channel = 'v' then value end) from readings group by 1": `readings, every feeder; group by (channel) every 24h0m0s for (count, count, max); group`,
		"select feeder, meter, last(value, time), arg_max(time, value), stddev(value) from readings group by 1, 2":                                               `readings, every feeder; group by (feeder, meter) for (last, time of max, squares, count)`,
		"select meter, extract(hour from time) < 6, sum(sum) from increases('1h', '2026-01-01', '2026-02-01') group by 1, 2":                                     `increases, every feeder, from 2026-01-01T00:00:00Z, before 2026-02-01T00:00:00Z every 1h0m0s in UTC; group by (feeder, meter) every 1µs for (sum); merge the buckets of 62 bands; group`,
		"select distinct channel from readings":                                                                                                                  `latest, every feeder; group by (channel) for (count)`,
		"select * from readings where meter = '7' order by time desc limit 1":                                                                                    `latest, meter "7"; filter; sort; limit`,
		"select feeder, max(sum) from totals('1h') where feeder = '9' group by 1":                                                                                `totals, feeder "9" every 1h0m0s in UTC; group by (feeder) for (max)`,

		"select meter, count(*) from (select meter, date_bin('10 min', time, 'epoch'), avg(value) v from readings group by 1, 2) s where v not between 207 and 253 group by 1": `readings, every feeder; group by (meter) every 10m0s for (avg); filter the groups; group by (meter) for (count)`,
	} {
		var steps []string
		for _, row := range ask(t, us, "explain "+text, false).rows {
			line, _ := strconv.Unquote(strings.TrimSpace(row))
			if step, pushed := strings.CutPrefix(line, "Keepers: "); pushed {
				steps = append(steps, step)
			} else if verb := strings.Fields(line)[1]; verb != "compute" {
				steps = append(steps, verb)
			}
		}
		if got := strings.Join(steps, "; "); got != want {
			t.Errorf("%s\ngot  %s\nwant %s", text, got, want)
		}
	}
}

func TestTotalsAndIncreasesAreThoseOfQuery(t *testing.T) {
	const window = "'3 hours', '2025-10-25', '2025-11-03'"
	for from, flags := range map[string]string{
		"totals(" + window + ")": "--all --by-feeder",
		"totals(" + window + ") where feeder = '9' and channel = 'kw'":   "--feeder 9 --channel kw --by-feeder",
		"totals(" + window + ", per => 'all', feeders => '{9,10}')":      "--feeder 9,10 --total",
		"totals(" + window + ", 'all', meters => array['7', 'a'])":       "--meter 7,a --total",
		"increases(" + window + ")":                                      "--all --increase",
		"increases(" + window + ", meters => '{7}')":                     "--meter 7 --increase",
		"increases(" + window + ") where meter = '8812'":                 "--meter 8812 --increase",
		"increases(" + window + ", per => 'feeder') where feeder = '10'": "--feeder 10 --increase --by-feeder",
	} {
		var want []string
		for line := range strings.Lines(run(t, "", binary, strings.Fields("query --every 3h --from 2025-10-25 --to 2025-11-03 --tz Europe/Berlin --format csv --addr "+node+" "+flags)...)) {
			last := strings.LastIndex(line[:strings.LastIndex(line, ",")], ",")
			want = append(want, strings.TrimSuffix(strings.TrimSuffix(line[:last], ",,"), ",first,last")+line[last:])
		}
		got := post(t, http.StatusOK, "csv", "set time zone 'Europe/Berlin'; select * from "+from)
		if slices.Sort(want); len(want) < 3 {
			t.Errorf("%s has too few rows", from)
		}
		equal(t, strings.Join(slices.Sorted(strings.Lines(got)), ""), strings.Join(want, ""))
	}
}

// A condition that becomes a selection must leave the rows that pass it as they were.
func TestPushingDownChangesNoTotalOrIncrease(t *testing.T) {
	us := connect(t, ours)
	for _, source := range []string{"totals('3h', '2025-10-25', '2025-11-03')", "increases('3h', '2025-10-25', '2025-11-03')", "increases('1 day', '2025-10-26', per => 'feeder')", "totals('1 mon', per => 'all')"} {
		for _, text := range []string{
			"select feeder, meter, channel, time, count, round(sum::numeric, 6), estimated, round(covered::numeric, 9) from # where feeder in ('10', '') order by 1, 2, 3, 4",
			"select feeder, meter, channel, time, count, round(sum::numeric, 6), estimated from # where meter in ('moved', '7', '') and channel = 'kw' order by 1, 2, 3, 4",
			"select meter, extract(hour from time at time zone 'Europe/Berlin') < 6, count(*), round(sum(sum)::numeric, 6), max(time) from # group by 1, 2 order by 1, 2",
			"select feeder, count(*), sum(estimated), round(min(covered)::numeric, 9), max(count), avg(count), round(sum(sum)::numeric, 6), round(max(mean)::numeric, 6) from # where time >= '2025-10-01' group by 1 order by 1",
			"select meter, time::date, sum(estimated), max(count), avg(count), round(sum(sum)::numeric, 6) from # group by 1, 2 having sum(count) >= 1 or sum(estimated) > 2 order by sum(estimated) desc, 1, 2 limit 7",
		} {
			got, want := ask(t, us, strings.Replace(text, "#", source, 1), false), ask(t, us, strings.Replace(text, "#", "(select * from "+source+" offset 0) s", 1), false)
			if err := got.differs(want); err != nil || len(got.rows) == 0 {
				t.Errorf("%s in %s: %v %v", source, text, got.failure, err)
			}
		}
	}
}

func TestTotalsByAttributesAreThoseOfQuery(t *testing.T) {
	const window = "'3 hours', '2025-10-25', '2025-11-03'"
	for from, flags := range map[string]string{
		"totals(" + window + ", by => '{transformer,phase}')":                                             "--all --total --by transformer,phase",
		"increases(" + window + ", by => array['phase'], per => 'feeder')":                                "--all --increase --by-feeder --by phase",
		"totals(" + window + ", by => '{transformer}') where transformer = 'T1' and channel = 'kw'":       "--where transformer=T1 --channel kw --total --by transformer",
		"totals(" + window + ", by => '{transformer}') where transformer || '' = 'T2' and channel = 'kw'": "--where transformer=T2 --channel kw --total --by transformer",
	} {
		var want []string
		for line := range strings.Lines(run(t, "", binary, strings.Fields("query --every 3h --from 2025-10-25 --to 2025-11-03 --tz UTC --format csv --addr "+node+" "+flags)...)) {
			want = append(want, strings.Join(slices.Delete(strings.Split(line, ","), 9, 11), ",")) // first and last
		}
		if slices.Sort(want); len(want) < 3 {
			t.Errorf("%s has too few rows", from)
		}
		equal(t, strings.Join(slices.Sorted(strings.Lines(post(t, http.StatusOK, "csv", "select * from "+from))), ""), strings.Join(want, ""))
	}
	for _, arguments := range []string{"by => '{nothing}'", "by => '{phase,phase}'", "by => '{phase}', per => 'meter'", "by => string_to_array('phase', ',')", "by => null"} {
		post(t, http.StatusBadRequest, "csv", "select * from increases('1 day', "+arguments+")")
	}
}

func TestAJoinReadsOnlyTheMetersThatItNeeds(t *testing.T) {
	for text, want := range map[string]string{
		"select * from readings join meters using (meter) where transformer = 'T1'": `(?s)in lots.*meters, 1 of transformer.*readings`,
		"select * from readings r join meters using (meter) where r.feeder = '9'":   `(?s)in lots.*readings, feeder.*Keepers: meters`,
		"select * from readings left join meters using (meter)":                     `(?s)in lots.*readings, every feeder.*Keepers: meters`,
		"select * from readings join meters using (meter) where meters.meter = '7'": `(?s)meters, meter ""7.*readings, meter ""7`,
	} {
		if plan := post(t, http.StatusOK, "csv", "explain "+text); !regexp.MustCompile(want).MatchString(plan) {
			t.Errorf("%s\n%s", text, plan)
		}
	}
}
