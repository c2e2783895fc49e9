package read

import (
	"slices"
	"time"

	"meterline/internal/caller/pin"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
	"meterline/internal/wire/protocol"
)

// scansAhead is roughly how many scans a query of many meters keeps open.
// Each has an equal share of QueryBytes. One that has ended takes only what it holds.
const scansAhead = 32

// Request says what a Query reads. Its names have passed keys.CheckName.
type Request struct {
	// Meters, if any, are found through the directory, and the answer is sorted
	// by meter, channel and time. Otherwise the answer is in key order.
	Meters []string
	// Apart reads each feeder of Meters by itself, as if ids were per feeder. It is not for a total.
	Apart bool
	// Spans are the keys to read, in any order. With Meters they only narrow
	// the answer, must be whole feeders, and may be left out.
	Spans []keys.Span
	// Selections, in place of both, are read one after another, each with its own times and channels. From and To must cover those.
	Selections []keys.Selection
	// Inquiry, in place of all three, makes an answer with no points.
	Inquiry *scan.Inquiry
	// District, in place of all four, has ascending feeders whose copies are to answer. Otherwise it ends with ErrNoCopies.
	District []string
	// Skipped are keys to leave out, which a partial answer names as gaps.
	Skipped []scan.Gap
	// Doubted are gaps too, but their keys are read.
	Doubted  []scan.Gap
	Channels []string
	// Exchanges adds the points that store them to a raw answer.
	Exchanges bool
	// From and To bound the times, From <= t < To.
	From, To int64
	// AheadOf, unless zero, is the time for Query.Ahead.
	AheadOf int64
	// Vast has its calls give way from the first, and keeps it out of the line of queries, which it would clog. The caller bounds their number.
	Vast bool
	// Whole, if set, has let in the query that this read is part of.
	Whole *route.Whole
	// Nested keeps a small read out of that line too, since queries that have their places may be waiting for it.
	Nested bool
	// Short is a hint that one meter has few points between those times.
	Short bool
	// Recent is a hint that few points are later than the window, so that it may be worth following.
	Recent bool
	// Partial goes on past ranges that cannot be read. Query.Outcome lists them, and Query.Err fails for them.
	Partial bool
	// Outages, if set, is shared by partial queries that run one after another, so that they wait only once for a range that is down.
	Outages scan.Outages
	// Digest, if set, makes the answer come through Query.NextPart or Digested and not Columns, unless it is of last readings.
	Digest *digest.Spec
	// Stepped takes what the Steps of Digest make of each frame, in order, during Next. Its error fails the query.
	Stepped func(entries []byte) error
	// AsStored waits for no unfinished write, and so may give a reading twice. See protocol.View.
	AsStored bool
	// SettlesNames has a listing wait for those, as other reads do.
	SettlesNames bool
	// AwaitsSurvey waits for one of the empty feeder even where that has no point.
	AwaitsSurvey bool
	// BothValues gives those of a reading that has kept two under unique ids, with no gap.
	BothValues bool
	// UnnamedFirst has it finish the empty feeder before it asks for another.
	UnnamedFirst bool
	// Pins, if set, are read in place of the ranges' points. An Inquiry still asks the ranges.
	Pins *pin.Set
	// Deletions, if set, is shown every frame.
	Deletions *scan.DeletionWatch
	// EveryValue has a summary by meter describe the very points of the raw answer, where feeders differ about a reading.
	EveryValue bool
	// ManyFeeders says that Spans hold more than one feeder, so a total must look for meters that moved.
	ManyFeeders bool
	// Far is for a total.
	Far Far
	// PresentInDoubt says that a clock which may be right is well ahead of a total's Now.
	PresentInDoubt bool
	// Summand says that a total's loads are to be added to others, and only then finished.
	Summand bool
	// Namesakes has a total of Meters tell apart those that share an id, as one of feeders does. Otherwise an id has one reading at a time.
	Namesakes bool
	// Known, if set, spares a total of spans the listing of their meters.
	Known *Known
	// Newcomer, if set, reports whether a meter came to a feeder, or to any for a read by meter, after the query began. A total leaves it out.
	Newcomer func(keys.Series) bool
	// Spread, if set, takes the starts of some meters' keys before an increase reads them. It returns the Exchanges of Digest, with those that hold there.
	Spread func(meters []string) digest.Exchanges
	// YieldsCensus has a census of too many meters end with ErrManyMeters.
	YieldsCensus bool
	// Interrupted, if set, is asked during long work between two calls. Its error fails the query.
	Interrupted func() error
	// Background puts every scan in class flow.Bulk, and asks the keeper at Near first.
	Background bool
	Near       string
}

