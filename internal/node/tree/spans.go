package tree

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A wave costs each range an entry, which takes its five seats entryCost however few its points. Waves may have one part in waveShare of the cluster's cores.
const entryCost, waveShare = 850 * time.Microsecond, 20

// From so many nodes or ranges, first calls are slow, a leader hears little of any one gatherer, and new meters' entries are too scattered not to be gathered.
const largeNodes, largeRanges = 67, 800

// leastSpan times the root of all ranges is the least that a span has. The mean is a third more.
const leastSpan = 1.25

// Couriers take most of a span's cost from the writes, so with them its least number of ranges stops growing.
const leastCarriedSpan = 40

// While all meters are new, the directory's few ranges take as many entries as all the others take points. So each counts for several.
const directoryWeight = 6

// A cluster is young while it has under grownRanges of points for each node.
const grownRanges = 7

// A cluster of courierNodes may have far more writers than it has spans. In a smaller one, couriers would add a wait and save few packets.
// With under courierRanges they would be so few that each heard nearly every write.
const courierNodes, courierRanges = 100, 500

// GatherPlan cuts the keys at ranges of the top, and at their landmarks. Machines with the same copy of those give the same plan.
//
// Each span costs every scattered write two calls, and each range costs its gatherer one a wave. The square root keeps both small.
func (t *Tree) GatherPlan() *protocol.GatherPlan {
	totals := t.totals()
	plan := PlanOf(t.top.entries, totals.Nodes, totals.Ranges)
	SetBeat(plan, totals.Nodes*t.machine.Cores)
	return plan
}

// SetBeat gives a plan the shortest that so many cores in all can afford.
// Couriers and their gatherers each call dozens of nodes at every beat, and can afford only the longest.
func SetBeat(plan *protocol.GatherPlan, cores int) {
	beat := entryCost * waveShare * time.Duration(plan.Ranges) / time.Duration(max(cores, 1))
	if beat = max(beat.Round(protocol.MinWavePace), protocol.MinWavePace); plan.Pace < protocol.MaxWavePace {
		plan.Pace = min(beat, protocol.MaxWavePace/2)
	} else if beat < plan.Pace && len(plan.Crews) == 0 {
		format.Put(&plan.Beat, protocol.Beat(beat))
	}
}

// PlanOf is GatherPlan but for the beat, for a top with these ascending entries.
func PlanOf(entries []TopEntry, nodes, ranges int) *protocol.GatherPlan {
	plan := &protocol.GatherPlan{Ranges: ranges}
	least := math.Sqrt(float64(ranges)) * leastSpan
	carried, large := nodes >= courierNodes && ranges >= courierRanges, nodes >= largeNodes || ranges >= largeRanges
	if carried {
		least = min(least, leastCarriedSpan)
	}
	if large {
		plan.Pace = protocol.MaxWavePace
	}
	for !large && len(entries) > 1 && !keys.Space(keys.SpacePoints).Start.Less(entries[1].Route.Span.Start) {
		entries = entries[1:] // only a large cluster gathers directory entries
	}
	all, duties := stretchesOf(entries, large), map[string]int{}
	if large {
		weigh(all, nodes, carried)
	}
	firsts := cuts(all, least)
	if large {
		firsts = cutAfterDirectory(firsts, all)
	}
	for _, cut := range firsts {
		plan.Spans = append(plan.Spans, protocol.GatherSpan{Start: cut.start, Gatherers: cut.gatherers(duties, entries)})
	}
	slices.SortFunc(plan.Spans, func(a, b protocol.GatherSpan) int { return a.Start.Compare(b.Start) })
	if carried {
		plan.Crews = crewsOf(plan.Spans)
		for _, addr := range slices.Concat(plan.Crews...) {
			duties[addr]++
		}
		fillCrews(plan, duties, entries)
		for i := range plan.Spans {
			nameSuccessor(&plan.Spans[i], duties, entries)
		}
	}
	return plan
}

// A crew has up to crewSpans, and half as many couriers. So neither a courier nor a gatherer has more partners as the cluster grows.
const crewSpans = 32

// crewsOf chooses the couriers of some ascending spans from among their own nodes, but for those that have a duty already.
func crewsOf(spans []protocol.GatherSpan) [][]string {
	taken := map[string]bool{}
	for _, span := range spans {
		taken[span.Gatherers[0]] = true
	}
	crews := make([][]string, (len(spans)+crewSpans-1)/crewSpans)
	for i, span := range spans {
		crew := &crews[i*len(crews)/len(spans)]
		*crew = append(*crew, span.Gatherers...)
	}
	for i, addrs := range crews {
		// The order never changes, so a new span or seat changes few couriers.
		slices.SortFunc(addrs, func(a, b string) int { return cmp.Compare(mix(hashString(a), 0), mix(hashString(b), 0)) })
		addrs = slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool { return taken[addr] })
		crews[i] = addrs[:min(len(addrs), crewSize(len(spans), len(crews)))]
		for _, addr := range crews[i] {
			taken[addr] = true
		}
	}
	return crews
}

