package sim

import (
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

func TestADeclarationReachesTheRangeBeforeTheEmptyFeeder(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		w.splitAt(pointsRange, keys.EmptyFeeder.Start)
		j.declare(1, declared.IDsPerFeeder)
		var checked []turns.Rule
		for _, m := range w.machines {
			checked = append(checked, m.node.Seats.RulesToCheck()...)
		}
		if len(checked) < 2 || slices.ContainsFunc(checked, func(rule turns.Rule) bool { return rule.IDs != declared.IDsPerFeeder }) {
			w.failf("the first ranges of the directory and of points go by %v", checked)
		}
	})
}
