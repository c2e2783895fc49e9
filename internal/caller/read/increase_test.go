package read_test

import (
	"fmt"
	"math"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

func (w *world) increase(group digest.Group, every, from, to int64, meters ...string) (rows []routetest.Summary) {
	request := read.Request{Meters: meters, Spans: []keys.Span{keys.Space(keys.SpacePoints)}, ManyFeeders: true, From: from * second, To: to * second}
	request.Digest = spec(digest.Totals, every)
	request.Digest.Group, request.Digest.Increase = group, true
	request.Digest.Window.From, request.Digest.Window.To = request.From, request.To
	k := w.startDigest(request, &rows)
	if w.Run(); k.Op.Err() != nil {
		w.T.Fatal(k.Op.Err())
	}
	return rows
}

// The readings are six hours apart from midnight, and a NaN is a missed one.
func TestIncreaseOfARegister(t *testing.T) {
	const day = 86400
	nan := math.NaN()
	for name, c := range map[string]struct {
		readings []float64
		days     string
	}{
		"the step to midnight":    {[]float64{100, 106, 112, 118, 124}, "[24 by 1]"},
		"a day with no reading":   {[]float64{100, 106, nan, nan, nan, nan, nan, nan, nan, 154}, "[24 by 1 24 by 0 6 by 0]"},
		"a decimal rollover":      {[]float64{99990, 99996, 2, 8, 14}, "[24 by 1]"},
		"a binary rollover":       {[]float64{65526, 65532, 2, 8, 14}, "[24 by 1]"},
		"a rollover and no more":  {[]float64{99998, 4}, "[6 by 1]"},
		"a new meter":             {[]float64{5000, 5006, 2, 8, 14}, "[20 by 1]"},
		"a new one near the top":  {[]float64{95000, 95006, 2, 8, 14}, "[20 by 1]"},
		"a used meter, lower":     {[]float64{5000, 5006, 700, 706, 712}, "[18 by 0]"},
		"a used meter, higher":    {[]float64{100, 106, 5000, 5006, 5012}, "[18 by 0]"},
		"false zeros":             {[]float64{100, 106, 0, 0, 124}, "[24 by 1]"},
		"a burst of real use":     {[]float64{5000, 5000.125, 5040, 5040.125, 5040.25}, "[40.25 by 0]"},
		"first use after nothing": {[]float64{0, 0, 50, 100, 150}, "[150 by 1]"},
		"zeros, and then a value": {[]float64{0, 0, 50, 50, 50}, "[0 by 0]"},
		"one reading":             {[]float64{100}, "[]"},
	} {
		w := newWorld(t, 1, 5)
		for i, value := range c.readings {
			w.Cluster.Load(callertest.Row(1, 1, 0, 0).Series, []int64{int64(i) * day / 4 * second}, []float64{value})
		}
		days := []string{}
		for d := range int64(3) {
			for _, row := range w.increase(digest.EachMeter, day, d*day, (d+1)*day) {
				days = append(days, fmt.Sprintf("%.9g by %d", row.Sum, row.Count))
			}
		}
		if fmt.Sprint(days) != c.days {
			t.Errorf("%s: got %v, want %s", name, days, c.days)
		}
	}
}

// Each meter uses energy at its own steady pace, so every bucket's truth is known, whatever its register does.
func TestIncreaseIsTheEnergyUsed(t *testing.T) {
	const meters, end = 6, 20_000
	pace := func(meter int) float64 { return float64(1+meter) / 16 }
	for seed := range uint64(*seeds) {
		w := newWorld(t, seed, 5)
		w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1+w.Rand.IntN(60), 1<<(5+w.Rand.IntN(12))
		for meter := range meters {
			feeder, register, step := 1, float64(100_000-w.Rand.IntN(3000)), []int64{10, 60}[w.Rand.IntN(2)]
			for at := int64(-2000); at < end+2000; at += step + w.Rand.Int64N(2) {
				value, copies := math.Mod(register+pace(meter)*float64(at), 100_000), 1
				switch w.Rand.IntN(150) {
				case 0:
					at += 4 * step
					continue
				case 1:
					value = math.NaN()
				case 2:
					if meter%2 == 0 && value > 100 && value < 99_000 {
						feeder, copies = feeder+1, 1+w.Rand.IntN(2)
					}
				}
				for i := range copies {
					w.Cluster.Load(keys.Series{Feeder: fmt.Sprint((feeder - i) % 3), Meter: fmt.Sprint(meter), Channel: "kwh"}, []int64{at * second}, []float64{value})
				}
			}
		}
		history := w.Cluster.Rows()
		for range 6 {
			inside := history[w.Rand.IntN(len(history))]
			w.Cluster.Split(keys.Key{Series: inside.Key(), Time: inside.Time})
			from, every := w.Rand.Int64N(end/2), []int64{45, 900, 86400}[w.Rand.IntN(3)]
			to, meter := from+1+w.Rand.Int64N(end/2), w.Rand.IntN(meters)
			for want, rows := range map[float64][]routetest.Summary{
				pace(meter):                      w.increase(digest.EachMeter, every, from, to, fmt.Sprint(meter)),
				meters * (meters + 1) / 2 / 16.0: w.increase(digest.AllTogether, every, from, to),
			} {
				if len(rows) != int((to-1)/every-from/every+1) {
					t.Fatalf("seed %d: %d rows from %d to %d, every %d", seed, len(rows), from, to, every)
				}
				for _, row := range rows {
					if seconds := min(row.Time/second+every, to) - max(row.Time/second, from); math.Abs(row.Sum-want*float64(seconds)) > 1e-6 {
						t.Fatalf("seed %d: %+v, want %v for %d s", seed, row, want*float64(seconds), seconds)
					}
				}
			}
		}
	}
}
