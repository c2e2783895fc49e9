package read_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	engine "meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// stated is what an admin has declared of the register that loadRegister stores.
type stated struct {
	declared.Channel
	exchanges []digest.Exchange
}

func exchangeAt(seconds int64, final, initial float64) []digest.Exchange {
	return []digest.Exchange{{Series: keys.Series{Feeder: "1", Meter: "7", Channel: "kwh"}.Key(), Time: seconds * second, Final: final, Initial: initial}}
}

func resetEvery(days, offsetHours time.Duration) stated {
	return stated{Channel: declared.Channel{Kind: declared.Counter, Reset: declared.Reset{Every: days * 24 * time.Hour, Offset: offsetHours * time.Hour}}}
}

func registerUpTo(top float64) stated {
	return stated{Channel: declared.Channel{Kind: declared.Register, Top: top}}
}

// days returns the increase of each day from first up to end, for readings so many seconds apart.
func (s stated) days(t *testing.T, every int64, readings []float64, first, end int64) (days []digest.Load) {
	w := newWorld(t, 1, 5)
	w.loadRegister(every, readings)
	request := read.Request{Meters: []string{"7"}, From: first * dayLength * second, To: end * dayLength * second, Digest: spec(digest.Totals, dayLength)}
	request.Digest.Increase, request.Digest.Window.From, request.Digest.Window.To = true, request.From, request.To
	if s.Name = "kwh"; s.Kind != "" {
		request.Digest.Declare(declared.Facts{Channels: []declared.Channel{s.Channel}}, nil)
	}
	request.Digest.Exchanges.Set(s.exchanges)
	k := &callertest.Task{World: w.World}
	query := w.Caller.Query(k, request)
	buckets := engine.NewBuckets(query, &request)
	k.Read = func() bool {
		for buckets.Next() {
			days = append(days, buckets.Digested().Loads...)
		}
		return true
	}
	k.Begin(query)
	if w.Run(); query.Err() != nil || len(days) != int(end-first) {
		t.Fatalf("got %+v, %v", days, query.Err())
	}
	return days
}

func wantMeasured(t *testing.T, days []digest.Load, used ...float64) {
	t.Helper()
	for i, day := range days {
		if day.Count != 1 || day.Estimated != 0 || math.Abs(day.Sum-used[i]) > 1e-6 {
			t.Errorf("row %d is %+v, want %v as measured", i, day, used[i])
		}
	}
}

// An hour of heavy use gives the same readings as a meter that reads 8 higher.
func TestAPlausibleRiseIsUseUnlessAnExchangeIsDeclared(t *testing.T) {
	readings := readingsOf(25, func(h int) float64 { return 5000 + float64(h+h/13*8) })
	wantMeasured(t, stated{}.days(t, hour, readings, 0, 1), 32)
	wantMeasured(t, stated{exchanges: exchangeAt(12*hour+1800, 5012.5, 5020.5)}.days(t, hour, readings, 0, 1), 24)
}

// The counter never reads less, so these are also the readings of a day on which it was not reset.
func TestAPlausibleRiseIsUseUnlessAResetIsDeclared(t *testing.T) {
	readings := readingsOf(16*24, func(h int) float64 { return 0.1*float64((h+23)%24+1) + when((h-1)/24 == 8, 2.4) })
	if day := (stated{}).days(t, hour, readings, 8, 9)[0]; math.Abs(day.Sum-2.4) > 1e-6 {
		t.Errorf("undeclared, it is %+v", day)
	}
	counter := resetEvery(1, 0)
	if day := counter.days(t, hour, readings, 8, 9)[0]; math.Abs(day.Sum-4.8) > 1e-6 {
		t.Errorf("with its reset declared, it is %+v", day)
	}
	counter.MaxRate = 10
	wantMeasured(t, counter.days(t, hour, readings, 7, 10), 2.4, 4.8, 2.4)
}

func TestADeclaredCounterThatSleepsOverItsResetIsSure(t *testing.T) {
	readings := readingsOf(13*24, func(h int) float64 {
		if h%24 < 6 || h%24 > 18 {
			return math.NaN()
		}
		return float64(min(h%24-6, 11))
	})
	if day := (stated{}).days(t, hour, readings, 6, 7)[0]; day.Sum != 11 || day.Estimated != 1 {
		t.Errorf("undeclared, it is %+v", day)
	}
	if day := resetEvery(1, 0).days(t, hour, readings, 6, 7)[0]; day.Sum != 11 || day.Count != 1 || day.Estimated != 1 {
		t.Errorf("with six hours unread before the reset, it is %+v", day)
	}
	wantMeasured(t, resetEvery(1, 18).days(t, hour, readings, 6, 8), 11, 11)
}

func TestACounterThatMissesAWholePeriodIsInDoubt(t *testing.T) {
	readings := readingsOf(6*24, func(h int) float64 { return float64((h+23)%24+1) + when(40 < h && h < 80, math.NaN()) })
	for i, day := range resetEvery(1, 0).days(t, hour, readings, 1, 3) {
		if day.Count != 0 || day.Estimated != 1 {
			t.Errorf("row %d is %+v", i, day)
		}
	}
}