func crewSize(spans, crews int) int { return spans/crews/2 + 1 }

// fillCrews adds free nodes of the top to the crews whose own spans have too few, as those under one of its ranges do.
// Every crew hears every write, so each courier of a short one would need more than its core.
func fillCrews(plan *protocol.GatherPlan, duties map[string]int, top []TopEntry) {
	for i := range plan.Crews {
		for lot := range uint64(crewSpans) {
			if len(plan.Crews[i]) == crewSize(len(plan.Spans), len(plan.Crews)) {
				break
			}
			if addr := freeInstead(plan.Spans[0].Gatherers[0], mix(lot+1, uint64(i)), duties, top); duties[addr] == 0 {
				plan.Crews[i], duties[addr] = append(plan.Crews[i], addr), 1
			}
		}
	}
}

// nameSuccessor puts a node that has no duty second among a span's gatherers, and gives it that one.
// A core that already gathers or carries has no room for a dead gatherer's span, which comes with its recalls and its backlog.
func nameSuccessor(span *protocol.GatherSpan, duties map[string]int, top []TopEntry) {
	others := span.Gatherers[1:]
	slices.SortStableFunc(others, func(a, b string) int { return duties[a] - duties[b] })
	if len(others) > 0 {
		others[0] = freeInstead(others[0], hashKey(span.Start), duties, top)
		duties[others[0]]++
	}
}

// freeInstead returns a node that has no duty: addr, or else one of the top that a lot draws. It returns addr if it finds none.
func freeInstead(addr string, lot uint64, duties map[string]int, top []TopEntry) string {
	for i := uint64(0); duties[addr] > 0 && i < 4*Branching; i++ {
		seats := top[mix(lot, i)%uint64(len(top))].Route.Seats
		if drawn := seats[i%uint64(len(seats))].Node.Addr; duties[drawn] == 0 {
			return drawn
		}
	}
	return addr
}

// GatherersAmong returns those of some addresses that a plan could name.
func (t *Tree) GatherersAmong(addrs []string) []string {
	seated := map[string]bool{}
	for _, e := range t.top.entries {
		for _, seat := range e.Route.Seats {
			seated[seat.Node.Addr] = true
		}
		for _, landmark := range e.Landmarks {
			seated[landmark.Addr] = true
		}
	}
	return slices.DeleteFunc(addrs, func(addr string) bool { return !seated[addr] })
}

// One leaf in leavesPerLandmark is a landmark, and so is each child that is no leaf.
const leavesPerLandmark, maxLandmarks = 8, 128

// NoteChild takes the children of the entry's range in order, each with the weight that comes before it.
func (e *TopEntry) NoteChild(child *cluster.Route, before float64) {
	lot := mix(1, uint64(child.ID))
	if (child.Level > 0 || lot%leavesPerLandmark == 0) && len(e.Landmarks) < maxLandmarks && before < math.MaxUint32 {
		seat := child.Seats[lot/leavesPerLandmark%uint64(len(child.Seats))]
		e.Landmarks = append(e.Landmarks, Landmark{child.Span.Start, uint32(before), seat.Node.Addr})
	}
}

// stretch runs from one place at which a span may begin to the next.
type stretch struct {
	start  keys.Key
	ranges float64
	// of is a range of the top. addr is set if the stretch begins at one of its landmarks.
	of   *cluster.Route
	addr string
}

// stretchesOf returns them in order. A small cluster does without landmarks, since its spans would move more often as it grew.
func stretchesOf(entries []TopEntry, landmarks bool) (all []stretch) {
	// A child that is not in the top is lighter than all that are.
	light := slices.ContainsFunc(entries, func(e TopEntry) bool { return e.Weight < 2*Branching })
	for i, e := range entries {
		if !landmarks || len(e.Landmarks) == 0 {
			all = append(all, stretch{start: e.Route.Span.Start, ranges: rangesUntilNext(entries[i:]), of: e.Route})
			continue
		}
		from := Landmark{Start: e.Route.Span.Start}
		for _, to := range append(slices.Clip(e.Landmarks), Landmark{Before: e.Weight}) {
			ranges := min(to.Before-from.Before, Branching*Branching)
			if light && e.Route.Level > 1 && ranges%Branching == 0 {
				ranges = Branching / 2
			}
			all, from = append(all, stretch{from.Start, float64(ranges), e.Route, from.Addr}), to
		}
	}
	slices.SortStableFunc(all, func(a, b stretch) int { return cmp.Or(a.start.Compare(b.start), cmp.Compare(a.addr, b.addr)) })
	return slices.CompactFunc(all, func(a, b stretch) bool { return a.start == b.start })
}

