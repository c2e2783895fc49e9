package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/wire/protocol"
)

// A keeper's seat has moved, and the history is yet to be copied, when that machine and both other keepers are emptied.
func TestAnEmptiedFormerKeeperHoldsUpNoLoss(t *testing.T) {
	script(t, func(w *world) {
		w.writeTimes(1)
		w.runFor(3 * time.Second)
		r := w.settled(pointsRange)
		w.weather.intercept = blockCopies
		former, lost := r.keepers[0], []*machine{r.leader, r.keepers[0], r.keepers[1]}
		former.stop(true)
		w.runFor(2 * time.Second)
		heir := w.spare()
		for _, route := range w.newestRoutes() {
			w.replace(route.ID, former, heir, true)
		}
		w.runFor(time.Second)
		r.leader.stop(true)
		r.keepers[1].stop(true)
		w.lossAccepted, w.weather.intercept = true, nil
		w.startEmptied(lost...)
		goesOn := func() bool {
			w.consent()
			return w.trouble() == ""
		}
		if !w.runUntil(30*time.Second, goesOn) {
			w.failf("the loss is held up: %s", heir.node.Status().Status.Problems)
		}
		w.ledger.writeOff()
		w.sayResent()
	})
}

// demoteUncopied stops the first keeper, and has it swap roles with the first witness while nobody can copy history.
func (w *world) demoteUncopied() (before *target) {
	w.writeTimes(1)
	w.runFor(3 * time.Second)
	r := w.settled(pointsRange)
	former, heir := r.keepers[0], r.witnesses[0]
	setKeeper := func(m *machine, keeper bool) {
		w.until("a role changes", func() bool {
			now := w.aimAt(pointsRange)
			if now == nil {
				return false
			}
			seat, _ := now.SeatOn(m.self.Name)
			now.order(func(led *replica.LedRange) bool { return seat.Keeper != keeper && led.SetKeeper(seat.ID, keeper) })
			return seat.Keeper == keeper
		})
	}
	w.weather.intercept = blockCopies
	former.stop(true)
	w.runFor(2 * time.Second)
	setKeeper(heir, true)
	setKeeper(former, false)
	w.runFor(time.Second)
	return r
}

// demoteThenLoseKeepers makes a keeper a witness while nobody can copy its history, and then empties the two other keepers that had that.
func (w *world) demoteThenLoseKeepers(startFormer func(*machine)) {
	r := w.demoteUncopied()
	former := r.keepers[0]
	r.leader.stop(true)
	r.keepers[1].stop(true)
	w.lossAccepted = true
	w.startEmptied(r.leader, r.keepers[1])
	startFormer(former)
	for range 20 {
		w.consent()
		w.runFor(time.Second)
	}
	w.weather.intercept = nil
	w.requireHealth()
}

func TestAnEmptiedFormerKeeperWithASeatHoldsUpNoLoss(t *testing.T) {
	script(t, func(w *world) {
		w.demoteThenLoseKeepers(func(former *machine) { w.startEmptied(former) })
		w.requireLossMarked()
		w.ledger.writeOff()
		w.sayResent()
	})
}

func TestAFormerKeeperWithASeatAndItsFilesStillPreventsALoss(t *testing.T) {
	script(t, func(w *world) {
		w.demoteThenLoseKeepers((*machine).start)
		w.complain(w.pointsWrittenOff())
	})
}

func (w *world) pointsWrittenOff() error {
	if slices.ContainsFunc(w.losses(), func(loss protocol.Loss) bool { return loss.Range == pointsRange }) {
		return errors.New("history that a former keeper held was written off")
	}
	return nil
}

func TestAFormerKeeperThatLostOnlyItsLogSuppliesTheHistory(t *testing.T) {
	script(t, func(w *world) {
		held := func() int {
			r := w.settled(pointsRange)
			frames, _ := r.leader.openScan(r)
			return len(w.drain(frames, r.Span))
		}
		before := held()
		w.demoteThenLoseKeepers(func(former *machine) {
			for _, name := range former.disk.Files() {
				if strings.HasPrefix(name, "log/") {
					w.complain(former.disk.Remove(name))
				}
			}
			former.lost = true
			former.start()
		})
		w.ledger.writeOff()
		w.sayResent()
		if after := held(); after < before {
			w.failf("%d of %d points are left", after, before)
		}
	})
}

// replaceKeepersAfterADemotion has new machines take the seats of all three keepers, while a witness still has all its files.
func (w *world) replaceKeepersAfterADemotion() error {
	r := w.demoteUncopied()
	former, lost := r.keepers[0], []*machine{r.leader, r.keepers[1], r.witnesses[0]}
	former.start()
	w.until("the former keeper votes", func() bool { return former.serves(pointsRange) })
	w.runFor(time.Second)
	owed := w.ledger.owed(&everything)
	w.lossAccepted = true
	w.destroyAll(lost...)
	w.weather.intercept = nil
	w.runFor(5 * time.Second)
	w.forgetAll(true, lost...)
	// The balancer might choose the former keeper, which would then need no copy.
	for _, m := range w.machines[cluster.Voters:] {
		w.until("a new seat is a keeper", func() bool {
			now := w.aimAt(pointsRange)
			if now == nil {
				return false
			}
			seat, seated := now.SeatOn(m.self.Name)
			now.order(func(led *replica.LedRange) bool { return seated && !seat.Keeper && led.SetKeeper(seat.ID, true) })
			return seat.Keeper
		})
	}
	w.heal()
	w.requireLossMarked()
	c, request := w.newClient(), everything
	request.Partial = true
	w.complain(w.await(func(then func(error)) { c.query(request, then) }))
	w.ledger.writeOff()
	w.sayResent()
	return checkComplete(&everything, owed, c.answer, nil)
}

func TestNewSeatsCopyTheHistoryOfAFormerKeeper(t *testing.T) {
	script(t, func(w *world) { w.complain(w.replaceKeepersAfterADemotion()) })
}
