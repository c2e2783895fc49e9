package read_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// These tests start from what a customer used, and know nothing of the rules by which readings are judged.

const (
	hour     = 3600
	truthEnd = 4 * 24 * hour
)

// customer is what was used, and what the meter made of it.
type customer struct {
	every, offset int64
	// used[k] is the energy up to reading k.
	used []float64
	// sound are the readings that arrived and were true. After one that is replaced, another meter was read.
	sound    []int
	replaced map[int]bool
	// unclear are the times of zeros that end just where the register wraps, as those of a new meter that stood idle would.
	unclear [][2]int64
}

func (c *customer) time(k int) int64 { return c.offset + int64(k)*c.every }

// loadCustomer stores a register that suffers one thing after another. Several may come at once, as a move and a rollover.
func (w *world) loadCustomer(meter string, feeders []string, register float64, eventful bool) *customer {
	r := w.Rand
	c := &customer{every: []int64{300, 900, hour}[r.IntN(3)], replaced: map[int]bool{}, used: []float64{0}}
	c.offset = r.Int64N(2) * r.Int64N(c.every)
	readings := int(truthEnd / c.every)
	for k, base := 1, (0.25+r.Float64())*float64(c.every)/hour; k <= readings; k++ {
		c.used = append(c.used, c.used[k-1]+base*(0.6+0.8*r.Float64()))
	}
	top := 1e5
	if eventful && r.IntN(2) == 0 {
		top = []float64{1e4, 65536, 1e5}[r.IntN(3)]
		register = top - c.used[r.IntN(readings)] - 0.01
	}
	original, feeder, alternates, calm, faulty := register, 0, r.IntN(8) == 0, 6, 0
	var fault func(shown float64) float64
	for k := range c.used {
		shown := math.Mod(register+c.used[k], top)
		if faulty--; k > calm && k < readings-12 && r.IntN(12) == 0 {
			kind := r.IntN(7)
			if !eventful {
				kind %= 2
			}
			// A false reading just where the register wraps could be a true one.
			if faulty, fault = 1+r.IntN(4), nil; kind > 1 && (shown > top-40 || shown < 40) {
				kind = 0
			}
			switch kind {
			case 0:
				fault = func(float64) float64 { return math.NaN() }
			case 1:
				faulty, fault = 1+r.IntN(min(int(8*hour/c.every), readings-k-8)), func(float64) float64 { return 0 }
				if math.Mod(register+c.used[k+faulty], top) < 5*c.used[1] {
					c.unclear = append(c.unclear, [2]int64{c.time(k - 1), c.time(k + faulty)})
				}
			case 2:
				fault = func(shown float64) float64 { return shown * 0.9 * r.Float64() }
			case 3:
				high := []float64{math.MaxUint32, 1e9, shown * 3, shown + 40}[r.IntN(4)]
				faulty, fault = 1+r.IntN(min(20, readings-k-8)), func(float64) float64 { return high }
			case 4:
				faulty, fault = 1+r.IntN(min(20, readings-k-8)), func(float64) float64 { return math.NaN() }
			default:
				// A replacement that reads what the first meter would is that meter coming back.
				other := []float64{0.01, shown * 0.6, shown*1.5 + 5000}[r.IntN(3)]
				if faulty = 0; len(c.replaced) < 2 && shown > 1000 && math.Abs(other-original) > 500 {
					shown, top = other, 1e9
					register, c.replaced[c.sound[len(c.sound)-1]] = shown-c.used[k], true
				}
			}
			calm = k + faulty + 6
		}
		if alternates || r.IntN(40) == 0 || shown < c.used[1] && r.IntN(2) == 0 {
			feeder = (feeder + 1) % len(feeders)
		}
		name := keys.Series{Feeder: feeders[feeder], Meter: meter, Channel: "kwh"}
		if len(feeders) > 1 && r.IntN(50) == 0 {
			name.Feeder = ""
		}
		if faulty > 0 {
			shown = fault(shown)
		} else {
			c.sound = append(c.sound, k)
		}
		w.Cluster.Load(name, []int64{c.time(k) * second}, []float64{shown})
	}
	return c
}

// owed returns the least and the most that an honest answer gives for some seconds. They differ only where a meter was replaced.
func (c *customer) owed(from, to int64) (least, most float64) {
	for i, k := range c.sound[:len(c.sound)-1] {
		next := c.sound[i+1]
		inside := max(min(to, c.time(next))-max(from, c.time(k)), 0)
		share := (c.used[next] - c.used[k]) * float64(inside) / float64(c.time(next)-c.time(k))
		if most += share; !c.replaced[k] {
			least += share
		}
	}
	return least, most
}

func (w *world) cutAnywhere() {
	history := w.Cluster.Rows()
	for range 3 {
		inside := history[w.Rand.IntN(len(history))]
		w.Cluster.Split(keys.Key{Series: inside.Key(), Time: inside.Time})
	}
}

func checkOwed(rows []routetest.Summary, every, from, to int64, customers ...*customer) error {
	for start := from / every * every; start < to; start += every {
		var got routetest.Summary
		if i := slices.IndexFunc(rows, func(r routetest.Summary) bool { return r.Time == start*second }); i >= 0 {
			got = rows[i]
		}
		var least, most float64
		marked := false
		for _, c := range customers {
			marked = marked || got.Count < int64(len(customers)) && slices.ContainsFunc(c.unclear, func(s [2]int64) bool { return s[0] < start+every && start < s[1] })
			low, high := c.owed(max(start, from), min(start+every, to))
			least, most = least+low, most+high
		}
		if (got.Sum < least-1e-6 || got.Sum > most+1e-6) && !marked || got.Count > int64(len(customers)) || got.Held > float64(len(customers)) {
			return fmt.Errorf("the bucket at %d s has %+v, and %v to %v were used", start, got, least, most)
		}
	}
	return nil
}

