package follow

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// idleAfter is how long a copy is kept with no query.
	idleAfter = 30 * time.Second
	// After slideAfter, and up to as long again, a copy drops the points that nobody has asked for in that time.
	slideAfter = time.Minute
	// restFor is how long a feeder's queries go the plain way after its keepers have failed the copy.
	restFor = 500 * time.Millisecond
	// A copy may take 1/copyShare of the budget.
	copyShare = 4
)

// feeder is one that has a copy, or is getting one.
type feeder struct {
	name string
	// number is its name in the index.
	number uint32
	copy   *Copy
	// fill is set from when a new copy is wanted until it is there.
	fill *Fill
	// waiters is in order of arrival.
	waiters []*Waiter
	// vouched means that its ranges can say where else its meters have been.
	vouched bool
	// These mean that it is in the Shelf's lists of the same names.
	awaited, unsettled         bool
	usedAt, slideAt, restUntil time.Duration
	// asked is the earliest From since the copy was made, or last slid.
	asked int64
	bytes int64
	worth worth
}

// Fill is the order for a new copy.
type Fill struct {
	Feeder string
	From   int64
	round  Round
	bytes  int64
	// awaited counts the queries that have come to wait for it.
	awaited int
	// first means that the feeder had no copy, so that the queries for its meters cannot find it meanwhile.
	first bool
}

// Shelf has a client's copies, and the queries that wait for them. Any goroutine may call Join,
// Rejoin, Stray, Resumed, Read, Note, Served and Stats. The rest is for the one that makes the calls.
type Shelf struct {
	budget int64
	// wake tells that goroutine that there is work.
	wake func()
	// These are that goroutine's own.
	results   []outcome
	unsettled []*feeder
	woken     []*Waiter
	settledAt time.Duration

	answers atomic.Int64
	// unfilled counts the orders that have not ended, and unknown the first ones among them.
	unfilled, unknown atomic.Int64
	// widening is held while a table is made wide.
	widening sync.Mutex

	mu      sync.Mutex
	feeders map[string]*feeder
	// all and awaited keep an order, which a map does not.
	all, awaited []*feeder
	index        index
	strays       strays
	orders       []*Fill
	demand       demand
	round        Round
	crowd        crowd
	strain       strain
	jam          jam
	stats        Stats
}

// Stats counts what following has done.
type Stats struct {
	// Feeders and Bytes are what is kept now.
	Feeders int
	Bytes   int64
	// Answers counts the queries that a copy answered, and Fills the copies made.
	Answers, Fills int64
	// Detours counts the queries that waited for a copy in vain, and Lapses the copies that could not be kept current.
	Detours, Lapses int64
}

// NewShelf returns a shelf that keeps at most budget bytes. An eager one follows whatever it is asked for, which suits tests.
func NewShelf(budget int64, eager bool, wake func()) *Shelf {
	return &Shelf{
		budget: budget, wake: wake, feeders: map[string]*feeder{},
		demand: demand{eager: eager, credit: max(budget, leastCredit), followed: map[string]int{}},
		index:  index{meters: map[uint32]uint32{}, feeders: map[uint32]*feeder{}},
	}
}

// Stats returns the counts so far.
func (s *Shelf) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Feeders, s.stats.Answers = len(s.all), s.answers.Load()
	return s.stats
}

func (f *feeder) serves(from int64) bool { return f != nil && f.copy != nil && f.copy.From <= from }
func (f *feeder) awaits(from int64) bool { return f != nil && f.fill != nil && f.fill.From <= from }

// Note hears of a query that went the plain way and took so many bytes. For a meter's, it names the feeder that had the points.
func (s *Shelf) Note(now time.Duration, metersFeeder string, from, bytes int64) {
	if s.demand.earn((queryBytes + bytes) / plainShare); metersFeeder == "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.feeders[metersFeeder]; !f.serves(from) && !f.awaits(from) {
		s.miss(now, metersFeeder, from, true)
	}
}

// Served hears of a query that a copy answered.
func (s *Shelf) Served(points int64) {
	s.answers.Add(1)
	s.demand.earn(queryBytes/2 + points)
}

// miss orders a copy, or a wider one, if the feeder is asked for often enough.
func (s *Shelf) miss(now time.Duration, name string, from int64, byMeter bool) *feeder {
	f := s.feeders[name]
	if f == nil && !byMeter {
		from = earlier(from, firstMargin)
	}
	heat := s.demand.ask(now, name, from, byMeter, f != nil && now < f.usedAt+hot)
	switch {
	case heat == nil:
	case f == nil && s.hasRoom(now, heat.worth.value):
		f = &feeder{name: name, usedAt: now, asked: heat.from, worth: heat.worth}
		s.feeders[name], s.all = f, append(s.all, f)
		s.demand.follow(name, 1)
		s.order(f, heat.from)
	case f != nil && f.fill == nil && s.hasRoom(now, f.worth.now(now)):
		s.order(f, heat.from)
	case f != nil && f.fill != nil && f.fill.round == 0: // it has yet to begin
		f.fill.From = min(f.fill.From, earlier(heat.from, margin))
	}
	return f
}

// hasRoom lets a newcomer push out only copies that are worth well less.
func (s *Shelf) hasRoom(now time.Duration, worth float64) bool {
	over := s.stats.Bytes - (s.budget - s.budget/16)
	for i := 0; over > 0 && i < len(s.all); i++ {
		if f := s.all[i]; 2*f.worth.now(now) < worth {
			over -= f.bytes
		}
	}
	return over <= 0
}

