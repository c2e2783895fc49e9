package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// In these stories the survivors of a loss have missed something, and the machines that had it may return.

func (w *world) writeTimes(times int) {
	for range times {
		w.complain(w.write(w.clients[0], w.spread()))
	}
}

// outrunWitnesses stops a range's witnesses while its keepers go on, and then stops those and starts the witnesses.
func (w *world) outrunWitnesses(meanwhile func()) (keepers []*machine) {
	r := w.settled(pointsRange)
	for _, m := range r.witnesses {
		m.stop(true)
	}
	w.runFor(failoverLimit)
	meanwhile()
	w.runFor(2 * time.Second)
	w.lossAccepted = true
	keepers = append(slices.Clone(r.keepers), r.leader)
	for _, m := range keepers {
		m.stop(true)
		m.lost = true
	}
	for _, m := range r.witnesses {
		m.start()
	}
	return keepers
}

// goOnWithout accepts the loss of machines, by one order for each as long as a range needs it, and has the data given up.
func (w *world) goOnWithout(lost ...*machine) {
	w.runFor(3 * time.Second)
	for range 10 {
		for _, m := range lost {
			if m.process == nil {
				w.forgetOnce(m, true)
			}
		}
		w.consent()
		if w.runUntil(5*time.Second, func() bool { return w.trouble() == "" }) {
			break
		}
	}
	w.until("the ranges are whole", func() bool { return w.trouble() == "" })
	w.requireLossMarked()
	w.ledger.writeOff()
	w.sayResent()
}

func (w *world) startEmptied(machines ...*machine) {
	for _, m := range machines {
		m.disk, m.lost = vfs.NewMemory(), true
		m.start()
	}
}

func (w *world) addSpares() {
	for range cluster.Quorum {
		w.addMachine().start()
	}
}

func (w *world) requireOneCluster() {
	w.heal()
	w.runFor(10 * time.Second)
	w.requireService("after the loss")
	w.readOften()
	for _, m := range w.running() {
		if m.node.Lineage().Head() != w.running()[0].node.Lineage().Head() {
			w.failf("%s is on another branch", m)
		}
		for _, r := range w.newestRoutes() {
			if known := m.node.Locate(&protocol.LocateRequest{Key: r.Span.End}).Routes; r.Epoch > 0 && slices.ContainsFunc(known, func(other cluster.Route) bool { return r.Overrules(&other.Descriptor) }) {
				w.failf("%s still routes to a range that %s has written off", m, r.ID)
			}
		}
	}
}

func (w *world) splitUnseen(id cluster.RangeID, feeder string) cluster.RangeID {
	var before *target
	w.insist(id, "a split begins", func(t *target) bool {
		before = t
		return t.order(func(r *replica.LedRange) bool { return r.SplitAt(keys.Feeders(feeder, feeder).Start, 0) })
	})
	return w.rightOf(before)
}

// The order comes before the emptied machines know of their seats, and only once.
func TestALeaderThatOutlivesItsMajorityKeepsTheConsent(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		w.lossAccepted = true
		w.weather.withhold = func(_, _ *machine, e *node.Envelope) bool {
			e.Seats = slices.DeleteFunc(e.Seats, func(m replica.Message) bool { return m.Range == pointsRange && m.Kind == replica.KindNews })
			return false
		}
		for _, m := range append(r.witnesses, r.keepers[0]) {
			m.stop(true)
			w.startEmptied(m)
		}
		w.runFor(time.Second)
		w.consent()
		w.runFor(time.Second)
		w.heal()
	})
}

func TestADiskFromBeforeALossBringsBackNothing(t *testing.T) {
	script(t, func(w *world) {
		keepers := w.outrunWitnesses(func() { w.writeTimes(30) })
		old := keepers[0]
		image := old.disk.Clone()
		w.startEmptied(keepers...)
		w.goOnWithout(keepers...)
		w.writeTimes(pick(w, 1, 60))
		w.runFor(11 * time.Second)
		old.stop(true)
		old.restore(image)
		old.start()
		w.until("it is cleared", func() bool { return old.serves(pointsRange) })
		w.writeTimes(1)
		w.runFor(time.Second)
		at := old.node.Log.Group(pointsRange).Last()
		if !holds(w.settled(pointsRange).leader.node.Log.Group(pointsRange), at) {
			w.failf("%s counts as a copy with entry %v of its own", old, at)
		}
		w.requireOneCluster()
	})
}

