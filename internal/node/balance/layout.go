package balance

import (
	"context"
	"log/slog"
	"slices"

	"meterline/internal/cluster"
)

// place is one seat of a layout.
type place struct {
	machine        *cluster.Machine
	keeper, leader bool
}

// layout is where a range's seats are or might be, in the order of its Members.
type layout [cluster.Voters]place

func (r *Range) layout() (l layout) {
	for i := range l {
		m := &r.Members[i]
		l[i] = place{machine: &m.Machine, keeper: m.Keeper, leader: m.ID == r.Leader}
	}
	return l
}

func (l layout) withSeat(i int, m *cluster.Machine, keeper bool) layout {
	l = l.withKeeper(i, false)
	l[i].machine, l[i].keeper = m, keeper
	return l
}

// withKeeper changes a role. A leader that stops keeping passes the lead on.
func (l layout) withKeeper(i int, keeper bool) layout {
	if l[i].keeper = keeper; !keeper && l[i].leader {
		if next := slices.IndexFunc(l[:], func(p place) bool { return p.keeper }); next >= 0 {
			return l.withLeader(next)
		}
	}
	return l
}

func (l layout) withLeader(leader int) layout {
	for i := range l {
		l[i].leader = i == leader
	}
	return l
}

func (l *layout) keepers() int {
	n := 0
	for _, p := range l {
		if p.keeper {
			n++
		}
	}
	return n
}

// logRoom is the least free space that a new seat should find for its log.
const logRoom = 8 << 20

func unwanted(m *cluster.Machine) bool { return m.Leaving || m.Full }

// outsiders returns the machines that could take a seat of the range, partners first.
func (b *Balancer) outsiders(r *Range) (machines []*cluster.Machine, partners int) {
	machines = make([]*cluster.Machine, 0, len(b.around.Partners)+len(b.around.Strangers)+cluster.Voters)
	for _, group := range [...][]cluster.Machine{b.around.Partners, b.around.Strangers} {
		partners = len(machines)
		for i := range group {
			if _, seated := r.Descriptor.SeatOn(group[i].Node.Name); !seated && group[i].TakesMore() {
				machines = append(machines, &group[i])
			}
		}
	}
	return machines, partners
}

// lapsed returns the invitation of a machine that was lately offered a seat of the range, and does not have it.
func (b *Balancer) lapsed(r *Range, m *cluster.Machine) (invitation, bool) {
	asked, found := b.asked[attempt{r.Descriptor.ID, m.Node.Name}]
	if found {
		_, seated := r.Descriptor.SeatOn(m.Node.Name)
		found = !seated
	}
	return asked, found
}

// doubtful reports whether a machine is stopping or nearly full, or has lately failed to take a seat of the range. It is then only a last resort.
func (b *Balancer) doubtful(r *Range, m *cluster.Machine) bool {
	asked, lapsed := b.lapsed(r, m)
	return lapsed && !asked.taken || m.Stopping || m.Capacity-m.Bytes < 2*r.Stats.Bytes+logRoom
}

// shunned is for moves that nothing depends on. They also avoid a machine that has only just had a seat of the range.
func (b *Balancer) shunned(r *Range, m *cluster.Machine) bool {
	_, lapsed := b.lapsed(r, m)
	return lapsed || b.doubtful(r, m)
}

// change is the first step from a range's layout to another. It alters one seat.
type change struct {
	seat int
	// goal is the layout once any keeper that the step makes surplus is dropped.
	goal layout
	cost float64
	need need
}

// choice keeps the cheapest of the changes that it is shown.
type choice struct {
	change
	found bool
	// For the log, a seat that moves for balance has the rule that let it, and the machine that it relieves.
	rule rule
	from *cluster.Machine
}

func (c *choice) consider(seat int, goal layout, cost float64) {
	c.considerFor(optional, seat, goal, cost)
}

func (c *choice) considerFor(need need, seat int, goal layout, cost float64) {
	if !c.found || cost < c.cost {
		c.change, c.found = change{seat: seat, goal: goal, cost: cost, need: need}, true
	}
}

// begin takes the chosen step, if there is one.
func (b *Balancer) begin(r *Range, c *choice, why string) bool {
	if !c.found || !b.allows(r, c.need, c.seat, &c.goal) {
		return false
	}
	from, to := &r.Members[c.seat], c.goal[c.seat]
	log := func(what string, details ...slog.Attr) {
		attrs := append([]slog.Attr{slog.String("range", r.Descriptor.ID.String()), slog.String("why", why)}, details...)
		if c.from != nil {
			attrs = append(attrs, b.grounds(c.rule, c.from, to.machine)...)
		}
		b.logger.LogAttrs(context.Background(), slog.LevelInfo, what, attrs...)
	}
	switch {
	case to.machine != &from.Machine:
		if !r.Do.Replace(from.ID, to.machine.Node, to.keeper) {
			return false
		}
		b.asked[attempt{r.Descriptor.ID, to.machine.Node.Name}] = invitation{at: b.now}
		log("moving a seat", slog.String("from", from.Node.Name), slog.String("to", to.machine.Node.Name), slog.Bool("keeper", to.keeper))
	case to.keeper != from.Keeper:
		if !r.Do.SetKeeper(from.ID, to.keeper) {
			return false
		}
		if to.keeper {
			log("making a keeper", slog.String("on", from.Node.Name))
		} else {
			log("making a witness", slog.String("on", from.Node.Name))
		}
	default:
		if !r.Do.Transfer(from.ID) {
			return false
		}
		log("passing the lead", slog.String("to", from.Node.Name))
	}
	b.promise(r, &c.goal, to.keeper && (!from.Keeper || to.machine != &from.Machine))
	return true
}
