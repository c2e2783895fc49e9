package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A write that names a feeder is not looked up, so a copy of its reading may stay stored on the empty feeder.
// That copy is replaced, and no answer has it. Two orders see to that: a copy is removed before its replacement,
// and only on the way to removing that; and a copy is read after the place where its replacement would be.

const (
	// maxReplacedRuns bounds the stretches of replaced points that a query goes round. Each takes a scan.
	maxReplacedRuns = 500_000
	// Each also takes about runBytes beside its name. Those after the first ownRuns are charged to the query's memory.
	runBytes, ownRuns = 200, 4096
	// runsPerDrop share a round of tickets.
	runsPerDrop = 16 * protocol.MaxEraseSpans
	// A search holds so many meters, and about so many points, at a time.
	metersPerLook, pointsPerLook = 4096, 8192
	// dropTries is how often writes may overtake the deleting of replaced points.
	dropTries = 5
)

var errManyReplaced = invalid(fmt.Errorf("over %d stretches of readings with no feeder were since sent with one; "+
	"ask for fewer meters or channels, or a shorter window", maxReplacedRuns))

const lostReplacements = "these readings may since have been sent with a feeder whose points are marked as possibly lost; " +
	"ask for a partial answer, or send the data again and run `meterline loss resent`"

// outagesKey has the reads of one partial answer wait only once for each range that is down.
type outagesKey struct{}

func sharingOutages(ctx context.Context, request *route.Request) context.Context {
	if !request.Partial || ctx.Value(outagesKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, outagesKey{}, route.Outages{})
}

// readCurrent is read without the replaced points.
func (c *Client) readCurrent(ctx context.Context, request route.Request) *Rows {
	if !keys.Spans(request.Spans).Overlaps(keys.EmptyFeeder) || request.From >= request.To || mergesEveryFeeder(&request) {
		return c.read(ctx, request)
	}
	s := c.newReplacedSearch(&request, func(string) bool { return true })
	ctx = sharingOutages(ctx, &request)
	check := &recheck{client: c, request: request}
	if !canSift(&request) {
		s.prepare = func() error { return check.watch(ctx, heldKeys(&request)) }
	}
	if err := s.run(ctx, func() error { return nil }); err != nil {
		return &Rows{err: err}
	}
	addFar(&request, s.replacing)
	if request.Without, request.Skipped = s.runs, s.gaps; !s.doubted.Empty() {
		if !s.partial {
			return &Rows{err: unavailable(fmt.Sprintf("cannot read %s: %s", s.doubted, lostReplacements))}
		}
		request.Doubted = []route.Gap{{Span: s.doubted, Lost: true, Reason: lostReplacements}}
	}
	if !s.inUse {
		// What lands there from now on has not been searched, and is not owed.
		request.Without = []keys.Span{{Start: keys.Space(keys.SpacePoints).Start, End: keys.EmptyFeeder.End}}
		return c.read(ctx, request)
	}
	check.request = request
	if err := check.begin(ctx); err != nil {
		return &Rows{err: err}
	}
	if canSift(&request) {
		return &Rows{relay: c.sift(ctx, check), began: c.now()}
	}
	return &Rows{relay: c.readHeld(ctx, check), began: c.now()}
}

func unsearched(span keys.Span, cause error) route.Gap {
	return route.Gap{Span: span, Reason: "these readings may since have been sent with a feeder: " + cause.Error()}
}

// mergesEveryFeeder reports whether the request is one total of the whole cluster, which sees each meter's copies side by side.
func mergesEveryFeeder(r *route.Request) bool {
	return r.Digest != nil && r.Digest.Kind == digest.Totals && r.Digest.Group == digest.AllTogether && r.Spans[0] == keys.Space(keys.SpacePoints)
}

// settleCopies is dropReplaced, after which no write that was given up before the delete can still bring a copy.
func (d *deletion) settleCopies(ctx context.Context) error {
	// A delete by meter alone takes in the empty feeder, and so shuts them out itself.
	if len(d.query.Feeders) > 0 {
		if _, err := d.client.tickets(ctx, protocol.EraseRequest{Spans: []keys.Span{keys.EmptyFeeder}, ShutOut: true}); err != nil {
			return fmt.Errorf("shutting out earlier writes that have no feeder: %w", err)
		}
	}
	return d.dropReplaced(ctx)
}

