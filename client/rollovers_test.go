package client_test

import (
	"math"
	"testing"

	"meterline/client"
	"meterline/internal/points/plan"
)

// Net registers go from feeder 2 to 4, roll over there, come back, and go to feeder 1 on day 21.
func TestASwitchAfterARolloverElsewhereHasTheSameMarkInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 0, 500*oneDay)
		must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "c", Kind: client.KindNet, Top: 1000, MaxRate: 25}))
		value := func(hour int) int { return int(math.Mod(880+float64(hour)/2, 1000)) - 3*(hour%2) }
		for feeder, stays := range map[string][][2]int{"2": {{0, 4}, {16, 21}}, "4": {{4, 16}}} {
			for _, days := range stays {
				s.addHours(feeder, days[0], days[1], func(hour int) int { return (value(hour+1) + 1000) % 1000 })
			}
		}
		s.addHours("1", 21, 26, func(hour int) int { return value(hour + 1) })
		p := increasePlans["meters"]
		p.Source, p.Bucket.Every = plan.Increases, oneDay
		long := s.bucketsOf(t, c, p, s.begins, s.begins.Add(26*oneDay))
		for row, got := range s.bucketsOf(t, c, p, s.begins.Add(20*oneDay), s.begins.Add(22*oneDay)) {
			if describe(got) != describe(long[row]) || got.Estimated != 0 {
				t.Errorf("a day has %s alone, and %s among all", describe(got), describe(long[row]))
			}
		}
	})
}
