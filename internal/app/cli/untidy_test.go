package cli

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// The untidy meters use 1 kWh an hour through October 2025, whose 26th has 25 hours in Berlin. Their transformers are loaded
// with their feeders, and their tariffs without.
const (
	soundMeter = "1"
	// movedMeter reports at odd seconds, and changes feeder on that day.
	movedMeter = "2"
	// lateMeter lacks the month's last hour, and shortMeter all from that day's last.
	lateMeter, shortMeter = "3", "4"
	// greenMeter changes tariff at the start of that day, and middayMeter in the middle of an hour.
	greenMeter, middayMeter = "5", "6"

	untidyTariffs = "meter,valid_from,tariff\n1,,flat\n2,,flat\n3,,flat\n4,,flat\n5,,flat\n5,2025-10-26,green\n6,,flat\n6,2025-10-26T12:30,green\n"
	untidyGrid    = "meter,feeder,transformer\n1,14,T5100\n3,14,T5100\n4,14,T5100\n5,14,T5200\n6,14,T5200\n7,14,T5200\n"
)

func loadUntidyMeters(t *testing.T, ids string) user {
	_, u := startCluster(t)
	if ids != "undeclared" {
		u.run(0, "", "declare", "ids", ids)
	}
	u.run(0, "", "declare", "channel", "power.kw", "load", "--interval", "15m")
	berlin, _ := time.LoadLocation("Europe/Berlin")
	day := func(day, hour int) time.Time { return time.Date(2025, 10, day, hour, 0, 0, 0, berlin) }
	ends := map[string]time.Time{lateMeter: day(31, 23), shortMeter: day(26, 23)}
	var lines strings.Builder
	for _, meter := range []string{soundMeter, movedMeter, lateMeter, shortMeter, greenMeter, middayMeter} {
		first, end, feeder := day(0, 0), day(33, 0), 14
		if meter == movedMeter {
			first = first.Add(377 * time.Second)
		} else if last, early := ends[meter]; early {
			end = last
		}
		for at := first; !at.After(end); at = at.Add(15 * time.Minute) {
			if meter == movedMeter && at.After(day(26, 9)) {
				feeder = 15
			}
			tags := fmt.Sprintf("feeder=%d,meter=%s", feeder, meter)
			fmt.Fprintf(&lines, "energy,%s kwh=%v %d\npower,%[1]s kw=1,kwh=5000 %[3]d\nvoltage,%[1]s v=230 %[3]d\n", tags, 1000+at.Sub(first).Hours(), at.Unix())
		}
	}
	u.run(0, lines.String(), "write", "--precision", "s")
	for _, file := range []string{untidyTariffs, untidyGrid} {
		u.run(0, file, "meters", "load", "-", "--tz", "Europe/Berlin")
	}
	return u
}

var statementsOfAPage = regexp.MustCompile(`meterline sql[^"\n]*"([^"]+)"|(?m)^(select [^;]+);`)

// askManual runs the page's first statement that has some words, as of noon on 27 October, and with that month for January.
// It returns the rows by their first column.
func (u user) askManual(page, zone string, words ...string) map[string]record {
	u.t.Helper()
	then := strings.NewReplacer("now()", "timestamptz '2025-10-27 12:00Z'", "2026-01-01", "2025-10-01", "2026-02-01", "2025-11-01")
	for _, found := range statementsOfAPage.FindAllStringSubmatch(readPage(u.t, page), -1) {
		if statement := found[1] + found[2]; !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(statement, word) }) {
			text, _ := u.run(0, "", "sql", fmt.Sprintf("set time zone '%s'; %s", zone, then.Replace(statement)), "--format", "csv")
			first, _, _ := strings.Cut(text, ",")
			rows := map[string]record{}
			for _, r := range u.records(text) {
				if rows[r[first]] != nil {
					u.t.Errorf("%s %q comes twice in\n%s", first, r[first], text)
				}
				rows[r[first]] = r
			}
			return rows
		}
	}
	u.t.Fatalf("%s has no statement with %q", page, words)
	return nil
}

