package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
)

var placementBugs = []plantedBug{
	{
		name: "give a silent zone's seat to a zone that has one", file: "node/balance/repair.go", old: "!b.holdsForZone(r, i, &goal)",
		new: "(BUG || !b.holdsForZone(r, i, &goal))", story: "TestRepairDuringAZonesOutageLeavesFiveZones",
	},
	{
		name: "let a last copy wait for a move to a dead machine", file: "node/replica/move.go", old: "case h.now-began > lastCopyPatience &&",
		new: "case !BUG && h.now-began > lastCopyPatience &&", story: "TestALastCopyDoesNotWaitForAMoveToADeadMachine",
	},
	{
		name: "take up a returning zone only by lottery", file: "node/balance/zones.go", old: `return zone == "" || a.Nodes == 0`,
		new: `return BUG || zone == "" || a.Nodes == 0`, story: "TestAZoneThatWasGivenUpIsSoonUsedAgain",
	},
	{
		name: "give seats to a node that is stopping", file: "node/housekeeping.go", old: "Stopping: n.Seats.Stopping(),",
		new: "Stopping: !BUG && n.Seats.Stopping(),", story: "TestANodeThatIsStoppingIsGivenNoSeat",
	},
	{
		name: "call a range unavailable before its seats can report", file: "node/replica/health.go", old: "if awaitsReports &&",
		new: "if !BUG && awaitsReports &&", story: "TestANodeWithNoSeatLeavesWhileOthersKeepMoving",
	},
}

// fiveZones has two machines in each, so that a leader may have only one partner in a zone.
func fiveZones(w *world) {
	calm(w)
	s := &w.shape
	s.machines, s.zones, s.policy.MinSplitBytes = 10, 5, pick[int64](w, 8000, 1<<30)
	s.policy.RepairAfter, s.policy.RepairZoneAfter = pick(w, 3*time.Second, 10*time.Minute), 2*time.Hour
}

func (w *world) zone(name string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.self.Zone != name })
}

// sharedZone finds a range with two seats in a zone, and returns that zone and one of the range's other machines.
func (w *world) sharedZone() (zone string, other *machine) {
	for _, route := range w.newestRoutes() {
		seats := slices.DeleteFunc(slices.Clone(route.Seats), func(s cluster.Seat) bool {
			return s.Standing == cluster.Learner || s.Standing == cluster.Outgoing
		})
		for i, seat := range seats {
			if slices.ContainsFunc(seats[:i], func(s cluster.Seat) bool { return s.Node.Zone == seat.Node.Zone }) {
				elsewhere := slices.IndexFunc(seats, func(s cluster.Seat) bool { return s.Node.Zone != seat.Node.Zone })
				return seat.Node.Zone, w.byAddr[seats[elsewhere].Node.Addr]
			}
		}
	}
	return "", nil
}

func (w *world) usesFiveZones() bool {
	zone, _ := w.sharedZone()
	return zone == ""
}

// loseAZoneAndAMachine strikes where it would hurt, if there is such a place.
func (w *world) loseAZoneAndAMachine() {
	zone, other := w.sharedZone()
	if other == nil {
		zone, other = pick(w, w.machines...).self.Zone, pick(w, w.machines...)
	}
	for _, m := range append(w.zone(zone), other) {
		m.stop(true)
	}
	w.runFor(failoverLimit)
	w.requireService("without a zone and a machine")
}

func TestRepairDuringAZonesOutageLeavesFiveZones(t *testing.T) {
	tellShaped(t, fiveZones, func(w *world) {
		w.until("all ranges use five zones", w.usesFiveZones)
		w.holdDice(true) // so that no move adds a copy before the outage, or makes up for the repair after it
		w.runFor(time.Second)
		r := w.settled(pointsRange)
		away := append(w.zone(r.keepers[0].self.Zone), r.keepers[1])
		for _, m := range away {
			m.paused = true
			for _, other := range w.machines { // A server asks live sources first, but a simulated copy asks any that is not cut off.
				w.weather.cut[[2]*machine{m, other}] = true
			}
		}
		w.underLoad(func() { w.runFor(25 * time.Second) })
		if copies := slices.DeleteFunc(w.running(), func(m *machine) bool { return m.paused || !m.keeps(pointsRange) }); len(copies) < cluster.Copies {
			w.failf("a range that was down to one copy has only those of %v", copies)
		}
		clear(w.weather.cut)
		for _, m := range away {
			m.resume()
		}
		w.requireHealth()
		w.holdDice(false)
		w.loseAZoneAndAMachine()
	})
}

// No other repair of a range can begin while it has a move under way.
func TestALastCopyDoesNotWaitForAMoveToADeadMachine(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		dead := w.spare()
		r := w.settled(pointsRange)
		for _, m := range append(r.keepers, dead) {
			m.stop(true)
		}
		w.runFor(3 * time.Second)
		w.insist(pointsRange, "a move begins", func(t *target) bool { return t.Moving() || t.move(r.keepers[0], dead, true) })
		copying := func(m *machine) bool {
			held, _ := m.node.Seats.Held(pointsRange)
			return held.Keeping
		}
		if !w.runUntil(7*time.Second, func() bool { return slices.ContainsFunc(r.witnesses, copying) }) {
			w.failf("the last copy is not being copied")
		}
	})
}

func TestAZoneThatWasGivenUpIsSoonUsedAgain(t *testing.T) {
	tellShaped(t, func(w *world) {
		fiveZones(w)
		w.shape.policy.RepairAfter, w.shape.policy.RepairZoneAfter = 3*time.Second, 10*time.Second
	}, func(w *world) {
		away := w.zone("z1")
		for _, m := range away {
			m.stop(true)
		}
		w.runFor(45 * time.Second)
		if w.usesFiveZones() {
			w.failf("the story is stuck before the zone is given up")
		}
		startAll(away)
		w.underLoad(func() { w.runFor(12 * time.Second) })
		w.loseAZoneAndAMachine()
	})
}

// Soon after a move, a leader with no reports yet gets the benefit of the doubt only if no seat is silent. About every second seed passes that on to status.
func TestASplitBesideASilentSeatRaisesNoFalseAlarm(t *testing.T) {
	t.Parallel()
	quickRepairs := func(w *world) {
		calm(w)
		w.shape.policy.RepairAfter, w.shape.store.PieceBytes, w.shape.slowFlush = 3*time.Second, 4096, 5*time.Millisecond
	}
	var alarm error
	for seed := uint64(1); alarm == nil && seed <= 40; seed++ {
		alarm = symptomOn(t, seed, quickRepairs, func(w *world) error {
			w.spare()
			r := w.settled(pointsRange)
			r.keepers[0].stop(true)
			r.witnesses[0].stop(true)
			w.runFor(2 * time.Second)
			w.insist(pointsRange, "a split begins", (*target).split)
			alarmed := func(m *machine) bool {
				return strings.Contains(strings.Join(m.node.Status().Status.Problems, "\n"), "recovery needs an answer")
			}
			if w.runUntil(2*time.Second, func() bool { return slices.ContainsFunc(w.running(), alarmed) }) {
				return errors.New("status says that a range waits for a silent node")
			}
			return nil
		})
	}
	if alarm != nil {
		t.Error(alarm)
	}
}
