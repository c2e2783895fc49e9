package console_test

import (
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestBrowserEndsAStepByTheLocalClock(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	page := httptest.NewServer(pageAlone(t))
	t.Cleanup(page.Close)
	b := watchTab(t, chromium, func(string) {}) // the page has no node to ask
	b.do(chromedp.Navigate(page.URL))
	b.evaluate(`void Promise.all([import("/console/assets/steps.js"), import("/console/assets/clock.js")]).then(([{ judgeSteps }, { Clock }]) => {
		const shifts = [["2026-01-01T00:00Z", 3600], ["2026-03-29T01:00Z", 7200], ["2026-10-25T01:00Z", 3600]];
		const clock = new Clock("Europe/Berlin", shifts.map(([at, offset]) => ({ at: Date.parse(at) / 1000, offset })));
		window.finished = (start, hours, end, early) => {
			const time = Date.parse(start), to = Date.parse(end) - early, bucket = hours * 3600e3;
			return judgeSteps([{ time, count: 1, sum: 1, mean: 1 }], { from: time, to, now: to, clock }, bucket, bucket)[0][0].finished;
		};
	})`)
	b.until("the modules", func() bool { return b.evaluate("typeof window.finished") == "function" })
	for _, step := range []struct {
		start string
		hours int
		end   string
	}{
		{"2026-07-01T00:00+02:00", 24, "2026-07-02T00:00+02:00"},
		{"2026-03-29T00:00+01:00", 24, "2026-03-30T00:00+02:00"},
		{"2026-10-25T00:00+02:00", 24, "2026-10-26T00:00+01:00"},
		{"2026-10-19T00:00+02:00", 168, "2026-10-26T00:00+01:00"},
		{"2026-10-25T00:00+02:00", 6, "2026-10-25T06:00+01:00"},
		{"2026-10-25T02:00+02:00", 1, "2026-10-25T02:00+01:00"},
		{"2026-10-25T02:00+01:00", 1, "2026-10-25T03:00+01:00"},
		{"2026-03-29T00:00+01:00", 2, "2026-03-29T03:00+02:00"},
		{"2026-03-29T03:00+02:00", 2, "2026-03-29T04:00+02:00"},
	} {
		if got := b.evaluate("[1, 0].map((early) => finished(%q, %d, %q, early))", step.start, step.hours, step.end); got != "false,true" {
			t.Errorf("%+v is finished just before its end, and at it: %s", step, got)
		}
	}
}
