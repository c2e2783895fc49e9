package settle

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// registersAtOnce bounds the series whose exchanges are in memory.
const registersAtOnce = 4096

var errRedeclared = fmt.Errorf("%w: an exchange has been declared or withdrawn meanwhile", route.ErrUnavailable)

// HandOnFromDelete stores what is Due for the exchanges in some ascending spans of a delete. It returns the keys that it could not read, unless that is all.
func HandOnFromDelete(c Cluster, request *protocol.EraseRequest, some keys.Spans) (unread keys.Spans, err error) {
	l, gone := LookUp{Cluster: c}, keys.Spans(request.Spans).Disjoint()
	of := read.Request{Spans: some, Channels: request.Channels, From: request.From, To: request.To}
	// Either bound can fall between an exchange's two points, and half of one must not be written over a whole one.
	if at, between := declared.TimeOfPoint(of.From); between && of.From > keys.MinTime {
		of.From = at
	}
	if _, between := declared.TimeOfPoint(of.To); between && of.To < keys.MaxTime {
		of.To++
	}
	deleted := &turns.Times{From: request.From, To: request.To}
	for len(of.Spans) > 0 {
		meters, gaps, failure := l.nextExchanged(&of)
		if unread = append(unread, gaps...).Disjoint(); failure != nil {
			if _, read := unread.Divide(some); len(gaps) == 0 || len(read) == 0 {
				return nil, failure
			}
		}
		if err := l.handOn(Parting{Before: l.Standing.IDs, After: l.Standing.IDs, Gone: gone, deleted: deleted}, meters, of); err != nil {
			return nil, err
		}
	}
	return unread, nil
}

