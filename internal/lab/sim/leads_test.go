package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
)

func (m *machine) leads(r *target) bool {
	held, _ := m.node.Seats.Held(r.ID)
	return held.Leading
}

// jamUntilItResigns stops the leader's entries from reaching anyone.
func (w *world) jamUntilItResigns(r *target) {
	w.weather.jammed.part([]*machine{r.leader}, append(r.keepers, r.witnesses...))
	w.until("the leader resigns", func() bool {
		// A write may end in the directory, if this machine leads that too, and bring the range no entry.
		if c := w.clients[0]; !c.busy && r.leader.leads(r) {
			c.write(w.spread(), func(error) {})
		}
		return !r.leader.leads(r)
	})
}

// Every other disk has lately stalled, so the new leader looks for anyone to take the lead.
func TestTheLeadDoesNotGoBackToAJammedMachine(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		w.jamUntilItResigns(r)
		w.until("another leads", func() bool {
			heir := w.aimAt(pointsRange)
			return heir != nil && heir.leader != r.leader
		})
		clear(w.weather.jammed) // so that it catches up; a follower cannot tell whether a jam has ended
		w.runFor(time.Second)
		for _, m := range w.running() {
			if m != r.leader {
				m.stalledUntil = w.now + 4*time.Second
			}
		}
		w.clients[0].write(w.spread(), func(error) {})
		if w.runUntil(10*time.Second, func() bool { return r.leader.leads(r) }) {
			w.failf("%s leads again", r.leader)
		}
	})
}

func TestALateHeartbeatRenewsNoLoyaltyToALeaderThatHasResigned(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		late := map[*machine]*node.Envelope{}
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			if from == r.leader && carries(e, replica.KindRaft) && r.leader.leads(r) {
				late[to] = e
			}
			return false
		}
		m, loyal := r.witnesses[0], false
		trusts := func() bool {
			route, _ := m.node.Seats.Route(r.ID)
			return route.Leader == r.seatOf(r.leader)
		}
		w.asSoonAs(func() bool { return !trusts() }, func() {
			m.now(func() { m.node.Receive(m.clock(), late[m]) })
			loyal = trusts()
		})
		w.jamUntilItResigns(r)
		if w.runFor(time.Second); loyal {
			w.failf("%s took %s for the leader again", m, r.leader)
		}
	})
}

// jamEverySeat jams each machine in turn, as the lead comes to it.
func (w *world) jamEverySeat() *target {
	var jammed []*machine
	for len(jammed) < len(w.machines) {
		var r *target
		w.until("a machine that has not been jammed leads", func() bool {
			r = w.aimAt(pointsRange)
			return r != nil && !slices.Contains(jammed, r.leader)
		})
		if w.runFor(time.Second); !r.leader.leads(r) { // for the reports
			continue // the balancer has moved the lead, and this machine has yet to be jammed
		}
		w.jamUntilItResigns(r)
		clear(w.weather.jammed)
		jammed = append(jammed, r.leader)
		w.runFor(2 * time.Second)
	}
	w.requireService("after the jams")
	return w.aimAt(pointsRange)
}

// A jam is remembered for a minute, and may be long over.
func TestALeaderThatCannotWriteYieldsThoughEverySeatWasJammed(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*machine){
		"full":    (*machine).runShortOfSpace,
		"stalled": func(m *machine) { m.stalledUntil = m.w.now + time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				harm(w.jamEverySeat().leader)
				w.underLoad(func() { w.runFor(failoverLimit) })
				w.requireService("with the leader's disk " + name)
			})
		})
	}
}

// runShortOfSpace leaves less room than the node's reserve, and enough that its syncs go on.
func (m *machine) runShortOfSpace() {
	m.full = true
	var shrink func()
	shrink = func() {
		if free, total, _ := m.disk.Space(); m.full {
			m.disk.SetCapacity((total - free) * 5 / 4)
			m.w.after(time.Millisecond, shrink)
		}
	}
	shrink()
}

// A leaving machine would rather not lead, but it can take writes.
func TestAFullLeaderYieldsEvenToALeavingMachine(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		for _, m := range append(r.keepers, r.witnesses...) {
			m.node.Seats.SetDraining(true)
		}
		w.runFor(time.Second)
		w.insist(pointsRange, "the one machine that stays leads", func(now *target) bool { return now.leader == r.leader })
		r.leader.runShortOfSpace()
		w.runFor(failoverLimit)
		w.complain(w.write(w.clients[0], w.spread()))
	})
}

