package exchange

import (
	"cmp"
	"fmt"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Space is the keys of all exchanges.
var Space = keys.Space(keys.SpaceExchanges)

const (
	// recordsAtOnce bounds those in memory, unless they are one meter's.
	recordsAtOnce = 4096
	// From manyMeters on, meters share scans, with up to metersPerScan in each.
	manyMeters, metersPerScan = 8, 2048
)

// Selection is the exchanges of some meters and channels, with From <= time < To. An empty list stands for all.
type Selection struct {
	Meters, Channels []string
	From, To         int64
	// within, if set, narrows the keys.
	within keys.Spans
}

// Within returns the exchanges of some channels that have a point in a selection of their keys.
func Within(points keys.Selection, channels []string) Selection {
	if points.From > 0 {
		points.From -= points.From % grain
	}
	return Selection{Channels: channels, From: points.From, To: points.To, within: keys.Spans{points.Span}}
}

func (s Selection) request() read.Request {
	spec := &digest.Spec{Kind: digest.ExchangePoints}
	request := read.Request{
		Spans: s.within, Channels: keys.ExchangeChannels(s.Channels), From: wholeRecords(s.From), To: wholeRecords(s.To), Digest: spec,
	}
	meters := slices.Compact(slices.SortedFunc(slices.Values(s.Meters), keys.CompareIDs))
	for _, meter := range meters {
		request.Spans = append(request.Spans, keys.Exchanges(meter))
	}
	if len(request.Spans) == 0 {
		request.Spans = []keys.Span{Space}
	}
	return request
}

// Store reads and changes a cluster's exchanges.
type Store struct {
	// Reader is enough for reading, and is Cluster if it is not set.
	Reader  settle.Reader
	Cluster settle.Cluster
	// Moved says that none is left beside its readings, where versions before 6 keep them.
	Moved bool
	// Declared says which values of its channels are no readings.
	Declared []declared.Channel
	// Whole has a read of records fail as soon as it comes to marked keys.
	Whole bool
	// Gaps are the keys that its reads have found marked, or could not reach.
	Gaps []scan.Gap
	// cut has the meters with a record whose points came in two runs.
	cut map[string]bool
}

func (s *Store) reader() settle.Reader {
	if s.Reader != nil {
		return s.Reader
	}
	return s.Cluster
}

// Each gives the records that are stored under meters, in order, and some whole meters at a time. It passes over marks of loss, unless the store is Whole.
func (s *Store) Each(of Selection, take func([]Record) error) error {
	return s.eachOnce(of, func(some []Record) (err error) {
		if some, err = s.mendTorn(of, some); err != nil || len(some) == 0 {
			return err
		}
		return take(some)
	})
}

// mendTorn reads again, until they stay the same, the meters with a record that was cut, or an exchange that seems to be replaced by none.
// A meter's records change at once, but a frame may end among them.
func (s *Store) mendTorn(of Selection, records []Record) ([]Record, error) {
	if !slices.ContainsFunc(records, func(r Record) bool { return r.Scope == Replaced || s.cut[r.Meter] }) {
		return records, nil
	}
	within := of.within
	of.within = nil
	for range mostTries {
		var torn, sound, again []Record
		for _, m := range ByMeter(records) {
			if s.cut[m.ID] || slices.ContainsFunc(m.byEvent(func(Record) bool { return true }), func(event []Record) bool {
				return !slices.ContainsFunc(event, func(r Record) bool { return r.Scope != Replaced })
			}) {
				torn = append(torn, m.Records...)
			} else {
				sound = append(sound, m.Records...)
			}
		}
		if of.Meters = selectionOf(torn).Meters; len(torn) == 0 {
			return records, nil
		}
		if err := s.eachOnce(of, func(some []Record) error {
			again = append(again, slices.DeleteFunc(some, func(r Record) bool { return within != nil && len(within.Near(r.span())) == 0 })...)
			return nil
		}); err != nil || slices.EqualFunc(again, torn, Record.Equal) {
			return records, err
		}
		records = Merged(sound, again)
	}
	return nil, errChanged
}

func (s *Store) eachOnce(of Selection, take func([]Record) error) error {
	request := of.request()
	if each := keys.Spans(request.Spans); len(of.Meters) >= manyMeters {
		request.Spans, request.Digest.Listed = nil, true
		for some := range slices.Chunk(each, metersPerScan) {
			request.Spans = append(request.Spans, some.Hull())
		}
		for _, span := range each {
			request.Digest.Meters = append(request.Digest.Meters, span.Start.Series)
		}
	}
	return s.scan(request, func(found keys.Series) keys.Series {
		found.Feeder, found.Meter = found.Meter, found.Feeder // a query gives the two ids in the order of the key
		return found
	}, take)
}

// All is Each for a few.
func (s *Store) All(of Selection) (all []Record, err error) {
	err = s.Each(of, func(some []Record) error {
		all = append(all, some...)
		return nil
	})
	return all, err
}

func (s *Store) scan(request read.Request, nameOf func(keys.Series) keys.Series, take func([]Record) error) (err error) {
	var records []Record
	request.Partial = !s.Whole
	query := s.reader().Read(request, func(q *read.Query) bool {
		name := nameOf(q.Digested().Series)
		if n := len(records); n >= recordsAtOnce && records[n-1].Meter != name.Meter {
			s.noteGaps(q.Gaps())
			err, records = take(records), nil
		}
		if rows := q.Digested().Rows; len(rows) > 0 && rows[0].Start%grain != 0 {
			if s.cut == nil {
				s.cut = map[string]bool{}
			}
			s.cut[name.Meter] = true
		}
		for _, row := range q.Digested().Rows {
			records = AppendPoint(records, name, row.Start, row.First)
		}
		return err == nil
	})
	gaps, failure := query.Outcome()
	s.noteGaps(gaps)
	if err = cmp.Or(err, failure); err == nil && len(records) > 0 {
		err = take(records)
	}
	if at := slices.IndexFunc(gaps, func(gap scan.Gap) bool { return !gap.Lost }); err == nil && at >= 0 {
		err = Unread(gaps[at])
	}
	return err
}

func (s *Store) noteGaps(gaps []scan.Gap) {
	for _, gap := range gaps {
		if !slices.ContainsFunc(s.Gaps, func(known scan.Gap) bool { return known.Lost == gap.Lost && known.Span.Covers(gap.Span) }) {
			s.Gaps = append(s.Gaps, gap)
		}
	}
}

// Unread is the ErrUnavailable of a read that has given all but the keys of its gaps.
type Unread scan.Gap

func (u Unread) Error() string {
	return fmt.Sprintf("%s: cannot read %s: %s", route.ErrUnavailable, u.Span, u.Reason)
}
func (u Unread) Unwrap() error { return route.ErrUnavailable }

// selectionOf covers all feeders' records of the same exchanges as some.
func selectionOf(records []Record) Selection {
	of := Selection{From: keys.MaxTime, To: keys.MinTime}
	for _, r := range records {
		of.Meters, of.From, of.To = append(of.Meters, r.Meter), min(of.From, r.Time), max(of.To, r.Time+1)
	}
	return of
}

// Meter is all that bears on where one id's exchanges hold.
type Meter struct {
	ID string
	// Feeders are those that it has been on, and those of its records, in the order of their text.
	Feeders []string
	Records []Record
}

// ByMeter takes records in order.
func ByMeter(records []Record) (meters []*Meter) {
	for _, r := range records {
		if n := len(meters); n == 0 || meters[n-1].ID != r.Meter {
			meters = append(meters, &Meter{ID: r.Meter})
		}
		m := meters[len(meters)-1]
		m.Records = append(m.Records, r)
		m.AddFeeder(r.Feeder)
	}
	return meters
}

// AddFeeder reports whether the feeder is new to it.
func (m *Meter) AddFeeder(feeder string) bool {
	at, known := slices.BinarySearch(m.Feeders, feeder)
	if !known {
		m.Feeders = slices.Insert(m.Feeders, at, feeder)
	}
	return !known
}

// meters is ByMeter with the directory's feeders, which it also returns by themselves.
func (s *Store) meters(records []Record) (meters []*Meter, listed map[string][]string, err error) {
	meters = ByMeter(records)
	listed, err = s.feedersOf(meters)
	for _, m := range meters {
		for _, feeder := range listed[m.ID] {
			m.AddFeeder(feeder)
		}
	}
	return meters, listed, err
}

func (s *Store) feedersOf(meters []*Meter) (map[string][]string, error) {
	ids := make([]string, len(meters))
	for i, m := range meters {
		ids[i] = m.ID
	}
	return (&settle.LookUp{Reader: s.reader()}).FeedersOfMeters(ids)
}
