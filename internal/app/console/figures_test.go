package console_test

import (
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"meterline/client"
)

var day = time.Date(2025, 5, 5, 0, 0, 0, 0, time.UTC)

// steady gives meters one value from one minute of the day to another, all at the same moments.
func steady(feeder string, meters, fromMinute, toMinute int, pace time.Duration, value float64) (points []client.Point) {
	for meter := range meters {
		for at := time.Duration(fromMinute) * time.Minute; at < time.Duration(toMinute)*time.Minute; at += pace {
			points = append(points, client.Point{Feeder: feeder, Meter: feeder + strconv.Itoa(meter), Channel: "kw", Time: day.Add(at).UnixNano(), Value: value})
		}
	}
	return points
}

func (s *secured) save(t *testing.T, groups ...[]client.Point) {
	t.Helper()
	for _, points := range groups {
		must(t, s.client.Write(t.Context(), points))
	}
}

// look shows part of the day, from an empty page.
func (b tab) look(subject, from, to string) {
	b.t.Helper()
	b.visit("#readings")
	b.see("#welcome", "Look up")
	b.visit("#readings?" + subject + "&tz=UTC&from=2025-05-05T" + from + "&to=2025-05-05T" + to)
}

func TestBrowserShowsTheFiguresAndWarningsOfTheManual(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	const quick = 10 * time.Second

	b.run("the peak after a blackout", func(b tab) {
		s.save(b.t, steady("a", 20, 480, 600, quick, 1), steady("a", 20, 660, 662, quick, 5), steady("a", 20, 662, 780, quick, 1))
		b.look("feeder=a", "00:00", "23:59")
		b.seeTotals("Highest total 100")
	})
	b.run("a register's energy by day", func(b tab) {
		registers := steady("r", 2, 0, 3*1440+1, time.Hour, 0)
		for i := range registers {
			p := &registers[i]
			hours := time.Unix(0, p.Time).Sub(day).Hours()
			if p.Channel, p.Value = "kwh", 5000+hours; p.Meter == "r1" && hours >= 36 { // it is exchanged on the second day
				p.Value = hours - 35
			}
		}
		s.save(b.t, registers, steady("rload", 1, 0, 1, time.Minute, 1))
		const window = "&tz=UTC&from=2025-05-05T12:00&to=2025-05-08T00:00"
		b.visit("#readings?meter=r0" + window)
		b.see("#figures", "Latest 5071")
		b.click("#measures button:last-child")
		b.see("#figures", "Energy 60 Mean day 24 Highest day 24 Days estimated 0 of 3")
		b.visit("#readings?feeder=r&measure=days" + window)
		b.see("#figures", "Energy 120 estimated Mean day 48 estimated")
		b.see("#resolution", "1 day estimated")
		b.click("#values summary")
		b.see("#value-table tbody", "2025-05-05 00:00:00 24 part of the day 2 0 2025-05-06 00:00:00 48 the day 2 1 2025-05-07 00:00:00 48 the day 2 0")
		b.click("#values summary")
		b.visit("#readings?feeder=rload&measure=days")
		b.see("#answer-notice", "kw is not named as energy or a register")
	})
	b.run("slow meters stop at their last reading", func(b tab) {
		s.save(b.t, steady("b", 20, 0, 721, 15*time.Minute, 1))
		for _, to := range []string{"23:59", "12:52"} {
			b.look("feeder=b", "00:00", to)
			b.see("#caution", "The readings stop at about 2025-05-05 12:00")
		}
	})
	b.run("slow meters have not stopped in a window between their readings", func(b tab) {
		s.save(b.t, steady("l", 10, 0, 720, time.Hour, 1))
		for _, from := range []string{"01:55", "02:10"} {
			b.look("feeder=l", from, "02:40")
			b.see("#figures", "Meters reporting 10")
			if caution := b.text("#caution"); caution != "" {
				b.t.Error(caution)
			}
		}
	})
	b.run("a last reading with no feeder is no move", func(b tab) {
		last := steady("m", 1, 10, 11, time.Minute, 1)
		last[0].Feeder = ""
		s.save(b.t, steady("m", 1, 0, 10, time.Minute, 1), last)
		b.visit("#outage?feeder=m&tz=UTC&to=2025-05-05T01:00")
		b.see("#silent-table tbody", "m0 m 2025-05-05 00:10:00")
	})
	b.run("a last reading with no feeder hides no move", func(b tab) {
		points := steady("n", 1, 0, 3, time.Minute, 1)
		points[1].Feeder, points[2].Feeder = "o", ""
		s.save(b.t, points[:2], points[2:])
		b.visit("#outage?feeder=n&tz=UTC&to=2025-05-05T01:00")
		b.see("#silent-figures", "Moved to other feeders 1")
		b.see("#silent-title", "0 silent meters")
	})
	b.run("the outage page's addresses fit through a proxy", func(b tab) {
		placed := steady("p", 300, 0, 1, time.Minute, 1)
		for i := range placed {
			placed[i].Meter = "0f8fad5b-d9cb-469f-a165-70867728" + placed[i].Meter
		}
		unplaced := slices.Clone(placed)
		for i := range unplaced {
			unplaced[i].Feeder, unplaced[i].Time = "", unplaced[i].Time+int64(time.Minute)
		}
		s.save(b.t, placed, unplaced)
		b.evaluate(`(() => { const real = fetch; window.longest = 0; window.fetch = (url, options) => { longest = Math.max(longest, url.length); return real(url, options) }; location.hash = "#outage?feeder=p&tz=UTC&to=2025-05-05T01:00"; return "" })()`)
		b.see("#silent-title", "300 silent meters")
		if longest, _ := strconv.Atoi(b.evaluate(`String(longest)`)); longest == 0 || longest > 8000 {
			b.t.Errorf("the longest address has %d bytes", longest)
		}
	})
	b.run("a window that begins in the dark", func(b tab) {
		s.save(b.t, steady("c", 20, 0, 90, quick, 1), steady("c", 20, 150, 240, quick, 1))
		b.look("feeder=c", "02:00", "03:00")
		b.see("#figures", "Meters reporting 0 to 20")
		b.see("#caution", "At times 0 of 20 meters")
	})
	b.run("deleted meters go", func(b tab) {
		s.save(b.t, steady("d", 6, 0, 120, time.Minute, 1))
		b.look("feeder=d", "00:30", "01:30")
		b.see("#related-title", "6 meters")
		b.see("#figures", "Meters reporting 6")
		must(b.t, s.client.Delete(b.t.Context(), client.Query{Meters: []string{"d0", "d1"}}))
		b.enter("subject", "d"+kb.Enter)
		b.see("#related-title", "4 meters")
		b.see("#figures", "Meters reporting 4")
		if caution := b.text("#caution"); caution != "" {
			b.t.Error(caution)
		}
	})
	b.run("NaN hides no other reading", func(b tab) {
		points := steady("e", 1, 0, 1400, quick, 2)[:8000]
		for i := 0; i < len(points); i += 10 {
			points[i].Value = math.Float64frombits(0x7ff8c00000000001)
		}
		s.save(b.t, points, steady("f", 2, 0, 60, quick, math.NaN()))
		b.look("meter=e0", "00:00", "23:59")
		b.see("#resolution", "800 values cannot be drawn")
		b.click("#values summary")
		b.see("#value-table", "2025-05-05 00:00:00 2 2 2 12, of which 2 cannot be drawn")
		b.look("meter=e0", "00:00", "00:10")
		b.see("#value-table", "00:00:00 NaN e")
		b.click("#values summary")
		b.look("feeder=f", "00:00", "23:59")
		b.see("#stamp", "all NaN or infinite")
	})
	b.run("a feeder of more series than are listed", func(b tab) {
		for _, channel := range []string{"kw", "v", "hz"} {
			points := append(steady("g", 1000, 0, 60, 5*time.Minute, 1), steady("g", 500, 60, 240, 5*time.Minute, 1)...)
			for i := range points {
				points[i].Channel = channel
			}
			s.save(b.t, points)
		}
		b.look("feeder=g&channel=kw", "02:00", "03:00")
		b.see("#caution", "500 of 1,000 meters")
		b.look("feeder=g&channel=nope", "02:00", "03:00")
		b.seeRefusal(`has no channel "nope"`)
	})
	b.run("an id keeps its last space", func(b tab) {
		s.save(b.t, []client.Point{{Feeder: "h", Meter: "trail ", Channel: "kw", Time: day.UnixNano(), Value: 1}})
		b.look("meter=trail%20", "00:00", "01:00")
		b.see("#figures", "Readings 1")
		b.enter("to-time", "02:00"+kb.Enter)
		b.see("#window", "to 2025-05-05 02:00")
	})
	b.run("a meter under two feeders has one maximum", func(b tab) {
		twins := steady("i", 1, 0, 360, quick, 7)
		for i := range twins {
			twins[i].Feeder = "j"
		}
		s.save(b.t, steady("i", 1, 0, 360, quick, 5), twins)
		for _, to := range []string{"06:00", "01:00"} {
			b.look("meter=i0", "00:00", to)
			b.see("#figures", "Maximum 5")
		}
		b.see("#caution", "under several feeders")
	})
	b.run("the outage page refuses what it would misread", func(b tab) {
		for view, want := range map[string]string{"last=": "last is empty", "to=2200-01-01": "is in the future"} {
			b.visit("#outage?feeder=a&tz=UTC&" + view)
			b.see("#silent-notice", want)
		}
	})
	b.run("a reading that comes between two requests is no move", func(b tab) {
		s.save(b.t, steady("k", 1, 0, 1, quick, 1))
		s.stand(b.t, "POST /v1/points", http.StatusOK, `{"points":[{"feeder":"k","meter":"k0","time":"2025-05-05T00:59:00Z"}]}`)
		b.visit("#outage?feeder=k&tz=UTC&to=2025-05-05T01:00")
		b.see("#silent-figures", "Silent 0 Reporting 1")
	})
	b.run("a trace names the range that failed", func(b tab) {
		s.stand(b.t, "GET /v1/meters", http.StatusPartialContent, `{"meters":[],"partial":true,"missing":[{"from":"feeder \"a\" meter \"a0\"","to":"","reason":"down"}]}`)
		b.visit("#cluster?meter=a0")
		b.see("main", "Search for feeder a meter a0")
		if strings.Contains(b.text("main"), "The directory could not") {
			b.t.Error("the directory is blamed")
		}
	})
}

