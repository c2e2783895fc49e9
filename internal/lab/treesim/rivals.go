package treesim

import "slices"

// The designs that lost, worked out on the same ranges and machines. They are
// given perfect links and no faults, which flatters them.

// skipGraph gives each range a random bit string, and links it on level i to
// the nearest range each way that shares its first i bits.
type skipGraph struct {
	spans []*span
	// known is, for each machine, the positions of its ranges and of all their links.
	known map[*machine][]int32
}

func (w *world) newSkipGraph() *skipGraph {
	g := &skipGraph{spans: w.shape().spans, known: map[*machine][]int32{}}
	tell := func(holder, linked int32) {
		for _, m := range g.spans[holder].on {
			g.known[m] = append(g.known[m], linked)
		}
	}
	var link func(list []int32)
	link = func(list []int32) {
		if len(list) < 2 {
			return
		}
		var halves [2][]int32
		for i, at := range list {
			if i > 0 {
				tell(at, list[i-1])
				tell(list[i-1], at)
			}
			bit := w.rand.IntN(2)
			halves[bit] = append(halves[bit], at)
		}
		link(halves[0])
		link(halves[1])
	}
	all := make([]int32, len(g.spans))
	for i := range all {
		all[i] = int32(i)
		tell(all[i], all[i])
	}
	link(all)
	for m, known := range g.known {
		slices.Sort(known)
		g.known[m] = slices.Compact(known)
	}
	return g
}

// skipGraphSearches routes greedily, by the links of all a machine's seats together.
func (w *world) skipGraphSearches(n int) (Searches, Spread) {
	g := w.newSkipGraph()
	var t tally
	for range n {
		target := int32(w.rand.IntN(len(g.spans)))
		path := []*machine{w.anyRunning()}
		for m := path[0]; !slices.Contains(g.spans[target].on, m); path = append(path, m) {
			next := g.spans[nearest(g.known[m], target)]
			m = next.on[w.rand.IntN(len(next.on))]
		}
		t.add(len(path), true, path)
	}
	var routes []float64
	for _, m := range w.running() {
		routes = append(routes, float64(len(g.known[m])))
	}
	return t.result(), spreadOf(routes)
}

// nearest returns the known position closest to target, or the first range if none is known.
func nearest(known []int32, target int32) int32 {
	i, _ := slices.BinarySearch(known, target)
	switch {
	case len(known) == 0:
		return 0
	case i == len(known) || i > 0 && target-known[i-1] < known[i]-target:
		return known[i-1]
	default:
		return known[i]
	}
}

// rangeReportPeers counts the machines that each would hear from or talk to
// every beat, if each leader reported to its parent's and watched its neighbours'.
func (w *world) rangeReportPeers() Spread {
	peers := peerSets{}
	w.shape().edges(func(a, b *span) { peers.meet(a.leader, b.leader) })
	return peers.spread(w.running())
}

type peerSets map[*machine]map[*machine]bool

func (p peerSets) meet(a, b *machine) {
	for _, pair := range [][2]*machine{{a, b}, {b, a}} {
		if p[pair[0]] == nil {
			p[pair[0]] = map[*machine]bool{}
		}
		p[pair[0]][pair[1]] = true
	}
}

// spread leaves out partners, since those connections exist anyway.
func (p peerSets) spread(machines []*machine) Spread {
	var counts []float64
	for _, m := range machines {
		n := 0.0
		for peer := range p[m] {
			if peer != m && m.shared[peer] == 0 {
				n++
			}
		}
		counts = append(counts, n)
	}
	return spreadOf(counts)
}
