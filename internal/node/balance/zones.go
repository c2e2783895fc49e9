package balance

import (
	"slices"
	"time"

	"meterline/internal/cluster"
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
const zoneTakes, zoneKeeps = 1.5, 2

// risk ranks a range's layouts: first by their exposure, and then by how many zones they use.
// With five, a lost zone leaves four seats, and so one to spare.
func (b *Balancer) risk(r *Range, l *layout) int {
	e := l.exposure()
	risk := 2*(e.seats+e.copies) + cluster.Voters
	used := make([]string, 0, cluster.Voters)
	for i, p := range l {
		limit := zoneTakes
		if p.machine == &r.Members[i].Machine {
			limit = zoneKeeps
		}
		if zone := p.machine.Node.Zone; zone == "" || !slices.Contains(used, zone) && b.level(p.machine, seatsHeld) <= limit {
			used = append(used, zone)
		}
	}
	return risk - len(used)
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

// mendZones makes the cheapest change that leaves a range less at risk.
func (b *Balancer) mendZones(r *Range) bool {
	var best choice
	present := r.layout()
	risk := b.risk(r, &present)
	for i, p := range present {
		b.eachSuccessor(r, i, func(c *choice) {
			to := c.goal[c.seat].machine
			// Every range may want the few machines of a new zone, and reports are seconds old. So where
			// nothing is at stake but a further zone, each machine draws about a tenth of its share a second.
			// A witness can do that, with no copy.
			if c.goal.exposure() == present.exposure() && (p.keeper || b.rand.IntN(2*max(b.around.Nodes, 1)) != 0) {
				return
			}
			if b.risk(r, &c.goal) < risk && (!p.keeper || !b.busyCopying(to)) && !b.doubtful(r, to) {
				best.consider(c.seat, c.goal, c.cost)
			}
		})
	}
	return b.begin(r, &best, "zones")
}

// noteDarkZones notes the zones in which two partners or more are silent, and no known machine answers.
func (b *Balancer) noteDarkZones() {
	for i, absent := range b.around.Absent {
		zone := absent.Zone
		inZone := func(m cluster.Machine) bool { return m.Node.Zone == zone }
		if zone != "" && slices.ContainsFunc(b.around.Absent[:i], func(a Absence) bool { return a.Zone == zone }) &&
			!inZone(b.around.Self) && !slices.ContainsFunc(b.around.Partners, inZone) && !slices.ContainsFunc(b.around.Strangers, inZone) {
			b.darkAt[zone] = b.now
		}
	}
}

// patience returns how long a silent seat is waited for. A zone that is dark has most likely lost its power or its
// link, and not its disks. Its machines come back one by one, so the others have RepairAfter to follow the first.
func (b *Balancer) patience(r *Range, m *replica.Member) time.Duration {
	darkAt, wasDark := b.darkAt[m.Node.Zone]
	if !wasDark || b.now-darkAt >= b.policy.RepairAfter || r.count(isCramped) > 0 {
		return b.policy.RepairAfter
	}
	return max(b.policy.RepairAfter, b.policy.RepairZoneAfter)
}

// isCramped reports whether a live seat's disk is nine tenths full. Logs grow while a keeper is away, and must not fill it.
func isCramped(m *replica.Member) bool {
	return m.Silence == 0 && m.Machine.Capacity-m.Machine.Bytes < m.Machine.Capacity/10
}
