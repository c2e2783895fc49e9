package tree

import (
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/cluster"
)

func summitOf(totals Totals) *Tree {
	t := New(Config{Self: cluster.Node{Name: "summit"}, Rand: rand.New(rand.NewPCG(1, 0))})
	t.conclude(&Summary{Totals: totals}, true)
	return t
}

func TestOnlyAYoungClusterKeepsItsRollAtHand(t *testing.T) {
	for ranges, want := range map[int]bool{2: true, 540: false} {
		if kept := !summitOf(Totals{Nodes: 120, Ranges: ranges}).rollBelow().IsZero(); kept != want {
			t.Errorf("whether it is kept with %d ranges: %v", ranges, kept)
		}
	}
}

func TestTheEndOfPresplittingIsToldThoughSomeMachinesAreMiscounted(t *testing.T) {
	for nodes, want := range map[int]bool{117: true, 122: true, 60: false} {
		cutting := Totals{Nodes: 120, Ranges: 9}
		cutting.addPresplitting(Presplitting{Ranges: 540})
		summit := summitOf(cutting)
		summit.now += time.Second
		summit.conclude(&Summary{Totals: Totals{Nodes: nodes, Ranges: 540}}, true)
		if told := !summit.Youth().Presplitting; told != want || summit.totals().Nodes != 120 {
			t.Errorf("after a count of %d machines, it says %+v of %d", nodes, summit.Youth(), summit.totals().Nodes)
		}
	}
}
