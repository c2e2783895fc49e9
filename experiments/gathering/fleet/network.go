package main

import (
	"container/heap"
	"errors"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/wire/protocol"
)

type event struct {
	at    time.Duration
	order int
	run   func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

var (
	now     = time.Second
	agenda  events
	planned int
)

func after(wait time.Duration, run func()) {
	planned++
	heap.Push(&agenda, event{now + max(wait, 0), planned, run})
}

func pass(length time.Duration) {
	end := now + length
	for len(agenda) > 0 && agenda[0].at <= end {
		e := heap.Pop(&agenda).(event)
		now = e.at
		e.run()
	}
	now = end
}

func upTo(limit time.Duration) time.Duration { return time.Duration(dice.Float64() * float64(limit)) }

// A machine works in all of its idle time, until it is grace ahead of what its host allows.
const idleShare, grace = 0.65, 400 * time.Millisecond

// work queues for the machine's one core.
func (m *machine) work(cost time.Duration, then func()) {
	cost = time.Duration(float64(cost) * m.slowness)
	m.used, m.paid = m.used+cost, m.paid+cost
	m.paidAt = max(m.paidAt, now) + time.Duration(float64(cost)/m.spare)
	m.freeAt = max(max(m.freeAt, now)+time.Duration(float64(cost)/idleShare), m.paidAt-grace)
	after(m.freeAt-now, func() {
		if !m.dead {
			then()
		}
	})
}

// charge is for work that nothing waits for but the machine's next.
func (m *machine) charge(cost time.Duration) {
	if cost > 0 {
		m.work(cost, func() {})
	}
}

func packetCost(bytes int) time.Duration {
	return *packet*time.Duration(1+bytes/60000) + time.Duration(bytes)*byteCost
}

// fullSize is that which a call would have if batches were full.
func fullSize(call *route.Call) int {
	points := 0
	switch call.Method {
	case protocol.MethodParcel:
		for _, item := range routetest.Decode[protocol.Parcel](call.Request).Items {
			points += len(item.Request.Batch)
		}
	case protocol.MethodWrite, protocol.MethodGather:
		points = len(call.Request)
	default:
	}
	return len(call.Request) + points*(fullBatch-*batchPoints) / *batchPoints
}

// link is a connection. arrives keeps its messages in order.
type link struct{ readyAt, usedAt, arrives time.Duration }

func (m *machine) linkTo(to *machine) *link {
	l := m.links[to]
	if l == nil || now > l.usedAt+5*time.Minute {
		l = &link{readyAt: now + upTo(*dial)}
		if now < began+*stall {
			l.readyAt += upTo(began + *stall - now)
		}
		m.links[to] = l
		m.work(handshakeCost, func() {})
		after(l.readyAt-now, func() { to.work(handshakeCost, func() {}) })
	}
	l.usedAt = now
	return l
}

func (m *machine) send(to *machine, l *link, bytes int, arrive func()) {
	m.packets++
	m.work(packetCost(bytes), func() {
		l.arrives = max(l.arrives, now+time.Millisecond+upTo(3*time.Millisecond))
		after(l.arrives-now, func() {
			to.packets++
			to.work(packetCost(bytes), arrive)
		})
	})
}

// driver is the route.Network of one operation.
type driver struct {
	*machine
	op     route.Operation
	ended  func()
	wakeAt time.Duration
}

func (d *driver) Open(call *route.Call) route.Stream { return &stream{driver: d, call: call} }
func (d *driver) Wake()                              { after(0, d.step) }

func (d *driver) step() {
	if d.op == nil || d.dead {
		return
	}
	d.op.Step(now)
	for _, addr := range d.router.Probes() {
		to := byAddr[addr]
		l := d.linkTo(to)
		tally["hellos"]++
		after(l.readyAt-now, func() {
			d.send(to, l, 0, func() { to.send(d.machine, l, 0, func() { d.router.Reached(now, addr, true) }) })
		})
	}
	if d.op.Done() {
		d.op = nil
		d.ended()
	} else if d.wakeAt <= now || d.op.Wake() < d.wakeAt {
		d.wakeAt = max(d.op.Wake(), now+time.Microsecond)
		after(d.wakeAt-now, func() {
			if d.wakeAt == now {
				d.step()
			}
		})
	}
}

type stream struct {
	*driver
	call                    *route.Call
	sent, withdrawn, closed bool
}

func (s *stream) Release([]byte) {}
func (s *stream) Close()         { s.withdrawn, s.closed = true, true }

func (s *stream) Withdraw() bool {
	s.withdrawn = true
	return !s.sent
}

func (s *stream) SendAfter(pause time.Duration) {
	s.sent = false
	after(pause, s.Send)
}

func (s *stream) Send() {
	if s.withdrawn {
		return
	}
	to := byAddr[s.call.Addr]
	l := s.linkTo(to)
	if now < l.readyAt {
		s.SendAfter(l.readyAt - now)
		return
	}
	if s.sent = true; s.call.Method == protocol.MethodParcel && *itemCost > 0 {
		s.charge(time.Duration(len(routetest.Decode[protocol.Parcel](s.call.Request).Items)) * *itemCost)
	}
	back := func(bytes int, arrive func()) {
		to.send(s.machine, l, bytes, func() {
			if !s.closed {
				arrive()
				s.step()
			}
		})
	}
	s.send(to, l, fullSize(s.call), func() {
		arrived := now
		if behind := to.behind(); behind > 4*flow.QueueTarget && s.call.Age(now) < flow.Eldest && (s.call.Method == protocol.MethodWave || s.call.Method == protocol.MethodWrite) {
			tally["busy"]++
			back(0, func() {
				if !s.call.Busy(now, min(behind, flow.MaxPause)) {
					s.call.Ended(now)
					s.call.Fail(route.Busy, errors.New("busy"))
				}
			})
			return
		}
		to.serve(s.call, func(frame []byte) {
			report := flow.Report{Explained: now - arrived}
			back(0, func() {
				s.call.Heard(now, report)
				s.call.Deliver(now, frame)
			})
		})
	})
}