func TestAForgottenKeeperReturnsAfterALoss(t *testing.T) {
	script(t, func(w *world) {
		keepers := w.outrunWitnesses(func() { w.writeTimes(30) })
		w.startEmptied(keepers[1:]...)
		w.runFor(5 * time.Second)
		w.forgetOnce(keepers[0], true)
		w.runFor(10 * time.Second)
		w.requireLossMarked()
		w.ledger.writeOff()
		w.sayResent()
		w.writeTimes(60)
		w.requireOneCluster()
	})
}

func TestFilesFromBeforeALossFillNoHole(t *testing.T) {
	script(t, func(w *world) {
		keepers := w.outrunWitnesses(func() { w.writeTimes(300) })
		w.addSpares()
		w.goOnWithout(keepers...)
		w.writeTimes(5)
		w.runFor(3 * time.Second)
		r := w.settled(pointsRange)
		for _, m := range keepers {
			m.start()
		}
		w.runFor(time.Second)
		// Each new keeper asks a returned machine, as it would if that were a keeper of a range beside its own.
		asked := false
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method != protocol.MethodCopy || asked {
				return false
			}
			asked = true
			request := routetest.Decode[protocol.CopyRequest](x.request)
			for _, m := range keepers {
				frames := m.node.NewFrames()
				frames.OpenCopy(request)
				parts, _ := frames.Next(true)
				var frame protocol.ScanFrame
				if _, err := frame.UnmarshalMsg(parts[0]); err != nil || frame.Fault.Code == protocol.OK && !m.serves(pointsRange) {
					w.failf("%s offers files from before the loss for %+v", m, request)
				}
				frames.Close()
			}
			return false
		}
		emptied := r.keepers[0]
		emptied.stop(true)
		w.startEmptied(emptied)
		w.until("history is asked for", func() bool { return asked })
		w.requireOneCluster()
	})
}

func TestALossIsAcceptedThoughTheSurvivorsMissedSplits(t *testing.T) {
	script(t, func(w *world) {
		keepers := w.outrunWitnesses(func() {
			w.splitUnseen(w.splitUnseen(pointsRange, "2"), "4")
			w.writeTimes(10)
			w.addSpares()
		})
		w.goOnWithout(keepers...)
		w.writeTimes(1) // by a client that knows of the splits
		w.requireOneCluster()
	})
}

// The middle third has moved to other machines, and is sound.
func TestALossTakesNoKeysFromARangeThatLivesOn(t *testing.T) {
	script(t, func(w *world) {
		var middle cluster.RangeID
		first := w.settled(pointsRange)
		keepers := w.outrunWitnesses(func() {
			middle = w.splitUnseen(pointsRange, "2")
			w.splitUnseen(middle, "4")
			for _, from := range slices.Concat(first.witnesses, first.keepers) {
				to := w.spare()
				to.unlucky = true
				w.replaceBesideASpare(middle, from, to)
			}
			w.writeTimes(10)
		})
		w.runFor(3 * time.Second)
		before := w.aimAt(middle).Span
		w.goOnWithout(keepers...)
		if r := w.aimAt(middle); r == nil || r.Span != before || r.Epoch != 0 {
			w.failf("range %s is not as it was", middle)
		}
		w.writeTimes(1)
		w.requireOneCluster()
	})
}

// replaceBesideASpare is replace for a seat that may be a keeper. That can go only beside a fourth, which the range may have just let go.
func (w *world) replaceBesideASpare(id cluster.RangeID, from, to *machine) {
	w.insist(id, "a move ends", func(t *target) bool {
		seat, stays := t.SeatOn(from.self.Name)
		if stays && !t.move(from, to, true) && seat.Keeper && !t.Moving() && len(t.witnesses) == cluster.Voters-cluster.Copies {
			t.order(func(r *replica.LedRange) bool { return r.SetKeeper(t.seatOf(t.witnesses[0]), true) })
		}
		return !stays
	})
}

