package read_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A pair is one id on feeders 14 and 15, made from what one site used, or two.

const firstPairDay, pairDays = 8, 6

type pair struct {
	*rand.Rand
	w *world
	// apart, if set, has the same readings with an id for each feeder.
	apart *world
	about string
	load  string
	// A counter is reset after each midnight. Feeder 15 stamps its readings skew seconds late.
	counter       bool
	minutes, skew int
	// used is each meter's energy up to each reading.
	used [][]float64
	// unit is the last digit of the coarser feeder.
	unit float64
	// missed is the share of readings that each feeder lacks, other than those at midnight and at the ends of a stay.
	missed float64
	// unknowable readings are wrong, and have no copy to show it.
	unknowable map[int]bool
	twins      bool
}

func newPair(t *testing.T, seed uint64) *pair {
	r := rand.New(rand.NewPCG(seed, 3))
	p := &pair{Rand: r, w: newWorld(t, seed, 5), load: slices.Sorted(maps.Keys(loads))[r.IntN(len(loads))], unit: 0.001, unknowable: map[int]bool{}}
	p.minutes, p.skew = []int{15, 15, 60, 60, 360, dayMinutes}[r.IntN(6)], r.IntN(2)*2
	// Only a load that never bursts shows every reset.
	p.counter = p.minutes <= 60 && (p.load == "solar" || p.load == "house") && r.IntN(2) == 0
	p.missed = when(seed%4 == 3, 0.1)
	p.w.Cluster.BlockPoints, p.w.Cluster.FrameBytes = 1000, 1<<16
	return p
}

func (p *pair) perDay() int   { return dayMinutes / p.minutes }
func (p *pair) readings() int { return siteDays*p.perDay() + 1 }

// meter adds one whose load is so many times that of a seed, and returns what it shows.
func (p *pair) meter(seed uint64, factor, register float64) (shown []float64) {
	kw := make([]float64, siteDays*dayMinutes+1)
	loads[p.load](rand.New(rand.NewPCG(seed, 4)), kw)
	used, sum := []float64{}, 0.0
	for m := range kw {
		if m%p.minutes == 0 {
			used = append(used, sum)
		}
		sum += factor * kw[m] / 60
	}
	for k := range used {
		if shown = append(shown, register+used[k]); p.counter {
			shown[k] = used[k] - used[max(k-1, 0)/p.perDay()*p.perDay()]
		}
	}
	p.used = append(p.used, used)
	return shown
}

// file stores a feeder's readings, but for those that are NaN.
func (p *pair) file(feeder int, value func(k int) float64) {
	var times []int64
	var values []float64
	for k := range p.readings() {
		needed := k%p.perDay() == 0 || math.IsNaN(value(k-1)+value(k+1))
		if v := value(k); !math.IsNaN(v) && (needed || p.Float64() >= p.missed) {
			times, values = append(times, int64(k*p.minutes*60+(feeder-14)*p.skew)*second), append(values, math.Round(v*1000)/1000)
		}
	}
	p.w.Cluster.Load(keys.Series{Feeder: fmt.Sprint(feeder), Meter: "7", Channel: "kwh"}, times, values)
	if p.apart != nil {
		p.apart.Cluster.Load(keys.Series{Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(feeder), Channel: "kwh"}, times, values)
	}
}

// doubtsApart counts the days on which a meter has a step in doubt whatever its id, such as a rare load's.
func (p *pair) doubtsApart() (days int) {
	if p.apart == nil {
		return 0
	}
	for _, row := range p.apart.increase(digest.AllTogether, dayLength, firstPairDay*dayLength, (firstPairDay+pairDays)*dayLength) {
		if float64(row.Count) < row.Held {
			days++
		}
	}
	return days
}

// changeover returns when feeder 15 begins, and for how many readings 14 goes on.
func (p *pair) changeover(least int) (at, overlap int) {
	lengths := []int{0, 1, 2, 3, 4, 7, 12, p.perDay() / 2, p.perDay(), 3 * p.perDay(), 20 * p.perDay()}
	return firstPairDay*p.perDay() + p.IntN(3*p.perDay()), max(lengths[p.IntN(len(lengths))], least)
}

// move files one meter that moves, and may come back. While both feeders have it, one has a changed copy, and if lasting at other times too.
func (p *pair) move(lasting bool, change func(shown []float64, k int) float64) {
	shown := p.meter(p.Uint64(), 1, 1000+79_000*p.Float64())
	at, overlap := p.changeover(0)
	back, changed := at+overlap+[]int{4 + p.IntN(2*p.perDay()), p.readings()}[p.IntN(2)], 14+p.IntN(2)
	p.about += fmt.Sprintf(" move at %d and back at %d, overlap %d, %d is changed", at, back, overlap, changed)
	has := map[int]func(k int) bool{14: func(k int) bool { return k < at+overlap || k >= back }, 15: func(k int) bool { return at <= k && k < back+overlap }}
	for feeder := 14; feeder <= 15; feeder++ {
		p.file(feeder, func(k int) float64 {
			switch both := has[14](k) && has[15](k); {
			case !has[feeder](k):
				return math.NaN()
			case feeder != changed || !both && !lasting:
				return shown[k]
			case !both && math.Abs(change(shown, k)-shown[k]) > p.unit:
				p.unknowable[k] = true
			}
			return change(shown, k)
		})
	}
}

