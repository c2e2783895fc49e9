package client_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

var windowSeeds = flag.Uint64("window-seeds", 12, "how many districts the tests of short windows make, each for 60 windows")

// district is a few meters' histories, which begin at a whole day and may go on past the present.
type district struct {
	*rand.Rand
	*fake
	begins time.Time
	// times are those of all its readings.
	times []time.Time
}

func newDistrict(t *testing.T, seed uint64, past time.Duration) (*district, *client.Client) {
	f, c := startWithIDs(t, []client.IDs{client.IDsUndeclared, client.IDsUnique, client.IDsUndeclared, client.IDsPerFeeder, client.IDsUndeclared}[seed%5])
	s := &district{Rand: rand.New(rand.NewPCG(seed, 1)), fake: f, begins: time.Now().Add(-past).Truncate(oneDay)}
	f.Shape(1+s.IntN(300), 1<<(10+s.IntN(8)))
	return s, c
}

func oneOf[T any](s *district, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *district) add(feeder, meter string, at time.Time, value float64) {
	s.Load(keys.Series{Feeder: feeder, Meter: meter, Channel: "c"}, []int64{at.UnixNano()}, []float64{value})
	s.times = append(s.times, at)
}

// addWanderer is a load that keeps changing feeder, may lack one, misses readings, and goes dark for hours or days.
func (s *district) addWanderer(meter string) {
	step := oneOf(s, 10*time.Second, time.Minute, 5*time.Minute, 15*time.Minute, time.Hour, 6*time.Hour, oneDay)
	feeders := []string{"1", "2", "3", oneOf(s, "4", "")}
	at, feeder, stay, steady := s.begins, "1", oneOf(s, 1, 2, 4, 30, 200), s.IntN(2)
	for range 400 {
		if at = at.Add(step * time.Duration(1+steady*s.IntN(2)*s.IntN(4))); s.IntN(40) == 0 {
			at = at.Add(time.Duration(1+s.IntN(12)*s.IntN(24)) * time.Hour)
		}
		if at.Sub(s.begins) > 40*oneDay {
			return
		}
		if s.IntN(stay) == 0 {
			feeder = oneOf(s, feeders...)
		}
		s.add(feeder, meter, at, 5+s.Float64())
	}
}

// addNamesake is a steady load on one feeder, for some of the time.
func (s *district) addNamesake(meter string) {
	step, at := oneOf(s, 15*time.Minute, time.Hour, oneDay), s.begins.Add(time.Duration(s.Int64N(int64(10*oneDay))))
	for i := range 300 {
		if step*time.Duration(i) < 30*oneDay && s.IntN(30) > 0 {
			s.add("5", meter, at.Add(step*time.Duration(i)), 9+s.Float64())
		}
	}
}

// addRegister is read at any pace from hourly to monthly, misses readings, goes dark for days or weeks, and may move.
func (s *district) addRegister(meter string) {
	step := oneOf(s, time.Hour, 6*time.Hour, 12*time.Hour, oneDay, oneDay, 3*oneDay, 7*oneDay, 30*oneDay)
	at, feeder, value, rate := s.begins.Add(time.Duration(s.Int64N(int64(30*oneDay)))), 1+s.IntN(3), 5000.0, 1.0
	moves, varies := s.IntN(2), float64(s.IntN(2))
	for end := s.begins.Add(time.Duration(120+s.IntN(120)) * oneDay); at.Before(end); {
		s.add(fmt.Sprint(feeder), meter, at, value)
		gap := step * time.Duration(1+s.IntN(3)*(s.IntN(8)/7))
		if s.Int64N(int64(25*oneDay)) < int64(min(step, 3*oneDay)) {
			gap, feeder = gap+time.Duration(s.IntN(2)*s.IntN(30*24))*time.Hour, feeder+moves*s.IntN(2)
		}
		at, value, rate = at.Add(gap), value+rate*gap.Hours(), 1+varies*float64(s.IntN(4))/4
	}
}

// addUneven is a register that idles or stands still between rare loads, and may show only whole units.
// It goes from one of some feeders to another, and may come back.
func (s *district) addUneven(meter string, feeders ...string) {
	step := oneOf(s, 15*time.Minute, time.Hour, time.Hour, 6*time.Hour, oneDay, oneDay, 3*oneDay, 30*oneDay)
	idle, unit, between := oneOf(s, 0, 0, 0.01, 0.2), oneOf(s, 0.001, 1), max(oneOf(s, oneDay, 3*oneDay, 10*oneDay), 4*step)
	happens := func(every time.Duration) bool { return s.Int64N(int64(every)) < int64(step) }
	at, feeder, value, load, left := s.begins, feeders[0], oneOf(s, 50.0, 5000), 0.0, 0
	for end := s.begins.Add(min(max(60*oneDay, 30*step), 400*oneDay)); at.Before(end); {
		s.add(feeder, meter, at, math.Floor(value/unit)*unit)
		gap := step
		if happens(max(15*oneDay, 5*step)) {
			gap += time.Duration(s.IntN(1+s.IntN(12*24))) * time.Hour
		}
		if happens(max(8*oneDay, 4*step)) {
			feeder = oneOf(s, feeders...)
		}
		if left--; happens(between) {
			load, left = oneOf(s, 1.0, 5, 30)*(0.1+s.Float64()), 1+s.IntN(3)
		}
		if at, value = at.Add(gap), value+idle*gap.Hours(); left > 0 {
			value += load * step.Hours()
		}
	}
}

