package follow

import (
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
)

// Copies' answers pass no gate, since they cost the cluster next to nothing. But a client may lack the cores to decode
// them all. They then pile up in Go's scheduler, in front of its waves and its writes, and all are late.
const (
	// Shedding begins once queries wait strainedAt for a core. It then goes by that wait, from none at calmAt to most at calmAt+strainScale.
	strainedAt, calmAt, strainScale = 500 * time.Millisecond, 20 * time.Millisecond, 400 * time.Millisecond
	mostShed                        = 0.9
	// It ends after strainLasts of calm.
	strainLasts = 10 * time.Second
	gaugeEvery  = 100 * time.Millisecond
)

// strain decides what share of a copy's queries is refused.
type strain struct {
	// These add up the waits since gaugedAt, and need no lock.
	waited, queries atomic.Int64

	gaugedAt, last, until time.Duration
	share, owed           float64
}

func (s *strain) note(waited time.Duration) {
	s.waited.Add(int64(waited))
	s.queries.Add(1)
}

// refuses is asked once for each query.
func (s *strain) refuses(now time.Duration) bool {
	if passed := now - s.gaugedAt; passed >= flow.Memory || passed >= gaugeEvery && s.queries.Load() >= s.sample(now) {
		s.gauge(now)
	}
	if s.owed += s.share; s.owed < 1 {
		return false
	}
	s.owed--
	return true
}

// sample is how many waits make a reading. Shedding leaves few, and to wait for many would make it swing between none and most.
func (s *strain) sample(now time.Duration) int64 {
	if now < s.until {
		return flow.Few / 8
	}
	return flow.Few
}

// gauge goes by the lesser of two readings, since one alone may show only that the process was held up.
func (s *strain) gauge(now time.Duration) {
	var mean time.Duration
	if waited, queries := s.waited.Swap(0), s.queries.Swap(0); queries >= s.sample(now) {
		mean = time.Duration(waited / queries)
	}
	wait := min(mean, s.last)
	if s.gaugedAt, s.last, s.share = now, mean, 0; wait > strainedAt || wait > calmAt && now < s.until {
		s.until, s.share = now+strainLasts, min(float64(wait-calmAt)/float64(strainScale), mostShed)
	}
}

// mostWaiting is under half a second of a large client's queries.
const mostWaiting = 4096

// jam bounds the queries that wait for copies. Each costs CPU while it waits, and lengthens every wave. With tens of thousands,
// waves and fills get no core, so that no query is let go, and strain has no wait to go by.
type jam struct {
	// until is a while after the last refusal.
	until time.Duration
}

// refuses lets a single rush pass, and so the queries of any feeder whose own line is moving.
func (j *jam) refuses(now time.Duration, waiting int, f *feeder) bool {
	limit := strainedAt
	if now < j.until {
		limit = flow.Late
	}
	if waiting <= mostWaiting || len(f.waiters) == 0 || now < f.waiters[0].joinedAt+limit {
		return false
	}
	j.until = now + strainLasts
	return true
}
