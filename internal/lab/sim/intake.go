package sim

import (
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

// intake stands in for the server's door and gate, around the same flow.Queue and flow.Backlog.
type intake struct {
	queue   flow.Queue[func()]
	writes  flow.Backlog
	refused int64
	// gated means that a turn of the gate is among the processor's tasks.
	gated bool
}

// admit serves a call that has arrived, or tells its caller when to try again.
func (m *machine) admit(x *exchange) {
	now, prices := m.clock(), &m.w.shape.prices
	m.spend(prices.packet)
	retryAfter := m.queue.Load(now, x.class).For(x.age)
	if retryAfter == 0 && x.class == flow.Write {
		retryAfter = m.writes.Load(now).For(x.age)
	}
	if retryAfter > 0 && x.method != protocol.MethodGather && x.method != protocol.MethodParcel {
		m.refused++
		m.w.counts["calls refused"]++
		x.later(func() { x.busy(retryAfter) })
	} else if x.arrived, x.congested = m.w.now, false; x.method == protocol.MethodWrite {
		m.takeWrite(x)
	} else {
		m.serve(x)
	}
}

// compute gives work its turn at the core, and runs then when it is paid for. It must be called from inside the process.
func (m *machine) compute(class flow.Class, cost time.Duration, then func()) {
	m.queue.Push(m.clock(), class, func() {
		m.spend(cost)
		m.effects = append(m.effects, then)
	})
	m.wantGate()
}

func (m *machine) wantGate() {
	if !m.gated && m.queue.Len() > 0 {
		m.gated, m.tasks = true, append(m.tasks, m.openGate)
	}
}

// openGate works for about as long as the loop's last turn, so that each keeps half of a full core.
func (m *machine) openGate() {
	for first := true; m.queue.Len() > 0 && (first || m.owing < m.lastTurn); first = false {
		before := m.owing
		job, class, _ := m.queue.Pop()
		job()
		m.queue.Charge(class, m.owing-before)
	}
	m.effects = append(m.effects, func() {
		m.gated = false
		m.wantGate()
	})
}
