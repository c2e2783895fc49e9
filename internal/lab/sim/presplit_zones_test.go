package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
)

func TestNoRangeIsOpenToAZonesLossWhileItIsPlaced(t *testing.T) {
	tellColdStart(t, 3, func(w *world, fleet []point) {
		saved := w.collect(w.shuffled(fleet))
		w.until("the plans", w.presplits)
		for began := w.now; w.presplits() && w.now < began+time.Minute; w.runFor(20 * time.Millisecond) {
			for _, route := range w.newestRoutes() {
				if zone, bound := route.DecisiveZone(); bound {
					w.failf("range %s has a majority in zone %s", route.ID, zone)
				}
			}
			if w.shape.zones >= cluster.Voters && !w.usesFiveZones() {
				w.failf("a range has two seats in one zone")
			}
		}
		w.until("all is saved", saved)
	})
}

func TestANodeThatLeavesWhileRangesArePlacedIsSoonGone(t *testing.T) {
	tellColdStart(t, 3, func(w *world, fleet []point) {
		saved := w.collect(w.shuffled(fleet))
		w.until("the plans", func() bool { return len(w.newestRoutes()) > 3 })
		leaver := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return len(m.node.Seats.Ranges()) == 0 })]
		leaver.leaving = true
		if !w.runUntil(30*time.Second, func() bool { return leaver.gone }) {
			w.failf("%s has not left, and has %d seats", leaver, len(leaver.node.Seats.Ranges()))
		}
		w.until("all is saved", saved)
	})
}

func TestStatusNamesRangesThatLackAFifthZone(t *testing.T) {
	tellShaped(t, func(w *world) {
		fiveZones(w)
		w.shape.policy.RepairAfter, w.shape.policy.RepairZoneAfter = 3*time.Second, 10*time.Second
	}, func(w *world) {
		away, asked := w.zone("z1"), w.zone("z0")[0]
		warning := func() string { return strings.Join(asked.node.Status().Status.Warnings, "\n") }
		for _, m := range away {
			m.stop(true)
		}
		if w.runFor(45 * time.Second); w.usesFiveZones() || warning() != "" {
			w.failf("with four zones, status warns of %q", warning())
		}
		w.holdDice(true) // so that nothing is mended
		startAll(away)
		w.until("status names a range", func() bool {
			return strings.Contains(warning(), "two seats in one zone") &&
				slices.ContainsFunc(w.newestRoutes(), func(r cluster.Route) bool { return strings.Contains(warning(), r.ID.String()+",") })
		})
		w.holdDice(false)
		w.until("the warning ends", func() bool { return w.usesFiveZones() && warning() == "" })
	})
}
