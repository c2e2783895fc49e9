package client_test

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/digest"
	"meterline/internal/points/plan"
)

var fallSeeds = flag.Uint64("fall-seeds", 12, "how many districts of faulty registers are asked for day by day")

// dayAlone returns a day of meter 7's increase on a feeder, from a window of its own.
func (s *district) dayAlone(t *testing.T, c *client.Client, feeder string, day time.Duration) digest.Load {
	p, start := increasePlans["each meter"], s.begins.Add(day*oneDay)
	p.Source, p.Bucket.Every = plan.Increases, oneDay
	return s.bucketsOf(t, c, p, start, start.Add(oneDay))[bucketOfGroup{feeder, "7", start.UnixNano()}]
}

// addHours stores an hourly register for some days.
func (s *district) addHours(feeder string, from, to int, value func(hour int) int) {
	for hour := 24 * from; hour < 24*to; hour++ {
		s.add(feeder, "7", s.begins.Add(time.Duration(hour)*time.Hour), float64(value(hour)))
	}
}

func inUse(hour int) int { return 5000 + hour }
func atZero(int) int     { return 0 }

// An hourly register reads zero for 60 days, and is then back on its course.
func TestADayAmidLongFalseZerosIsEstimated(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			seed   uint64
			feeder string
		}{"on its feeder": {0, "1"}, "after a unique id's move": {1, "2"}} {
			s, db := newDistrict(t, c.seed, 500*oneDay)
			s.addHours("1", 0, 10, inUse)
			s.addHours(c.feeder, 10, 70, atZero)
			s.addHours(c.feeder, 70, 80, inUse)
			must(t, s.differsOnDay(t, db, 3))
			for _, day := range []time.Duration{11, 15, 30, 50, 68} {
				if got := s.dayAlone(t, db, c.feeder, day); got.Estimated != 1 {
					t.Errorf("%s: day %d has %s", name, day, describe(got))
				}
			}
			must(t, db.DeclareChannel(t.Context(), client.Channel{Name: "c", Kind: client.KindRegister, Valid: client.ValueRange{Low: 1, High: 1e6}}))
			must(t, s.differsOnDay(t, db, 30))
		}
	})
}

func TestZerosFromAMetersFirstReadingAreTheSameInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for first, marked := range map[int]int{5000: 1, 1: 0} {
			s, c := newDistrict(t, 0, 500*oneDay)
			s.addHours("1", 0, 60, atZero)
			s.addHours("1", 60, 70, func(hour int) int { return first + hour - 60*24 })
			if got := s.dayAlone(t, c, "1", 20); got.Estimated != marked {
				t.Errorf("before a first reading of %d the day has %s", first, describe(got))
			}
			must(t, s.differsOnDay(t, c, 20))
		}
	})
}

// It reads too low for three days, and then zero for weeks. Only its return shows both to be false.
func TestAChainOfFaultsIsExplainedInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, zeros := range []int{6, 12, 70} {
			s, c := newDistrict(t, 0, 500*oneDay)
			s.addHours("1", 0, 16, inUse)
			s.addHours("1", 16, 19, func(hour int) int { return inUse(hour) - 2500 })
			s.addHours("1", 19, 19+zeros, atZero)
			s.addHours("1", 19+zeros, 99, inUse)
			must(t, s.differsOnDay(t, c, 17))
		}
	})
}

func TestZerosThatAreKnownToBeTrueAreMeasured(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for name, prepare := range map[string]func(*district, *client.Client){
			"it has never been used": func(s *district, _ *client.Client) { s.addHours("1", 0, 10, atZero) },
			"it was exchanged": func(s *district, _ *client.Client) {
				s.addHours("1", 0, 10, inUse)
				s.loadExchange(client.Exchange{Feeder: "1", Meter: "7", Channel: "c", Time: s.begins.Add(10*oneDay - time.Minute), Final: 5240})
			},
			"it runs both ways": func(s *district, c *client.Client) {
				s.addHours("1", 0, 10, func(hour int) int { return 240 - hour })
				must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "c", Kind: client.KindNet}))
			},
		} {
			s, c := newDistrict(t, 0, 500*oneDay)
			prepare(s, c)
			s.addHours("1", 10, 70, atZero)
			if got := s.dayAlone(t, c, "1", 50); describe(got) != "0 (0 to 0) by 1, 0 estimated" {
				t.Errorf("%s: the day has %s", name, describe(got))
			}
			must(t, s.differsOnDay(t, c, 50))
		}
	})
}

