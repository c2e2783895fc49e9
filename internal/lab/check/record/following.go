package record

import (
	"math"
	"math/rand/v2"
	"time"

	"meterline/internal/lab/check/history"
)

// Clients keep copies only of windows near the real time. This load writes there, on a few
// feeders at a time, and asks for them often enough through a few clients and one gateway.

const (
	live = "m.live"
	// leastFollowed is in queries a second.
	leastFollowed   = 60
	followers       = 2
	strickenFeeders = 3
	// Every strickenPeriod one stricken feeder gives way to another.
	strickenPeriod = 15 * time.Second
	// Live readings lie on a grid, so that later writes correct them.
	liveStep = 2 * time.Second
)

func (w *workload) strickenMeter(now time.Duration) int {
	feeder := (int(now/strickenPeriod) + w.rng.IntN(strickenFeeders)) % feeders
	return feeder + w.rng.IntN(fleetMeters/feeders)*feeders
}

// liveWrite is new readings, late ones and corrections, and now and then a new meter.
func (w *workload) liveWrite(now time.Duration) (runs []history.Run) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range 1 + w.rng.IntN(6) {
		s := w.seriesOf(w.strickenMeter(now), live, now)
		if w.rng.IntN(50) == 0 {
			s.Meter = w.meterName(w.meters)
			w.meters++
		}
		ago := time.Duration(w.rng.IntN(1+w.rng.IntN(2)*60)) * liveStep
		runs = append(runs, w.run(s, time.Now().Add(-ago).Truncate(liveStep).UnixNano()))
	}
	return runs
}

func (w *workload) liveQuery(now time.Duration) history.Query {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, clock := w.seriesOf(w.strickenMeter(now), live, now), time.Now().UnixNano()
	q := history.Query{From: clock - int64(2*liveStep), To: math.MaxInt64, AllowPartial: w.rng.IntN(3) == 0}
	if w.rng.IntN(4) == 0 {
		q.From -= w.rng.Int64N(int64(2 * time.Minute))
	}
	if w.rng.IntN(3) == 0 {
		q.Channel, q.To = live, clock
	}
	if w.rng.IntN(2) == 0 {
		q.Meters = []string{s.Meter}
	} else {
		q.FirstFeeder, q.LastFeeder = s.Feeder, s.Feeder
	}
	return q
}

// follower returns one of the few ways in that the live queries take.
func (r *Recorder) follower() caller {
	if n := rand.IntN(followers + 1); n < followers {
		return native{client: r.clients[len(r.clients)-1-n]}
	}
	return firstGateway{r.web}
}

// firstGateway calls by HTTP, always through the same node.
type firstGateway struct{ *web }
