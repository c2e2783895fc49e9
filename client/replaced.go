package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/digest"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/route"
)

// A write that names a feeder is not looked up, so a copy of its reading may stay stored on the empty feeder.
// That copy is replaced: no answer has it, and it is deleted before the point that replaced it is.

const (
	// maxReplacedRuns bounds the stretches of replaced points that a query goes round. Each takes a scan, and some 200 bytes.
	maxReplacedRuns = 500_000
	// runsPerDrop share a round of tickets.
	runsPerDrop = 16 * protocol.MaxEraseSpans
	// A search holds so many meters, and about so many points, at a time.
	metersPerLook, pointsPerLook = 4096, 8192
	// dropTries is how often writes may overtake the deleting of replaced points.
	dropTries = 5
)

var emptyFeeder = keys.Feeders("", "")

var errManyReplaced = invalid(fmt.Errorf("over %d stretches of readings with no feeder were since sent with one; "+
	"ask for fewer meters or channels, or a shorter window", maxReplacedRuns))

// outagesKey has the reads of one partial answer wait only once for each range that is down.
type outagesKey struct{}

// readCurrent is read without the replaced points.
func (c *Client) readCurrent(ctx context.Context, request route.Request) *Rows {
	if !keys.Spans(request.Spans).Overlaps(emptyFeeder) || request.From >= request.To || mergesEveryFeeder(&request) {
		return c.read(ctx, request)
	}
	s := c.newReplacedSearch(&request, func(string) bool { return true })
	if s.partial {
		ctx = context.WithValue(ctx, outagesKey{}, route.Outages{})
	}
	if err := s.run(ctx, func() error { return nil }); err != nil {
		return &Rows{err: err}
	}
	request.Without, request.Skipped = s.runs, s.gaps
	return c.read(ctx, request)
}

// mergesEveryFeeder reports whether the request is one total of the whole cluster, which sees each meter's copies side by side.
func mergesEveryFeeder(r *route.Request) bool {
	return r.Digest != nil && r.Digest.Kind == digest.Totals && r.Digest.Group == digest.AllTogether && r.Spans[0] == keys.Space(keys.SpacePoints)
}

// dropReplaced deletes the points that were replaced by those of a delete, and would otherwise come back. It changes no answer.
func (c *Client) dropReplaced(ctx context.Context, q Query) error {
	read := q.request()
	s := c.newReplacedSearch(&read, func(feeder string) bool {
		return len(read.Spans) == 0 || keys.Spans(read.Spans).Overlaps(keys.Feeders(feeder, feeder))
	})
	err := s.run(ctx, func() error {
		found := s.runs
		for runs := range slices.Chunk(found, runsPerDrop) {
			if err := s.drop(ctx, runs); err != nil {
				return err
			}
		}
		s.runs = nil
		return nil
	})
	if err != nil {
		return fmt.Errorf("removing older copies that have no feeder: %w", err)
	}
	return nil
}

func (s *replacedSearch) drop(ctx context.Context, runs []keys.Span) (err error) {
	s.runs = runs
	for try := 0; try < dropTries && len(s.runs) > 0; try++ {
		if err = s.tryToDrop(ctx); !errors.Is(err, ErrOvertaken) {
			return err
		}
	}
	if len(s.runs) == 0 {
		return nil
	}
	return err
}

// tryToDrop looks again once it has its tickets, since a new reading may have been saved between two replaced ones.
func (s *replacedSearch) tryToDrop(ctx context.Context) error {
	request := protocol.EraseRequest{Note: "copies with no feeder", Spans: s.runs, From: s.times.from, To: s.times.to, Channels: s.channels}
	tickets, err := s.client.tickets(ctx, request)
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
	return s.client.useTickets(ctx, request, tickets)
}

// replacedSearch finds the replaced points among a request's meters, channels and times.
type replacedSearch struct {
	client   *Client
	channels []string
	times    stretch
	meters   []string
	partial  bool
	// by says which feeders' points count as replacing.
	by func(feeder string) bool
	// runs ascend. Of the channels and times, they hold only replaced points.
	runs []keys.Span
	// gaps are where a partial search could not tell.
	gaps []route.Gap
}

