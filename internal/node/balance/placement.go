package balance

import (
	"slices"

	"meterline/internal/cluster"
)

// need says how much a change is needed, and so how much worse it may leave a range placed.
type need int

const (
	// optional changes leave a range no more at risk, and give nothing to a machine that takes no more.
	optional need = iota
	// forRepair may cost a range a zone. But three seats in a zone could acknowledge a write alone, which is worse than a dead seat.
	forRepair
	// ordered changes are an operator's, who has forgotten a node or told it to leave.
	ordered
)

func orderedIf(operatorInsists bool) need {
	if operatorInsists {
		return ordered
	}
	return forRepair
}

// allows is the one test of a placement. Whoever chooses a step uses it to find one, and begin takes none that fails it.
func (b *Balancer) allows(r *Range, need need, seat int, goal *layout) bool {
	present := r.layout()
	if need != ordered && goal.exposure().seats > present.exposure().seats {
		return false
	}
	if need != optional {
		return true
	}
	for i := range present {
		// A keeper with no copy to lose is no loss.
		present[i].keeper = present[i].keeper && (r.Members[i].Whole || goal[i].keeper)
	}
	from, to := &r.Members[seat], goal[seat]
	gains := to.machine != &from.Machine || to.keeper && (!from.Keeper || to.leader)
	return (!gains || to.machine.TakesMore()) && b.risk(r, goal) <= b.risk(r, &present)
}

// risk ranks a range's layouts: first by their exposure, and then by how many zones they use.
// With five, a lost zone leaves four seats, and so one to spare.
func (b *Balancer) risk(r *Range, l *layout) int {
	e := l.exposure()
	return 2*(e.seats+e.copies) + cluster.Voters - b.zonesUsed(r, l)
}

// zonesUsed counts only as many zones as can afford the range. Its plan knows that, while the machines' levels mean little as yet.
func (b *Balancer) zonesUsed(r *Range, l *layout) int {
	nodes := make([]cluster.Node, 0, cluster.Voters)
	for _, p := range l {
		if r.Plan != nil || p.machine.Node.Zone == "" || b.affords(r, p.machine) {
			nodes = append(nodes, p.machine.Node)
		}
	}
	if r.Plan == nil {
		return countZones(nodes)
	}
	home := r.Plan.Home()
	return min(countZones(nodes), countZones(home[:]))
}

func countZones(nodes []cluster.Node) (zones int) {
	for i, node := range nodes {
		if node.Zone == "" || !slices.ContainsFunc(nodes[:i], func(other cluster.Node) bool { return other.Zone == node.Zone }) {
			zones++
		}
	}
	return zones
}
