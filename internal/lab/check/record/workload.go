package record

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"meterline/internal/lab/check/history"
)

const (
	feeders     = 48
	fleetMeters = 1440
	// Every fifth meter goes on to another feeder this often.
	movePeriod = 20 * time.Second
	// hotMeters each have one key that everybody corrects and reads, for hotPeriod at a time.
	hotMeters = 8
	hotPeriod = 10 * time.Second

	power, energy, corrected, archive = "m.kw", "m.kwh", "m.fix", "m.old"
	// origin is the time of the first live reading: 2026-01-01.
	origin = int64(1767225600 * time.Second)
)

// workload draws writes and queries. The checker relies on none of its habits.
type workload struct {
	mu     sync.Mutex
	rng    *rand.Rand
	meters int
	prefix string
	// recent and ancient are samples of what was sent, to repeat, correct and look for.
	recent  [64][]history.Run
	ancient [1024]history.Run
	sent    int
	// archived counts the stretches of old readings that have been sent.
	archived int
	// registers are the readings first sent for each meter of the figures' load.
	registers []history.Run
}

func newWorkload(seed uint64, prefix string) *workload {
	return &workload{rng: rand.New(rand.NewPCG(seed, 1)), meters: fleetMeters, prefix: prefix}
}

// feederName mixes ids of one digit, two digits and text, which all sort differently. They ascend with i.
func (w *workload) feederName(i int) string {
	if w.prefix != "" {
		return fmt.Sprintf("%s%02d", w.prefix, i)
	}
	if i < feeders-4 {
		return strconv.Itoa(i + 1)
	}
	return "north" + strconv.Itoa(i)
}

func (w *workload) meterName(i int) string { return w.prefix + strconv.Itoa(i+1) }

// seriesOf is a meter's channel under the feeder that it is on at some time.
func (w *workload) seriesOf(meter int, channel string, now time.Duration) history.Series {
	feeder := meter
	if meter%5 == 4 {
		moves := int((now + time.Duration(meter)*97*time.Millisecond) / movePeriod)
		feeder += moves % 3 * 17
	}
	return history.Series{Feeder: w.feederName(feeder % feeders), Meter: w.meterName(meter), Channel: channel}
}

func clockAt(now time.Duration) int64 { return origin + int64(now) }

// value is all but unique. Power and the archive are decimals, as meters send, and the rest use every bit.
func (w *workload) value(channel string) float64 {
	if channel == power || channel == archive {
		return float64(w.rng.IntN(1e9)) / 1000
	}
	return w.rng.NormFloat64()
}

func (w *workload) run(s history.Series, times ...int64) history.Run {
	run := history.Run{Series: s, Times: times}
	for range times {
		run.Values = append(run.Values, w.value(s.Channel))
	}
	return run
}

func (w *workload) nextWrite(now time.Duration) []history.Run {
	w.mu.Lock()
	defer w.mu.Unlock()
	runs := w.drawWrite(now)
	w.recent[w.sent%len(w.recent)] = runs
	if w.sent < len(w.ancient) {
		w.ancient[w.sent] = runs[0]
	} else if i := w.rng.IntN(w.sent); i < len(w.ancient) {
		w.ancient[i] = runs[0]
	}
	w.sent++
	return runs
}

func (w *workload) drawWrite(now time.Duration) []history.Run {
	meter, clock := w.rng.IntN(fleetMeters), clockAt(now)
	var runs []history.Run
	switch n := w.rng.IntN(100); {
	case n < 15 || w.sent == 0: // a collector's batch, scattered over many ranges
		for i := range 60 {
			runs = append(runs, w.run(w.seriesOf((meter+i*7)%fleetMeters, power, now), clock))
		}
	case n < 50: // most of one feeder
		for i := range 20 {
			m := (meter + i*feeders) % fleetMeters
			runs = append(runs, w.run(w.seriesOf(m, power, now), clock), w.run(w.seriesOf(m, energy, now), clock))
		}
	case n < 58: // a late backlog; meter 1 gets so many that it splits inside its series
		if n == 50 {
			meter = 0
		}
		times := make([]int64, 150)
		first := clock - int64(time.Minute) - w.rng.Int64N(int64(time.Hour))
		for i := range times {
			times[i] = first + int64(i)*int64(100*time.Millisecond)
		}
		runs = append(runs, w.run(w.seriesOf(meter, power, now), times...))
	case n < 83: // a contended correction
		runs = append(runs, w.run(w.hotKey(w.rng.IntN(hotMeters), now)))
	case n < 89: // a correction of old data
		old := w.oldRun()
		runs = append(runs, w.run(old.Series, old.Times[0]))
	case n < 94: // the same again
		runs = w.recentWrite()
		// Contended keys never get a value twice, which would make their check far too slow.
		if runs[0].Channel == corrected {
			runs = []history.Run{w.run(runs[0].Series, runs[0].Times...)}
		}
	case n < 97: // a new meter, which needs a directory entry
		runs = append(runs, w.run(w.seriesOf(w.meters, power, 0), clock))
		w.meters++
	default: // one reading under two feeders, with equal or different values
		meter = meter/5*5 + 4
		runs = append(runs, w.run(w.seriesOf(meter, power, now), clock), w.run(w.seriesOf(meter, power, now+movePeriod), clock))
		if n > 97 {
			runs[1].Values = runs[0].Values
		}
	}
	return runs
}

