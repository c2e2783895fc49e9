package tree

import (
	"math/rand/v2"
	"testing"
)

func TestEveryCrewOfALargeClusterIsFull(t *testing.T) {
	const nodes, ranges = 3000, 12 * 3000
	for seed := range uint64(3) {
		plan := PlanOf(topOf(rand.New(rand.NewPCG(seed, 0)), ranges), nodes, ranges)
		duties := map[string]int{}
		for _, span := range plan.Spans {
			duties[span.Gatherers[0]] = 1
		}
		for _, crew := range plan.Crews {
			if want := len(plan.Spans)/len(plan.Crews)/2 + 1; len(crew) != want {
				t.Errorf("seed %d: a crew has %d couriers, want %d", seed, len(crew), want)
			}
			for _, addr := range crew {
				if duties[addr]++; duties[addr] > 1 {
					t.Errorf("seed %d: node %s has two duties", seed, addr)
				}
			}
		}
	}
}
