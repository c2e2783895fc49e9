package tree

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/cluster"
)

// Light machines and heavy ranges find each other in two ways. Each report
// carries the lightest machines below its sender, and each reply a fresh random
// draw from those seen above and beside, so leaders hear of different ones. And
// a machine that is new or far below the mean picks a heavy range from the
// overview, searches for it, and offers itself to the leader.

const (
	lightPerReport = 6
	lightPerReply  = 4
	maxHeard       = 24
	maxOffers      = 16
	maxCandidates  = 10
	maxHeavy       = 4

	offerLife = 5 * time.Second
	// Offers slow from minOfferWait to maxOfferWait while they bring no seat.
	minOfferWait = time.Second
	maxOfferWait = 30 * time.Second
	// A machine under this share of a mean keeps offering itself.
	muchLighter = 0.7
	// Mean loads below this are noise.
	busyLoad = 0.05
)

type sighting struct {
	machine cluster.Machine
	at      time.Duration
}

type market struct {
	heard  []sighting // from the uplink, oldest first
	offers []sighting // oldest first

	nextOffer    time.Duration // when to consider one
	quietUntil   time.Duration
	offerWait    time.Duration // 0 before the first offer
	seatsAtOffer int
}

func fill(m *cluster.Machine) float64 {
	if m.Capacity <= 0 {
		return 0
	}
	return float64(m.Bytes) / float64(m.Capacity)
}

// A measure orders machines, lightest first.
type measure func(a, b *cluster.Machine) int

var lightness = []measure{
	func(a, b *cluster.Machine) int {
		return cmp.Or(cmp.Compare(fill(a), fill(b)), cmp.Compare(a.Keeps, b.Keeps))
	},
	func(a, b *cluster.Machine) int { return cmp.Compare(a.Seats, b.Seats) },
	func(a, b *cluster.Machine) int { return cmp.Compare(a.Load, b.Load) },
}

var byChance = []measure{func(_, _ *cluster.Machine) int { return 0 }}

// Candidates returns live machines that could take a seat: those that offered
// themselves here, then light ones by bytes, seats and load, from every zone heard of.
func (t *Tree) Candidates() []cluster.Machine {
	t.market.offers = slices.DeleteFunc(t.market.offers, func(s sighting) bool { return t.now-s.at > offerLife })
	others := slices.DeleteFunc(append(t.below(), t.market.heard...), func(s sighting) bool { return t.isSelf(s.machine.Node) })
	// Drawing by chance from twice as many keeps leaders from agreeing on the lightest.
	drawn := t.pick(t.pick(others, 2*maxCandidates, lightness), maxCandidates, byChance)
	var machines []cluster.Machine
	for _, s := range newestOfEach(slices.Concat(t.market.offers, drawn)) {
		machines = append(machines, s.machine)
	}
	return machines
}

// below returns this machine and the lightest that report through it.
func (t *Tree) below() []sighting {
	pool := make([]sighting, 0, 1+lightPerReport*len(t.relay.down))
	pool = append(pool, sighting{machine: t.machine, at: t.now})
	for _, d := range t.relay.down {
		pool = append(pool, d.light...)
	}
	return pool
}

func (t *Tree) lightBelow() []Sighting { return t.aged(t.pick(t.below(), lightPerReport, lightness)) }

// lightFor draws a reply's sample: half from further up, half from beside. That
// thins out any one machine at every step down. So one more place is kept for a
// machine with no seat, which has no partners to notice it either.
func (t *Tree) lightFor() []Sighting {
	latest := t.market.heard[max(0, len(t.market.heard)-2*lightPerReply):]
	drawn := t.pick(slices.Clone(latest), lightPerReply/2, byChance)
	drawn = append(drawn, t.pick(t.below(), lightPerReply-len(drawn), byChance)...)
	seatless := slices.DeleteFunc(append(t.below(), latest...), func(s sighting) bool { return s.machine.Seats > 0 })
	if len(seatless) > 0 {
		drawn = append(t.pick(seatless, 1, byChance), drawn...)
	}
	return t.aged(drawn)
}

func (t *Tree) hearLight(light []Sighting) {
	t.market.heard = remember(t.market.heard, maxHeard, t.sightings(light)...)
}

func (t *Tree) onOffer(m cluster.Machine) {
	t.market.offers = remember(t.market.offers, maxOffers, sighting{machine: m, at: t.now})
}

func remember(list []sighting, limit int, more ...sighting) []sighting {
	for _, s := range more {
		if i := indexOf(list, s); i >= 0 {
			if list[i].at > s.at {
				continue
			}
			list = slices.Delete(list, i, i+1)
		}
		list = append(list, s)
	}
	return slices.Delete(list, 0, max(0, len(list)-limit))
}

