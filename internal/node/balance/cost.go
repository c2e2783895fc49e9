package balance

import (
	"cmp"
	"math"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// Bytes, load, seats, leads and partners are priced in one currency, and every
// change for balance must lower the sum. Separate rules would undo each other's
// moves; one sum cannot go down for ever.
//
// A machine's level in a measure is its amount over the cluster's mean. Adding to
// a machine costs the amount times the level, and taking away earns as much, so
// only a move from a higher level to a lower one gains. Each also pays friction,
// which is the hysteresis: levels that differ by less than the margin, plus the
// amount to be moved, stay as they are.

type measure int

const (
	bytesHeld measure = iota
	coresBusy
	seatsHeld
	leadsHeld
	measures
)

// amounts has a figure for each measure.
type amounts [measures]float64

var (
	weights = amounts{bytesHeld: 2, coresBusy: 1.5, seatsHeld: 0.3, leadsHeld: 0.05}
	margins = amounts{bytesHeld: 0.1, coresBusy: 0.2, seatsHeld: 0.25, leadsHeld: 0.4}
)

const (
	// Means below these are taken to be these, since differences that small are noise.
	leastCores  = 0.05
	leastSeats  = 8
	leastRanges = 4 // of MinSplitBytes

	// Beyond softLevel, levels grow by their logarithm: a machine with a hot spot
	// that cannot be spread must not be stripped of everything else.
	softLevel = 1.5
	// maxFriction bounds how far friction grows with the level.
	maxFriction = 3

	// A machine takes new partners freely up to freePartners. Then each costs
	// more, reaching tiePrice at twice that number.
	freePartners = 20
	tiePrice     = 0.3
	// Up to manyPartners, a move must better a tie by tieMargin, or witnesses
	// would go on for minutes trading ties for others that are barely cheaper.
	manyPartners = 48
	tieMargin    = 0.35
	// A machine whose bytes are under filledLevel is still filling.
	filledLevel = 0.85

	// The halves of a split begin on the same machines, and an outage strikes neighbours together. So a keeper
	// that keeps the next range too costs huddlePrice mean seats. Below scatterFrom nodes each move is likely to make another
	// huddle, so the price only tips the choice. Below leanFrom a district lies on half of the nodes anyway.
	huddlePrice, scatterFrom = 1.5, 30
	leanPrice, leanFrom      = 0.5, 15

	// reportLag is how long a finished move takes to show in the machines' reports.
	reportLag = 3 * time.Second
	// copyRate is Policy.CopyRate, unless that is set.
	copyRate = 64 << 20
)

// scale holds the cluster's means, and the size of the usual machine.
type scale struct {
	means           amounts
	capacity, cores float64
}

func (b *Balancer) measure() scale {
	a := b.around
	s := scale{capacity: float64(max(a.Self.Capacity, 1)), cores: float64(max(a.Self.Cores, 1))}
	for i := range a.Partners {
		s.capacity += float64(a.Partners[i].Capacity)
		s.cores += float64(max(a.Partners[i].Cores, 1))
	}
	s.capacity /= float64(1 + len(a.Partners))
	s.cores /= float64(1 + len(a.Partners))
	seats := max(a.MeanSeats, leastSeats)
	s.means = amounts{
		bytesHeld: float64(max(a.MeanBytes, leastRanges*b.policy.MinSplitBytes, 1)),
		coresBusy: max(a.MeanLoad*s.cores, leastCores),
		seatsHeld: seats,
		leadsHeld: max(seats/cluster.Voters, leastSeats/2),
	}
	return s
}

// promise is a change to a machine that has been begun.
type promise struct {
	of    cluster.RangeID
	node  string
	delta amounts
	// fullness is a share of the machine, for a move that relieves a range on a full one.
	relieves cluster.RangeID
	fullness float64
	copy     bool
	until    time.Duration
}

// holdings returns what a machine has, with what this leader has promised it.
func (b *Balancer) holdings(m *cluster.Machine) (held amounts, copying int) {
	held = amounts{float64(m.Bytes), m.Load * float64(max(m.Cores, 1)), float64(m.Seats), float64(m.Leads)}
	for i := range b.promised {
		if p := &b.promised[i]; p.node == m.Node.Name {
			for k := range held {
				held[k] += p.delta[k]
			}
			if p.copy {
				copying++
			}
		}
	}
	return held, max(copying, m.Copying)
}

// level returns how much an amount is for a machine, where 1 is its fair share.
func (s *scale) level(m *cluster.Machine, k measure, amount float64) float64 {
	level := max(amount, 0) / s.means[k]
	switch k {
	case bytesHeld:
		return level * s.capacity / float64(max(m.Capacity, 1))
	case coresBusy:
		return level * s.cores / float64(max(m.Cores, 1))
	}
	return level
}

func (b *Balancer) level(m *cluster.Machine, k measure) float64 {
	held, _ := b.holdings(m)
	return b.scale.level(m, k, held[k])
}

func soften(level float64) float64 {
	if level <= softLevel {
		return level
	}
	return softLevel + math.Log(level/softLevel)/2
}

// workPrice returns the cores that a range's machines really use for each one that they count.
func (r *Range) workPrice() float64 {
	used, counted := 0.0, 1e-9
	for i := range r.Members {
		m := &r.Members[i].Machine
		used, counted = used+m.Load*float64(m.Cores), counted+m.Work
	}
	return min(max(used/counted, 0.125), 2)
}

// marginalPrice is workPrice for one machine, less what even the range's idlest one uses. That leaves out
// the timers and monitors for which workPrice has its cap, so it can follow a machine that is many times slower.
func (r *Range) marginalPrice(of *cluster.Machine) float64 {
	const slowest = 16
	idlest := math.Inf(1)
	for i := range r.Members {
		if m := &r.Members[i]; m.Running {
			idlest = min(idlest, m.Machine.Load*float64(m.Machine.Cores))
		}
	}
	return min(max(of.Load*float64(of.Cores)-idlest, 0)/max(of.Work, 1e-9), slowest)
}

func (r *Range) readWork() float64 {
	work := 0.0
	for i := range r.Members {
		work += r.Members[i].ReadLoad
	}
	return work
}

// burden returns what a seat of a layout puts on its machine.
func (r *Range) burden(l *layout, i int) amounts {
	p := l[i]
	a := amounts{coresBusy: r.Writes.Seat(p.keeper, p.leader), seatsHeld: 1}
	if p.keeper {
		a[bytesHeld] = float64(r.Stats.Bytes)
		a[coresBusy] += r.readWork() / float64(l.keepers())
	}
	if p.leader {
		a[leadsHeld] = 1
	}
	a[coresBusy] *= r.workPrice()
	return a
}

// eachDelta visits the machines whose burden differs between the range's layout and a goal.
func (r *Range) eachDelta(goal *layout, visit func(*cluster.Machine, amounts)) {
	present := r.layout()
	for i := range present {
		loss, gain := r.burden(&present, i), r.burden(goal, i)
		if goal[i].machine != present[i].machine {
			visit(goal[i].machine, gain)
			gain = amounts{}
		}
		for k := range gain {
			gain[k] -= loss[k]
		}
		if gain != (amounts{}) {
			visit(present[i].machine, gain)
		}
	}
}

// quote prices a change of layout.
type quote struct {
	// relief is earned where burdens go down, and strain is paid where they go up.
	relief, strain, friction float64
}

func (q quote) cost() float64 { return q.strain - q.relief }

func (q *quote) add(cost float64) {
	if cost < 0 {
		q.relief -= cost
	} else {
		q.strain += cost
	}
}

func (b *Balancer) quote(r *Range, goal *layout) (q quote) {
	r.eachDelta(goal, func(m *cluster.Machine, delta amounts) {
		held, _ := b.holdings(m)
		for k := range measures {
			if amount := weights[k] * delta[k] / b.scale.means[k]; amount != 0 {
				level := b.scale.level(m, k, held[k]+delta[k]/2)
				q.add(amount * soften(level))
				// Noise grows with the level, and a small change to a very hot machine is worth little.
				q.friction += math.Abs(amount) * margins[k] / 2 * min(max(level, 1), maxFriction)
			}
		}
	})
	for i := range goal {
		if from, to := &r.Members[i].Machine, goal[i].machine; from != to {
			// A machine far short of its share has to make new ties, so they come cheaper to it.
			welcome := min(max(b.level(to, bytesHeld)/filledLevel, 0.5), 1)
			for j, fellow := range goal {
				if j != i {
					saved := b.tieCost(from, fellow.machine, -1)
					q.add(-saved)
					if max(from.Ties.Len(), fellow.machine.Ties.Len()) <= manyPartners {
						q.friction += saved * tieMargin
					}
					q.add(welcome * welcome * b.tieCost(to, fellow.machine, 0))
				}
			}
		}
	}
	huddled := 0.0
	for i, p := range r.layout() {
		if b.huddles(r, p) {
			huddled--
		}
		if b.huddles(r, goal[i]) {
			huddled++
		}
	}
	price := huddlePrice
	if b.around.Nodes < scatterFrom {
		price = leanPrice
	}
	q.add(huddled * price / b.scale.means[seatsHeld])
	return q
}

// huddles reports whether a place is a keeper's, on a machine that keeps the next range too.
func (b *Balancer) huddles(r *Range, p place) bool {
	if b.around.Nodes < leanFrom || r.Next == nil || !p.keeper {
		return false
	}
	seat, _ := r.Next.SeatOn(p.machine.Node.Name)
	// Each call for a feeder waits for all of its pieces, so those are driven apart only by their load.
	return seat.Keeper && !insideFeeder(r.Descriptor.Span.End)
}

// insideFeeder reports whether a cut parts the meters of a named feeder.
func insideFeeder(at keys.Key) bool {
	_, _, _, ofAMeter := keys.Cut(at.Series)
	return ofAMeter && keys.NamedFeeders.Contains(at)
}

// crowding counts a machine's partners beyond the free ones, and thrice those beyond
// twice as many. It is capped, or the founders of a large cluster could hand nothing on.
func crowding(m *cluster.Machine) int {
	beyond := max(m.Ties.Len()-freePartners, 0)
	return min(beyond+2*max(beyond-freePartners, 0), 4*freePartners)
}

// tieCost is the price of one more range shared by two machines. It falls
// steeply with the number that they share already, so weak ties wither.
func (b *Balancer) tieCost(x, y *cluster.Machine, adjust int) float64 {
	crowded := crowding(x) + crowding(y)
	if crowded == 0 {
		return 0
	}
	shared := max(y.Ties.Shared(x.Node.Name)+adjust, 0)
	return tiePrice * float64(crowded) / (2 * freePartners) / float64(1+shared) / b.scale.means[seatsHeld]
}

func (b *Balancer) promise(r *Range, goal *layout, copies bool) {
	until := b.now + reportLag
	if copies {
		until += r.copyTime()
	}
	r.eachDelta(goal, func(m *cluster.Machine, delta amounts) {
		b.promised = append(b.promised, promise{of: r.Descriptor.ID, node: m.Node.Name, delta: delta, copy: delta[bytesHeld] > 0, until: until})
	})
}

// copyTime is how long a range's history takes to copy, at best.
func (r *Range) copyTime() time.Duration {
	return time.Duration(float64(r.Stats.Bytes) / float64(cmp.Or(r.copyRate, copyRate)) * float64(time.Second))
}
