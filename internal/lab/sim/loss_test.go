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
	"meterline/internal/wire/protocol"
)

func (w *world) losses() (losses []protocol.Loss) {
	for _, m := range w.running() {
		losses = append(losses, m.node.Seats.Losses()...)
	}
	return losses
}

// requireLossMarked reads everything both ways. The ledger fails any answer that lacks a point outside its gaps.
func (w *world) requireLossMarked() {
	for _, request := range []read.Request{everything, w.everyMeter()} {
		if err := w.await(func(then func(error)) { w.newClient().query(request, then) }); err != nil && !says(err, "meterline loss resent") {
			w.failf("a query should answer, or name the loss: %v", err)
		}
		request.Partial = true
		w.complain(w.await(func(then func(error)) { w.newClient().query(request, then) }))
	}
}

// sayResent does what `loss resent --all` does.
func (w *world) sayResent() {
	w.rebuildDirectory()
	w.liftMarks()
}

func (w *world) liftMarks() {
	w.until("the marks are lifted", func() bool {
		losses := w.losses()
		for _, m := range w.running() {
			m.now(func() { m.node.Seats.Resent(m.clock(), &protocol.ResentRequest{Losses: losses}) })
		}
		return len(losses) == 0
	})
}

// emptyMajority loses a write that only three seats had, and brings those back with empty disks.
// A keeper with all the earlier history survives, and never stops.
func (w *world) emptyMajority() {
	w.complain(w.write(w.clients[0], w.spread()))
	w.emptyMajorityOf(w.settled(pointsRange), func() {})
}

func (w *world) emptyMajorityOf(r *target, beforeLoss func()) {
	majority := append(r.witnesses, r.leader)
	w.weather.cut.part(r.keepers, majority)
	w.until("a write is saved on three seats", func() bool { return w.write(w.clients[0], w.spread()) == nil })
	beforeLoss()
	w.lossAccepted = true
	for _, m := range majority {
		m.stop(true)
		m.disk, m.lost = vfs.NewMemory(), true
		m.start()
	}
	clear(w.weather.cut)
	w.runFor(5 * time.Second)
	w.requireRefusal("--accept-loss")
	w.consent()
}

func (w *world) consent() {
	order := protocol.ForgetRequest{AcceptLoss: true, Seats: []protocol.ForgottenSeat{{Range: cluster.RootRange}, {Range: pointsRange}}}
	w.giveOrder(&order)
}

func TestNoAnswerLooksWholeWhileALossIsBeingAccepted(t *testing.T) {
	script(t, func(w *world) {
		w.emptyMajority()
		w.underLoad(func() {
			for range 50 {
				_ = w.read() // the ledger checks any that succeeds
				w.runFor(20 * time.Millisecond)
			}
		})
		w.heal()
		w.requireRefusal("meterline loss resent")
		w.requireLossMarked()
	})
}

func TestALossStaysMarkedThroughSplitsMovesAndBlackouts(t *testing.T) {
	script(t, func(w *world) {
		w.emptyMajority()
		w.heal()
		w.underLoad(func() { w.runFor(3 * time.Second) }) // so that the mark is left only in snapshots
		r := w.settled(pointsRange)
		w.insist(pointsRange, "a split begins", (*target).split)
		right := w.rightOf(r)
		r = w.settled(right)
		heir := w.spare()
		w.replace(right, r.witnesses[0], heir, true)
		if !slices.ContainsFunc(heir.node.Seats.Losses(), func(loss protocol.Loss) bool { return loss.Range == right }) {
			w.failf("a new seat knows of no loss")
		}
		w.blackout()
		w.heal()
		for _, half := range []cluster.RangeID{pointsRange, right} {
			request := everything
			request.Spans = []keys.Span{w.settled(half).Span.Intersect(everything.Spans[0])}
			if err := w.await(func(then func(error)) { w.newClient().query(request, then) }); !says(err, "range "+half.String()+" may lack") {
				w.failf("range %s has lost its mark: %v", half, err)
			}
		}
		w.requireLossMarked()
		w.ledger.writeOff()
		w.sayResent()
		w.blackout()
		w.heal()
		w.requireService("after the data was sent again")
	})
}

