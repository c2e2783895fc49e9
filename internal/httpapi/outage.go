package httpapi

import (
	"sync"
	"time"
)

const (
	minRetryAfter, maxRetryAfter = time.Second, 30 * time.Second
	// outageSlack is how much later than it was told a collector may fail again, within one outage.
	outageSlack = 10 * time.Second
)

// outage sets the Retry-After of writes that the cluster could not save.
//
// InfluxDB's client libraries let that header replace their own backoff, and drop a batch
// after five retries. So the wait grows: it is as long as the outage has lasted.
type outage struct {
	mu sync.Mutex
	// over is when the outage counts as ended, unless another write has failed by then.
	began, over time.Time
}

// retryAfter notes that a write which was tried from start on has failed at now.
func (o *outage) retryAfter(start, now time.Time) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if start.After(o.over) {
		o.began = now
	}
	wait := min(max(now.Sub(o.began), minRetryAfter), maxRetryAfter).Round(time.Second)
	o.over = now.Add(wait + outageSlack)
	return wait
}
