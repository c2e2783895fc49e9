package sim

import (
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/protocol"
	"meterline/internal/whereabouts"
)

// abandonAheadOfTheLeader has the followers commit an entry by census while their leader hears nothing, and a write given up
// whose sender had seen that entry, as a follower's answer lets it. After meanwhile, the leader hears again and the write arrives.
func (w *world) abandonAheadOfTheLeader(points []point, meanwhile func()) {
	c := w.clients[0]
	var held *exchange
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

	r := w.quietRange()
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
