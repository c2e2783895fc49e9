package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
	"meterline/internal/wire/protocol"
)

// Each of these stories is a failure that another store has shipped.

func (t *target) splitAtFeeder(feeder string) bool {
	return t.order(func(r *replica.LedRange) bool { return r.SplitAt(keys.Feeders(feeder, feeder).Start, 0) })
}

// YugabyteDB 13688. The first attempt is either saved with its answer lost, or lost itself.
func TestAfterASplitARetryReachesBothHalves(t *testing.T) {
	script(t, func(w *world) {
		slow, corrector := w.clients[0], w.clients[1]
		for _, feeder := range []string{"4", "2"} {
			w.complain(w.write(slow, w.spread())) // the directory knows the meters
			r, points, saved := w.settled(pointsRange), w.spread(), feeder == "4"
			w.weather.intercept = func(_ *machine, x *exchange) bool {
				x.closed = x.method == protocol.MethodWrite
				return x.closed && !saved
			}
			w.complain(w.await(func(then func(error)) {
				slow.write(points, then)
				w.runFor(200 * time.Millisecond)
				w.insist(pointsRange, "a split", func(r *target) bool { return r.splitAtFeeder(feeder) })
				w.rightOf(r)
				if w.weather.intercept = nil; saved {
					corrector.write(points, w.complain) // a second effect would undo this
				}
			}))
			w.until("the correction", func() bool { return !corrector.busy })
			w.complain(w.read())
		}
	})
}

// YugabyteDB 12648.
func TestABatchIsNotRoutedByItsFirstKey(t *testing.T) {
	script(t, func(w *world) {
		stale := w.clients[0]
		w.complain(w.write(stale, w.spread()))
		r := w.settled(pointsRange)
		w.insist(pointsRange, "a split", func(r *target) bool { return r.splitAtFeeder("3") })
		w.rightOf(r)
		w.complain(w.write(stale, w.spread()))
		w.complain(w.read())
	})
}

// HBASE-5986. The root holds the meter directory, and is where every cold search begins.
func TestTheDirectoryHasNoHoleDuringASplit(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(cluster.RootRange)
		// One seat lags, and keeps describing the unsplit range.
		w.weather.jammed.part([]*machine{r.leader}, r.keepers[:1])
		middle := func(r *replica.LedRange) bool { return r.SplitAt(keys.Directory("106").Start, 1) }
		asking := 0
		for at := time.Duration(0); at < 40*time.Millisecond; at += time.Millisecond {
			asking++
			w.after(at, func() { w.newClient().query(w.everyMeter(), func(err error) { w.complain(err); asking-- }) })
		}
		w.insist(cluster.RootRange, "a split", func(r *target) bool { return r.order(middle) })
		w.rightOf(r)
		w.until("the queries end", func() bool { return asking == 0 })
	})
}

// MongoDB SERVER-29405.
func TestCleanUpAfterAMoveDeletesNothingUnderARunningScan(t *testing.T) {
	script(t, func(w *world) {
		w.runFor(2 * time.Second)
		r := w.settled(pointsRange)
		old := r.keepers[0]
		prompt, _ := old.openScan(r)
		slow, _ := old.openScan(r)
		want := w.drain(prompt, r.Span)
		w.until("the keeper's files are dropped", func() bool {
			if r := w.aimAt(pointsRange); r != nil {
				r.order(func(led *replica.LedRange) bool {
					return led.SetKeeper(r.seatOf(old), false) || len(r.keepers) < 3 && len(led.Descriptor.Former) == 0 && led.SetKeeper(r.seatOf(r.witnesses[0]), true)
				})
			}
			return old.node.Stores.Store(pointsRange) == nil
		})
		w.runFor(time.Second)
		if got := w.drain(slow, r.Span); len(got) == 0 || !slices.Equal(got, want) {
			w.failf("the slow scan gave %d points, and the prompt one %d", len(got), len(want))
		}
	})
}

// TiKV 8034.
func TestTheOldOwnerServesNoReadsAfterHandingOver(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		old := r.leader
		old.paused = true
		w.weather.cut.part([]*machine{old}, w.machines)
		heir := w.spare()
		w.weather.cut.part([]*machine{old}, w.machines)
		w.replace(pointsRange, old, heir, true)
		w.complain(w.write(w.clients[0], w.spread()))
		old.resume()
		for range 2 {
			frames, fault := old.openScan(r)
			if frames.Close(); fault.Code == protocol.OK {
				w.failf("%s served a read after it had been replaced", old)
			}
			clear(w.weather.cut)
		}
	})
}

