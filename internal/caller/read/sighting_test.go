package read_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// tenthOfDay is the time between the readings of a filing, which begin five before the day.
const tenthOfDay = dayLength / 10 * second

// refile changes meter 0's register. Each character stores a reading on that feeder, where - is none, or deletes it from feeder 1 if it is x. A v stores another channel there. A + begins again.
func (w *world) refile(filing string) {
	for line := range strings.SplitSeq(filing, "+") {
		for i, feeder := range line {
			switch at := int64(i-5) * tenthOfDay; feeder {
			case ' ':
			case 'v':
				w.Cluster.Load(keys.Series{Feeder: "1", Meter: "0", Channel: "v"}, []int64{at}, []float64{230})
			case 'x':
				w.Cluster.Remove(func(row routetest.Row) bool { return row.Feeder == "1" && row.Time == at })
			default:
				w.Cluster.Load(keys.Series{Feeder: strings.Trim(string(feeder), "-"), Meter: "0", Channel: "kwh"}, []int64{at}, []float64{float64(1000 + i)})
			}
		}
	}
}

// eachGrowthWithChange asks for a day's growth by feeder again and again, with a change before each scan of meter 0 in turn.
// Other meters lie between its feeders, so that feeder 9 is looked up after the first has been read.
func eachGrowthWithChange(t *testing.T, ids declared.IDs, filed, change string, judge func(turn int, rows []routetest.Summary, err error)) {
	t.Helper()
	for turn, scans := 0, 1; scans > turn; turn++ {
		w := newWorld(t, 1, 5)
		w.Cluster.FrameBytes, w.Cluster.IDs = 1<<16, ids
		w.refile(filed)
		// So it is listed on feeder 9 from the start.
		w.Cluster.Load(keys.Series{Feeder: "9", Meter: "0", Channel: "v"}, []int64{-dayLength * second}, []float64{230})
		for meter := range 2100 {
			if w.loadHours("5", fmt.Sprint(1+meter), 1, 2, steadily); meter < 40 {
				w.loadHours("6", fmt.Sprint(1+meter), 2, 3, steadily)
			}
		}
		scans = 0
		w.Serve = func(call *route.Call) callertest.Reply {
			if call.Method == protocol.MethodScan {
				span := routetest.Decode[protocol.ScanRequest](call.Request).Selection.Span
				if span.Overlaps(keys.Meter("", "0")) || span.Overlaps(keys.Meter("1", "0")) || span.Overlaps(keys.Meter("9", "0")) {
					if scans++; scans == turn+1 {
						w.refile(change)
					}
				}
			}
			return w.Honest(call)
		}
		rows, err := w.feedersIncrease(digest.EachFeeder, 1, nil, "", "1", "5", "6", "7", "9")
		judge(turn, slices.DeleteFunc(rows, func(row routetest.Summary) bool {
			return ids == declared.IDsUnique && row.Feeder == "6" && row.Sum == 40 // each of the other meters has the step of its move
		}), err)
	}
}

// growthWithChange returns how many such queries failed for a delete, and an answer with more than the 10 that were used, in rows that are not excused.
func growthWithChange(t *testing.T, ids declared.IDs, filed, change string, excused func(routetest.Summary) bool) (failed int, symptom error) {
	t.Helper()
	eachGrowthWithChange(t, ids, filed, change, func(turn int, rows []routetest.Summary, err error) {
		each, sum := map[string]float64{}, 0.0
		for _, row := range rows {
			if each[row.Feeder] = row.Sum; excused == nil || !excused(row) {
				sum += row.Sum
			}
		}
		if errors.Is(err, route.ErrUnavailable) && strings.Contains(err.Error(), "deleted during the query") {
			failed++
		} else if err != nil {
			t.Fatal(err)
		}
		if sum > 10+1e-9 {
			symptom = fmt.Errorf("with the change before scan %d, a growth of 10 is given as %v", turn, each)
		}
	})
	return failed, symptom
}

func expectEachStepOnce(t *testing.T, filed, change string, excused func(routetest.Summary) bool) {
	t.Helper()
	for _, ids := range []declared.IDs{declared.IDsUndeclared, declared.IDsUnique} {
		if failed, symptom := growthWithChange(t, ids, filed, change, excused); symptom != nil || failed > 0 {
			t.Errorf("with ids %s, %d queries failed; %v", ids, failed, symptom)
		}
	}
}