// Query streams an answer. One in key order meets each range at another moment, unless it has Pins. So it may miss a reading that moves, or give it twice.
// The driver calls Next until it returns false, and
// then, unless the query is Done, waits and steps as for any Operation.
type Query struct {
	scan.Group
	reader     *Reader
	selection  keys.Selection
	spans      []keys.Span
	holes      []keys.Span
	short      bool
	partial    bool
	bothValues bool
	digest     *digest.Spec
	// stepped is the Request's, and hasStepped says that it has been called since HasStepped was.
	stepped    func([]byte) error
	hasStepped bool
	// unsurveyed is set for an increase whose meters' other feeders matter. It is the digest for those that are on too many to read.
	unsurveyed *digest.Spec
	// forgot says that it has had more meters than it can remember.
	forgot bool
	// record is the current one of a digest that Next reads. lastName is that of the one before, once one has been listed.
	record     *Part
	lastName   keys.Series
	listed     bool
	partsEnded bool
	noteGiven  func(first, last int64) bool
	last       *lastOfSeries
	copies     copyRule
	byMeter    bool
	// far is read to the horizon. A scan of spans may so read other series too, but not one of a meter, whose points may all be fetched.
	far         Far
	farInSpans  scan.Horizon
	farChannels map[string][]string
	// reached has all the times that have been asked for.
	reached timeline.Period
	// census, if set, says which meters are read.
	census *census
	// followed is set if a copy might answer in place of the scans.
	followed *followed
	district *district
	// rereads says that a meter has been read again, since a reading has moved.
	rereads      bool
	deletions    *scan.DeletionWatch
	unnamedFirst bool
	newcomer     func(keys.Series) bool
	spread       func([]string) digest.Exchanges

	// A query reads through all or survey, and then through reads, which are begun in the order of meters.
	all    *cursor
	survey *survey
	reads  []*meterRead
	meters []string
	// sharing, if set, fetches those.
	sharing *sharing

	columns Columns
	opened  keys.Span
	frame   keys.Span
	gaps    []scan.Gap
	done    bool
}

// Query prepares a query. Nothing is sent before the first Step.
func (r *Reader) Query(net route.Network, request Request) *Query {
	q := &Query{
		Group: scan.Group{
			Env: route.Env{Router: r.router, Net: net, Whole: request.Whole}, View: request.view(), Lists: request.lists(), AheadOf: request.AheadOf, PassesSurvey: !request.AwaitsSurvey,
			Background: request.Background || request.Vast, Near: request.Near, WithExchanges: request.Exchanges,
		},
		reader:     r,
		selection:  keys.Selection{From: request.From, To: request.To, Channels: slices.Clone(request.Channels)},
		spans:      keys.Union(request.Spans),
		holes:      request.holes(),
		gaps:       request.gaps(),
		short:      request.Short,
		partial:    request.Partial,
		bothValues: request.BothValues, deletions: request.Deletions, unnamedFirst: request.UnnamedFirst, newcomer: request.Newcomer,
		digest:   request.Digest,
		spread:   request.Spread,
		stepped:  request.Stepped,
		done:     request.From >= request.To,
		followed: newFollowed(r, net, &request),
	}
	if q.Sink = q; request.Vast || request.Nested {
		q.BypassGate()
	}
	if !q.Background {
		q.LineUpWithChanges()
	}
	if request.Inquiry == nil {
		q.Pins = request.Pins
	}
	if q.partial {
		if q.Outages = request.Outages; q.Outages == nil {
			q.Outages = scan.Outages{}
		}
	}
	if q.digest != nil && q.digest.Absences {
		surveyed := *q.digest
		surveyed.Absences = false
		q.digest, q.unsurveyed = &surveyed, q.digest
	}
	if q.digest != nil {
		q.prepareDigest(&request)
	}
	q.IDRule.Apart = request.Apart
	q.start(&request)
	return q
}

