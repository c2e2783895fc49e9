package route

import "time"

// Busy reports whether new queries, or else new writes, would stand long in line.
func (r *Router) Busy(now time.Duration, writes bool) bool {
	r.mu.Lock()
	defer r.unlock(now)
	gate := &r.queryGate
	if writes {
		gate = &r.writeGate
	}
	return gate.Crowded(now)
}
