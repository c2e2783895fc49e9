package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

func (w *world) callsHealthy(id cluster.RangeID) bool {
	t := w.aimAt(id)
	return t != nil && t.order(func(r *replica.LedRange) bool { return !r.Stats.UnderReplicated })
}

// A forgotten node returns, which two others miss. Their seats are replaced and the range is whole, so only the two
// restored disks are old. Four disks then hold the fence, while the returned node alone has the last write.
func TestAnOldOrderToForgetLosesNoWrite(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		returned, restored, away := r.witnesses[0], []*machine{r.leader, r.keepers[0]}, []*machine{r.witnesses[1], r.keepers[1]}
		returned.stop(true)
		w.forgetOnce(returned, false)
		w.runFor(2 * time.Second)
		images := []*vfs.Memory{restored[0].disk.Clone(), restored[1].disk.Clone()}
		away[0].stop(true)
		w.weather.cut.part([]*machine{returned}, away) // the other is needed for the rejoin, but must keep its fence
		returned.start()
		w.runFor(5 * time.Second)
		away[1].stop(true)
		clear(w.weather.cut)
		w.runFor(5 * time.Second)
		w.holdDice(true)
		var spares []*machine
		for i, m := range away {
			spares = append(spares, w.spare())
			for _, id := range []cluster.RangeID{cluster.RootRange, pointsRange} {
				seat, _ := w.aimAt(id).SeatOn(m.self.Name)
				w.replace(id, m, spares[i], seat.Keeper)
			}
		}
		w.until("the range is whole", func() bool { return w.callsHealthy(pointsRange) })
		w.runFor(11 * time.Second)

		for _, m := range spares {
			m.stop(true)
		}
		w.runFor(failoverLimit)
		w.complain(w.write(w.clients[0], w.spread()))
		returned.paused = true
		for i, m := range restored {
			m.stop(true)
			m.restore(images[i])
		}
		for _, m := range append(restored, away...) {
			m.start()
		}
		w.runFor(10 * time.Second)
		_ = w.read() // It may fail, but not lack the write.
		w.heal()
		w.requireService("after two old backups were restored")
	})
}

func TestAnEmptiedSeatCountsOnlyOnceItHasSynced(t *testing.T) {
	script(t, func(w *world) {
		emptied := w.settled(pointsRange).witnesses[0]
		emptied.stop(true)
		emptied.disk, emptied.lost = vfs.NewMemory(), true
		w.runFor(2 * time.Second)
		emptied.stalledUntil = w.now + 10*time.Second
		emptied.start()
		for range 80 {
			if w.runFor(100 * time.Millisecond); w.callsHealthy(pointsRange) || emptied.node.Cleared() {
				w.failf("%s counts, though it has synced nothing", emptied)
			}
		}
		w.until("it counts", func() bool { return w.callsHealthy(pointsRange) && emptied.node.Cleared() })
	})
}

func TestARangeIsNotHealthyBeforeARestartedKeeperHasReadItsFiles(t *testing.T) {
	script(t, func(w *world) {
		w.runFor(3 * time.Second) // for the points to reach the files
		restarted := w.settled(pointsRange).keepers[0]
		w.compactFrom, w.verifyFrom = w.now+10*time.Second, w.now+10*time.Second
		restarted.stop(true)
		w.runFor(2 * time.Second)
		restarted.start()
		w.until("it is ready", restarted.node.Cleared)
		for w.now < w.verifyFrom {
			if w.callsHealthy(pointsRange) {
				w.failf("the range is called healthy, though %s has not read its files", restarted)
			}
			w.runFor(100 * time.Millisecond)
		}
		w.until("the range is whole", func() bool { return w.callsHealthy(pointsRange) })
	})
}

// The log may have lost a later seat in the range, with all that it acknowledged.
func TestATombstoneInADamagedLogCountsAsALostDisk(t *testing.T) {
	script(t, func(w *world) {
		spare := w.spare()
		w.holdDice(true)
		r := w.settled(pointsRange)
		left, asker := r.witnesses[0], r.witnesses[1]
		w.replace(pointsRange, left, spare, false)
		w.runFor(3 * time.Second)
		suspect := func() bool {
			seats, known := left.node.Seats, cluster.Route{Descriptor: r.Descriptor}
			seats.Step(left.clock(), asker.self, &replica.Message{Kind: replica.KindSurvey, Range: r.ID, From: r.seatOf(asker), Route: &known})
			out := seats.Drain()
			at := slices.IndexFunc(out, func(o replica.Outgoing) bool { return o.Message.Holding != nil && o.Message.Holding.Tombstone })
			if at < 0 {
				w.failf("the story is stuck before a tombstone answers")
			}
			return out[at].Message.Holding.Suspect
		}
		if suspect() {
			w.failf("a sound tombstone is suspect")
		}
		left.stop(false)
		w.complain(vfs.Touch(left.disk, "log/damaged"))
		left.lost = true
		for start := range 2 {
			if left.start(); !suspect() {
				w.failf("at start %d the tombstone passes for sound", start)
			}
			w.runFor(3 * time.Second)
			left.stop(true)
		}
	})
}

// The write is proposed after the split, so it stays in the left half's log, and is saved in the right half's.
func TestAPurgeReachesAWriteThatCrossedASplit(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.tuning.CheckpointBytes, w.shape.tuning.CheckpointAge = 1<<20, time.Hour
	}, func(w *world) {
		a := w.hireAdmin()
		points := w.spread()
		w.complain(w.write(w.clients[0], points))
		w.holdDice(true)
		before := w.settled(pointsRange)
		for _, m := range w.machines {
			m.stalledUntil = w.now + 300*time.Millisecond
		}
		w.insist(pointsRange, "a split begins", (*target).split)
		var series []keys.Series
		for _, p := range points {
			series = append(series, p.Series)
		}
		w.complain(w.await(func(then func(error)) { a.confideOf(series, then) }))
		right := w.settled(w.rightOf(before))
		w.complain(w.await(func(then func(error)) {
			a.delete(read.Request{Spans: []keys.Span{right.Span.Intersect(allPoints.Spans[0])}, From: keys.MinTime, To: keys.MaxTime}, then)
		}))
		w.requirePurge(purgeLimit, true)
	})
}

func TestAKeeperThatGetsNoEntriesIsNamedAndReplaced(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.policy.RepairAfter = 3 * time.Second
	}, func(w *world) {
		w.holdDice(true)
		w.spare()
		w.holdDice(true)
		deaf := w.settled(pointsRange).keepers[0]
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return to == deaf && m.Range == pointsRange && m.Bulk() })
			return false
		}
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(3 * time.Second)
		if !w.aimAt(pointsRange).order(func(r *replica.LedRange) bool {
			return r.Stats.UnderReplicated && strings.Contains(r.Stats.Problem, deaf.self.Name+" answers, but")
		}) {
			w.failf("the status does not name %s", deaf)
		}
		if !w.runUntil(2*time.Minute, func() bool { r := w.aimAt(pointsRange); return r != nil && r.seatOf(deaf) == 0 }) {
			w.failf("%s keeps its seat", deaf)
		}
	})
}
