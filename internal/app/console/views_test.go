package console_test

import (
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"meterline/client"
	"meterline/internal/dataio/params"
)

// fleet is meters that report in turn, spread evenly over their pace.
type fleet struct {
	feeder      string
	first, size int
	from, to    time.Time
	pace        time.Duration
}

// readings are a steady 1 kW at 230 V, and a register.
func (f fleet) readings() (points []client.Point) {
	for i := range f.size {
		meter := f.feeder + "-" + strconv.Itoa(f.first+i)
		for at := f.from.Add(f.pace * time.Duration(i) / time.Duration(f.size)); at.Before(f.to); at = at.Add(f.pace) {
			for channel, value := range map[string]float64{"power.kw": 1, "power.volts": 230, "power.kwh": 5000 + at.Sub(f.from).Hours()} {
				points = append(points, client.Point{Feeder: f.feeder, Meter: meter, Channel: channel, Time: at.UnixNano(), Value: value})
			}
		}
	}
	return points
}

// autumn is the first 02:00 of the night on which Berlin's clocks go back.
var autumn = time.Date(2025, 10, 26, 0, 0, 0, 0, time.UTC)

// live has reported from three hours before now until this moment.
func live(now time.Time) fleet {
	return fleet{"live", 0, 20, now.Add(-3 * time.Hour), time.Now(), time.Minute}
}

// keepLive sends the live fleet's readings as they fall due. Left without them, its figures would rightly be marked as estimates.
func keepLive(t *testing.T, c *client.Client, now time.Time) {
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		for sent := now; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			f := live(now)
			due := slices.DeleteFunc(f.readings(), func(p client.Point) bool { return p.Time < sent.UnixNano() })
			if err := c.Write(t.Context(), due); err != nil && t.Context().Err() == nil {
				t.Error(err)
				return
			}
			sent = f.to
		}
	})
}

func loadViews(t *testing.T, c *client.Client, now time.Time) {
	// Each reading of meter "night" is the number of whole hours since autumn.
	var points []client.Point
	for minute := -180; minute < 300; minute++ {
		at := autumn.Add(time.Duration(minute) * time.Minute)
		points = append(points, client.Point{Feeder: "1", Meter: "night", Channel: "w", Time: at.UnixNano(), Value: at.Truncate(time.Hour).Sub(autumn).Hours()})
	}
	points = append(points,
		client.Point{Feeder: "2", Meter: "night", Channel: "w", Time: autumn.Add(4*time.Hour + time.Second).UnixNano(), Value: 77},
		client.Point{Feeder: "3", Meter: "stray", Channel: "w", Time: autumn.UnixNano(), Value: 5},
		client.Point{Feeder: "3", Meter: "stray", Channel: "w", Time: autumn.AddDate(70, 0, 0).UnixNano(), Value: 6},
		client.Point{Feeder: "new", Meter: "new", Channel: "power.kw", Time: time.Now().UnixNano(), Value: 3})
	noon := time.Date(2025, 3, 3, 12, 0, 7, 0, time.UTC)
	for _, f := range []fleet{
		live(now),
		{"stopped", 0, 20, now.Add(-3 * time.Hour), now.Add(-5 * time.Second).Truncate(15 * time.Minute).Add(-7 * time.Minute), time.Minute},
		{"slow", 0, 20, noon, noon.Add(9 * time.Hour), 15 * time.Minute},
		{"half", 0, 10, noon, noon.Add(3 * time.Hour), time.Minute},
		{"half", 10, 10, noon, noon.Add(2 * time.Hour), time.Minute},
	} {
		points = append(points, f.readings()...)
	}
	must(t, c.Write(t.Context(), points))
}

func (b tab) seeFields(want string) {
	b.t.Helper()
	b.until("the fields to hold "+want, func() bool {
		return b.evaluate(`[...document.querySelectorAll("#when input")].map((field) => field.value).join("|")`) == want
	})
}

