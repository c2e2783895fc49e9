package server

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// A node is behind when a goroutine that is ready to run waits longer than
	// lagTarget. It sheds once that has been so for lagPatience, with no break
	// longer than lagMemory, so that a short burst is served in full.
	lagTarget   = 4 * time.Millisecond
	lagPatience = 500 * time.Millisecond
	lagMemory   = 200 * time.Millisecond
	// A shedding node lets mostStarting scans a core wait for their read checks, or
	// fewestStarting while their mean lag is over meanLagTarget. Small scans need the
	// higher bound to keep a core busy, since the checks wait on busy peers.
	fewestStarting, mostStarting = 32, 192
	meanLagTarget                = 6 * time.Millisecond
)

// shedder refuses the scans that a node has no CPU for, so that the others stay
// quick and writes get through. It goes by the wait for a core, which neither a
// slow reader nor a range in an election adds to.
type shedder struct {
	starting atomic.Int64
	// The latest run of lagging scans.
	laggedFrom, laggedAt atomic.Int64
	meanLag              atomic.Int64
}

// admit reports whether a scan may start. If so, the caller must call started.
func (s *shedder) admit(now time.Duration) bool {
	from, at := time.Duration(s.laggedFrom.Load()), time.Duration(s.laggedAt.Load())
	if now-at < lagMemory && at-from > lagPatience {
		perCore := mostStarting
		if time.Duration(s.meanLag.Load()) > meanLagTarget {
			perCore = fewestStarting
		}
		if s.starting.Load() >= int64(perCore*runtime.GOMAXPROCS(0)) {
			return false
		}
	}
	s.starting.Add(1)
	return true
}

// started notes that a scan, whose read check ended at ready, has got a core.
func (s *shedder) started(ready, now time.Duration) {
	if s.starting.Add(-1); ready == 0 {
		return
	}
	s.meanLag.Add((int64(now-ready) - s.meanLag.Load()) / 64)
	if now-ready > lagTarget && now-time.Duration(s.laggedAt.Swap(int64(now))) > lagMemory {
		s.laggedFrom.Store(int64(now))
	}
}