func indexOf(list []sighting, s sighting) int {
	for i := range list {
		if list[i].machine.Node.Name == s.machine.Node.Name {
			return i
		}
	}
	return -1
}

// newestOfEach drops repeats in place, keeping the order of first appearance.
func newestOfEach(pool []sighting) []sighting {
	kept := pool[:0]
	for _, s := range pool {
		if i := indexOf(kept, s); i < 0 {
			kept = append(kept, s)
		} else if s.at > kept[i].at {
			kept[i] = s
		}
	}
	return kept
}

// pick takes up to n fresh sightings out of pool, which it reorders. It goes
// round the zones, and round the measures, breaking ties by chance.
func (t *Tree) pick(pool []sighting, n int, measures []measure) []sighting {
	// Long enough for a sighting to go up to the summit and down again.
	maxAge := time.Duration(2*int(t.totals().Relays)+downlinkBeats) * t.beat()
	pool = slices.DeleteFunc(pool, func(s sighting) bool { return t.now-s.at > maxAge || !s.machine.TakesMore() })
	t.rand.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	turn := t.rand.IntN(len(measures))
	var zones []string // served in this round
	var picked []sighting
	for len(picked) < n && len(pool) > 0 {
		best := -1
		for i := range pool {
			if m := &pool[i].machine; !slices.Contains(zones, m.Node.Zone) &&
				(best < 0 || measures[turn%len(measures)](m, &pool[best].machine) < 0) {
				best = i
			}
		}
		if best < 0 {
			zones = zones[:0]
			continue
		}
		zones = append(zones, pool[best].machine.Node.Zone)
		picked = remember(picked, n, pool[best])
		pool[best] = pool[len(pool)-1]
		pool = pool[:len(pool)-1]
		turn++
	}
	return picked
}

// aged and sightings convert to and from the wire, where clocks cannot be compared.
func (t *Tree) aged(list []sighting) []Sighting {
	out := make([]Sighting, len(list))
	for i, s := range list {
		out[i] = Sighting{Machine: s.machine, Age: t.now - s.at}
	}
	return out
}

func (t *Tree) sightings(list []Sighting) []sighting {
	list = firstN(list, lightPerReport)
	out := make([]sighting, len(list))
	for i, s := range list {
		out[i] = sighting{machine: s.Machine, at: t.now - max(s.Age, 0)}
	}
	return out
}

// shares returns this machine's fill, seats and load over the means, leaving
// out those whose mean is too small to tell anything.
func (t *Tree) shares() []float64 {
	var shares []float64
	meanFill, meanLoad, meanSeats := t.Mean()
	if meanFill > 0 {
		shares = append(shares, fill(&t.machine)/meanFill)
	}
	if meanSeats > 0 {
		shares = append(shares, float64(t.machine.Seats)/meanSeats)
	}
	if meanLoad > busyLoad {
		shares = append(shares, t.machine.Load/meanLoad)
	}
	return shares
}

// heaviest names the busiest or else largest range that this machine leads. The
// burden is blurred afresh each beat, so that joiners spread over heavy machines.
func (t *Tree) heaviest() []Heavy {
	var best *seat
	for _, s := range t.seats {
		if s.leading && (best == nil || cmp.Or(cmp.Compare(s.stats.Load, best.stats.Load), cmp.Compare(s.stats.Bytes, best.stats.Bytes)) > 0) {
			best = s
		}
	}
	if best == nil {
		return nil
	}
	burden := slices.Max(append(t.shares(), 0.01)) * (1 + t.rand.Float64()/4)
	return []Heavy{{Start: best.route.Span.Start, Burden: float32(burden)}}
}

func (t *Tree) tickOffer() {
	m := &t.market
	if t.now < m.nextOffer || t.audit.overview == nil || len(t.audit.overview.Heavy) == 0 {
		return
	}
	m.nextOffer = t.now + t.jitter(minOfferWait)
	if t.machine.Seats > m.seatsAtOffer && m.offerWait > 0 {
		m.offerWait, m.quietUntil = minOfferWait, 0
	}
	m.seatsAtOffer = t.machine.Seats
	_, _, meanSeats := t.Mean()
	joining := m.offerWait == 0 && len(t.seats) == 0
	// With fewer seats than machines, some must stay empty.
	light := meanSeats >= 1 && slices.Min(append(t.shares(), 1)) < muchLighter
	if t.now < m.quietUntil || !t.machine.TakesMore() || !joining && !light {
		return
	}
	m.offerWait = min(max(2*m.offerWait, minOfferWait), maxOfferWait)
	m.quietUntil = t.now + t.jitter(m.offerWait)
	heavy := t.audit.overview.Heavy
	if s := t.startSearch(heavy[t.rand.IntN(len(heavy))].Start); s != nil {
		s.offering = true
	}
}
