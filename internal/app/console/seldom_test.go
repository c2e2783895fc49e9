package console_test

import (
	"strings"
	"testing"
	"time"

	"meterline/client"
)

// monthly has a register's readings at the start of some months of 2025.
func monthly(feeder, meter string, months ...time.Month) (points []client.Point) {
	for _, month := range months {
		points = append(points, client.Point{Feeder: feeder, Meter: meter, Channel: "kwh", Time: time.Date(2025, month, 1, 0, 0, 0, 0, time.UTC).UnixNano(), Value: 300 * float64(month)})
	}
	return points
}

func TestBrowserJudgesAMonthlyRegisterByItsOwnPace(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	s.save(t, monthly("slow", "sound", 1, 2, 3, 4, 5, 6, 7, 8), monthly("slow", "moved", 1, 2), monthly("new", "moved", 3, 4, 5, 6, 7, 8),
		monthly("late", "lapsed", 1, 2, 3, 7, 8), monthly("late", "ended", 1, 2, 3),
		monthly("mixed", "among", 3, 4, 5, 6), registers("mixed", "lit", 3, 0, 72), registers("mixed", "dark", 1, 0, 30))
	cautions := func(view string) string {
		b.visit("#readings?tz=UTC")
		b.see("#welcome", "Look up")
		b.visit("#readings?tz=UTC&" + view)
		b.until("the figures of "+view, func() bool { return b.text("#figures") != "" && b.count("#figures.busy") == "0" })
		return b.text("#caution")
	}
	const spring, summer = "&from=2025-03-15&to=2025-04-15", "&from=2025-02-15&to=2025-07-15"

	for _, view := range []string{
		"meter=sound" + spring, "meter=sound&measure=days" + spring, "meter=sound&measure=days&from=2025-01-10&to=2025-01-20",
		"feeder=slow&measure=days" + summer, "feeder=mixed&measure=days&from=2025-05-05&to=2025-05-06",
	} {
		if said := cautions(view); said != "" || strings.Contains(b.text("#figures"), "with gaps") || strings.Contains(b.text("#figures"), "stale") {
			t.Errorf("%s: %s: %s", view, said, b.text("#figures"))
		}
	}
	for view, want := range map[string]string{
		"meter=lapsed" + summer:                                   "1 missed readings, the first after about 2025-03-01 00:00:00.",
		"meter=ended" + summer:                                    "The readings stop at about 2025-03-01 00:00:00.",
		"feeder=late&measure=days" + summer:                       "2 missed readings",
		"feeder=mixed&measure=days&from=2025-05-05&to=2025-05-08": "At times 3 of 4 meters were reporting",
	} {
		if said := cautions(view); !strings.Contains(said, want) {
			t.Errorf("%s: %s", view, said)
		}
	}
	b.visit("#outage?tz=UTC&feeder=slow&to=2025-06-20")
	b.see("#silent-notice", "report only every 31 days")
}
