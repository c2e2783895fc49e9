package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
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