// fewMeters returns the meters of the delete's feeders, if the empty feeder has many and they have not.
// Writes wait for the search, and only briefly.
func (d *deletion) fewMeters(ctx context.Context, s *replacedSearch) (meters []string, few bool, err error) {
	const most = 4 * metersPerLook
	if meters, err = s.listMeters(ctx, metersPerLook, keys.EmptyFeeder); err != nil || len(meters) < metersPerLook {
		return nil, false, err
	}
	meters, err = s.listMeters(ctx, most, d.request.Spans...)
	return meters, len(meters) < most, err
}

// dropReplaced removes the points that were replaced by those of the delete, and would otherwise come back.
func (d *deletion) dropReplaced(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("removing older copies that have no feeder: %w", err)
		}
	}()
	read := d.query.request()
	s := d.client.newReplacedSearch(&read, func(feeder string) bool { return len(read.Spans) == 0 || takesIn(&read, feeder) })
	if len(read.Meters) == 0 {
		meters, few, err := d.fewMeters(ctx, s)
		if err == nil && s.unrestored {
			err = errUnrestored // they may be older copies of the delete's points
		}
		if err != nil || few && len(meters) == 0 {
			return err
		} else if few {
			s.meters = sortedIDs(meters)
		}
	}
	return s.run(ctx, func() error {
		found := s.runs
		for runs := range slices.Chunk(found, runsPerDrop) {
			if err := d.drop(ctx, s, runs); err != nil {
				return err
			}
		}
		s.runs = nil
		return nil
	})
}

func sortedIDs(ids []string) []string {
	return slices.Compact(slices.SortedFunc(slices.Values(ids), keys.CompareIDs))
}

func (d *deletion) drop(ctx context.Context, s *replacedSearch, runs []keys.Span) (err error) {
	s.runs = runs
	for try := 0; try < dropTries && len(s.runs) > 0; try++ {
		if err = d.tryToDrop(ctx, s); !errors.Is(err, ErrOvertaken) {
			return err
		}
	}
	if len(s.runs) == 0 {
		return nil
	}
	return err
}

// tryToDrop looks again once it has its tickets, since a new reading may have been saved between two replaced ones.
func (d *deletion) tryToDrop(ctx context.Context, s *replacedSearch) error {
	request := protocol.EraseRequest{Note: "copies with no feeder", Spans: s.runs, From: s.times.from, To: s.times.to, Channels: s.channels}
	tickets, err := d.client.tickets(ctx, request)
	if err != nil {
		return err
	}
	s.runs = nil
	if err := s.inSpans(ctx, request.Spans, s.times); err != nil {
		return err
	}
	if !slices.Equal(s.runs, request.Spans) {
		return ErrOvertaken
	}
	err = d.client.useTickets(ctx, request, tickets)
	if failure, failed := errors.AsType[*route.EraseError](err); !failed || failure.Touched {
		d.begun = true
	}
	return err
}

// replacedSearch finds the replaced points among a request's meters, channels and times.
type replacedSearch struct {
	lookUp
	channels []string
	times    stretch
	// If some series are far, only the keys that are read with them are searched over all the times, and the rest in the margins.
	far       keys.Spans
	farSeries []keys.Series
	// replacing are the series that have replaced a point of those.
	replacing map[keys.Series]bool
	margins   stretch
	meters    []string
	partial   bool
	// by says which feeders' points count as replacing.
	by func(feeder string) bool
	// prepare, if set, is called once there is something to search. The search then begins afresh.
	prepare func() error
	// known ascend, and are keys that it passes over.
	known keys.Spans
	// runs ascend. Of the channels and times, they hold only replaced points.
	runs []keys.Span
	// gaps are where a partial search could not tell.
	gaps []route.Gap
	// doubted covers the meters whose replacements may be among what a loss took.
	doubted keys.Span
	// inUse is false if the empty feeder was seen to have no point, and no mark.
	inUse bool
	// unrestored means that a restore has yet to write points of those times on the empty feeder.
	unrestored bool
}

func (c *Client) newReplacedSearch(r *route.Request, by func(feeder string) bool) *replacedSearch {
	s := &replacedSearch{
		lookUp: lookUp{client: c}, channels: r.Channels, times: stretch{r.From, r.To}, partial: r.Partial,
		meters: sortedIDs(r.Meters),
		by:     func(feeder string) bool { return feeder != "" && by(feeder) },
	}
	if r.Digest != nil && r.Digest.Kind == digest.Totals {
		s.margins.from, s.margins.to = r.Digest.Margins()
		s.far, s.farSeries, s.replacing = r.Far.Spans(true).Within(keys.EmptyFeeder), r.Far.Series, map[keys.Series]bool{}
		if s.times = s.margins; r.Far.All || len(s.far) > 0 {
			s.times.from, s.times.to = r.Digest.Horizon()
		}
	}
	return s
}

