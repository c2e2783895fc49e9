package read_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
)

// totalOfFiling has a bucket for each character, which is the feeder of one meter's reading, or a space if it missed that. It returns their loads too.
func totalOfFiling(t *testing.T, seed uint64, filing string) (rows []routetest.Summary, loads []float64) {
	t.Helper()
	w := newWorld(t, seed, 5)
	for k, feeder := range filing {
		if loads = append(loads, 1+w.Rand.Float64()); feeder != ' ' {
			w.Cluster.Load(keys.Series{Feeder: string(feeder), Meter: "7", Channel: "kw"}, []int64{int64(k) * 900 * second}, loads[k:])
		}
	}
	rows, _ = w.total(totalOfAll(900, 0, 900*int64(len(filing))))
	return rows, loads
}

func countsOnce(rows []routetest.Summary) error {
	for _, row := range rows {
		if row.Count > 1 || row.Count > 0 && row.Held > 1+1e-9 {
			return fmt.Errorf("one meter gives %+v", row)
		}
	}
	return nil
}

// It stays on each of two to five feeders for a few readings, and misses one in six.
func TestAMeterThatWandersAmongFeedersCountsOnce(t *testing.T) {
	for seed := range uint64(5 * *seeds) {
		r := rand.New(rand.NewPCG(seed, 0))
		feeders, stay, feeder := 2+r.IntN(4), 1+r.IntN(6), 0
		var filing strings.Builder
		for range 96 {
			if r.IntN(stay) == 0 {
				feeder = r.IntN(feeders)
			}
			filing.WriteString(map[bool]string{true: " ", false: fmt.Sprint(feeder)}[r.IntN(6) == 0])
		}
		if rows, _ := totalOfFiling(t, seed, filing.String()); countsOnce(rows) != nil {
			t.Errorf("seed %d, filed as %q: %v", seed, &filing, countsOnce(rows))
		}
	}
}

func TestAMisfiledReadingAmongMissedOnesHoldsAsAnyOther(t *testing.T) {
	for _, filing := range []string{"11 1121  1 11111111 1 111111", "1 1211 111111 11 131111133111111"} {
		for seed := range uint64(10) {
			rows, loads := totalOfFiling(t, seed, filing)
			for _, row := range rows {
				if k := row.Time / (900 * second); filing[k] != ' ' && (row.Count != 1 || math.Abs(row.Sum-loads[k]) > 1e-9) {
					t.Errorf("seed %d, filed as %q: reading %d is %v, and gives %+v", seed, filing, k, loads[k], row)
				}
			}
		}
	}
}

// Two meters with uneven clocks give the same readings.
func TestAMeterThatWandersInItsOnlyFewReadingsIsEstimated(t *testing.T) {
	rows, _ := totalOfFiling(t, 1, "21 2 1 2")
	if len(rows) != 8 {
		t.Fatalf("got %+v", rows)
	}
	for _, row := range rows {
		if row.Estimated < max(row.Count, 1) {
			t.Errorf("one row is %+v", row)
		}
	}
}

// The gaps around it are uneven, and its feeder shows no interval. With a hold of its own, a minute, the meter would seem to go dark.
func TestALoneReadingTakesOverTheHoldThatItCutsShort(t *testing.T) {
	for _, filing := range []string{"1111 1 1 1 12 1111111111", "11 11111 1 12111 1 11111"} {
		rows, loads := totalOfFiling(t, 1, filing)
		if k := strings.Index(filing, "2"); math.Abs(rows[k].Sum-loads[k]) > 1e-9 || rows[k].Estimated != 1 {
			t.Errorf("filed as %q: reading %d is %v, and gives %+v", filing, k, loads[k], rows[k])
		}
	}
}
