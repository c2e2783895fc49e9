package console_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

const quarter = 15 * time.Minute

// month has 20 meters that draw 1 kW, and report every 15 minutes for the 30 days up to end. edit may change a reading, or drop it.
func month(feeder string, end time.Time, edit func(p *client.Point, meter int, ago time.Duration) (keep bool)) (points []client.Point) {
	for meter := range 20 {
		for ago := 30 * 24 * time.Hour; ago >= 0; ago -= quarter {
			p := client.Point{Feeder: feeder, Meter: fmt.Sprint(feeder, meter), Channel: "kw", Time: end.Add(-ago).UnixNano(), Value: 1}
			if edit(&p, meter, ago) {
				points = append(points, p)
			}
		}
	}
	return points
}

// open shows a view of readings from an empty page, and waits for its figures.
func (b tab) open(view string) {
	b.t.Helper()
	b.visit("#readings?tz=UTC")
	b.see("#welcome", "Look up")
	b.visit("#readings?tz=UTC&" + view)
	b.see("#figures", "Latest")
}

func (b tab) seeNoCaution(view string) {
	b.t.Helper()
	if b.open(view); b.text("#caution") != "" {
		b.t.Errorf("%s: %s", view, b.text("#caution"))
	}
}

func TestBrowserShowsAnOutageAtEveryZoom(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	const untilDay = "&to=2025-05-05T00:10&last="
	zooms := []string{"24h", "7d", "30d", "90d", "3000d"}

	b.run("all have been dark until now", func(b tab) {
		for feeder, dark := range map[string]time.Duration{"a": 11 * time.Hour, "b": 3 * time.Hour, "c": time.Hour} {
			now := time.Now().UTC().Truncate(quarter)
			s.save(b.t, month(feeder, now, func(_ *client.Point, _ int, ago time.Duration) bool { return ago >= dark }))
			for _, last := range zooms[2:] {
				for _, subject := range []string{"feeder=" + feeder, "meter=" + feeder + "0"} {
					b.open(subject + "&last=" + last)
					b.see("#caution", "The readings stop at about "+now.Add(-dark).Format(time.DateTime))
					b.see("#figures div:first-child", "stale")
				}
			}
		}
	})
	b.run("some were dark within one step", func(b tab) {
		for feeder, c := range map[string]struct {
			dark   int
			length time.Duration
			value  float64
		}{"d": {20, 11 * quarter, 1}, "e": {1, 3 * quarter, 1}, "f": {20, 11 * quarter, 0}} {
			s.save(b.t, month(feeder, day, func(p *client.Point, meter int, ago time.Duration) bool {
				p.Value = c.value
				return meter >= c.dark || ago > 15*time.Hour || ago <= 15*time.Hour-c.length
			}))
			for _, last := range zooms {
				b.open("feeder=" + feeder + untilDay + last)
				b.see("#caution", fmt.Sprintf("At times %d of 20 meters were reporting, as at about 2025-05-04 09:", 20-c.dark))
				b.see("#figures", fmt.Sprintf("Meters reporting %d to 20", 20-c.dark))
				b.open("meter=" + feeder + "0" + untilDay + last)
				b.see("#caution", "At times the meter was not reporting, as at about 2025-05-04 09:")
			}
		}
		for _, last := range zooms {
			b.open("feeder=e" + untilDay + last)
			b.see("#caution", "List the silent meters of feeder e")
			b.click("#caution a")
			b.see("#silent-figures", "Silent 1 Reporting 19")
			b.see("#silent-table", "e0")
		}
		// The step that holds the outage reaches into this window, but the outage does not.
		b.seeNoCaution("feeder=e&to=2025-05-04T08:50&last=90d")
	})
	b.run("meters that come or move away are no outage, and hide none", func(b tab) {
		for feeder, dark := range map[string]int{"g": 0, "h": 2} {
			s.save(b.t, month(feeder, day, func(p *client.Point, meter int, ago time.Duration) bool {
				if meter >= 15 && ago < 20*24*time.Hour+time.Duration(meter)*time.Hour {
					p.Feeder += "2"
				}
				return (meter >= dark || ago > 2*time.Hour) && (meter != 10 || ago < 25*24*time.Hour+quarter)
			}))
		}
		for _, last := range zooms {
			b.seeNoCaution("feeder=g" + untilDay + last)
			b.seeNoCaution("meter=g19" + untilDay + last)
			b.open("feeder=h" + untilDay + last)
			b.see("#caution", "At times 13 of 15 meters")
		}
	})
	b.run("a newcomer makes up for an outage, and more come on other days", func(b tab) {
		s.save(b.t, month("k", day, func(_ *client.Point, meter int, ago time.Duration) bool {
			switch meter {
			case 0:
				return ago > 15*time.Hour || ago <= 14*time.Hour
			case 1:
				return ago <= 14*time.Hour
			case 19:
				return ago <= 5*quarter
			}
			return meter > 9 || ago <= time.Duration(meter/2)*48*time.Hour+5*quarter
		}))
		b.open("feeder=k" + untilDay + "90d")
		b.see("#caution", "17 of 18 meters were reporting, as at about 2025-05-04 09:")
	})
	b.run("an outage that ends in a move", func(b tab) {
		s.save(b.t, month("i", day, func(p *client.Point, meter int, ago time.Duration) bool {
			if meter < 5 && ago < 10*time.Hour {
				p.Feeder = "j"
			}
			return p.Feeder == "i" || ago < 8*time.Hour
		}))
		for _, last := range zooms {
			b.open("feeder=i" + untilDay + last)
			b.see("#caution", "5 meters fell silent, the first at about 2025-05-04 14:00:00")
		}
	})
}

