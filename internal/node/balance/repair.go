package balance

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
)

const (
	// urgentAfter replaces RepairAfter for a keeper whose range cannot afford to wait.
	urgentAfter = 5 * time.Second
	// hungAfter is how long a keeper must stay stalled to count as no copy. Overload stalls disks for a while too.
	hungAfter = 30 * time.Second
	// reunion is how long a leader must have had its majority before it trusts a
	// long silence. When a partition heals, some nodes answer sooner than others.
	reunion = 2 * time.Second
	// A live seat is given up if it ails, with no progress, for RepairAfter plus ailingGrace.
	ailingGrace = time.Minute
	// startsIn is how long a seat on a live machine usually takes to be cleared.
	startsIn = 2 * time.Second
	// fullSheds is about how many seats a full machine gives up in lookEvery, since a few may be enough.
	fullSheds = 8
)

// These outrank every price of balance, and each outranks those below it.
const (
	unwantedCost = 1e5
	doubtfulCost = 1e4
	riskCost     = 500
)

// repair restores five live seats and three keepers on machines that will stay.
// It reports whether it made a change.
func (b *Balancer) repair(r *Range) bool {
	return b.replaceLost(r) || b.promote(r) || b.vacate(r)
}

// lost reports whether a seat should no longer be waited for.
func (b *Balancer) lost(r *Range, m *replica.Member) bool {
	switch {
	case m.Forgotten:
		return true
	case m.Silence == 0:
		patience := b.policy.RepairAfter + ailingGrace
		if m.Keeper && (m.Stalled || !m.Running) && r.logIsFilling() || r.urgent && r.isHung(m) {
			patience = urgentAfter
		}
		return r.count(whole) > 0 && r.ailingFor(m) > patience
	case b.now-r.since < reunion:
		return false
	}
	return r.awayFor(m) >= b.patience(r, m) || r.urgent && m.Keeper && r.awayFor(m) > urgentAfter
}

// logIsFilling reports whether a floor stands still, as it does without a third keeper that flushes.
func (r *Range) logIsFilling() bool { return r.LogFill > replica.Filling || r.PinsLog }

// cannotFlush is for a keeper that answers but has no room, once a log is at stake.
func (r *Range) cannotFlush(m *replica.Member) bool { return m.Machine.Full && r.logIsFilling() }

// isHung is false while every copy is stalled, as there is then none to make another from.
func (r *Range) isHung(m *replica.Member) bool {
	return m.Keeper && m.Stalled && r.ailingFor(m) > hungAfter && r.count(func(m *replica.Member) bool { return m.Whole && !m.Stalled }) > 0
}

// noteUrgency finds whether a range can wait for its silent or hung keepers. Once it
// cannot, it stays urgent until it has three live keepers again.
func (r *Range) noteUrgency() {
	live := r.count(func(m *replica.Member) bool { return m.Keeper && m.Silence == 0 && !r.cannotFlush(m) && !r.isHung(m) })
	// A keeper that has only just fallen silent, or has just restarted, probably still has its copy.
	copies := r.count(func(m *replica.Member) bool {
		return !r.isHung(m) && (m.Whole || m.Keeper && !m.Running && (m.Silence == 0 || r.awayFor(m) <= urgentAfter))
	})
	r.urgent = live < cluster.Copies && (r.urgent || copies <= 1 || r.logIsFilling())
}

// surviving returns the layout in which lost keepers no longer count as keepers.
func (b *Balancer) surviving(r *Range) layout {
	l := r.layout()
	for i := range l {
		l[i].keeper = l[i].keeper && !b.lost(r, &r.Members[i])
	}
	return l
}

// placementCost ranks the layouts that a range could be given.
func (b *Balancer) placementCost(r *Range, goal *layout) float64 {
	cost := b.quote(r, goal).cost() + riskCost*float64(b.risk(r, goal))
	for i, p := range goal {
		if seated := p.machine == &r.Members[i].Machine; unwanted(p.machine) || seated && (!r.Members[i].Running || r.Members[i].Stalled) {
			if cost += unwantedCost; p.keeper {
				cost += unwantedCost
			}
		} else if (!seated || p.keeper && !r.Members[i].Keeper) && b.doubtful(r, p.machine) {
			cost += doubtfulCost
		}
	}
	return cost
}

