package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

func TestOnlyNodesThatHearNoMajorityAreCutOff(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		spare := w.addMachine()
		spare.start()
		w.runFor(5 * time.Second)
		exactly := func(island []*machine) bool {
			return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.node.CutOff() != slices.Contains(island, m) })
		}
		stays := func(island []*machine) {
			for range 30 {
				if w.runFor(time.Second / 2); !exactly(island) {
					w.failf("the nodes that are cut off are not just %v", island)
				}
			}
		}
		seated := w.machines[:cluster.Voters]
		for _, island := range [][]*machine{{spare}, seated[:1], seated[1:3]} {
			stays(nil) // long enough to rest
			w.weather.cut.part(island, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(island, m) }))
			w.runFor(15 * time.Second)
			stays(island)
			clear(w.weather.cut)
			w.until("all hear their peers again", func() bool { return exactly(nil) })
		}
	})
}

// Ranges that were split from one have the same seats, so two partners can give a node most of its majorities.
func TestANodeThatHearsFewPartnersCarriesNothing(t *testing.T) {
	byRelay.tell(t, calm, func(w *world) {
		w.holdDice(true)
		courier, heard, others := w.machines[0], w.machines[3:cluster.Voters], slices.Clone(w.machines[1:3])
		moved := w.splitAt(pointsRange, keys.Feeders("9", "9").Start)
		for _, from := range heard {
			to := w.spare()
			seat, _ := w.settled(moved).SeatOn(from.self.Name)
			w.replace(moved, from, to, seat.Keeper)
			others = append(others, to)
		}
		w.beginCarrying(1)
		w.weather.cut.part([]*machine{courier}, others)
		w.runFor(4 * time.Second)
		if courier.node.CutOff() {
			w.failf("the story is stuck: the courier has lost its majorities")
		}
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if isTrip(x) {
				w.failf("a node that hears two partners of six has carried an offer")
			}
			return false
		}
		// A piece that goes to a leader across the cut is in doubt, which the witness that now leads cannot settle.
		w.until("a write is saved", func() bool { return w.write(w.newClient(), w.spread()) == nil })
		w.weather.intercept = nil
		clear(w.weather.cut)
	})
}
