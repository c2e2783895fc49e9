package backup

import (
	"math"
	"testing"

	"meterline/internal/caller/settle"
	"meterline/internal/points/keys"
)

func TestAReadingThatGetsAFeederAndAValueDuringABackupHasOneValue(t *testing.T) {
	const moved, rewritten, hidden, movedOn, movedLater, lost = 0, 1, 2, 3, 4, 5
	type values map[int64]map[string]float64
	key := func(feeder string, at int64) keys.Key {
		return keyOn(feeder, settle.Reading{Meter: "m", Channel: "kw", Time: at})
	}
	cluster := func(all values) model {
		m := model{}
		m.report(8, 0, 100)
		for at, each := range all {
			for feeder, value := range each {
				m.put(key(feeder, at).Series, at, value)
			}
		}
		return m
	}
	pair := map[string]float64{"": 1, "9": 2}
	read := cluster(values{moved: pair, rewritten: pair, hidden: pair, movedOn: pair, movedLater: {"": 1}, lost: pair})
	now := cluster(values{moved: {"9": 2}, rewritten: {"9": 3}, hidden: pair, movedOn: {"8": 2}, movedLater: {"9": 2}, lost: {"9": 2}})
	for _, atOnce := range []int{0, 1} {
		a := openArchive(t, t.TempDir())
		m, _, err := attempt(t.Context(), a, &Worker{Points: read}, keys.EmptyFeeder.End)
		check(t, err)
		u := Untangler{Archive: a, Manifest: m, Points: now, atOnce: atOnce}
		u.Feeders = func([]string) (map[string][]string, error) { return map[string][]string{"m": {"", "8", "9"}}, nil }
		u.Find = func(readings []settle.Reading, feeders Movers, found func(string, settle.Reading, float64)) (keys.Spans, error) {
			for _, r := range readings {
				for _, feeder := range feeders[r.Meter] {
					if bits, held := now[keyOn(feeder, r).Series][r.Time]; held {
						found(feeder, r, math.Float64frombits(bits))
					}
				}
			}
			return keys.Spans{{Start: key("", lost), End: key("", lost+1)}}, nil
		}
		check(t, u.Run(t.Context()))
		check(t, a.Finish(t.Context(), m))
		check(t, a.Prune(t.Context(), m.ID, 1))
		mustRestore(t, a, 0, cluster(values{moved: {"9": 2}, rewritten: {"9": 3}, hidden: pair, movedOn: {"": 1}, movedLater: {"": 1}, lost: pair}))
		backUp(t, a, now, keys.EmptyFeeder.End)
		mustRestore(t, a, 0, now)
	}
}