func TestALaterFeederKeepsToWhatAnEarlierWasGiven(t *testing.T) {
	for name, c := range map[string]struct {
		filed, change string
	}{
		"a stay is deleted":            {"99999911111111199", "xxxxxxxxxxxxxxxxx"},
		"a second stay is":             {"11199911111111199", "      xxxxxxxxx"},
		"two of three stays are":       {"1119991111111119911", "xxxxxxxxxxxxxxxx"},
		"a stay is filed anew":         {"99999911111111199", "xxxxxxxxxxxxxxxxx+      999999999"},
		"the old feeder is deleted":    {"11111111199999999", "xxxxxxxxx"},
		"its oldest readings expire":   {"11111111199911199", "xxxxxxx"},
		"and among readings in turn":   {"     " + strings.Repeat("19", 30), "     xxxx"},
		"one range expires ahead":      {"91111111111111199", "xxx"},
		"up to the window":             {"91111111111111199", "xxxxx"},
		"and among copies":             {" 111111+99999  9999999999", "xxx"},
		"both ends of a stay go":       {" 1111111111+9      9      9  9", "xxxx xxxxxxxxx"},
		"a stray is deleted":           {"99999999919999999", "xxxxxxxxxxxxxxxxx"},
		"the day is filed anew":        {"11111111111111111", "xxxxxxxxxxxxxxxxx+99999999999999999"},
		"its move is dated back":       {"1111111111111111199", "xxxxxxxxxxxxxxxxx+99999999999999999"},
		"its first feeder comes":       {"      ---------", "999999         99"},
		"a stay comes beyond a third":  {"771111         11", "      999999999"},
		"it moves on, and comes back":  {"1111111999", "          9977111"},
		"it reports on both, by turns": {"1111111999", "          1919191"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectEachStepOnce(t, c.filed, c.change, nil)
		})
	}
}

func TestADayThatIsFiledAnewIsEstimatedAmongMoreMetersThanAreRemembered(t *testing.T) {
	read.SetFirstLookBytes(t, 0)
	expectEachStepOnce(t, "11111111111111111", "xxxxxxxxxxxxxxxxx+99999999999999999", func(row routetest.Summary) bool {
		if row.Estimated > 0 && (row.Feeder == "1" || row.Feeder == "5") {
			t.Errorf("a meter's first feeder has %+v", row)
		}
		return row.Estimated > 0
	})
}

// The stay on feeder 1 expires, in the window or before it, while the range of feeder 9 still has an earlier reading.
func TestAnIncreaseIsServedWhileAStayExpires(t *testing.T) {
	for filed, change := range map[string]string{"     911199999999": "xxxxxxxxx", "91111111111111199": "xxx"} {
		expectEachStepOnce(t, filed, change, nil)
	}
}

// Nothing is deleted, so no step may be lost either.
func TestWithUniqueIDsReadingsThatAreSentUnderAnotherFeederMeanwhileCountOnce(t *testing.T) {
	for name, c := range map[string]struct{ filed, change string }{
		"under the former feeder":   {"11111199999999999", "      11111111111"},
		"under the one before that": {"11117799999999999", "      11111111111"},
		"under one that lies amid":  {"77771199999999999", "      77777777777"},
		"under a later feeder":      {"99999911111111111", "      99999999999"},
		"under one that is listed":  {"77777777777777777", "99999999999999999"},
		"under a new, earlier one":  {"99999999999999999", "11111111111111111"},
		"under the next feeder":     {"9999999999999999111", "1111111111111111"},
		"under two feeders at once": {"11111199999999999", "      11111777777"},
		"beside its other channel":  {"v+99999999999999999", "11111111111111111"},
		"a silence is filled":       {"1111111      9999", "       777777"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachGrowthWithChange(t, declared.IDsUnique, c.filed, c.change, func(turn int, rows []routetest.Summary, err error) {
				sum := 0.0
				for _, row := range rows {
					sum += row.Sum
				}
				if err != nil || math.Abs(sum-10) > 1e-9 {
					t.Errorf("with the change before scan %d, a growth of 10 is given as %v, %v", turn, sum, err)
				}
			})
		})
	}
}
