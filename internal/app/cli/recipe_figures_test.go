package cli

import (
	"encoding/csv"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"meterline/client"
)

// The district has the demo's names, and figures that can be worked out by hand. Each meter draws a steady load,
// and its register rises to match. Ten meters are switched from feeder 14 to 15, and the last meter goes dark.
const (
	firstMeter, lastMeter       = 8760, 8859
	firstSwitched, lastSwitched = 8810, 8819
	// lowMeter is switched, and has 200 V for the half hour around that. All else has 230.
	lowMeter = 8812
	interval = time.Minute
)

type district struct {
	user
	dir string
	// Readings are from began to ended, both included. The switch is in the middle of a bucket of any length.
	began, switched, darkened, ended time.Time
	points                           int64
}

func loadOf(meter int) float64 { return 1 + float64(meter-firstMeter)/64 }

func (d *district) feederOf(meter int, at time.Time) int {
	if meter >= firstSwitched && meter <= lastSwitched && !at.Before(d.switched) {
		return 15
	}
	return 12 + (meter-firstMeter)/20
}

// loadOn is the load of a feeder at a moment, or with 0 that of all.
func (d *district) loadOn(feeder int, at time.Time) (kw float64) {
	for meter := firstMeter; meter <= lastMeter; meter++ {
		if (feeder == 0 || d.feederOf(meter, at) == feeder) && (meter != lastMeter || at.Before(d.darkened)) {
			kw += loadOf(meter)
		}
	}
	return kw
}