// eachOutsider visits the machines that could take a seat, each with a handicap.
// Chance is part of it, so that the many leaders who lost the same machine choose
// differently; strangers may be stale, and are seen by all.
func (b *Balancer) eachOutsider(r *Range, keeper bool, visit func(to *cluster.Machine, handicap float64)) {
	machines, partners := b.outsiders(r)
	for i, to := range machines {
		strangeness := 0.0
		if i >= partners {
			strangeness = 0.5
		}
		visit(to, b.handicap(r, to, keeper, strangeness))
	}
}

func (b *Balancer) handicap(r *Range, to *cluster.Machine, keeper bool, strangeness float64) float64 {
	handicap := b.rand.Float64() + strangeness
	switch _, copying := b.holdings(to); {
	case !keeper:
		handicap *= weights[seatsHeld]
	case r.copyTime() > longCopy:
		handicap = weights[bytesHeld] * (handicap + 2*float64(copying))
	default:
		handicap = weights[bytesHeld] * (handicap + float64(copying)/4)
	}
	return handicap / b.scale.means[seatsHeld]
}

// eachSuccessor visits the best way for each machine to take over seat i's role.
func (b *Balancer) eachSuccessor(r *Range, i int, visit func(*choice)) {
	try := func(to *cluster.Machine, handicap float64) {
		if c := b.handOver(r, i, to, handicap); c.found {
			visit(&c)
		}
	}
	b.eachOutsider(r, r.Members[i].Keeper, try)
	for w := range r.Members {
		if m := &r.Members[w]; r.Members[i].Keeper && !m.Keeper && m.Running && m.Machine.TakesMore() {
			try(&m.Machine, 0)
		}
	}
}

func (b *Balancer) replaceLost(r *Range) bool {
	var best choice
	present := b.surviving(r)
	keeper := present.keepers() < cluster.Copies
	for i := range r.Members {
		m := &r.Members[i]
		if !b.lost(r, m) {
			continue
		}
		need := orderedIf(m.Forgotten)
		b.eachOutsider(r, keeper, func(to *cluster.Machine, handicap float64) {
			if goal := present.withSeat(i, to, keeper); b.allows(r, need, i, &goal) && (m.Forgotten || !b.holdsForZone(r, i, &goal)) {
				if m.Keeper {
					handicap -= unwantedCost
				}
				// Amid an outage, a zone that has lost a machine can look too small for its seat. That is judged afterwards.
				if to.Node.Zone == m.Node.Zone && to.Node.Zone != "" && !goal.sharesZone(i) && !b.affords(r, to) {
					handicap -= riskCost / 2
				}
				best.considerFor(need, i, goal, b.placementCost(r, &goal)+handicap)
			}
		})
	}
	// The tree goes on offering a silent zone's machines for a while, and a last copy must not wait for a move to one to be given up.
	if best.found && present.keepers() == 1 && b.around.unheard(best.goal[best.seat].machine.Node.Zone) && b.promote(r) {
		return true
	}
	if best.found && keeper && r.copyTime() > longCopy {
		return b.dueForLongCopy(r) && (b.promoteInstead(r, &best) || b.begin(r, &best, "a seat is lost"))
	}
	return b.begin(r, &best, "a seat is lost")
}

// A lost machine has few ranges, and its repair lasts as long as the most that any one machine is given of them.
// So long copies begin at random, on average after 1/staggerShare of their length, and each sees where the others went.
const staggerShare = 16

func (b *Balancer) dueForLongCopy(r *Range) bool {
	return r.urgent || b.rand.Int64N(int64(r.copyTime()/staggerShare)) < int64(PlanEvery)
}