func TestALossIsAcceptedThoughTheSurvivorsMissedABranch(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.policy.WitnessAfter = w.shape.policy.RepairAfter // the silent witnesses are to be the survivors
	}, func(w *world) {
		r := w.settled(pointsRange)
		keepers := w.outrunWitnesses(func() {
			bystander := w.spare()
			for head := bystander.node.Lineage().Head(); head == bystander.node.Lineage().Head(); {
				m := pick(w, append(slices.Clone(r.keepers), r.leader)...)
				w.stopCleanly(m)
				m.start()
				w.runFor(5 * time.Second)
				if w.now > 10*time.Minute {
					w.failf("the story is stuck before a branch")
				}
			}
		})
		w.startEmptied(keepers[1:]...)
		w.goOnWithout(keepers...)
		w.requireOneCluster()
	})
}

// The survivor led for a moment after a blackout. Its log ends in a branch that the others overwrote, and the fork commits it.
func TestALossIsAcceptedThoughTheSurvivorBeganABranchAlone(t *testing.T) {
	script(t, func(w *world) {
		five := slices.Clone(w.machines)
		w.spare()
		w.holdDice(true)
		for _, m := range five {
			m.stop(true)
		}
		w.weather.withhold = func(_, _ *machine, e *node.Envelope) bool { return carries(e, replica.KindAppend) }
		startAll(five)
		w.holdDice(true)
		var survivor *machine
		w.insist(cluster.RootRange, "a leader is elected", func(r *target) bool { survivor = r.leader; return true })
		w.runFor(300 * time.Millisecond)
		survivor.stop(false)
		w.weather.withhold = nil
		w.runFor(15 * time.Second)
		lost := slices.DeleteFunc(five, func(m *machine) bool { return m == survivor })
		w.lossAccepted = true
		for _, m := range lost {
			m.stop(true)
		}
		survivor.start()
		w.startEmptied(lost...)
		w.goOnWithout(lost...)
		w.requireOneCluster()
	})
}

func TestASecondLossForksTheLogThoughTheFirstIsStillMarked(t *testing.T) {
	script(t, func(w *world) {
		w.emptyMajority()
		w.heal()
		first := w.settled(pointsRange).Epoch
		keepers := w.outrunWitnesses(func() {
			w.spare()
			w.writeTimes(10)
			w.runFor(6 * time.Second)
		})
		w.startEmptied(keepers...)
		w.goOnWithout(keepers...)
		if w.settled(pointsRange).Epoch == first {
			w.failf("the log went back within epoch %d", first)
		}
		w.requireOneCluster()
	})
}

// An emptied keeper learns of a split from the others, just before they are lost too.
func TestALossIsAcceptedThoughANodeKnowsALaterDescriptor(t *testing.T) {
	script(t, func(w *world) {
		emptied := w.settled(pointsRange).keepers[0]
		keepers := w.outrunWitnesses(func() {
			w.splitUnseen(pointsRange, "2")
			w.runFor(time.Second)
			emptied.stop(true)
			w.startEmptied(emptied)
			w.runFor(3 * time.Second)
		})
		emptied.start()
		w.startEmptied(slices.DeleteFunc(slices.Clone(keepers), func(m *machine) bool { return m == emptied })...)
		w.goOnWithout(keepers...)
		w.requireOneCluster()
	})
}

// A new meter's entry is saved and lost, and its first point arrives only after the directory has been rebuilt.
func TestARegistrationFromBeforeALossDoesNotCount(t *testing.T) {
	script(t, func(w *world) {
		w.writeTimes(1)
		series := keys.Series{Feeder: "1", Meter: "999", Channel: "kw"}
		c, hold, waiting, ended := w.newClient(), true, false, false
		c.timeout = 5 * time.Minute
		c.detains = func(call *route.Call) bool {
			registered := call.Method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Registered != 0
			waiting = waiting || registered
			return hold && registered
		}
		w.apart()
		r := w.settled(cluster.RootRange)
		majority := append(r.witnesses, r.leader)
		w.weather.cut.part(r.keepers, majority)
		c.write([]point{{series, 1}}, func(err error) { w.complain(err); ended = true })
		w.until("the entry is saved", func() bool { return waiting })
		w.wipe(majority)
		w.requireLossMarked()
		var entries batch.Builder
		for _, e := range w.ledger.ordered {
			if e.Meter != series.Meter {
				entries.Add(keys.AppendDirectoryEntry(nil, e.Key()), 0, 0)
			}
		}
		w.enterInDirectory(&entries)
		w.ledger.writeOff()
		w.liftMarks()
		hold = false
		w.until("the write ends", func() bool { return ended })
		w.complain(w.await(func(then func(error)) { w.newClient().query(byMeter(series.Meter), then) }))
	})
}

