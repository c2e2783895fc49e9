package route

import "time"

const (
	// firstSlow stands in for the slow wait until some have been seen.
	firstSlow     = 5 * time.Millisecond
	minHedgeDelay = 2 * time.Millisecond
	// maxHedgeDelay is also when a silent scan is hedged with no budget left, unless it is only queued.
	maxHedgeDelay = 200 * time.Millisecond
	// Each scan earns one credit and a hedge costs hedgeCost, so that hedges
	// add at most a tenth to the load of a cluster that is slow all over.
	hedgeCost      = 10
	maxHedgeCredit = 64 * hedgeCost
)

// hedging decides when a silent scan is raced by a second one.
type hedging struct {
	// slow tracks the 95th percentile of the wait for a first frame.
	slow   published
	credit int
}

// observe moves the estimate up 19 times as far as down, so that it comes to
// rest where one wait in twenty is longer.
func (h *hedging) observe(latency time.Duration) {
	slow := h.slow.get()
	step := slow / 128
	if latency > slow {
		step *= -19
	}
	h.slow.set(min(max(slow-step, minHedgeDelay/4), maxHedgeDelay))
}

func (h *hedging) earn() { h.credit = min(h.credit+1, maxHedgeCredit) }

func (r *Router) hedgeDelay() time.Duration {
	return min(max(2*r.hedging.slow.get(), minHedgeDelay), maxHedgeDelay)
}

func (r *Router) affordHedge() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hedging.credit < hedgeCost {
		return false
	}
	r.hedging.credit -= hedgeCost
	return true
}
