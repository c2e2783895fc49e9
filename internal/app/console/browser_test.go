package console_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"meterline/client"
)

// markup is an id that would be an element if it were parsed, and a list or a span if it were not escaped.
const markup = `<img src=x>,"a"..b\`

// load gives meter 8812 a reading each five minutes for 80 days, going round from 0 to 99.
func load(t *testing.T, c *client.Client) {
	now := time.Now().Truncate(time.Minute)
	var points []client.Point
	for i := range 80 * 288 {
		at := now.Add(time.Duration(-i) * 5 * time.Minute).UnixNano()
		points = append(points,
			client.Point{Feeder: "14", Meter: "8812", Channel: "power.kw", Time: at, Value: float64(i % 100)},
			client.Point{Feeder: "14", Meter: "8813", Channel: "power.kw", Time: at, Value: 1000 - float64(i%100)})
	}
	for i, value := range []float64{1.5, math.NaN(), math.Inf(1), -math.MaxFloat64} {
		points = append(points, client.Point{Feeder: markup, Meter: markup, Channel: markup, Time: now.Add(time.Duration(-i) * time.Hour).UnixNano(), Value: value})
	}
	for i := range 100 {
		at := time.Date(2007, 2, 1, 0, i, 0, 0, time.UTC).UnixNano()
		points = append(points, client.Point{Feeder: "15", Meter: "old", Channel: "w", Time: at, Value: 2})
	}
	must(t, c.Write(t.Context(), points))
}

func breakOff(w http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(w, `{"summaries":[`)
	_ = http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}

func TestBrowserOnASecuredCluster(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	load(t, s.client)
	b := s.openConsole(t, chromium)
	b.see("#suggestions", "Feeder 14")

	b.run("the keyboard zooms from 90 days to single readings", func(b tab) {
		b.visit("#readings?last=90d")
		b.see("#presets [aria-pressed=true]", "90d")
		b.shortcut("/")
		b.press("8812" + kb.Enter)
		b.see("#figures", "Latest 0 Minimum 0 Mean 49.448 Maximum 99 Readings 23,040")
		b.see("#resolution", "3-hour mean minimum to maximum")
		b.until("Tab to reach the chart", func() bool { b.press(kb.Tab); return b.count("#chart:focus") == "1" })
		b.press("+++")
		b.see("#resolution", "single readings")
		b.see("#figures", "Readings 960")
		b.do(chromedp.KeyEvent(kb.ArrowRight, chromedp.KeyModifiers(chromedp.ModifierShift)))
		b.see(".tooltip", "Feeder 14")
	})

	b.run("a download has the window's readings", func(b tab) {
		if file := b.download("#downloads a[download$='power.kw.csv']"); strings.Count(file, "\n14,8812,power.kw,") != 960 {
			b.t.Errorf("want 960 rows in %d bytes: %.200s", len(file), file)
		}
	})

	b.run("a download that is cut short leaves no file", func(b tab) {
		s.summary.Store(new(http.HandlerFunc(breakOff)))
		defer s.summary.Store(nil)
		if file := b.download("#downloads a[href*='/v1/summary']"); file != "" {
			b.t.Errorf("the browser kept %q", file)
		}
	})

	b.run("a download of readings that breaks off midway leaves no file", func(b tab) {
		s.cutAfter.Store(5000)
		defer s.cutAfter.Store(0)
		for _, link := range []string{"#downloads a[download$='power.kw.csv']", "#downloads a[download$='.arrows']"} {
			if file := b.download(link); file != "" {
				b.t.Errorf("the browser kept %d bytes from %s", len(file), link)
			}
		}
	})

	b.run("dragging zooms, and Back undoes it", func(b tab) {
		b.visit("#readings?meter=8812&last=7d")
		b.see("#resolution", "15-minute mean")
		b.do(chromedp.DragAndDropXY(500, 450, 700, 450))
		b.see("#resolution", "single readings")
		b.evaluate("history.back()")
		b.see("#resolution", "15-minute mean")
	})

	b.run("a feeder is the total of its meters", func(b tab) {
		b.visit("#readings?feeder=14&last=30d")
		b.seeTotals("Lowest total 1,000 Mean total 1,000 Highest total 1,000 Meters reporting 2")
		b.see("#related", "8812 8813")
	})

	b.run("old readings are found", func(b tab) {
		b.visit("#readings?meter=old&tz=UTC")
		b.see("#window", "2007-02-01 00:00:00 to 2007-02-01 01:39:10")
		b.see("#figures", "Readings 100")
	})

	b.run("names stay text, and odd values are owned up to", func(b tab) {
		b.visit("#readings?meter=" + url.QueryEscape(markup))
		b.see("#resolution", "3 values cannot be drawn")
		for _, selector := range []string{"#subject", "#channels", "#related"} {
			b.see(selector, markup)
		}
		b.visit("#cluster?meter=" + url.QueryEscape(markup))
		b.see("#path h3", `Search for feeder "<img src=x>`)
		b.seeNo("main img")
	})

	b.run("the tree shows real ranges and their owners", func(b tab) {
		b.visit("#cluster?feeder=14")
		b.see("#path", "holds it")
		b.see("#range", "leading")
		b.see("#tree", s.addrs[4])
	})

	b.run("a partial answer is marked and cannot be downloaded", func(b tab) {
		s.summary.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusPartialContent)
			_, _ = fmt.Fprintf(w, `{"summaries":[{"time":%q,"count":1,"min":1,"max":1,"sum":1,"mean":1,"last":1}],"partial":true,`+
				`"missing":[{"from":"feeder \"14\"","to":"end","reason":"its keepers are down"}]}`, time.Now().Add(-time.Hour).Format(time.RFC3339))
		})))
		b.visit("#readings?meter=8812")
		b.see("#stamp", "PARTIAL ANSWER")
		b.see("#answer-notice", "From feeder 14 to end")
		b.click("#answer-notice summary")
		b.see("#answer-notice", "its keepers are down")
		b.see("#figures", "Readings (partial) 1")
		b.seeNo("#downloads a")
	})

	b.run("an answer that is cut short shows nothing", func(b tab) {
		s.summary.Store(new(http.HandlerFunc(breakOff)))
		b.visit("#readings?meter=8812&last=7d")
		b.see("#answer-notice", "cut short")
		b.see("#stamp", "NO ANSWER")
		b.seeNo("#chart canvas, #figures dd, #downloads a")

		s.summary.Store(nil)
		b.click("#answer-notice button")
		b.see("#resolution", "15-minute mean")
		b.seeNo("#answer-notice *, #stamp:not([hidden])")
	})

	b.run("each node's load, and the busiest ranges", func(b tab) {
		b.visit("#cluster")
		for _, addr := range s.addrs {
			b.see("#node-loads", addr+" – up ")
		}
		b.see("#node-loads", "% of ")
		b.see("#busiest", "% core")
		// In one step, since the order may change.
		id := b.evaluate(`((link) => (link.click(), link.textContent))(document.querySelector("#busiest tbody tr:last-child a"))`)
		b.see("#range h2", "Range "+id)
	})

	b.run("with one node down the advice is to start it", func(b tab) {
		b.visit("#cluster")
		s.stops[4]()
		b.see("#problems", "no answer from "+s.addrs[4]+"; start it")
		b.see("#range", "no answer from "+s.addrs[4]+"; start it")
		b.see("#problems", "Start these nodes, which do not answer: "+s.addrs[4])
		b.see("#node-loads tbody tr:first-child", s.addrs[4]+" – silent – –")
		if page := b.text("body"); strings.Contains(page, "forget") {
			b.t.Errorf("forgetting a node mends nothing here: %s", page)
		}
		s.start(t, 4)
		b.see("#health", "Healthy")
		b.see("#range", "healthy")
		b.seeNo("#cluster .notice")
	})

	for _, page := range []struct{ view, selector, during, after string }{
		{"#readings?meter=8813&last=30d", "#answer", "PARTIAL ANSWER", "Readings CSV"},
		{"#readings", "#welcome", "This list is partial", "Feeder 14"},
		{"#cluster?meter=8812", "#path", "could not be read in full", "Search for feeder 14"},
	} {
		b.run("warnings end with the outage on "+page.view, func(b tab) {
			for _, stop := range s.stops[2:] {
				stop()
			}
			b.see("#health", "unavailable")
			b.visit(page.view)
			b.see(page.selector, page.during)
			for i := 2; i < len(s.addrs); i++ {
				s.start(t, i)
			}
			b.see(page.selector, page.after)
			b.see("#health", "Healthy")
			b.until("the warnings to go", func() bool {
				return b.text(".notice, .stamp, #path .bad") == "" && !strings.Contains(strings.ToLower(b.text("body")), "partial")
			})
		})
	}

	b.run("an outage shows on every page", func(b tab) {
		for _, stop := range s.stops[2:] {
			stop()
		}
		b.see("#health", "unavailable")
		b.visit("#readings?meter=8812&last=30d")
		b.see("#stamp", "PARTIAL ANSWER")
		b.visit("#cluster")
		b.see("#problems", s.addrs[4])
		b.see("#range", "unavailable")
		b.seeNo("#tree .load")

		s.stops[0]()
		b.see("#health", "Status unknown")
		b.see("#tree-notice", "cannot be reached")
		b.seeNo("#tree svg, #totals dd")
	})
}

