package balance

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/replica"
)

const (
	// slack is how far from the mean a machine may be and cause no move.
	slack = 0.1
	// rest is the least time between one leader's moves for balance. Machines
	// report once a second, and many leaders act on the same reports.
	rest = time.Second
)

// spread makes at most one change to even out zones, bytes, seats or leaders.
func (b *Balancer) spread(ranges []*replica.LedRange) {
	for _, step := range [...]func(*replica.LedRange) bool{b.spreadZones, b.spreadLeaders, b.spreadBytes, b.spreadSeats} {
		if slices.ContainsFunc(ranges, step) {
			b.restUntil = b.now + rest/2 + time.Duration(b.rand.Int64N(int64(rest)))
			return
		}
	}
}

func (b *Balancer) spreadZones(r *replica.LedRange) bool {
	for _, m := range r.Members {
		zone := m.Node.Zone
		if !m.Keeper && seatsInZone(r, zone, m.ID) >= maxZoneSeats {
			to, ok := b.target(r, m, false)
			if ok && seatsInZone(r, to.Node.Zone, m.ID) < seatsInZone(r, zone, m.ID) && b.replace(r, m, to, false, "its zone has too many seats") {
				return true
			}
		}
		if m.Keeper && keepersInZone(r, zone, m.ID) > 0 {
			to, ok := b.keeperTarget(r, m)
			if ok && keepersInZone(r, to.Node.Zone, m.ID) < keepersInZone(r, zone, m.ID) && b.moveKeeperTo(r, m, to, "its zone has two keepers") {
				return true
			}
		}
	}
	return false
}

// keeperTarget picks the lightest machine, witnesses included, that could take over from a keeper.
func (b *Balancer) keeperTarget(r *replica.LedRange, from replica.Member) (cluster.Machine, bool) {
	machines := b.outsiders(r)
	for _, m := range r.Members {
		if !m.Keeper && !unwanted(m.Machine) {
			machines = append(machines, m.Machine)
		}
	}
	crowding := keepersInZone(r, from.Node.Zone, from.ID)
	machines = slices.DeleteFunc(machines, func(m cluster.Machine) bool { return keepersInZone(r, m.Node.Zone, from.ID) > crowding })
	if len(machines) == 0 {
		return cluster.Machine{}, false
	}
	return least(machines, func(m cluster.Machine) float64 {
		return 100*float64(keepersInZone(r, m.Node.Zone, from.ID)) + ratio(fill(m), b.around.MeanFill) + b.rand.Float64()*slack
	}), true
}

func (b *Balancer) spreadBytes(r *replica.LedRange) bool {
	mean := b.around.MeanFill
	keepers := slices.DeleteFunc(slices.Clone(r.Members), func(m replica.Member) bool { return !m.Keeper })
	from := least(keepers, func(m replica.Member) float64 { return -fill(m.Machine) })
	to, ok := b.keeperTarget(r, from)
	if !ok || r.Stats.Bytes < b.policy.MinSplitBytes/8 || fill(from.Machine) < mean*(1+slack) && fill(to) > mean*(1-slack) {
		return false
	}
	// The move must leave the target lighter than the source was, with a margin, so that none is undone.
	after := to
	after.Bytes += r.Stats.Bytes * 3 / 2
	return fill(after) < fill(from.Machine) && b.moveKeeperTo(r, from, to, "to even out bytes")
}

func (b *Balancer) spreadSeats(r *replica.LedRange) bool {
	witnesses := slices.DeleteFunc(slices.Clone(r.Members), func(m replica.Member) bool { return m.Keeper })
	from := least(witnesses, func(m replica.Member) float64 { return -float64(m.Machine.Seats) })
	to, ok := b.target(r, from, false)
	margin := max(3, int(2*slack*b.around.MeanSeats))
	return ok && to.Seats+margin <= from.Machine.Seats && b.replace(r, from, to, false, "to even out seats")
}

func (b *Balancer) spreadLeaders(r *replica.LedRange) bool {
	whole := slices.DeleteFunc(slices.Clone(r.Members), func(m replica.Member) bool { return !m.Whole })
	to := least(whole, func(m replica.Member) float64 { return float64(m.Machine.Leads) })
	leads := b.around.Self.Leads
	return to.Machine.Leads+max(3, leads/3) <= leads && r.Transfer(to.ID)
}
