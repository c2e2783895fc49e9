package client_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// Each of 96 meters reports every quarter of an hour, a day on each of three feeders, and each of the twelve feeders has its own range.
// Before each query another meter is deleted. The bounds are at most a fifth above what it takes.
func TestTheSearchOfSwitchedMetersTakesFewScans(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		const meters, feeders, readingsPerDay = 96, 12, 96
		for ids, bounds := range map[client.IDs]map[string][2]struct{ used, scans int }{
			client.IDsUndeclared: {"feeder 1": {{2280, 32}, {56, 30}}, "meters": {{1148, 125}, {32, 120}}, "each feeder": {{27360, 185}, {672, 230}}},
			client.IDsUnique:     {"feeder 1": {{2296, 55}, {64, 36}}, "meters": {{1148, 125}, {32, 105}}, "each feeder": {{27552, 185}, {768, 200}}},
		} {
			f, c := startWithIDs(t, ids)
			s := &district{fake: f}
			for meter := range meters {
				for day := range 3 {
					var times []int64
					var values []float64
					for i := day * readingsPerDay; i < (day+1)*readingsPerDay; i++ {
						times, values = append(times, minute(15*i).UnixNano()), append(values, float64(1000+i))
					}
					f.Load(keys.Series{Feeder: fmt.Sprint((meter + 4*day) % feeders), Meter: fmt.Sprint(meter), Channel: "c"}, times, values)
				}
			}
			for feeder := range feeders {
				f.Split(keys.Feeders(fmt.Sprint(feeder), fmt.Sprint(feeder)).Start)
			}
			deleteAnother := func() {
				f.put("1", "gone", "c", 1, 5)
				f.Delete(keys.Meter("1", "gone"))
			}
			deleteAnother()
			for name, want := range bounds {
				// The windows are all the days, and two hours around the first switch.
				for i, window := range [2][2]time.Time{{minute(0), minute(4 * 1440)}, {minute(1380), minute(1500)}} {
					p := increasePlans[name]
					p.Source, p.Bucket.Every = plan.Increases, time.Hour
					s.bucketsOf(t, c, p, window[0], window[1]) // for the routes
					deleteAnother()
					p.Select.From, p.Select.To = window[0].UnixNano(), window[1].UnixNano()
					used, answer := 0.0, c.Run(t.Context(), &p)
					for answer.Next() {
						for _, load := range answer.Digested().Loads {
							used += load.Sum
						}
					}
					must(t, answer.Err())
					if spent := answer.Explain(); math.Abs(used-float64(want[i].used)) > 1e-6 || spent.Scans-spent.Hedges > want[i].scans {
						t.Errorf("%s with ids %v, in window %d: %v in %d scans, and not %+v", name, ids, i, used, spent.Scans-spent.Hedges, want[i])
					}
				}
			}
		}
	})
}
