package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
)

func (w *world) destroyAll(machines ...*machine) {
	for _, m := range machines {
		m.lost = true
		w.destroy(m)
	}
}

func (w *world) forgetAll(acceptLoss bool, machines ...*machine) {
	for _, m := range machines {
		w.forget(m, acceptLoss)
	}
}

// acceptLossOf gives up machines, and what only they held.
func (w *world) acceptLossOf(machines ...*machine) {
	w.lossAccepted = true
	w.forgetAll(true, machines...)
	w.heal()
	w.requireLossMarked()
	w.ledger.writeOff()
	w.sayResent()
	w.requireService("after accepting the loss")
}

// beginWitnessMove starts to move the first witness to a new machine.
func (w *world) beginWitnessMove() (r *target) {
	w.spare()
	w.until("a move begins", func() bool {
		r = w.settled(pointsRange)
		return r.move(r.witnesses[0], r.outsiders[0], false)
	})
	return r
}

func TestAMoveSurvivesTwoLossesBeforeItsEndIsKnown(t *testing.T) {
	script(t, func(w *world) {
		r := w.beginWitnessMove()
		ended := func() bool {
			route, _ := r.leader.node.Seats.Route(pointsRange)
			_, stays := route.SeatOn(r.witnesses[0].self.Name)
			return !stays
		}
		// Only the seat that leaves hears that the move has ended.
		r.leader.trap = &trap{sprung: ended, lastHeardBy: r.witnesses[0], then: func() { r.keepers[0].stop(true) }}
		w.until("the move ends", func() bool { return r.leader.process == nil })
		w.runFor(failoverLimit)
		w.requireService("with two machines lost")
	})
}

func TestAKeeperThatMissedASplitStillGuardsTheRightHalf(t *testing.T) {
	script(t, func(w *world) {
		w.runFor(2 * time.Second)
		r := w.settled(pointsRange)
		w.weather.intercept = blockCopies
		late := r.keepers[0]
		late.stop(true)
		w.insist(pointsRange, "a split", (*target).split)
		right, heir := w.rightOf(r), w.spare()
		w.replace(right, late, heir, true)
		w.runUntil(3*time.Second, func() bool {
			left := w.aimAt(pointsRange)
			return left != nil && left.move(late, heir, true)
		})
		w.runFor(2 * time.Second)
		late.start()
		w.runFor(2 * time.Second)
		w.destroyAll(r.leader, r.keepers[1])
		w.forgetAll(false, r.leader, r.keepers[1])
		w.heal()
		w.requireService("after two losses")
	})
}

func TestALeaderWithoutAMajorityLetsItsFollowerVote(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		r.witnesses[0].stop(true)
		w.weather.cut.part([]*machine{r.leader}, r.keepers)
		w.runFor(failoverLimit)
		w.requireService("with one seat dead and the leader half cut off")
	})
}

func TestALeaderWhoseEntriesDoNotGetThroughYields(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		r.witnesses[0].stop(true)
		w.weather.jammed.part([]*machine{r.leader}, r.keepers)
		w.runFor(failoverLimit)
		w.requireService("with one seat dead and the leader's entries jammed")
	})
}

// The leader hears a majority, of which one is recovering and one is jammed. That one could elect another with the rest.
func TestAJammedLeaderYieldsToSeatsThatItCannotHear(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		recovering, bridge := r.witnesses[0], r.witnesses[1]
		w.weather.cut.part([]*machine{r.leader, recovering}, r.keepers)
		w.weather.jammed.part([]*machine{r.leader}, []*machine{bridge})
		recovering.stop(false)
		recovering.start()
		w.runFor(failoverLimit)
		w.requireService("with a seat recovering, two cut off and one jammed")
	})
}