func (w *workload) hotKey(i int, now time.Duration) (history.Series, int64) {
	return w.seriesOf(i*175, corrected, 0), clockAt(now.Truncate(hotPeriod))
}

func (w *workload) recentWrite() []history.Run {
	// Mostly the very latest, which may still be in flight.
	back := w.rng.IntN(1 + w.rng.IntN(min(w.sent, len(w.recent))))
	return w.recent[(w.sent-1-back)%len(w.recent)]
}

func (w *workload) oldRun() history.Run { return w.ancient[w.rng.IntN(min(w.sent, len(w.ancient)))] }

func (w *workload) nextQuery(now time.Duration) history.Query {
	w.mu.Lock()
	defer w.mu.Unlock()
	q := history.Query{From: math.MinInt64, To: math.MaxInt64, AllowPartial: w.rng.IntN(3) == 0}
	feeder, clock := w.rng.IntN(feeders), clockAt(now)
	switch n := w.rng.IntN(100); {
	case n < 8 || w.sent == 0: // a meter's whole history; meter 1's is too long to read often
		q.Meters = []string{w.meterName(1 + w.rng.IntN(w.meters-1))}
	case n < 20: // several meters, lately
		for range 4 {
			q.Meters = append(q.Meters, w.meterName(w.rng.IntN(w.meters)))
		}
		slices.Sort(q.Meters)
		q.Meters, q.From = slices.Compact(q.Meters), clock-int64(30*time.Second)
	case n < 32: // a feeder, lately
		q.FirstFeeder, q.LastFeeder, q.From = w.feederName(feeder), w.feederName(feeder), clock-int64(8*time.Second)
	case n < 38: // a short window at any age, across many ranges
		q.FirstFeeder, q.LastFeeder = w.feederName(feeder), w.feederName(min(feeder+12, feeders-1))
		q.From = clock - w.rng.Int64N(int64(now)+1)
		q.To = q.From + int64(500*time.Millisecond)
	case n < 65:
		s, t := w.hotKey(w.rng.IntN(hotMeters), max(0, now-time.Duration(w.rng.IntN(2))*time.Second))
		w.aim(&q, s, t)
	case n < 72:
		old := w.oldRun()
		w.aim(&q, old.Series, old.Times[0])
	default: // chase a write
		runs := w.recentWrite()
		run := runs[w.rng.IntN(len(runs))]
		w.aim(&q, run.Series, run.Times[0])
	}
	return q
}

// aim makes a query cover one key: by its meter, its feeder, or both.
func (w *workload) aim(q *history.Query, s history.Series, t int64) {
	q.Channel, q.From, q.To = s.Channel, t-int64(time.Second), t+1
	n := w.rng.IntN(5)
	if n < 3 {
		q.Meters = []string{s.Meter}
	}
	if n > 1 {
		q.FirstFeeder, q.LastFeeder = s.Feeder, s.Feeder
	}
}

// audit is queries that read everything twice: by feeder and by meter.
func (w *workload) audit() []history.Query {
	w.mu.Lock()
	defer w.mu.Unlock()
	var queries []history.Query
	for i := range feeders {
		queries = append(queries, history.Query{FirstFeeder: w.feederName(i), LastFeeder: w.feederName(i), From: math.MinInt64, To: math.MaxInt64})
	}
	const metersAtOnce = 10
	for first := 0; first < w.meters; first += metersAtOnce {
		q := history.Query{From: math.MinInt64, To: math.MaxInt64}
		for i := range metersAtOnce {
			q.Meters = append(q.Meters, w.meterName(first+i))
		}
		queries = append(queries, q)
	}
	return queries
}
