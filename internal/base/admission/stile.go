package admission

import (
	"runtime"
	"sync"
	"time"
)

// Stile lets goroutines on in batches, and the network in between those.
//
// Go takes ready sockets in order, 128 at a time, and asks for more only once it has nothing left to run. So a peer's
// message would wait until every connection before it had been served, while timers ran on and found the peer silent.
// At a Stile those are parked instead, at little cost. The zero value is ready to use.
type Stile struct {
	mu sync.Mutex
	// The present batch began at began, and its costs add up to spent.
	began time.Time
	spent time.Duration
	cores time.Duration
}

// batchTime is the length of one batch.
const batchTime = 10 * slice

// Pass returns at once, but for the wait between two batches. cost is about what the caller will then
// do. A starved process takes several times as long, so the clock can end a batch at a quarter.
func (s *Stile) Pass(cost time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spent += cost; s.spent > s.cores*batchTime || s.spent > s.cores*batchTime/4 && time.Since(s.began) > batchTime {
		awaitNetworkPoll()
		s.began, s.spent, s.cores = time.Now(), 0, time.Duration(runtime.GOMAXPROCS(0))
	}
}
