package console_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"meterline/client"
)

func TestBrowserListsSilentMeters(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	noon := time.Date(2025, 7, 1, 12, 0, 0, 0, time.UTC)
	reading := func(feeder, meter, channel string, ago time.Duration) client.Point {
		return client.Point{Feeder: feeder, Meter: meter, Channel: channel, Time: noon.Add(-ago).UnixNano(), Value: 1}
	}
	must(t, s.client.Write(t.Context(), []client.Point{
		reading("1", "lit", "kw", time.Minute), reading("1", "lit", "retired", 99*time.Hour),
		reading("2", "<b>{dark,1}", "kw", 20*time.Minute), reading("2", "<b>{dark,1}", "kw", -time.Hour),
		reading("1", "meter", "kw", 181*24*time.Hour),
		reading("1", "moved", "kw", time.Hour), reading("9", "moved", "kw", time.Minute),
	}))
	b := s.openConsole(t, chromium)
	b.visit("#outage")
	b.see("#silent-title", "Find the meters")
	b.enter("feeder", "1..2")
	b.enter("to", "2025-07-01 08:00"+kb.Enter)
	b.see("#silent-title", "2 silent meters")
	b.see("#silent-table tbody", "<b>{dark,1} 2 2025-07-01 07:40:00 20 minutes meter 1 2025-01-01 07:00:00 181 days")
	b.see("#silent-figures", "Silent 2 Reporting 1 Moved to other feeders 1")

	b.enter("last", "soon"+kb.Enter)
	b.see("#silent-notice", `last: "soon" is not a length`)
	b.seeNo("#silent-table tr")

	for _, stop := range s.stops[2:] {
		stop()
	}
	b.enter("last", "5m"+kb.Enter)
	b.see("#silent-title", "Partial answer")
	b.seeNo("#silent-download a")
}
