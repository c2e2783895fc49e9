package presplit

import (
	"cmp"
	"math"
	"slices"

	"meterline/internal/cluster"
)

// The nodes stand in a ring, on which zones take turns. A range has five that are one of two strides apart, so a node has 16 partners at any size.
// The next range is far away, so that an outage's neighbouring feeders share no machine. Each lap of the ring gives every node one lead, three copies and five seats.

// ZoneTakes is how many times its share of seats a machine takes so that ranges may use its zone.
const ZoneTakes = 1.5

// Deal places the ranges that some ascending cuts make. It needs five nodes or more.
func Deal(cuts []string, nodes []cluster.Node) Plan {
	d := newDealer(nodes[:min(len(nodes), math.MaxUint16)])
	plan, ring, zones := Plan{Nodes: d.ring, Dealt: len(cuts) + 1}, d.ring, d.zones
	leap := int(float64(len(ring)) * (2 - math.Phi))
	for greatestDivisor(leap, len(ring)) != 1 {
		leap++
	}
	// The longer stride meets the zones in the same order as the shorter.
	strides := [...]int{1, 1 + (cluster.Voters+zones-1)/zones*zones}
	for i, start := range slices.Concat([]string{""}, cuts) {
		plan.Parts = append(plan.Parts, Part{start, d.seatsFrom(i*leap, strides[i/len(ring)%len(strides)])})
	}
	return plan
}

// newDealer spreads each zone's nodes evenly round the ring. Nodes with none count as one zone.
func newDealer(nodes []cluster.Node) *dealer {
	ring := slices.SortedFunc(slices.Values(nodes), func(a, b cluster.Node) int { return cmp.Compare(a.Name, b.Name) })
	ranks, sizes := map[string]int{}, map[string]int{}
	for _, node := range ring {
		ranks[node.Name] = sizes[node.Zone]
		sizes[node.Zone]++
	}
	place := func(n cluster.Node) float64 { return (float64(ranks[n.Name]) + 0.5) / float64(sizes[n.Zone]) }
	slices.SortFunc(ring, func(a, b cluster.Node) int {
		return cmp.Or(cmp.Compare(place(a), place(b)), cmp.Compare(a.Zone, b.Zone))
	})
	// afforded is the seats of each range that the zones could take with none having two, times the number of nodes.
	room, afforded := 0, 0.0
	for _, size := range sizes {
		room += min(size, cluster.Quorum-1)
		afforded += min(float64(size)*ZoneTakes*cluster.Voters, float64(len(ring)))
	}
	return &dealer{
		ring: ring, zones: len(sizes), zonesSuffice: room >= cluster.Voters, zoneEach: afforded >= float64(cluster.Voters*len(ring)),
		keeps: make([]int, len(ring)), witnesses: make([]int, len(ring)),
	}
}

// dealer counts the copies and the witnesses that it has given each node of a ring.
type dealer struct {
	ring  []cluster.Node
	zones int
	// zonesSuffice means that no zone need have a majority, and zoneEach that none need have two seats.
	zonesSuffice, zoneEach bool
	keeps, witnesses       []int
}

// seatsFrom deals one range. A node that does not suit it gives way to the neighbour that does, and has had least.
func (d *dealer) seatsFrom(at, stride int) (seats [cluster.Voters]uint16) {
	for i := range seats {
		dealt, best := d.witnesses, -1
		if i < cluster.Copies {
			dealt = d.keeps
		}
		at %= len(d.ring)
		exact, zone := d.suits(at, seats[:i]), d.ring[at].Zone
		for far := 0; far <= len(d.ring) && (best < 0 || far <= d.zones); far++ {
			for _, other := range [...]int{(at + far) % len(d.ring), (at + len(d.ring) - far) % len(d.ring)} {
				// Two of a zone that stand side by side cannot both suit, and so take turns.
				twin := far == 1 && d.zonesSuffice && zone != "" && d.ring[other].Zone == zone
				if (far == 0 || twin || !exact) && d.suits(other, seats[:i]) && (best < 0 || dealt[other] < dealt[best]) {
					best = other
				}
			}
		}
		seats[i], at = uint16(best), at+stride
		dealt[best]++
	}
	return seats
}

// suits is false if a node has one of a range's seats so far, or its zone would have two keepers, a majority, or a needless second seat. Some node always does.
func (d *dealer) suits(at int, seats []uint16) bool {
	most, fellows := cluster.Quorum-1, 0
	if len(seats) < cluster.Copies || d.zoneEach {
		most = 1
	}
	for _, other := range seats {
		if zone := d.ring[at].Zone; zone != "" && d.ring[other].Zone == zone {
			fellows++
		}
	}
	return !slices.Contains(seats, uint16(at)) && (fellows < most || !d.zonesSuffice)
}

func greatestDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