func TestAFullLeaderYieldsToASeatThatHearsFewer(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		for i := range r.keepers {
			w.weather.cut.part(r.keepers[i:i+1], r.witnesses[i:i+1])
		}
		w.runFor(2 * time.Second)
		r.leader.runShortOfSpace()
		w.runFor(failoverLimit)
		w.requireService("with the best connected machine full")
	})
}

// The leader keeps its majority, but gateways on the far side could not reach it.
func TestTheLeadGoesToASeatThatReachesBothSidesOfAPartition(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		w.weather.cut.part([]*machine{r.leader}, r.keepers)
		w.runFor(failoverLimit)
		if next := w.aimAt(pointsRange); next == nil || !slices.Contains(r.witnesses, next.leader) {
			w.failf("neither seat that hears all the others leads")
		}
	})
}

// stallThree leaves a write on the disks of the leader and one keeper, where it cannot be decided.
func (w *world) stallThree() *target {
	w.complain(w.write(w.clients[0], w.spread()))
	w.holdDice(true)
	r := w.quietRange()
	for _, m := range append(r.witnesses, r.keepers[1]) {
		m.stalledUntil = w.now + time.Minute
	}
	w.clients[0].write(w.spread(), func(error) {})
	w.runFor(time.Second)
	return r
}

func TestAnEntryThatNoMajorityCanSyncHoldsUpNoRead(t *testing.T) {
	script(t, func(w *world) {
		if r := w.stallThree(); r.leader.readWithin(time.Second, r) == nil {
			w.failf("the read check waits for an entry that is on two disks")
		}
	})
}

func TestTheLeadStaysPutWhileNoMajorityCanSyncAVote(t *testing.T) {
	script(t, func(w *world) {
		r := w.stallThree()
		r.leader.node.Seats.SetDraining(true)
		if w.runUntil(failoverLimit, func() bool { return !r.leader.leads(r) }) {
			w.failf("%s gave up a lead that nobody can win", r.leader)
		}
	})
}

func TestElectionsResumeAsSoonAsTheDisksRecover(t *testing.T) {
	script(t, func(w *world) {
		r := w.settled(pointsRange)
		r.leader.stop(true)
		const stall = 20 * time.Second
		for _, m := range w.running() {
			m.stalledUntil = w.now + stall
		}
		w.runFor(stall + failoverLimit)
		if w.aimAt(pointsRange) == nil {
			w.failf("no leader has been elected")
		}
	})
}

// It hears nothing of the election, and would stay loyal for 6 s.
func TestAFormerLeaderAnswersAReportByResigning(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		unaware := r.witnesses[0]
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			return to == unaware && from != r.leader && len(e.Seats) > 0
		}
		w.insist(pointsRange, "another keeper leads", func(now *target) bool {
			now.order(func(led *replica.LedRange) bool { return led.Transfer(r.seatOf(r.keepers[0])) })
			return now.leader == r.keepers[0]
		})
		w.runFor(failoverLimit)
		if route, _ := unaware.node.Seats.Route(r.ID); route.Leader == r.seatOf(r.leader) {
			w.failf("%s still follows %s", unaware, r.leader)
		}
	})
}

// The second range cannot pass its lead on, since no other seat has its last entry.
func TestAJamInOneRangeShortensTheWaitInTheNext(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.leadBothFromOneMachine()
		r, root := w.quietRange(), w.settled(cluster.RootRange)
		w.runFor(failoverLimit)
		w.weather.jammed.part([]*machine{r.leader}, append(r.keepers, r.witnesses...))
		propose := func(in *target) {
			in.order(func(led *replica.LedRange) bool { return led.SetKeeper(in.seatOf(in.witnesses[0]), true) })
		}
		propose(root)
		w.runFor(1200 * time.Millisecond)
		propose(r)
		w.until("the first jam is found", func() bool { return !r.leader.leads(root) })
		if w.runFor(500 * time.Millisecond); r.leader.leads(r) {
			w.failf("%s still leads the second range", r.leader)
		}
	})
}

func (w *world) leadBothFromOneMachine() {
	// A witness would pass the lead straight on. Among five machines, one keeps both ranges.
	r, root := w.settled(pointsRange), w.settled(cluster.RootRange)
	keepers := append(r.keepers, r.leader)
	both := keepers[slices.IndexFunc(keepers, func(m *machine) bool { return !slices.Contains(root.witnesses, m) })]
	for _, id := range []cluster.RangeID{pointsRange, cluster.RootRange} {
		w.passLead(id, both)
	}
}

func (w *world) passLead(id cluster.RangeID, to *machine) {
	w.insist(id, "the lead has passed", func(now *target) bool {
		now.order(func(led *replica.LedRange) bool { return led.Transfer(now.seatOf(to)) })
		return now.leader == to
	})
}
