package admission

import (
	"iter"

	"meterline/internal/base/flow"
)

// Here is Go for a few small jobs, each of which costs less than waking a thread. If a core is free they run on
// the caller's, as a coroutine. Once one steps aside, another goroutine takes that over, so the caller never waits.
func (g *Gate) Here(jobs []Job) {
	g.mu.Lock()
	free := g.running < g.cores
	if free {
		g.running++
	}
	g.mu.Unlock()
	if !free {
		for _, job := range jobs {
			g.Go(flow.Small, job)
		}
		return
	}
	resume, _ := iter.Pull(func(yield func(struct{}) bool) { // it always runs to its end
		growStack(0)
		t := &Turn{gate: g, class: flow.Small, began: g.now(), leaveCaller: yield}
		t.pollAt = t.began + slice
		for _, job := range jobs {
			t.Yield()
			job.Run(t)
		}
		t.Leave()
	})
	if _, unfinished := resume(); unfinished {
		go resume()
	}
}

// detach comes before anything that may block.
func (t *Turn) detach() {
	if leave := t.leaveCaller; leave != nil {
		t.leaveCaller = nil
		leave(struct{}{})
	}
}

// growStack has a new goroutine's stack copied once while it is empty, and not several times deep in a scan.
//
//go:noinline
func growStack(at int) byte {
	var room [10 << 10]byte
	return room[at]
}
