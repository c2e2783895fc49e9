package route

import (
	"time"

	"meterline/internal/base/flow"
)

// Busy reports whether new queries, or else new writes, would stand long in line. A client that asks has a door of its own, so its
// lines keep some width: with only a few writes out, nodes share no syncs, and saved a quarter of what they can.
func (r *Router) Busy(now time.Duration, writes bool) bool {
	r.mu.Lock()
	defer r.unlock(now)
	gate := &r.queryGate
	if writes {
		gate = &r.writeGate
	}
	gate.Least = flow.Few / 2
	return gate.Crowded(now)
}