// A daily register is replaced, and the new one is not used for five days. Only then is it plain that its zeros were true.
func TestAFallIsExplainedByTheSameReadingsInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 0, 500*oneDay)
		for day := range 40 {
			value := 5000 + day
			if day > 20 {
				value = max(day-25, 0)
			}
			s.add("1", "7", s.begins.Add(time.Duration(day)*oneDay), float64(value))
		}
		for day := range time.Duration(39) {
			must(t, s.differsOnDay(t, c, day))
		}
	})
}

// addFaulty has 60 days of a register that is replaced, rolls over, and reads zero or wrongly for days. It may move.
// With atFaults it does so whenever a fault begins or ends.
func (s *district) addFaulty(meter string, atFaults bool) {
	perDay := oneOf(s, 1, 4, 24)
	value, rate, bursts := math.Round(s.Float64()*90_000), oneOf(s, 0.5, 10, 200)/float64(perDay), oneOf(s, 1, 8)
	feeder, moves, faults, falseFor, off := 1, s.IntN(2), 1+s.IntN(4), 0, 0.0
	for k := range 60 * perDay {
		if s.IntN(bursts) == 0 {
			value = math.Mod(value+2*rate*float64(bursts)*s.Float64(), 1e5)
		}
		faulty := s.IntN(60*perDay) < faults
		if atFaults && (faulty || falseFor == 0 && k > 0) {
			feeder++
		}
		if faulty {
			switch s.IntN(5) {
			case 0:
				value = 0
			case 1:
				value *= s.Float64()
			case 2:
				falseFor, off = 1+s.IntN(15*perDay), math.Inf(-1)
			default:
				falseFor, off = 1+s.IntN(5*perDay), (s.Float64()-0.5)*value
			}
		}
		if falseFor--; falseFor < 0 {
			off = 0
		}
		if s.IntN(30*perDay) == 0 && s.IDs == client.IDsUnique {
			feeder += moves
		}
		s.add(fmt.Sprint(feeder), meter, s.begins.Add(oneDay*time.Duration(k)/time.Duration(perDay)), math.Round(100*max(value+off, 0))/100)
	}
}

// Guesses may differ.
func TestAFaultyRegistersDayThatIsMeasuredInOneWindowIsTheSameInAll(t *testing.T) {
	compareFaultyDays(t, false)
}

func TestAFallAtAChangeOfFeederIsTheSameInEveryWindow(t *testing.T) { compareFaultyDays(t, true) }

func compareFaultyDays(t *testing.T, movesAtFaults bool) {
	for seed := range *fallSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			onVirtualTime(t, func(t *testing.T) {
				if movesAtFaults {
					seed = 5*seed + 1 // those have unique ids
				}
				s, c := newDistrict(t, seed, 500*oneDay)
				for _, meter := range []string{"6", "7", "8", "9"} {
					s.addFaulty(meter, movesAtFaults)
				}
				s.split()
				p := increasePlans[oneOf(s, "each meter", "meters")]
				p.Source, p.Bucket.Every = plan.Increases, oneDay
				long := s.bucketsOf(t, c, p, s.begins, s.begins.Add(60*oneDay))
				for day := range time.Duration(60) {
					for row, got := range s.bucketsOf(t, c, p, s.begins.Add(day*oneDay), s.begins.Add((day+1)*oneDay)) {
						if want, has := long[row]; (got.Estimated == 0 || has && want.Estimated == 0) && describe(got) != describe(want) {
							t.Errorf("meter %s has %s on day %d alone, and %s among all", row.meter, describe(got), day, describe(want))
						}
					}
				}
			})
		})
	}
}