// run calls afterEach when it has searched some meters.
func (s *replacedSearch) run(ctx context.Context, afterEach func() error) error {
	for rest := keys.EmptyFeeder; ; {
		meters, err := s.nextMeters(ctx, rest)
		if err != nil || len(meters) == 0 {
			return err
		}
		if s.inUse = true; s.prepare != nil {
			if err, s.prepare, s.gaps = s.prepare(), nil, nil; err != nil {
				return err
			}
			continue
		}
		if err = s.inMeters(ctx, meters); err == nil {
			err = afterEach()
		}
		if rest.Start = keys.Meter("", meters[0]).Start; s.partial && errors.Is(err, ErrUnavailable) {
			s.gaps = slices.DeleteFunc(s.gaps, func(gap route.Gap) bool { return rest.Covers(gap.Span) })
			s.gaps = append(s.gaps, unsearched(rest, err))
			return nil
		}
		if rest.Start = keys.Meter("", meters[len(meters)-1]).End; err != nil || len(meters) < metersPerLook {
			return err
		}
	}
}

// nextMeters returns the first meters in rest that were asked for or, if none was, that have points.
func (s *replacedSearch) nextMeters(ctx context.Context, rest keys.Span) ([]string, error) {
	if len(s.meters) > 0 {
		first, _ := slices.BinarySearchFunc(s.meters, rest.Start, func(meter string, start keys.Key) int { return keys.Meter("", meter).Start.Compare(start) })
		return s.meters[first:min(first+metersPerLook, len(s.meters))], nil
	}
	return s.listMeters(ctx, metersPerLook, rest)
}

func (s *replacedSearch) listMeters(ctx context.Context, most int, spans ...keys.Span) (meters []string, err error) {
	request := s.request(spans, s.times)
	request.Digest = &digest.Spec{Kind: digest.Meters}
	rows := s.client.readWhatIsLeft(ctx, request)
	for len(meters) < most && rows.Next() {
		meters = append(meters, rows.query.Digested().Meter)
	}
	s.inUse = s.inUse || len(rows.query.Gaps()) > 0
	s.unrestored = s.unrestored || slices.ContainsFunc(rows.query.Gaps(), func(gap route.Gap) bool {
		return gap.Unfilled != nil && gap.Unfilled.Span.Overlaps(keys.EmptyFeeder)
	})
	return meters, s.endListing(rows)
}

// endListing has a partial search note what it could not read.
func (s *replacedSearch) endListing(rows remains) error {
	if err := rows.end(); !s.partial || rows.query.Err() != nil {
		return err
	}
	for _, gap := range rows.query.Gaps() {
		if !gap.Lost {
			s.gaps = append(s.gaps, gap)
		}
	}
	return nil
}

// allTimesOf is for a look-up of meters alone.
func allTimesOf(meters []string) []Reading {
	readings := make([]Reading, len(meters))
	for i, meter := range meters {
		readings[i] = Reading{Meter: meter, Time: keys.MaxTime}
	}
	return readings
}

func (s *replacedSearch) onBoth(feeders []string) bool {
	return slices.Contains(feeders, "") && slices.ContainsFunc(feeders, s.by)
}

// inMeters searches those that are both on the empty feeder and on another.
func (s *replacedSearch) inMeters(ctx context.Context, meters []string) error {
	s.lost = nil
	feeders, err := s.feedersOfMeters(ctx, allTimesOf(meters))
	if err != nil {
		return err
	}
	defer s.doubt(meters, feeders)
	var spans []keys.Span
	named, joins := map[string][]keys.Span{}, false
	for _, meter := range meters {
		onBoth := s.onBoth(feeders[meter])
		if onBoth {
			spans = extendRuns(spans, keys.Meter("", meter), joins)
			for _, feeder := range feeders[meter] {
				if s.by(feeder) {
					named[feeder] = append(named[feeder], keys.Meter(feeder, meter))
				}
			}
		}
		// Between the meters of a list lie others.
		joins = onBoth && len(s.meters) == 0
	}
	if len(spans) == 0 {
		return nil
	}
	if len(s.far) == 0 {
		return s.whereTheyOverlap(ctx, spans, fewScans(named), s.times)
	}
	far, had := s.far.Near(keys.Spans(spans).Hull()), len(s.runs)
	inFar, rest := far.Divide(spans)
	if err = s.whereTheyOverlap(ctx, inFar, fewScans(named), s.times); err == nil {
		err = s.whereTheyOverlap(ctx, rest, fewScans(named), s.margins)
	}
	slices.SortFunc(s.runs[had:], func(a, b keys.Span) int { return a.Start.Compare(b.Start) })
	return err
}

