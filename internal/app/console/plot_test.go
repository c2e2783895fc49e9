package console_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meterline/internal/wire/auth"
)

// inkAt counts the coloured pixels in the plot's column at a time of the day. The grid is grey.
func (b tab) inkAt(clock string) string {
	return b.evaluate(`(() => {
		const { data } = plot.ctx.getImageData(plot.valToPos(Date.parse("2025-05-05T%sZ"), "x", true), plot.bbox.top, 1, plot.bbox.height);
		return data.filter((red, i) => i %% 4 === 0 && data[i + 3] > 60 && Math.max(red, data[i + 1], data[i + 2]) - Math.min(red, data[i + 1], data[i + 2]) > 60).length;
	})()`, clock)
}

func TestBrowserPlotsNoAnswerMisleadingly(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	addr := s.startGateway(t)
	s.save(t, steady("1", 2, 0, 720, quarter, 1), steady("2", 3, 0, 720, quarter, 10), steady("dark", 3, 0, 240, quarter, 5), steady("dark", 3, 480, 720, quarter, 5))
	b := openTab(t, chromium, chromedp.Flag("ignore-certificate-errors-spki-list", s.keyPin(t, auth.GatewayFolder)))
	b.until("the gateway's page", func() bool {
		return chromedp.Do(b.ctx, chromedp.Navigate(fmt.Sprintf("https://anyone:%s@%s/#sql", s.token(t, "read"), addr))) == nil
	})
	b.see("#health", "Healthy")
	b.evaluate(`void (uPlot = new Proxy(uPlot, {construct: (plot, given) => (window.plot = new plot(...given))}))`)
	const numbered, totals = " from readings where feeder in ('1', '2') ", "totals('15 minutes', '2025-05-05', '2025-05-05 12:00')"
	plot := func(b tab, statement, title string) {
		b.t.Helper()
		b.visit("#sql")
		b.until("the answer to go", func() bool { return b.text("#sql-answer") == "" })
		b.runSQL(statement)
		b.see("#sql-plotted", title)
	}
	legendAt := func(b tab, clock, want string) {
		b.t.Helper()
		b.evaluate(`plot.setCursor({left: plot.valToPos(Date.parse("2025-05-05T%sZ"), "x"), top: 50})`, clock)
		b.see("#sql-plot .u-legend", want)
	}

	b.run("groups that differ in a number are kept apart", func(b tab) {
		plot(b, "select feeder::int, date_trunc('hour', time) as hour, avg(value)"+numbered+"group by 1, 2 order by 1, 2", "avg by hour")
		legendAt(b, "03:00", "feeder 11feeder 210")
		plot(b, "select date_trunc('hour', time) as hour, feeder::int * 7 as zone, avg(value)"+numbered+"group by 1, 2 order by 1, 2", "avg by hour")
		legendAt(b, "03:00", "zone 71zone 1410")
		plot(b, "select feeder::int, time + feeder::int * interval '1 minute' as at, avg(value)"+numbered+"group by 1, 2 order by 1, 2", "avg by at")
		legendAt(b, "03:02", "feeder 1feeder 210")
		plot(b, "select feeder, time::date as day, extract(hour from time), sum(value)"+numbered+"group by 1, 2, 3 order by 1, 2, 3", "sum")
		b.see("#sql-plot", "1 · extract 11 8 2 · extract 0 120")
	})
	b.run("a number before the time splits only what is no one series", func(b tab) {
		const hours = " from (select n, timestamptz '2025-05-05' + n * interval '1 hour' as time from generate_series(0, 47) n) h "
		for statement, lines := range map[string]string{
			"select count(*), time, avg(n + 0.5)" + hours + "group by time, n % 5 order by n % 5":                                                  "1",
			"select n % 3 as heard, time, n + 0.5 as avg" + hours + "order by time desc":                                                           "1",
			"select n % 3 as zone, time, n + 0.5 as avg" + hours + "order by 1, 2":                                                                 "3",
			"select feeder::int * 7 as zone, time + feeder::int * interval '1 minute' as time, avg(value)" + numbered + "group by 1, 2 order by 2": "2",
		} {
			plot(b, statement, "avg by time")
			if got := b.evaluate(`plot.series.length - 1`); got != lines || strings.Contains(b.text("#sql-plot .u-legend"), "count") {
				b.t.Errorf("%s has %s lines: %s", statement, got, b.text("#sql-plot .u-legend"))
			}
		}
	})
	b.run("rows that nothing tells apart are not plotted", func(b tab) {
		b.runSQL("select time, value" + numbered)
		b.see("#sql-undrawn", "This cannot be plotted")
		b.seeNo("#sql-plot canvas")
	})
	b.run("rows that are left out are counted", func(b tab) {
		const periods = "select case when n > 11 then timestamptz '1600-01-01' else timestamptz '2025-05-05' + n * interval '1 hour' end as valid_from, %s n * 1.5 as kw from generate_series(1, 99) n"
		plot(b, fmt.Sprintf(periods, ""), "kw by valid_from")
		b.see("#sql-undrawn", "leaves out 88 of 99 rows, whose valid_from is open")
		plot(b, fmt.Sprintf(periods, "timestamptz '2025-05-05' + n * interval '1 minute' as at,"), "kw by at")
		if said := b.text("#sql-undrawn"); said != "" {
			b.t.Error(said)
		}
		plot(b, "select meter, time, case when meter = '10' and time::time = '05:00' then 'NaN' else value end as kw"+numbered, "kw by time")
		b.see("#sql-undrawn", "leaves out 1 of 240 rows, whose kw is NULL, NaN")
	})
	b.run("a line breaks in a blackout", func(b tab) {
		plot(b, "select time, sum from "+totals+" where feeder = 'dark'", "sum by time")
		b.until("the line", func() bool { return b.inkAt("02:07") != "0" })
		if ink := b.inkAt("06:07"); ink != "0" {
			b.t.Errorf("the blackout has %s pixels", ink)
		}
		// The other line has points within the blackout.
		plot(b, "select time, sum from "+totals+" where feeder = '1'", "sum by time")
		b.until("the line", func() bool { return b.inkAt("02:07") != "0" })
		plot(b, "select feeder, time, sum from "+totals+" where feeder in ('1', 'dark')", "sum by time")
		b.see("#sql-undrawn", "A line breaks")
		b.click("#sql-plot .u-series:nth-child(2) th")
		b.until("the blackout to be blank", func() bool { return b.inkAt("02:07") != "0" && b.inkAt("05:07") == "0" && b.inkAt("07:07") == "0" })
	})
	b.run("the manual's peaks open on the load", func(b tab) {
		plot(b, "select distinct on (feeder) feeder, time, sum as kw, count as meters, estimated from "+totals+" order by feeder, kw desc", "kw")
		b.see("#sql-plot", "1 2 2 30 dark 15")
		plot(b, "select feeder, max(sum) as peak_kw, arg_max(count, sum) as meters from "+totals+" group by 1", "peak_kw")
		plot(b, "select extract(hour from time) as hour, count(*) as meters"+numbered+"group by 1", "meters")
	})
	b.run("a link has the plotted column", func(b tab) {
		const statement = "select feeder, min(value), max(value) + 1 as top from readings group by 1"
		plot(b, statement, "top")
		b.click("#sql-columns button:first-child")
		b.see("#sql-plotted", "min")
		link := b.evaluate("location.hash")
		b.visit("#sql?q=" + url.QueryEscape("select 1"))
		b.until("the answer to go", func() bool { return b.text("#sql-answer") == "" })
		b.visit(link)
		b.until("the statement", func() bool { return b.evaluate(`document.querySelector("#statement textarea").value`) == statement })
		b.click("#statement .primary")
		b.see("#sql-plotted", "min")
		b.visit(strings.Replace(link, "plot=min", "plot=gone", 1))
		b.see("#sql-undrawn", "a plot of gone")
	})
	b.run("a statement goes on while another page is open", func(b tab) {
		b.evaluate(`void (fetch = new Proxy(fetch, {apply: async (real, _, given) => (given[1]?.method === "POST" && await new Promise((go) => (window.release = go)), real(...given))}))`)
		b.runSQL("select time, sum as held from " + totals + " where feeder = '1'")
		b.see("#sql-status", "Running")
		b.click("#to-cluster")
		b.see("#verdict", "")
		b.evaluate("release()")
		b.until("the answer", func() bool { return b.count("#sql-plot canvas") == "1" })
		b.click("#to-sql")
		b.see("#sql-plotted", "held by time")
		b.until("the plot to fill the page", func() bool { return b.evaluate("plot.width > 1000") == "true" })

		b.runSQL("select 2")
		b.see("#sql-status", "Running")
		b.visit("#sql?q=" + url.QueryEscape("select 3"))
		b.see("#sql-status", "Stopped")
	})
}

// The meters are out of step, and went dark one after another across the start of the chart's present step.
func TestBrowserShowsNoLowestAboveTheLatestInABlackout(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	// In one of these zones, the hour is from a quarter to three quarters over.
	now := time.Now().UTC()
	zone, began := "UTC", now.Truncate(time.Hour)
	if now.Minute() < 15 || now.Minute() >= 45 {
		zone, began = "Asia/Kolkata", now.Add(-30*time.Minute).Truncate(time.Hour).Add(30*time.Minute)
	}
	end := int(began.Sub(day).Minutes()) - 2
	points := steady("dark", 20, end-6*60, end, 4*time.Minute, 1)
	for i := range points {
		points[i].Time += int64(i/(len(points)/20)) * int64(12*time.Second)
	}
	s.save(t, points)
	b.visit("#readings?feeder=dark&last=30d&tz=" + zone)
	b.see("#caution", "The readings stop")
	b.seeTotals("Latest total 20 stale Lowest total 20 Mean total 20 Highest total 20")
}