func (s *district) split() {
	for history, n := s.Rows(), s.IntN(3); n > 0; n-- {
		inside := oneOf(s, history...)
		s.Split(keys.Key{Series: inside.Key(), Time: inside.Time})
	}
}

type bucketOfGroup struct {
	feeder, meter string
	start         int64
}

func (s *district) bucketsOf(t *testing.T, c *client.Client, p plan.Plan, from, to time.Time) map[bucketOfGroup]digest.Load {
	t.Helper()
	p.Select.From, p.Select.To = from.UnixNano(), to.UnixNano()
	all, answer := map[bucketOfGroup]digest.Load{}, c.Run(t.Context(), &p)
	for answer.Next() {
		d := answer.Digested()
		for _, load := range d.Loads {
			row := bucketOfGroup{d.Feeder, d.Meter, load.Start}
			if len(p.Select.Meters) > 0 && s.IDs != client.IDsPerFeeder {
				row.feeder = "" // a row has all of them
			}
			all[row] = load
		}
	}
	must(t, answer.Err())
	return all
}

func describe(l digest.Load) string {
	return fmt.Sprintf("%.5g (%.5g to %.5g) by %d, %d estimated", l.Sum, l.Min, l.Max, l.Count, l.Estimated)
}

// compareWindows holds ten short windows of each plan to a long one. It leaves out the bucket of the present, which time changes.
func (s *district) compareWindows(t *testing.T, c *client.Client, source plan.Source, every time.Duration) {
	for _, name := range slices.Sorted(maps.Keys(increasePlans)) {
		p := increasePlans[name]
		p.Source, p.Bucket.Every = source, every
		startOf := func(at time.Time) time.Time { return at.Add(-time.Duration(at.UnixNano()) % every) }
		long := s.bucketsOf(t, c, p, startOf(s.begins.Add(-60*oneDay)), startOf(s.begins.Add(600*oneDay)))
		for range 10 {
			from := startOf(oneOf(s, s.times...).Add(time.Duration(s.IntN(2)*(s.IntN(12)-3)) * every))
			to := from.Add(every * time.Duration(oneOf(s, 1, 1, 2, 6, 24)))
			short, both := s.bucketsOf(t, c, p, from, to), maps.Clone(long)
			maps.Copy(both, short)
			for row := range both {
				got, has := short[row]
				want, wanted := long[row]
				near := func(a, b float64) bool { return math.Abs(a-b) < 1e-6 || math.IsNaN(a) && math.IsNaN(b) }
				same := has == wanted && got.Count == want.Count && got.Estimated == want.Estimated && near(got.Sum, want.Sum) && near(got.Min, want.Min) && near(got.Max, want.Max)
				if start := time.Unix(0, row.start); !same && !start.Before(from) && start.Before(to) && time.Since(start).Abs() > every+time.Minute {
					t.Errorf("%s, from %v to %v: feeder %q and meter %q at %v have %s, and %s in a long window",
						name, from.Sub(s.begins), to.Sub(s.begins), row.feeder, row.meter, start.Sub(s.begins), describe(got), describe(want))
					break
				}
			}
		}
	}
}

func eachDistrict(t *testing.T, past []time.Duration, test func(*testing.T, *district, *client.Client)) {
	for seed := range *windowSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			onVirtualTime(t, func(t *testing.T) {
				s, c := newDistrict(t, seed, past[seed/5%uint64(len(past))])
				test(t, s, c)
			})
		})
	}
}

func TestEachShortWindowHasTheLoadsOfALongOne(t *testing.T) {
	eachDistrict(t, []time.Duration{100 * oneDay, 6 * oneDay}, func(t *testing.T, s *district, c *client.Client) {
		s.addWanderer("7")
		s.addWanderer("8")
		s.addNamesake("8")
		s.split()
		s.compareWindows(t, c, plan.Loads, oneOf(s, 10*time.Minute, time.Hour, time.Hour, 6*time.Hour))
	})
}

