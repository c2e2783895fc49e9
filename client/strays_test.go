package client_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/read"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// A path has a letter for each quarter hour of a meter that draws 10: the feeder of its reading, a space for none,
// or an a or a b for a value that is not valid on feeder 1 or 2.
type path string

var pathStart = dayNumber(10)

func (p path) load(f *fake, meter string, jitter func() time.Duration) {
	for i, letter := range p {
		feeder, value := string(letter), 10.0
		if letter >= 'a' {
			feeder, value = string(letter-'a'+'1'), -1
		}
		if letter != ' ' {
			f.Load(keys.Series{Feeder: feeder, Meter: meter, Channel: "kw"}, []int64{pathStart.Add(time.Duration(i)*quarter + jitter()).UnixNano()}, []float64{value})
		}
	}
}

func startWithPath(t *testing.T, interval time.Duration, p path, jitter func() time.Duration) (*district, *client.Client) {
	f, c := startUnique(t)
	must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "kw", Kind: client.KindLoad, Interval: interval, Valid: client.ValueRange{High: 100}}))
	p.load(f, "1", jitter)
	return &district{fake: f}, c
}

func noJitter() time.Duration { return 0 }

// sumsOf adds up the rows of some ways to divide the feeders, for each quarter hour with from <= q < to.
func (s *district) sumsOf(t *testing.T, c *client.Client, parts []plan.Plan, from, to int) (measured, all []float64) {
	measured, all = make([]float64, to-from), make([]float64, to-from)
	start := pathStart.Add(time.Duration(from) * quarter)
	for _, p := range parts {
		p.Source, p.Bucket.Every = plan.Loads, quarter
		for row, load := range s.bucketsOf(t, c, p, start, start.Add(time.Duration(to-from)*quarter)) {
			at := time.Unix(0, row.start).Sub(start) / quarter
			if all[at] += load.Sum; load.Estimated == 0 {
				measured[at] += load.Sum
			}
		}
	}
	return measured, all
}

var (
	eachFeeder    = []plan.Plan{increasePlans["each feeder"]}
	twoAndTheRest = []plan.Plan{increasePlans["1 and 2"], {Select: plan.Select{Feeders: []plan.FeederSpan{{First: "3", Last: "3"}}}}}
)

// countsTwice returns the symptom if the measured rows of some quarter hour add up to more than the meter's load, beyond what jitter can do.
func (s *district) countsTwice(t *testing.T, c *client.Client, parts []plan.Plan, from, to int) error {
	measured, _ := s.sumsOf(t, c, parts, from, to)
	for i, sum := range measured {
		if sum > 10.5 {
			return fmt.Errorf("quarter %d has %.4g measured, in a window from %d to %d", from+i, sum, from, to)
		}
	}
	return nil
}

func stayOn(feeder string, readings int) string { return strings.Repeat(feeder, readings) }

func TestAMeterThatFlapsOrComesBackLaterCountsOnce(t *testing.T) {
	for _, interval := range []time.Duration{quarter, 0} {
		for _, rest := range []string{"21" + stayOn("2", 200), "2" + stayOn("1", 100) + stayOn("2", 100), "2" + stayOn("1", 100) + stayOn("2", 9) + stayOn("1", 100)} {
			onVirtualTime(t, func(t *testing.T) {
				s, c := startWithPath(t, interval, path(stayOn("1", 200)+rest), noJitter)
				measured, all := s.sumsOf(t, c, eachFeeder, 198, 204)
				for i := range all {
					if math.Abs(all[i]-10) > 1e-9 || measured[i] < 10 && i != 3 {
						t.Errorf("with the interval %v, %.8s has %v, of which %v is measured", interval, rest, all, measured)
						break
					}
				}
			})
		}
	}
}

// drawPath has any turns if the interval is declared. Otherwise each feeder shows its beat between a few visits and flaps.
func drawPath(r *rand.Rand, declared bool) (p string) {
	for len(p) < 150 {
		if declared {
			p += stayOn(pickOf(r, "1", "1", "2", "2", "3", " ", "a", "b"), pickOf(r, 1, 1, 1, 1, 2, 3, 12))
			continue
		}
		order := r.Perm(3)
		here, next, other := fmt.Sprint(1+order[0]), fmt.Sprint(1+order[1]), fmt.Sprint(1+order[2])
		p += stayOn(here, 10+r.IntN(20)) + pickOf(r, "", next+here, next+here+next+here, other, other+stayOn(here, 10), " "+next+here) + stayOn(next, 10+r.IntN(20))
	}
	return p
}

func TestMeasuredRowsNeverAddUpToMoreThanAMetersLoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(map[bool]int{false: 200, true: 10}[testing.Short()]) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { onVirtualTime(t, func(t *testing.T) { checkPath(t, seed) }) })
	}
}

