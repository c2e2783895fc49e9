package balance

import (
	"iter"
	"maps"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/node/replica"
)

// maxZoneSeats keeps any one zone short of a majority.
const maxZoneSeats = cluster.Quorum - 1

// exposure is how far a layout is from surviving the loss of any one zone.
type exposure struct {
	// seats counts those beyond maxZoneSeats in a zone, and copies how far the keepers are from filling three zones.
	seats, copies int
}

// A machine with no zone is taken to share it with no other.
func (l *layout) exposure() exposure {
	e := exposure{copies: cluster.Copies}
	for i, p := range l {
		seats, keepers := 0, 0
		for _, other := range l[:i] {
			if zone := p.machine.Node.Zone; zone != "" && other.machine.Node.Zone == zone {
				if seats++; other.keeper {
					keepers++
				}
			}
		}
		if seats >= maxZoneSeats {
			e.seats++
		}
		if p.keeper && keepers == 0 {
			e.copies = max(e.copies-1, 0)
		}
	}
	return e
}

// A zone that is much smaller than the others cannot have a seat of every range. So for a fourth or
// fifth zone's sake a machine takes seats only up to zoneTakes times its share, and keeps them up to zoneKeeps.
const zoneTakes, zoneKeeps = presplit.ZoneTakes, 2

// affords reports whether a machine's zone counts for a range. One that the range already uses counts
// while any of its machines has room, so a machine with too many seats hands them on within its zone.
func (b *Balancer) affords(r *Range, m *cluster.Machine) bool {
	if b.level(m, seatsHeld) <= zoneTakes {
		return true
	}
	if !slices.ContainsFunc(r.Descriptor.Seats, func(seat cluster.Seat) bool { return seat.Node.Zone == m.Node.Zone }) {
		return false
	}
	for other := range b.around.inZone(m.Node.Zone) {
		if b.level(other, seatsHeld) <= zoneKeeps && !unwanted(other) {
			return true
		}
	}
	return b.level(m, seatsHeld) <= zoneKeeps
}

// inZone yields the live machines that are known in a zone, and whether each is a stranger.
func (a *Surroundings) inZone(zone string) iter.Seq2[*cluster.Machine, bool] {
	return func(yield func(*cluster.Machine, bool) bool) {
		if a.Self.Node.Zone == zone && !yield(&a.Self, false) {
			return
		}
		for strange, group := range [...][]cluster.Machine{a.Partners, a.Strangers} {
			for i := range group {
				if group[i].Node.Zone == zone && !yield(&group[i], strange == 1) {
					return
				}
			}
		}
	}
}

// census counts them. This machine counts as its own partner.
func (a *Surroundings) census(zone string) (known, partners int) {
	for _, stranger := range a.inZone(zone) {
		if known++; !stranger {
			partners++
		}
	}
	return known, partners
}

// unheard reports whether no partner in a zone answers. A stranger is no sign that its zone is up, as word of it may be old.
func (a *Surroundings) unheard(zone string) bool {
	_, partners := a.census(zone)
	return zone != "" && partners == 0
}

// sharesZone reports whether another seat is in the zone of seat i.
func (l *layout) sharesZone(i int) bool {
	zone := l[i].machine.Node.Zone
	return zone != "" && slices.ContainsFunc(l[:], func(p place) bool { return p.machine != l[i].machine && p.machine.Node.Zone == zone })
}

// holdsForZone reports whether lost seat i should stay for now, since the goal would leave a range that has five zones with four. That
// would outlast the outage, and a witness can take the copy meanwhile.
func (b *Balancer) holdsForZone(r *Range, i int, goal *layout) bool {
	present := r.layout()
	for j := range present {
		if present.sharesZone(j) {
			return false
		}
	}
	m, wait := &r.Members[i], b.policy.RepairAfter
	if m.Silence > 0 && b.around.unheard(m.Node.Zone) && !b.diedApart(m) {
		wait = max(wait, b.policy.RepairZoneAfter)
	}
	return goal.sharesZone(i) && r.awayFor(m) < wait
}