func TestAFormerKeeperIsCopiedFromAtANewAddress(t *testing.T) {
	script(t, func(w *world) {
		w.writeTimes(1)
		w.runFor(3 * time.Second)
		r := w.settled(pointsRange)
		w.weather.intercept = blockCopies
		former, lost := r.keepers[0], []*machine{r.leader, r.keepers[1]}
		former.stop(true)
		w.runFor(2 * time.Second)
		heir := w.spare()
		for _, route := range w.newestRoutes() {
			w.replace(route.ID, former, heir, true)
		}
		w.runFor(time.Second)
		w.destroyAll(lost...)
		w.forgetAll(false, lost...)
		w.runFor(5 * time.Second)
		w.byAddr[former.self.Addr] = &machine{w: w, self: former.self}
		former.self.Addr = "moved:1"
		w.byAddr[former.self.Addr] = former
		w.heal()
		w.requireService("after two losses")
	})
}

func TestADeleteThatALossUndoesIsNeverUnmarked(t *testing.T) {
	script(t, func(w *world) {
		w.writeTimes(1)
		w.hireAdmin()
		keepers := w.outrunWitnesses(w.deleteAll)
		w.startEmptied(keepers...)
		w.runFor(5 * time.Second)
		w.requireRefusal("--accept-loss")
		w.consent()
		w.heal()
		w.requireRefusal("meterline loss resent")
		w.deleteAll()
		w.sayResent()
		w.readOften()
	})
}

// The survivors hold the same bytes as if there had been no delete.
func TestADeleteThatOnlyLostDisksHadMustBeRunAgain(t *testing.T) {
	script(t, func(w *world) {
		w.writeTimes(1)
		w.hireAdmin()
		r := w.settled(pointsRange)
		w.emptyMajorityOf(r, w.deleteAll)
		w.heal()
		if w.requireRefusal("meterline loss resent"); w.pointsLeft() == nil {
			w.failf("the story is stuck before the delete is undone")
		}
		w.deleteAll()
		w.sayResent()
		w.complain(w.pointsLeft())
	})
}

// purge passes only when no seat's disk is without the delete.
func TestAnAcceptedLossUndoesNoDeleteThatWasPurged(t *testing.T) {
	script(t, func(w *world) {
		w.writeTimes(1)
		w.hireAdmin()
		r := w.settled(pointsRange)
		majority := append(r.witnesses, r.leader)
		w.deleteAll()
		w.requirePurge(2*time.Minute, true)
		w.wipe(majority)
		w.sayResent()
		w.complain(w.pointsLeft())
	})
}

// pointsLeft reads a keeper past the ledger, and fails if it has any point.
func (w *world) pointsLeft() error {
	r := w.settled(pointsRange)
	frames, _ := r.leader.openScan(r)
	if points := w.drain(frames, r.Span); len(points) > 0 {
		return fmt.Errorf("%d deleted points are back", len(points))
	}
	return nil
}

