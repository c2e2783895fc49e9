package balance

import (
	"slices"

	"meterline/internal/cluster"
)

// homing finds a range's way to the seats of its plan's first part, by steps that each pass the test of a placement.
type homing struct {
	*Balancer
	r *Range
	// home has the leader, the other keepers, and then the witnesses. A node that cannot take its seat is nil.
	home [cluster.Voters]*cluster.Machine
	// ranks has the place in home of each present seat, or -1.
	ranks   [cluster.Voters]int
	present layout
}

// stepHome returns the next step, if any is left. Keepers come before witnesses, so that few roles have to change.
func (b *Balancer) stepHome(r *Range, founding Founding) choice {
	h, home := homing{Balancer: b, r: r, present: r.layout()}, r.Plan.Home()
	for i := range h.ranks {
		h.ranks[i] = slices.IndexFunc(home[:], func(n cluster.Node) bool { return n.Name == r.Members[i].Node.Name })
	}
	for rank, node := range home {
		to := b.lastReport(node)
		if _, failed := b.lapsed(r, to); !failed && !slices.Contains(founding.Leavers, node.Name) {
			h.home[rank] = to
		}
	}
	step := h.passLead()
	for _, keeper := range [...]bool{true, false} {
		if !step.found {
			step = h.seat(&h.present, keeper)
		}
		if !step.found {
			step = h.freeKeeper(keeper)
		}
	}
	if !step.found {
		step = h.dropKeeper()
	}
	return step
}

// lastReport returns what is known of a node, which may be no more than its name and zone.
func (b *Balancer) lastReport(node cluster.Node) *cluster.Machine {
	if b.around != nil {
		for m := range b.around.inZone(node.Zone) {
			if m.Node.Name == node.Name {
				return m
			}
		}
	}
	return &cluster.Machine{Node: node}
}

func (h *homing) offer(step *choice, seat int, goal layout, cost float64) {
	if h.allows(h.r, optional, seat, &goal) {
		step.consider(seat, goal, cost)
	}
}

func (h *homing) keepsAtHome(seat int) bool {
	return h.ranks[seat] >= 0 && h.ranks[seat] < cluster.Copies && h.home[h.ranks[seat]] != nil
}

// passLead goes first, and takes the rest of the work off a machine that has many such ranges.
// The planned leader may have to wait for this one's seat, if they share a zone, so any planned keeper will do meanwhile.
func (h *homing) passLead() (step choice) {
	leader := slices.IndexFunc(h.present[:], func(p place) bool { return p.leader })
	for i, p := range h.present {
		if p.keeper && !p.leader && h.keepsAtHome(i) && (h.ranks[i] == 0 || h.ranks[leader] < 0) && h.r.Unchanged < reportsIn {
			h.offer(&step, i, h.present.withLeader(i), float64(h.ranks[i]))
		}
	}
	return step
}

// seat gives one of the planned keepers or witnesses its place in a layout. A keeper goes only if it can be spared, and the leader last.
func (h *homing) seat(l *layout, keeper bool) (step choice) {
	for rank, to := range h.home {
		if to == nil || keeper != (rank < cluster.Copies) {
			continue
		}
		if i := slices.Index(h.ranks[:], rank); i >= 0 {
			if keeper && !l[i].keeper {
				h.offer(&step, i, l.withKeeper(i, true), float64(2*rank))
			}
			continue
		}
		for i, p := range l {
			cost := float64(2 * rank)
			if !p.keeper {
				cost++
			} else if p.leader {
				cost += unwantedCost
			}
			if h.ranks[i] < 0 && (!p.keeper || l.keepers() > cluster.Copies) {
				h.offer(&step, i, l.withSeat(i, to, keeper), cost)
			}
		}
	}
	return step
}

// freeKeeper makes a keeper of a witness, if that lets a seat move.
func (h *homing) freeKeeper(forKeeper bool) (step choice) {
	for i, p := range h.present {
		if goal := h.present.withKeeper(i, true); !p.keeper {
			if next := h.seat(&goal, forKeeper); next.found {
				h.offer(&step, i, goal, next.cost)
			}
		}
	}
	return step
}

func (h *homing) dropKeeper() (step choice) {
	for i, p := range h.present {
		if p.keeper && !h.keepsAtHome(i) && h.present.keepers() > cluster.Copies {
			h.offer(&step, i, h.present.withKeeper(i, false), 0)
		}
	}
	return step
}
