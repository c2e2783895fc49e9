package backup

import (
	"math"
	"slices"
	"testing"

	"meterline/internal/caller/settle"
	"meterline/internal/points/keys"
)

func TestAReadingThatIsCorrectedDuringABackupGetsOneValue(t *testing.T) {
	const corrected, clashing, deleted, single = 0, 1, 2, 3
	feeders := []string{"1", "9"}
	on := func(feeder string) string { return keys.Series{Feeder: feeder, Meter: "m", Channel: "kw"}.Key() }
	cluster := func(values map[int64][]float64) model {
		m := model{}
		m.report(8, 0, 100)
		for at, each := range values {
			for i, value := range each {
				m.put(on(feeders[i]), at, value)
			}
		}
		return m
	}
	read := cluster(map[int64][]float64{corrected: {1, 2}, clashing: {4, 5}, deleted: {6, 7}, single: {8}})
	now := cluster(map[int64][]float64{corrected: {3, 3}, clashing: {4, 5}, single: {9}})

	a, bound := openArchive(t, t.TempDir()), keys.Feeders("5", "5").Start
	m, _, err := attempt(t.Context(), a, &Worker{Points: read}, bound)
	check(t, err)
	u := Unifier{Archive: a, Manifest: m, Points: now, Movers: map[string][]string{"m": feeders}}
	u.Current = func(readings []settle.Reading) (map[settle.Reading][]float64, error) {
		values := map[settle.Reading][]float64{}
		for _, r := range readings {
			for _, feeder := range feeders {
				if bits, held := now[on(feeder)][r.Time]; held {
					values[r] = slices.Compact(append(values[r], math.Float64frombits(bits)))
				}
			}
		}
		return values, nil
	}
	check(t, u.Run(t.Context()))
	check(t, a.Finish(t.Context(), m))
	check(t, a.Prune(t.Context(), m.ID, 1))
	mustRestore(t, a, 0, cluster(map[int64][]float64{corrected: {3, 3}, clashing: {4, 5}, deleted: {7, 7}, single: {8}}))
	backUp(t, a, now, bound)
	mustRestore(t, a, 0, now)
}
