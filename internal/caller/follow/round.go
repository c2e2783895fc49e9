package follow

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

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
		f.waiters = slices.DeleteFunc(f.waiters, s.dismiss)
		if f.copy != nil {
			for _, p := range f.copy.Parts {
				unasked := func(w *Waiter) bool { return p.Asked <= w.after && f.serves(w.From) && w.lacks(p) }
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

// Checked brings a part up to date by a round's result, whose batch is valid. Settle must follow.
func (s *Shelf) Checked(now time.Duration, need Need, round Round, result *protocol.FollowResult) {
	c, p := need.Copy, need.Part
	var meters []string
	// Replies may pass each other, and an older one would undo a correction.
	if result.Index > p.At.Index && len(result.Points) > 0 {
		meters = c.enqueue(result.Points)
	}
	if c.failed.Load() || c.bytes.Load() > 2*s.largest() {
		s.Shun(now, c.Feeder)
		s.drop(c, false)
		return
	}
	if result.Index >= p.At.Index {
		if p.At.Index, p.Record = result.Index, nil; result.Vouches {
			p.Record = cmp.Or(result.Record, need.Record)
		}
	}
	p.Checked = max(p.Checked, round)
	s.results = append(s.results, outcome{need: need, meters: meters, record: result.Record})
}

// LookedUp ends a look-up that found the given entries, or none if it failed. Settle must follow.
func (s *Shelf) LookedUp(need Need, round Round, entries []string) {
	var room [64]byte
	w, p := need.waiter, need.Part
	p.Span = keys.Span{}
	if len(entries) == 1 && entries[0] == string(keys.AppendDirectoryEntry(room[:0], w.span.Start.Series)) {
		p.Checked = round
	}
	s.results = append(s.results, outcome{need: need, moved: p.Checked == 0 && len(entries) > 1})
}

// outcome is what is left to do for a need that has been met.
type outcome struct {
	need Need
	// A check may bring new meters and a record, and a look-up may show that its meter has moved.
	meters []string
	record *whereabouts.Record
	moved  bool
}

// Settle lets go the queries that the latest checks and look-ups were for. A reply has hundreds of those, and every query
// takes the lock too. So if it were taken for each, a busy client's waves would fall ever further behind its queries.
func (s *Shelf) Settle(now time.Duration) {
	if s.settledAt = now; len(s.results) == 0 {
		return
	}
	var slid []*Copy
	s.mu.Lock()
	for _, o := range s.results {
		f := s.take(o)
		if f != nil && o.need.Copy != nil && now >= f.slideAt && f.slide(now) {
			slid = append(slid, f.copy)
		}
		if f != nil && !f.unsettled {
			f.unsettled, s.unsettled = true, append(s.unsettled, f)
		}
	}
	for _, f := range s.unsettled {
		f.unsettled = false
		s.settle(f)
		s.count(f)
	}
	s.trim(now)
	s.unlock()
	clear(s.results)
	clear(s.unsettled)
	s.results, s.unsettled = s.results[:0], s.unsettled[:0]
	for _, c := range slid {
		s.shed(c)
	}
	s.narrow(now)
}

// take returns the feeder whose waiters an outcome may let go, if any.
func (s *Shelf) take(o outcome) *feeder {
	p := o.need.Part
	if w := o.need.waiter; w != nil {
		if o.moved {
			s.index.remove(w.Meter, w.feeder)
		}
		if p.Checked == 0 {
			s.decide(w, nil)
		}
		return w.feeder
	}
	f := s.holder(o.need.Copy)
	if f == nil {
		return nil
	}
	for _, meter := range o.meters {
		s.index.add(meter, f)
	}
	if o.record != nil {
		s.unlist(f, o.record)
	}
	f.vouched = p.Record != nil && !p.Record.Proven.Empty()
	return f
}

// unlist spares the meters that have moved a wait for a copy that cannot answer them.
func (s *Shelf) unlist(f *feeder, record *whereabouts.Record) {
	for _, row := range record.Rows {
		if series, err := keys.ParseSeries(row); err == nil {
			s.index.remove(series.Meter, f)
		}
	}
}

// Stale drops a copy that its keeper cannot bring up to date. Its waiters get a new one.
func (s *Shelf) Stale(c *Copy) { s.drop(c, true) }

func (s *Shelf) drop(c *Copy, again bool) {
	s.mu.Lock()
	defer s.unlock()
	f := s.holder(c)
	if f == nil {
		return
	}
	s.stats.Lapses++
	if s.replace(f, nil); again && f.fill == nil && len(f.waiters) > 0 && s.demand.affords() {
		s.order(f, f.wanted())
	}
	s.settle(f)
}

// crowd tells whether holding back a wave would gather more queries. Callers who wait for each answer
// before they ask again cannot be more than have lately waited at once, so for them nothing is held back.
type crowd struct {
	// joined have come since the last wave, and waiting includes those of earlier ones.
	joined, waiting int
	// expected is how many waited when the last wave had its first answer. Until then it is departing.
	expected  int
	departing bool
}

// join reports whether the caller is the first for its wave, or the last expected.
func (c *crowd) join() bool {
	c.joined, c.waiting = c.joined+1, c.waiting+1
	if c.departing {
		c.expected++
	}
	return c.joined == 1 || c.joined == c.expected && !c.departing
}

func (c *crowd) leave() { c.waiting, c.departing = c.waiting-1, false }

// again asks for a wave on behalf of queries that came too late for a fill.
func (c *crowd) again() { c.joined = max(c.joined, 1) }

func (c *crowd) complete() bool { return c.joined >= c.expected }

func (c *crowd) depart() { c.expected, c.joined, c.departing = c.waiting, 0, true }
