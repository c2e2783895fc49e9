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
	// startingPerCore is how many scans a shedding node lets wait for their read checks.
	startingPerCore = 32
)

// shedder refuses the scans that a node has no CPU for, so that the others stay
// quick and writes get through. It goes by the wait for a core, which neither a
// slow reader nor a range in an election adds to.
type shedder struct {
	starting atomic.Int64
	// The latest run of lagging scans.
	laggedFrom, laggedAt atomic.Int64
}

// admit reports whether a scan may start. If so, the caller must call started.
func (s *shedder) admit(now time.Duration) bool {
	from, at := time.Duration(s.laggedFrom.Load()), time.Duration(s.laggedAt.Load())
	if now-at < lagMemory && at-from > lagPatience && s.starting.Load() >= int64(startingPerCore*runtime.GOMAXPROCS(0)) {
		return false
	}
	s.starting.Add(1)
	return true
}

// started notes that a scan, whose read check ended at ready, has got a core.
func (s *shedder) started(ready, now time.Duration) {
	s.starting.Add(-1)
	if ready != 0 && now-ready > lagTarget && now-time.Duration(s.laggedAt.Swap(int64(now))) > lagMemory {
		s.laggedFrom.Store(int64(now))
	}
}
