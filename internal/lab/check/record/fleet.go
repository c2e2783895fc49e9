package record

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/lab/check/history"
)

const (
	firstMeters    = 400
	billedFeeders  = 24
	feedersOfMeter = 4
	billedHours    = 96
	billedSteps    = int(billedHours * time.Hour / history.BillingStep)
	billedFrom     = origin - int64(billedHours*time.Hour)
	// noValue is what some inverters send in place of a reading.
	noValue      = 429496729.5
	noValueEvery = 37
)

// fleet is the meters of a billing run, and draws what happens to them.
type fleet struct {
	// changes counts those that are under way.
	changes atomic.Int32

	mu  sync.Mutex
	rng *rand.Rand
	// idle are the meters that have no call under way.
	idle   []*billedMeter
	meters int
}

// billedMeter belongs to one goroutine at a time.
type billedMeter struct {
	number int
	rng    *rand.Rand
	// feeder is the one that it reports under now.
	feeder string
	// readings has every step's, and those from first to next have been sent.
	readings    []billedReading
	first, next int
	// An exchange may be declared just before the reading at exchangeAt.
	exchangeAt int
	declared   bool
}

type billedReading struct {
	register, load float64
	// feeder is the last that it was sent under.
	feeder string
}

func newFleet(seed uint64) *fleet { return &fleet{rng: rand.New(rand.NewPCG(seed, 3))} }

func billedTime(step int) int64 { return billedFrom + int64(step)*int64(history.BillingStep) }

// newMeter returns one that has sent nothing. A third begin with no feeder.
func (f *fleet) newMeter() *billedMeter {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.meters++
	m := &billedMeter{number: f.meters, rng: rand.New(rand.NewPCG(f.rng.Uint64(), 0)), first: f.rng.IntN(20)}
	if m.next = m.first; m.rng.IntN(3) > 0 {
		m.switchFeeder()
	}
	// The readings beside an exchange are valid. Only some registers fall there, so that a lost exchange mostly leaves no mark.
	missedAt := m.rng.IntN(noValueEvery)
	m.exchangeAt = missedAt + noValueEvery*(1+m.rng.IntN(2)) + 5 + m.rng.IntN(noValueEvery-10)
	register, falls := 1000+40000*m.rng.Float64(), m.rng.IntN(8) == 0
	for i := range billedSteps {
		if i == m.exchangeAt && falls {
			register = 0
		}
		register += 1 + m.rng.Float64()
		reading := billedReading{register: register, load: 1 + m.rng.Float64()}
		if i%noValueEvery == missedAt {
			reading = billedReading{register: noValue, load: noValue}
		}
		m.readings = append(m.readings, reading)
	}
	return m
}

// take returns some idle meters, which the caller must give back.
func (f *fleet) take(most int) (taken []*billedMeter) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(taken) < most && len(f.idle) > 0 {
		i := f.rng.IntN(len(f.idle))
		taken, f.idle = append(taken, f.idle[i]), slices.Delete(f.idle, i, i+1)
	}
	return taken
}

func (f *fleet) giveBack(meters ...*billedMeter) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.idle = append(f.idle, meters...)
}

func (m *billedMeter) name() string { return strconv.Itoa(m.number) }

// byHTTP meters are never corrected or deleted, since a request that got no answer may arrive at any later time.
func (m *billedMeter) byHTTP() bool { return m.number%4 == 0 }

func (m *billedMeter) switchFeeder() {
	for old := m.feeder; m.feeder == old; {
		m.feeder = strconv.Itoa(1 + (m.number/4+m.rng.IntN(feedersOfMeter)*billedFeeders/feedersOfMeter)%billedFeeders)
	}
}

