package sim

import (
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const maxLateCalls = 6

// keptFor is longer than a leader keeps batches.
const keptFor = 7 * time.Second

// corrector writes a few keys again and again, from several processes in turn. It gives up half of its writes
// while a call is on its way, and that call arrives later: just before, beside or after another write, or at a new leader.
// Each write ends before the next begins, so the ledger knows which value must win.
type corrector struct {
	random
	w         *world
	processes [3]*client
	series    []keys.Series
	// latest is the last of the few times that it writes, in intervals.
	latest int64
	// late has the calls that are on their way, oldest first.
	late []*exchange
	// wrong are the points of the last write to be given up.
	wrong  []point
	active bool
}

func (w *world) hireCorrector() (dismiss func()) {
	c := &corrector{random: w.newStream("corrector"), w: w, latest: 9, active: true}
	if w.lingering {
		c.latest = 10_000 // past the others' times, or any of their forgotten writes would turn its calls back
	}
	for i := range c.processes {
		c.processes[i] = w.newClientOf(c.random)
	}
	meter, feeder := pick(c, w.clients...).meter(c.rand.IntN(metersEach))
	for _, channel := range []string{"amended", "redone"} {
		c.series = append(c.series, keys.Series{Feeder: strconv.Itoa(feeder), Meter: meter, Channel: channel})
	}
	c.work()
	return func() { c.active = false }
}

// commitTime is about the longest that a healthy range takes to save a write.
func (w *world) commitTime() time.Duration { return 2*w.shape.slowDisk + 5*time.Millisecond }

func (c *corrector) work() {
	w := c.w
	// A late call must do its harm, and be seen to, before the next write covers that up.
	deliverAndRead := func() {
		c.deliverSome(pick(c, 1, 2, maxLateCalls))
		c.readAfter(w.commitTime(), func([]reading) { c.rest() })
	}
	abandon := func(then func()) { c.write(pick(c, 1, 2, 2, 3), then) }
	correct := func(then func()) { abandon(func() { c.write(0, then) }) }
	switch n := c.rand.IntN(28); {
	case !c.active:
	case w.lingering && n%2 == 1:
		c.linger(nil)
	case n == 0:
		c.restore()
	case n < 11:
		abandon(func() { w.later(0, c.work) })
	case n < 13:
		correct(func() { c.passLead(deliverAndRead) })
	case n < 17:
		correct(func() { c.crowd(deliverAndRead) })
	case n < 18:
		abandon(func() { c.writeThroughStall(deliverAndRead) })
	default:
		correct(deliverAndRead)
	}
}

func (c *corrector) drawPoints() (points []point) {
	w := c.w
	if c.chance(0.05) {
		c.latest++
	}
	// A long write fills an entry, and so is proposed while another is in flight.
	count := pick[int64](c, 1, 1, 2, 8, 30, 30)
	for range count {
		points = append(points, point{pick(c, c.series...), (c.latest - c.rand.Int64N(2+count/10)) * int64(w.shape.interval)})
	}
	return points
}

// write is given up at its lastCall, unless that is zero or it ends sooner.
func (c *corrector) write(lastCall int, then func()) {
	w, turn := c.w, c.rand.IntN(len(c.processes))
	p, points := c.processes[turn], c.wrong
	if lastCall != 0 || points == nil || c.chance(0.3) {
		points = c.drawPoints()
	}
	if c.wrong = nil; lastCall != 0 {
		c.wrong = points
	}
	chased := lastCall == 0 && c.chance(0.4)
	p.giveUpAt(lastCall, func(x *exchange) {
		c.late = append(c.late[max(0, len(c.late)+1-maxLateCalls):], x)
		c.processes[turn] = w.newClientOf(c.random) // the old one's next write would shut this one out
	}, func(addr string, x *exchange) {
		if chased {
			w.call(addr, x)
			w.after(pick(c, time.Millisecond, 3*time.Millisecond), c.deliver)
			return
		}
		lead := pick(c, 0, w.commitTime()/4, w.commitTime())
		for range pick(c, 0, 0, 1, 2) {
			w.after(pick(c, 0, 0, c.upTo(w.commitTime()/2)), c.deliver)
		}
		w.after(lead, func() { w.call(addr, x) })
	})
	p.write(points, func(error) {
		p.carry = nil
		w.after(0, then)
	})
}

// giveUpAt has the client cancel its write at the call of that number, which goes to hold. The others go to send.
func (c *client) giveUpAt(lastCall int, hold func(*exchange), send func(addr string, x *exchange)) {
	calls := 0
	c.carry = func(addr string, x *exchange) {
		if calls++; calls != lastCall {
			send(addr, x)
			return
		}
		hold(x)
		c.w.after(0, c.giveUp)
	}
}

func (c *client) giveUp() {
	if write, ok := c.op.(*write.Write); ok {
		write.Stop(context.Canceled)
		c.step(write)
	}
}

func (c *corrector) deliverSome(calls int) {
	for range calls {
		c.deliver()
	}
}

func (c *corrector) deliver() {
	w := c.w
	if len(c.late) == 0 {
		return
	}
	at := pick(c, len(c.late)-1, c.rand.IntN(len(c.late)))
	if w.deliverLate(c.late[at]) {
		c.late = slices.Delete(c.late, at, at+1)
	}
}

// deliverLate has a write's call arrive at the machine that now leads its range, if any. Its sender might have tried any seat.
func (w *world) deliverLate(x *exchange) bool {
	if x.method != protocol.MethodWrite {
		w.counts["abandoned offers delivered"]++
		w.resend(x.addr, x)
		return true
	}
	var request protocol.WriteRequest
	_, err := request.UnmarshalMsg(x.request)
	w.complain(err)
	t := w.aimAt(request.Pieces[0].Range)
	if t != nil {
		w.counts["abandoned calls delivered"]++
		w.resend(t.leader.self.Addr, x)
	}
	return t != nil
}

func (c *corrector) span() keys.Span { return keys.Meter(c.series[0].Feeder, c.series[0].Meter) }

// aim returns the range of its keys, or nil if no fault may strike that now.
func (c *corrector) aim() *target {
	w, routes := c.w, c.w.newestRoutes()
	if at := slices.IndexFunc(routes, func(r cluster.Route) bool { return r.Span.Overlaps(c.span()) }); at >= 0 && c.active && !w.lull {
		if t := w.aimAt(routes[at].ID); t != nil && t.usual() {
			return t
		}
	}
	return nil
}

func (c *corrector) passLead(then func()) {
	if t := c.aim(); t != nil {
		t.order(func(r *replica.LedRange) bool { return r.Transfer(t.seatOf(t.keepers[0])) })
	}
	c.w.after(c.upTo(4*c.w.commitTime()), then)
}

// writeThroughStall may have the leader call a write's outcome unknown, yet keep the lead and commit it.
func (c *corrector) writeThroughStall(then func()) {
	if t, length := c.aim(), time.Second/2+c.upTo(time.Second); t != nil {
		for _, m := range append(t.witnesses, t.keepers[0]) {
			if m.answers() {
				m.paused = true
				c.w.later(length, m.resume)
			}
		}
	}
	// Its many attempts would use up the late calls while they can only be refused.
	spared := c.late
	c.late = nil
	c.write(0, func() { c.late = spared; then() })
}

// crowd writes an old reading of each series, or so many other series that the leader forgets some or all of what came before.
func (c *corrector) crowd(then func()) {
	w, series := c.w, c.series[0]
	points := []point{{c.series[0], 0}, {c.series[1], 0}}
	for i := range pick(c, 0, 1, 2) * w.shape.tuning.RecentSeries {
		series.Channel = "crowd" + strconv.Itoa(i)
		points = append(points, point{series, 0})
	}
	pick(c, c.processes[:]...).write(points, func(error) { w.after(0, then) })
}

// linger gives up writes and corrects them, until it holds enough of their calls. Those arrive once the leader has forgotten the corrections.
func (c *corrector) linger(held []*exchange) {
	w := c.w
	switch {
	case !c.active:
	case len(held) < maxLateCalls/2:
		c.write(pick(c, 1, 2, 3), func() {
			held = append(held, slices.DeleteFunc(c.late, func(x *exchange) bool { return !carriesPoints(x.method, x.request) })...)
			c.late = nil
			c.write(0, func() { w.later(0, func() { c.linger(held) }) })
		})
	default:
		c.crowdUntil(w.now+keptFor, func() {
			c.late = held
			c.deliverSome(len(held))
			c.readAfter(w.commitTime(), func([]reading) { c.rest() })
		})
	}
}

func (c *corrector) crowdUntil(end time.Duration, then func()) {
	if c.w.now >= end {
		then()
	} else if c.active {
		c.crowd(func() { c.w.later(c.upTo(time.Second), func() { c.crowdUntil(end, then) }) })
	}
}

// readAfter passes on the answer, or rests if there is none.
func (c *corrector) readAfter(pause time.Duration, then func([]reading)) {
	w, p := c.w, pick(c, c.processes[:]...)
	w.after(pause, func() {
		p.query(read.Request{Spans: []keys.Span{c.span()}, From: (c.latest - 5) * int64(w.shape.interval), To: keys.MaxTime}, func(err error) {
			if err == nil {
				then(p.answer)
			} else {
				c.rest()
			}
		})
	})
}

func (c *corrector) rest() { c.w.later(c.upTo(50*time.Millisecond), c.work) }

// restore takes a step of a restore that finds all its points in place. It holds none, so a storm leaves no mark behind.
func (c *corrector) restore() {
	w, p := c.w, pick(c, c.processes[:]...)
	order := restoring.Order{Step: restoring.Claim, Run: 1, Strict: true}
	step := p.router.Erase(p, protocol.EraseRequest{Spans: []keys.Span{c.span()}, Mark: &order}, queryPatience)
	own := func(answer []reading) []reading {
		return slices.DeleteFunc(slices.Clone(answer), func(r reading) bool { return !slices.Contains(c.series, r.Series) })
	}
	p.run(step, math.MaxInt64/2, func() {}, func() {
		if step.Err() != nil {
			c.rest()
			return
		}
		c.readAfter(0, func(before []reading) {
			c.deliverSome(maxLateCalls)
			c.readAfter(w.commitTime(), func(after []reading) {
				if !slices.Equal(own(before), own(after)) {
					w.failf("a write that was given up undid a restore: %v became %v", own(before), own(after))
				}
				c.rest()
			})
		})
	})
}