// CockroachDB 16749. A restart replays the split, long after the right half has voted.
func TestASplitDoesNotOverwriteTheNewRangesVote(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		w.insist(pointsRange, "a split", (*target).split)
		w.runFor(time.Millisecond)
		r.keepers[0].stop(true) // the floor stands still, so the split stays in the log
		right, m := w.rightOf(r), r.witnesses[0]
		w.until("the right half elects a leader", func() bool { return w.aimAt(right) != nil })
		w.runFor(2 * time.Second)
		before := m.node.Log.Group(right).HardState()
		m.stop(true)
		m.start()
		after := m.node.Log.Group(right).HardState()
		if held, _ := m.node.Seats.Held(right); before.Term <= r.Changed.Term || after.Term != before.Term || after.Vote != before.Vote || !held.Recovering {
			w.failf("the right half had %+v, and after the replay %+v, recovering: %t", before, after, held.Recovering)
		}
		w.heal()
		w.requireService("after the replay")
	})
}

// CockroachDB 20939. All five machines fail at once, one disk operation later each time.
func TestACrashInMidSplitLeavesNoBrokenReplica(t *testing.T) {
	script(t, func(w *world) {
		for step, first := 0, w.rand.IntN(4); step < 5; step++ {
			w.settled(pointsRange)
			w.insist(pointsRange, "a split", func(r *target) bool { return r.splitAtFeeder(string(rune('5' - step))) })
			for _, m := range w.running() {
				m.failDiskAfter(first + 4*step)
			}
			w.runFor(500 * time.Millisecond)
			w.blackout()
			w.heal()
			w.requireService("after the crash")
		}
	})
}

// Kafka KIP-966.
func TestTheLastInSyncReplicaCannotComeBackWithLessDataAndLead(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		image := r.leader.disk.Clone()
		w.weather.cut.part([]*machine{r.keepers[1], r.witnesses[1]}, w.machines)
		w.until("a write on three seats", func() bool { return w.write(w.clients[0], w.spread()) == nil })
		r.keepers[0].stop(true)
		r.witnesses[0].stop(true)
		r.leader.stop(true)
		r.leader.restore(image)
		r.leader.start()
		clear(w.weather.cut)
		w.runFor(5 * time.Second)
		if led := w.aimAt(pointsRange); led != nil || w.read() == nil {
			w.failf("three seats that lack an acknowledged write gave service")
		}
		w.heal()
		w.requireService("once the others are back")
	})
}

// Jepsen's analysis of NATS 2.12.1.
func TestWritesAreNotAcknowledgedBeforeFsync(t *testing.T) {
	script(t, func(w *world) {
		for range 4 {
			w.complain(w.await(func(then func(error)) {
				w.clients[0].write(w.spread(), func(err error) { w.blackout(); then(err) })
			}))
			w.heal()
			w.complain(w.read())
		}
		r := w.settled(pointsRange)
		for _, m := range slices.Concat(r.keepers[:1], r.witnesses) {
			m.stalledUntil = w.now + 2*writeTimeout
		}
		if w.write(w.clients[0], w.spread()) == nil {
			w.failf("a write was acknowledged while three disks could not sync")
		}
	})
}

// Michael et al., DISC 2017. B reports, and then gets an entry; the leader commits it, loses it, and reports.
func TestRecoveryCountsNoRepliesFromNodesThatHaveSinceRestarted(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(3 * time.Second)
		r := w.settled(pointsRange)
		leader, a, b := r.leader, r.keepers[0], r.keepers[1]
		images := []*vfs.Memory{a.disk.Clone(), leader.disk.Clone()}
		log := leader.node.Log.Group(pointsRange)
		last := log.Last().Index

		w.weather.jammed.part([]*machine{leader}, append(r.witnesses, b))
		w.clients[0].write(w.spread(), func(error) {})
		w.until("A has the entry", func() bool { return a.node.Log.Group(pointsRange).Last().Index > last })
		w.runFor(100 * time.Millisecond)
		a.stop(true)
		a.restore(images[0])
		w.weather.cut.part([]*machine{a}, []*machine{leader})
		a.start()
		w.runFor(600 * time.Millisecond) // B and the witnesses report to A

		w.weather.jammed[[2]*machine{leader, b}] = false
		w.until("the entry commits", func() bool { return log.HardState().Commit > last })
		leader.stop(true)
		leader.restore(images[1])
		clear(w.weather.cut)
		w.weather.cut.part([]*machine{b}, w.machines)
		leader.start()
		w.runFor(3 * time.Second)
		w.heal()
		w.requireService("after the recovery")
	})
}

