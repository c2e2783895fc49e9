package peers

import (
	"testing"

	"meterline/internal/cluster"
)

func TestAStartIsDisplacedAtItsOwnAddressToo(t *testing.T) {
	node := cluster.Node{Name: "a", Addr: "a:1"}
	p := &peer{node: node, current: 2, retired: []Incarnation{1}}
	table, woken := Table{byName: map[string]*peer{"a": p}}, &Header{From: node, Incarnation: 1}
	for _, p.answers = range []bool{false, true} {
		if got := table.Displaced(woken); got == p.answers {
			t.Errorf("the later start answers: %v, and the earlier is displaced: %v", p.answers, got)
		}
	}
}