func TestBrowserGivesEachAdviceOnce(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	status := client.Status{Ranges: 3, RangesUnderReplicated: 3, SilentNodes: []string{"db7"}, Problems: []string{
		`range r1 [start, feeder "a): b"): no answer from db7; start it`,
		`range r2 [feeder "a): b", feeder "c"): no answer from db7; start it`,
		`range r3 [feeder "c", end): the disk of db8 is full`,
	}}
	mux := http.NewServeMux()
	for _, path := range []string{"/{$}", "/console/assets/"} {
		mux.Handle(path, pageAlone(t))
	}
	mux.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) })
	page := httptest.NewServer(mux)
	t.Cleanup(page.Close)
	b := openTab(t, chromium)
	b.do(chromedp.Navigate(page.URL + "/#cluster"))
	b.see("#problems", "db7 no answer from db7; start it in 2 ranges range r3 [feeder c, end): the disk of db8 is full")
	b.click("#problems summary")
	b.see("#problems details", `range r1 [start, feeder "a): b") range r2 [feeder "a): b", feeder c) Show`)
}

func TestBrowserRefusesToTurnTextIntoMarkup(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	page := httptest.NewServer(pageAlone(t))
	t.Cleanup(page.Close)
	var reports atomic.Int32
	b := watchTab(t, chromium, func(string) { reports.Add(1) })
	b.do(chromedp.Navigate(page.URL))
	for _, breach := range []string{`document.body.innerHTML = "<b>"`, `trustedTypes.createPolicy("default", {createHTML: text => text})`} {
		if got := b.evaluate(`(() => { try { %s; return "no error" } catch (e) { return e.name } })()`, breach); got != "TypeError" {
			t.Errorf("%s: %s", breach, got)
		}
	}
	b.until("the reports that would fail any other test", func() bool { return t.Failed() || reports.Load() >= 2 })
}