// CockroachDB 50865.
func TestALivenessBlipWakesNoSleepingRange(t *testing.T) {
	tell(t, func(w *world) {
		positions := func(routes []cluster.Route) (sum uint64) {
			for _, m := range w.running() {
				for _, route := range routes {
					if log := m.node.Log.Lookup(route.ID); log != nil {
						sum += log.HardState().Term + log.Last().Index - pulses(log)
					}
				}
			}
			return sum
		}
		m := pick(w, w.running()...)
		w.runFor(30 * time.Second)
		stillFor := func(d time.Duration) bool {
			before := positions(w.newestRoutes())
			w.runFor(d)
			return positions(w.newestRoutes()) == before
		}
		// A gap that a late compaction widens brings a split 20 s later.
		rests := func() bool {
			gap := w.gapInBytes()
			return stillFor(25*time.Second) && math.Abs(w.gapInBytes()-gap) < 0.01
		}
		// A move for balance may begin at any time, so a machine's dice are held until it has something to react to.
		// Those across a wide gap in bytes rightly go on during an absence, and must be over first.
		for began, rested := w.now, false; ; rested = rests() {
			w.holdDice(true)
			if w.until("the moves under way have ended", func() bool { return stillFor(3 * time.Second) }); rested || w.gapInBytes() < 0.35 {
				break
			}
			if w.holdDice(false); w.now-began > 3*time.Minute {
				w.failf("the ranges never fall asleep")
			}
		}
		if w.chance(0.7) {
			w.complain(w.read()) // resting nodes might not notice the pause
		}
		others := slices.DeleteFunc(w.newestRoutes(), func(route cluster.Route) bool {
			held, _ := m.node.Seats.Held(route.ID)
			return held.Leading
		})
		before := positions(others)
		w.note("pause", m)
		m.paused, m.unlucky = true, false
		for _, each := range w.running() {
			w.asSoonAs(func() bool { return each == m || each.missesAPartner() }, func() { each.unlucky = false })
		}
		w.runFor(2 * time.Second)
		m.resume()
		w.runFor(300 * time.Millisecond)
		if positions(others) != before {
			w.failf("ranges that %s did not lead held elections or wrote entries", m)
		}
	})
}

func (m *machine) missesAPartner() bool {
	return slices.ContainsFunc(m.node.Seats.Ranges(), func(id cluster.RangeID) bool {
		held, _ := m.node.Seats.Held(id)
		return len(held.Stats.Silent) > 0
	})
}

func (w *world) holdDice(held bool) {
	for _, m := range w.running() {
		m.unlucky = held
	}
}

// gapInBytes returns how far the fullest and emptiest machines are apart, in means. As in the balancer, a mean is four small ranges at least.
func (w *world) gapInBytes() float64 {
	var held []int64
	var sum int64
	for _, m := range w.running() {
		held, sum = append(held, m.node.Machine().Bytes), sum+m.node.Machine().Bytes
	}
	return float64(slices.Max(held)-slices.Min(held)) / float64(max(sum/int64(len(held)), 4*w.shape.policy.MinSplitBytes))
}

// pulses counts the entries that come by the clock alone: the root range's empty ones, and those that note that a former holder has cleaned its log.
func pulses(log *wal.Group) (count uint64) {
	if log.Last() == log.Base() {
		return 0
	}
	entries, _ := log.Entries(log.Base().Index+1, log.Last().Index+1, math.MaxInt32)
	for _, e := range entries {
		command, _ := rangestate.DecodeCommand(e.Data) // which an empty entry fails
		if len(e.Data) == 0 && log.ID() == cluster.RootRange || command.Change != nil && command.Change.Action == rangestate.Release {
			count++
		}
	}
	return count
}
