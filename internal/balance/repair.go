package balance

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/replica"
)

// urgentAfter replaces RepairAfter for a keeper whose range cannot afford to wait.
const urgentAfter = 5 * time.Second

// repair restores five live seats and three keepers. It reports whether it made a change.
func (b *Balancer) repair(r *replica.LedRange) bool {
	return b.replaceLost(r) || b.addKeeper(r) || b.dropKeeper(r) || b.vacate(r)
}

// lost reports whether a seat should no longer be waited for.
func (b *Balancer) lost(r *replica.LedRange, m replica.Member) bool {
	// Without a third keeper the floor stands still, and the log grows to its bound.
	urgent := m.Keeper && (wholeKeepers(r) <= 1 || r.LogFill > 0.5)
	return m.Forgotten || m.Silence > b.policy.RepairAfter || urgent && m.Silence > urgentAfter
}

func (b *Balancer) keepers(r *replica.LedRange) int {
	return count(r, func(m replica.Member) bool { return m.Keeper && !b.lost(r, m) })
}

func (b *Balancer) replaceLost(r *replica.LedRange) bool {
	for _, keepersFirst := range [...]bool{true, false} {
		for _, m := range r.Members {
			if m.Keeper != keepersFirst || !b.lost(r, m) {
				continue
			}
			keeper := b.keepers(r) < cluster.Copies
			if to, ok := b.target(r, m, keeper); ok && b.replace(r, m, to, keeper, "the node is lost") {
				return true
			}
		}
	}
	return false
}

// addKeeper promotes a witness, when there is no spare machine to take a lost keeper's seat.
func (b *Balancer) addKeeper(r *replica.LedRange) bool {
	return b.keepers(r) < cluster.Copies && b.promote(r, 0)
}

// promote makes the most suitable witness a keeper, to take over from a seat if one is given.
func (b *Balancer) promote(r *replica.LedRange, relieved cluster.SeatID) bool {
	witnesses := slices.DeleteFunc(slices.Clone(r.Members), func(m replica.Member) bool {
		return m.Keeper || !m.Running || unwanted(m.Machine) && relieved != 0
	})
	if len(witnesses) == 0 {
		return false
	}
	best := least(witnesses, func(m replica.Member) float64 {
		return penalty(unwanted(m.Machine), 100) + 10*float64(keepersInZone(r, m.Node.Zone, relieved)) + fill(m.Machine)
	})
	return r.SetKeeper(best.ID, true)
}

// dropKeeper ends the surplus that a move, or a lost keeper's return, has left.
func (b *Balancer) dropKeeper(r *replica.LedRange) bool {
	if wholeKeepers(r) <= cluster.Copies {
		return false
	}
	whole := slices.DeleteFunc(slices.Clone(r.Members), func(m replica.Member) bool { return !m.Whole })
	worst := least(whole, func(m replica.Member) float64 {
		crowded := keepersInZone(r, m.Node.Zone, m.ID) > 0
		return -(penalty(unwanted(m.Machine), 100) + penalty(crowded, 10) + penalty(m.ID == b.relieving[r.Descriptor.ID], 5) + fill(m.Machine))
	})
	if !r.SetKeeper(worst.ID, false) {
		return false
	}
	delete(b.relieving, r.Descriptor.ID)
	return true
}

// vacate moves seats off machines that are leaving or full.
func (b *Balancer) vacate(r *replica.LedRange) bool {
	for _, m := range r.Members {
		if !unwanted(m.Machine) || !m.Running {
			continue
		}
		if m.Keeper {
			if b.keepers(r) == cluster.Copies && b.moveKeeper(r, m, "the node is leaving or full") {
				return true
			}
		} else if to, ok := b.target(r, m, false); ok && b.replace(r, m, to, false, "the node is leaving or full") {
			return true
		}
	}
	return false
}

// moveKeeper adds a fourth keeper to take over from m, so that three stay whole throughout.
func (b *Balancer) moveKeeper(r *replica.LedRange, m replica.Member, why string) bool {
	if to, ok := b.target(r, m, true); ok && b.moveKeeperTo(r, m, to, why) {
		return true
	}
	b.relieving[r.Descriptor.ID] = m.ID
	return b.promote(r, m.ID)
}

func (b *Balancer) moveKeeperTo(r *replica.LedRange, m replica.Member, to cluster.Machine, why string) bool {
	b.relieving[r.Descriptor.ID] = m.ID
	if seat, seated := r.Descriptor.SeatOn(to.Node.Name); seated {
		return r.SetKeeper(seat.ID, true)
	}
	witnesses := slices.DeleteFunc(slices.Clone(r.Members), func(w replica.Member) bool { return w.Keeper })
	if len(witnesses) == 0 {
		return false
	}
	out := least(witnesses, func(w replica.Member) float64 {
		return -(penalty(!w.Running, 1e6) + penalty(w.Node.Zone == to.Node.Zone, 1e4) + float64(w.Machine.Seats))
	})
	return b.replace(r, out, to, true, why)
}

func (b *Balancer) replace(r *replica.LedRange, out replica.Member, to cluster.Machine, keeper bool, why string) bool {
	if !r.Replace(out.ID, to.Node, keeper) {
		return false
	}
	b.tried[attempt{r.Descriptor.ID, to.Node.Name}] = b.now
	b.logger.Info("moving a seat", "range", r.Descriptor.ID.String(), "from", out.Node.Name, "to", to.Node.Name, "keeper", keeper, "why", why)
	return true
}
