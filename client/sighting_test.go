package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// file stores meter 0's register from minute -5 on. Each character is the feeder of a minute's reading: - is none, and a space no reading.
func (f *fake) file(feeders string) {
	for i, feeder := range feeders {
		if feeder == '-' {
			f.put("", "0", "kwh", i-5, float64(1000+i))
		} else if feeder != ' ' {
			f.put(string(feeder), "0", "kwh", i-5, float64(1000+i))
		}
	}
}

// listingAll lists its meters as it goes, since an answer that may be partial does not rely on the directory.
var listingAll = client.Query{All: true, Partial: true}

// growthAround asks for the growth of all, again and again, with a change before each of its scans in turn.
// It returns the first answer that has more than the 10 that meter 0 used, or less for a feeder than both before and after.
// Other meters lie between meter 0's feeders. A hundred delay its second read, and thousands also its look-up.
func growthAround(t *testing.T, of client.Query, crowd int, filed string, change func(*fake)) (symptom error) {
	t.Helper()
	for turn, more := 0, true; more && symptom == nil; turn++ {
		t.Run(fmt.Sprint(turn), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				f, c := start(t, 5)
				f.Shape(f.BlockPoints, 1<<16)
				f.file(filed)
				for meter := range crowd {
					f.put("5", fmt.Sprint(1+meter), "kwh", 1, 1)
					if meter < 100 {
						f.put("6", fmt.Sprint(1+meter), "kwh", 2, 1)
					}
				}
				growth := func() map[string]float64 {
					return sums(t, c, client.SummaryQuery{Query: of, Increase: true, ByFeeder: turn%2 == 0 || !of.Partial})
				}
				before, scans := growth(), 0
				stop := f.beforeScans(func(scan *protocol.ScanRequest) {
					if span := scan.Selection.Span; span.Overlaps(keys.Meter("", "0")) || span.Overlaps(keys.Meter("1", "0")) || span.Overlaps(keys.Meter("9", "0")) ||
						scan.Digest != nil && scan.Digest.Kind == digest.Entries {
						if scans++; scans == turn+1 {
							change(f)
						}
					}
				})
				during := growth()
				stop()
				more = scans > turn
				if after := growth(); sumOf(during) > max(sumOf(after), 10) || !likeEither(during, before, after) {
					symptom = fmt.Errorf("with the change before scan %d, the growth is %v, then %v, then %v", turn, before, during, after)
				}
			})
		})
	}
	return symptom
}

// likeEither reports whether each feeder has at least what it has in one of two answers.
func likeEither(during, before, after map[string]float64) bool {
	for feeder, sum := range before {
		if during[feeder] < min(sum, after[feeder]) {
			return false
		}
	}
	return true
}

func sumOf(each map[string]float64) (sum float64) {
	for _, part := range each {
		sum += part
	}
	return sum
}

func TestReadingsThatComeDuringAnIncreaseLeaveEachStepUnderOneFeeder(t *testing.T) {
	for name, c := range map[string]struct{ filed, late string }{
		"it gets its feeder back":     {"999999---------", "               9"},
		"its earlier days come":       {"      ---------99", "999999"},
		"it moves back":               {"999999111111111", "               9"},
		"it moves back to the first":  {"111111999999999", "               1"},
		"a stay comes late":           {"111111         11", "      999999999"},
		"a stay on the first does":    {"999999         99", "      111111111"},
		"a stray becomes a stay":      {"111111   9     11", "      999 99999"},
		"and one on the first":        {"999999   1     99", "      111 11111"},
		"a second stay comes late":    {"1199111        11", "       99999999"},
		"a second one on the first":   {"9911999        99", "       11111111"},
		"it goes and comes back":      {"1111111", "       999999991"},
		"it is sent again on another": {"9999999999999999", "1111111111111111"},
	} {
		crowds := []int{100, 2100}
		if testing.Short() { // the larger takes many minutes under the race detector
			crowds = crowds[:1]
		}
		for _, crowd := range crowds {
			t.Run(fmt.Sprint(name, crowd), func(t *testing.T) {
				must(t, growthAround(t, listingAll, crowd, c.filed, func(f *fake) { f.file(c.late) }))
			})
		}
		for _, of := range []client.Query{{All: true}, {Feeders: []client.FeederSpan{{First: "", Last: "9"}}}} {
			t.Run(fmt.Sprint(name, of.All), func(t *testing.T) {
				must(t, growthAround(t, of, 10, c.filed, func(f *fake) { f.file(c.late) }))
			})
		}
	}
}

