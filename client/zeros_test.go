package client_test

import (
	"fmt"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// The only reading near the day is the one that ends it.
func TestFalseZerosAreEstimatedThoughAnOutageEndsWithTheWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 0, 500*oneDay)
		s.addHours("1", 0, 20, inUse)
		s.addHours("1", 20, 25, atZero)
		s.addHours("1", 40, 70, atZero)
		s.addHours("1", 70, 80, inUse)
		if got := s.dayAlone(t, c, "1", 39); got.Estimated != 1 {
			t.Errorf("the day has %s", describe(got))
		}
	})
}

func TestFalseZerosAreEstimatedOnAnUndeclaredIDsNewFeeder(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, old := range []string{"1", ""} {
			s, c := newDistrict(t, 0, 500*oneDay)
			s.addHours(old, 0, 20, inUse)
			s.addHours(old, 20, 30, atZero)
			s.addHours("2", 30, 90, atZero)
			if got := s.dayAlone(t, c, "2", 50); got.Estimated != 1 {
				t.Errorf("after feeder %q, the day has %s", old, describe(got))
			}
		}
	})
}

func TestZerosOnOneOfAnIDsFeedersAreMeasuredIfTheyAreKnownToBeTrue(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		exchanged := func(feeder string, day time.Duration) func(*district) {
			return func(s *district) {
				s.addHours("1", 0, 20, inUse)
				s.addHours("1", 20, int(day), atZero)
				s.loadExchange(client.Exchange{Feeder: feeder, Meter: "7", Channel: "c", Time: s.begins.Add(day*oneDay - time.Minute), Final: 5480})
				s.addHours("1", int(day), 30, atZero)
			}
		}
		for name, prepare := range map[string]func(*district){
			"it has never been used":             func(s *district) { s.addHours("1", 0, 30, atZero) },
			"a namesake is in use":               func(s *district) { s.addHours("1", 0, 90, inUse) },
			"a namesake has been in use":         func(s *district) { s.addHours("1", 0, 35, inUse) },
			"a namesake is used only later":      func(s *district) { s.addHours("1", 95, 99, inUse) },
			"it was exchanged on the old feeder": exchanged("1", 20),
			"that was done days after it failed": exchanged("1", 25),
			"it was exchanged as it moved":       exchanged("2", 30),
			"a namesake is read monthly": func(s *district) {
				for month := range time.Duration(4) {
					s.add("1", "7", s.begins.Add(month*29*oneDay), 5000+float64(month))
				}
			},
		} {
			s, c := newDistrict(t, 0, 500*oneDay)
			prepare(s)
			s.addHours("2", 30, 90, atZero)
			if got := s.dayAlone(t, c, "2", 50); describe(got) != "0 (0 to 0) by 1, 0 estimated" {
				t.Errorf("%s: the day has %s", name, describe(got))
			}
			must(t, s.differsOnDay(t, c, 50))
		}
	})
}

func TestAllZerosAreEstimatedIfTooManyRegistersWereUsedElsewhere(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		client.SetOutageBytes(t, 1)
		s, c := newDistrict(t, 0, 500*oneDay)
		s.addHours("1", 0, 30, inUse)
		s.addHours("2", 30, 90, atZero)
		if got := s.dayAlone(t, c, "2", 50); got.Estimated != 1 {
			t.Errorf("the day has %s", describe(got))
		}
	})
}

// A register is used, and then reads zero for good. It moves twice, at any hour, before or after that, and may be dark at the second move.
func TestFalseZerosAreNeverMeasuredWhereverTheMeterMoves(t *testing.T) {
	for seed := range 5 * *fallSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			onVirtualTime(t, func(t *testing.T) {
				s, c := newDistrict(t, seed%2+5*seed, 500*oneDay)
				feeders, fails := []string{oneOf(s, "", "1", "2"), oneOf(s, "2", "3"), oneOf(s, "1", "3")}, 24*10+s.IntN(24*20)
				first := max(fails+oneOf(s, -100, -1, 0, 1, 100)*s.IntN(5), 96)
				moves := []int{first, first + 1 + s.IntN(24*20)}
				at := func(hour int) time.Time { return s.begins.Add(time.Duration(hour) * time.Hour) }
				every, late, dark := oneOf(s, 1, 1, 6, 24), oneOf(s, 0, 30*time.Minute), oneOf(s, 0, 0, 24*12)
				for hour, stay := s.IntN(every), 0; hour < 24*80; hour += every {
					for stay < len(moves) && hour >= moves[stay] {
						stay++
					}
					if stay == len(moves) && hour < moves[1]+dark {
						continue
					}
					s.add(feeders[stay], "7", at(hour).Add(late), float64(inUse(hour)*min(max(fails-hour, 0), 1)))
				}
				s.split()
				for name, p := range increasePlans {
					p.Source, p.Bucket.Every = plan.Increases, oneOf(s, 6*time.Hour, oneDay)
					windows := [][2]time.Time{{at(0), at(24 * 80)}, {time.Unix(0, keys.MinTime), at(24 * 60)}, {time.Unix(0, keys.MinTime), time.Unix(0, keys.MaxTime)}}
					for _, hour := range []int{moves[0], moves[0] - every, moves[1], moves[1] - every, moves[1] + 24, 24 * 70} {
						windows = append(windows, [2]time.Time{at(hour / 24 * 24), at(hour/24*24 + 24)}, [2]time.Time{at(hour), at(hour + 5)})
					}
					for _, w := range windows {
						for row, got := range s.bucketsOf(t, c, p, w[0], w[1]) {
							if got.Estimated == 0 && row.start > at(fails+every).UnixNano() {
								t.Errorf("%s, with ids %v from %v: it fails at hour %d and moves among %q at %v, and feeder %q has %s at %v",
									name, s.IDs, w[0].Sub(s.begins), fails, feeders, moves, row.feeder, describe(got), time.Unix(0, row.start).Sub(s.begins))
								break
							}
						}
					}
				}
			})
		})
	}
}