func TestBrowserTellsANamesakeFromAMove(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	on := func(feeder string, points []client.Point) []client.Point {
		for i := range points {
			points[i].Feeder = feeder
		}
		return points
	}
	// a0 is two meters, and that on a goes dark. c0 is one, which goes to d and comes back.
	s.save(t, steady("a", 1, 0, 60, time.Minute, 5), on("b", steady("a", 1, 0, 120, time.Minute, 7)), on("a", steady("lit", 1, 0, 120, time.Minute, 1)),
		steady("c", 1, 0, 30, time.Minute, 1), on("d", steady("c", 1, 30, 60, time.Minute, 1)), steady("c", 1, 60, 120, time.Minute, 1))
	outage := func(feeders, figures string) {
		t.Helper()
		b.visit("#outage?tz=UTC")
		b.see("#silent-title", "Find the meters")
		b.visit("#outage?tz=UTC&to=2025-05-05T02:00&feeder=" + feeders)
		b.see("#silent-figures", figures)
	}
	const readings = "feeder=a&from=2025-05-05&to=2025-05-05T02:00"

	outage("d", "Silent 0 Reporting 0 Moved to other feeders 1")
	outage("a,b", "Silent 1 Reporting 2")
	outage("a", "Silent 1 Reporting 1")
	b.see("#silent-table tbody", "a0 a (id also on b) 2025-05-05 00:59:00")
	b.see("#silent-notice", "declare ids unique")
	b.open(readings)
	b.see("#caution", "1 of 2 meters")

	must(t, s.client.DeclareIDs(t.Context(), client.IDsPerFeeder))
	outage("a,d", "Silent 2 Reporting 1")

	s.save(t, on("b", steady("a", 1, 0, 60, time.Minute, 5))) // or the ids could not be unique
	must(t, s.client.DeclareIDs(t.Context(), client.IDsUnique))
	outage("a", "Silent 0 Reporting 1 Moved to other feeders 1")
	b.seeNoCaution(readings)
}

