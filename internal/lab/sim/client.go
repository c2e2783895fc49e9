package sim

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/write"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

const (
	feeders       = 6
	metersEach    = 6
	writeTimeout  = 3 * time.Second
	queryPatience = 2 * time.Second
	rouseWithin   = 10 * time.Millisecond
)

// client does one thing after another. It alone writes its meters, with rising
// values, so the ledger knows the order of the writes to every key.
type client struct {
	// random is unset in one that only drives an operation on another's router.
	random
	w      *world
	number int
	router *caller.Caller
	// heardOf holds the addresses that it was given or has been told of.
	heardOf []string
	// latest is the time of its newest readings.
	latest int64
	// answer and gaps are those of its last query.
	answer []reading
	gaps   []scan.Gap
	busy   bool
	// contested says that its last write was left in doubt, and had a point that was corrected or deleted.
	contested bool
	// active is set while it works. naps counts its pauses, so that a pause can be cut short.
	active bool
	naps   int
	// op is the running operation, which ends at deadline.
	op       route.Operation
	deadline time.Duration
	poll     func()
	wakeAt   time.Duration
	// detains, if set, says which calls are to be held up on their way. timeout takes the place of writeTimeout.
	detains func(*route.Call) bool
	timeout time.Duration
	// leastStride, unless zero, has progress renew that timeout for a joiner's write. errandLimit, unless zero, bounds the whole.
	leastStride int
	errandLimit time.Duration
	// straggles has half of its write calls arrive late, on a connection that has closed.
	straggles bool
	// deaf leaves its probes unanswered.
	deaf bool
	// carry, if set, takes its write calls in place of the network.
	carry func(addr string, x *exchange)
	// within, if set, runs its steps, for a client that is part of a node.
	within func(step func())
}

func (w *world) newClient() *client { return w.newClientOf(w.newStream("client")) }

// newClientOf forks the client's stream from its owner's.
func (w *world) newClientOf(owner random) *client { return w.newClientWith(owner, queryPatience) }

func (w *world) newClientWith(owner random, patience time.Duration) *client {
	seeds := w.seeds()
	// A client that is given no live member can do nothing.
	if at := slices.IndexFunc(w.machines, (*machine).guides); at >= 0 && !w.anyGuides(seeds) {
		seeds = append(seeds, w.machines[at].self.Addr)
	}
	router := caller.New(route.Config{Seeds: seeds, Cluster: w, Rand: owner.fork(), Patience: patience, IndexLife: w.indexLife, Scattered: w.scattered})
	return &client{random: random{owner.fork()}, w: w, number: len(w.clients), router: router, heardOf: seeds}
}

// scaleIndexLife shrinks the client's two minutes as the retry table has been shrunk.
func (w *world) scaleIndexLife() {
	w.indexLife = 2 * time.Minute * time.Duration(w.shape.tuning.RetryWriters) / time.Duration(replica.DefaultTuning().RetryWriters)
}

func (m *machine) answers() bool { return m.process != nil && !m.paused }

func (m *machine) isMember() bool { return m.answers() && m.node.Settings().ID != "" }

// guides leaves out a node that has lost its disk and cannot find the cluster again:
// it is cut off, or it is blank and its --join names no live member.
func (m *machine) guides() bool {
	if !m.answers() || !m.lost || m.node.Ready() {
		return m.answers()
	}
	w := m.w
	return !slices.ContainsFunc(w.machines, func(other *machine) bool { return !w.linked(m, other) }) &&
		(m.isMember() || slices.ContainsFunc(m.joins, func(addr string) bool { return w.byAddr[addr].isMember() }))
}

func (w *world) anyGuides(addrs []string) bool {
	return slices.ContainsFunc(addrs, func(addr string) bool { return w.byAddr[addr].guides() })
}

func (c *client) noteAddresses(frame []byte) {
	for _, m := range c.w.machines {
		if addr := m.self.Addr; !slices.Contains(c.heardOf, addr) && bytes.Contains(frame, []byte(addr)) {
			c.heardOf = append(c.heardOf, addr)
		}
	}
}

// restartIfStranded gives the client new seeds if every machine that it has ever heard of is away.
func (c *client) restartIfStranded() (restarted bool) {
	if c.w.anyGuides(c.heardOf) {
		return false
	}
	c.w.counts["stranded clients"]++
	fresh := c.w.newClientOf(c.random)
	c.router, c.heardOf = fresh.router, fresh.heardOf
	return true
}

