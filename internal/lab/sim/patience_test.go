package sim

import (
	"slices"
	"testing"
	"time"
)

var patienceBugs = []plantedBug{
	{
		name: "count a silence from each start", file: "node/peers/hearsay.go", old: "return p.seenAway() + p.earlier",
		new: "if BUG {\nreturn p.seenAway()\n}\nreturn p.seenAway() + p.earlier", story: "TestRestartsDoNotPutOffARepair",
	},
	{
		name: "forget in a restart that a zone was dark", file: "node/absences.go", old: "&& absence.SinceDark != nil",
		new: "&& absence.SinceDark != nil && !BUG", story: "TestTheLastOfAZoneHasItsTimeThoughOthersRestart",
	},
}

func (w *world) isSeated(m *machine) bool {
	for _, route := range w.newestRoutes() {
		if _, seated := route.SeatOn(m.self.Name); seated {
			return true
		}
	}
	return false
}

// restartInTurn crashes each running machine but some, and waits until it is cleared again.
func (w *world) restartInTurn(spared ...*machine) {
	for _, m := range slices.DeleteFunc(slices.Clone(w.running()), func(m *machine) bool { return slices.Contains(spared, m) }) {
		m.stop(true)
		m.start()
		w.until("a restarted node is cleared", m.node.Cleared)
	}
}

func TestRestartsDoNotPutOffARepair(t *testing.T) {
	const repairAfter = 40 * time.Second
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.machines, w.shape.policy.RepairAfter, w.shape.clockRates = 9, repairAfter, []float64{1}
		w.shape.zones, w.shape.policy.RepairZoneAfter = pick(w, 0, 3, 3), time.Hour
	}, func(w *world) {
		dead, diedAt := w.settled(pointsRange).keepers[0], w.now
		dead.stop(true)
		w.runFor(repairAfter / 2)
		w.restartInTurn()
		if w.runFor(diedAt + repairAfter*7/8 - w.now); !w.isSeated(dead) {
			w.failf("the dead machine was replaced early")
		}
		if w.runFor(repairAfter / 2); w.isSeated(dead) {
			w.failf("the dead machine still has a seat after %v", w.now-diedAt)
		}
	})
}

func TestTheLastOfAZoneHasItsTimeThoughOthersRestart(t *testing.T) {
	const repairAfter = 30 * time.Second
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.machines, w.shape.zones, w.shape.clockRates = 6, 3, []float64{1}
		w.shape.policy.RepairAfter, w.shape.policy.RepairZoneAfter = repairAfter, time.Hour
	}, func(w *world) {
		zone, _ := w.sharedZone()
		dark := w.zone(zone)
		last := dark[0]
		for _, m := range dark {
			m.stop(true)
		}
		w.runFor(repairAfter + 5*time.Second)
		dark[1].start()
		litAt := w.now
		w.until("the first is back", dark[1].node.Cleared)
		w.restartInTurn(dark...)
		if w.runFor(litAt + repairAfter*5/6 - w.now); !w.isSeated(last) {
			w.failf("it had only %v to follow the first", w.now-litAt)
		}
		if w.runFor(repairAfter * 2 / 3); w.isSeated(last) {
			w.failf("it still has a seat after %v", w.now-litAt)
		}
	})
}