func TestBrowserAtFullSize(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	m := newMock(t)
	b := openTab(t, chromium)
	b.do(chromedp.Navigate(m.gateway.URL + "/#cluster"))
	b.see("#totals", "Live nodes 1,000 Ranges 60,000")
	b.see("#tree-scope", "neighbours among 60,000 ranges")
	chosen := func(i int) {
		t.Helper()
		b.see("#range h2", m.routes[i].ID.String())
		b.see("#range", m.routes[i].Seats[0].Node.Name)
		if columns, _ := strconv.Atoi(b.count("#tree .column")); columns < 10 || columns > 100 {
			t.Errorf("%d columns", columns)
		}
	}
	chosen(0)

	// With more than 16 nodes in view there is no row for each, but every leader is named.
	b.see("#tree", "nodes in view")
	for i := range 10 {
		b.see("#range-"+m.routes[i].ID.String()+" text", m.routes[i].Seats[0].Node.Name)
	}
	m.stopSeats(3, 1)
	b.see("#range-"+m.routes[3].ID.String()+" text", "no leader")

	// The tree goes on past its screen. The buttons are made anew at each survey, so they are found and pressed in one step.
	turn := func(button int) { b.evaluate(`document.querySelector("#pages button:nth-child(%d)").click()`, button) }
	columns, _ := strconv.Atoi(b.count("#tree .column"))
	turn(3)
	chosen(columns - 1)
	b.until("the next range", func() bool { return b.count("#range-"+m.routes[columns].ID.String()) == "1" })
	turn(1)
	chosen(0)

	b.do(chromedp.SetValue("#trace select", "feeder"), chromedp.SendKeys("#trace input", "41234"+kb.Enter))
	b.see("#path", "points to")
	b.see("#path", "holds it")
	chosen(41234)

	b.do(chromedp.Focus("#tree"))
	b.press(kb.ArrowRight)
	chosen(41235)
	for level := 1; level <= 3; level++ {
		b.press(kb.ArrowUp)
		b.see("#tree-scope", fmt.Sprintf("of level %d or higher", level))
	}
	b.see("#tree-scope", fmt.Sprintf("All %d ranges", len(m.lanes[3])))

	if calls := m.calls.Load(); calls > mockRanges/20 {
		t.Errorf("the visit cost %d calls", calls)
	}
}
