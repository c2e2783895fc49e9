package balance

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"meterline/internal/cluster"
)

// Many leaders act on the same reports, which are seconds old. If each took the
// best move it saw, all would leave the same machine for the same other one. So
// each seat looks at one target, drawn by chance, about once in lookEvery, and
// goes with a chance equal to the share of the source's level by which the target
// is lower. The flow out of or into a machine in that time is then about its
// distance from the mean, however many leaders see it.

const (
	lookEvery = 4 * time.Second
	// Hot ranges are too few to make a herd.
	hotLookEvery = 1500 * time.Millisecond
	// A machine at many times the mean cannot overshoot it soon, so its seats look up to maxHaste times as often.
	maxHaste = 4
	// Above fullLevel in bytes, a machine may shed them even to a hot one.
	fullLevel = 1.2
	// maxCopying leaves half of a machine's copy slots to repair.
	maxCopying = 2
	// A move has a fixed price too, in mean seats, so that empty ranges stay put.
	seatPrice, copyPrice = 0.01, 0.03
	// Moves stop with many seats just short of another, where noise would tip them
	// over one by one. So friction is higher for a leader that has been still for slideFor.
	staticFriction = 1.5
	slideFor       = 20 * time.Second
)

// spread may make one change to a healthy range, for zones or for balance.
func (b *Balancer) spread(r *Range) bool {
	// A new leader would have to begin the probes for a split again.
	if r.fillsKeepers() && r.probes < hotProbes {
		return false
	}
	// A new keeper is slow to catch up with heavy writes, and would hold up the split that they may be about to get.
	probing := r.probes > 0 && r.probes < hotProbes && r.Writes.Seat(true, true) > r.readWork()
	if moved := b.unload(r); moved || b.now-r.since < reportsIn || probing {
		return moved
	}
	if b.mendZones(r) {
		return true
	}
	present, period := r.layout(), lookEvery
	if r.probes > 0 {
		period = hotLookEvery
	}
	for i, p := range present {
		seatPeriod := min(period, time.Duration(float64(lookEvery)/b.haste(p.machine)))
		if b.huddles(r, p) {
			seatPeriod = lookEvery / maxHaste
		}
		if p.keeper {
			seatPeriod += 4 * r.copyTime()
		}
		if p.keeper && !p.leader && b.due(period) && b.tryLead(r, i) || b.due(seatPeriod) && b.trySeat(r, i) {
			return true
		}
	}
	return false
}

// due is true in about one plan of each period.
func (b *Balancer) due(period time.Duration) bool {
	return b.rand.Int64N(int64(period)) < int64(PlanEvery)
}

// haste returns how many times more often than usual a machine's seats look for another.
func (b *Balancer) haste(m *cluster.Machine) float64 {
	return min(max(max(b.level(m, bytesHeld), b.level(m, seatsHeld))/graveLevel, 1), maxHaste)
}

// grounds returns what the log says of a move for balance: its rule, and the levels of the two machines.
func (b *Balancer) grounds(by rule, from, to *cluster.Machine) []slog.Attr {
	levels := func(k measure) string { return fmt.Sprintf("%.2f,%.2f", b.level(from, k), b.level(to, k)) }
	return []slog.Attr{slog.String("rule", string(by)), slog.String("bytes", levels(bytesHeld)), slog.String("load", levels(coresBusy))}
}

func (b *Balancer) tryLead(r *Range, to int) bool {
	var c choice
	c.consider(to, r.layout().withLeader(to), 0)
	// A machine that was silent gets back the leads that it lost, and wakes no other range.
	if b.now < b.leadsHeldUntil && r.since < b.leadsHeldFrom && !b.isHot(r, &b.around.Self) {
		return false
	}
	return c.goal[to].machine.TakesMore() && c.goal[to].machine.Pressure < busyLoad && b.gamble(r, &c, 0, 1)
}

// targets returns the machines that could take over seat i's role, and those of them that are strangers.
func (b *Balancer) targets(r *Range, i int) (all, strangers []*cluster.Machine) {
	present := r.layout()
	all, partners := b.outsiders(r)
	strangers = all[partners:]
	for _, p := range present {
		if present[i].keeper && !p.keeper && p.machine.TakesMore() {
			all = append(all, p.machine)
		}
	}
	return all, strangers
}

