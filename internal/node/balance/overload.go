package balance

import (
	"slices"

	"meterline/internal/cluster"
)

// A range whose writes fill its machines cannot wait for the lottery in spread.go, and has no need
// to: few ranges can each be leastShare of one machine, so they make no herd. One that would fill
// any machine splits first, since its next keeper could never catch up. Wide scans are fanOut's.

// Only these rules go by a machine's Pressure. On starved machines it comes and goes within seconds,
// and every small range would follow it to and fro.

// fullLoad is the load of a machine that is turning work away, or is about to.
const fullLoad = 1 - idleGap/2

func fullness(m *cluster.Machine) float64 { return max(m.Load, m.Pressure) }

// expectedFullness allows for the moves that this leader has begun.
func (b *Balancer) expectedFullness(m *cluster.Machine) float64 {
	expected := fullness(m)
	for i := range b.promised {
		if b.promised[i].node == m.Node.Name {
			expected += b.promised[i].fullness
		}
	}
	return expected
}

// shareOf returns how much of a seat's machine goes to the range.
func (r *Range) shareOf(present *layout, i int) float64 {
	m := present[i].machine
	return fullness(m) * min(r.burden(present, i)[coresBusy]/r.workPrice()/max(m.Work, 1e-9), 1)
}

// keeperShare returns how much of a machine a keeper needs. A keeper that gives it more is slow.
func (r *Range) keeperShare() float64 {
	present, least := r.layout(), 1.0
	for i, p := range present {
		if p.keeper {
			least = min(least, r.shareOf(&present, i))
		}
	}
	return least
}

// fillsKeepers reports whether a range would fill any machine. One that fills its leader holds back what
// its other keepers get, so they need not look busy. That leader may just be slow, unless the lead has just been passed to it.
func (r *Range) fillsKeepers() bool {
	present, needed := r.layout(), splitShare
	for i, p := range present {
		if p.leader && r.shareOf(&present, i) >= fullLoad {
			if needed = leastShare; r.seenAt-r.since < reportLag {
				needed = 0
			}
		}
	}
	return r.keeperShare() > needed && !r.readAcross()
}

// mayFillNewLeader holds for a range that has just been passed here, and takes much of this machine. The last leader's machine still looks
// full, and this one may be about to be. A keeper that moved now would hold up the splits for as long as it catches up.
func (r *Range) mayFillNewLeader() bool {
	present := r.layout()
	leader := slices.IndexFunc(present[:], func(p place) bool { return p.leader })
	return r.inherited && r.seenAt-r.since < reportLag && leader >= 0 && r.shareOf(&present, leader) > splitShare
}

// unload moves the lead, or else a keeper, off a machine that is full, to any that has room for it.
func (b *Balancer) unload(r *Range) bool {
	if r.fillsKeepers() || r.readAcross() {
		return false
	}
	var best choice
	present, share := r.layout(), r.keeperShare()
	for i, p := range present {
		// A machine that is taking on a copy is full only for that long.
		from, load := p.machine, min(fullness(p.machine), b.expectedFullness(p.machine))
		if !p.keeper || load < fullLoad || from.Copying > 0 || r.shareOf(&present, i) < leastShare {
			continue
		}
		for j, heir := range present {
			if p.leader && heir.keeper && b.expectedFullness(heir.machine) < load/2 && heir.machine.TakesMore() {
				best.consider(j, present.withLeader(j), b.expectedFullness(heir.machine)-2)
			}
		}
		if r.copyTime() > longCopy || b.now-r.since < reportsIn || r.mayFillNewLeader() {
			continue
		}
		targets, _ := b.targets(r, i)
		for _, to := range targets {
			if b.expectedFullness(to)+share >= fullLoad || b.shunned(r, to) || b.busyCopying(to) || b.permit(from, to) == onHold {
				continue
			}
			if c := b.handOver(r, i, to, 0); c.found && b.allows(r, optional, c.seat, &c.goal) {
				// Other leaders see the same idle machines. One that is copying may just have been given the range's other half.
				_, copying := b.holdings(to)
				if slices.Contains(b.around.Entering, to.Node.Name) {
					copying = max(copying, 1)
				}
				best.consider(c.seat, c.goal, b.rand.Float64()+float64(copying)-load)
			}
		}
	}
	if !b.begin(r, &best, "overload") {
		return false
	}
	for i, p := range present {
		note := func(m *cluster.Machine, change float64) {
			b.promised = append(b.promised, promise{node: m.Node.Name, fullness: change, relieves: r.Descriptor.ID, until: b.now + reportLag + r.copyTime()})
		}
		next := best.goal[i]
		if stays := p.keeper && next.keeper && p.machine == next.machine; p.keeper && !stays {
			note(p.machine, -share)
		} else if next.keeper && !stays {
			note(next.machine, share)
		} else if next.leader && !p.leader {
			note(next.machine, fullLoad/2) // or both halves of a split would follow it from heir to heir
		}
	}
	return true
}

// relief favours dropping the keeper that unload meant to, which Load may not show yet.
func (b *Balancer) relief(r *Range, i int) float64 {
	for _, p := range b.promised {
		if p.relieves == r.Descriptor.ID && p.node == r.Members[i].Node.Name && p.fullness < 0 {
			return riskCost
		}
	}
	return 0
}