func TestALateWordOnOneLossLiftsNoLaterMark(t *testing.T) {
	script(t, func(w *world) {
		w.emptyMajority()
		w.heal()
		first := w.losses()
		w.ledger.writeOff()
		w.sayResent()
		w.emptyMajority()
		w.heal()
		for _, m := range w.running() {
			m.now(func() { m.node.Seats.Resent(m.clock(), &protocol.ResentRequest{Losses: first}) })
		}
		w.runFor(time.Second)
		w.requireRefusal("meterline loss resent")
	})
}

func TestConsentMarksNoRangeThatLostNothing(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		w.destroyAll(r.keepers...)
		w.forgetAll(true, r.keepers...)
		if w.heal(); len(w.losses()) > 0 {
			w.failf("two lost disks have left marks: %v", w.losses())
		}
		w.requireService("after two losses")
	})
}

// The last keeper has one bad block, so the rest of its range is known to be whole.
func TestOnlyTheLastKeepersHolesAreMarked(t *testing.T) {
	script(t, func(w *world) {
		w.underLoad(func() { w.runFor(5 * time.Second) })
		w.runFor(3 * time.Second)
		r := w.settled(pointsRange)
		w.lossAccepted, w.weather.intercept = true, blockCopies
		w.until("a block is found damaged", func() bool {
			r.leader.corrupt("points/")
			for more := true; more; {
				more, _ = r.leader.node.Stores.Scrub()
			}
			return len(r.leader.node.Stores.Store(pointsRange).Status().Holes) > 0
		})
		var holes keys.Span
		for _, hole := range r.leader.node.Stores.Store(pointsRange).Status().Holes {
			holes = holes.Hull(hole.Span)
		}
		w.destroyAll(r.keepers...)
		w.forgetAll(true, r.keepers...)
		w.heal()
		w.requireLossMarked()
		if !slices.ContainsFunc(w.losses(), func(loss protocol.Loss) bool { return loss.Range == pointsRange && loss.Span == holes }) {
			w.failf("the marks are %v, and the holes were in %s", w.losses(), holes)
		}
	})
}

func TestStatusNamesAZoneThatCannotBeLost(t *testing.T) {
	t.Parallel()
	for name, zones := range map[string][]string{"two": {"a", "b", "a", "b", "a", "b"}, "uneven": {"a", "a", "a", "b", "c"}, "three": {"a", "b", "c", "a", "b", "c"}, "none": make([]string, 5)} {
		t.Run(name, func(t *testing.T) {
			playSeed(t, 1, func(w *world) {
				calm(w)
				w.shape.machines = 0
				for _, zone := range zones {
					w.addMachine().self.Zone = zone
				}
				w.found()
				w.runFor(20 * time.Second)
				warnings := w.machines[0].node.Status().Status.Warnings
				if said := len(warnings) == 1 && strings.Contains(warnings[0], "cannot survive the loss of zone"); said != (name == "two" || name == "uneven") {
					w.failf("status warns of %q", warnings)
				}
			})
		})
	}
}

// The leader outlives its majority, and has the emptied seats' requests to rejoin in its log when the loss is accepted.
func TestAnAcceptedLossAdmitsNoSeatFromBeforeItsMark(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		w.lossAccepted = true
		for _, m := range append(r.witnesses, r.keepers[0]) {
			m.stop(true)
			m.disk, m.lost = vfs.NewMemory(), true
			m.start()
		}
		w.runFor(5 * time.Second)
		// Once a loss is marked, no survey gets the emptied seats anywhere for a while.
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool {
				return to.lost && m.Kind == replica.KindHolding && slices.ContainsFunc(w.losses(), func(loss protocol.Loss) bool { return loss.Range == m.Range })
			})
			return false
		}
		if status := r.leader.node.Status().Status; status.RangesUnavailable != status.Ranges || !strings.Contains(status.Problems[0], "--accept-loss") {
			w.failf("a leader that has no majority says %+v", status)
		}
		for _, m := range r.witnesses {
			w.asSoonAs(func() bool { return m.serves(pointsRange) }, func() {
				if !slices.ContainsFunc(m.node.Seats.Losses(), func(loss protocol.Loss) bool { return loss.Range == pointsRange }) {
					w.failf("%s votes without the mark", m)
				}
			})
		}
		w.consent()
		w.runFor(failoverLimit)
		w.heal()
	})
}
