package client_test

import (
	"testing"
	"time"
)

func TestARegistersCopyThatIsOffIsEstimatedOnBothFeeders(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		uneven := func(hour int) int { return 5000 + 3*hour + hour*hour%5/2 }
		for name, c := range map[string]struct {
			own, other func(int) int
			from, to   int
			marked     int
		}{
			"a copy":               {uneven, func(hour int) int { return uneven(hour) + 4000 }, 0, 40, 1},
			"a copy that is near":  {uneven, func(hour int) int { return uneven(hour) + 7 }, 0, 40, 1},
			"a copy for some days": {uneven, func(hour int) int { return uneven(hour) + 4000 }, 19, 22, 1},
			"a namesake":           {uneven, func(hour int) int { return 9000 + 3*hour + hour*hour%7/2 }, 0, 40, 0},
			"two steady loads":     {inUse, func(hour int) int { return inUse(hour) + 4000 }, 0, 40, 0},
		} {
			s, db := newDistrict(t, 0, 500*oneDay)
			s.addHours("1", 0, 40, c.own)
			s.addHours("2", c.from, c.to, c.other)
			for _, feeder := range []string{"1", "2"} {
				if got := s.dayAlone(t, db, feeder, 20); got.Estimated != c.marked || got.Sum < 24 {
					t.Errorf("%s: feeder %s has %s", name, feeder, describe(got))
				}
			}
			for day := range time.Duration(8) {
				must(t, s.differsOnDay(t, db, 16+day))
			}
		}
	})
}