// stand gives a fixed answer to one method and path, until the test ends.
func (s *secured) stand(t *testing.T, request string, status int, body string) {
	s.stands.Store(request, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}))
	t.Cleanup(func() { s.stands.Delete(request) })
}

func TestBrowserGoesOnRefreshing(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	report := func(meter string, ago time.Duration) {
		s.save(t, []client.Point{{Feeder: "1", Meter: meter, Channel: "kw", Time: time.Now().Add(-ago).UnixNano(), Value: 1}})
	}
	report("lit", time.Minute)
	b.run("the outage page, at now", func(b tab) {
		b.visit("#outage?feeder=1&to=now&last=30m")
		b.see("#silent-title", "0 silent meters")
		report("dark", time.Hour)
		b.see("#silent-title", "1 silent meter")
	})
	b.run("a chart that the keyboard has left", func(b tab) {
		b.visit("#readings?meter=lit&last=1h")
		b.see("#figures", "Readings 1")
		b.evaluate(`document.getElementById("chart").focus()`)
		b.do(chromedp.KeyEvent(kb.ArrowRight, chromedp.KeyModifiers(chromedp.ModifierShift)))
		b.see(".tooltip", "Value")
		b.press(kb.Tab)
		report("lit", 0)
		b.see("#figures", "Readings 2")
	})
}