// expect requires that a row has some figures, and some texts.
func (u user) expect(r record, want map[string]any) {
	u.t.Helper()
	for name, value := range want {
		if figure, isFigure := value.(float64); isFigure && !r.has(name, figure) || !isFigure && r[name] != fmt.Sprint(value) {
			u.t.Errorf("%s is not %v in %v", name, value, r)
		}
	}
}

func TestTheManualsStatementsOnUntidyMeters(t *testing.T) {
	t.Parallel()
	const berlin, dayPrice, longDayPrice = "Europe/Berlin", 6.98, 6.98 + 0.18
	for _, ids := range []string{"undeclared", "unique"} {
		t.Run(ids, func(t *testing.T) {
			t.Parallel()
			u := loadUntidyMeters(t, ids)
			// With undeclared ids, the step from one feeder to the next may be two meters'.
			expectOfMoved := func(rows map[string]record, whole map[string]any) {
				t.Helper()
				if r := rows[movedMeter]; ids == "unique" || r["billable"] == "true" {
					u.expect(r, whole)
				}
			}

			for _, bill := range []struct {
				rows  map[string]record
				whole map[string]any
				short []string
			}{
				{u.askManual("billing.md", berlin, "'1 month'"), map[string]any{"kwh": 745.0}, []string{lateMeter, shortMeter}},
				{u.askManual("billing.md", berlin, "'1 hour'"), map[string]any{"kwh": 745.0, "amount": 30*dayPrice + longDayPrice}, []string{lateMeter, shortMeter}},
				{u.askManual("recipes.md", berlin, "bands"), map[string]any{"amount": longDayPrice}, []string{shortMeter}},
			} {
				bill.whole["billable"] = true
				u.expect(bill.rows[soundMeter], bill.whole)
				expectOfMoved(bill.rows, bill.whole)
				for _, meter := range bill.short {
					u.expect(bill.rows[meter], map[string]any{"billable": false})
				}
			}

			largest := u.askManual("recipes.md", berlin, "increases", "limit 100")
			u.expect(largest[soundMeter], map[string]any{"kwh": 25.0, "covered": 1.0, "estimated": false})
			u.expect(largest[shortMeter], map[string]any{"kwh": 24.0, "covered": 24.0 / 25})

			tariffs := u.askManual("recipes.md", berlin, "tariff")
			u.expect(tariffs[soundMeter], map[string]any{"amount": 25 * 0.30, "hours": 25.0, "estimated": false})
			u.expect(tariffs[greenMeter], map[string]any{"amount": 25 * 0.33, "estimated": false})
			u.expect(tariffs[middayMeter], map[string]any{"estimated": true})
			u.expect(tariffs[shortMeter], map[string]any{"hours": 24.0})
			// Berlin's midnight is at 04:00 of this zone's day, which ends before the change at midday.
			u.expect(u.askManual("recipes.md", "Asia/Dhaka", "tariff")[greenMeter], map[string]any{"amount": 4*0.30 + 20*0.33, "estimated": false})

			for page, peak := range map[string]string{"recipes.md": "kw", "sql.md": "peak_kw"} {
				u.expect(u.askManual(page, berlin, "{transformer}")["T5200"], map[string]any{peak: 2.0, "meters": 2.0})
			}
			u.expect(u.askManual("sql.md", berlin, "join meters")[soundMeter], map[string]any{"count": float64(4*(6*24+11) + 1)})
			u.expect(u.askManual("recipes.md", berlin, "percentile_cont")["14"], map[string]any{"p95": 230.0})
			u.equal(fmt.Sprint(u.askManual("recipes.md", berlin, "lag(time)")), "map[]")

			u.run(0, "meter,phase\n1,a\n2,a\n3,a\n4,b\n5,b\n6,b\n", "meters", "load", "-")
			u.expect(u.askManual("three-phases.md", berlin, "split_part")["a"], map[string]any{"kw": 3.0, "meters": 3.0})
		})
	}
}