func (c *Client) newReplacedSearch(r *route.Request, by func(feeder string) bool) *replacedSearch {
	s := &replacedSearch{
		client: c, channels: r.Channels, times: stretch{r.From, r.To}, partial: r.Partial,
		meters: slices.Compact(slices.SortedFunc(slices.Values(r.Meters), keys.CompareIDs)),
		by:     func(feeder string) bool { return feeder != "" && by(feeder) },
	}
	if r.Digest != nil && r.Digest.Kind == digest.Totals {
		s.times.from, s.times.to = r.Digest.Margins()
	}
	return s
}

// run calls afterEach when it has searched some meters.
func (s *replacedSearch) run(ctx context.Context, afterEach func() error) error {
	for rest := emptyFeeder; ; {
		meters, err := s.nextMeters(ctx, rest)
		if err != nil || len(meters) == 0 {
			return err
		}
		if err = s.inMeters(ctx, meters); err == nil {
			err = afterEach()
		}
		if rest.Start = keys.Meter("", meters[0]).Start; s.partial && errors.Is(err, ErrUnavailable) {
			s.gaps = slices.DeleteFunc(s.gaps, func(gap route.Gap) bool { return rest.Covers(gap.Span) })
			s.gaps = append(s.gaps, route.Gap{Span: rest, Reason: "these readings may since have been sent with a feeder: " + err.Error()})
			return nil
		}
		if rest.Start = keys.Meter("", meters[len(meters)-1]).End; err != nil || len(meters) < metersPerLook {
			return err
		}
	}
}

// nextMeters returns the first meters in rest that were asked for or, if none was, that have points.
func (s *replacedSearch) nextMeters(ctx context.Context, rest keys.Span) (meters []string, err error) {
	if len(s.meters) > 0 {
		first, _ := slices.BinarySearchFunc(s.meters, rest.Start, func(meter string, start keys.Key) int { return keys.Meter("", meter).Start.Compare(start) })
		return s.meters[first:min(first+metersPerLook, len(s.meters))], nil
	}
	request := s.request([]keys.Span{rest}, s.times)
	request.Digest = &digest.Spec{Kind: digest.Meters}
	rows := s.client.readWhatIsLeft(ctx, request)
	for len(meters) < metersPerLook && rows.Next() {
		meters = append(meters, rows.query.Digested().Meter)
	}
	if err := rows.end(); !s.partial || rows.query.Err() != nil {
		return meters, err
	}
	for _, gap := range rows.query.Gaps() {
		if !gap.Lost {
			s.gaps = append(s.gaps, gap)
		}
	}
	return meters, nil
}

// inMeters searches those that are both on the empty feeder and on another.
func (s *replacedSearch) inMeters(ctx context.Context, meters []string) error {
	readings := make([]Reading, len(meters))
	for i, meter := range meters {
		readings[i] = Reading{Meter: meter, Time: keys.MaxTime}
	}
	feeders, err := s.client.feedersOfMeters(ctx, readings)
	if err != nil {
		return err
	}
	var spans []keys.Span
	named, joins := map[string][]keys.Span{}, false
	for _, meter := range meters {
		onBoth := slices.Contains(feeders[meter], "") && slices.ContainsFunc(feeders[meter], s.by)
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
	times, err := s.overlap(ctx, spans, fewScans(named))
	if err != nil || times.empty() {
		return err
	}
	return s.inSpans(ctx, spans, times)
}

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
		readings, err := s.firstReadings(ctx, s.request(rest, times))
		if err != nil || len(readings) == 0 {
			return err
		}
		holders, err := s.client.FeedersOf(ctx, slices.Clone(readings))
		if err != nil {
			return err
		}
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
			}
			joins = replaced
		}
		if len(s.runs) > maxReplacedRuns {
			return errManyReplaced
		}
		if len(readings) < pointsPerLook {
			break
		}
		rest = keys.Spans(spans).Within(keys.Span{Start: key.Next(), End: emptyFeeder.End})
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