// mayMend spares most ranges the search for a better layout. It errs towards true.
func (b *Balancer) mayMend(present *layout) bool {
	var zones []string
	note := func(m *cluster.Machine) bool {
		zone := m.Node.Zone
		fresh := zone == "" || !slices.Contains(zones, zone)
		if fresh {
			zones = append(zones, zone)
		}
		return fresh
	}
	for _, p := range present {
		note(p.machine)
	}
	least := exposure{seats: max(cluster.Voters-maxZoneSeats*len(zones), 0), copies: max(cluster.Copies-len(zones), 0)}
	if present.exposure() != least {
		return true
	}
	if len(zones) == cluster.Voters {
		return false
	}
	for _, group := range [...][]cluster.Machine{b.around.Partners, b.around.Strangers} {
		for i := range group {
			if note(&group[i]) {
				return true
			}
		}
	}
	return false
}

// mendZones looks about once a second for the cheapest change that leaves a healthy range less at risk.
// One that lacks a large zone looks in every plan, since by lot alone some of many ranges would wait ten times as long.
func (b *Balancer) mendZones(r *Range) bool {
	var best choice
	present := r.layout()
	if !b.due(lookEvery/4) && !b.lacksLargeZone(&present) || !b.mayMend(&present) {
		return false
	}
	risk := b.risk(r, &present)
	for i, p := range present {
		b.eachSuccessor(r, i, func(c *choice) {
			to := c.goal[c.seat].machine
			// Where nothing is at stake but a further zone, a witness will do, with no copy.
			if c.goal.exposure() == present.exposure() && (p.keeper || b.rand.IntN(b.oddsFor(to.Node.Zone)) != 0) {
				return
			}
			if b.risk(r, &c.goal) < risk && b.allows(r, optional, c.seat, &c.goal) && (!p.keeper || !b.busyCopying(to)) && !b.doubtful(r, to) {
				best.consider(c.seat, c.goal, c.cost)
			}
		})
	}
	return b.begin(r, &best, "zones")
}

// oddsFor returns in how many looks a range takes up one machine of a further zone. A zone that is large enough for a seat of every range is
// taken up at once. But every range may want the few machines of a small one, and reports are seconds old, so each draws about a tenth of its share a second.
func (b *Balancer) oddsFor(zone string) int {
	if known, large := b.largeZones[zone]; large {
		return known
	}
	return 2 * max(b.around.Nodes, 1)
}

// largeZones returns how many live machines are known in each zone that is large enough for a seat of every range.
func (a *Surroundings) largeZones() map[string]int {
	known, partners := map[string]int{a.Self.Node.Zone: 1}, map[string]int{a.Self.Node.Zone: 1}
	for i := range a.Partners {
		known[a.Partners[i].Node.Zone]++
		partners[a.Partners[i].Node.Zone]++
	}
	for i := range a.Strangers {
		known[a.Strangers[i].Node.Zone]++
	}
	suffice := func(machines, among int) bool {
		return machines > 1 && float64(machines)*zoneTakes*cluster.Voters >= float64(among)
	}
	maps.DeleteFunc(known, func(zone string, machines int) bool {
		return zone == "" || a.Nodes == 0 || !suffice(machines, a.Nodes) && !suffice(partners[zone], max(1+len(a.Partners), freePartners))
	})
	return known
}

// lacksLargeZone reports whether a layout has two seats in one zone, and none in another that is large.
func (b *Balancer) lacksLargeZone(l *layout) bool {
	shares := false
	for i := range l {
		shares = shares || l.sharesZone(i)
	}
	for zone := range b.largeZones {
		if shares && !slices.ContainsFunc(l[:], func(p place) bool { return p.machine.Node.Zone == zone }) {
			return true
		}
	}
	return false
}

// isCramped reports whether a live seat's disk is nine tenths full. Logs grow while a keeper is away, and must not fill it.
func isCramped(m *replica.Member) bool {
	return m.Silence == 0 && m.Machine.Capacity-m.Machine.Bytes < m.Machine.Capacity/10
}
