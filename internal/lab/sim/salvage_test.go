package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/node"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// wholeKeepers returns the running machines that have all of a range's history.
func (w *world) wholeKeepers(id cluster.RangeID) []*machine {
	return slices.DeleteFunc(w.running(), func(m *machine) bool {
		st := m.node.Stores.Store(id)
		return st == nil || !st.Status().Whole || !m.serves(id)
	})
}

// salvageUntilOneCopy has all keepers lose history, accepts that, and stops the copying when two are whole.
// It returns the keeper that is salvaged from, and each keeper's disk from before the loss.
func (w *world) salvageUntilOneCopy(lose func(*machine)) (salvager *machine, before map[*machine]*vfs.Memory) {
	w.writeTimes(30)
	w.runFor(5 * time.Second)
	r := w.settled(pointsRange)
	w.lossAccepted, w.weather.intercept, before = true, blockCopies, map[*machine]*vfs.Memory{}
	for _, m := range append(r.keepers, r.leader) {
		before[m] = m.disk.Clone()
		lose(m)
	}
	w.runFor(5 * time.Second)
	w.consent()
	w.until("a keeper is salvaged from", func() bool { return len(w.wholeKeepers(pointsRange)) == 1 })
	salvager = w.wholeKeepers(pointsRange)[0]
	w.ledger.writeOff()
	slow := r.keepers[0]
	if slow == salvager {
		slow = r.keepers[1]
	}
	w.weather.intercept = func(_ *machine, x *exchange) bool { return x.method == protocol.MethodCopy && x.copier == slow }
	w.until("a second keeper is whole", func() bool {
		return len(w.wholeKeepers(pointsRange)) == 2 && len(w.wholeKeepers(cluster.RootRange)) >= 2
	})
	w.writeTimes(1)
	return salvager, before
}

func (w *world) empty(m *machine) {
	m.stop(true)
	w.startEmptied(m)
}

func (m *machine) restartOn(image *vfs.Memory) {
	m.stop(true)
	m.restore(image)
	m.start()
}

func (w *world) cloneDisks() map[*machine]*vfs.Memory {
	disks := map[*machine]*vfs.Memory{}
	for _, m := range w.machines {
		disks[m] = m.disk.Clone()
	}
	return disks
}

func (m *machine) pointsOf(r *target) []string {
	frames, _ := m.openScan(r)
	return m.w.drain(frames, r.Span)
}

func (w *world) requireKeepersAlike() {
	w.heal()
	w.sayResent()
	r := w.settled(pointsRange)
	for _, m := range r.keepers {
		if own, leaders := m.pointsOf(r), r.leader.pointsOf(r); !slices.Equal(own, leaders) {
			w.failf("%s has %d points, and %s has %d", m, len(own), r.leader, len(leaders))
		}
	}
	w.readOften()
}

func TestTheSalvagersOldDiskBringsBackNothing(t *testing.T) {
	script(t, func(w *world) {
		salvager, before := w.salvageUntilOneCopy(w.empty)
		salvager.restartOn(before[salvager])
		w.runFor(5 * time.Second)
		w.requireKeepersAlike()
	})
}

func TestKnownBugARangeStopsIfItsSalvagerGetsItsOldDiskBackAtOnce(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		w.writeTimes(30)
		w.runFor(5 * time.Second)
		r, old := w.settled(pointsRange), w.cloneDisks()
		w.lossAccepted, w.weather.intercept = true, blockCopies
		for _, m := range append(r.keepers, r.leader) {
			w.empty(m)
		}
		w.runFor(5 * time.Second)
		w.consent()
		w.until("a keeper is salvaged from", func() bool { return len(w.wholeKeepers(pointsRange)) == 1 })
		w.ledger.writeOff()
		w.runFor(2 * time.Second)
		salvager := w.wholeKeepers(pointsRange)[0]
		salvager.restartOn(old[salvager])
		w.weather.intercept = nil
		w.runFor(30 * time.Second)
		symptom := w.read()
		if !says(symptom, "still copying that history") {
			symptom = nil
		}
		w.consent() // the remedy
		w.requireKeepersAlike()
		return symptom
	}))
}