// Open implements route.Network.
func (c *client) Open(call *route.Call) route.Stream {
	w, op := c.w, c.op
	x := &exchange{w: w, addr: call.Addr, method: call.Method, request: call.Request, class: call.Class, deadline: c.deadline}
	x.straggles = c.straggles && carriesPoints(call.Method, call.Request)
	x.busy = func(retryAfter time.Duration) {
		if !call.Busy(w.now, retryAfter) {
			call.Ended(w.now)
			x.fail(route.Busy)
		}
	}
	x.deliver = func(frame []byte, report flow.Report) {
		c.noteAddresses(frame)
		call.Heard(w.now, report)
		call.Deliver(w.now, frame)
		c.step(op)
	}
	x.fail = func(failure route.Failure) {
		call.Fail(failure, errConnection)
		c.step(op)
	}
	return &stream{exchange: x, client: c, call: call}
}

// Wake implements route.Network.
func (c *client) Wake() {
	op := c.op
	c.w.after(0, func() { c.step(op) })
}

// stream is a client's side of an exchange.
type stream struct {
	*exchange
	client          *client
	call            *route.Call
	sent, withdrawn bool
}

func (s *stream) Send() {
	if detains := s.client.detains; !s.withdrawn && detains != nil && detains(s.call) {
		s.SendAfter(10 * time.Millisecond)
	} else if !s.withdrawn {
		s.sent, s.age = true, s.call.Age(s.w.now)
		s.client.send(s.call.Addr, s.exchange)
	}
}

func (c *client) send(addr string, x *exchange) {
	if c.carry != nil && carriesPoints(x.method, x.request) {
		c.carry(addr, x)
	} else {
		c.w.call(addr, x)
	}
}

func (s *stream) SendAfter(pause time.Duration) {
	s.sent = false
	s.w.after(pause, s.Send)
}

func (s *stream) Withdraw() (unsent bool) {
	s.withdrawn = true
	return !s.sent
}

func (s *stream) Release([]byte) {}
func (s *stream) Close()         { s.closed, s.withdrawn = true, true }

func (c *client) answerProbes() {
	c.probe()
}

func (c *client) probe() {
	for _, addr := range c.router.Probes() {
		if !c.deaf {
			c.router.Reached(c.w.now, addr, c.w.byAddr[addr].answers())
		}
	}
}

// run drives an operation. poll is called after each step; done when it has ended.
func (c *client) run(op route.Operation, limit time.Duration, poll, done func()) {
	c.answerProbes()
	c.op, c.deadline, c.busy = op, c.w.now+limit, true
	c.poll = func() {
		if poll(); op.Done() {
			c.op, c.busy = nil, false
			done()
			op.Close(nil)
		}
	}
	c.wakeAt = 0
	c.step(op)
}

func (c *client) step(op route.Operation) {
	if c.within != nil {
		c.within(func() { c.stepNow(op) })
	} else {
		c.stepNow(op)
	}
}

func (c *client) stepNow(op route.Operation) {
	if c.op != op || op == nil {
		return
	}
	w := c.w
	if w.now > c.deadline+time.Second {
		op.Close(write.ErrTimeout)
	} else {
		w.stepOperation(op)
	}
	if w.scattered != 0 {
		c.probe() // a write waits for a gatherer that answers
	}
	if c.poll(); c.op == op && (c.wakeAt <= w.now || op.Wake() < c.wakeAt) {
		c.wakeAt = max(op.Wake(), w.now+time.Microsecond)
		w.after(c.wakeAt-w.now, func() { c.step(op) })
	}
}

// workAfter starts the client's next operation after a pause, in place of any that was planned.
func (c *client) workAfter(pause time.Duration) {
	w := c.w
	c.naps++
	nap := c.naps
	w.after(pause, func() {
		if !c.active || c.busy || c.naps != nap {
			return
		}
		// Operations come in bursts, since most mistakes need two that are close together.
		next := func(error) { c.workAfter(c.upTo(pick(c, w.shape.think, w.shape.think, rouseWithin))) }
		if c.chance(0.5) {
			c.write(c.drawPoints(), next)
		} else {
			if m := pick(c, w.machines...); m.answers() && c.chance(0.3) {
				m.after(0, m.checkWhereabouts)
			}
			c.query(c.drawQuery(c.random), next)
		}
	})
}

// rouse makes idle clients act at once, so that a fault meets operations in flight.
func (w *world) rouse() {
	for _, c := range w.clients {
		if c.active && !c.busy && c.chance(0.6) {
			c.workAfter(c.upTo(rouseWithin))
		}
	}
}

func (c *client) meter(i int) (meter string, home int) {
	number := c.number*metersEach + i
	return strconv.Itoa(100 + number), number % feeders
}

