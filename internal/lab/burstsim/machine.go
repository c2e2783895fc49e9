package burstsim

import (
	"container/heap"
	"time"

	"meterline/internal/base/flow"
)

// These were fitted to the counters of 210 and 350 one-core machines; see journal/outage-on-a-fleet.md.
const (
	// messageCost is paid at each end.
	messageCost, megabyteCost = 130 * time.Microsecond, 2 * time.Millisecond
	// A small message needs no waking, and costs less, behind a backlog.
	backlog, backlogCost = 16, 90 * time.Microsecond
	// A host lets a machine run for quota in each period.
	quota, period = 70 * time.Millisecond, 100 * time.Millisecond
	// When both wait, messages get networkShares times as much of a core as other work.
	networkShares = 12
	slice         = time.Millisecond
)

type event struct {
	at    time.Duration
	order int
	run   func()
}

type agenda []event

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }

// Push and Pop leave the events to their callers, since an interface would copy each to the heap.
func (*agenda) Push(any) {}
func (a *agenda) Pop() any {
	*a = (*a)[:len(*a)-1]
	return nil
}

func (w *world) after(wait time.Duration, run func()) {
	w.planned++
	w.agenda = append(w.agenda, event{w.now + max(wait, 0), w.planned, run})
	heap.Push(&w.agenda, nil)
}

func (w *world) pass(length time.Duration) {
	end := w.now + length
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		next := w.agenda[0]
		heap.Pop(&w.agenda)
		w.now = next.at
		next.run()
	}
	w.now = end
}

// often runs something at random times, so many a second.
func (w *world) often(rate float64, run func()) {
	var next func()
	next = func() {
		w.after(time.Duration(w.rand.ExpFloat64()/rate*float64(time.Second)), func() { run(); next() })
	}
	if rate > 0 {
		next()
	}
}

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(limit)))
}

type job struct {
	cost time.Duration
	then func()
}

// machine has one processor, which stands for all of its cores.
type machine struct {
	*world
	slowness float64
	phase    time.Duration
	// arrivals keeps the messages to each other machine in order.
	arrivals map[*machine]time.Duration

	network []job
	queue   flow.Queue[job]
	// begun is a job of the queue that has had part of its time.
	begun   job
	running bool
	// lead is how far messages are ahead of their share.
	lead time.Duration
	// used is its time in the period that ends at periodEnd.
	used, periodEnd time.Duration

	// busy includes the time for which the host has held it back.
	busy     time.Duration
	messages int
}

func (w *world) newMachine(cores int) *machine {
	return &machine{world: w, slowness: (0.8 + 0.4*w.rand.Float64()) / float64(cores), phase: w.upTo(period), arrivals: map[*machine]time.Duration{}}
}

// handle is for work that waits in no queue of the program's.
func (m *machine) handle(cost time.Duration, then func()) {
	m.network = append(m.network, job{cost, then})
	m.run()
}

func (m *machine) work(class flow.Class, cost time.Duration, then func()) {
	m.queue.Push(m.now, class, job{cost, then})
	m.run()
}

func (m *machine) next() (next job, ok bool) {
	others := m.begun.then != nil || m.queue.Len() > 0
	if len(m.network) > 0 && (!others || m.lead <= 0) {
		if next, m.network = m.network[0], m.network[1:]; len(m.network) > backlog && next.cost == messageCost {
			next.cost = backlogCost
		}
		if others {
			m.lead += next.cost
		}
		return next, true
	}
	if m.begun.then == nil && others {
		var class flow.Class
		m.begun, class, _ = m.queue.Pop()
		m.queue.Charge(class, m.begun.cost)
	}
	if m.begun.cost > slice {
		next, m.begun.cost = job{slice, func() {}}, m.begun.cost-slice
	} else {
		next, m.begun = m.begun, job{}
	}
	m.lead = max(m.lead-networkShares*next.cost, -networkShares*slice)
	return next, others
}

func (m *machine) run() {
	if m.running {
		return
	}
	next, ok := m.next()
	if !ok {
		return
	}
	if m.now >= m.periodEnd {
		m.used, m.periodEnd = 0, m.now+period-(m.now+m.phase)%period
	}
	took := time.Duration(float64(next.cost) * m.slowness)
	if m.used += took; m.used > quota {
		took = max(took, m.periodEnd-m.now)
	}
	m.running, m.busy = true, m.busy+took
	m.after(took, func() {
		next.then()
		m.running = false
		m.run()
	})
}

func (m *machine) send(to *machine, bytes int, arrive func()) {
	cost := messageCost + megabyteCost*time.Duration(bytes)>>20
	m.messages++
	m.handle(cost, func() {
		m.arrivals[to] = max(m.arrivals[to], m.now+500*time.Microsecond+m.upTo(time.Millisecond))
		m.after(m.arrivals[to]-m.now, func() {
			to.messages++
			to.handle(cost, arrive)
		})
	})
}

// idleAlong uses a share of the machine for work that is not modelled.
func (m *machine) idleAlong(share float64) {
	const each = 1500 * time.Microsecond
	m.often(share/each.Seconds(), func() { m.handle(each, func() {}) })
}
