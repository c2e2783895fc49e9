package settle

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/write"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// entriesPerScan of the directory, or last readings, are read in well under the time of one more scan.
const entriesPerScan = 64

var (
	// ErrManyLookUps refuses a look-up for its Most.
	ErrManyLookUps = write.ErrManyFeeders
	// ErrUnrestored says that a restore may yet bring a reading, whose feeder is then unknown.
	ErrUnrestored = fmt.Errorf("%w: a restore has yet to write readings of those meters and times; try again once it has finished", route.ErrUnavailable)
)

// FeedersOfMeters reads the directory's entries for some meters.
func (l *LookUp) FeedersOfMeters(meters []string) (map[string][]string, error) {
	readings := make([]Reading, len(meters))
	for i, meter := range meters {
		readings[i] = Reading{Meter: meter, Time: keys.MaxTime} // which no restore brings
	}
	return l.feedersOf(readings)
}

func (l *LookUp) feedersOf(readings []Reading) (map[string][]string, error) {
	feeders, readingsOf, left := map[string][]string{}, map[string]int{}, cmp.Or(l.Most, math.MaxInt)
	var spans keys.Spans
	for _, r := range readings {
		if readingsOf[r.Meter]++; readingsOf[r.Meter] == 1 {
			feeders[r.Meter], spans = nil, append(spans, keys.Directory(r.Meter))
		}
	}
	add := func(feeder, meter string) {
		if known, wanted := feeders[meter]; wanted && !slices.Contains(known, feeder) {
			if feeders[meter] = append(known, feeder); feeder != "" {
				left -= readingsOf[meter]
			}
		}
	}
	gaps, err := l.readEntries(spans, func(feeder, meter string) bool {
		add(feeder, meter)
		return left >= 0
	})
	switch {
	case left < 0:
		return nil, ErrManyLookUps
	case slices.ContainsFunc(gaps, func(gap scan.Gap) bool { return mayYetBring(gap, readings) }):
		return nil, ErrUnrestored
	case err == nil && slices.ContainsFunc(l.Lost, spans.Overlaps):
		err = l.EachMeter(add)
	}
	return feeders, err
}

// From manyForQuery on, a query's meters share a call. It looks up every one that has changed feeder, each time.
const manyForQuery = 4

// readEntries may find an entry twice. A query gives its two ids the other way round.
func (l *LookUp) readEntries(meters keys.Spans, found func(feeder, meter string) (goOn bool)) ([]scan.Gap, error) {
	if len(meters) >= manyScans || l.Reader != nil && len(meters) >= manyForQuery {
		starts := make([]string, len(meters))
		for i, span := range meters {
			starts[i] = span.Start.Series
		}
		slices.Sort(starts)
		gaps, err := l.read(read.EntriesOf(starts), func(q *read.Query) bool { return found(q.Digested().Meter, q.Digested().Feeder) })
		if !errors.Is(err, route.ErrUnavailable) { // that range may lie between the meters, and not be needed
			return gaps, err
		}
	}
	return l.read(allTimes(meters...), func(q *read.Query) bool { return found(q.Columns().Meter, q.Columns().Feeder) })
}

func mayYetBring(gap scan.Gap, readings []Reading) bool {
	times := gap.Unfilled
	return times != nil && slices.ContainsFunc(readings, func(r Reading) bool {
		return times.From <= r.Time && r.Time < times.To && gap.Span.Overlaps(keys.Directory(r.Meter))
	})
}

// readMany reads spans that have a few runs each. In place of many scans it tries one, which also gives the runs between them.
// each returns the span of that kind in which a run lies.
func (l *LookUp) readMany(request read.Request, each func(*read.Columns) (in keys.Span, goOn bool)) (gaps []scan.Gap, err error) {
	var last keys.Span
	goOn := true
	if budget := entriesPerScan * len(request.Spans); len(request.Spans) >= manyScans {
		wide := request
		wide.Spans = []keys.Span{keys.Spans(request.Spans).Hull()}
		gaps, err = l.read(wide, func(q *read.Query) bool {
			last, goOn = each(q.Columns())
			budget--
			return goOn && budget >= 0
		})
		if errors.Is(err, route.ErrUnavailable) {
			last = keys.Span{} // the range may lie between the spans, and not be needed
		} else if err != nil || budget >= 0 || !goOn {
			return gaps, err
		}
		request.Spans = slices.DeleteFunc(slices.Clone(request.Spans), func(span keys.Span) bool { return span.Start.Less(last.Start) })
	}
	more, err := l.read(request, func(q *read.Query) bool {
		_, goOn = each(q.Columns())
		return goOn
	})
	return append(gaps, more...), err
}

// EachMeter lists the whole cluster. Where the directory has lost entries, only the points can say where a meter is.
func (l *LookUp) EachMeter(found func(feeder, meter string)) error {
	if err := l.list(pointSpace, func(name keys.Series) bool {
		found(name.Feeder, name.Meter)
		return true
	}); err != nil {
		return err
	}
	return l.EachExchanged(pointSpace, found)
}

// EachExchanged finds the meters that have exchanges beside their readings, as before version 6, some more than once. One that has nothing else on a feeder is in no listing.
func (l *LookUp) EachExchanged(span keys.Span, found func(feeder, meter string)) error {
	return l.eachExchangedIn(keys.Spans{span}, found)
}

func (l *LookUp) eachExchangedIn(spans keys.Spans, found func(feeder, meter string)) error {
	request := allTimes(spans...)
	request.Digest = &digest.Spec{Kind: digest.ExchangePoints}
	_, err := l.read(request, func(q *read.Query) bool {
		found(q.Digested().Feeder, q.Digested().Meter)
		return true
	})
	return err
}

func (l *LookUp) list(span keys.Span, each func(keys.Series) (goOn bool)) error {
	return l.listEach(keys.Spans{span}, each)
}

func (l *LookUp) listEach(spans keys.Spans, each func(keys.Series) (goOn bool)) error {
	request := allTimes(spans...)
	request.Digest = &digest.Spec{Kind: digest.Meters}
	_, err := l.read(request, func(q *read.Query) bool { return each(q.Digested().Series) })
	return err
}

// MetersHeld takes the ascending keys of some meters, and returns those of the ones that have readings or exchanges, or may have lost some.
func (l *LookUp) MetersHeld(meters keys.Spans) (held keys.Spans, err error) {
	for some := range slices.Chunk(meters, spansPerRead) {
		if err := l.listEach(some, func(name keys.Series) bool {
			held = append(held, keys.Meter(name.Feeder, name.Meter))
			return true
		}); err != nil {
			return nil, err
		}
		if err := l.eachExchangedIn(some, func(feeder, meter string) { held = append(held, keys.Meter(feeder, meter)) }); err != nil {
			return nil, err
		}
	}
	for _, lost := range l.Lost {
		held = append(held, meters.Near(lost)...)
	}
	return held.Disjoint(), nil
}