func TestIncreaseIsWhatWasUsedWhateverBefallsTheMeter(t *testing.T) {
	for seed := range uint64(5 * *seeds) {
		w := newWorld(t, seed, 5)
		w.Cluster.BlockPoints, w.Cluster.FrameBytes = 1+w.Rand.IntN(60), 1<<(7+w.Rand.IntN(12))
		feeders := [][]string{{"1"}, {"1", "2"}, {"3", "1", "2"}}[w.Rand.IntN(3)]
		c := w.loadCustomer("7", feeders, 2000+90_000*w.Rand.Float64(), true)
		w.cutAnywhere()
		for range 4 {
			from, every := w.Rand.Int64N(truthEnd), []int64{hour, 24 * hour}[w.Rand.IntN(2)]
			to := from + 1 + w.Rand.Int64N(truthEnd-from)
			for _, rows := range [][]routetest.Summary{w.increase(digest.EachMeter, every, from, to, "7"), w.increase(digest.AllTogether, every, from, to)} {
				if err := checkOwed(rows, every, from, to, c); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
	}
}

func TestIncreaseOfMetersThatShareAnIDIsWhatBothUsed(t *testing.T) {
	for seed := range uint64(2 * *seeds) {
		w := newWorld(t, seed, 5)
		w.Cluster.BlockPoints, w.Cluster.FrameBytes = 60, 1<<16
		register := 2000 + 50_000*w.Rand.Float64()
		a := w.loadCustomer("1", []string{"14"}, register, false)
		b := w.loadCustomer("1", []string{"15"}, register+[]float64{-500, 200, 4000}[w.Rand.IntN(3)], false)
		if err := checkOwed(w.increase(digest.AllTogether, hour, 0, truthEnd), hour, 0, truthEnd, a, b); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// However its readings are spread over feeders, a meter's load is what it would be on one.
func TestLoadDoesNotDependOnHowAMeterIsFiled(t *testing.T) {
	for name, feeder := range map[string]func(k int, r *rand.Rand) string{
		"it moves":                 func(k int, _ *rand.Rand) string { return fmt.Sprint(k / 37) },
		"it moves back and forth":  func(k int, _ *rand.Rand) string { return fmt.Sprint(k / 19 % 2) },
		"it alternates":            func(k int, _ *rand.Rand) string { return fmt.Sprint(k % 2) },
		"it goes round three":      func(k int, _ *rand.Rand) string { return fmt.Sprint(k % 3) },
		"it is filed at random":    func(_ int, r *rand.Rand) string { return fmt.Sprint(r.IntN(2)) },
		"one is misfiled":          func(k int, _ *rand.Rand) string { return fmt.Sprint(k == 100) },
		"one a day is misfiled":    func(k int, _ *rand.Rand) string { return fmt.Sprint(k%96 == 40) },
		"one has no feeder":        func(k int, _ *rand.Rand) string { return map[bool]string{false: "1"}[k == 100] },
		"some have no feeder":      func(_ int, r *rand.Rand) string { return map[bool]string{false: "1"}[r.IntN(9) == 0] },
		"only one has its feeder":  func(k int, _ *rand.Rand) string { return map[bool]string{true: "1"}[k == 0] },
		"one a day has no feeder":  func(k int, _ *rand.Rand) string { return map[bool]string{false: "1"}[k%96 == 40] },
		"every other one has none": func(k int, _ *rand.Rand) string { return map[bool]string{false: "1"}[k%2 == 0] },
	} {
		// Several meters with like loads could take such strict turns too.
		count := int64(1)
		if name == "it alternates" || name == "it goes round three" {
			count = 0
		}
		for seed := range uint64(4) {
			w := newWorld(t, seed, 5)
			var want [48]float64
			for k := range 4*len(want) + 10 {
				kw := 4 + math.Sin(float64(k)/9) + float64(seed)*w.Rand.Float64()
				w.Cluster.Load(keys.Series{Feeder: feeder(k, w.Rand), Meter: "7", Channel: "kw"}, []int64{int64(k) * 900 * second}, []float64{kw})
				if k/4 < len(want) {
					want[k/4] += kw / 4
				}
			}
			for _, meters := range [][]string{nil, {"7"}} {
				var rows []routetest.Summary
				k := w.startDigest(totalOfAll(hour, 0, int64(len(want))*hour, meters...), &rows)
				if w.Run(); k.Op.Err() != nil || len(rows) != len(want) {
					t.Fatalf("%s: %d rows and %v", name, len(rows), k.Op.Err())
				}
				for i, row := range rows {
					if off := max(math.Abs(row.Sum-want[i]), math.Abs(row.Min-want[i]), math.Abs(row.Max-want[i])); off > 1e-9 || row.Count != count {
						t.Errorf("%s, seed %d: hour %d has %+v, and the load was %v", name, seed, i, row, want[i])
						break
					}
				}
			}
		}
	}
}

func totalOfAll(every, from, to int64, meters ...string) read.Request {
	request := read.Request{Meters: meters, Spans: []keys.Span{keys.Space(keys.SpacePoints)}, ManyFeeders: true, From: from * second, To: to * second}
	request.Digest = spec(digest.Totals, every)
	request.Digest.Window.From, request.Digest.Window.To = request.From, request.To
	return request
}
