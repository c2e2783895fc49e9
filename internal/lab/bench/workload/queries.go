package workload

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"time"

	"meterline/internal/points/meters"
)

// Query asks for every channel of a feeder, or of a meter by its number alone.
type Query struct {
	ByFeeder bool
	// Index is the feeder or meter as the fleet counts it, and ID as the store knows it.
	Index    int
	ID       uint32
	From, To meters.Slot
	// More is how many of the next feeders it has too.
	More int
	// Slide, unless zero, makes the window that is sent move with the clock, as that of a real
	// "last five minutes" does. It is then one slot longer, and ends Slide after To.
	Slide time.Duration
}

func (q Query) String() string {
	subject := "meter"
	if q.ByFeeder {
		subject = "feeder"
	}
	stamp := func(s meters.Slot) string { return time.Unix(0, s.Start()).UTC().Format(time.RFC3339) }
	return fmt.Sprintf("%s %d from %s to %s", subject, q.ID, stamp(q.From), stamp(q.To))
}

// FeederQuery asks for a feeder's points in the slots from <= s < to.
func FeederQuery(feeder int, from, to meters.Slot) Query {
	return Query{ByFeeder: true, Index: feeder, ID: FeederID(feeder), From: from, To: to}
}

// MeterQueries asks about up to count meters, spread evenly over the fleet.
func (d *Dataset) MeterQueries(count int, from, to meters.Slot) (queries []Query) {
	sample := spread(count, d.Meters)
	for i := range sample.count {
		if m := d.Fleet.Meter(sample.at(i)); d.Owns(m.Home) {
			queries = append(queries, Query{Index: sample.at(i), ID: m.Number, From: from, To: to})
		}
	}
	return queries
}

// PastHourQueries lists every query for a whole past hour that this shard may draw.
func (d *Dataset) PastHourQueries() []Query {
	var queries []Query
	for i := range d.past.count {
		for hour := 0; hour < d.PastHours && d.Asks(d.past.at(i)); hour++ {
			queries = append(queries, d.pastHour(d.past.at(i), hour))
		}
	}
	return queries
}

func (d *Dataset) pastHour(feeder, hour int) Query {
	from := d.pastStart() + meters.Slot(hour)*meters.SlotsPerHour
	return FeederQuery(feeder, from, from+meters.SlotsPerHour)
}

// population is the feeders or meters that a kind of query picks from.
type population struct {
	popularity
	at   func(int) int
	name string
	// deck takes the place of popularity and at, on an aged store.
	deck *deck
}

// population picks the widest set whose history fills the kind's window, so
// that no query is made cheap by data that was never loaded.
func (d *Dataset) population(kind *Kind) (population, error) {
	if d.NoFeeder && kind.ByFeeder {
		return population{}, fmt.Errorf("%s queries need readings with feeders", kind.Name)
	}
	if d.Aged && !kind.Stricken {
		return d.agedPopulation(kind)
	}
	offset := func(first int) func(int) int { return func(i int) int { return first + i } }
	var size int
	var p population
	switch wholeFleet := kind.Window != 0 && kind.Window <= slots(d.FleetHistory); {
	case kind.Stricken && kind.ByFeeder:
		size, p.at, p.name = d.strickenEnd-d.strickenFirst, offset(d.strickenFirst), "stricken feeders"
	case kind.Stricken:
		first, _ := d.Fleet.Members(d.strickenFirst)
		_, end := d.Fleet.Members(d.strickenEnd - 1)
		size, p.at, p.name = end-first, offset(first), "meters of the stricken feeders"
	case wholeFleet && kind.ByFeeder:
		size, p.at, p.name = d.Fleet.Feeders(), offset(0), "feeders of the fleet"
	case wholeFleet:
		size, p.at, p.name = d.Meters, offset(0), "meters of the fleet"
	case kind.ByFeeder:
		size, p.at, p.name = d.past.count, d.past.at, "feeders with past hours"
	case kind.Window <= meters.Slot(d.PastHours)*meters.SlotsPerHour && d.past.count > 0:
		size, p.at = d.metersOfPastFeeders()
		p.name = "meters of the feeders with past hours"
	default:
		size, p.at, p.name = d.long.count, d.long.at, fmt.Sprintf("meters with %d days", d.LongDays)
	}
	if size == 0 {
		return p, fmt.Errorf("%s queries need some %s", kind.Name, p.name)
	}
	p.popularity, p.name = newPopularity(size), fmt.Sprintf("%d %s", size, p.name)
	return p, nil
}

func (d *Dataset) metersOfPastFeeders() (size int, at func(int) int) {
	before := []int{0}
	for i := range d.past.count {
		first, end := d.Fleet.Members(d.past.at(i))
		before = append(before, before[i]+end-first)
	}
	return before[d.past.count], func(n int) int {
		i := sort.SearchInts(before, n+1) - 1
		first, _ := d.Fleet.Members(d.past.at(i))
		return first + n - before[i]
	}
}

// Picker draws queries. It is safe for concurrent use.
type Picker struct {
	dataset     *Dataset
	populations map[*Kind]*population
}

// NewPicker fails if the dataset lacks the history that the mix needs.
func NewPicker(d *Dataset, mix Mix) (*Picker, error) {
	p := &Picker{dataset: d, populations: map[*Kind]*population{}}
	for _, kind := range mix.Kinds() {
		population, err := d.population(kind)
		if err != nil {
			return nil, err
		}
		p.populations[kind] = &population
	}
	return p, nil
}

// Population describes what a kind of query picks from.
func (p *Picker) Population(kind *Kind) string { return p.populations[kind].name }

// Pick draws a query for a time in the run; windows end with the slot newest.
// Unless it has the whole fleet, every shard draws the same stream and sends only what
// it owns, because only the writer of a reading knows whether it had been acknowledged.
func (p *Picker) Pick(r *rand.Rand, shares []Share, at time.Duration, newest meters.Slot) (kind *Kind, q Query, owned bool) {
	percentile := r.IntN(100)
	for _, share := range shares {
		if kind, percentile = share.Kind, percentile-share.Percent; percentile < 0 {
			break
		}
	}
	d, population := p.dataset, p.populations[kind]
	var index int
	if population.deck != nil {
		index = population.deck.deal()
	} else {
		index = population.at(population.draw(r, at))
	}
	from, to := newest+1-kind.Window, newest+1
	switch {
	case kind.Window == 0 && d.Aged:
		return kind, d.agedHour(index), true
	case kind.Window == 0:
		return kind, d.pastHour(index, r.IntN(d.PastHours)), d.Asks(index)
	case kind.How != Raw:
		return kind, FeederQuery(index, from-from%slots(kind.How.Bucket()), to), d.Asks(index)
	case kind.ByFeeder:
		if q = FeederQuery(index, from, to); kind.Stricken {
			q.Slide = at%meters.Interval + 1
		}
		if kind.District {
			q = d.district(q)
		}
		return kind, q, d.Asks(index)
	}
	m := d.Fleet.Meter(index)
	return kind, Query{Index: index, ID: m.Number, From: from, To: to}, d.Asks(m.Home)
}
