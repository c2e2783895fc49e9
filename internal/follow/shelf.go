package follow

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/whereabouts"
)

const (
	// idleAfter is how long a copy is kept with no query.
	idleAfter = 30 * time.Second
	// A copy in use is fetched again after renewAfter, and up to as long again, which drops its old points.
	renewAfter = time.Minute
	// restFor is how long a feeder's queries go the plain way after its keepers have failed the copy.
	restFor = 500 * time.Millisecond
	// A copy may take 1/copyShare of the budget.
	copyShare = 4
)

// Round numbers read checks in the order in which they were sent for.
type Round uint64

// Waiter is a query that waits for a copy to be checked.
type Waiter struct {
	// One of Feeder and Meter is set.
	Feeder, Meter string
	From          int64
	// Wake is called at most once, and must not block.
	Wake func()

	// after is the last round that was sent for before it came.
	after Round
	// span is a meter's keys.
	span keys.Span
	// lookUp is its entries in the directory, unless its range is expected to vouch for it. It is checked once they show one feeder.
	lookUp  *Part
	feeder  *feeder
	copy    *Copy
	decided atomic.Bool
}

// lacks reports whether the query needs a part, which has had no check since it came.
func (w *Waiter) lacks(p *Part) bool {
	return p.Checked <= w.after && (w.Meter == "" || p.Span.Overlaps(w.span))
}

// Span returns the keys that the copy is to answer for.
func (w *Waiter) Span() keys.Span { return cmp.Or(w.span, allPoints) }

var allPoints = keys.Space(keys.SpacePoints)

// Outcome returns the copy that may answer, or nil if the query must go the plain way.
func (w *Waiter) Outcome() (c *Copy, decided bool) {
	if !w.decided.Load() {
		return nil, false
	}
	return w.copy, true
}

// feeder is one that has a copy, or is getting one.
type feeder struct {
	name string
	copy *Copy
	// fill is set from when a new copy is wanted until it is there.
	fill *Fill
	// waiters is in order of arrival.
	waiters []*Waiter
	// vouched means that its ranges can say where else its meters have been.
	vouched bool
	// awaited means that it is in Shelf.awaited.
	awaited                    bool
	usedAt, renewAt, restUntil time.Duration
	// asked is the earliest From since the copy was made.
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
}

// Shelf has a client's copies, and the queries that wait for them. Any goroutine may call Join,
// Note, Served and Stats. The rest is for the one that makes the calls.
type Shelf struct {
	budget int64
	// wake tells that goroutine that there is work.
	wake func()

	mu      sync.Mutex
	feeders map[string]*feeder
	// all and awaited keep an order, which a map does not.
	all, awaited []*feeder
	meters       map[string]*feeder
	orders       []*Fill
	demand       demand
	round        Round
	crowd        crowd
	stats        Stats
}

// Stats counts what following has done.
type Stats struct {
	// Feeders and Bytes are what is kept now.
	Feeders int
	Bytes   int64
	// Answers counts the queries that a copy answered, and Fills the copies made.
	Answers, Fills int64
}

// NewShelf returns a shelf that keeps at most budget bytes. An eager one follows whatever it is asked for, which suits tests.
func NewShelf(budget int64, eager bool, wake func()) *Shelf {
	return &Shelf{budget: budget, wake: wake, feeders: map[string]*feeder{}, meters: map[string]*feeder{}, demand: demand{eager: eager}}
}

// Stats returns the counts so far.
func (s *Shelf) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Feeders = len(s.all)
	return s.stats
}

// Join reports whether a query that has just begun is to wait for a copy.
func (s *Shelf) Join(now time.Duration, w *Waiter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.meters[w.Meter]
	if w.Meter == "" {
		if f = s.feeders[w.Feeder]; !f.serves(w.From) && !f.awaits(w.From) {
			f = s.miss(now, w.Feeder, w.From, false)
		}
	}
	return s.join(now, w, f)
}

// Rejoin is Join for a query that has been turned away before, and so adds no heat.
func (s *Shelf) Rejoin(now time.Duration, w *Waiter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.Meter != "" {
		return s.join(now, w, s.meters[w.Meter])
	}
	return s.join(now, w, s.feeders[w.Feeder])
}

func (s *Shelf) join(now time.Duration, w *Waiter, f *feeder) bool {
	if !f.serves(w.From) && !f.awaits(w.From) || now < f.restUntil {
		return false
	}
	w.after, f.waiters, f.usedAt, f.asked = s.round, append(f.waiters, w), now, min(f.asked, w.From)
	if w.Meter != "" {
		if w.span, w.feeder = keys.Meter(f.name, w.Meter), f; !f.vouched {
			w.lookUp = &Part{Span: keys.Directory(w.Meter)}
		}
		f.worth.add(now, meterWorth)
	} else {
		f.worth.add(now, feederWorth)
	}
	if !f.awaited {
		f.awaited, s.awaited = true, append(s.awaited, f)
	}
	if s.crowd.join() {
		s.wake()
	}
	return true
}

