package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
)

// stopCleanly returns the image of each machine's disk at its stop.
func (w *world) stopCleanly(machines ...*machine) (images []*vfs.Memory) {
	for _, m := range machines {
		m.part(200*time.Millisecond, func() {})
	}
	w.runFor(400 * time.Millisecond)
	for _, m := range machines {
		images = append(images, m.disk.Clone())
	}
	return images
}

// seatsInTurn returns the five machines of the range, in any order.
func (w *world) seatsInTurn() (a, b, c, d, e *machine) {
	w.settled(pointsRange)
	in := w.rand.Perm(len(w.machines))
	return w.machines[in[0]], w.machines[in[1]], w.machines[in[2]], w.machines[in[3]], w.machines[in[4]]
}

func TestCleanRestartsBesideADeadMachineNeedNoOperator(t *testing.T) {
	t.Parallel()
	for name, gap := range map[string]time.Duration{"together": 0, "one after the other": failoverLimit} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				dead, first, second, _, _ := w.seatsInTurn()
				dead.stop(true)
				w.runFor(failoverLimit)
				for range 2 {
					w.underLoad(func() {
						first.part(200*time.Millisecond, func() {})
						w.runFor(gap)
						w.stopCleanly(second)
					})
					startAll([]*machine{first, second})
					w.runFor(failoverLimit)
					w.requireService("after two clean restarts")
				}
			})
		})
	}
}

func (w *world) withholdAll(kind replica.Kind) {
	w.weather.withhold = func(_, _ *machine, e *node.Envelope) bool {
		e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return m.Kind == kind })
		return false
	}
}

// writeOn has a write saved by three machines that are apart from the rest.
func (w *world) writeOn(three []*machine) {
	w.until("three seats save a write", func() bool {
		return !slices.ContainsFunc(three, func(m *machine) bool { return !m.serves(pointsRange) }) && w.write(w.clients[0], w.spread()) == nil
	})
}

// tryImage restores a machine to its clean stop, where only holders hear it. The checks of the logs see it if it votes.
func (w *world) tryImage(m *machine, image *vfs.Memory, holders ...*machine) {
	m.stop(true)
	m.restore(image)
	m.start()
	w.weather.cut = links{}
	// Word of a higher rank would stop a seat that was wrongly cleared, before the checks saw it.
	w.weather.withhold = func(_, _ *machine, e *node.Envelope) bool {
		for i := range e.Seats {
			e.Seats[i].Ranks, e.Seats[i].Ranked = nil, false
		}
		return false
	}
	side := append(holders, m)
	w.weather.cut.part(side, slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool { return slices.Contains(side, other) }))
	// Raft would panic at the first heartbeat, so the logs are checked as soon as a seat of it votes.
	voting, end := 0, w.now+failoverLimit
	w.asSoonAs(func() bool {
		if now := len(slices.DeleteFunc(m.node.Seats.Ranges(), func(id cluster.RangeID) bool { return !m.serves(id) })); now != voting {
			voting = now
			w.inspect()
		}
		return w.now >= end
	}, func() {})
	w.runFor(failoverLimit)
	w.heal()
	w.requireService("after a restore to a clean stop")
}

func TestAFarewellIsGoodForOneStart(t *testing.T) {
	script(t, func(w *world) {
		dead, restored, other, d, e := w.seatsInTurn()
		dead.stop(true)
		other.stop(true)
		w.runFor(failoverLimit)
		image := w.stopCleanly(restored)[0]
		// No request to rejoin gets through, so only the holders' memory shows that it has run.
		w.withholdAll(replica.KindRejoin)
		restored.start()
		w.writeOn([]*machine{restored, d, e})
		w.tryImage(restored, image, d, e)
	})
}

// The start in between rejoins and makes no survey, so only the holders' logs show that it has run.
func TestAFarewellIsVoidAfterARejoin(t *testing.T) {
	script(t, func(w *world) {
		late, restored, c, d, e := w.seatsInTurn()
		late.stop(true)
		w.runFor(failoverLimit)
		image := w.stopCleanly(restored)[0]
		late.start()
		w.until("a fourth seat is back", func() bool { return late.serves(pointsRange) })
		w.withholdAll(replica.KindSurvey)
		restored.start()
		w.requireHealth()
		w.weather.cut.part([]*machine{d, e}, w.machines)
		w.writeOn([]*machine{late, restored, c})
		w.tryImage(restored, image, d, e)
	})
}

// Two holders vouch for one start, and the other two are asked by the next.
func TestHalfOfItsHoldersClearNoSeat(t *testing.T) {
	script(t, func(w *world) {
		a, restored, c, d, e := w.seatsInTurn()
		image := w.stopCleanly(restored)[0]
		w.weather.cut.part([]*machine{a, c, restored}, []*machine{d, e})
		restored.start()
		w.runFor(failoverLimit)
		_ = w.write(w.clients[0], w.spread())
		w.tryImage(restored, image, d, e)
	})
}