func TestALeadIsNotPassedToAJammedSeatAgainAndAgain(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		// The first keeper in the descriptor is the first choice.
		first := r.Seats[slices.IndexFunc(r.Seats, func(s cluster.Seat) bool { return s.Keeper && s.ID != r.seatOf(r.leader) })]
		w.weather.jammed.part([]*machine{r.leader}, []*machine{w.byAddr[first.Node.Addr]})
		w.complain(w.write(w.clients[0], w.spread()))
		free, total, _ := r.leader.disk.Space()
		r.leader.disk.SetCapacity(total - free)
		r.leader.full = true
		w.runFor(failoverLimit)
		w.requireService("with the leader's disk full and one link jammed")
	})
}

// The seat that is leaving is alone in holding the newest entry, so it wins, and then removes itself.
func TestNoSeatStaysLoyalToALeaderThatHasRemovedItself(t *testing.T) {
	script(t, func(w *world) {
		r := w.beginWitnessMove()
		joint := func() bool {
			route, _ := r.leader.node.Seats.Route(pointsRange)
			_, found := route.InStanding(cluster.Outgoing)
			return found && r.leader.node.Log.Group(pointsRange).Last().Index > route.Changed.Index
		}
		r.leader.trap = &trap{sprung: joint, lastHeardBy: r.witnesses[0], then: func() { r.keepers[0].stop(true) }}
		w.weather.duplication = 0.7 // one of its messages arrives after it is known to have left
		w.until("the leader dies", func() bool { return r.leader.process == nil })
		w.runFor(failoverLimit)
		w.requireService("with two machines lost")
	})
}

func TestSlowDisksStillElectALeader(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		w.shape.leastSync = 1200 * time.Millisecond
		r.leader.stop(true)
		w.until("a leader is elected", func() bool { return w.aimAt(pointsRange) != nil })
	})
}

func TestConsentToOneLossDoesNotCoverTheNext(t *testing.T) {
	script(t, func(w *world) {
		first := w.settled(pointsRange).witnesses[0]
		w.destroyAll(first)
		w.forgetAll(true, first)
		w.heal()
		w.runFor(5 * time.Second)
		w.forgiveLosses()
		r := w.settled(pointsRange)
		keepers := append(r.keepers, r.leader)
		w.lossAccepted = true // by the simulator, though not by the operator
		w.destroyAll(keepers...)
		w.forgetAll(false, keepers...)
		w.runFor(15 * time.Second)
		if w.read() == nil {
			w.failf("a query succeeded after all keepers were lost")
		}
	})
}

// strandHistory leaves a range's whole history with one former keeper, and requires it back.
func (w *world) strandHistory(acceptLoss bool) {
	w.complain(w.write(w.clients[0], w.spread()))
	w.runFor(3 * time.Second)
	r := w.settled(pointsRange)
	w.weather.intercept = blockCopies
	former, lost := r.keepers[0], []*machine{r.leader, r.keepers[1]}
	former.stop(true)
	w.runFor(2 * time.Second)
	for _, route := range w.newestRoutes() {
		if _, seated := route.SeatOn(former.self.Name); seated {
			w.replace(route.ID, former, w.spare(), true)
		}
	}
	w.runFor(time.Second)
	w.destroyAll(lost...)
	former.start()
	w.forgetAll(acceptLoss, lost...)
	w.runFor(5 * time.Second) // copying takes a while
	w.heal()
	w.requireService("after two losses")
}

func TestAFormerKeeperKeepsItsFilesUntilThreeOthersAreWhole(t *testing.T) {
	script(t, func(w *world) { w.strandHistory(false) })
}

func TestAcceptingALossWaitsForAFormerKeeperThatHasTheHistory(t *testing.T) {
	script(t, func(w *world) { w.strandHistory(true) })
}