func (f *feeder) serves(from int64) bool { return f != nil && f.copy != nil && f.copy.From <= from }
func (f *feeder) awaits(from int64) bool { return f != nil && f.fill != nil && f.fill.From <= from }

// Note hears of a query that went the plain way and took so many bytes. For a meter's, it names the feeder that had the points.
func (s *Shelf) Note(now time.Duration, metersFeeder string, from, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.demand.earn((queryBytes + bytes) / plainShare)
	if f := s.feeders[metersFeeder]; metersFeeder != "" && !f.serves(from) && !f.awaits(from) {
		s.miss(now, metersFeeder, from, true)
	}
}

// Served hears of a query that a copy answered.
func (s *Shelf) Served(points int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Answers++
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
		s.order(f, heat.from)
	case f != nil && f.fill == nil && s.hasRoom(now, f.worth.now(now)):
		s.order(f, heat.from)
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
	f.fill = &Fill{Feeder: f.name, From: earlier(from, margin)}
	s.demand.earn(-usualFillBytes)
	s.orders = append(s.orders, f.fill)
	s.wake()
}

// NextFill returns an order, if there is one. Its scan must be sent afterwards, and so is a read check for all who wait now.
func (s *Shelf) NextFill() *Fill {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.orders) == 0 {
		return nil
	}
	fill := s.orders[0]
	s.round++
	s.orders, fill.round = s.orders[1:], s.round
	return fill
}

// Grow makes room for a fill that has reached so many bytes, and reports whether it may go on.
func (s *Shelf) Grow(now time.Duration, fill *Fill, bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes > s.budget/copyShare {
		return false
	}
	s.stats.Bytes, fill.bytes = s.stats.Bytes+bytes-fill.bytes, bytes
	return s.trim(now)
}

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

// Filled ends a fill that fetched so many bytes. It has failed if c is nil. Chance, in [0, 1), spreads renewals.
func (s *Shelf) Filled(now time.Duration, fill *Fill, c *Copy, fetched int64, chance float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.feeders[fill.Feeder]
	f.fill, f.renewAt = nil, now+renewAfter+time.Duration(chance*float64(renewAfter))
	s.stats.Bytes -= fill.bytes
	s.demand.earn(usualFillBytes - 2*fetched)
	if c == nil {
		s.demand.shun(now+restFor, f.name)
	} else {
		for _, p := range c.Parts {
			p.Checked = fill.round
		}
		for _, w := range f.waiters {
			if w.Meter != "" && w.lookUp == nil {
				w.after = s.round // a scan brings no record
			}
		}
		s.replace(f, c)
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
	if f.copy != nil {
		for i := range f.copy.series {
			if meter := f.copy.series[i].meter; s.meters[meter] == f {
				delete(s.meters, meter)
			}
		}
	}
	if f.copy = c; c != nil {
		for i := range c.series {
			s.meters[c.series[i].meter] = f
		}
	}
	s.count(f)
}

func (s *Shelf) count(f *feeder) {
	s.stats.Bytes -= f.bytes
	if f.bytes = 0; f.copy != nil {
		f.bytes = f.copy.bytes
	}
	s.stats.Bytes += f.bytes
}

// settle decides for the waiters that have had their check, or that no copy will serve.
func (s *Shelf) settle(f *feeder) {
	f.waiters = slices.DeleteFunc(f.waiters, func(w *Waiter) bool {
		switch {
		case w.decided.Load():
		case f.serves(w.From) && !slices.ContainsFunc(f.copy.Parts, w.lacks):
			if w.Meter == "" || w.lookUp != nil && w.lookUp.Checked > 0 || f.copy.hasAllOf(w.Meter, w.span) {
				s.decide(w, f.copy)
			} else if w.lookUp == nil {
				s.decide(w, nil)
			}
		case !f.serves(w.From) && !f.awaits(w.From):
			s.decide(w, nil)
		}
		return w.decided.Load()
	})
	if f.copy == nil && f.fill == nil {
		delete(s.feeders, f.name)
		s.all = slices.DeleteFunc(s.all, func(other *feeder) bool { return other == f })
	}
}

func (s *Shelf) decide(w *Waiter, c *Copy) {
	w.copy = c
	w.decided.Store(true)
	s.crowd.leave()
	w.Wake()
}

// holder returns nil if c is no longer kept.
func (s *Shelf) holder(c *Copy) *feeder {
	if f := s.feeders[c.Feeder]; f != nil && f.copy == c {
		return f
	}
	return nil
}

// Need is a part of a copy that some queries wait for or, with no Copy, one query's entries in the directory.
type Need struct {
	Copy *Copy
	Part *Part
	// Record is the part's when it was asked for.
	Record *whereabouts.Record
	waiter *Waiter
}

// NextRound appends the parts that need a call which is not yet out. Calls sent afterwards belong to the round.
// Unless it is a wave, it leaves out those that have had no trouble.
func (s *Shelf) NextRound(needs []Need, wave bool) ([]Need, Round) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaited = slices.DeleteFunc(s.awaited, func(f *feeder) bool {
		if f.copy != nil {
			for _, p := range f.copy.Parts {
				unasked := func(w *Waiter) bool { return f.serves(w.From) && w.lacks(p) && p.Asked <= w.after }
				if (wave || len(p.Tried) > 0) && slices.ContainsFunc(f.waiters, unasked) {
					needs = append(needs, Need{Copy: f.copy, Part: p, Record: p.Record})
				}
			}
		}
		for _, w := range f.waiters {
			if p := w.lookUp; p != nil && p.Checked == 0 && p.Asked == 0 && (wave || len(p.Tried) > 0) {
				needs = append(needs, Need{Part: p, waiter: w})
			}
		}
		f.awaited = len(f.waiters) > 0
		return !f.awaited
	})
	if s.round++; wave {
		s.crowd.depart()
	}
	return needs, s.round
}