// promoteInstead gives a witness the copy, if it is better placed than the new seat, which zones may confine to a few machines.
func (b *Balancer) promoteInstead(r *Range, replacement *choice) bool {
	cost := func(goal *layout, keeper int) float64 {
		return b.placementCost(r, goal) + b.handicap(r, goal[keeper].machine, true, 0)
	}
	var best choice
	least := cost(&replacement.goal, replacement.seat)
	for i := range r.Members {
		if m := &r.Members[i]; !m.Keeper && m.Running && !m.Stalled {
			goal := replacement.goal.withKeeper(replacement.seat, false).withKeeper(i, true)
			best.considerFor(forRepair, i, b.surviving(r).withKeeper(i, true), cost(&goal, i))
		}
	}
	return best.cost < least && b.begin(r, &best, "a keeper is lost")
}

// promote makes a witness a keeper, when no machine could take a lost keeper's seat.
func (b *Balancer) promote(r *Range) bool {
	present := b.surviving(r)
	for i := range present {
		present[i].keeper = present[i].keeper && !r.cannotFlush(&r.Members[i])
	}
	if present.keepers() >= cluster.Copies {
		return false
	}
	var best choice
	for i := range r.Members {
		if m := &r.Members[i]; !m.Keeper && m.Running && !m.Stalled {
			goal := present.withKeeper(i, true)
			best.considerFor(forRepair, i, goal, b.placementCost(r, &goal))
		}
	}
	return b.begin(r, &best, "a keeper is lost")
}

// vacate moves seats off machines that are leaving or full.
func (b *Balancer) vacate(r *Range) bool {
	// A full machine cannot sync a split, so its seat in the right half never starts.
	going := func(m *replica.Member) bool {
		return unwanted(&m.Machine) && (m.Running || m.Silence == 0 && r.ailingFor(m) > startsIn)
	}
	staying := r.count(func(m *replica.Member) bool { return m.Keeper && !b.lost(r, m) && !going(m) })
	for i := range r.Members {
		m := &r.Members[i]
		if !going(m) {
			continue
		}
		var best choice
		switch {
		case m.Keeper && staying >= cluster.Copies:
			// This is declined until the successor is whole. A seat that does not run may have a copy too.
			if m.Running || r.count(whole) >= cluster.Copies {
				best.considerFor(forRepair, i, r.layout().withKeeper(i, false), 0)
			}
		case m.Machine.Leaving || m.Keeper && !m.Whole || b.rand.Int64N(int64(lookEvery)*int64(max(m.Machine.Seats, 1))) < fullSheds*int64(PlanEvery):
			need := orderedIf(m.Machine.Leaving)
			b.eachSuccessor(r, i, func(c *choice) {
				if b.allows(r, need, c.seat, &c.goal) {
					best.considerFor(need, c.seat, c.goal, c.cost)
				}
			})
		}
		if b.begin(r, &best, "a node is leaving or full") {
			return true
		}
	}
	return false
}

// trimKeepers ends the surplus that a move, a lost keeper's return or a burst of
// reads has left. The choice is made afresh, so any leader can finish a move, and
// a machine that others have relieved meanwhile is not emptied.
func (b *Balancer) trimKeepers(r *Range) bool {
	// A new leader has yet to hear of the reads, and of keepers that are behind.
	serving := r.count(func(m *replica.Member) bool { return m.Whole && !m.Replaying })
	if serving <= cluster.Copies || b.now-r.since < reportsIn || b.needsKeepers(r) {
		return false
	}
	// The move's own promises are set aside. They show the old keeper as relieved
	// already, so the new one would be dropped, and the same move begun again.
	own := func(p promise) bool { return p.of == r.Descriptor.ID }
	copies := slices.DeleteFunc(slices.Clone(b.promised), func(p promise) bool { return !own(p) || !p.copy })
	b.promised = slices.DeleteFunc(b.promised, own)
	var best choice
	for i := range r.Members {
		if r.Members[i].Whole {
			goal := b.surviving(r).withKeeper(i, false)
			best.considerFor(forRepair, i, goal, b.placementCost(r, &goal)-b.relief(r, i))
		}
	}
	b.promised = append(b.promised, copies...)
	return b.begin(r, &best, "a keeper is spare")
}
