package balance

// A range whose writes fill its machines cannot wait for the lottery in spread.go, and has no need
// to: few ranges can each be leastShare of one machine, so they make no herd. One that would fill
// any machine splits first, since its next keeper could never catch up. Wide scans are fanOut's.

// fullLoad is the load of a machine that is turning work away, or is about to.
const fullLoad = 1 - idleGap/2

// shareOf returns how much of a seat's machine goes to the range.
func (r *Range) shareOf(present *layout, i int) float64 {
	m := present[i].machine
	return m.Load * min(r.burden(present, i)[coresBusy]/r.workPrice()/max(m.Work, 1e-9), 1)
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

func (r *Range) fillsKeepers() bool { return r.keeperShare() > splitShare && !r.readAcross() }

// unload moves the lead, or else a keeper, off a machine that is full, to any that has room for it.
func (b *Balancer) unload(r *Range) bool {
	if r.fillsKeepers() || r.readAcross() {
		return false
	}
	var best choice
	present, share := r.layout(), r.keeperShare()
	for i, p := range present {
		// A machine that is taking on a copy is full only for that long.
		from, load := p.machine, min(p.machine.Load, b.load(p.machine))
		if !p.keeper || load < fullLoad || from.Copying > 0 || r.shareOf(&present, i) < leastShare {
			continue
		}
		for j, heir := range present {
			if p.leader && heir.keeper && b.load(heir.machine) < load/2 && !unwanted(heir.machine) {
				best.consider(j, present.withLeader(j), b.load(heir.machine)-2)
			}
		}
		if r.copyTime() > longCopy {
			continue
		}
		targets, _ := b.targets(r, i)
		for _, to := range targets {
			if b.load(to)+share >= fullLoad || b.doubtful(r, to) || b.busyCopying(to) || b.permit(from, to) == onHold {
				continue
			}
			if c := b.handOver(r, i, to, 0); c.found && c.goal.exposure().total() <= present.exposure().total() {
				best.consider(c.seat, c.goal, b.rand.Float64()-load) // other leaders see the same idle machines
			}
		}
	}
	return b.begin(r, &best, "overload")
}