func newDistrict(t *testing.T) *district {
	_, u := startCluster(t)
	u.run(0, "", "declare", "ids", "unique")
	c, err := client.New(client.Config{Addrs: []string{u.addr}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	now := time.Now().UTC().Truncate(interval)
	d := &district{user: u, dir: t.TempDir(), began: now.Add(-50 * time.Hour), darkened: now.Add(-2 * time.Hour).Truncate(time.Hour), ended: now}
	d.switched = now.Truncate(time.Hour).Add(-5*time.Hour + 25*time.Minute)
	var batch client.Batch
	for meter := firstMeter; meter <= lastMeter; meter++ {
		for at := d.began; !at.After(d.ended) && (meter != lastMeter || at.Before(d.darkened)); at = at.Add(interval) {
			volts := 230.0
			if since := at.Sub(d.switched); meter == lowMeter && since >= -15*time.Minute && since < 15*time.Minute {
				volts = 200
			}
			point := client.Point{Feeder: strconv.Itoa(d.feederOf(meter, at)), Meter: strconv.Itoa(meter), Time: at.UnixNano()}
			values := [...]float64{loadOf(meter), volts, loadOf(meter) * at.Sub(d.began).Hours()}
			for i, channel := range [...]string{"power.kw", "voltage.v", "energy.kwh"} {
				point.Channel, point.Value = channel, values[i]
				if err := batch.Add(point); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	d.points = int64(batch.Len())
	if err := c.WriteBatch(t.Context(), &batch); err != nil {
		t.Fatal(err)
	}
	return d
}

// record is a row of CSV, by the names of its columns.
type record map[string]string

func (r record) number(name string) float64 {
	value, err := strconv.ParseFloat(r[name], 64)
	if err != nil {
		return math.NaN()
	}
	return value
}

func (r record) id(name string) int { return int(r.number(name)) }

func (r record) time() time.Time {
	at, _ := time.Parse(time.RFC3339, r["time"]) // a zero time meets no expectation
	return at
}

func (r record) has(name string, want float64) bool { return math.Abs(r.number(name)-want) < 1e-6 }

func (u user) records(text string) (records []record) {
	u.t.Helper()
	rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	if err != nil || len(rows) == 0 {
		u.t.Fatalf("%v in %.200q", err, text)
	}
	for _, row := range rows[1:] {
		r := record{}
		for i, name := range rows[0] {
			r[name] = row[i]
		}
		records = append(records, r)
	}
	return records
}

// each requires so many rows or more, and that all are right.
func (u user) each(text string, least int, isRight func(record) bool) {
	u.t.Helper()
	records := u.records(text)
	if len(records) < least {
		u.t.Errorf("there are %d rows, and not %d", len(records), least)
	}
	if at := slices.IndexFunc(records, func(r record) bool { return !isRight(r) }); at >= 0 {
		u.t.Errorf("row %d is wrong: %v", at, records[at])
	}
}

func (d *district) file(name string) string {
	text, err := os.ReadFile(filepath.Join(d.dir, name))
	if err != nil {
		d.t.Fatal(err)
	}
	return string(text)
}

// isPlain reports whether a bucket lies among the readings, with neither the switch nor the dark meter's last hold in it.
func (d *district) isPlain(start time.Time, length time.Duration) bool {
	return !start.Before(d.began) && !slices.ContainsFunc([]time.Time{d.switched, d.darkened, d.ended}, func(event time.Time) bool {
		return start.Add(length).After(event.Add(-interval)) && start.Before(event.Add(3*interval))
	}) && start.Before(d.ended)
}

// figures has, for each recipe, a check of what its commands print.
var figures = map[string]func(d *district, printed []string){
	"An hour of a feeder, on the local clock": func(d *district, _ []string) {
		newYork, _ := time.LoadLocation("America/New_York")
		from := time.Date(d.ended.Year(), d.ended.Month(), d.ended.Day()-1, 3, 0, 0, 0, newYork)
		d.each(d.file("night.csv"), 10*3*60, func(r record) bool {
			return r.time().In(newYork).Hour() == 3 && r.time().Sub(from).Abs() < 26*time.Hour && d.feederOf(r.id("meter"), r.time()) == 14
		})
	},
	"A feeder's load, and how many meters it rests on": func(d *district, printed []string) {
		d.each(printed[0], 4, func(r record) bool {
			return !d.isPlain(r.time(), 15*time.Minute) || r.has("sum", d.loadOn(14, r.time())) && r.has("count", 10)
		})
	},
	"Every feeder's load in one call": func(d *district, _ []string) {
		rows, err := parquet.ReadFile[struct {
			Feeder string    `parquet:"feeder"`
			Time   time.Time `parquet:"time,timestamp"`
			Sum    float64   `parquet:"sum"`
		}](filepath.Join(d.dir, "feeders.parquet"))
		judged := 0
		for _, row := range rows {
			if feeder, _ := strconv.Atoi(row.Feeder); d.isPlain(row.Time, time.Hour) {
				if judged++; math.Abs(row.Sum-d.loadOn(feeder, row.Time)) > 1e-6 {
					d.t.Errorf("got %+v", row)
				}
			}
		}
		if err != nil || judged < 10 {
			d.t.Errorf("%d of %d rows were judged: %v", judged, len(rows), err)
		}
	},
	"Energy by the day, from registers": func(d *district, printed []string) {
		// Days are cut anywhere, but all of them together have all that was used.
		var ofAll float64
		for meter := firstMeter; meter < lastMeter; meter++ {
			ofAll += loadOf(meter) * d.ended.Sub(d.began).Hours()
		}
		ofAll += loadOf(lastMeter) * d.darkened.Add(-interval).Sub(d.began).Hours()
		for i, want := range []float64{loadOf(8812) * d.ended.Sub(d.began).Hours(), ofAll} {
			var sum float64
			berlin, _ := time.LoadLocation("Europe/Berlin")
			d.each(printed[i], 3, func(r record) bool {
				sum += r.number("sum")
				return r.time().In(berlin).Hour() == 0
			})
			if math.Abs(sum-want) > 1e-6 {
				d.t.Errorf("the days of command %d add up to %v kWh, and not %v", i, sum, want)
			}
		}
	},
	"Which meters went dark, and when": func(d *district, printed []string) {
		// The recipe says that a switched meter looks silent on its old feeder.
		d.each("feeder,meter,channel,time,value\n"+printed[1], 11, func(r record) bool {
			if r.id("meter") == lastMeter {
				return r.time().Equal(d.darkened.Add(-interval))
			}
			return r.id("feeder") == 14 && r.time().Equal(d.switched.Add(-interval))
		})
	},
	"A list of meters": func(d *district, printed []string) {
		d.each(printed[1], 3, func(r record) bool { return r.time().Equal(d.ended) && r.has("value", loadOf(r.id("meter"))) })
		d.each(printed[2], 24, func(r record) bool {
			return r.time().Add(time.Hour).After(d.ended) || r.has("sum", loadOf(8812)+loadOf(8813)+loadOf(8820))
		})
	},
	"Everything": func(d *district, _ []string) {
		text := d.file("everything.parquet")
		if file, err := parquet.OpenFile(strings.NewReader(text), int64(len(text))); err != nil || file.NumRows() != d.points {
			d.t.Errorf("it does not have the %d points: %v", d.points, err)
		}
	},
	"Meters outside 207 to 253 V, by 10-minute means": func(d *district, printed []string) {
		d.equal(printed[0], fmt.Sprintf("meter,periods,min,max\n%d,3,200,200\n", lowMeter))
	},
	"The 100 largest consumers": func(d *district, printed []string) {
		// If midnight has passed since the last reading, that reading's day may be yesterday.
		today, hours := d.ended.Truncate(24*time.Hour), 24.0
		if time.Since(today) >= 24*time.Hour {
			hours = d.ended.Sub(today).Hours()
		}
		for _, text := range printed {
			last := math.Inf(1)
			d.each(text, 100, func(r record) bool {
				descends := r.number("kwh") <= last
				last = r.number("kwh")
				kw := loadOf(r.id("meter"))
				return descends && (r.id("meter") == lastMeter || r.has("kwh", 24*kw) || r.has("kwh", hours*kw))
			})
		}
	},
	"Each feeder's coincident peak, and when it came": func(d *district, printed []string) {
		d.each(printed[0], 5, func(r record) bool {
			return r.has("kw", max(d.loadOn(r.id("feeder"), d.began), d.loadOn(r.id("feeder"), d.ended)))
		})
	},
	"The 95th percentile of voltage, by feeder": func(d *district, printed []string) {
		d.each(printed[0], 5, func(r record) bool { return r.has("p95", 230) })
	},
	"Each meter's peak, and when it came": func(d *district, printed []string) {
		d.each(printed[0], 100, func(r record) bool { // of equal values, the earliest
			return r.has("kw", loadOf(r.id("meter"))) && r.time().Sub(d.ended.Add(-24*time.Hour)).Abs() < time.Hour
		})
	},
	"A time-of-use bill": func(d *district, printed []string) {
		berlin, _ := time.LoadLocation("Europe/Berlin")
		priceOfDay := func(now time.Time) (price float64) {
			year, month, day := now.In(berlin).Date()
			for at := time.Date(year, month, day-1, 0, 0, 0, 0, berlin); at.Before(time.Date(year, month, day, 0, 0, 0, 0, berlin)); at = at.Add(interval) {
				if at.Before(d.ended) {
					price += [24]float64{.18, .18, .18, .18, .18, .18, .29, .29, .29, .29, .29, .29, .29, .29, .29, .29, .29, .46, .46, .46, .46, .29, .29, .29}[at.Hour()] * interval.Hours()
				}
			}
			return price
		}
		amounts := map[int]float64{}
		for _, r := range d.records(printed[0]) {
			amounts[r.id("meter")] += r.number("amount")
		}
		for meter := firstMeter; meter < lastMeter; meter++ { // midnight may have passed since the last reading
			if price := amounts[meter] / loadOf(meter); !(math.Abs(price-priceOfDay(d.ended)) < 1e-6 || math.Abs(price-priceOfDay(time.Now())) < 1e-6) {
				d.t.Errorf("meter %d pays %v for each kW, and not %v", meter, price, priceOfDay(d.ended))
			}
		}
	},
	"Transformers' peaks, and prices by tariff": func(d *district, printed []string) {
		d.each(printed[2], 10, func(r record) bool {
			tens, _ := strconv.Atoi(strings.TrimPrefix(r["transformer"], "T"))
			return r.has("kw", 5*(loadOf(10*tens)+loadOf(10*tens+9)))
		})
		sinceMidnight := d.ended.Sub(d.ended.Truncate(24 * time.Hour)).Hours() // which may be yesterday's by now
		d.each(printed[3], 100, func(r record) bool {
			hourly := loadOf(r.id("meter")) * [...]float64{0.33, 0.30}[r.id("meter")%2]
			return r.id("meter") == lastMeter || r.has("amount", 24*hourly) || r.has("amount", sinceMidnight*hourly)
		})
	},
	"Finding gaps, and filling them": func(d *district, printed []string) {
		d.equal(printed[0], "meter,since,time\n") // a switch is no gap
		d.each(printed[1], 97, func(r record) bool {
			return r.has("kw", loadOf(8812)) && r["filled"] == strconv.FormatBool(r.time().After(d.ended))
		})
	},
	"Channels side by side": func(d *district, printed []string) {
		d.each(printed[0], 100, func(r record) bool {
			if r.id("meter") == lowMeter {
				return r.has("amperes", 1000*loadOf(lowMeter)/200)
			}
			return r.has("amperes", 1000*loadOf(r.id("meter"))/230)
		})
	},
	// The join is PostgreSQL's, and tests/sql runs it. It adds up these rows.
	"From your own PostgreSQL": func(d *district, _ []string) {
		quarters := regexp.MustCompile(`(?s)as materialized \((.*?)\)\nselect transformer`).FindStringSubmatch(readPage(d.t, "recipes.md"))[1]
		text, _ := d.run(0, "", "sql", strings.ReplaceAll(quarters, "meterline.", ""), "--format", "csv")
		met := map[[2]string]bool{}
		d.each(text, 99*96, func(r record) bool {
			key := [2]string{r["meter"], r["time"]}
			isNew := !met[key]
			met[key] = true
			return isNew && r.has("kw", loadOf(r.id("meter")))
		})
	},
}

func TestRecipesGiveTheKnownFigures(t *testing.T) {
	t.Parallel()
	recipes, d := readRecipes(t), newDistrict(t)
	// The recipe for dark meters goes first, while the others' last readings are surely recent.
	slices.SortStableFunc(recipes, func(a, b recipe) int { return strings.Count(b.title, "dark") - strings.Count(a.title, "dark") })
	checked := 0
	for _, r := range recipes {
		check, known := figures[r.title]
		if !known {
			if len(r.commands) > 0 {
				t.Errorf("the recipe %q has no known figures", r.title)
			}
			continue
		}
		checked++
		t.Run(r.title, func(t *testing.T) {
			d := *d
			d.t = t
			var printed []string
			for _, command := range r.commands {
				if strings.HasPrefix(command, "meterline") && !strings.HasPrefix(command, "meterline meters load") && !strings.Contains(command, "--output") && !strings.Contains(command, "--format") {
					command += " --format csv"
				}
				printed = append(printed, d.shell(d.dir, command))
			}
			check(&d, printed)
		})
	}
	if checked != len(figures) {
		t.Errorf("only %d of the %d recipes are in the manual", checked, len(figures))
	}
}

func TestTheManualsMonthlyIncreaseHasEveryHour(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	var lines strings.Builder
	for hour := range 35 * 24 {
		fmt.Fprintf(&lines, "energy,feeder=14,meter=8812 kwh=%d %d\n", hour, time.Date(2025, 12, 30, hour, 0, 0, 0, time.UTC).Unix())
	}
	u.run(0, lines.String(), "write", "--precision", "s")
	statement := regexp.MustCompile(`set time zone .*;\n.*increases\('1 month'.*;`).FindString(readPage(t, "sql.md"))
	text, _ := u.run(0, "", "sql", statement, "--format", "csv")
	if january := u.records(text)[0]; !january.has("sum", 31*24) {
		t.Errorf("got %v", january)
	}
}