func (q *Query) start(request *Request) {
	switch {
	case request.District != nil:
		q.district = newDistrict(q.Net, request)
	case request.Inquiry != nil:
		s, spans := q.NewInquiry(q.selection, request.Inquiry)
		q.spans = keys.Union(spans)
		q.readAll(s)
	case len(request.Selections) > 0:
		q.readAll(q.NewListedScan(request.Selections, nil))
	case len(request.Meters) > 0:
		q.readMeters(slices.Clone(request.Meters))
	case request.TakesCensus():
		q.census = newCensus(q, request)
	default:
		q.readSpans(request.Known)
	}
}

func (r *Request) view() protocol.View {
	switch {
	case r.AsStored:
		return protocol.AsStored
	case r.lists() && !r.SettlesNames:
		return protocol.Listed
	}
	return protocol.Settled
}

func (r *Request) lists() bool { return !r.AsStored && r.Digest != nil && r.Digest.Kind.Lists() }

// Reach returns the times and channels of the readings that can bear on the answer.
func (r *Request) Reach() keys.Selection {
	reach := keys.Selection{From: r.From, To: r.To, Channels: r.Channels}
	if r.Digest != nil && r.Digest.Increase {
		reach.From, reach.To = keys.MinTime, keys.MaxTime // it reaches over outages of any length
	} else if digest.KindOf(r.Digest) == digest.Totals {
		reach.From, reach.To = r.Digest.Horizon()
	}
	return reach
}

// TakesCensus reports whether it is for a total that could count a meter once for each feeder.
func (r *Request) TakesCensus() bool {
	return r.ManyFeeders && r.Digest != nil && r.Digest.Kind == digest.Totals && r.Digest.Group == digest.AllTogether && r.Digest.JoinsFeeders()
}

func (r *Request) holes() []keys.Span {
	var holes []keys.Span
	for _, gap := range r.Skipped {
		holes = append(holes, gap.Span)
	}
	for _, gap := range r.Far.Gaps {
		if !gap.Lost {
			holes = append(holes, gap.Span)
		}
	}
	return keys.Union(holes)
}

func (r *Request) gaps() []scan.Gap {
	gaps := slices.Concat(r.Skipped, r.Doubted)
	for _, gap := range r.Far.Gaps {
		gaps = scan.AddGap(gaps, gap, true)
	}
	return gaps
}

func (q *Query) readMeters(meters []string) {
	slices.SortFunc(meters, keys.CompareIDs)
	q.meters = slices.DeleteFunc(slices.Compact(meters), func(meter string) bool { return q.isNewcomer(keys.Series{Meter: meter}) })
	if q.sharesScans() {
		q.sharing = newSharing(q, true)
	}
}

func (q *Query) isNewcomer(meter keys.Series) bool { return q.newcomer != nil && q.newcomer(meter) }

// spreadTo comes before any read of some meters, each on one feeder, for they may have come there since their exchanges were sought.
func (q *Query) spreadTo(meters ...string) {
	if q.spread == nil {
		return
	}
	exchanges := q.spread(meters)
	for _, spec := range []**digest.Spec{&q.digest, &q.unsurveyed} {
		if *spec != nil && len((*spec).Exchanges.List) < len(exchanges.List) {
			*spec = new(**spec) // scans that are under way keep theirs
			(*spec).Exchanges = exchanges
		}
	}
}

// Exchanges are those of an increase's parts so far.
func (q *Query) Exchanges() digest.Exchanges { return q.digest.Exchanges }

func (q *Query) readSpans(known *Known) {
	if spans := without(q.spans, q.holes); q.unsurveyed != nil {
		q.survey = newSurvey(q, spans, known)
	} else {
		q.readAll(q.newFarScan(q.digest, q.cutForNames(spans)))
	}
}

// readAll has the query's spans read by one scan, whose answer also teaches where their meters are.
func (q *Query) readAll(s *scan.Scan) { q.all = &cursor{scan: s, guesses: &q.reader.guesses} }

// spanReader returns nil if the query reads no spans.
func (q *Query) spanReader() partReader {
	switch {
	case q.survey != nil:
		return q.survey
	case q.all != nil:
		return q.all
	}
	return nil
}

func (q *Query) closeSpans() {
	if spans := q.spanReader(); spans != nil {
		spans.close()
	}
}