func TestAJoinToMetersCountsNoReadingTwice(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	u.run(0, "power,feeder=14,meter=1 kw=1 1767225600\n", "write", "--precision", "s")
	u.run(0, "meter,tariff,phase\n1,flat,a\n", "meters", "load", "-")
	u.run(0, "meter,feeder,transformer,phase\n1,14,T1,b\n", "meters", "load", "-")
	const joined = " from readings r join meters m on r.meter = m.meter and time >= valid_from and time < valid_to "
	for statement, want := range map[string]string{
		"select count(*)" + joined:                                                                                                                                   "1",
		"select count(*)" + joined + "where tariff = 'flat'":                                                                                                         "1",
		"select string_agg(tariff || transformer, ' ')" + joined:                                                                                                     "flatT1",
		"select count(*)" + joined + "where transformer is null":                                                                                                     "0",
		"with m as (select meter from meters) select count(*) from m join latest using (meter)":                                                                      "1",
		"select phase" + joined + "where m.feeder = r.feeder":                                                                                                        "b",
		"with m as (select * from meters) select (select count(*) from m) || ' ' || count(*) from m join latest using (meter)":                                       "2 1",
		"with j as (select *" + joined + ") select (select sum(value) from j) || ' ' || count(*) from j":                                                             "1 1",
		"with j as (select *" + joined + ") select sum(a.value) from j a join j b using (time) where b.tariff = 'flat'":                                              "1",
		"with j as (select *" + joined + "), k as (select * from j union all select * from j) select (select count(*) from k) + sum(value) from k":                   "4",
		"with m as (select * from meters where meter = (select max(meter) from latest)) select (select count(*) from m) * count(*) from m join latest using (meter)": "1",
		"select sum(value * (select price from (values ('flat', 3)) p (name, price) where name = m.tariff))" + joined:                                                "3",
		"select count(*)" + joined + "where exists (select from unnest(array['T1']) t where exists (select where t = m.transformer))":                                "1",
		"select count(*)" + joined + "where exists (select where m.feeder = r.feeder)":                                                                               "1",
		"select count(*) from meters":                                          "2",
		"select count(*)" + joined + "where (select count(*) from meters) = 2": "1",
	} {
		text, _ := u.run(0, "", "sql", statement, "--format", "csv")
		if _, got, _ := strings.Cut(strings.TrimSpace(text), "\n"); got != want {
			t.Errorf("%s gives %q, and not %q", statement, got, want)
		}
	}
	for _, statement := range []string{"select phase" + joined, "select count(*)" + joined + "where phase = 'a'"} {
		_, complaint := u.run(1, "", "sql", statement)
		u.contains(complaint, `meter "1" has one phase on feeder "14"`)
	}
	// Parquet has no infinite time.
	u.run(0, "", "sql", "select * from meters", "--output", t.TempDir()+"/meters.parquet")
}

// The first filter passes more rows than the gateway holds at once, and the second only a few. Meter 1 has moved past meter 2's feeder.
func TestAWindowAfterAFilteredJoinFollowsAMovedMeter(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	const readings = 20_000
	var lines strings.Builder
	for i := range readings {
		fmt.Fprintf(&lines, "p,feeder=%d,meter=1 kw=%d %d\np,feeder=2,meter=2 kw=%[2]d %[3]d\n", 1+2*(2*i/readings), i%100, 1767225600+60*i)
	}
	u.run(0, lines.String(), "write", "--precision", "s")
	u.run(0, "meter,tariff\n1,flat\n2,flat\n3,flat\n", "meters", "load", "-")
	for join, want := range map[string]string{
		"join readings r using (meter) where value > 0":           "1,19800\n2,19800",
		"join readings r using (meter) where value > 98":          "1,200\n2,200",
		"left join readings r on r.meter = m.meter and value > 0": "1,19800\n2,19800\n3,1",
	} {
		text, _ := u.run(0, "", "sql", "select meter, max(n) from (select m.meter, row_number() over (partition by m.meter order by time) n from meters m "+join+") s group by 1 order by 1", "--format", "csv")
		if _, got, _ := strings.Cut(strings.TrimSpace(text), "\n"); got != want {
			t.Errorf("%s gives %q, and not %q", join, got, want)
		}
	}
}