func TestBrowserBlendsNoNamesakes(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	must(t, s.client.DeclareIDs(t.Context(), client.IDsPerFeeder))
	namesake := steady("b", 1, 0, 60, time.Minute, 9)
	for i := range namesake {
		namesake[i].Meter = "a0"
	}
	s.save(t, steady("a", 1, 0, 60, time.Minute, 1), namesake)
	b.look("meter=a0", "00:00", "01:00")
	b.see("#answer-notice", "2 meters have this one")
	b.click("#answer-notice .bar button:last-child")
	b.see("#figures", "Mean 9")

	b.evaluate(`void (fetch = new Proxy(fetch, {apply: (f, self, given) => /declarations/.test(given[0]) ? Promise.reject(new Error("down")) : f.apply(window, given)}))`)
	b.look("meter=a0", "00:00", "01:00")
	b.see("#answer-notice", "2 meters have this one")
}

func TestBrowserKeepsOddFiguresReadableAndMarksEstimates(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	b.evaluate(`void (uPlot = new Proxy(uPlot, {construct: (plot, given) => (window.plot = new plot(...given))}))`)

	b.run("vast and tiny values", func(b tab) {
		for text, value := range map[string]float64{"1.8447E19": math.MaxUint64, "3.4E38": 3.4e38, "-1.2346E-40": -1.23456789e-40} {
			s.save(b.t, steady(text, 1, 0, 60, time.Minute, value))
			for _, subject := range []string{"meter=" + text + "0", "feeder=" + text} {
				b.look(subject, "00:00", "01:00")
				b.see("#figures", text)
				b.until("three labels on the axis", func() bool { return b.evaluate("new Set(plot.axes[1]._values).size >= 3") == "true" })
				if b.evaluate(`[...document.querySelectorAll("#figures dd")].some((e) => e.scrollWidth > e.clientWidth || e.textContent.length > 12)`) != "false" {
					b.t.Errorf("a figure is too long: %s", b.text("#figures"))
				}
			}
		}
	})
	b.run("NaN is named", func(b tab) {
		points := steady("n", 1, 0, 1400, 10*time.Second, 2)[:8000]
		for i := 5; i < len(points); i += 10 {
			points[i].Value = math.NaN()
		}
		s.save(b.t, points)
		b.look("meter=n0", "00:00", "22:13:20")
		b.see("#caution", "800 of 8,000 readings are NaN")
		b.see("#figures", "Latest 2 Minimum 2 Mean 2 Maximum 2 Readings 8,000")
		b.look("feeder=n", "00:00", "22:13:20")
		b.see("#caution", "Some readings of 1 meter are NaN")
	})
	b.run("a total that rests on an assumed hold", func(b tab) {
		lone := client.Point{Feeder: "e", Meter: "lone", Channel: "kw", Time: day.Add(30 * time.Minute).UnixNano(), Value: 5}
		s.save(b.t, append(steady("e", 2, 0, 720, time.Minute, 1), lone))
		b.look("feeder=e", "00:00", "12:00")
		b.seeTotals("Latest total 2 Lowest total 2 with gaps Mean total 2.007 estimated, with gaps Highest total 7 estimated, with gaps")
		b.see("#resolution", "1 step estimated")
		if marked := b.evaluate("plot.data[4].filter((value) => value !== null)"); marked != "7" {
			b.t.Errorf("the chart marks %s", marked)
		}
		b.evaluate(`document.getElementById("values").open = true`)
		b.see("#value-table", "2025-05-05 00:29:00 2 1 1 1 2 0 2025-05-05 00:30:00 7 2.333 1 5 3 1")
	})
	b.run("a meter's summary that is estimated", func(b tab) {
		s.stand(b.t, "GET /v1/summary", 200, `{"summaries":[{"time":"2025-05-05T00:00:00Z","count":2000,"min":1,"max":1,"sum":2000,"mean":1,"last":1,"estimated":1}]}`)
		b.look("meter=e0", "00:00", "12:00")
		b.see("#figures", "Minimum 1 estimated Mean 1 estimated Maximum 1 estimated")
		b.evaluate(`document.getElementById("values").open = true`)
		b.see("#value-table", "2,000 yes")
	})
}

