package balance

import (
	"cmp"
	"slices"

	"meterline/internal/cluster"
)

// Founders picks the five nodes of a new cluster, keepers first, over as many zones as it can.
func Founders(nodes []cluster.Node) []cluster.Node {
	nodes = slices.Clone(nodes)
	slices.SortFunc(nodes, func(a, b cluster.Node) int { return cmp.Compare(a.Name, b.Name) })
	var chosen []cluster.Node
	taken := map[string]int{}
	for len(chosen) < cluster.Voters && len(nodes) > 0 {
		next := slices.MinFunc(nodes, func(a, b cluster.Node) int { return cmp.Compare(taken[a.Zone], taken[b.Zone]) })
		taken[next.Zone]++
		chosen = append(chosen, next)
		nodes = slices.DeleteFunc(nodes, func(n cluster.Node) bool { return n == next })
	}
	return chosen
}