// Crowd reports whether any query waits for the next wave, and whether all that are expected do.
func (s *Shelf) Crowd() (some, all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.crowd.joined > 0, s.crowd.complete()
}

// Recall asks for another wave, for queries that the last one could not ask for.
func (s *Shelf) Recall() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.crowd.again()
}

// Checked brings a part up to date by a round's result, whose batch is valid.
func (s *Shelf) Checked(now time.Duration, need Need, round Round, result *protocol.FollowResult) {
	c, p := need.Copy, need.Part
	var meters []string
	// Replies may pass each other, and an older one would undo a correction.
	if result.Index > p.At.Index && len(result.Points) > 0 {
		meters = c.apply(result.Points)
	}
	if result.Index >= p.At.Index {
		if p.At.Index, p.Record = result.Index, nil; result.Vouches {
			p.Record = cmp.Or(result.Record, need.Record)
		}
	}
	p.Checked = max(p.Checked, round)
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.holder(c)
	if f == nil {
		return
	}
	for _, meter := range meters {
		s.meters[meter] = f
	}
	if result.Record != nil {
		s.unlist(f, result.Record)
	}
	f.vouched = p.Record != nil && !p.Record.Proven.Empty()
	s.settle(f)
	if s.count(f); f.fill == nil && (now >= f.renewAt || c.bytes > 2*c.filledBytes) && f.asked != noAsk && s.demand.affords() {
		s.order(f, f.asked)
	}
	s.trim(now)
}

// LookedUp ends a look-up that found the given entries, or none if it failed.
func (s *Shelf) LookedUp(need Need, round Round, entries []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w, p := need.waiter, need.Part
	if p.Span = (keys.Span{}); w.decided.Load() {
		return
	}
	if len(entries) == 1 && entries[0] == string(keys.AppendDirectoryEntry(nil, w.span.Start.Series)) {
		p.Checked = round
	} else if s.decide(w, nil); len(entries) > 1 {
		delete(s.meters, w.Meter)
	}
	s.settle(w.feeder)
}

// unlist spares the meters that have moved a wait for a copy that cannot answer them.
func (s *Shelf) unlist(f *feeder, record *whereabouts.Record) {
	for _, row := range record.Rows {
		if series, err := keys.ParseSeries(row); err == nil && s.meters[series.Meter] == f {
			delete(s.meters, series.Meter)
		}
	}
}

// Stale drops a copy that its keeper cannot bring up to date. Its waiters get a new one.
func (s *Shelf) Stale(c *Copy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.holder(c)
	if f == nil {
		return
	}
	if s.replace(f, nil); f.fill == nil && len(f.waiters) > 0 && s.demand.affords() {
		from := f.asked
		for _, w := range f.waiters {
			from = min(from, w.From)
		}
		s.order(f, from)
	}
	s.settle(f)
}

// Rest sends a copy's queries the plain way for a while, since that can search, retry and explain.
func (s *Shelf) Rest(now time.Duration, c *Copy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.holder(c); f != nil {
		for _, w := range f.waiters {
			s.decide(w, nil)
		}
		f.waiters, f.restUntil = nil, now+restFor
	}
}

// Age drops the copies that are no longer asked for, and reports whether any is left.
func (s *Shelf) Age(now time.Duration) (some bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range slices.Clone(s.all) {
		if now > f.usedAt+idleAfter {
			s.replace(f, nil)
			s.settle(f)
		}
	}
	return len(s.all) > 0
}
