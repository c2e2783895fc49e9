package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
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

func TestDeletesOfOtherKeysStarveNoSlowWriter(t *testing.T) {
	script(t, func(w *world) {
		w.hireAdmin()
		other := route.Request{Spans: []keys.Span{keys.Meter(w.spread()[0].Feeder, "other")}, From: keys.MinTime, To: keys.MaxTime}
		w.complain(w.slowBackfill(func() {
			w.complain(w.await(func(then func(error)) { w.admin.delete(other, then) }))
		}))
	})
}