func TestAFarewellClearsNoOlderDisk(t *testing.T) {
	script(t, func(w *world) {
		a, restored, c, d, e := w.seatsInTurn()
		image := restored.disk.Clone()
		a.stop(true)
		c.stop(true)
		w.runFor(failoverLimit)
		w.writeOn([]*machine{restored, d, e})
		w.stopCleanly(restored)
		w.tryImage(restored, image, d, e)
	})
}

// The start in between is wiped, and is heard only in the right half of a split that came after the farewell.
func TestAFarewellStartsNoRightHalfThatHasRunSince(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		restored, d, e := r.witnesses[0], r.witnesses[1], r.keepers[0]
		image := w.stopCleanly(restored)[0]
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			// With no reports, the floor stays below the farewell.
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool {
				return m.Range == pointsRange && (from == restored || to == restored || m.Kind == replica.KindReport)
			})
			return false
		}
		w.insist(pointsRange, "a split", (*target).split)
		right := w.rightOf(r)
		restored.disk, restored.lost = vfs.NewMemory(), true
		restored.start()
		w.until("the right half is cleared", func() bool { return restored.serves(right) })
		w.runFor(time.Second)
		w.tryImage(restored, image, d, e, r.keepers[1])
	})
}

// The copy has the disks that the farewells describe, and meets their holders before the originals are back.
func TestACopyOfCleanlyStoppedNodesLosesNoWrite(t *testing.T) {
	script(t, func(w *world) {
		dead, first, second, _, _ := w.seatsInTurn()
		dead.stop(true)
		w.runFor(failoverLimit)
		originals := []*machine{first, second}
		w.stopCleanly(originals...)
		copies := w.copyOf(originals)
		first.lost, second.lost = true, true // they will lack what their copies acknowledge
		w.weather.cut = links{}
		for _, m := range copies {
			m.seeds = w.seeds()
		}
		for _, m := range slices.Concat(copies, originals) {
			w.after(w.upTo(2*time.Second), m.start)
		}
		w.underLoad(func() { w.runFor(5 * time.Second) })
		for _, m := range copies {
			m.stop(true)
			m.gone = true
		}
		first.stop(true)
		second.stop(true)
		w.heal()
		w.requireService("after copies have stood in for two nodes")
	})
}

var farewellRuns = flag.Uint64("farewell-runs", 10, "seeds for TestCleanStopsAndRestoresInAnyOrder")

// One machine stops cleanly, runs and is restored to some stop, again and again, while the others are cut off, restarted and replaced.
func TestCleanStopsAndRestoresInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range *farewellRuns {
		playSeed(t, seed, func(w *world) {
			w.shape.zones, w.shape.machines, w.shape.policy.MinSplitBytes = 0, pick(w, 5, 5, 6), 1<<30
			w.shape.think, w.shape.tuning.MaxLogBytes = 100*time.Millisecond, 1<<20
			w.found()
			w.requireHealth()
			m := w.settled(pointsRange).witnesses[0]
			m.lost = true
			var images []*vfs.Memory
			w.underLoad(func() {
				for range 12 {
					if w.chance(0.4) {
						images = append(images, w.stopCleanly(m)...)
					} else if m.stop(true); len(images) > 0 {
						m.restore(images[len(images)-1-w.rand.IntN(min(len(images), pick(w, 1, 1, 3)))])
					}
					w.weather.cut = links{}
					for _, other := range w.machines {
						switch w.rand.IntN(10) {
						case 0, 1:
							w.weather.cut.part([]*machine{other}, w.machines)
						case 2, 3:
							w.weather.cut.part([]*machine{other}, []*machine{m})
						case 4:
							other.part(200*time.Millisecond, func() { w.after(w.upTo(time.Second), other.start) })
						}
					}
					m.start()
					stirRanges(w)
					w.runFor(pick(w, 500*time.Millisecond, 2*time.Second, 3*time.Second))
				}
			})
			w.runFor(2 * time.Second)
			w.heal()
			w.requireService("after clean stops and restores")
		})
	}
}

func TestAMachineStaysWhileARangeCannotSpareIt(t *testing.T) {
	script(t, func(w *world) {
		dead, first, second, d, e := w.seatsInTurn()
		needed := func(machines ...*machine) (count int) {
			for _, m := range machines {
				m.now(func() { m.node.Seats.BeginStop(m.clock()) })
			}
			w.runFor(time.Second)
			for _, m := range machines {
				if _, needed := m.node.Seats.Needed(); needed {
					count++
				}
			}
			return count
		}
		dead.stop(true)
		w.runFor(failoverLimit)
		if count := needed(first, second); count != 1 {
			w.failf("%d of two would wait, where one can be spared", count)
		}
		first.stop(true)
		if needed(second) != 1 {
			w.failf("the third seat would stop")
		}
		first.start()
		w.until("the restarted node is cleared", first.node.Cleared)
		if needed(second) != 0 {
			w.failf("a seat would wait, though three others run")
		}
		if count := needed(first, second, d, e); count != 0 {
			w.failf("%d would wait, though all are stopping", count)
		}
	})
}
