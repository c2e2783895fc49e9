package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// abandonAheadOfTheLeader has the followers commit an entry by census while their leader hears nothing, and a write given up
// whose sender had seen that entry, as a follower's answer lets it. After meanwhile, the leader hears again and the write arrives.
func (w *world) abandonAheadOfTheLeader(points []point, meanwhile func()) {
	w.deliverAheadOfTheLeader(w.giveUp(points), meanwhile)
}

// giveUp has a write of the first client's fail, and returns its call, which was held up.
func (w *world) giveUp(points []point) (held *exchange) {
	c := w.clients[0]
	w.weather.intercept = func(_ *machine, x *exchange) bool {
		if x.method == protocol.MethodWrite {
			held = x
		}
		return held == x
	}
	if w.write(c, points) == nil {
		w.failf("the story is stuck before a write is abandoned")
	}
	w.weather.intercept, c.router = nil, w.newClient().router
	w.complain(w.write(c, w.spread()))
	return held
}

func (w *world) deliverAheadOfTheLeader(held *exchange, meanwhile func()) {
	c, r := w.clients[0], w.quietRange()
	log := r.leader.node.Log.Group(pointsRange)
	entry := log.Last()
	entry.Index++
	w.weather.withhold = func(_, to *machine, _ *node.Envelope) bool { return to == r.leader && log.Last().Index >= entry.Index }
	c.write(w.spread(), w.complain)
	w.until("the followers have the entry", func() bool {
		return r.keepers[0].hasSynced(pointsRange, entry) && r.keepers[1].hasSynced(pointsRange, entry) && r.witnesses[0].hasSynced(pointsRange, entry)
	})
	r.keepers[0].readWithin(beforeElection, r)
	if r.keepers[0].node.Log.Group(pointsRange).HardState().Commit < entry.Index || log.HardState().Commit >= entry.Index {
		w.failf("the story is stuck before a follower is ahead of the leader")
	}
	var request protocol.WriteRequest
	r.leader.decode(held, &request)
	request.Pieces[0].Seen = whereabouts.StampAt(r.Epoch, entry.Index)
	held.request, _ = request.MarshalMsg(nil)

	meanwhile()
	w.weather.withhold = nil
	w.runFor(time.Second)
	w.resend(r.leader.self.Addr, held)
	w.runFor(time.Second)
}

func proposeAtOnce(w *world) {
	rememberAll(w)
	w.shape.tuning.MessageBytes = 40
}

func TestAnAbandonedWriteThatSawAFollowersCommitUndoesNoCorrection(t *testing.T) {
	tellShaped(t, proposeAtOnce, func(w *world) {
		w.holdDice(true)
		w.quietRange()
		points, corrector := w.spread(), w.newClient()
		w.complain(w.write(w.clients[0], w.spread()))
		w.complain(w.write(corrector, w.spread()))
		w.abandonAheadOfTheLeader(points, func() {
			corrector.write(points, w.complain)
			w.runFor(beforeElection / 4)
		})
		w.readOften()
	})
}

func TestACorrectionTakesNoValueFromAnAbandonedWriteThatSawAFollowersCommit(t *testing.T) {
	tellShaped(t, proposeAtOnce, func(w *world) {
		w.holdDice(true)
		w.quietRange()
		points, corrector := w.spread(), w.newClient()
		w.complain(w.write(corrector, points))
		w.complain(w.write(w.clients[0], points)) // so that the correction is turned back
		var resume func()
		w.abandonAheadOfTheLeader(points, func() { resume = w.pauseSecondAttempt(corrector, points) })
		resume()
		w.readOften()
	})
}

func TestAnAbandonedWriteThatSawAFollowersCommitIsShutOutByAYield(t *testing.T) {
	for name, shutsOut := range map[string]bool{"with a yield": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			tellShaped(t, proposeAtOnce, func(w *world) {
				w.holdDice(true)
				w.quietRange()
				admin := w.newClient()
				shutOut := func(meter string) {
					erase := admin.router.Erase(admin, protocol.EraseRequest{Spans: []keys.Span{keys.Meter("", meter)}, Yield: new(protocol.Claimant)}, queryPatience)
					admin.run(erase, time.Minute, func() {}, func() { w.complain(erase.Err()) })
				}
				shutOut("41") // so that the admin knows the leader
				w.runFor(2 * time.Second)
				w.complain(w.write(w.clients[0], w.readingOf("", "42")))
				points := w.readingOf("", "42")
				w.abandonAheadOfTheLeader(points, func() {
					if shutsOut {
						shutOut("42")
					}
					w.runFor(beforeElection / 4)
				})
				w.complain(w.await(func(then func(error)) { admin.query(everything, then) }))
				landed := false
				for _, r := range admin.answer {
					landed = landed || r.point == points[0]
				}
				if landed == shutsOut {
					w.failf("whether the abandoned write has landed: %v", landed)
				}
			})
		})
	}
}

func TestAnAbandonedFirstWriteThatSawAFollowersCommitCrossesNoDeleteByMeter(t *testing.T) {
	tellShaped(t, proposeAtOnce, func(w *world) {
		w.holdDice(true)
		w.quietRange()
		a := w.hireAdmin()
		w.complain(w.write(w.clients[0], w.spread()))
		held := w.giveUp(w.readingOf("1", "42"))
		w.complain(w.await(func(then func(error)) {
			a.delete(read.Request{Meters: []string{"42"}, From: keys.MinTime, To: keys.MaxTime}, then)
		}))
		// The attempt that follows the directory's entries waits until the leader hears nothing.
		writer, attempts, paused := w.newClient(), map[*route.Call]int{}, true
		w.complain(w.write(writer, w.spread()))
		writer.timeout, writer.detains = time.Minute, func(call *route.Call) bool {
			if call.Method == protocol.MethodWrite && attempts[call] == 0 {
				attempts[call] = len(attempts) + 1
			}
			return paused && attempts[call] > 2
		}
		writer.write(append(w.readingOf("1", "42"), w.readingOf("1", "42")...), w.complain) // large enough to be proposed at once
		w.until("the meter is in the directory", func() bool { return len(attempts) > 2 })
		w.deliverAheadOfTheLeader(held, func() {
			paused = false
			w.runFor(beforeElection / 4)
		})
		w.readOften()
	})
}