func TestADeclaredSwapThatIsMadeUpForAtOnceIsMeasured(t *testing.T) {
	readings := []float64{92, 104, 116, 116, 104, 116, 127, 139}
	wantMeasured(t, stated{exchanges: exchangeAt(3*dayLength+hour, 117, 103)}.days(t, dayLength, readings, 1, 6), 12, 0, 2, 12, 11)
}

func TestAReadingAtTheTimeOfAnExchangeIsOfEitherMeter(t *testing.T) {
	for _, atExchange := range []float64{530, 2} {
		wantMeasured(t, stated{exchanges: exchangeAt(3*dayLength, 530, 2)}.days(t, dayLength, []float64{500, 510, 520, atExchange, 13, 23}, 1, 5), 10, 10, 11, 10)
	}
}

func TestAnExchangeThatItsReadingsContradictIsInDoubt(t *testing.T) {
	for _, final := range []float64{52, 52_000, math.NaN()} {
		if day := (stated{exchanges: exchangeAt(2*dayLength+hour, final, 2)}).days(t, dayLength, []float64{500, 510, 520, 11, 21, 31}, 2, 3)[0]; day.Count != 0 || day.Estimated != 1 {
			t.Errorf("a final reading of %v gives %+v", final, day)
		}
	}
}

func TestADeclaredWeeklyResetBelowATopIsMeasured(t *testing.T) {
	readings := readingsOf(21*24, func(h int) float64 { return 59.375 * float64((h+167)%168+1) })
	wantMeasured(t, resetEvery(7, 3*24).days(t, hour, readings, 6, 9), 1425, 1425, 1425)
}

func TestAReadingPastADeclaredTopCountsAsMissed(t *testing.T) {
	const rollover = 7*24 + 9
	readings := readingsOf(16*24, func(h int) float64 { return float64((100000 + 10 + 24*(h-rollover)) % 100000) })
	readings[rollover-1], readings[rollover+48], readings[rollover+49] = 100010, 0, 0
	days := registerUpTo(1e5).days(t, hour, readings, 5, 10)
	wantMeasured(t, days[:4], 576, 576, 576, 576)
	if zeros := days[4]; zeros.Sum != 576 || zeros.Estimated != 1 {
		t.Errorf("the day with false zeros is %+v", zeros)
	}
	if day := registerUpTo(1e4).days(t, hour, readings, 2, 3)[0]; day.Sum != 576 || day.Estimated != 1 {
		t.Errorf("with too low a top, a day is %+v", day)
	}
}

// 99,999 should be 99,989. A top cannot show that, but a greatest rate can.
func TestAFalseReadingBesideADeclaredRollover(t *testing.T) {
	readings := []float64{99920, 99929, 99944, 99953, 99968, 99976, 99999, 5, 21, 30, 42}
	register := registerUpTo(1e5)
	wantMeasured(t, register.days(t, dayLength, readings, 4, 8), 8, 23, 6, 16)
	register.MaxRate = 20.0 / 24
	for _, day := range register.days(t, dayLength, readings, 5, 7) {
		if day.Estimated != 1 {
			t.Errorf("beside a step that is too fast: %+v", day)
		}
	}
	readings[6] = 99989
	wantMeasured(t, register.days(t, dayLength, readings, 4, 8), 8, 13, 16, 16)
}

func TestAFalseReadingOfANetRegisterIsEstimated(t *testing.T) {
	for _, wrong := range []float64{0, 99_999} {
		readings := readingsOf(5*24, func(h int) float64 { return 5000 - float64(h) })
		readings[48] = wrong
		days := stated{Channel: declared.Channel{Kind: declared.Net}}.days(t, hour, readings, 0, 3)
		wantMeasured(t, days[:1], -24)
		for _, day := range days[1:] {
			if day.Sum != -23 || day.Estimated != 1 {
				t.Errorf("beside a reading of %v: %+v", wrong, day)
			}
		}
	}
}

func TestTheIncreaseOfADeclaredLoadIsEstimated(t *testing.T) {
	if day := (stated{Channel: declared.Channel{Kind: declared.Load}}).days(t, dayLength, []float64{1, 2, 3, 4}, 1, 2)[0]; day.Estimated != 1 {
		t.Errorf("got %+v", day)
	}
}

// Only the kind and a top are declared, so the mishaps are ones that no declaration explains.
func TestADeclarationHidesNoMishapThatWouldBeMarked(t *testing.T) {
	for name, mishap := range mishaps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*seeds) {
				s := newSite(seed, slices.Sorted(maps.Keys(loads))[int(seed)%len(loads)], mishap)
				first := int64(s.at/s.perDay() - 1)
				if s.minutes > 60 || s.length*s.minutes > dayMinutes {
					continue
				}
				wrongAndUnmarked := func(day digest.Load) bool {
					least, most := s.owed(int(day.Start / second / dayLength))
					return day.Estimated == 0 && (day.Sum < least || day.Sum > most)
				}
				undeclared := stated{}.days(t, int64(s.minutes)*60, s.shown, first, first+3)
				for i, day := range registerUpTo(1e5).days(t, int64(s.minutes)*60, s.shown, first, first+3) {
					if wrongAndUnmarked(day) && !wrongAndUnmarked(undeclared[i]) || name == "none" && slices.Max(s.shown) < 1e5 && day.Estimated > undeclared[i].Estimated {
						t.Errorf("seed %d: declared, a day is %+v, and undeclared %+v", seed, day, undeclared[i])
					}
				}
			}
		})
	}
}