func TestEachShortWindowHasTheIncreasesOfALongOne(t *testing.T) {
	eachDistrict(t, []time.Duration{500 * oneDay, 100 * oneDay}, func(t *testing.T, s *district, c *client.Client) {
		for _, meter := range []string{"7", "8", "9"} {
			s.addRegister(meter)
		}
		s.split()
		s.compareWindows(t, c, plan.Increases, oneOf(s, 6*time.Hour, oneDay, oneDay, 10*oneDay))
	})
}

// One meter stays, one wanders, and one lacks its feeder for days at a time.
func TestEachShortWindowHasTheIncreasesOfALongOneForIdleAndWanderingMeters(t *testing.T) {
	eachDistrict(t, []time.Duration{500 * oneDay}, func(t *testing.T, s *district, c *client.Client) {
		if s.IntN(3) == 0 {
			must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "c", Kind: oneOf(s, client.KindRegister, client.KindNet)}))
		}
		s.addUneven("7", "1")
		s.addUneven("8", "1", "2", "3")
		s.addUneven("9", "1", "2", "")
		s.split()
		s.compareWindows(t, c, plan.Increases, oneOf(s, 6*time.Hour, oneDay, oneDay, 10*oneDay))
	})
}

func TestAMonthlyRegistersMonthIsTheSameInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 0, 500*oneDay)
		for month := range 6 {
			s.add("1", "7", s.begins.Add(time.Duration(30*month+23)*oneDay), float64(1000+300*month))
		}
		for name, p := range increasePlans {
			p.Source, p.Bucket.Every = plan.Increases, oneDay
			used := 0.0
			for _, day := range s.bucketsOf(t, c, p, s.begins.Add(59*oneDay), s.begins.Add(90*oneDay)) {
				used += day.Sum
			}
			if math.Abs(used-310) > 1e-6 {
				t.Errorf("%s: 31 days have %v", name, used)
			}
		}
	})
}

// differsOnDay returns the symptom if a day of each meter's increase is not as it is in a long window.
func (s *district) differsOnDay(t *testing.T, c *client.Client, day time.Duration) error {
	p, start := increasePlans["each meter"], s.begins.Add(day*oneDay)
	p.Source, p.Bucket.Every = plan.Increases, oneDay
	short := s.bucketsOf(t, c, p, start, start.Add(oneDay))
	for row, want := range s.bucketsOf(t, c, p, s.begins, s.begins.Add(100*oneDay)) {
		if row.start == start.UnixNano() && describe(short[row]) != describe(want) {
			return fmt.Errorf("feeder %s has %s alone, and %s among all", row.feeder, describe(short[row]), describe(want))
		}
	}
	return nil
}

// A daily register uses twenty times as much on every tenth day.
func TestASteepRiseHasTheSamePrecedentsInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 0, 500*oneDay)
		for day := range 60 {
			s.add("1", "7", s.begins.Add(time.Duration(day)*oneDay), float64(5000+day+19*(day/10)))
		}
		must(t, s.differsOnDay(t, c, 25))
		must(t, s.differsOnDay(t, c, 29))
	})
}

// It is dark for a month, and then reports for three days on another feeder before it comes back.
func TestABriefStayLeavesItsOldFeederTheSameRowsInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 0, 500*oneDay)
		for hour := range 50 * 24 {
			if day := hour / 24; day < 10 || day >= 40 {
				s.add(map[bool]string{false: "1", true: "2"}[40 <= day && day < 43], "7", s.begins.Add(time.Duration(hour)*time.Hour), float64(5000+hour))
			}
		}
		must(t, s.differsOnDay(t, c, 30))
		must(t, s.differsOnDay(t, c, 41))
	})
}

func TestAnExchangeCountsInAStepThatReachesFarOutsideTheWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newRandomFleet(t, 1)
		f.fileSwapped("3", 0, 30)
		f.fileSwapped("3", 400, 430)
		f.declareSwap("3", swap.Final)
		for i, q := range swapHours("3") {
			q.From, q.To = q.From.Add(7*oneDay), q.To.Add(7*oneDay)
			if rows := totalRows(t, f.client, q); len(rows) != 1 || math.Abs(rows[0].Sum-12*(1430-swap.Initial)/(400-36.5)) > 1e-6 {
				t.Errorf("query %d gives %+v", i, rows)
			}
		}
	})
}

