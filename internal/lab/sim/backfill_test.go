package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// slowBackfill writes old points, in calls that take longer to arrive than a leader keeps batches.
func (w *world) slowBackfill(meanwhile func()) error {
	w.holdDice(true)
	c, old := w.newClient(), w.spread()
	w.complain(w.write(c, w.spread()))
	var begun, arrived []*route.Call
	c.timeout, c.detains = time.Minute, func(call *route.Call) bool {
		if !slices.Contains(begun, call) {
			begun = append(begun, call)
			w.after(keptFor, func() { arrived = append(arrived, call) })
		}
		return call.Method == protocol.MethodWrite && !slices.Contains(arrived, call)
	}
	var outcome error
	ended := false
	c.write(old, func(err error) { outcome, ended = err, true })
	for ; !ended; w.runFor(time.Second) {
		meanwhile()
	}
	return outcome
}

func TestLiveReadingsStarveNoSlowBackfill(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.slowBackfill(func() {}))
		w.complain(w.slowBackfill(func() { w.complain(w.write(w.clients[0], w.spread())) }))
	})
}

// The leader forgets which keys the others wrote before a whole piece can arrive, and remembers only that their times were the same.
func TestReadingsAsOldStarveNoSlowBackfill(t *testing.T) {
	t.Parallel()
	playSeed(t, 1, func(w *world) {
		w.stage(func(w *world) {
			calm(w)
			s := &w.shape
			s.store.BlockPoints, s.store.PieceBytes, s.tuning.MaxHeadBytes, s.tuning.MaxLogBytes = 1000, 1<<20, 1<<30, 1<<30
		})
		w.holdDice(true)
		c, others := w.newClient(), w.spread()
		old := slices.Clone(others[:1])
		for i := range 60_000 { // at uneven times, which do not compress
			old = append(old, point{old[i].Series, old[i].time + 1 + w.rand.Int64N(int64(time.Minute))})
		}
		arrivesAt := map[*route.Call]time.Duration{}
		c.timeout, c.detains = time.Minute, func(call *route.Call) bool {
			if arrivesAt[call] == 0 {
				arrivesAt[call] = w.now + time.Duration(len(call.Request))*25*time.Microsecond
			}
			return w.now < arrivesAt[call]
		}
		ended := false
		c.write(old, func(err error) {
			w.complain(err)
			ended = true
		})
		for ; !ended; w.runFor(200 * time.Millisecond) {
			w.complain(w.write(w.clients[0], others[1:]))
		}
		w.complain(w.read())
	})
}

func TestDeletesOfOtherKeysStarveNoSlowWriter(t *testing.T) {
	script(t, func(w *world) {
		w.hireAdmin()
		other := read.Request{Spans: []keys.Span{keys.Meter(w.spread()[0].Feeder, "other")}, From: keys.MinTime, To: keys.MaxTime}
		w.complain(w.slowBackfill(func() {
			w.complain(w.await(func(then func(error)) { w.admin.delete(other, then) }))
		}))
	})
}

// A delete of another meter comes after every look-up.
func TestDeletesOfOtherMetersStarveNoCorrection(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("20", 0, 0), j.point("20", 2, 0))
		points, _ := j.book.begin([]point{j.point("", 0, 0), j.point("", 2, 0)})
		between := protocol.EraseRequest{Spans: []keys.Span{keys.Meter("20", "j1")}, From: keys.MinTime, To: keys.MaxTime}
		var err error
		checks := 0
		w.complain(w.await(func(then func(error)) {
			j.clients[0].runErrand(time.Minute, func(c settle.Cluster) {
				var p *settle.Placement
				if p, err = settle.Place(points, &settle.LookUp{Cluster: c}, &j.loners); err != nil {
					return
				}
				err = afterChecks{c, func() {
					checks++
					c.Erase(func(r *caller.Caller, net route.Network, patience time.Duration) *write.Erase {
						return r.Erase(net, between, patience)
					})
				}}.Write(p.Points, func(write *write.Write) { p.Prepare(write, settle.Terms{}) }, p.Check)
			}, func() { then(err) })
		}))
		if checks != 1 {
			w.failf("the corrections were looked up again %d times", checks-1)
		}
	})
}