// The keeper that is salvaged from is then alone in having the keys that are not marked.
func TestASalvagedRangeIsNotHealthyUntilItHasThreeCopies(t *testing.T) {
	script(t, func(w *world) {
		w.runFor(3 * time.Second)
		r := w.settled(pointsRange)
		w.lossAccepted, w.weather.intercept = true, blockCopies
		salvaged := r.leader
		w.until("some of the range is lost", func() bool {
			salvaged.loseSegments(1)
			return len(salvaged.node.Stores.Store(pointsRange).Status().Holes) > 0
		})
		w.until("the keeper is cleared", func() bool { return salvaged.serves(pointsRange) && salvaged.serves(cluster.RootRange) })
		for _, m := range r.keepers {
			m.loseSegments(100)
		}
		directoryIsLeft := slices.ContainsFunc(w.running(), func(m *machine) bool {
			st := m.node.Stores.Store(cluster.RootRange)
			return st != nil && st.Status().Whole
		})
		w.until("the range is salvaged", func() bool {
			w.giveOrder(&protocol.ForgetRequest{AcceptLoss: true, Seats: []protocol.ForgottenSeat{{Range: pointsRange}}})
			return len(w.losses()) > 0
		})
		for range 200 {
			w.runFor(100 * time.Millisecond)
			if r := w.aimAt(pointsRange); r != nil && r.order(func(led *replica.LedRange) bool { return !led.Stats.UnderReplicated }) {
				w.failf("the range counts as healthy, though nothing has been copied")
			}
		}
		// The one file that the leader has lost may have had part of the directory too, which then needs its own consent.
		w.weather.intercept = nil
		w.until("the directory has a whole keeper", func() bool {
			if w.runUntil(15*time.Second, func() bool { return len(w.wholeKeepers(cluster.RootRange)) > 0 }) {
				return true
			}
			if len(salvaged.node.Stores.Store(cluster.RootRange).Status().Holes) > 0 {
				if directoryIsLeft {
					w.failf("the directory needs a loss accepted, though a whole copy of it was left")
				}
				w.giveOrder(&protocol.ForgetRequest{AcceptLoss: true, Seats: []protocol.ForgottenSeat{{Range: cluster.RootRange}}})
			}
			return false
		})
		w.heal()
		w.settled(pointsRange)
	})
}

// refoundOnce does the command's part for the range at the start of each gap.
func (w *world) refoundOnce(lost *cluster.Descriptor) (order protocol.ForgetRequest) {
	var extents []protocol.Extent
	for _, m := range w.running() {
		extents = append(extents, m.node.Seats.Extents()...)
	}
	for _, gap := range protocol.Gaps(extents) {
		order.Refound = new(gap.Refounding(lost))
		w.giveOrder(&order)
	}
	return order
}

func (w *world) noteRefounding(order *protocol.Refounding) {
	if order != nil && order.Span.Start == keys.Everything.Start {
		w.rootEpoch = order.Epoch
	}
}

func (w *world) giveOrder(order *protocol.ForgetRequest) {
	w.noteRefounding(order.Refound)
	for _, m := range w.running() {
		m.now(func() { m.node.Seats.Forget(m.clock(), order) })
	}
}

func TestARangeWithNoLogLeftIsFoundedAgainOnce(t *testing.T) {
	script(t, func(w *world) { w.loseEverySeat(w.splitAt(pointsRange, keys.Feeders("3", "3").Start), everything) })
}

func TestTheRootRangeIsFoundedAgain(t *testing.T) {
	script(t, func(w *world) { w.loseEverySeat(cluster.RootRange, byMeter("0")) })
}

// The five were cut off when they accepted a loss of their own, so the rest know only the epoch before it.
func TestARangeThatIsFoundedAgainOverrulesAForkThatWasMissed(t *testing.T) {
	script(t, func(w *world) {
		id := w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		rest := slices.Clone(w.machines)
		five, lost := w.destroyEverySeat(id)
		w.weather.cut.part(rest, five)
		startAll(five[:2])
		for _, m := range five[2:] {
			m.seeds = []string{five[0].self.Addr}
		}
		w.startEmptied(five[2:]...)
		w.until("the five accept a loss", func() bool {
			w.giveOrder(&protocol.ForgetRequest{AcceptLoss: true, Seats: []protocol.ForgottenSeat{{Range: id}}})
			route, _ := five[0].node.Seats.Route(id)
			return route.Epoch > 0 && five[4].serves(id)
		})
		w.runFor(5 * time.Second)
		for _, m := range five {
			m.stop(true)
		}
		clear(w.weather.cut)
		w.until("the keys have a range", func() bool {
			w.refoundOnce(&lost)
			return w.trouble() == ""
		})
		w.ledger.writeOff()
		w.sayResent()
		w.writeTimes(3)
		w.requireOneCluster()
	})
}

