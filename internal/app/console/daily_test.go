package console_test

import (
	"strings"
	"testing"
	"time"

	"meterline/client"
)

// registers grow by 1 kWh an hour, and are read each hour from one of the day's to another.
func registers(feeder, prefix string, meters, firstHour, lastHour int) []client.Point {
	points := steady(prefix, meters, 60*firstHour, 60*lastHour+1, time.Hour, 0)
	for i := range points {
		p := &points[i]
		p.Feeder, p.Channel, p.Value = feeder, "kwh", 5000+time.Unix(0, p.Time).Sub(day).Hours()
	}
	return points
}

func TestBrowserSaysWhatADaysEnergyLacks(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	b.evaluate(`void (uPlot = new Proxy(uPlot, {construct: (plot, given) => (window.plot = new plot(...given))}))`)
	s.save(t, registers("a", "lit", 15, 0, 72), registers("a", "dark", 5, 0, 30), registers("b", "b", 1, 22, 50), registers("c", "c", 1, 0, 72), registers("c", "late", 1, 0, 46))
	const days = "#readings?tz=UTC&measure=days&"
	const threeDays = days + "from=2025-05-05&to=2025-05-08&"

	b.run("meters that stop", func(b tab) {
		b.visit(threeDays + "feeder=a")
		b.see("#caution", "At times 15 of 20 meters were reporting")
		b.see("#figures", "Energy 1,230 with gaps Mean day 410 with gaps Highest day 480 Days")
		b.evaluate(`document.getElementById("values").open = true`)
		b.see("#value-table", "480 the day 20 0 2025-05-06 00:00:00 390 the day, with gaps 20 0")
		// This one's last reading holds until the next day.
		b.visit(threeDays + "feeder=c")
		b.see("#value-table", "48 the day 2 0 2025-05-06 00:00:00 46 the day, with gaps")
	})
	b.run("the first and last days of the readings", func(b tab) {
		b.visit(threeDays + "feeder=b")
		b.see("#figures", "Mean day 24 Highest day 24")
		b.see("#caution", "The readings stop at about 2025-05-07 02:00")
	})
	b.run("a sound meter of the feeder", func(b tab) {
		b.visit(threeDays + "feeder=a")
		b.see("#related", "lit0")
		b.click("#related a[href*='=lit0']")
		b.see("#figures", "Energy 72 Mean day 24 Highest day 24 Days estimated 0 of 3")
		if said := b.text("#caution, #resolution"); strings.TrimSpace(said) != "growth of the register in a day" {
			b.t.Error(said)
		}
	})
	b.run("a register that is read each month", func(b tab) {
		for month := range 6 {
			at := time.Date(2025, time.Month(1+month), 1, 0, 0, 0, 0, time.UTC)
			s.save(b.t, []client.Point{{Feeder: "m", Meter: "monthly", Channel: "kwh", Time: at.UnixNano(), Value: float64(300 * month)}})
		}
		b.visit(days + "meter=monthly&from=2025-03-15&to=2025-04-15")
		b.see("#figures", "Energy 304.516 estimated") // 17 of March's 31 days, and 14 of April's 30
	})
	b.run("the bar under the pointer", func(b tab) {
		b.visit(days + "meter=lit0&from=2025-05-05T20:00&to=2025-05-06T20:00")
		b.see("#figures", "Energy 24 Days")
		b.evaluate(`plot.setCursor({left: plot.valToPos(Date.parse("2025-05-06T02:30Z"), "x"), top: 50})`)
		b.see(".tooltip", "2025-05-06 00:00:00 Energy 20")
	})
}
