package record

import (
	"math"
	"time"

	"meterline/internal/lab/check/history"
)

// The store takes shortcuts that an even load seldom reaches: ready answers for a
// crowd, bundles of wide writes, and stored hours. This load runs beside it and aims at them.

const (
	// leastCrowd, in queries a second, gives each of three keepers enough to keep an answer ready.
	leastCrowd  = 30
	crowdPeriod = 7 * time.Second

	volleyWrites, volleyMeters = 6, 2 * feeders

	// Each write to the archive is a stretch of one meter, old and dense enough for its hours to be stored.
	archiveMeters = 24
	stretch       = 6 * time.Hour
	archiveStep   = 24 * time.Second
	archiveEnd    = origin - int64(30*24*time.Hour)
)

// crowdQuery asks for the last seconds of the feeder that all are watching, which has a contended key.
func (w *workload) crowdQuery(now time.Duration) history.Query {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, _ := w.hotKey(int(now/crowdPeriod)%hotMeters, now)
	return history.Query{
		FirstFeeder: s.Feeder, LastFeeder: s.Feeder, AllowPartial: w.rng.IntN(3) == 0,
		From: clockAt(now) - w.rng.Int64N(int64(hotPeriod)), To: math.MaxInt64,
	}
}

// volley is writes that each touch every feeder and correct a contended key.
func (w *workload) volley(now time.Duration) [][]history.Run {
	w.mu.Lock()
	defer w.mu.Unlock()
	writes, first := make([][]history.Run, volleyWrites), w.rng.IntN(fleetMeters)
	for i := range writes {
		writes[i] = append(writes[i], w.run(w.hotKey(w.rng.IntN(hotMeters), now)))
		for j := range volleyMeters {
			meter := (first + (i*volleyMeters+j)*7) % fleetMeters
			writes[i] = append(writes[i], w.run(w.seriesOf(meter, power, now), clockAt(now)))
		}
	}
	return writes
}

// stretchOf gives the nth stretch's series and start. Each meter's go back in time. None of these meters changes feeder.
func (w *workload) stretchOf(n int) (history.Series, int64) {
	return w.seriesOf(5+n%archiveMeters*10, archive, 0), archiveEnd - int64(1+n/archiveMeters)*int64(stretch)
}

// archiveWrite is the next stretch, or a correction in an earlier one.
func (w *workload) archiveWrite() []history.Run {
	w.mu.Lock()
	defer w.mu.Unlock()
	times := make([]int64, stretch/archiveStep)
	if w.archived > 0 && w.rng.IntN(2) == 0 {
		s, start := w.stretchOf(w.rng.IntN(w.archived))
		return []history.Run{w.run(s, start+int64(w.rng.IntN(len(times)))*int64(archiveStep))}
	}
	s, start := w.stretchOf(w.archived)
	w.archived++
	for i := range times {
		times[i] = start + int64(i)*int64(archiveStep)
	}
	return []history.Run{w.run(s, times...)}
}

// archiveQuery is mostly a summary, and now and then days of points.
func (w *workload) archiveQuery(now time.Duration) history.Query {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, start := w.stretchOf(w.rng.IntN(w.archived + 1))
	const day = 24 * time.Hour
	q := history.Query{Channel: archive, Every: time.Hour, From: start - w.rng.Int64N(int64(2*day)), To: start + 1 + w.rng.Int64N(int64(2*day))}
	switch n := w.rng.IntN(16); {
	case n < 1:
		q.Every = 0
	case n < 3:
		q.Every = day
	case n < 4:
		q.Every = 15 * time.Minute
	case n < 6: // live readings, of a feeder and the next
		feeder := w.rng.IntN(feeders - 1)
		return history.Query{
			FirstFeeder: w.feederName(feeder), LastFeeder: w.feederName(feeder + 1), Every: 10 * time.Second,
			From: clockAt(now - 15*time.Second), To: clockAt(now + time.Second),
		}
	case n < 9: // all that there is, so that no block is cut
		q.From, q.To = math.MinInt64, math.MaxInt64
	}
	n := w.rng.IntN(3)
	if n < 2 {
		q.Meters = []string{s.Meter}
	}
	if n > 0 {
		q.FirstFeeder, q.LastFeeder = s.Feeder, s.Feeder
	}
	return q
}