// send gives its last readings again, perhaps corrected, and then some new ones.
func (m *billedMeter) send(again, fresh int, corrected bool) []history.Run {
	register := history.Run{Series: history.Series{Feeder: m.feeder, Meter: m.name(), Channel: history.Register}}
	load := history.Run{Series: history.Series{Feeder: m.feeder, Meter: m.name(), Channel: history.Load}}
	from := max(m.first, m.next-max(again, 1-min(fresh, billedSteps-m.next)))
	m.next = min(m.next+fresh, billedSteps)
	for i := from; i < m.next; i++ {
		var correction float64
		if corrected {
			correction = m.rng.Float64() / 4 // The register still rises.
		}
		m.readings[i].feeder = m.feeder
		register.Times = append(register.Times, billedTime(i))
		register.Values, load.Values = append(register.Values, m.readings[i].register+correction), append(load.Values, m.readings[i].load+correction)
	}
	load.Times = register.Times
	return []history.Run{register, load}
}

func (m *billedMeter) sendHistory() []history.Run {
	return m.send(0, billedSteps/2+m.rng.IntN(50), false)
}

// nextExchange declares, corrects or withdraws its exchange.
func (m *billedMeter) nextExchange() history.Exchange {
	before, after := m.readings[m.exchangeAt-1], m.readings[m.exchangeAt]
	e := history.Exchange{
		Series: history.Series{Feeder: after.feeder, Meter: m.name(), Channel: history.Register},
		Time:   billedTime(m.exchangeAt) - int64(history.BillingStep/2),
		Final:  before.register + 0.4 + m.rng.Float64()/2, Initial: after.register - 0.4 - m.rng.Float64()/2,
		Withdraw: m.declared && m.rng.IntN(3) == 0,
	}
	m.declared = !e.Withdraw
	return e
}

func (f *fleet) someMeters() (names []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for range 1 + f.rng.IntN(6) {
		if name := strconv.Itoa(1 + f.rng.IntN(f.meters)); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// draw returns an hourly increase, mostly of all that there is, and a number below n.
func (f *fleet) draw(n int) (history.Query, int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	q := history.Query{Channel: history.Register, Increase: true, Every: time.Hour, From: billedFrom, To: origin}
	if f.rng.IntN(3) == 0 {
		q.From += f.rng.Int64N(billedHours/2) * int64(time.Hour)
		q.To = q.From + (1+f.rng.Int64N(billedHours/2))*int64(time.Hour)
	}
	if f.rng.IntN(5) == 0 {
		q.Every *= 24
	}
	return q, f.rng.IntN(n)
}

func asReadings(q history.Query) history.Query {
	q.Increase, q.Every = false, 0
	return q
}

func asLoad(q history.Query) history.Query {
	q.Channel, q.Increase, q.Total = history.Load, false, true
	return q
}

func (f *fleet) metersQuery(meters []string) history.Query {
	q, kind := f.draw(8)
	switch q.Meters = meters; kind {
	case 0:
		return asReadings(q)
	case 1:
		return asLoad(q)
	}
	q.Total = kind == 2
	return q
}

func (f *fleet) feederQuery() history.Query {
	q, n := f.draw(4 * billedFeeders)
	q.FirstFeeder = strconv.Itoa(1 + n/4)
	if q.LastFeeder, q.Total = q.FirstFeeder, n%4 == 1; n%4 == 0 {
		return asReadings(q)
	}
	return q
}

// wholeQuery asks about every meter. Its increase by meter has tens of thousands of rows.
func (f *fleet) wholeQuery() history.Query {
	q, kind := f.draw(6)
	switch q.All = true; kind {
	case 0:
		return asReadings(q)
	case 1:
		return asLoad(q)
	}
	q.Total, q.ByFeeder = kind == 2, kind == 3
	return q
}

// audit is queries for every reading and every bill, by feeder and by meter.
func (f *fleet) audit() []history.Query {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := history.Query{All: true, Channel: history.Register, Increase: true, Every: time.Hour, From: billedFrom, To: origin}
	queries := []history.Query{all, asLoad(all), {All: true, From: math.MinInt64, To: math.MaxInt64}}
	for i := range f.meters {
		q := all
		q.All, q.Meters = false, []string{strconv.Itoa(1 + i)}
		queries = append(queries, q)
	}
	return queries
}
