package query

import (
	"cmp"
	"errors"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/caller/pin"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

const (
	// DefaultHeldBytes are part of any query's memory.
	DefaultHeldBytes = 1 << 20
	// A piece takes about pieceBytes beside its names, and a point, row or load up to rowBytes.
	pieceBytes, rowBytes = 200, 64
	// maxReads bounds the reads of one answer that has no pins.
	maxReads = 4
)

// source reads a plan's source. A read that may be found suspect is held back until it has been checked.
// If it is suspect, or is too long for that, it is made again from pins.
type source struct {
	run     *run
	request read.Request
	// search, if set, completes the request before each read.
	search func(*read.Request) error
	// steps, if set, reads it in place of next.
	steps *steps
	// rows is the read that is under way, if any, and the last of so many.
	rows  *Reader
	reads int
	// stopped is the Stopped of a driver.
	stopped func() error
	// streaming says that nothing more is held back.
	streaming bool
	premises
	// doubted are the keys of a partial answer for which the check cannot vouch.
	doubted []scan.Gap
	// near is plan.Select.Near, and enough that of enoughOf.
	near   []string
	enough int
	// namesShared is plan.Plan.NamesShared.
	namesShared bool
	// fleet, if set, makes a total, of which rows is then only the last read.
	fleet *fleet
	// undeclared says that it goes by declarations that are Unsure, and has yet to try for better ones.
	undeclared bool
	// untrusted says that no later read is to rely on the directory.
	untrusted bool
	// pinned is what the run's pins are known to have. pinsAll says that a read has come to keys outside them, so the next are of all.
	pinned  footprint
	pinsAll bool
	// mayYield says that the read may end with read.ErrManyMeters, and manyMeters that one has.
	mayYield, manyMeters bool
	// charged is the memory that it has taken beyond DefaultHeldBytes, and listsCharged that for the list that it relies on and the one that confirms it.
	charged      int
	listsCharged [2]int
	// ready is what is held back. It follows current, which is nil while the read's own run is current.
	ready   []piece
	current *piece
	gaps    []scan.Gap
	// ahead is the Ahead of the reads that have ended.
	ahead bool
	err   error
}

// piece is consecutive points, rows or loads of one series.
type piece struct {
	columns  read.Columns
	digested read.Digested
}

// prepare asks the cluster what the request depends on. It fails only if the present is not known.
func (s *source) prepare(p *plan.Plan, facts *declared.Facts) (err error) {
	r, request := s.run, &s.request
	switch {
	case p.Source == plan.Latest && p.Select.UntilNow:
		// Too late a bound lets in a reading that is dated ahead, but too early a one hides true readings.
		_, request.To, err = r.host.Present(r.ctx)
		request.To = max(request.To, r.host.TimeOfDay())
		request.AheadOf = request.To
	case p.Source == plan.Loads || p.Source == plan.Increases:
		if facts == nil {
			facts = new(declared.Facts)
			*facts, r.shared = r.host.Declarations(r.ctx)
		}
		r.facts, s.undeclared = *facts, facts.Unsure
		request.Digest.Declare(*facts, request.Channels)
		if r.whole == nil {
			r.outages = scan.Outages{}
		}
		if s.search = r.findOutages; p.Source == plan.Loads {
			s.search = r.searchLoads
			err = r.setPresent(request)
		}
		format.Put(&request.Digest.Coverage, true)
		// The calls above have told the client the cluster's version. Before 7, figures go by the earlier program's rules, whichever keeper makes them.
		if p.Source == plan.Loads {
			_ = request.Digest.Lapses.Set(r.host.Router(), true)
		} else {
			_ = request.Digest.Falls.Set(r.host.Router(), true)
		}
		r.total = request.Digest
	}
	return err
}

// lackAll ends a query that cannot begin a read. One that may be partial lacks everything.
func (s *source) lackAll(err error) {
	if !s.request.Partial || !errors.Is(err, route.ErrUnavailable) {
		s.err = err
		return
	}
	s.gaps = s.allAsGaps(err)
}

func (s *source) allAsGaps(cause error) (gaps []scan.Gap) {
	spans := s.request.Spans
	if len(spans) == 0 {
		spans = []keys.Span{keys.Space(keys.SpacePoints)}
	}
	for _, span := range spans {
		gaps = append(gaps, scan.Gap{Span: span, Reason: cause.Error()})
	}
	return gaps
}

// begin starts the first read.
func (s *source) begin() {
	if s.read(); s.rows == nil {
		s.stopped = s.run.ctx.Err
		return
	}
	if s.streaming = !s.mayBeSuspect() && !s.mayYield; !s.streaming || s.steps != nil {
		s.stopped = s.rows.driver.Stopped
	}
}

func (s *source) read() {
	s.reads, s.premises, s.fleet, s.doubted = s.reads+1, premises{}, nil, nil
	if request, err := s.nextRequest(); err == nil {
		if s.rows = s.run.read(request); readsInOrder(&request) && !s.run.lent {
			s.rows.passes = s.run.pins
		}
	} else if s.mayReadAgain(err) {
		s.read()
	}
}

// nextRequest does all that comes before a read.
func (s *source) nextRequest() (request read.Request, err error) {
	if s.reads == 1 && s.looksLong() {
		return request, errSuspect
	}
	// Meters that keep moving cannot upset the last read.
	if request = s.request; s.run.pins != nil && s.pinned.near != nil {
		request.Spans = *s.pinned.near
	} else if len(s.near) > 0 && s.reads < maxReads-1 {
		if spans, known := s.run.feedersOf(s.near, request.Spans); known {
			request.Spans, s.narrowed = spans, &spans
		}
	}
	if err = s.cutToEnough(&request); err != nil {
		return request, err
	}
	if err = s.noteFiling(&request); err == nil && s.search != nil {
		err = s.complete(&request)
	}
	if err == nil && s.namesShared {
		s.rely(&request)
	}
	if err == nil && s.steps != nil {
		s.steps.begin(&request)
	}
	if err == nil && len(request.Meters) < len(s.request.Meters) {
		err = s.noteFilingOfMeters(&request)
	}
	if err == nil && s.fleet != nil {
		return s.fleet.sweep(request)
	}
	return request, err
}

// noteFiling is for a read in key order of several feeders, or a total of the empty one, which readings leave. A read by meter follows its readings by itself.
func (s *source) noteFiling(request *read.Request) (err error) {
	if s.run.pins != nil || len(request.Meters) > 0 || len(request.Spans) == 0 || request.From >= request.To {
		return nil
	}
	whole := &s.request
	if s.owed > 0 {
		whole = request
	}
	if feeder, one := keys.OneFeeder(keys.Spans(whole.Spans).Hull()); !one || feeder == "" && s.search != nil {
		s.filing, err = s.run.noteFiling(whole, request.Spans)
	}
	return err
}

// noteFilingOfMeters is for meters that the steps have turned into their keys. They may have been refiled since those were listed.
func (s *source) noteFilingOfMeters(request *read.Request) error {
	if err := s.noteFiling(request); err != nil || s.filing == nil {
		return err
	}
	again := s.request
	if listed, _, found := s.run.findMeters(&again); !found || !slices.Equal(listed, s.steps.listed) {
		return errSuspect
	}
	return nil
}

// complete makes the search.
func (s *source) complete(request *read.Request) error {
	request.Digest = new(*request.Digest)
	s.spareListing(request)
	s.mayYield = request.YieldsCensus
	return s.searchWatched(request)
}

// charge takes the memory that is held now.
func (s *source) charge(bytes int) error {
	more := bytes - s.charged
	if more <= DefaultHeldBytes {
		return nil
	}
	s.charged = bytes
	return s.run.host.Charge(s.run.ctx, more)
}

// endRead takes the outcome of a read that has no more to give, and reports whether another has to replace it.
func (s *source) endRead(err error) (again bool) {
	s.gaps, s.ahead, s.rows = s.rows.Gaps(), s.rows.Ahead(), nil
	for _, gap := range s.doubted {
		s.gaps = scan.AddGap(s.gaps, gap, true)
	}
	if err == nil {
		s.run.unpin()
	}
	return err != nil && s.mayReadAgain(err)
}

// mayReadAgain takes the error of a read, and ends the answer with it unless another read can do better.
func (s *source) mayReadAgain(err error) bool {
	switch {
	case errors.Is(err, read.ErrManyMeters):
		s.manyMeters = true
	case errors.Is(err, errHoldsMuch):
		s.untrusted = true
	case errors.Is(err, pin.ErrOutside) && !s.streaming && !s.pinsAll && !s.run.lent:
		s.pinsAll = true
		s.run.unpin()
		return s.mayReadAgain(errSuspect)
	case !isSuspect(err) || !s.mayStartOver():
		s.stop(err)
		return false
	case s.run.pins == nil:
		if err := s.pin(); err != nil {
			s.stop(nil)
			s.lackAll(err)
			return false
		}
	}
	s.ready = nil
	return true
}

func (s *source) mayStartOver() bool {
	return !s.streaming && (s.reads < maxReads || s.run.pins == nil)
}

func (s *source) next() bool {
	s.current = nil
	for len(s.ready) == 0 && s.rows != nil {
		if s.streaming && s.rows.Next() {
			return true
		}
		if s.lacksCopies() {
			s.reads, s.rows = 0, nil
			s.begin()
		} else if ended := s.streaming || s.holdBack(); ended && s.endRead(s.outcome()) {
			s.read()
		}
	}
	if len(s.ready) == 0 {
		return false
	}
	if err := s.stopped(); err != nil {
		s.stop(err)
		return false
	}
	s.current, s.ready = &s.ready[0], s.ready[1:]
	return true
}

// holdBack reports whether the read has ended before it held too much.
func (s *source) holdBack() (ended bool) {
	if s.fleet != nil {
		s.fleet.finish()
		return true
	}
	for held := 0; s.rows.Next(); {
		run, bytes := s.copy()
		s.ready, held = append(s.ready, run), held+bytes
		if s.streaming = held > s.run.host.HeldBytes() && s.mayStream(); s.streaming {
			return false
		}
	}
	return true
}

// copy returns the current run for keeping, and the memory that it takes.
func (s *source) copy() (run piece, bytes int) {
	c, d := *s.columns(), *s.digested()
	c.Times, c.Values, d.Rows, d.Loads = slices.Clone(c.Times), slices.Clone(c.Values), slices.Clone(d.Rows), slices.Clone(d.Loads)
	return piece{c, d}, pieceBytes + len(c.Feeder) + len(c.Meter) + len(c.Channel) + len(d.Feeder) + len(d.Meter) + len(d.Channel) + rowBytes*s.size()
}

// mayStream ends the read instead, while that can still be made again, if it would be safer from pins.
func (s *source) mayStream() bool {
	if s.rows == nil || !s.mayBeSuspect() {
		return true
	}
	s.rows.Fail(errSuspect)
	return false
}

func (s *source) columns() *read.Columns {
	switch {
	case s.current != nil:
		return &s.current.columns
	case s.rows != nil:
		return s.rows.Columns()
	}
	return new(read.Columns)
}

func (s *source) digested() *read.Digested {
	switch {
	case s.current != nil:
		return &s.current.digested
	case s.rows != nil:
		return s.rows.Digested()
	}
	return new(read.Digested)
}

// size returns the points, rows or loads of the current run.
func (s *source) size() int {
	if s.request.Digest == nil || !s.request.Digest.Kind.Buckets() {
		return len(s.columns().Times)
	}
	d := s.digested()
	return len(d.Rows) + len(d.Loads)
}

func (s *source) stop(cause error) {
	if s.rows != nil {
		if s.rows.Close(); s.lacksCopies() {
			s.rows = nil
		}
	}
	if s.rows != nil {
		gaps, failure := s.rows.Outcome()
		cause, s.gaps, s.rows = cmp.Or(cause, failure), gaps, nil
	}
	if errors.Is(cause, plan.ErrTooLarge) {
		cause = route.Invalid(cause)
	}
	s.run.unpin()
	s.ready, s.current, s.err = nil, nil, cmp.Or(s.err, cause)
}