func TestAKeeperThatWasSalvagedFromRepairsLaterDamage(t *testing.T) {
	script(t, func(w *world) {
		w.runFor(3 * time.Second)
		r := w.settled(pointsRange)
		// All three keepers lose something, but this one keeps most.
		w.lossAccepted = true
		w.weather.intercept = blockCopies
		salvaged := r.leader
		w.until("some of the range is lost", func() bool {
			salvaged.loseSegments(1)
			return len(salvaged.node.Stores.Store(pointsRange).Status().Holes) > 0
		})
		w.until("the keeper is cleared", func() bool { return salvaged.serves(pointsRange) && salvaged.serves(cluster.RootRange) })
		w.destroyAll(r.keepers...)
		w.acceptLossOf(r.keepers...)
		w.runFor(3 * time.Second)
		w.settled(pointsRange)
		w.complain(w.read()) // all that it has seen is owed from now on
		salvaged.loseSegments(100)
		w.runFor(20 * time.Second)
		for range 20 {
			w.complain(w.read())
		}
	})
}

// loseSegments restarts a machine without its newest segment files.
func (m *machine) loseSegments(count int) {
	m.stop(false)
	for _, name := range slices.Backward(m.disk.Files()) {
		if strings.HasSuffix(name, ".seg") && count > 0 {
			m.w.complain(m.disk.Remove(name))
			count--
		}
	}
	m.lost = true
	m.start()
}

func TestAWrittenOffSeatThatReturnsUndoesNoLaterWrite(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		majority := append(r.witnesses, r.leader)
		w.weather.cut.part(r.keepers, majority)
		for range 100 {
			_ = w.write(w.clients[0], w.spread()) // to put the majority's log far ahead
		}
		flip := func(led *replica.LedRange) bool {
			seat, _ := led.Descriptor.Seat(r.seatOf(r.witnesses[0]))
			return led.SetKeeper(seat.ID, !seat.Keeper) || led.SetKeeper(r.seatOf(r.keepers[0]), false)
		}
		w.insist(pointsRange, "a new descriptor", func(r *target) bool { return r.order(flip) })
		w.runFor(2 * time.Second)
		for _, m := range majority {
			m.stop(true)
			m.gone = true
			w.spare()
		}
		w.acceptLossOf(majority...)
		r.leader.gone = false
		r.leader.start()
		w.runFor(5 * time.Second)
		w.requireService("after a written-off machine has returned")
	})
}

// Two seats miss a move and a write, and two of the three that saw both are restored.
// Only the seat that left can then tell the old four that there is a fifth.
func TestATombstoneLeadsOldDisksToTheSeatsThatMoved(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		restored, left := []*machine{r.leader, r.keepers[0]}, r.witnesses[0]
		images := []*vfs.Memory{restored[0].disk.Clone(), restored[1].disk.Clone()}
		r.keepers[1].stop(true)
		r.witnesses[1].stop(true)
		heir := w.spare()
		w.replace(pointsRange, left, heir, false)
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(2 * time.Second)
		heir.paused = true
		for i, m := range restored {
			m.stop(true)
			m.restore(images[i])
		}
		for _, m := range w.machines {
			m.start()
		}
		w.runFor(5 * time.Second)
		w.heal()
		w.requireService("after the restore")
	})
}

// A meter's first write goes to the directory and then to its own range, and must not wait for each to find the jam.
func TestALeaderOfTwoIdleRangesYieldsBothWhenItsEntriesDoNotGetThrough(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.leadBothFromOneMachine()
		r := w.settled(pointsRange)
		w.runFor(failoverLimit)
		w.weather.jammed.part([]*machine{r.leader}, append(r.keepers, r.witnesses[0]))
		w.runFor(failoverLimit)
		points := w.spread()
		points[0].Meter = "999"
		w.complain(w.write(w.clients[0], points))
	})
}

// A move blocks every other change to its range, so a new seat that runs but never catches up must be dropped.
func TestAMoveToASeatThatNeverCatchesUpIsGivenUp(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(learner *machine){
		"entries do not reach it": func(learner *machine) {
			learner.w.weather.withhold = func(_, to *machine, e *node.Envelope) bool { return to == learner && carries(e, replica.KindAppend) }
		},
		"its disk is stalled": func(learner *machine) { learner.stalledUntil = learner.w.now + time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				learner := w.spare()
				r := w.settled(pointsRange)
				hinder(learner)
				w.insist(pointsRange, "a move begins", func(r *target) bool { return r.move(r.witnesses[0], learner, false) })
				w.until("the learner runs", func() bool {
					held, seated := learner.node.Seats.Held(r.ID)
					return seated && !held.Recovering
				})
				w.insist(pointsRange, "the move ends", func(r *target) bool { return !r.Moving() })
			})
		})
	}
}