func (q *Query) admits(meter keys.Span) bool {
	return len(q.spans) == 0 || slices.ContainsFunc(q.spans, func(span keys.Span) bool { return span.Covers(meter) })
}

// Step takes in replies and makes the calls that are due.
func (q *Query) Step(now time.Duration) {
	if q.done {
		return
	}
	if q.Begin(now); q.district != nil {
		q.district.step(q)
		return
	} else if q.followed.step(q) {
		return
	}
	inLine := !q.Admitted
	gate, patience := q.followed.gate(q.reader)
	if admitted, refused := q.Admit(gate, now+patience, q.lane, nil); !admitted {
		if refused {
			q.Close(route.ErrBehind)
		}
		return
	}
	if inLine && q.followed.rejoin(q) {
		return
	}
	if q.census.counting() {
		q.census.step()
	}
	if spans := q.spanReader(); spans != nil {
		spans.step()
	}
	room := scan.QueryBytes
	for i := 0; q.Failure == nil && (i < len(q.reads) || room > 0 && q.beginMeter()); i++ {
		q.reads[i].step()
		room -= q.reads[i].share()
	}
	if q.Stuck() {
		q.Doom(route.ErrStuck)
	}
	if q.Failure != nil {
		q.Close(q.Failure)
	}
}

func (q *Query) lane() uint64 { return q.reader.LaneOf(q.spans, q.meters) }

// hasMeters reports whether the read of any has yet to begin.
func (q *Query) hasMeters() bool {
	return len(q.meters) > 0 || q.census != nil && len(q.census.moved) > 0 || q.sharing != nil && len(q.sharing.queue) > 0
}

// beginMeter adds the next of reads, unless there is none or it is being fetched.
func (q *Query) beginMeter() (begun bool) {
	if q.sharing == nil {
		if begun = len(q.meters) > 0; begun {
			meter := q.meters[0]
			q.meters = q.meters[1:]
			q.reads = append(q.reads, newMeterRead(q, meter))
		}
		return begun
	}
	for q.hasMeters() {
		for ; len(q.meters) > 0 && !q.sharing.isFull(); q.meters = q.meters[1:] {
			q.sharing.add(&share{meter: q.meters[0]})
		}
		for q.census != nil && len(q.census.moved) > 0 && !q.sharing.isFull() {
			q.sharing.add(q.census.nextMoved())
		}
		q.sharing.step()
		switch fetched := q.sharing.take(); {
		case fetched == nil:
			return false
		case fetched.read != nil:
			q.reads = append(q.reads, fetched.read)
			return true
		}
	}
	return false
}

// Next moves to the next run of points, if one has arrived.
func (q *Query) Next() bool {
	if !q.done && q.followed.active() {
		return q.followed.next(q)
	} else if !q.done && q.district != nil {
		return q.district.next(q)
	}
	if !q.readable() || !q.settle(q.read()) {
		return false
	}
	q.Tally.Points += int64(len(q.columns.Times))
	return true
}

func (q *Query) readable() bool { return !q.done && q.Admitted }

// settle takes the outcome of a read, and reports whether that has something to give.
func (q *Query) settle(state scan.Progress) bool {
	if state == scan.Ready && (q.Failure == nil || q.stepped == nil) {
		q.Waiting = false
		return true
	}
	if state == scan.Finished || q.Failure != nil {
		q.Close(q.Failure)
	}
	return false
}

func (q *Query) read() scan.Progress {
	if q.record != nil {
		return q.nextRecord()
	}
	if q.last != nil {
		return q.last.next(q)
	}
	return q.readPoints()
}

func (q *Query) readPoints() scan.Progress {
	if q.all != nil {
		state := q.all.fill()
		if state == scan.Ready {
			q.all.take(len(q.all.Times), &q.columns)
		}
		return state
	}
	return q.eachMeter(func(m *meterRead) scan.Progress { return m.next(&q.columns) })
}