// weigh has ranges count for more where each is likely to take more. A young cluster has all its machines' points in a few, and with couriers more spans cost a write little.
func weigh(all []stretch, nodes int, carried bool) {
	first := 0
	for ; first+1 < len(all) && keys.Space(keys.SpaceDirectory).Contains(all[first+1].start); first++ {
		all[first].ranges *= directoryWeight
	}
	ranges, weight := 0.0, 1.0
	for _, s := range all[first:] {
		ranges += s.ranges
	}
	for carried && weight < 4 && weight*ranges < float64(grownRanges*nodes) {
		weight *= 2
	}
	for i := first; i < len(all); i++ {
		all[i].ranges *= weight
	}
}

// cuts returns the first stretch of each span, such that none has under about `least` ranges, and none that has twice as many could be cut again.
//
// They are tried in an order that never changes, and each depends only on its neighbours. So a split seldom moves a span, whose new gatherer would have its ranges to find.
func cuts(all []stretch, least float64) []stretch {
	if len(all) == 0 {
		return nil
	}
	before, order, ranks := make([]float64, len(all)+1), make([]int, len(all)), make([]Rank, len(all))
	for i, s := range all {
		before[i+1], order[i], ranks[i] = before[i]+s.ranges, i, s.rank()
	}
	slices.SortFunc(order[1:], func(i, j int) int {
		return cmp.Or(cmp.Compare(ranks[j].Level, ranks[i].Level), cmp.Compare(ranks[i].Tie, ranks[j].Tie))
	})
	firsts, taken := []stretch{all[0]}, []int{0, len(all)}
	for _, i := range order[1:] {
		if at, _ := slices.BinarySearch(taken, i); before[i]-before[taken[at-1]] >= least && before[taken[at]]-before[i] >= least {
			firsts, taken = append(firsts, all[i]), slices.Insert(taken, at, i)
		}
	}
	return firsts
}

// cutAfterDirectory has a span begin with the points. One that had both would gather new meters' entries, and wait for them too.
func cutAfterDirectory(firsts, all []stretch) []stretch {
	start := keys.PointSpace.Start
	next := sort.Search(len(all), func(i int) bool { return start.Less(all[i].start) })
	if next == 0 || slices.ContainsFunc(firsts, func(s stretch) bool { return s.start == start }) {
		return firsts
	}
	cut := all[next-1]
	cut.start = start
	return append(firsts, cut)
}

func (s *stretch) rank() Rank {
	if s.addr != "" {
		return Rank{Tie: mix(hashKey(s.start), 0)}
	}
	return Rank{s.of.Level, uint64(s.of.ID)}
}

// rangesUntilNext estimates the ranges from the first of some entries up to the second.
func rangesUntilNext(entries []TopEntry) float64 {
	e := entries[0]
	switch {
	case e.Route.Level == cluster.RootLevel || len(entries) > 1 && entries[1].Route.Span.Start.Less(e.Reach):
		// Its Weight is mostly that of other entries. So many come before its first child of the next one's level.
		if len(entries) == 1 {
			return Branching
		}
		return math.Pow(Branching, float64(entries[1].Route.Level))
	case len(entries) > 1 && e.Reach.Less(entries[1].Route.Span.Start):
		return float64(e.Weight) + Branching/2 // light ones lie between
	}
	return float64(e.Weight)
}

// gatherers orders a stretch's nodes by how many other spans they gather, and then by chance. It adds to the first one's duties.
func (s *stretch) gatherers(duties map[string]int, top []TopEntry) []string {
	var addrs []string
	for _, seat := range s.of.Seats {
		addrs = append(addrs, seat.Node.Addr)
	}
	tie := s.rank().Tie
	slices.SortFunc(addrs, func(a, b string) int { return cmp.Compare(mix(hashString(a), tie), mix(hashString(b), tie)) })
	if s.addr != "" && !slices.Contains(addrs, s.addr) {
		addrs[0] = s.addr
	}
	slices.SortStableFunc(addrs, func(a, b string) int { return duties[a] - duties[b] })
	if s.addr != "" { // two spans may be too much for a core
		addrs[0] = freeInstead(addrs[0], tie, duties, top)
	}
	duties[addrs[0]]++
	return addrs
}
