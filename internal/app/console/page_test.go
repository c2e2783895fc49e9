package console_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"meterline/client"
)

func TestBrowserNamesWhatItShows(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	s.save(t, steady("a", 20, 570, 630, time.Minute, 2), steady("a", 15, 630, 750, time.Minute, 2), steady("a", 20, 750, 811, time.Minute, 2))

	b.run("figures that are means of steps", func(b tab) {
		b.open("feeder=a&to=2025-05-06&last=30d")
		b.see("#figures", "Latest total, 1-hour mean 35 stale Lowest total, 1-minute mean 30 estimated, with gaps Mean total, finished steps 33.333 estimated, with gaps Highest total, 1-minute mean 40 with gaps")
	})
	b.run("a preset takes what was typed", func(b tab) {
		b.open("meter=a0&from=2025-05-05&to=2025-05-06")
		b.enter("subject", "a1")
		b.enter("tz", "Asia/Tokyo")
		b.click("#presets button:last-child")
		b.see("#subject", "Meter a1")
		b.see("#window", "Asia/Tokyo")
		b.see("#presets [aria-pressed=true]", "90d")
	})
	b.run("a total that overflows", func(b tab) {
		s.save(b.t, steady("vast", 2, 30, 60, time.Minute, 1.7e308))
		b.look("feeder=vast", "00:00", "12:00")
		b.see("#figures", "Highest total")
		if figures := b.text("#figures"); strings.Contains(figures, "NaN") || strings.Contains(figures, "Inf") {
			b.t.Fatal(figures)
		}
		b.see("#caution", "too large to add up")
	})
	b.run("NaN can be downloaded", func(b tab) {
		s.save(b.t, steady("nan", 1, 0, 3, time.Minute, math.NaN()))
		b.look("feeder=nan", "00:00", "12:00")
		b.see("#stamp", "all NaN")
		if file := b.download("#downloads a[download$='kw.csv']"); strings.Count(file, ",NaN") != 3 {
			b.t.Errorf("got %q", file)
		}
	})
	b.run("a deleted meter leaves no trace", func(b tab) {
		s.save(b.t, steady("gone", 1, 0, 3, time.Minute, 1))
		b.look("meter=gone0", "00:00", "12:00")
		b.see("#figures", "Readings 3")
		must(b.t, s.client.Delete(b.t.Context(), client.Query{Meters: []string{"gone0"}}))
		b.enter("subject", "gone0"+kb.Enter)
		b.see("#stamp", "has no meter gone0")
		if left := b.text("#related, #measures"); left != "" {
			b.t.Error(left)
		}
	})
	b.run("the outage page has its own title", func(b tab) {
		b.visit("#outage?tz=UTC")
		b.see("#silent-title", "Find the meters")
		if title := b.evaluate("document.title"); title != "Outage · Meterline" {
			b.t.Error(title)
		}
	})
	b.run("the cluster page fits a phone", func(b tab) {
		b.do(chromedp.EmulateViewport(390, 800))
		b.visit("#cluster?feeder=a")
		b.see("#range", "leading")
		if b.evaluate("document.documentElement.scrollWidth <= 390") != "true" {
			b.t.Errorf("too wide: %s", b.evaluate(`[...document.querySelectorAll("body *:not(svg *)")].filter((e) => e.getBoundingClientRect().right > 390).map((e) => e.id || e.tagName)`))
		}
	})
}