func (c *client) drawPoints() []point {
	w := c.w
	c.latest++
	if w.wide && c.chance(0.7) {
		return c.everyFeeder()
	}
	points := make([]point, 1+c.rand.IntN(pick(c, 2, 20)))
	for i := range points {
		meter, feeder := c.meter(c.rand.IntN(metersEach))
		at := c.latest - c.rand.Int64N(min(c.latest, pick[int64](c, 1, 3, 1000)))
		// Meters change feeder now and then, so new directory entries never stop.
		if c.chance(0.05) {
			feeder = c.rand.IntN(feeders)
		}
		points[i] = point{keys.Series{Feeder: strconv.Itoa(feeder), Meter: meter, Channel: pick(c, "kw", "kw", "v")}, at * int64(w.shape.interval)}
	}
	if c.chance(0.2) {
		meter, feeder := w.roamer(c.random)
		points[0].Series = keys.Series{Feeder: feeder, Meter: meter, Channel: "of " + strconv.Itoa(c.number)}
	}
	return points
}

func (a attempt) builder() *batch.Builder {
	builder := new(batch.Builder)
	for i, p := range a.points {
		builder.Add([]byte(p.Key()), p.time, a.values[i])
	}
	return builder
}

func (c *client) write(points []point, then func(error)) {
	w := c.w
	if points = slices.Clone(points); w.unique {
		for i := range points {
			feeder, _ := strconv.Atoi(points[i].Feeder)
			points[i].time += int64(feeder)
		}
	}
	attempt := w.ledger.begin(points)
	timeout := cmp.Or(c.timeout, writeTimeout)
	op := c.router.Write(c, attempt.builder(), timeout)
	// The ledger has no reading both with a feeder and with none.
	passChecks := func() {
		for _, check := range op.TakeChecks() {
			op.Checked(check, true)
		}
	}
	c.run(op, timeout, passChecks, func() {
		err := op.Err()
		w.logf("client %d wrote %v from %v: %v", c.number, attempt.points, attempt.values[0], err)
		w.ledger.end(attempt)
		expired, _ := errors.AsType[*write.ExpiredError](err)
		if w.admin != nil && (err == nil || expired != nil) {
			w.complain(w.ledger.expire(attempt, expired, w.admin.horizons))
		}
		if expired != nil {
			w.counts["writes too old"]++
			err = nil
		}
		switch {
		case err == nil:
			w.counts["writes saved"]++
			w.ledger.acknowledge(attempt)
			w.alertWatchers(points)
		case errors.Is(err, route.ErrRefused):
			w.counts["writes refused"]++
			w.complain(w.ledger.refuse(attempt))
		default:
			// No run is long enough for a range to forget a receipt.
			if w.counts["writes unknown"]++; strings.Contains(err.Error(), "no longer knows") {
				w.failf("a gathered write has no outcome: %v", err)
			}
		}
		c.contested = leftInDoubt(err) && w.checkDoubt(attempt, err)
		then(err)
	})
}

func (c *client) drawQuery(r random) read.Request {
	w := c.w
	request := read.Request{From: keys.MinTime, To: keys.MaxTime, Partial: r.chance(0.2)}
	if r.chance(0.3) {
		request.From = r.rand.Int64N(c.latest+1) * int64(w.shape.interval)
	}
	if r.chance(0.5) {
		meter, _ := pick(r, w.clients...).meter(r.rand.IntN(metersEach))
		if r.chance(0.3) {
			meter, _ = w.roamer(r)
		}
		request.Meters, request.Short = []string{meter}, r.chance(0.7)
	} else {
		first := r.rand.IntN(feeders)
		request.Spans = []keys.Span{keys.Feeders(strconv.Itoa(first), strconv.Itoa(first+pick(r, 0, 0, 3)))}
	}
	return request
}

func (c *client) query(request read.Request, then func(error)) {
	w := c.w
	owed, began := w.ledger.owed(&request), w.ledger.tick()
	var answer []reading
	query := c.router.Query(c, request)
	collect := func() {
		for query.Next() {
			run := query.Columns()
			if strings.HasPrefix(run.Channel, secretChannel) {
				continue
			}
			for i, at := range run.Times {
				series := keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}
				answer = append(answer, reading{point{series, at}, run.Values[i]})
			}
		}
	}
	c.run(query, math.MaxInt64/2, collect, func() {
		_, err := query.Outcome()
		c.answer, c.gaps = answer, query.Gaps()
		w.logf("client %d read %v %v: %d points, %d gaps, %v", c.number, request.Meters, request.Spans, len(answer), len(query.Gaps()), err)
		w.logValue("its points", answer)
		for _, gap := range query.Gaps() {
			w.logValue("a gap", gap.Span, gap.Reason, gap.Lost)
		}
		w.complain(w.ledger.see(&request, began, answer))
		switch {
		case err != nil:
			w.counts["queries failed"]++
		case len(query.Gaps()) > 0:
			w.counts["queries partial"]++
		default:
			w.counts["queries whole"]++
		}
		if err == nil {
			w.complain(checkComplete(&request, w.ledger.undisturbed(owed, began), answer, query.Gaps()))
		}
		then(err)
	})
}

func (w *world) complain(err error) {
	if err != nil {
		w.failf("%v", err)
	}
}
