package sim

import (
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/node/replica"
)

// rest waits until the cluster has had nothing to do for long enough, and returns the settled range.
func (w *world) rest() *target {
	w.holdDice(true)
	w.complain(w.write(w.clients[0], w.spread())) // so that the next needs no directory entries
	w.runFor(20 * time.Second)
	return w.settled(pointsRange)
}

// count returns how many envelopes that match are delivered in a period.
func (w *world) count(period time.Duration, match func(*node.Envelope) bool) (count int) {
	w.weather.withhold = func(_, _ *machine, e *node.Envelope) bool {
		if match(e) {
			count++
		}
		return false
	}
	w.runFor(period)
	w.weather.withhold = nil
	return count
}

func TestAnIdleClusterSendsLittle(t *testing.T) {
	// To a clock that is half as fast again as another, every heartbeat is overdue.
	tellShaped(t, calmWithTrueClocks, func(w *world) {
		w.rest()
		links := len(w.machines) * (len(w.machines) - 1)
		if sent := w.count(10*time.Second, func(e *node.Envelope) bool { return len(e.Tree) == 0 }); sent > 10*links {
			w.failf("%d links carried %d envelopes in 10 s", links, sent)
		}
	})
}

func TestAWriteWakesARestingRangeWhoseLeaderIsGone(t *testing.T) {
	script(t, func(w *world) {
		w.rest().leader.paused = true
		began := w.now
		if w.complain(w.write(w.clients[0], w.spread())); w.now-began > 2*time.Second {
			w.failf("the write took %v", w.now-began)
		}
	})
}

func TestARestingRangeReplacesItsLeaderUnasked(t *testing.T) {
	script(t, func(w *world) {
		w.rest().leader.paused = true
		if w.runFor(6 * time.Second); w.aimAt(pointsRange) == nil {
			w.failf("no seat leads")
		}
	})
}

func TestNobodyIsTakenForDeadWhenDatagramsStopArriving(t *testing.T) {
	script(t, func(w *world) {
		filter := func() {
			w.weather.filtered = links{}
			w.weather.filtered.part(w.machines, w.machines)
			w.runLed(5 * time.Second)
		}
		w.rest()
		filter()
		w.underLoad(func() {
			w.runFor(time.Second)
			filter()
		})
		w.requireService("without datagrams")
	})
}

// No call wakes the nodes, and the answers to the entry are lost as datagrams.
func TestARestingLeaderDoesNotTakeLostDatagramsForAJam(t *testing.T) {
	script(t, func(w *world) {
		r := w.rest()
		w.weather.filtered = links{}
		w.weather.filtered.part(w.machines, w.machines)
		r.order(func(led *replica.LedRange) bool { return led.SetKeeper(r.seatOf(r.witnesses[0]), true) })
		w.runUntil(3*time.Second, func() bool {
			if held, _ := r.leader.node.Seats.Held(r.ID); !held.Leading && r.leader.node.Log.Group(r.ID).Last().Index > w.committed()[r.ID].Index {
				w.failf("%s has resigned", r.leader)
			}
			return false
		})
	})
}

func TestReadChecksAreNotAllHedgedOnASlowNetwork(t *testing.T) {
	script(t, func(w *world) {
		r := w.rest()
		w.weather.delay = 5 * time.Millisecond
		const reads = 200
		for i := range 2 * reads {
			r.leader.after(time.Duration(i)*25*time.Millisecond, func() {
				r.leader.node.Seats.Read(r.leader.clock(), r.ID, r.Span.Start, func(replica.ReadGrant) {})
			})
		}
		w.runFor(reads * 25 * time.Millisecond)
		if asks := w.count(reads*25*time.Millisecond, func(e *node.Envelope) bool { return carries(e, replica.KindReadAsk) }); asks > reads*9/4 {
			w.failf("%d reads took %d asks", reads, asks)
		}
	})
}

func TestWitnessesSyncAtLeisureUntilAKeeperIsLate(t *testing.T) {
	steadyDisks := func(w *world) {
		calm(w)
		w.shape.slowDisk, w.shape.leastSync, w.shape.tuning.CheckpointAge = 0, time.Millisecond, time.Hour
	}
	tellShaped(t, steadyDisks, func(w *world) {
		r := w.rest()
		// write returns how long it took, and whether a witness had synced it by then.
		write := func() (took time.Duration, witnessed bool) {
			began := w.now
			w.clients[0].write(w.spread(), func(err error) {
				w.complain(err)
				took, witnessed = w.now-began, r.witnesses[0].hasSynced(r.ID, r.leader.node.Log.Group(r.ID).Last())
			})
			w.runFor(time.Second)
			return took, witnessed
		}
		spared := 0
		for range 20 {
			if _, witnessed := write(); !witnessed {
				spared++
			}
		}
		r.keepers[0].paused = true
		if took, _ := write(); spared < 10 || took > 25*time.Millisecond {
			w.failf("%d of 20 syncs were spared, and with a keeper paused a write took %v", spared, took)
		}
	})
}
