package console_test

import (
	"testing"
	"time"

	"meterline/client"
)

// switched has four meters that report for two days. Two of them are on another feeder, beside its own one, for one hour in three.
// That is more often than a wide window is looked into. One meter misses its readings from a time of the second day until another.
func switched(feeder string, dark byte, from, to time.Duration) (points []client.Point) {
	for _, p := range steady(feeder, 4, -1440, 1440, 5*time.Minute, 1) {
		at, meter := time.Unix(0, p.Time).UTC(), p.Meter[len(feeder)]-'0'
		if meter < 2 && at.Hour()%3 == 1 {
			p.Feeder += "-spare"
		}
		if meter != dark || at.Before(day.Add(from)) || !at.Before(day.Add(to)) {
			points = append(points, p)
		}
	}
	return append(points, steady(feeder+"-spare", 1, -1440, 1440, 5*time.Minute, 1)...)
}

func TestBrowserFollowsMetersThatAreSwitchedAwayAndBack(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	const near, wide = "&from=2025-05-05T12:00&to=2025-05-05T15:00", "&to=2025-05-06&last=90d"
	const leave, back = 13 * time.Hour, 14 * time.Hour

	s.save(t, switched("a", 0, 0, 0))
	b.run("an id that may be two meters is not followed", func(b tab) {
		namesake := steady("z", 1, -1440, 1440, 5*time.Minute, 1)
		for i := range namesake {
			namesake[i].Feeder, namesake[i].Time = "z-other", namesake[i].Time+int64(time.Minute)
		}
		s.save(b.t, switched("z", 0, 0, 0), namesake)
		b.open("feeder=z" + near)
		b.see("#caution", "3 of 4 meters")
	})
	b.run("undeclared ids that take turns are followed", func(b tab) {
		b.seeNoCaution("feeder=a" + near)
		b.seeNoCaution("feeder=a" + wide)
		b.seeNoCaution("meter=a1" + wide)
		s.save(b.t, switched("y", 3, leave+quarter, back-quarter))
		b.open("feeder=y" + wide)
		b.see("#caution", "3 of 4 meters were reporting, as at about 2025-05-05 13:")
	})
	b.run("ids per feeder are not followed", func(b tab) {
		s.stand(b.t, "GET /v1/declarations", 200, `{"ids":"per-feeder"}`)
		b.open("feeder=a" + near)
		b.see("#caution", "2 of 4 meters")
	})

	must(t, s.client.DeclareIDs(t.Context(), client.IDsUnique))
	b.run("no reading was missed", func(b tab) {
		for _, window := range []string{near, wide, "&from=2025-05-05T13:30&to=2025-05-05T16:30"} {
			b.seeNoCaution("feeder=a" + window)
		}
		b.seeNoCaution("feeder=a-spare" + wide)
	})
	for feeder, c := range map[string]struct {
		name     string
		dark     byte
		from, to time.Duration
	}{
		"b": {"one that stays is dark meanwhile", 3, leave + quarter, back - quarter},
		"c": {"one is dark on its way out", 0, leave, back - quarter},
		"d": {"one is dark on its way back", 0, leave + quarter, back},
		"e": {"one is dark instead of away", 0, leave, back},
	} {
		b.run(c.name, func(b tab) {
			s.save(b.t, switched(feeder, c.dark, c.from, c.to))
			for _, window := range []string{near, wide} {
				b.open("feeder=" + feeder + window)
				b.see("#caution", "3 of 4 meters were reporting, as at about 2025-05-05 13:")
			}
		})
	}
	b.run("one is dark after it has left for good", func(b tab) {
		s.save(b.t, switched("f", 0, 23*time.Hour+quarter, 24*time.Hour))
		b.seeNoCaution("feeder=f-spare&from=2025-05-05T18:00&to=2025-05-06")
		b.open("feeder=f" + wide)
		b.see("#caution", "3 of 4 meters were reporting, as at about 2025-05-05 23:")
	})
}

// cameBackAndLeft has a meter that goes away and back, moves for good, and dies there. Another then goes away and back, while a third may be dark.
func cameBackAndLeft(feeder string, dark bool) (points []client.Point) {
	for _, p := range steady(feeder, 4, 0, 240, time.Minute, 1) {
		at, meter := time.Unix(0, p.Time).Sub(day).Minutes(), p.Meter[len(feeder)]-'0'
		if meter == 0 && (20 < at && at < 40 || at > 100) || meter == 1 && 190 < at && at < 210 {
			p.Feeder += "-spare"
		}
		if (meter != 0 || at < 170) && (meter != 2 || !dark || at < 195 || at > 205) {
			points = append(points, p)
		}
	}
	return points
}

func TestBrowserExpectsNoMeterThatCameBackAndThenLeft(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	s := startSecured(t)
	b := s.openConsole(t, chromium)
	s.save(t, cameBackAndLeft("a", false), cameBackAndLeft("b", true))
	look := func(b tab) {
		for _, window := range []string{"&from=2025-05-05T00:00&to=2025-05-05T04:00", "&from=2025-05-05T03:00&to=2025-05-05T04:00", "&to=2025-05-05T04:00&last=30d"} {
			b.seeNoCaution("feeder=a" + window)
			b.open("feeder=b" + window)
			b.see("#caution", "At times 2 of 3 meters were reporting, as at about 2025-05-05 03:1")
		}
	}
	b.run("undeclared ids", look)
	must(t, s.client.DeclareIDs(t.Context(), client.IDsUnique))
	b.run("unique ids", look)
}