// The command gives up a range only once nodes with its five names have answered with no log. These are their earlier disks.
func TestWritesThatFiveOldDisksTakeAreOnlySetAside(t *testing.T) {
	script(t, func(w *world) {
		id := w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		span := w.settled(id).Span
		five, _ := w.giveUpEverySeat(id)
		w.ledger.writeOff()
		w.sayResent()
		w.blackout()
		startAll(five)
		points := slices.DeleteFunc(w.spread(), func(p point) bool { return !span.Contains(p.key()) })
		w.until("the five take a write", func() bool { return five[0].serves(id) && w.write(w.clients[0], points) == nil })
		w.requireOnlyAside(five, points)
	})
}

// setApart gives a range five machines of its own.
func (w *world) setApart(id cluster.RangeID) (five []*machine) {
	for _, m := range w.machines {
		m.unlucky = true
	}
	for _, from := range slices.Clone(w.machines) {
		to := w.spare()
		to.unlucky, five = true, append(five, to)
		seat, _ := w.settled(id).SeatOn(from.self.Name)
		from.stop(true) // a leader does not replace itself
		w.replace(id, from, to, seat.Keeper)
		w.heal()
	}
	return five
}

// destroyEverySeat stops those for good.
func (w *world) destroyEverySeat(id cluster.RangeID) (five []*machine, lost cluster.Descriptor) {
	five = w.setApart(id)
	w.writeTimes(20)
	lost = w.settled(id).Descriptor
	w.lossAccepted = true
	for _, m := range five {
		m.stop(true)
		m.lost = true
	}
	return five, lost
}

// giveUpEverySeat accepts the loss of all of a range's machines. It returns them and the first order.
func (w *world) giveUpEverySeat(id cluster.RangeID) (five []*machine, first protocol.ForgetRequest) {
	five, lost := w.destroyEverySeat(id)
	w.until("the keys have a range", func() bool {
		order := w.refoundOnce(&lost)
		first.Refound = cmp.Or(first.Refound, order.Refound)
		return w.trouble() == ""
	})
	return five, first
}

// loseEverySeat has the machines of a range that was given up return with their data.
func (w *world) loseEverySeat(id cluster.RangeID, marked read.Request) {
	_, first := w.giveUpEverySeat(id)
	if err := w.await(func(then func(error)) { w.newClient().query(marked, then) }); !says(err, "meterline loss resent") {
		w.failf("the new range's keys are not marked: %v", err)
	}
	w.ledger.writeOff()
	w.sayResent()
	w.writeTimes(3)
	w.giveOrder(&first)
	w.requireOneCluster()
}

func TestFilesFromBeforeALossDoNotPassForPurged(t *testing.T) {
	script(t, func(w *world) {
		w.hireAdmin()
		keepers := w.outrunWitnesses(func() {
			w.splitUnseen(pointsRange, "2")
			for range 10 {
				w.complain(w.await(w.admin.confide))
			}
			w.writeTimes(300)
		})
		w.addSpares()
		w.goOnWithout(keepers...)
		w.holdDice(true) // so that no new seat clears the old files away
		for _, m := range keepers {
			m.start()
		}
		w.runFor(5 * time.Second)
		w.deleteAll()
		w.after(time.Minute, w.discardAll)
		w.requirePurge(2*time.Minute, true)
	})
}

// The seat that leaves and the one that comes are lost with a third, as when their zone is.
func TestAMoveCountsAsOneLostDisk(t *testing.T) {
	script(t, func(w *world) {
		r := w.beginWitnessMove()
		joint := func() bool {
			route, _ := r.leader.node.Seats.Route(pointsRange)
			_, is := route.InStanding(cluster.Incoming)
			return is
		}
		lost := []*machine{r.witnesses[0], r.outsiders[0], r.witnesses[1]}
		w.weather.withhold = func(_, _ *machine, _ *node.Envelope) bool { return joint() }
		w.until("the joint phase", joint)
		w.runFor(2 * time.Second)
		w.blackout()
		w.weather.withhold = nil
		w.destroyAll(lost...)
		w.forgetAll(false, lost...)
		w.heal()
		w.requireService("after the loss of a zone")
	})
}