func checkPath(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 3))
	interval, most := pickOf(r, quarter, 0), pickOf(r, 1, 20*time.Second)
	p := path(drawPath(r, interval != 0))
	s, c := startWithPath(t, interval, p, func() time.Duration { return time.Duration(r.Int64N(int64(most))) })
	s.Shape(pickOf(r, 3, 20, 4096), pickOf(r, 300, 1<<20))
	for _, parts := range [][]plan.Plan{eachFeeder, twoAndTheRest} {
		whole, _ := s.sumsOf(t, c, parts, 0, len(p))
		err := s.countsTwice(t, c, parts, 0, len(p))
		for i := 0; i < 4 && err == nil; i++ {
			from := r.IntN(len(p) - 3)
			if some, _ := s.sumsOf(t, c, parts, from, from+3); fmt.Sprintf("%.6g", some) != fmt.Sprintf("%.6g", whole[from:from+3]) {
				err = fmt.Errorf("from quarter %d on, %v is measured alone, and %v among all", from, some, whole[from:from+3])
			}
		}
		if err != nil {
			t.Errorf("with the interval %v, in %d parts of %q: %v", interval, len(parts), p, err)
		}
	}
}

// It misses the readings on both sides of one, and has been on another feeder.
func TestAReadingBetweenTwoThatWereMissedIsMeasured(t *testing.T) {
	for _, interval := range []time.Duration{quarter, 0} {
		onVirtualTime(t, func(t *testing.T) {
			s, c := startWithPath(t, interval, path(stayOn("2", 20)+stayOn("1", 20)+" 1 "+stayOn("1", 20)), noJitter)
			if measured, _ := s.sumsOf(t, c, eachFeeder, 39, 44); fmt.Sprint(measured) != "[10 10 10 10 10]" {
				t.Errorf("with the interval %v, %v is measured", interval, measured)
			}
		})
	}
}

// Each feeder has the very readings of a sound meter that reports half as often.
func TestKnownBugALoadWithNoIntervalThatKeepsTakingTurnsCountsOnBothFeeders(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := startWithPath(t, 0, path(stayOn("12", 50)), noJitter)
		knownbug.Shows(t, s.countsTwice(t, c, eachFeeder, 48, 52))
	})
}

// Its own feeder has those of a meter that reports on change.
func TestKnownBugALoadThatIsAwayWithinItsDeclaredIntervalCountsOnBothFeeders(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		s, c := startWithPath(t, 4*quarter, path(stayOn("1", 48)+"222"+stayOn("1", 48)), noJitter)
		knownbug.Shows(t, s.countsTwice(t, c, eachFeeder, 48, 52))
	})
}

// Its outages have taught feeder 1 to hold over longer gaps.
func TestKnownBugALoadWithNoIntervalAndSomeOutagesCountsOnBothFeedersForOneVisit(t *testing.T) {
	before := stayOn("1", 70) + "  " + stayOn("1", 9) + "  " + stayOn("1", 5) + "   1111  111"
	for _, rest := range []string{"22" + stayOn("1", 100), "2 " + stayOn("1", 100) + stayOn("2", 100)} {
		onVirtualTime(t, func(t *testing.T) {
			s, c := startWithPath(t, 0, path(before+rest), noJitter)
			knownbug.Shows(t, s.countsTwice(t, c, eachFeeder, 100, 101))
		})
	}
}

func TestAStrayOfAUniqueIDCountsOnceHoweverManyFeedersItHasBeenOn(t *testing.T) {
	for _, earlier := range []int{read.MaxOtherFeeders - 1, read.MaxOtherFeeders} {
		onVirtualTime(t, func(t *testing.T) {
			s, c := startWithPath(t, quarter, path(stayOn("1", 50)+"2"+stayOn("1", 50)), noJitter)
			for i := range earlier {
				s.Load(keys.Series{Feeder: fmt.Sprint(10 + i), Meter: "1", Channel: "kw"}, []int64{pathStart.AddDate(0, 0, i-100).UnixNano()}, []float64{10})
			}
			if measured, _ := s.sumsOf(t, c, eachFeeder, 49, 52); fmt.Sprint(measured) != "[10 10 10]" {
				t.Errorf("after %d earlier feeders, %v is measured", earlier, measured)
			}
		})
	}
}

// It reports on change, so many of its readings stand alone.
func TestAMeterThatMovedForGoodHasNoReadingProbed(t *testing.T) {
	r, irregular := rand.New(rand.NewPCG(1, 2)), ""
	for len(irregular) < 1500 {
		irregular += "1" + stayOn(" ", pickOf(r, 0, 0, 1, 3, 9, 20))
	}
	for _, move := range []int{100, 700, 1400} { // before, in and after the window
		onVirtualTime(t, func(t *testing.T) {
			s, c := startWithPath(t, 0, path(irregular[:move]+strings.ReplaceAll(irregular[move:], "1", "2")), noJitter)
			probes := 0
			stop := s.beforeScans(func(scan *protocol.ScanRequest) {
				if digest.KindOf(scan.Digest) == digest.Probed {
					probes += len(scan.Digest.Probes)
				}
			})
			_, all := s.sumsOf(t, c, eachFeeder, 200, 1300)
			if stop(); probes > 0 || slices.Max(all) == 0 {
				t.Errorf("with a move in quarter %d, a total of up to %v took %d probes", move, slices.Max(all), probes)
			}
		})
	}
}
