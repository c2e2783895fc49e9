package lanes

import (
	"testing"
	"time"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

func TestAnIDOnTwoFeedersIsOneMeterUnlessTheyClash(t *testing.T) {
	const hours = 48
	for name, c := range map[string]struct {
		// read gives what each feeder has in an hour.
		read      func(hour float64) map[string]float64
		used      float64
		estimated bool
	}{
		"a move": {func(h float64) map[string]float64 { return map[string]float64{[]string{"1", "2"}[int(h)/30]: 500 + h} }, 24, false},
		"a copy": {func(h float64) map[string]float64 { return map[string]float64{"1": 500 + h, "2": 500 + h} }, 24, false},
		"two":    {func(h float64) map[string]float64 { return map[string]float64{"1": 500 + h, "2": 9000 + 2*h} }, 72, true},
	} {
		var total digest.Total
		spec := &digest.Spec{
			Kind: digest.Totals, Increase: true,
			Buckets: digest.Buckets{Seconds: 24 * 3600, Zone: []digest.Shift{{}}}, Window: digest.Window{To: hours * int64(time.Hour), Now: keys.MaxTime},
		}
		id := New(spec, &total, false)
		for hour := range int64(hours + 1) {
			for _, feeder := range []string{"1", "2"} {
				if value, has := c.read(float64(hour))[feeder]; has {
					id.Add(keys.Series{Feeder: feeder, Meter: "7"}, []int64{hour * int64(time.Hour)}, []float64{value})
				}
			}
		}
		id.Finish()
		days := total.Take()[0].Loads
		if got := days[len(days)-1]; len(days) != 2 || got.Sum != c.used || (got.Estimated > 0) != c.estimated {
			t.Errorf("%s: got %+v", name, days)
		}
	}
}