// HandOnBetween stores what is Due at a change of ids.
func HandOnBetween(c Cluster, before, after declared.IDs) error {
	l := LookUp{Cluster: c}
	for of := allTimes(pointSpace); len(of.Spans) > 0 && after.JoinsLess(before); {
		meters, _, err := l.nextExchanged(&of)
		if err == nil {
			err = l.handOn(Parting{Before: before, After: after}, meters, of)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ExchangesOf returns the request for the exchanges of another's series and times. Unless it is by meter, it can miss one that a named feeder hands on meanwhile.
func ExchangesOf(of read.Request) read.Request {
	return read.Request{
		Meters: of.Meters, Spans: of.Spans, Channels: keys.ExchangeChannels(of.Channels), From: of.From, To: of.To, Partial: of.Partial,
		Digest: &digest.Spec{Kind: digest.ExchangePoints}, UnnamedFirst: true,
	}
}

// nextExchanged returns the first of a request's meters that have exchanges, and takes their keys out of it. With an error, it may name keys that it has passed over.
func (l *LookUp) nextExchanged(of *read.Request) (meters []string, unread keys.Spans, err error) {
	var rest keys.Spans
	gaps, err := l.read(ExchangesOf(*of), func(q *read.Query) bool {
		if meters = append(meters, q.Digested().Meter); len(meters) == registersAtOnce {
			rest = keys.Spans(of.Spans).Within(keys.Span{Start: q.Digested().Span().End, End: keys.Everything.End})
		}
		return len(meters) < registersAtOnce
	})
	_, readTheRest := errors.AsType[gapError](err)
	for _, gap := range gaps {
		if !gap.Lost && readTheRest {
			unread = append(unread, keys.Spans(of.Spans).Within(gap.Span)...)
		}
	}
	of.Spans = rest
	return meters, unread, err
}

// withExchanges returns a parting that has those of a request.
func (l *LookUp) withExchanges(p Parting, of read.Request) (*Parting, error) {
	_, err := l.read(ExchangesOf(of), func(q *read.Query) bool {
		for _, row := range q.Digested().Rows {
			p.AddExchanges(q.Digested().Series, []int64{row.Start}, []float64{row.First})
		}
		return true
	})
	return &p, err
}

// handOn does so for some meters, in the times and channels of a request.
func (l *LookUp) handOn(rule Parting, meters []string, of read.Request) error {
	if len(meters) == 0 || rule.Before == declared.IDsPerFeeder {
		return nil
	}
	feeders, err := l.FeedersOfMeters(meters)
	if of.Spans = keysOfMovers(feeders); err != nil || len(of.Spans) == 0 {
		return err
	}
	p, err := l.withExchanges(rule, of)
	if err == nil {
		err = l.findSides(p, feeders)
	}
	var points batch.Builder
	for _, e := range p.Due() {
		e.Points(points.Add)
	}
	if err != nil || points.Len() == 0 {
		return err
	}
	// An amendment lapses if its keys are written, so it replaces no later declaration.
	if err := l.Cluster.Write(&points, (*write.Write).AsAmendment, func(write *write.Write, checks []write.Check) {
		now, err := l.withExchanges(rule, of)
		for _, check := range checks {
			if err == nil && !now.agrees(p, check) {
				err = errRedeclared
			}
			if err != nil {
				write.Stop(err)
				return
			}
			write.Checked(check, true)
		}
	}); err != nil {
		return write.CauseAlone(err)
	}
	return nil
}

// keysOfMovers returns the ascending keys of those meters that have several feeders.
func keysOfMovers(feeders map[string][]string) (pairs keys.Spans) {
	for meter, on := range feeders {
		for _, feeder := range on {
			if len(on) > 1 {
				pairs = append(pairs, keys.Meter(feeder, meter))
			}
		}
	}
	return pairs.Disjoint()
}

// agrees reports whether the exchanges of a check are stored as they were earlier, but for copies that are due.
func (p *Parting) agrees(earlier *Parting, check write.Check) bool {
	same := func(a, b digest.Exchange) bool {
		return math.Float64bits(a.Final) == math.Float64bits(b.Final) && math.Float64bits(a.Initial) == math.Float64bits(b.Initial)
	}
	for feeder, r := range readingsIn(check.Points, check.From, check.To) {
		r.Channel = keys.Exchanged(r.Channel)
		r.Time, _ = declared.TimeOfPoint(r.Time)
		now, then := p.eventOf(r), earlier.eventOf(r)
		due, _ := ExchangeOn(feeder, slices.Sorted(maps.Keys(then.sides)), p.Before, then.copies)
		changed := func(c StoredExchange) bool {
			old := then.copyOn(c.Feeder)
			return (old == nil || !same(old.Exchange, c.Exchange)) && !same(due, c.Exchange)
		}
		gone := func(c StoredExchange) bool { return now.copyOn(c.Feeder) == nil }
		if slices.ContainsFunc(then.copies, gone) || slices.ContainsFunc(now.copies, changed) {
			return false
		}
	}
	return true
}

// findSides looks around each exchange that one of its meter's feeders would lose.
func (l *LookUp) findSides(p *Parting, feeders map[string][]string) error {
	// A read gives one last reading of a series. So the first is of all times, and the n-th after it ends at each register's n-th exchange.
	// The last ends where the deleted times begin.
	reads, spared := []keys.Spans{nil}, keys.Spans{}
	for register, events := range p.events {
		for n, e := range events {
			if len(reads) < n+2 {
				reads = append(reads, nil)
			}
			if !slices.ContainsFunc(feeders[e.Meter], func(feeder string) bool { return p.loses(e, feeder) }) {
				continue
			}
			for _, register.Feeder = range feeders[e.Meter] {
				e.sides[register.Feeder] = noSides
				reads[0], reads[n+1] = append(reads[0], register.Span()), append(reads[n+1], keys.Span{Start: register.Span().Start, End: e.on(register.Feeder)})
				if p.deleted != nil && p.deleted.From > keys.MinTime && p.isGone(e, register.Feeder) {
					spared = append(spared, keys.Span{Start: register.Span().Start, End: keys.Key{Series: register.Key(), Time: p.deleted.From}})
				}
			}
		}
	}
	for _, spans := range slices.DeleteFunc(append(reads, spared), func(spans keys.Spans) bool { return len(spans) == 0 }) {
		request := allTimes(spans.Disjoint()...)
		request.Digest = &digest.Spec{Kind: digest.Latest}
		if _, err := l.read(request, func(q *read.Query) bool {
			last := q.Columns()
			p.AddReadings(keys.Series{Feeder: last.Feeder, Meter: last.Meter, Channel: last.Channel}, last.Times)
			return true
		}); err != nil {
			return err
		}
	}
	for _, events := range p.events {
		for _, e := range events {
			if err := l.findNext(p, e); err != nil {
				return err
			}
		}
	}
	return l.findTwins(p, feeders)
}

// findNext finds the first readings after an exchange, and after the deleted times, if several feeders have any. Their last ones have stood in for those.
func (l *LookUp) findNext(p *Parting, e *event) error {
	later := slices.DeleteFunc(slices.Sorted(maps.Keys(e.sides)), func(feeder string) bool { return e.sides[feeder].after == noSides.after })
	if len(later) < 2 {
		return nil
	}
	for _, feeder := range later {
		name := keys.Series{Feeder: feeder, Meter: e.Meter, Channel: e.Channel}
		err := l.findFirst(p, name, e.Time+1)
		if err == nil && p.deleted != nil && p.isGone(e, feeder) && e.spared[feeder].after != noSides.after {
			err = l.findFirst(p, name, p.deleted.To)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *LookUp) findFirst(p *Parting, name keys.Series, from int64) error {
	_, err := l.read(allTimes(keys.Span{Start: keys.Key{Series: name.Key(), Time: from}, End: name.Span().End}), func(q *read.Query) bool {
		p.AddReadings(name, q.Columns().Times)
		return false
	})
	return err
}

// Lenders takes the result of Movers. It returns, for each feeder, the ascending others that store an exchange of its meters.
// A copy of its own does not count, as that may have come since it was backed up.
func (l *LookUp) Lenders(movers map[string][]string) (map[string][]string, error) {
	lenders := map[string][]string{}
	var pairs []string
	for _, span := range keysOfMovers(movers) {
		pairs = append(pairs, span.Start.Series)
	}
	p, err := l.withExchanges(Parting{Before: declared.IDsUnique, After: declared.IDsPerFeeder}, allTimes(read.SpansByFeeder(pairs)...))
	for _, events := range p.events {
		for _, e := range events {
			for _, feeder := range movers[e.Meter] {
				for _, c := range e.copies {
					if at, listed := slices.BinarySearch(lenders[feeder], c.Feeder); !listed && c.Feeder != feeder {
						lenders[feeder] = slices.Insert(lenders[feeder], at, c.Feeder)
					}
				}
			}
		}
	}
	return lenders, err
}
