package console_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/client"
)

// halfHourly has 20 meters of 1 kW between two minutes of the day, each a stagger later than the last. Some are dark from 10:30 to 12:30.
func halfHourly(feeder string, dark, fromMinute, toMinute int, stagger time.Duration) (points []client.Point) {
	all := steady(feeder, 20, fromMinute, toMinute, 30*time.Minute, 1)
	for i, p := range all {
		meter := i / (len(all) / 20)
		if at := time.Unix(0, p.Time).Sub(day).Minutes(); meter >= dark || at < 630 || at >= 750 {
			p.Time += int64(meter) * int64(stagger)
			points = append(points, p)
		}
	}
	return points
}

func TestBrowserShowsAMonthsExtremesAndGaps(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	const lastMonth = "&to=2025-05-06&last=30d"

	for i, c := range []struct {
		name     string
		from, to int
		stagger  time.Duration
		stops    bool
	}{
		{"all month", -30 * 1440, 1440, 0, false},
		{"out of step", -30 * 1440, 1440, 80 * time.Second, false},
		{"a few hours", 570, 811, 0, true},
		{"a few hours, out of step", 570, 811, 80 * time.Second, true},
	} {
		b.run(c.name, func(b tab) {
			some, all := fmt.Sprint("some", i, "-"), fmt.Sprint("all", i, "-")
			s.save(b.t, halfHourly(some, 5, c.from, c.to, c.stagger), halfHourly(all, 20, c.from, c.to, c.stagger))
			b.open("feeder=" + some + lastMonth)
			b.seeTotals("Lowest total 15 estimated, with gaps Mean")
			b.seeTotals("Highest total 20 with gaps Meters reporting " + map[bool]string{false: "15 to 20", true: "0 to 20"}[c.stops])
			if b.see("#caution", "15 of 20 meters were reporting, as at about 2025-05-05 10:3"); c.stops {
				b.see("#caution", "The readings stop at about 2025-05-05 13:")
			}
			b.open("feeder=" + all + lastMonth)
			b.seeTotals("Lowest total 20 with gaps Mean")
			b.see("#caution", "0 of 20 meters were reporting, as at about 2025-05-05 10:")
		})
	}
	b.run("an id's second meter", func(b tab) {
		for id, offset := range map[string]time.Duration{"same": 0, "later": time.Minute} {
			first := steady(id, 1, -30*1440, 1440, quarter, 1)
			second := slices.Clone(first)
			for i := range second {
				second[i].Feeder, second[i].Time, second[i].Value = "x", second[i].Time+int64(offset), 7
			}
			s.save(b.t, first, second)
			for _, window := range []string{lastMonth, "&to=2025-05-06&last=1h"} {
				b.open("meter=" + id + "0" + window)
				b.see("#caution", "under several feeders side by side ("+id+", x)")
			}
			b.seeNoCaution("feeder=x&meter=" + id + "0" + lastMonth)
		}
		must(b.t, s.client.DeclareIDs(b.t.Context(), client.IDsPerFeeder))
		b.visit("#readings?tz=UTC&meter=same0" + lastMonth)
		b.see("#answer-notice", "2 meters have this one")
	})
}
