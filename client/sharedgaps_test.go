package client_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
)

// A few of their readings have no feeder, or every other one.
func TestFastMetersThatSometimesLackAFeederAreReadLittleBeyondTheMargins(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Shape(360, 1<<20)
		var meters int64
		for _, step := range []int{1, 5} {
			for _, unnamed := range []int{2, 11} {
				meters++
				for k := range 3 * 1440 / step {
					f.put(map[bool]string{false: "1"}[k%unnamed == 0], fmt.Sprint(meters), "kw", step*k+1, 1)
				}
			}
		}
		for hour := 47; hour < 52; hour++ {
			q := inHour(client.Query{All: true}, hour, true)
			stop := f.allowOnlyFlanks(t, q)
			rows := totalRows(t, c, client.SummaryQuery{Query: q, Every: time.Hour, Total: true})
			if stop(); len(rows) != 1 || rows[0].Count != meters {
				t.Errorf("hour %d has %+v", hour, rows)
			}
		}
	})
}

// differsAlone returns the symptom if some hours of the total of all are not as they are in a long window.
func differsAlone(t *testing.T, c *client.Client, from, to int) error {
	q := client.SummaryQuery{Query: client.Query{All: true, From: minute(-60 * 300), To: minute(60 * 900)}, Every: time.Hour, Total: true}
	long := totalRows(t, c, q)
	q.From, q.To = minute(60*from), minute(60*to)
	long = slices.DeleteFunc(long, func(s routetest.Summary) bool { return s.Time < q.From.UnixNano() || s.Time >= q.To.UnixNano() })
	if short := totalRows(t, c, q); !slices.EqualFunc(short, long, func(a, b routetest.Summary) bool {
		return math.Abs(a.Sum-b.Sum) < 1e-9 && a.Count == b.Count && a.Estimated == b.Estimated
	}) {
		return fmt.Errorf("hours %d to %d are %+v alone, and %+v among all", from, to, short, long)
	}
	return nil
}

func TestReadingsWithAndWithoutAFeederInTurnAreTheSameInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		ask := func(second string) (symptom error) {
			f, c := start(t, 5)
			for _, hour := range []int{2, 6, 8, 10, 12, 14, 16, 18, 20, 22, 28, 34, 36, 38, 42} {
				f.put("4", "1", "kw", 60*hour+19, 5)
				f.put(second, "1", "kw", 60*hour+59, 5)
			}
			for hour := 15; hour < 50 && symptom == nil; hour++ {
				symptom = differsAlone(t, c, hour, hour+2)
			}
			return symptom
		}
		must(t, ask("4"))
		must(t, ask(""))
	})
}

func TestAReturnOnAnotherFeederHasTheSameMarksInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		ask := func(second string) error {
			f, c := start(t, 5)
			for _, hour := range []int{5, 11, 113, 155, 173, 203, 221, 227, 233} {
				f.put("2", "1", "kw", 60*hour+30, 5)
			}
			for _, hour := range []int{89, 101, 107, 125, 137, 167, 209, 215} {
				f.put(second, "1", "kw", 60*hour+30, 5)
			}
			return differsAlone(t, c, 95, 101)
		}
		must(t, ask("2"))
		must(t, ask("1"))
	})
}

// The reading on feeder 2 shows no interval, so it may hold until hour 71.
func TestATurnFromAFeederWithNoIntervalIsMarkedWhileItsReadingMayHold(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.putHours("2", 11, 113, 200)
		f.putHours("1", 60, 84, 108, 132, 156)
		for hour, want := range map[int]int64{70: 1, 71: 0} {
			if got := marksAloneAndAmongAll(t, c, hour); got != [2]int64{want, want} {
				t.Errorf("hour %d has %v estimated", hour, got)
			}
		}
	})
}

// A daily meter has one reading on another feeder, and is then dark for four days.
func TestAStrayReadingBeforeADarkSpellHoldsAlikeInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		ask := func(stray string) error {
			f, c := start(t, 5)
			for _, day := range []int{10, 11, 12, 13, 14, 19, 20, 21, 22, 23, 24} {
				f.put("2", "1", "kw", 1440*day+1290, 5)
			}
			f.put(stray, "1", "kw", 1440*15+1290, 5)
			return differsAlone(t, c, 406, 430)
		}
		must(t, ask("2"))
		must(t, ask("1"))
	})
}

func TestAWanderersNumberOfEstimatesIsTheSameInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		for feeder, minutes := range map[string][]int{
			"":  {17588, 18278},
			"2": {6433, 15983, 16043, 16118, 16178, 16283, 17573, 18203, 18218, 18293, 18668},
			"4": {6428, 15848, 15863, 16028, 16163, 16298, 17618, 18173, 18233, 18323, 18338},
		} {
			for _, at := range minutes {
				f.put(feeder, "1", "kw", at, 5)
			}
		}
		must(t, differsAlone(t, c, 274, 298))
	})
}

func TestAWanderersHourHasItsMarkInEveryWindow(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		ask := func(unnamed string) error {
			f, c := start(t, 5)
			for _, at := range []int{17721, 17781, 17961, 18501} {
				f.put("2", "1", "kw", at, 5)
			}
			f.put(unnamed, "1", "kw", 17801, 5)
			f.put("3", "1", "kw", 17841, 5)
			f.put(unnamed, "1", "kw", 17901, 5)
			return differsAlone(t, c, 291, 297)
		}
		must(t, ask("2"))
		must(t, ask(""))
	})
}
