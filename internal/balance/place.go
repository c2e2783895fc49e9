package balance

import (
	"cmp"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/replica"
)

// maxZoneSeats keeps any one zone short of a majority.
const maxZoneSeats = cluster.Quorum - 1

func unwanted(m cluster.Machine) bool { return m.Leaving || m.Full }

func fill(m cluster.Machine) float64 { return float64(m.Bytes) / float64(max(m.Capacity, 1)) }

func penalty(applies bool, amount float64) float64 {
	if applies {
		return amount
	}
	return 0
}

// least returns the first of the items with the lowest score.
func least[T any](items []T, score func(T) float64) T {
	best, bestScore := items[0], score(items[0])
	for _, item := range items[1:] {
		if s := score(item); s < bestScore {
			best, bestScore = item, s
		}
	}
	return best
}

// A machine with no zone is taken to share it with no other.
func seatsInZone(r *replica.LedRange, zone string, except cluster.SeatID) int {
	return count(r, func(m replica.Member) bool { return zone != "" && m.Node.Zone == zone && m.ID != except })
}

func keepersInZone(r *replica.LedRange, zone string, except cluster.SeatID) int {
	return count(r, func(m replica.Member) bool { return m.Keeper && zone != "" && m.Node.Zone == zone && m.ID != except })
}

// outsiders returns the machines that could take a seat of the range.
func (b *Balancer) outsiders(r *replica.LedRange) []cluster.Machine {
	return slices.DeleteFunc(slices.Concat(b.around.Partners, b.around.Strangers), func(m cluster.Machine) bool {
		_, seated := r.Descriptor.SeatOn(m.Node.Name)
		_, tried := b.tried[attempt{r.Descriptor.ID, m.Node.Name}]
		return seated || tried || unwanted(m)
	})
}

// target picks a machine to take the place of a seat.
func (b *Balancer) target(r *replica.LedRange, out replica.Member, keeper bool) (cluster.Machine, bool) {
	machines := b.outsiders(r)
	// Three seats in a zone could acknowledge a write alone, which is worse than
	// a dead seat. So that is done only if it is so already, or an operator insists.
	if !out.Forgotten && !out.Machine.Leaving && seatsInZone(r, out.Node.Zone, out.ID) < maxZoneSeats {
		machines = slices.DeleteFunc(machines, func(m cluster.Machine) bool { return seatsInZone(r, m.Node.Zone, out.ID) >= maxZoneSeats })
	}
	if len(machines) == 0 {
		return cluster.Machine{}, false
	}
	return least(machines, func(m cluster.Machine) float64 {
		score := penalty(seatsInZone(r, m.Node.Zone, out.ID) >= maxZoneSeats, 1000) + b.rand.Float64()/2
		if !keeper {
			return score + ratio(float64(m.Seats), b.around.MeanSeats)
		}
		return score + 100*float64(keepersInZone(r, m.Node.Zone, out.ID)) + ratio(fill(m), b.around.MeanFill)
	}), true
}

func ratio(value, mean float64) float64 {
	if mean <= 0 {
		return 0
	}
	return value / mean
}

// Founders picks the five nodes of a new cluster, keepers first, over as many zones as it can.
func Founders(nodes []cluster.Node) []cluster.Node {
	nodes = slices.Clone(nodes)
	slices.SortFunc(nodes, func(a, b cluster.Node) int { return cmp.Compare(a.Name, b.Name) })
	var chosen []cluster.Node
	taken := map[string]float64{}
	for len(chosen) < cluster.Voters && len(nodes) > 0 {
		next := least(nodes, func(n cluster.Node) float64 { return taken[n.Zone] })
		taken[next.Zone]++
		chosen = append(chosen, next)
		nodes = slices.DeleteFunc(nodes, func(n cluster.Node) bool { return n == next })
	}
	return chosen
}