func TestBrowserMarksWhatAnAcceptedLossMayHaveTaken(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	s.save(t, steady("a", 2, 0, 60, time.Minute, 1))
	b := s.openConsole(t, chromium)
	for _, stop := range s.stops[2:] {
		stop()
	}
	b.run("the outage page marks its figures and names the keys", func(b tab) {
		b.visit("#outage?feeder=a&tz=UTC")
		b.see("#silent-figures", "Silent (partial) 0 Reporting (partial) 0")
		b.see("#silent-notice", "From feeder a")
	})
	for i := 2; i < len(s.dirs); i++ {
		must(t, os.RemoveAll(s.dirs[i]))
		s.start(t, i)
	}
	b.until("the loss to show", func() bool {
		status, err := s.client.Status(t.Context())
		return err == nil && strings.Contains(strings.Join(status.Problems, ""), "--accept-loss")
	})
	must(t, s.client.Forget(t.Context(), s.addrs[2], true))
	b.look("feeder=a", "00:00", "01:00")
	b.see("#stamp", "PARTIAL ANSWER")
	b.seeTotals("Mean total (partial) 2")
	b.seeNo("#downloads a")
	b.see("#health", "partial")
	b.visit("#cluster?feeder=a")
	b.see("#range .pill.warn", "may lack points")
	b.seeNo("#tree .column.good[aria-selected=true]")
}