// The feeder's new step would take in what the empty feeder has just been given.
func TestAMeterThatGetsItsFeederBackDuringAnIncreaseHasTheGrowthOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const meters = 100 // so that the first has been read before feeder 9 is begun
		for turn, more := 1, true; more; turn++ {
			f, c := start(t, 5)
			for meter := range meters {
				for at := -5; at < 10; at++ {
					f.put(map[bool]string{true: "9"}[at <= 0], fmt.Sprint(meter), "kwh", at, float64(1000+at))
				}
			}
			before, scans := sums(t, c, growthByFeeder), 0
			stop := f.beforeScans(func(scan *protocol.ScanRequest) {
				if scan.Selection.Span.Overlaps(keys.Meter("9", "0")) {
					if scans++; scans == turn {
						f.put("9", "0", "kwh", 10, 1010)
					}
				}
			})
			during := sums(t, c, growthByFeeder)
			stop()
			more = scans >= turn
			if after := sums(t, c, growthByFeeder); sumOf(during) > sumOf(after) || !likeEither(during, before, after) {
				t.Errorf("with the reading before scan %d, the growth is %v, then %v, then %v", turn, before, during, after)
			}
		}
	})
}

// The earlier feeder has been given the steps, and the later can no longer see its readings.
func TestADeleteDuringAnIncreaseLeavesEachStepUnderOneFeeder(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.file("99999911111111199")
		reads := 0
		f.beforeScans(func(scan *protocol.ScanRequest) {
			if fetchesPoints(scan) && scan.Selection.Span.Covers(keys.Meter("1", "0")) {
				if reads++; reads == 2 {
					f.Remove(func(row routetest.Row) bool { return row.Feeder == "1" })
				}
			}
		})
		each, err := sumsOrError(t, c, growthByFeeder)
		if must(t, overTen(each)); err != nil {
			wantError(t, err, client.ErrUnavailable)
			wantMention(t, err.Error(), "deleted during the query")
		}
	})
}

// growthWithLate asks for the growth by feeder, and files the late readings after meter 0's first feeder is read and before feeder 9 is listed.
func growthWithLate(t *testing.T, filed, late string) map[string]float64 {
	t.Helper()
	f, c := start(t, 5)
	f.file(filed)
	for meter := range 30_000 {
		if f.put("5", fmt.Sprint(1+meter), "kwh", 1, 1); meter%1000 == 0 {
			f.Split(keys.Meter("5", fmt.Sprint(1+meter)).Start)
		}
	}
	var came atomic.Bool
	f.beforeScans(func(scan *protocol.ScanRequest) {
		if scan.Digest != nil && scan.Digest.Kind == digest.Meters && scan.Selection.Span.Start == keys.Meter("5", "29001").Start {
			f.file(late)
			came.Store(true)
		}
	})
	each := sums(t, c, client.SummaryQuery{Query: listingAll, ByFeeder: true, Increase: true})
	if !came.Load() {
		t.Error("the late readings never came")
	}
	return each
}

// A named feeder does not look at the empty one.
func TestAFirstFeederThatComesDuringAnIncreaseTakesNoStepThatWasGiven(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		must(t, overTen(growthWithLate(t, "      ---------", "999999         99")))
	})
}

// Feeder 7's read could take feeder 9 in, though feeder 1's did not.
func TestALateStayBeyondAThirdFeederHasEachStepOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const late = "      999999999"
		must(t, overTen(growthWithLate(t, "111111         11", late)))
		must(t, overTen(growthWithLate(t, "771111         11", late)))
	})
}

func overTen(each map[string]float64) error {
	if sumOf(each) > 10 {
		return fmt.Errorf("a growth of 10 is given as %v", each)
	}
	return nil
}
