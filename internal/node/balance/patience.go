package balance

import (
	"slices"
	"time"

	"meterline/internal/node/replica"
)

// Machines fell silent together if they did within a togetherShare-th of RepairAfter. Nodes at rest may take leastTogether to notice.
const togetherShare, leastTogether = 10, 4 * time.Second

// patience returns how long a silent seat is waited for. A zone that is dark has most likely lost its power or its
// link, and not its disks. Its machines come back one by one, so the others have RepairAfter to follow the first.
func (b *Balancer) patience(r *Range, m *replica.Member) time.Duration {
	_, wasDark := b.SinceDark(b.now, m.Node.Zone)
	switch {
	case wasDark && r.count(isCramped) == 0:
		return max(b.policy.RepairAfter, b.policy.RepairZoneAfter)
	case m.Keeper || wasDark || b.around.unheard(m.Node.Zone):
		return b.policy.RepairAfter
	}
	return min(b.policy.RepairAfter, b.policy.WitnessAfter)
}

// fellTogether reports whether two of a zone's silent partners went at about the same time, as in an outage.
func (b *Balancer) fellTogether(zone string) bool {
	window := max(b.policy.RepairAfter/togetherShare, leastTogether)
	for i, one := range b.around.Absent {
		near := func(other Absence) bool { return other.Zone == zone && (other.Silence-one.Silence).Abs() <= window }
		if one.Zone == zone && slices.ContainsFunc(b.around.Absent[:i], near) {
			return true
		}
	}
	return false
}

// NoteAbsences finds the dark zones: those in which partners fell silent together, and no known machine answers.
// Plan does that too, so it is for a machine that leads nothing.
func (b *Balancer) NoteAbsences(now time.Duration, around *Surroundings) {
	b.now, b.around = now, around
	for i, absent := range around.Absent {
		zone := absent.Zone
		// To a machine that has just started, or is cut off, every zone is silent.
		lasts := func(a Absence) bool { return a.Zone == zone && a.Silence >= reunion }
		if zone == "" || len(around.Partners) == 0 || !lasts(absent) || !slices.ContainsFunc(around.Absent[:i], lasts) {
			continue
		}
		if known, _ := around.census(zone); !b.fellTogether(zone) {
			b.apartAt[zone] = now
		} else if delete(b.apartAt, zone); known == 0 {
			b.darkAt[zone] = now
		}
	}
}

// diedApart reports whether a silent seat's zone has lost its machines one by one. That holds on after the first has been replaced.
func (b *Balancer) diedApart(m *replica.Member) bool {
	at, known := b.apartAt[m.Node.Zone]
	return known && b.now-at < m.Silence
}

// NoteDark takes a partner's word that a zone was dark at a time, which may be before this machine started.
func (b *Balancer) NoteDark(zone string, at time.Duration) {
	if last, known := b.darkAt[zone]; !known || at > last {
		b.darkAt[zone] = at
	}
}

// SinceDark returns how long ago a zone was last dark, if its machines still have time to return.
func (b *Balancer) SinceDark(now time.Duration, zone string) (since time.Duration, lately bool) {
	at, known := b.darkAt[zone]
	return now - at, known && now-at < b.policy.RepairAfter
}