// seeRefusal requires the message, and nothing that could be taken for an answer.
func (b tab) seeRefusal(message string) {
	b.t.Helper()
	b.see("#answer-notice", message)
	b.seeNo("#chart canvas, #figures dd, #downloads a")
}

// drawnRange is the lowest and highest value on the chart's line.
func (b tab) drawnRange() string {
	b.t.Helper()
	return b.evaluate(`((values) => [Math.min(...values), Math.max(...values)].map((v) => Number(v.toFixed(6))).join(" to "))(window.drawn[1].filter((v) => v !== null))`)
}

func TestBrowserShowsWhatWasAsked(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	now := time.Now()
	loadViews(t, s.client, now)
	keepLive(t, s.client, now)
	b := s.openConsole(t, chromium)
	b.evaluate(`void (uPlot = new Proxy(uPlot, {construct: (plot, given) => (window.drawn = given[1], new plot(...given))}))`)
	// visit starts from an empty page, so that nothing seen is left from the view before.
	visit := func(b tab, view string) {
		b.t.Helper()
		b.visit("#readings")
		b.see("#welcome", "Look up")
		b.visit("#readings?" + view)
	}

	b.run("a local hour is typed, told from its twin, and shared", func(b tab) {
		b.see("#suggestions", "Feeder 1")
		if address := b.evaluate("location.hash"); address != "#readings?tz=America/New_York" {
			b.t.Errorf("%s would be other hours to a reader elsewhere", address)
		}
		for name, text := range map[string]string{"subject": "night", "from-date": "2025-10-26", "from-time": "2:00", "to-date": "", "to-time": "03:00", "tz": "Europe/Berlin"} {
			b.enter(name, text)
		}
		b.press(kb.Enter)
		b.seeRefusal("First 02:00 (UTC+02:00) Second 02:00 (UTC+01:00)")
		b.click("#answer-notice button:last-child")
		b.see("#figures", "Minimum 1 Mean 1 Maximum 1 Readings 60")
		b.seeFields("2025-10-26|02:00+01:00|2025-10-26|03:00|Europe/Berlin")

		b.enter("from-time", "02:00+02:00")
		b.enter("to-time", "02:00+01:00"+kb.Enter)
		b.see("#figures", "Minimum 0 Mean 0 Maximum 0 Readings 60")
		shared := b.evaluate("location.hash")
		visit(b, strings.TrimPrefix(shared, "#readings?"))
		b.see("#window", "2025-10-26 02:00:00+02:00 to 2025-10-26 02:00:00+01:00 · Europe/Berlin")
		if file := b.download("#downloads a[download$='w.csv']"); strings.Count(file, "\n1,night,w,2025-10-26T00:") != 60 || strings.Count(file, "\n") != 61 {
			b.t.Errorf("want the first hour: %s", file)
		}
	})

	b.run("the table and the axis tell the two hours apart", func(b tab) {
		visit(b, "meter=night&feeder=1&from=2025-10-26T01:00&to=2025-10-26T04:00&tz=Europe/Berlin")
		b.see("#figures", "Readings 240")
		b.click("#values summary")
		b.see("#value-table", "2025-10-26 02:59:00+02:00 0 1 2025-10-26 02:00:00+01:00 1 1")
		b.click("#values summary")
		b.evaluate(`void import("/console/assets/when.js").then((when) => when.fetchWindow(Object.fromEntries(new URLSearchParams(location.hash))))
			.then((w) => (window.ticks = w.clock.ticks(w, 4).map((tick) => tick.label.replace("\n", " ")).join(", ")))`)
		b.until("the ticks", func() bool {
			return b.evaluate("window.ticks") == "01:00 26 Oct, 02:00 +02:00, 02:00 +01:00, 03:00 26 Oct, 04:00"
		})
	})

	b.run("times mean what they do on the command line", func(b tab) {
		for view, want := range map[string]string{
			"from=2025-10-26T02:00:00+02:00&to=2025-10-26T02:30:00+02:00&tz=UTC": "2025-10-26 00:00:00 to 2025-10-26 00:30:00 · UTC",
			"from=2025-10-26&to=2025-10-27&tz=+05:30":                            "2025-10-26 00:00:00 to 2025-10-27 00:00:00 · +05:30",
			"last=2h&to=2025-10-26T03:00&tz=Europe/Berlin":                       "2025-10-26 02:00:00+02:00 to 2025-10-26 03:00:00",
			"to=2025-10-26&tz=UTC":                                               "2025-10-25 21:00:00 to 2025-10-26 00:00:00",
			"from=2025-10-26&tz=UTC":                                             "2025-10-26 00:00:00 to " + strconv.Itoa(time.Now().UTC().Year()),
			"from=0001-01-01&to=9999-01-01&tz=UTC":                               "1677-09-21",
		} {
			visit(b, "meter=night&"+view)
			b.see("#window", want)
			b.see("#figures", "Readings")
		}
		visit(b, "meter=live-0&channel=power.kw&last=2h&tz=UTC")
		b.see("#figures", "Readings 1")
		from, to, _ := strings.Cut(strings.TrimSuffix(b.text("#window"), " · UTC"), " to ")
		start, _ := time.Parse(time.DateTime, from)
		if end, err := time.Parse(time.DateTime, to); err != nil || end.Sub(start) != 2*time.Hour || time.Since(end).Abs() > time.Minute {
			b.t.Errorf("last=2h shows %s to %s", from, to)
		}
	})

	b.run("bad times get the command line's message, and no view", func(b tab) {
		for _, bad := range []params.Selection{
			{From: "2025-10-27", To: "2025-10-26"}, {From: "yesterday"}, {From: "2026-11-31"}, {From: "01.12.2026"}, {To: "2026-02-29T00:00:00Z"},
			{From: "2025-03-30T02:30", Zone: "Europe/Berlin"}, {Last: "90"}, {Last: "1d", From: "2025-10-26"}, {Zone: "Mars/Olympus"},
			{From: "2025-10-26", To: "2025-10-26"}, {From: "<img src=x>`a`"},
		} {
			view := url.Values{"meter": {"night"}, "tz": {"UTC"}}
			for name, text := range map[string]string{"from": bad.From, "to": bad.To, "last": bad.Last, "tz": bad.Zone} {
				if text != "" {
					view.Set(name, text)
				}
			}
			_, _, err := bad.Window(time.Now())
			if err == nil {
				b.t.Fatalf("%+v is not bad", bad)
			}
			visit(b, "meter=night")
			b.see("#figures", "Readings")
			b.visit("#readings?" + view.Encode())
			b.seeRefusal(err.Error())
			b.seeNo("main img")
		}
		b.visit("#readings?meter=night&from=2026-11-31T02:00&tz=UTC")
		b.seeFields("2026-11-31|02:00|||UTC")
	})

	b.run("nothing else in the address is passed over", func(b tab) {
		for view, want := range map[string]string{
			"meter=night&channel=W":                         `meter night has no channel "W"`,
			"meter=night&form=2025-10-26":                   `unknown parameter "form"`,
			"meter=night&last=1h&last=2h":                   "last is given twice",
			"meter=night&from=":                             "from is empty",
			"feeder=live&measure=sum":                       `"sum" is neither total nor spread`,
			"feeder=live&channel=power.kwh&measure=total":   "a sum of registers is not a load",
			"feeder=live&channel=power.volts&measure=total": "levels do not add up",
		} {
			visit(b, view)
			b.seeRefusal(want)
		}
		b.visit("#cluster?measure=heat")
		b.see("#tree-notice", `"heat" is not one of`)
		visit(b, "meter=night&feeder=2")
		b.see("#subject", "Meter night under feeder 2")
		b.see("#figures", "Maximum 77 Readings 1")
		visit(b, "meter=stray&tz=UTC")
		b.see("#window", "2025-10-26")
	})

	b.run("a steady load is flat to both ends", func(b tab) {
		stopped := []string{
			"feeder=stopped&last=7d", "feeder=slow&from=2025-03-03T20:30&to=2025-03-03T22:00&tz=UTC",
			"feeder=slow&from=2025-03-01&to=2025-03-20&tz=UTC", "feeder=slow&from=2025-03-03&to=2025-03-04&tz=UTC",
		}
		for _, view := range append([]string{
			"feeder=live", "feeder=live&last=15m", "feeder=live&last=1h", "feeder=live&last=7d", "feeder=slow", "feeder=slow&from=2025-03-03T11:50&to=2025-03-03T12:30&tz=UTC",
			"feeder=slow&from=2025-03-03T14:00&to=2025-03-03T14:02&tz=UTC", "feeder=slow&from=2025-03-03T14:00:03&to=2025-03-03T15:00:03&tz=UTC",
		}, stopped...) {
			visit(b, view)
			if slices.Contains(stopped, view) {
				b.seeTotals("Latest total 20 stale Lowest total 20 Mean total 20 Highest total 20 Meters reporting 0 to 20")
			} else {
				b.seeTotals("Latest total 20 Lowest total 20 Mean total 20 Highest total 20 Meters reporting 20")
			}
			if drawn := b.drawnRange(); drawn != "20 to 20" {
				b.t.Errorf("%s draws %s", view, drawn)
			}
		}
	})

	b.run("meters that go dark do show", func(b tab) {
		const until = "feeder=half&tz=UTC&from=2025-03-03T13:00&to=2025-03-03T"
		for _, to := range []string{"14:06", "14:30"} {
			visit(b, until+to)
			b.seeTotals("Latest total 10 Lowest total 10")
			b.see("#caution", "10 of 20 meters")
		}
		visit(b, until+"18:00")
		b.seeTotals("Latest total 10 stale Lowest total 10")
		b.see("#caution", "At times 0 of 20 meters")
		b.see("#caution", "The readings stop at about 2025-03-03 15:0")
	})

	b.run("a first reading shows, as unfinished", func(b tab) {
		visit(b, "feeder=new")
		b.seeTotals("Latest total (unfinished)")
	})

	b.run("registers and voltages are not added up", func(b tab) {
		visit(b, "feeder=live&measure=total")
		b.see("#measures [aria-pressed=true]", "Total")
		b.seeTotals("Lowest total")
		b.click("#channels button:last-child")
		b.seeTotals("Lowest average 230 Overall average 230 Highest average 230")
		visit(b, "feeder=live&channel=power.kwh")
		b.seeTotals("Lowest average 5,000.")
		b.click("#values summary")
		b.see("#value-table", "Average meter")
		if page := b.text("#answer"); strings.Contains(strings.ToLower(page), "total") {
			b.t.Errorf("a register has a total: %.300s", page)
		}
		b.evaluate(`void import("/console/assets/quantity.js").then((module) => (window.quantityOf = module.quantityOf))`)
		b.until("the module", func() bool { return b.evaluate("typeof window.quantityOf") == "function" })
		for measures, channels := range map[string][]string{
			"total,spread": {"kW", "Global_active_power", "energy.kw", "power.kw,phase=v", "ActivePower", "Load (MW)", "value,unit=kW", "power.value"},
			"spread":       {"power.kwh", "Voltage", "power_factor", "power.v1", "powerFactor", "power.value,unit=kWh", "grid.hz", "totalKWh"},
			"spread,total": {"value", "1.8.0", "power.reading"},
		} {
			for _, channel := range channels {
				if got := b.evaluate("quantityOf(%q).measures", channel); got != measures {
					b.t.Errorf("%s offers %s, want %s", channel, got, measures)
				}
			}
		}
	})
}
