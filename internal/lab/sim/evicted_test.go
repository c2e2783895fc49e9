package sim

import (
	"testing"
	"time"
)

// The next leader could not tell whether an unanswered attempt was saved, if its index were older than the retry table.
func TestANewClientsWriteOutlastsAFrozenLeader(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.tuning.RetryWriters, w.indexLife = 8, time.Minute
	}, func(w *world) {
		w.holdDice(true)
		leader := w.settled(pointsRange).leader
		for range 20 {
			w.complain(w.write(w.newClient(), w.spread()))
		}
		c := w.newClient()
		w.complain(w.await(func(then func(error)) { c.query(everything, then) }))
		leader.paused, c.timeout = true, 10*time.Second
		w.complain(w.write(c, w.spread()))
	})
}