// trySeat draws one machine that could take over seat i's role.
func (b *Balancer) trySeat(r *Range, i int) bool {
	present := r.layout()
	targets, strangers := b.targets(r, i)
	order := b.rand.Perm(len(targets))
	if crowding(present[i].machine) > freePartners/2 && b.rand.IntN(2) == 0 {
		// Few targets would save a tie, so half of the looks go to those that might.
		strangeness := make([]int, len(targets))
		for at, to := range targets {
			for j, p := range present {
				if j != i && p.machine != to && p.machine.Ties.Shared(to.Node.Name) == 0 {
					strangeness[at]++
				}
			}
		}
		slices.SortStableFunc(order, func(x, y int) int { return strangeness[x] - strangeness[y] })
	}
	for _, at := range order {
		to := targets[at]
		c := b.handOver(r, i, to, 0)
		if !c.found || !b.allows(r, optional, c.seat, &c.goal) || b.shunned(r, to) || to.Pressure >= busyLoad {
			continue
		}
		price, chance := seatPrice, 1.0
		if present[i].keeper {
			price = copyPrice
		}
		c.from, c.rule = present[i].machine, b.permit(present[i].machine, to)
		if c.rule == onHold || present[i].keeper && (b.busyCopying(to) || r.mayFillNewLeader()) {
			return false
		}
		// A hot machine that has shed bytes to cool down is not topped up with colder ones.
		if b.isHot(r, to) && b.level(present[i].machine, coresBusy) <= softLevel && b.level(present[i].machine, bytesHeld) < fullLevel {
			return false
		}
		if slices.Contains(strangers, to) {
			chance = b.strangerChance(present[i].machine, len(targets))
		}
		return b.gamble(r, &c, price, chance)
	}
	return false
}

// isHot reports whether a machine is far busier than the others, in a way that matters. In a quiet cluster it takes only
// a monitor's calls to be that, so its seats must be the cause, or it must use a good part of its cores.
func (b *Balancer) isHot(r *Range, m *cluster.Machine) bool {
	return b.level(m, coresBusy) > softLevel && (b.scale.level(m, coresBusy, m.Work*r.workPrice()) > 1 || b.load(m) > leastShare)
}

func (b *Balancer) busyCopying(m *cluster.Machine) bool {
	_, copying := b.holdings(m)
	return copying >= maxCopying
}

// strangerChance makes up for the tree showing the same few light machines to
// the whole cluster. At most one machine in x can be at level x, so the higher
// the source, the fewer others can be sending.
func (b *Balancer) strangerChance(from *cluster.Machine, targets int) float64 {
	level := max(1, b.level(from, bytesHeld), b.level(from, coresBusy))
	return min(1, level*level*float64(targets)/float64(max(b.around.Nodes, 1)))
}

// gamble begins a change that gains more than its friction and price, with a chance that grows with the gain.
func (b *Balancer) gamble(r *Range, c *choice, price, chance float64) bool {
	q := b.quote(r, &c.goal)
	gain, friction := -q.cost(), q.friction+price/b.scale.means[seatsHeld]
	if b.now >= b.slidingUntil {
		friction *= staticFriction
	}
	if gain <= friction || b.rand.Float64() >= chance*gain/q.relief || !b.begin(r, c, "balance") {
		return false
	}
	if price > 0 { // a passed lead must not make copies easier
		b.slidingUntil = b.now + slideFor + 4*r.copyTime()
	}
	return true
}

// handOver finds the best way for a machine to take over seat i's role. A keeper's
// successor takes a witness's place, so that no copy goes before the new one is whole.
func (b *Balancer) handOver(r *Range, i int, to *cluster.Machine, extra float64) (c choice) {
	present := r.layout()
	consider := func(seat int, goal layout) {
		c.consider(seat, goal, b.placementCost(r, &goal)+extra)
	}
	if at := slices.IndexFunc(present[:], func(p place) bool { return p.machine == to }); at >= 0 {
		consider(at, present.withKeeper(at, true).withKeeper(i, false))
		return c
	}
	if !present[i].keeper || r.count(whole) > cluster.Copies {
		consider(i, present.withSeat(i, to, present[i].keeper))
		return c
	}
	for w, p := range present {
		if !p.keeper {
			consider(w, present.withSeat(w, to, true).withKeeper(i, false))
		}
	}
	return c
}
