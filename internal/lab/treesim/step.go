package treesim

import (
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/node/tree"
)

// minParallel is the fewest busy machines that are worth sharing out among cores.
const minParallel = 48

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.step()
	}
}

// step advances the clock by one message delay. Machines act on their own state
// alone, so they can run at once; all else goes in a fixed order.
func (w *world) step() {
	w.now += latency
	for _, do := range w.timers[w.now] {
		do()
	}
	delete(w.timers, w.now)
	for _, p := range w.inFlight {
		if p.to.tree != nil && p.to.side == p.from.side {
			w.markBusy(p.to)
			p.to.inbox = append(p.to.inbox, p)
		}
	}
	w.inFlight = w.inFlight[:0]
	for i := int(w.now/latency) % tickSlots; i < len(w.machines); i += tickSlots {
		w.markBusy(w.machines[i])
		w.machines[i].ticking = true
	}

	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(len(w.busy)); i = next.Add(1) - 1 {
			w.act(w.busy[i])
		}
	}
	var others sync.WaitGroup
	for i := 1; i < w.Cores && len(w.busy) >= minParallel; i++ {
		others.Go(work)
	}
	work()
	others.Wait()

	for _, m := range w.busy {
		w.post(m)
	}
	w.busy = w.busy[:0]
}

func (w *world) markBusy(m *machine) {
	if !m.busy {
		m.busy, w.busy = true, append(w.busy, m)
	}
}

// tell calls a running machine's tree, in the step under way or else the next.
func (w *world) tell(m *machine, call func(*tree.Tree)) {
	if m.tree != nil {
		w.markBusy(m)
		m.calls = append(m.calls, call)
	}
}

func (w *world) act(m *machine) {
	if m.tree != nil {
		for _, call := range m.calls {
			call(m.tree)
		}
		for _, p := range m.inbox {
			m.tree.Step(w.now, p.from.node, p.message)
		}
		if m.ticking {
			if m.changed {
				w.describe(m)
			}
			m.tree.Tick(w.now)
		}
		m.outbox = m.tree.Drain()
	}
	m.busy, m.ticking, m.calls, m.inbox = false, false, nil, nil
}

func (w *world) post(from *machine) {
	for _, out := range from.outbox {
		p := packet{from: from, to: w.byAddr[out.To.Addr], message: out.Message}
		if w.watch != nil {
			w.watch(p)
		}
		if w.Loss > 0 && w.rand.Float64() < w.Loss {
			continue
		}
		if w.Wire {
			p.message = &tree.Message{}
			_, err := p.message.UnmarshalMsg(encode(out.Message))
			must(err)
		}
		w.inFlight = append(w.inFlight, p)
	}
	from.outbox = nil
}