// namesakes files two meters, whose registers are so many days' use apart. Their lives overlap by more than corrections would.
func (p *pair) namesakes(sameLoad bool, factor, apart float64) {
	seed, register := p.Uint64(), 10_000+70_000*p.Float64()
	first := p.meter(seed, 1, register)
	if !sameLoad {
		seed++
	}
	at, overlap := p.changeover(8)
	other := p.meter(seed, factor, 0)
	offset := when(!p.counter, first[at]-other[at]+apart*p.used[0][p.readings()-1]/siteDays)
	if p.IntN(2) == 0 {
		at, overlap = 0, p.readings()
	}
	p.about += fmt.Sprintf(" from %d for %d, factor %v, %v days apart", at, overlap, factor, apart)
	// Twins that stay within a sixteenth of a step are copies to all appearances.
	p.twins = true
	for k := at; k < min(at+overlap, p.readings()); k++ {
		p.twins = p.twins && math.Abs(first[k]-other[k]-offset)*16 <= p.used[0][p.readings()-1]/float64(p.readings())
	}
	for k := range p.readings() {
		p.used[0][k], p.used[1][k] = p.used[0][min(k, at+overlap-1)], p.used[1][max(k, at)]
	}
	p.file(14, func(k int) float64 { return first[k] + when(k >= at+overlap, math.NaN()) })
	p.file(15, func(k int) float64 { return other[k] + offset + when(k < at, math.NaN()) })
}

func (p *pair) oneOf(values ...float64) float64 { return values[p.IntN(len(values))] }

// pairs has the ways to file one, and how many rows in a hundred each may have in doubt.
var pairs = map[string]struct {
	doubts float64
	file   func(*pair)
}{
	"exact copies": {1, func(p *pair) { p.move(true, func(shown []float64, k int) float64 { return shown[k] }) }},
	"rounded copies": {3, func(p *pair) {
		p.unit = p.oneOf(0.01, 0.1, 1)
		round := []func(float64) float64{math.Round, math.Floor}[p.IntN(2)]
		p.move(true, func(shown []float64, k int) float64 { return round(shown[k]/p.unit) * p.unit })
	}},
	"lagging copies": {50, func(p *pair) {
		lag := max(int(p.oneOf(0, 0, 60, 300, 720))/p.minutes, 1)
		p.about = fmt.Sprint("lag ", lag)
		// With no copy to show it, a counter that goes back by its lag has been reset.
		p.move(p.IntN(2) == 0 && !p.counter, func(shown []float64, k int) float64 { return shown[max(k-lag, 0)] })
	}},
	"corrected copies": {30, func(p *pair) {
		by := p.oneOf(0.01, -0.01, 0.3, -0.3, 1)
		p.about = fmt.Sprint("by ", by)
		p.move(false, func(shown []float64, k int) float64 { return shown[k] + when(shown[k] > 1, by) })
	}},
	"zeros for copies": {20, func(p *pair) { p.move(false, func([]float64, int) float64 { return 0 }) }},
	"like meters": {80, func(p *pair) {
		p.namesakes(p.IntN(2) == 0, p.oneOf(1, 1.02, 1.1)+when(p.counter, 0.1), p.oneOf(0.2/float64(p.perDay()), -0.15, 0.2, 0.5, -2))
	}},
	"unlike meters": {4.8, func(p *pair) {
		p.apart = newWorld(p.w.T.(*testing.T), 1, 5)
		p.namesakes(false, p.oneOf(0.5, 1.3, 3), p.oneOf(-20, 100, 300))
	}},
}

// check returns how many rows are in doubt, of how many. Each of the others must be what was used.
func (p *pair) check(t *testing.T, seed uint64, every int, meters ...string) (doubts, rows int) {
	from := int64(firstPairDay * dayLength)
	for _, row := range p.w.increase(digest.AllTogether, int64(every*p.minutes*60), from, from+pairDays*dayLength, meters...) {
		k := int(row.Time/second) / 60 / p.minutes
		want, slack, active := 0.0, 2*p.unit, int64(0)
		for _, used := range p.used {
			// A slight correction is a sixteenth of a mean step, and the skew shifts a little of the steps at the edges.
			slack += 2*used[len(used)-1]/float64(len(used))/16 + (used[k+every+1]-used[k-1])*float64(p.skew)/float64(p.minutes*30)
			if want += used[k+every] - used[k]; used[k+every]-used[k] > slack {
				active++
			}
		}
		switch rows++; {
		case row.Count < max(active, 1):
			// One of two meters may be in doubt by itself, but it must be there.
			if doubts++; row.Count == 0 || row.Held == 2 {
				continue
			}
		case p.unknowable[k] || p.unknowable[k+every]:
			continue
		}
		if math.Abs(row.Sum-want) > slack || row.Count > int64(len(p.used)) {
			t.Errorf("seed %d, %s every %d min, counter %v, skew %d, %s, meters %v: readings %d to %d have %.3f by %d, and %.3f were used",
				seed, p.load, p.minutes, p.counter, p.skew, p.about, meters, k, k+every, row.Sum, row.Count, want)
			break
		}
	}
	return doubts, rows
}

func TestAnIDOnTwoFeedersIsRightOrInDoubt(t *testing.T) {
	for name, c := range pairs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			doubts, apart, rows := 0, 0, 0
			for seed := range uint64(3 * *seeds) {
				p := newPair(t, seed)
				if c.file(p); p.twins {
					continue
				}
				if p.missed == 0 {
					p.check(t, seed, max(p.perDay()/24, 1))
				}
				p.check(t, seed, p.perDay(), "7")
				d, n := p.check(t, seed, p.perDay())
				own := min(d, p.doubtsApart())
				doubts, apart, rows = doubts+d-own, apart+own, rows+n
			}
			if t.Logf("%d of %d days are in doubt, and %d more whatever the ids", doubts, rows, apart); float64(doubts*100) > c.doubts*float64(rows) || apart*200 > rows {
				t.Errorf("over %v%% are in doubt, or over 0.5%% more", c.doubts)
			}
		})
	}
}