func (s *replacedSearch) whereTheyOverlap(ctx context.Context, spans, named []keys.Span, times stretch) error {
	if len(spans) == 0 {
		return nil
	}
	times, err := s.overlap(ctx, spans, named, times)
	if err != nil || times.empty() {
		return err
	}
	return s.inSpans(ctx, spans, times)
}

// doubt notes those of the meters that may have had points in the keys which the search found marked.
// Where the directory is marked too, a meter may have been on any feeder.
func (s *replacedSearch) doubt(meters []string, feeders map[string][]string) {
	if !s.lost.Overlaps(namedFeeders) {
		return
	}
	for _, meter := range meters {
		isLost := func(feeder string) bool { return feeder != "" && s.lost.Overlaps(keys.Meter(feeder, meter)) }
		if s.lost.Overlaps(keys.Directory(meter)) || slices.ContainsFunc(feeders[meter], isLost) {
			s.doubted = s.doubted.Hull(keys.Meter("", meter))
		}
	}
}

var namedFeeders = keys.Span{Start: keys.EmptyFeeder.End, End: keys.Space(keys.SpacePoints).End}

func extendRuns(runs []keys.Span, next keys.Span, joins bool) []keys.Span {
	if !joins {
		return append(runs, next)
	}
	runs[len(runs)-1].End = next.End
	return runs
}

// inSpans searches ascending spans. No run that it finds goes from one to the next, or over times that it did not read.
func (s *replacedSearch) inSpans(ctx context.Context, spans []keys.Span, times stretch) error {
	var key keys.Key
	joins := false
	for rest := keys.Spans(spans); len(rest) > 0; {
		request := s.request(rest, times)
		request.Without = s.known.Near(rest.Hull())
		readings, err := s.firstReadings(ctx, request)
		if err != nil || len(readings) == 0 {
			return err
		}
		holders, err := s.holders(ctx, readings, false)
		if err != nil {
			return err
		}
		had := len(s.runs)
		for i, r := range readings {
			if i == 0 || r.Meter != readings[i-1].Meter || r.Channel != readings[i-1].Channel {
				series := keys.Series{Meter: r.Meter, Channel: r.Channel}.Key()
				key.Series, joins = series, joins && (series == key.Series || times == s.times)
			}
			key.Time = r.Time
			for !spans[0].Contains(key) {
				spans, joins = spans[1:], false
			}
			replaced := slices.ContainsFunc(holders[r], s.by)
			if replaced {
				s.runs = extendRuns(s.runs, keys.Span{Start: key, End: key.Next()}, joins)
				s.noteReplacing(r, holders[r])
			}
			joins = replaced
		}
		if len(s.known)+len(s.runs) > maxReplacedRuns {
			return errManyReplaced
		}
		if err := s.charge(ctx, had); err != nil {
			return err
		}
		if len(readings) < pointsPerLook {
			break
		}
		rest = keys.Spans(spans).Within(keys.Span{Start: key.Next(), End: keys.EmptyFeeder.End})
	}
	return nil
}

func (s *replacedSearch) noteReplacing(r Reading, feeders []string) {
	if _, far := slices.BinarySearchFunc(s.farSeries, keys.Series{Meter: r.Meter, Channel: r.Channel}, compareSeries); !far {
		return
	}
	for _, feeder := range feeders {
		s.replacing[keys.Series{Feeder: feeder, Meter: r.Meter, Channel: r.Channel}] = true
	}
}

// charge pays for the runs that follow those it had.
func (s *replacedSearch) charge(ctx context.Context, had int) error {
	bytes := 0
	for i := max(had, ownRuns-len(s.known)); i < len(s.runs); i++ {
		bytes += runBytes + len(s.runs[i].Start.Series)
	}
	if bytes == 0 {
		return nil
	}
	if err := admission.Charge(ctx, bytes); err != nil {
		return fmt.Errorf("keeping %d stretches of readings with no feeder that were since sent with one: %w", len(s.runs), err)
	}
	return nil
}

func (s *replacedSearch) firstReadings(ctx context.Context, request route.Request) (readings []Reading, err error) {
	rows := s.client.readWhatIsLeft(ctx, request)
	for len(readings) < pointsPerLook && rows.Next() {
		run := rows.Columns()
		for _, at := range run.Times {
			readings = append(readings, Reading{run.Meter, run.Channel, at})
		}
	}
	return readings, rows.end()
}
