package console_test

import (
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"meterline/internal/app/gateway"
	"meterline/internal/lab/testport"
	"meterline/internal/wire/auth"
)

// startGateway returns its address.
func (s *secured) startGateway(t *testing.T) string {
	config := gateway.Config{Nodes: s.addrs, Listen: testport.ReserveMany(t, 1)[0], Credentials: filepath.Join(s.secrets, auth.GatewayFolder), Logger: slog.New(slog.DiscardHandler)}
	var running sync.WaitGroup
	running.Go(func() {
		if err := gateway.Run(t.Context(), config); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
	return config.Listen
}

func (b tab) runSQL(statement string) {
	b.t.Helper()
	b.evaluate(`document.querySelector("#statement textarea").value = %q`, statement)
	b.click("#statement .primary")
}

func TestBrowserRunsSQLOnAGateway(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	addr := s.startGateway(t)
	const formula = `=1+1,"<img src=x>`
	s.save(t, steady("a", 2, 0, 60, time.Minute, 1.5), steady("b", 10, 0, 30, time.Minute, 4), steady(formula, 1, 0, 2, time.Minute, 7))
	b := openTab(t, chromium, chromedp.Flag("ignore-certificate-errors-spki-list", s.keyPin(t, auth.NodeFolder)+","+s.keyPin(t, auth.GatewayFolder)), chromedp.Env("TZ=America/New_York"))
	open := func(addr, fragment string) {
		b.until("the page at "+addr, func() bool {
			return chromedp.Do(b.ctx, chromedp.Navigate(fmt.Sprintf("https://anyone:%s@%s/%s", s.token(t, "read"), addr, fragment))) == nil
		})
		b.see("#health", "Healthy")
	}

	open(s.addrs[0], "#sql")
	b.see("#sql", "Only a gateway runs SQL")
	open(addr, "#sql?q="+url.QueryEscape("select 6 * 7 as answer"))
	b.evaluate(`void (uPlot = new Proxy(uPlot, {construct: (plot, given) => (window.firstWidth = given[0].width, window.plot = new plot(...given))}))`)

	b.run("a link runs only once it is asked to", func(b tab) {
		if said := b.text("#sql-answer, #sql-status"); said != "" {
			b.t.Error(said)
		}
		b.shortcut("/")
		b.do(chromedp.KeyEvent(kb.Enter, chromedp.KeyModifiers(chromedp.ModifierCtrl)))
		b.see("#sql-table", "answer 42")
		b.enter("q", "select 9/2 as half")
		b.click("#statement .primary")
		b.see("#sql-table", "half 4")
	})
	b.run("the table has each value as it was given", func(b tab) {
		b.runSQL(`select 9007199254740993 as b, 1.50 as "1", null::text as "__proto__", '},:\"' as b, 'NaN'::float8 as n, true as t`)
		b.see("#sql-table", `b 1 __proto__ b_2 n t 9007199254740993 1.50 NULL },:\" NaN true`)
		b.runSQL("select * from latest where meter = 'none'")
		b.see("#sql-title", "0 rows")
	})
	b.run("rows with times are lines", func(b tab) {
		b.runSQL("select meter, time at time zone 'UTC' as at, value, -value as less from readings where feeder in ('a', 'b') order by 1, 2")
		b.see("#sql-plotted", "value by at: the first 8 of 12 lines")
		b.click("#sql-columns button:last-child")
		if b.see("#sql-plotted", "less by at"); b.evaluate("firstWidth > 1000") != "true" {
			b.t.Fatalf("the plot began %s pixels wide", b.evaluate("firstWidth"))
		}
		b.evaluate(`plot.setCursor({left: plot.valToPos(Date.parse("2025-05-05T00:10Z"), "x"), top: 50})`)
		b.see("#sql-plot", "2025-05-05 00:10:00a0-1.5a1-1.5b0-4")
	})
	b.run("text stays text", func(b tab) {
		b.runSQL(`select feeder, sum(value) as "@<b>" from readings group by 1 order by 1`)
		b.see("#sql-table", "feeder @<b> "+formula+" 14 a 180 b 1200")
		b.see("#sql-plot", formula+" 14 a 180 b 1,200")
		if file := b.download("#sql-downloads button"); file != "feeder,'@<b>\n\"'=1+1,\"\"<img src=x>\",14\na,180\nb,1200\n" {
			b.t.Errorf("got %q", file)
		}
		b.runSQL("select feeder, time, value from readings where value = 7")
		b.see("#sql-plot .u-legend", formula)
		b.runSQL(`select "<img src=x>"`)
		b.see("#sql-notice", `refused column "<img src=x>" does not exist`)
		b.seeNo("#sql img, #sql-table table")
	})
	b.run("a long answer is marked as cut, and downloads whole", func(b tab) {
		b.runSQL("select n from generate_series(1, 25000) n")
		b.see("#sql-title", "The first 20,000 rows")
		b.see("#sql-cut", "only the start")
		if file := b.download("#sql-downloads button"); !strings.HasSuffix(file, "\n25000\n") || strings.Count(file, "\n") != 25001 {
			b.t.Errorf("got %d lines", strings.Count(file, "\n"))
		}
		if file := b.download("#sql-downloads button:last-child"); !strings.HasPrefix(file, "PAR1") || !strings.HasSuffix(file, "PAR1") {
			b.t.Errorf("got %.20q", file)
		}
	})
	b.run("an answer that fails midway gives no table and no file", func(b tab) {
		const padded = "select n, n / 7.0 as a, n / 13.0 as b, n / 17.0 as c, 1 / (n - (select value from latest where meter = 'last0')) from generate_series(1, 15000) n"
		s.save(b.t, steady("last", 1, 0, 1, time.Minute, -1))
		b.runSQL(padded)
		b.see("#sql-title", "15,000 rows")
		s.save(b.t, steady("last", 1, 0, 1, time.Minute, 15000))
		b.click("#sql-downloads button")
		b.see("#sql-notice", "cut short, so none of it is given. The reason: division by zero")
		b.runSQL(padded + " where n > 0")
		b.until("the table to go", func() bool { return b.count("#sql-table table") == "0" })
		b.see("#sql-notice", "cut short, so none of it is given. The reason: division by zero")
		b.seeNo("#sql-table table")
	})
	b.run("Stop gives a statement up", func(b tab) {
		b.evaluate(`addEventListener("hashchange", () => document.getElementById("sql-stop").click(), {once: true})`)
		b.enter("q", "select 1")
		b.do(chromedp.KeyEvent(kb.Enter, chromedp.KeyModifiers(chromedp.ModifierCtrl)))
		b.see("#sql-status", "Stopped")
		b.seeNo("#sql-table table, #sql-notice .notice")
	})
}
