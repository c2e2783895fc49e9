package sim

import (
	"slices"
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
		name: "take up a returning zone only by lottery", file: "node/balance/zones.go", old: "if large {",
		new: "if large && !BUG {", story: "TestAZoneThatWasGivenUpIsSoonUsedAgain",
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
	s.store.PieceBytes = 4096 // or a copy alone can take half of an outage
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
		r := w.settled(pointsRange)
		away := append(w.zone(r.keepers[0].self.Zone), r.keepers[1])
		for _, m := range away {
			m.paused = true
		}
		w.underLoad(func() { w.runFor(25 * time.Second) })
		if copies := slices.DeleteFunc(w.running(), func(m *machine) bool { return m.paused || !m.keeps(pointsRange) }); len(copies) < cluster.Copies {
			w.failf("a range that was down to one copy has only those of %v", copies)
		}
		w.holdDice(true) // so that no later move makes up for the repair
		for _, m := range away {
			m.resume()
		}
		w.requireHealth()
		w.holdDice(false)
		w.loseAZoneAndAMachine()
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