// The register may have been dark from day 10 to day 50, and is asked for in between.
func TestAnIncreaseIsNotWholeWhileAnEndOfAStepIsRestored(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		early, late := stay{"1", 0, 10, 0}, stay{"1", 50, 60, 0}
		for name, c := range map[string]struct {
			stored, held stay
			whole        bool
		}{
			"the reading before":           {late, early, false},
			"the reading after":            {early, late, false},
			"one just after its end":       {stay{"1", 33, 40, 0}, early, false},
			"one just before it":           {stay{"1", 20, 27, 0}, late, false},
			"a first one in it":            {stay{"1", 31, 40, 0}, early, false},
			"a first one in its first day": {stay{"1", 29, 40, 0}, early, true},
			"only earlier ones":            {stay{"1", 20, 40, 0}, early, true},
			"another feeder's before":      {late, stay{"9", 0, 10, 0}, true},
		} {
			f, cl := start(t, 5)
			f.loadStays("7", c.stored)
			f.restoring(keys.Selection{Span: keys.Feeders(c.held.feeder, c.held.feeder), From: dayNumber(c.held.from).UnixNano(), To: dayNumber(c.held.to + 1).UnixNano()})
			for query, p := range increasePlans {
				for _, p.Select.Partial = range []bool{false, true} {
					answer := cl.Run(t.Context(), overDays(p, plan.Increases, 29, 32))
					for answer.Next() {
					}
					_, partial := errors.AsType[*client.PartialError](answer.Err())
					if err := answer.Err(); (err == nil) != c.whole || !c.whole && partial != p.Select.Partial {
						t.Errorf("%s, asked of %s with Partial %v: %v", name, query, p.Select.Partial, err)
					}
				}
			}
		}
	})
}

// A daily register is replaced, and the new one's first day is like two of long ago.
func TestAFallIsBookedByTheSamePaceInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 0, 500*oneDay)
		for day := range 60 {
			value := 5000 + day + 7*min(day, 3)
			if day >= 40 {
				value = day - 30
			}
			s.add("1", "7", s.begins.Add(time.Duration(day)*oneDay), float64(value))
		}
		must(t, s.differsOnDay(t, c, 25))
		must(t, s.differsOnDay(t, c, 39))
	})
}

// An hourly register stands still, but for an hour and three minutes on every tenth day.
func TestAnIdleRegistersBurstIsTheSameInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 0, 500*oneDay)
		for hour := range 60 * 24 {
			s.add("1", "7", s.begins.Add(time.Duration(hour)*time.Hour), float64(5000+20*((hour+12)/240)+(hour+11)/240))
		}
		must(t, s.differsOnDay(t, c, 24))
		must(t, s.differsOnDay(t, c, 29))
	})
}

// The step across the silence is judged by the day before it, which the margin of a window 3.9 days into it lacks.
func TestASilenceHasThePaceOfItsEndsInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 0, 500*oneDay)
		const dark, back = 10*24 + 6, 20 * 24
		for hour, value := 0, 5000.0; hour < 30*24; hour++ {
			if hour <= dark || hour >= back {
				s.add("1", "7", s.begins.Add(time.Duration(hour)*time.Hour), value)
			}
			if value += 0.001; hour < dark-10 || dark <= hour && hour < back {
				value += 5
			}
		}
		for day := range time.Duration(12) {
			must(t, s.differsOnDay(t, c, 9+day))
		}
	})
}

func TestALongStepIsEstimatedWhileItsNeighboursAreRestored(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.loadStays("7", stay{"1", 11, 11, 0}, stay{"1", 50, 60, 0})
		f.restoring(keys.Selection{Span: keys.Feeders("1", "1"), From: dayNumber(0).UnixNano(), To: dayNumber(11).UnixNano()})
		if rows := totalRows(t, c, daysOf("meter", 30, 31)); len(rows) != 1 || math.Abs(rows[0].Sum-24) > 1e-6 || rows[0].Estimated != 1 {
			t.Errorf("got %+v", rows)
		}
	})
}

// An hourly register uses thirty times as much at each noon. It moves on day 28, and is last read on day 29.
func TestASteepRiseHasItsPrecedentsOnAnEarlierFeederInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := newDistrict(t, 1, 500*oneDay)
		for hour := range 30 * 24 {
			s.add(fmt.Sprint(1+hour/(28*24+18)), "7", s.begins.Add(time.Duration(hour)*time.Hour), float64(5000+hour+29*((hour+12)/24)))
		}
		p := plan.Plan{Source: plan.Increases, Select: plan.Select{Feeders: []plan.FeederSpan{{First: "2", Last: "2"}}}, Bucket: plan.Bucket{Every: oneDay}}
		last := bucketOfGroup{start: s.begins.Add(29 * oneDay).UnixNano()}
		for _, from := range []time.Duration{0, 29 * oneDay} {
			if got := s.bucketsOf(t, c, p, s.begins.Add(from), s.begins.Add(30*oneDay))[last]; describe(got) != "52 (52 to 52) by 1, 0 estimated" {
				t.Errorf("from %v on, the day has %s", from, describe(got))
			}
		}
	})
}
