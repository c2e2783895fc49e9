package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// abandonWrite has a write cancelled while its calls are held up. The function that it returns delivers them.
func (w *world) abandonWrite(c *client, points []point) (deliver func()) {
	deliver = w.holdBack(protocol.MethodWrite, true)
	err := w.await(func(then func(error)) {
		c.write(points, then)
		w.after(100*time.Millisecond, func() {
			c.op.(*write.Write).Stop(context.Canceled)
			c.step(c.op)
		})
	})
	if w.weather.intercept = nil; !errors.Is(err, route.ErrUnknown) {
		w.failf("the story is stuck before a write is abandoned: %v", err)
	}
	return deliver
}

func TestAnAbandonedWriteUndoesNoCorrection(t *testing.T) {
	for name, between := range map[string]func(*world){
		"at once": func(*world) {},
		"after other writes": func(w *world) {
			w.underLoad(func() { w.runFor(keptFor) })
		},
		"under a new leader": func(w *world) {
			old := w.settled(pointsRange).leader
			old.stop(true)
			w.runFor(3 * time.Second)
			old.start()
			w.requireHealth()
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				w.complain(w.write(w.clients[0], w.spread()))
				points := w.spread()
				deliver := w.abandonWrite(w.clients[0], points)
				w.complain(w.write(w.newClient(), points))
				// So that the first client's next write does not shut out the abandoned one.
				w.clients[0].router = w.newClient().router
				between(w)
				deliver()
				w.readOften()
			})
		})
	}
}

// After some of these pauses the leader has called the correction's outcome unknown, yet keeps the lead and commits it.
func TestAnAbandonedWriteUndoesNoCorrectionThatOutlastedALossOfMajority(t *testing.T) {
	for pause := 400 * time.Millisecond; pause <= 1600*time.Millisecond; pause += 200 * time.Millisecond {
		t.Run(pause.String(), func(t *testing.T) {
			script(t, func(w *world) {
				w.holdDice(true)
				corrector := w.newClient()
				w.complain(w.write(w.clients[0], w.spread()))
				points := w.spread()
				deliver := w.abandonWrite(w.clients[0], points)
				w.complain(w.write(corrector, w.spread()))
				keepers, witnesses := w.seatsOfLastRange()
				leader := w.settled(pointsRange).leader
				for _, m := range slices.DeleteFunc(slices.Concat(keepers, witnesses), func(m *machine) bool { return m == leader })[:3] {
					m.paused = true
					w.after(pause, m.resume)
				}
				corrector.timeout = time.Minute
				w.complain(w.write(corrector, points))
				w.clients[0].router = w.newClient().router
				deliver()
				w.readOften()
			})
		})
	}
}

func TestAnAbandonedWriteUndoesNoCorrectionAmongForgottenWrites(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		points, other := w.spread(), w.newClient()
		deliver := w.abandonWrite(w.clients[0], points)
		w.complain(w.write(other, points))
		w.clients[0].router = w.newClient().router
		for end := w.now + keptFor; w.now < end; w.runFor(time.Second / 2) {
			w.complain(w.write(other, w.spread()))
		}
		deliver()
		w.readOften()
	})
}

// The abandoned copy is a second attempt, which the leader has asked for.
func TestAWriteAbandonedAfterItWasTurnedBackUndoesNoCorrection(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		c, points := w.clients[0], w.spread()
		w.complain(w.write(c, points))
		w.complain(w.write(w.newClient(), points))
		var held *exchange
		w.weather.intercept = func(to *machine, x *exchange) bool {
			var request protocol.WriteRequest
			if x.method == protocol.MethodWrite {
				if to.decode(x, &request); request.Pieces[0].BeganBy != 0 {
					held = x
				}
			}
			return held == x
		}
		if w.write(c, points) == nil || held == nil {
			w.failf("the story is stuck before a second attempt is held up")
		}
		w.weather.intercept = nil
		w.complain(w.write(w.newClient(), points[:3]))
		w.resend(w.settled(pointsRange).leader.self.Addr, held)
		w.runFor(time.Second)
		w.readOften()
	})
}

// pauseSecondAttempt begins a write that will be turned back, and holds it there. The function that it returns lets it end.
func (w *world) pauseSecondAttempt(c *client, points []point) (resume func()) {
	paused, waiting, ended := true, false, false
	c.timeout = time.Minute
	c.detains = func(call *route.Call) bool {
		var request protocol.WriteRequest
		if call.Method != protocol.MethodWrite {
			return false
		}
		_, _ = request.UnmarshalMsg(call.Request)
		waiting = waiting || request.Pieces[0].BeganBy != 0
		return paused && request.Pieces[0].BeganBy != 0
	}
	c.write(points, func(err error) { w.complain(err); ended = true })
	w.until("a second attempt waits", func() bool { return waiting })
	return func() {
		paused = false
		w.until("the write ends", func() bool { return ended })
	}
}