// Waiting reads count as a node's load, so those of a range that is down would have healthy ranges refused.
func TestReadsDoNotPileUpOnARangeWithNoMajority(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		for _, m := range append(r.witnesses, r.leader) {
			m.stop(false)
		}
		w.runFor(failoverLimit)
		keeper, waiting := r.keepers[0], 0
		read := func() {
			waiting++
			keeper.now(func() {
				keeper.node.Seats.Read(keeper.clock(), r.ID, r.Span.Start, func(replica.ReadGrant) { waiting-- })
			})
		}
		read()
		w.until("the first read fails", func() bool { return waiting == 0 })
		for range 100 {
			read()
		}
		if waiting > 1 {
			w.failf("%d reads wait", waiting)
		}
		w.heal()
		w.requireService("once the seats are back")
	})
}

// The leader's full disk makes it pass the lead, and then keeps it from voting. The third vote must come from a seat that missed all that.
func TestAFollowerLearnsThatItsLeaderHasSteppedDown(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		r.witnesses[1].stop(false)
		w.runFor(time.Second)
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			return to == r.witnesses[0] && from != r.leader && carries(e, replica.KindRaft)
		}
		r.leader.fillDisk()
		w.until("the leader steps down", func() bool { return !r.leader.leads(r) })
		w.runFor(100 * time.Millisecond)
		w.weather.withhold = nil
		w.runFor(failoverLimit)
		w.complain(w.write(w.clients[0], w.spread()))
	})
}

// askToLeave reports whether the machine says that it can be switched off.
func (m *machine) askToLeave() (done bool) {
	m.now(func() { done = m.node.Leave().Done })
	return done
}

// A wiped node holds nothing, and knows that it is needed only because its peers ask after it.
func TestALeavingNodeCountsNoPauseAsQuiet(t *testing.T) {
	script(t, func(w *world) {
		m := w.spare()
		w.runFor(5 * time.Second)
		m.askToLeave()
		m.paused = true
		w.runFor(30 * time.Second)
		m.resume()
		w.runFor(replica.TickInterval)
		if m.askToLeave() {
			w.failf("%s may be switched off, though it has heard nobody since it began to leave", m)
		}
	})
}

// It has heard that all is well, and then hears nothing: no seat can ask after it.
func TestABlankNodeThatIsCutOffDoesNotTakeSilenceForPermission(t *testing.T) {
	script(t, func(w *world) {
		m, fellow := w.spare(), w.spare()
		w.runFor(5 * time.Second)
		w.weather.cut.part([]*machine{m, fellow}, slices.DeleteFunc(w.running(), func(o *machine) bool { return o == m || o == fellow }))
		if w.runUntil(time.Minute, m.askToLeave) {
			w.failf("%s may be switched off, though it hears of no range", m)
		}
	})
}

// A client whose calls all succeed would otherwise know no live seat when the one that it calls fails.
func TestASuccessfulReplyTellsAClientOfNewSeats(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		heir := w.spare()
		r, writer, reader := w.settled(pointsRange), w.clients[0], w.newClient()
		call := func() {
			w.complain(w.write(writer, w.spread()))
			w.complain(w.await(func(then func(error)) { reader.query(everything, then) }))
		}
		call()
		w.replace(pointsRange, r.witnesses[0], heir, false)
		w.runFor(time.Second)
		writer.heardOf, reader.heardOf = nil, nil
		call()
		for what, c := range map[string]*client{"writer": writer, "reader": reader} {
			if !slices.Contains(c.heardOf, heir.self.Addr) {
				w.failf("the %s has not been told of the seat on %s", what, heir)
			}
		}
	})
}