func TestAnOldDiskBringsBackNothingOnceASalvageHasLeftTheLog(t *testing.T) {
	script(t, func(w *world) {
		salvager, before := w.salvageUntilOneCopy(w.empty)
		w.heal()
		w.runFor(5 * time.Second)
		salvager.restartOn(before[salvager])
		w.requireKeepersAlike()
	})
}

func TestASalvagerGivesUpNoLaterHole(t *testing.T) {
	script(t, func(w *world) {
		w.runFor(3 * time.Second)
		early := w.cloneDisks()
		salvager, _ := w.salvageUntilOneCopy(func(m *machine) {
			m.restartOn(early[m])
			w.until("it is cleared", func() bool { return m.serves(pointsRange) && m.serves(cluster.RootRange) })
		})
		pick(w, w.empty, func(m *machine) { m.loseSegments(100) })(salvager)
		w.runFor(5 * time.Second)
		w.requireKeepersAlike()
	})
}

// The old disk hears of no loss, and is the only one that answers a copy.
func TestFilesFromBeforeASalvageFillNoHole(t *testing.T) {
	script(t, func(w *world) {
		salvager, before := w.salvageUntilOneCopy(w.empty)
		second := slices.DeleteFunc(w.wholeKeepers(pointsRange), func(m *machine) bool { return m == salvager })[0]
		w.weather.withhold = func(_, to *machine, e *node.Envelope) bool {
			if to == second {
				e.Seats = nil
			}
			return false
		}
		second.restartOn(before[second])
		w.weather.intercept = func(to *machine, x *exchange) bool { return x.method == protocol.MethodCopy && to != second }
		w.runFor(time.Minute)
		w.requireKeepersAlike()
	})
}

// faultBeforeAnyCopy has all keepers lose their latest history, accepts that, and strikes the salvager before it is copied.
// The fault is given that keeper's disk from just before the consent. The symptom is that salvaged points are gone.
func (w *world) faultBeforeAnyCopy(fault func(salvager *machine, before *vfs.Memory)) error {
	w.writeTimes(30)
	w.runFor(5 * time.Second)
	early := w.cloneDisks()
	w.writeTimes(30)
	w.runFor(5 * time.Second)
	r := w.settled(pointsRange)
	w.lossAccepted, w.weather.intercept = true, blockCopies
	for _, m := range append(r.keepers, r.leader) {
		m.restartOn(early[m])
		w.until("it is cleared", func() bool { return m.serves(pointsRange) && m.serves(cluster.RootRange) })
	}
	w.runFor(5 * time.Second)
	before := w.cloneDisks()
	w.consent()
	w.until("a keeper is salvaged from", func() bool { return len(w.wholeKeepers(pointsRange)) == 1 })
	w.ledger.writeOff()
	w.runFor(5 * time.Second)
	salvager := w.wholeKeepers(pointsRange)[0]
	salvaged := salvager.pointsOf(r)
	if len(salvaged) == 0 {
		w.failf("nothing was salvaged")
	}
	fault(salvager, before[salvager])
	w.runFor(10 * time.Second)
	w.consent()
	w.requireKeepersAlike()
	if left := w.settled(pointsRange).leader.pointsOf(r); len(left) < len(salvaged) {
		return fmt.Errorf("%d of the %d salvaged points are left", len(left), len(salvaged))
	}
	return nil
}

func TestASalvageOutlivesARestartOfItsKeeper(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.faultBeforeAnyCopy(func(m *machine, _ *vfs.Memory) {
			m.stop(true)
			m.start()
		}))
	})
}

func TestASalvageOutlivesItsKeepersDiskFromJustBefore(t *testing.T) {
	script(t, func(w *world) { w.complain(w.faultBeforeAnyCopy((*machine).restartOn)) })
}

func TestASalvageOutlivesTheLossOfItsKeepersDisk(t *testing.T) {
	script(t, func(w *world) { w.complain(w.faultBeforeAnyCopy(func(m *machine, _ *vfs.Memory) { w.empty(m) })) })
}