func (s *Shelf) order(f *feeder, from int64) {
	f.fill = &Fill{Feeder: f.name, From: earlier(from, margin), first: f.copy == nil}
	s.demand.earn(-usualFillBytes)
	s.orders = append(s.orders, f.fill)
	s.countFill(f.fill, 1)
	s.wake()
}

func (s *Shelf) countFill(fill *Fill, by int64) {
	if s.unfilled.Add(by); fill.first {
		s.unknown.Add(by)
	}
}

// A first copy serves its meters' queries too, which no order counts, and has about half of a wider one's bytes.
const firstUrgency = 32

func (fill *Fill) urgency() int {
	if fill.first {
		return firstUrgency * (fill.awaited + 1)
	}
	return fill.awaited
}

// NextFill returns the order that most queries need, if there is any. Its scan must be sent afterwards, and so is a read check for all who wait now.
func (s *Shelf) NextFill() *Fill {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.orders) == 0 {
		return nil
	}
	fill := slices.MaxFunc(s.orders, func(a, b *Fill) int { return a.urgency() - b.urgency() })
	s.round++
	s.orders, fill.round = slices.DeleteFunc(s.orders, func(other *Fill) bool { return other == fill }), s.round
	return fill
}

// Grow makes room for a fill that has reached so many bytes, and reports whether it may go on.
func (s *Shelf) Grow(now time.Duration, fill *Fill, bytes int64) bool {
	if bytes == fill.bytes {
		return true
	}
	s.mu.Lock()
	defer s.unlock()
	if bytes > s.largest() {
		return false
	}
	s.stats.Bytes, fill.bytes = s.stats.Bytes+bytes-fill.bytes, bytes
	return s.trim(now)
}

func (s *Shelf) largest() int64 { return min(s.budget/copyShare, maxTableBytes) }

// trim drops the copies that are worth least, and reports whether that was enough.
func (s *Shelf) trim(now time.Duration) bool {
	for s.stats.Bytes > s.budget {
		var least *feeder
		for _, f := range s.all {
			if f.copy != nil && (least == nil || f.worth.now(now) < least.worth.now(now)) {
				least = f
			}
		}
		if least == nil {
			return false
		}
		s.replace(least, nil)
		s.settle(least)
	}
	return true
}

// Filled ends a fill that fetched so many bytes. It has failed if c is nil. Chance, in [0, 1), spreads the times at which copies slide.
func (s *Shelf) Filled(now time.Duration, fill *Fill, c *Copy, fetched int64, chance float64) {
	s.mu.Lock()
	defer s.unlock()
	f := s.feeders[fill.Feeder]
	f.fill, f.slideAt = nil, now+slideAfter+time.Duration(chance*float64(slideAfter))
	s.stats.Bytes -= fill.bytes
	s.countFill(fill, -1)
	s.demand.earn(usualFillBytes - 2*fetched)
	if c == nil {
		s.demand.shun(now+restFor, f.name)
	} else {
		for _, p := range c.Parts {
			p.Checked = fill.round
		}
		for _, w := range f.waiters {
			if w.lookUp != nil { // the meter may have been refiled between its look-up and this scan
				w.beginLookUp()
			} else if w.Meter != "" {
				w.after = s.round // a scan brings no record
			}
		}
		s.replace(f, c)
		s.releaseStrays(c.Table)
		s.stats.Fills++
		f.restUntil, f.asked = 0, noAsk
	}
	s.settle(f)
	if s.trim(now); len(f.waiters) > 0 {
		s.crowd.again()
	}
}

// Shun leaves alone for a while a feeder that has proved too large.
func (s *Shelf) Shun(now time.Duration, feeder string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.demand.shun(now+shunFor, feeder)
}

func (s *Shelf) replace(f *feeder, c *Copy) {
	s.index.replace(f, f.copy.table(), c.table())
	f.copy = c
	s.count(f)
}

func (c *Copy) table() *Table {
	if c == nil {
		return nil
	}
	return c.Table
}

// wanted returns the earliest time that the feeder's queries have lately asked for.
func (f *feeder) wanted() int64 {
	from := f.asked
	for _, w := range f.waiters {
		from = min(from, w.From)
	}
	return from
}

// slide has a copy begin where its queries lately have, and reports whether that is later.
func (f *feeder) slide(now time.Duration) (moved bool) {
	if from := f.wanted(); from != noAsk && earlier(from, margin) > f.copy.From {
		f.copy.From, moved = earlier(from, margin), true
	}
	f.asked, f.slideAt = noAsk, now+slideAfter
	return moved
}

// shed drops the points that a copy has slid past.
func (s *Shelf) shed(c *Copy) {
	next := c.since(c.From)
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.holder(c); f != nil && next != nil {
		s.index.replace(f, c.Table, next)
		c.Table = next
	}
}

func (s *Shelf) count(f *feeder) {
	s.stats.Bytes -= f.bytes
	if f.bytes = 0; f.copy != nil {
		f.bytes = f.copy.bytes.Load()
	}
	s.stats.Bytes += f.bytes
}

// holder returns nil if c is no longer kept.
func (s *Shelf) holder(c *Copy) *feeder {
	if f := s.feeders[c.Feeder]; f != nil && f.copy == c {
		return f
	}
	return nil
}

// Age drops the copies that are no longer asked for, and reports whether any is left.
func (s *Shelf) Age(now time.Duration) (some bool) {
	s.mu.Lock()
	defer s.unlock()
	s.ageStrays()
	for _, f := range slices.Clone(s.all) {
		if now > f.usedAt+idleAfter {
			s.replace(f, nil)
			s.settle(f)
		}
	}
	return len(s.all) > 0
}