func TestBrowserSaysWhatTheOutageListLacks(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	s.save(t, month("14", day, func(_ *client.Point, meter int, ago time.Duration) bool { return meter >= 5 || ago > 2*time.Hour }))

	b.run("a feeder that is unknown", func(b tab) {
		b.visit("#outage?tz=UTC&to=2025-05-04T00:01&feeder=14,nosuch,10..15,20..30")
		b.see("#silent-notice", "No meter was found on nosuch, 20..30")
		b.see("#silent-title", "0 silent meters on the feeders that were found")
	})
	b.run("meters that are only slow", func(b tab) {
		b.visit("#outage?tz=UTC&to=2025-05-05T00:10&feeder=14")
		b.see("#silent-notice", "report only every 15 minutes")
		b.click("#silent-notice button")
		b.see("#silent-figures", "Silent 5 Reporting 15")
		b.seeNo("#silent-notice *")
	})
	b.run("more than the table holds", func(b tab) {
		points := steady("big", 2100, 0, 1, time.Minute, 1)
		points[0].Meter = `=a,"b`
		s.save(b.t, points)
		b.visit("#outage?tz=UTC&to=2025-05-05T01:00&feeder=big")
		b.see("#silent-table caption", "The download has all 2,100")
		rows := strings.Split(strings.TrimSpace(b.download("#silent-download a[download='silent.csv']")), "\n")
		if len(rows) != 2101 || !slices.Contains(rows, `"big","'=a,""b",2025-05-05T00:00:00.000Z`) {
			b.t.Errorf("%d lines, which begin %q", len(rows), rows[:min(3, len(rows))])
		}
	})
}

func TestBrowserKeepsItsHeadingAndAnOpenReasonThroughAnOutage(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	s.save(t, month("a", time.Now(), func(_ *client.Point, _ int, ago time.Duration) bool { return ago < 3*time.Hour }))
	b := s.openConsole(t, chromium)
	b.open("feeder=a&last=1h")
	for _, stop := range s.stops[2:] {
		stop()
	}
	b.click("#presets button:nth-child(4)")
	b.see("#stamp", "PARTIAL ANSWER")
	from, to, _ := strings.Cut(strings.TrimSuffix(b.text("#window"), " · UTC"), " to ")
	start, _ := time.Parse(time.DateTime, from)
	if end, err := time.Parse(time.DateTime, to); err != nil || end.Sub(start) != 7*24*time.Hour {
		t.Errorf("the heading has %s to %s", from, to)
	}
	// The added word makes the next answer differ from what is shown, as a changing reason does.
	b.evaluate(`((summary) => (summary.click(), summary.append(" former")))(document.querySelector("#answer-notice summary"))`)
	b.until("the next answer", func() bool { return !strings.Contains(b.text("#answer-notice summary"), "former") })
	if b.text("#answer-notice details[open] p") == "" {
		t.Errorf("the reason has shut: %s", b.text("#answer-notice"))
	}
}

func TestBrowserShowsAShortOutageAmongZeros(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	s.save(t, steady("z", 2, 0, 20_001, time.Minute, 0), steady("z", 2, 20_007, 40_000, time.Minute, 0))
	b := s.openConsole(t, chromium)
	b.open("feeder=z&from=2025-05-18&to=2025-05-19")
	b.see("#caution", "0 of 2 meters")
	b.open("feeder=z&from=2025-05-05&to=2025-06-01")
	b.see("#caution", "0 of 2 meters were reporting, as at about 2025-05-18 21:2")
	b.open("meter=z0&from=2025-05-05&to=2025-06-01")
	b.see("#caution", "the meter was not reporting, as at about 2025-05-18 21:2")
	b.seeNoCaution("feeder=z&from=2025-05-05&to=2025-05-18")
}
