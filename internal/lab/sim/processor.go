package sim

import (
	"time"

	"meterline/internal/node"
)

// prices is what work costs a machine in CPU.
type prices struct {
	// A packet is paid for at each end.
	turn, job, packet time.Duration
	// A byte is moved when it is sent, received or checked, and stored when it goes into a head.
	movedByte, storedByte time.Duration
}

// usualPrices are about those of one real core.
var usualPrices = prices{
	turn: 10 * time.Microsecond, job: 2 * time.Microsecond, packet: 20 * time.Microsecond,
	movedByte: 2 * time.Nanosecond, storedByte: 20 * time.Nanosecond,
}

func (p *prices) moving(bytes int) time.Duration { return time.Duration(bytes) * p.movedByte }

// processor is a process's one core. Its tasks are turns of the node's loop and of the intake's gate, in order of arrival.
type processor struct {
	schedule node.Schedule
	tasks    []func()
	// looping means that a turn is among the tasks, and working that a task is being paid for.
	looping, working bool
	// owing is the cost of the running task so far, and used that of all before it.
	owing, used time.Duration
	lastTurn    time.Duration
	// looped is how long the loop had work before loopingSince.
	looped, loopingSince time.Duration
	// effects happen once the running task is paid for.
	effects []func()
}

// spend charges the running task.
func (m *machine) spend(cost time.Duration) {
	m.owing += time.Duration(float64(cost) * max(m.slowdown, 1))
}

// post gives the loop a job. It must be called from inside the process.
func (m *machine) post(class node.Class, bytes int, work func()) {
	m.schedule.Add(node.Job{Class: class, Bytes: bytes, Run: func(time.Duration) { work() }})
	m.wantTurn()
}

func (m *machine) wantTurn() {
	if !m.looping && !m.schedule.Empty() {
		m.looping, m.loopingSince, m.tasks = true, m.clock(), append(m.tasks, m.takeTurn)
	}
}

func (m *machine) runCore() {
	p := m.process
	if p.working || len(p.tasks) == 0 {
		return
	}
	task := p.tasks[0]
	p.tasks, p.working = p.tasks[1:], true
	if task(); m.process != p {
		return
	}
	// Now and then the core is taken away, so that inputs share a turn even on an idle machine.
	wait := p.owing
	if m.chance(0.1) && len(p.tasks) == 0 && p.schedule.Empty() {
		wait += m.upTo(time.Millisecond)
	}
	p.used, p.owing = p.used+p.owing, 0
	m.pay(wait)
}

// pay waits out a task. A long one goes by steps, so that it speeds up when its machine does.
func (m *machine) pay(wait time.Duration) {
	const step = 100 * time.Millisecond
	p, slowdown := m.process, max(m.slowdown, 1)
	if wait <= step {
		m.timer(wait, func() { m.inProcess(p.finishTask) })
		return
	}
	m.timer(step, func() { m.pay(time.Duration(float64(wait-step) * max(m.slowdown, 1) / slowdown)) })
}

func (p *processor) finishTask() {
	for _, effect := range p.effects {
		effect()
	}
	p.effects, p.working = p.effects[:0], false
}

func (m *machine) takeTurn() {
	p, prices := m.process, &m.w.shape.prices
	fed := p.node.Seats.FedBytes()
	for _, job := range p.schedule.Turn(nil, p.node.Seats.Room()) {
		if job.Run(m.clock()); m.process != p {
			return
		}
		if m.spend(prices.job); job.Class != node.Control {
			m.spend(prices.moving(job.Bytes))
		}
	}
	packets := p.node.Flush(m.clock())
	if p.trap != nil && p.trap.sprung() {
		m.spring(packets)
		return
	}
	m.spend(prices.turn + time.Duration(p.node.Seats.FedBytes()-fed)*prices.storedByte)
	for _, packet := range packets {
		if m.spend(prices.packet); packet.Bulk {
			m.spend(prices.moving(len(packet.Data)))
		}
	}
	p.lastTurn = p.owing
	p.effects = append(p.effects, func() {
		m.dispatch(packets)
		p.looping, p.looped = false, p.looped+m.clock()-p.loopingSince
		m.wantTurn()
	})
}