// Two writes meet, and one takes the other's value. A third, begun after the winner was read, must not take that value in turn.
func TestAWriteThatMeetsOthersIsNeverLostToAnEarlierOne(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		points := w.spread()[:1]
		w.complain(w.write(w.clients[0], points))
		first, third := w.newClient(), w.newClient()
		for _, c := range []*client{first, third, w.clients[0]} {
			w.complain(w.write(c, points))
		}
		resumeFirst := w.pauseSecondAttempt(first, points)
		w.complain(w.write(w.clients[0], w.spread())) // so that its next write is known to be later
		w.complain(w.write(w.clients[0], points))
		resumeThird := w.pauseSecondAttempt(third, points)
		resumeFirst()
		w.readOften()
		resumeThird()
		w.readOften()
	})
}

func TestWritersOfOneKeyAreAllServed(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		p, value, left := w.spread()[0], 0.0, 30*10
		var write func(c *client, times int)
		write = func(c *client, times int) {
			var points batch.Builder
			value++
			points.Add([]byte(p.Key()), p.time, value)
			op := c.router.Write(c, &points, time.Second)
			c.run(op, time.Second, func() {}, func() {
				if w.complain(op.Err()); times > 1 {
					w.after(0, func() { write(c, times-1) })
				}
				left--
			})
		}
		for range 30 {
			write(w.newClient(), 10)
		}
		w.until("all are saved", func() bool { return left == 0 })
	})
}

// rewindUnder loses a hundred entries that a client has heard of, and has the loss accepted.
func (w *world) rewindUnder(c *client) {
	w.complain(w.write(c, w.spread()))
	w.emptyMajorityOf(w.settled(pointsRange), func() {
		for range 100 {
			w.complain(w.write(c, w.spread()))
		}
	})
	w.heal()
	w.requireLossMarked()
	w.ledger.writeOff()
	w.sayResent()
}

func TestAnIndexFromBeforeALossLetsNoWriteCrossADelete(t *testing.T) {
	script(t, func(w *world) {
		w.hireAdmin()
		c := w.clients[0]
		w.rewindUnder(c)
		w.complain(w.write(w.newClient(), w.spread()))
		points := w.spread()
		deliver := w.abandonWrite(c, points)
		w.complain(w.await(func(then func(error)) {
			w.admin.delete(read.Request{Spans: allPoints.Spans, From: points[0].time, To: points[0].time + 1}, then)
		}))
		for range 110 { // so that the new log has an entry at the old index
			w.complain(w.write(w.admin.client, w.spread()))
		}
		deliver()
		w.readOften()
	})
}

func TestARepeatIsToldOfThePointsThatItsFirstAttemptLeftOut(t *testing.T) {
	script(t, func(w *world) {
		a, c := w.hireAdmin(), w.clients[0]
		w.runFor(clockLag)
		w.complain(w.await(func(then func(error)) { a.retain(time.Hour, then) }))
		points, ended := w.spread(), false
		points[1].time = keys.MaxTime / 4
		points[0] = points[1]
		w.complain(w.write(c, points[:1])) // so that the meter is stored
		// An attempt is saved and its answer lost, and the next waits until the retention is off.
		lost, retained := false, true
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if deliver := x.deliver; x.method == protocol.MethodWrite && retained {
				// The meter may be registered again first, and the answer to a notice has a horizon too.
				ofPoints := routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Kind == whereabouts.Points
				x.deliver = func(frame []byte, report flow.Report) {
					var reply protocol.WriteReply
					_, _ = reply.UnmarshalMsg(frame)
					if lost = lost || ofPoints && reply.Results[0].Horizon != nil; !lost {
						deliver(frame, report)
					}
				}
			}
			return false
		}
		c.timeout, c.detains = time.Minute, func(*route.Call) bool { return lost && retained }
		points[0].time = 0
		before := w.counts["writes too old"]
		c.write(points[:1], func(err error) { w.complain(err); ended = true })
		if w.runFor(time.Second); !lost {
			w.failf("the story is stuck before an answer is lost")
		}
		w.complain(w.await(func(then func(error)) { a.retain(0, then) }))
		retained = false
		if w.until("the write ends", func() bool { return ended }); w.counts["writes too old"] == before {
			w.failf("a point that was left out was acknowledged")
		}
	})
}

// The abandoned write lands between the correction's two attempts.
func TestACorrectionTakesNoValueFromAnAbandonedWrite(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		corrector, points := w.newClient(), w.spread()[:1]
		w.complain(w.write(corrector, points))
		w.complain(w.write(w.clients[0], points))
		deliver := w.abandonWrite(w.clients[0], points)
		resume := w.pauseSecondAttempt(corrector, points)
		deliver()
		resume()
		w.readOften()
	})
}
