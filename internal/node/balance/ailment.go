package balance

import (
	"maps"
	"math"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
)

// curedAfter is how long a seat must be well for its ailment to be forgotten.
// A process that crashes or fails at every start is well for a moment each time.
const curedAfter = 15 * time.Second

// ailment is a seat that is silent, does not run or does not keep up, or a keeper that is not whole.
type ailment struct {
	// lasted is for how long it has shown since it began or a copy last made progress, and shownAt when it last did.
	lasted, shownAt time.Duration
	// lacks is the fewest bytes that its copy has been short of.
	lacks int64
}

func ails(m *replica.Member) bool { return !m.Running || m.Stalled || m.Keeper && !m.Whole }

func (r *Range) ailingFor(m *replica.Member) time.Duration {
	if !ails(m) {
		return 0
	}
	return r.ailing[m.ID].lasted
}

// awayFor is for a silent seat. The silence may be older than this leader.
func (r *Range) awayFor(m *replica.Member) time.Duration { return max(m.Silence, r.ailingFor(m)) }

// noteAilments must come before seenAt is brought up to now.
func (b *Balancer) noteAilments(r *Range) {
	maps.DeleteFunc(r.ailing, func(id cluster.SeatID, a ailment) bool {
		return b.now-a.shownAt > curedAfter || !slices.ContainsFunc(r.Members, func(m replica.Member) bool { return m.ID == id })
	})
	for i := range r.Members {
		m := &r.Members[i]
		if !ails(m) {
			continue
		}
		a, known := r.ailing[m.ID]
		switch lacks := r.Stats.Bytes - m.Bytes; {
		case !known:
			a.lacks = math.MaxInt64
		case m.Running && m.Keeper && !m.Whole && !m.Stalled && lacks < a.lacks-r.Stats.Bytes/100:
			a.lasted, a.lacks = 0, lacks
		case m.Silence == 0 || a.lasted < b.policy.RepairAfter: // however long it was away, it has ailingGrace to start
			a.lasted += b.now - r.seenAt
		}
		a.shownAt = b.now
		r.ailing[m.ID] = a
	}
}