// nextPart is read for a digest, before its parts are put together.
func (q *Query) nextPart(out *Part) scan.Progress {
	if q.census.counting() {
		return scan.Waiting
	}
	if spans := q.spanReader(); spans != nil {
		if state := spans.nextPart(out); state != scan.Finished {
			return state
		}
	}
	state := q.eachMeter(func(m *meterRead) scan.Progress { return m.nextPart(out) })
	if state == scan.Finished && q.census != nil && q.census.shared != nil {
		q.census.listHorizon()
		q.StepAgain()
		return scan.Waiting
	}
	if state == scan.Finished && q.census != nil && !q.census.entries.Empty() {
		q.closeSpans()
		q.all, q.survey = nil, nil // they hold the last part's names
		q.census.listDirectory()
		q.StepAgain()
		return scan.Waiting
	}
	return state
}

func (q *Query) eachMeter(next func(*meterRead) scan.Progress) scan.Progress {
	for len(q.reads) > 0 {
		if state := next(q.reads[0]); state != scan.Finished {
			return state
		}
		q.reads[0], q.reads = nil, q.reads[1:]
		q.StepAgain()
	}
	if q.hasMeters() {
		return scan.Waiting
	}
	return scan.Finished
}

// HasStepped reports whether Request.Stepped has been called since it was last asked. That is progress, though Next returned false.
func (q *Query) HasStepped() (has bool) {
	if has, q.hasStepped = q.hasStepped, false; has {
		q.Waiting = false
		q.Tally.Points++
	}
	return has
}

// Fail is Close for an error in putting the parts together, which counts even if the last has been given.
func (q *Query) Fail(err error) {
	q.Close(err)
	q.Doom(err)
}

// Drain says that no more points are wanted, so that Next may leave them out. Frames
// must still tile the query, but their blocks are not looked at.
func (q *Query) Drain() { q.Draining = q.all != nil && q.digest == nil }

// Columns returns the current run, whose slices are valid until Next or Close.
func (q *Query) Columns() *Columns { return &q.columns }

// Reached returns a key of the one of Request.Selections that the current run is from.
func (q *Query) Reached() keys.Key { return q.all.scan.Reached() }

// Opened covers the keys that the answer has been made of so far.
func (q *Query) Opened() keys.Span { return q.opened }

// Frame is for a read of one scan, and returns the keys that came in one frame with the current run. No delete came between those.
func (q *Query) Frame() keys.Span { return q.frame }

// Begun reports whether the query has been let in and is not waiting for another's search, or has ended.
// Until it has made a call, no answer would free its place.
func (q *Query) Begun() bool {
	return q.Admitted && (!q.QueuedSearch || q.Tally.Hops+q.Tally.Scans > 0) || q.done || q.followed.active() || q.district != nil
}

// Done reports whether the answer has ended, in full or with an error.
func (q *Query) Done() bool { return q.done }

// Err says why the answer is not whole. A gap is such a reason even in a partial answer, so no caller can take one for keys with no points.
func (q *Query) Err() error {
	if q.Failure == nil && len(q.gaps) > 0 {
		return q.gaps[0].AsError()
	}
	return q.Failure
}

// Outcome is Err for a caller that sees to the gaps. Its error only says why the answer was cut short.
func (q *Query) Outcome() ([]scan.Gap, error) { return q.gaps, q.Failure }

// Ahead reports whether the keys that have been read so far have a reading from Request.AheadOf on.
func (q *Query) Ahead() bool { return q.FoundAhead }

// Disputed covers the keys so far whose readings have two values. They mark any answer but a listing.
func (q *Query) Disputed() keys.Span { return q.DisputedKeys }

// Gaps lists the keys that a partial answer has passed over so far. To look at them does not excuse them.
func (q *Query) Gaps() []scan.Gap { return q.gaps }

// Close ends the query and gives back its frames.
func (q *Query) Close(cause error) {
	if q.done {
		return
	}
	if q.followed.close(q); q.district != nil {
		q.district.close(q)
	}
	q.done, q.Failure, q.columns = true, cause, Columns{}
	q.Leave()
	if q.census != nil {
		q.census.close()
	}
	if q.closeSpans(); q.sharing != nil {
		q.sharing.close()
	}
	for _, m := range q.reads {
		m.close()
	}
}

// Standing is for a query of points as stored.
func (q *Query) Standing() scan.Standing { return q.Said }

// EntriesOf asks for the directory's entries of some meters, given as the ascending starts of their keys.
func EntriesOf(meters []string) Request {
	return Request{Spans: scan.SpansOfFew(meters), From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Entries, Meters: meters}}
}
