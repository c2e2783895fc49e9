package burstsim

import (
	"errors"
	"math/rand/v2"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
)

const (
	stepCost = 15 * time.Microsecond
	// A caller gives up after timeout.
	timeout = 5 * time.Second
)

var errBusy, errTimeout = errors.New("busy"), errors.New("timed out")

// client has a real router and follower.
type client struct {
	*machine
	router   *caller.Caller
	follower *read.Follower
}

func (w *world) newClient() *client {
	c := &client{machine: w.newMachine(w.ClientCores)}
	c.idleAlong(0.1 * float64(w.ClientCores)) // its writes
	c.router = caller.New(route.Config{
		Seeds: []string{w.servers[w.rand.IntN(w.Servers)].addr}, Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), TimeOfDay: func() int64 { return present },
	})
	c.start(func(network route.Network) route.Operation {
		c.follower = c.router.Follow(network, read.Following{Bytes: 256 << 20, Cores: w.ClientCores, Start: c.start})
		return c.follower
	})
	return c
}

func (c *client) start(prepare func(route.Network) route.Operation) {
	d := &driver{client: c, stepped: func() {}}
	d.op = prepare(d)
	d.Wake()
}

// query calls done once the answer has been read, which takes the given time.
func (c *client) query(request read.Request, reading time.Duration, done func(*read.Query)) {
	d, deadline := &driver{client: c}, c.now+timeout
	q := c.router.Query(d, request)
	d.op, d.stepped = q, func() {
		for q.Next() { // the points are made up
		}
		if c.now > deadline {
			q.Close(errTimeout)
		}
		if q.Done() && q.Err() != nil {
			done(q)
		} else if q.Done() {
			c.work(flow.Small, reading, func() { done(q) })
		}
	}
	d.Wake()
}

// driver is the route.Network of one operation. Each step waits for the core behind all others, as a goroutine does.
type driver struct {
	*client
	op       route.Operation
	stepped  func()
	runnable bool
	wakeAt   time.Duration
}

func (d *driver) Open(call *route.Call) route.Stream {
	return &stream{driver: d, call: call, to: d.byAddr[call.Addr]}
}

func (d *driver) Wake() {
	if !d.runnable && d.op != nil {
		d.runnable = true
		d.work(flow.Small, stepCost, d.takeStep)
	}
}

func (d *driver) takeStep() {
	if d.runnable = false; d.op == nil {
		return
	}
	d.op.Step(d.now)
	d.stepped()
	for _, addr := range d.router.Probes() {
		to := d.byAddr[addr]
		d.step().Hellos++
		d.send(to.machine, 0, func() { to.send(d.machine, 0, func() { d.router.Reached(d.now, addr, true) }) })
	}
	if d.op.Done() {
		d.op, d.stepped = nil, nil
	} else {
		d.setTimer()
	}
}

func (d *driver) setTimer() {
	if at := max(d.op.Wake(), d.now+1); at < d.now+time.Hour && (d.wakeAt <= d.now || at < d.wakeAt) {
		d.wakeAt = at
		d.after(at-d.now, func() {
			if d.op != nil && d.op.Wake() <= d.now {
				d.Wake()
			} else if d.op != nil {
				d.setTimer()
			}
		})
	}
}

type stream struct {
	*driver
	call                                         *route.Call
	to                                           *server
	age, arrivedAt, pause                        time.Duration
	sent, answered, withdrawn, closed, cancelled bool
}

func (*stream) Release([]byte) {}

func (s *stream) Close() {
	if s.withdrawn, s.closed = true, true; s.sent && !s.answered && s.call.Class != flow.Small {
		s.send(s.to.machine, 0, func() { s.cancelled = true })
	}
}

func (s *stream) Withdraw() bool {
	s.withdrawn = true
	return !s.sent
}

func (s *stream) SendAfter(pause time.Duration) { s.after(pause, s.Send) }

func (s *stream) Send() {
	if !s.withdrawn {
		s.sent, s.age = true, s.call.Age(s.now)
		s.send(s.to.machine, len(s.call.Request), func() {
			s.arrivedAt = s.now
			s.to.serve(s)
		})
	}
}

func (s *stream) refuse(retryAfter time.Duration) {
	s.to.send(s.machine, 0, func() {
		if s.sent = false; !s.closed && !s.call.Busy(s.now, retryAfter) {
			s.call.Ended(s.now)
			s.call.Fail(route.Busy, errBusy)
			s.Wake()
		}
	})
}

// answer sends a frame that stands for so many bytes.
func (s *stream) answer(frame []byte, bytes int, congested bool) {
	report := flow.Report{Explained: s.now - s.arrivedAt, Congested: congested, Pause: s.pause}
	s.to.send(s.machine, bytes, func() {
		if s.answered = true; !s.closed {
			s.call.Heard(s.now, report)
			s.call.Deliver(s.now, frame)
			s.Wake()
		}
	})
}
