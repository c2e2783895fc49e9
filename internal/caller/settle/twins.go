package settle

import (
	"math"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// With undeclared ids, an id on two named feeders may be two meters, and only their values tell. A feeder is another's twin
// if it has one of that one's readings next to an exchange, as it does once those have been refiled. Zeros show nothing.

// findTwins does so for the exchanges that a delete takes from named feeders.
func (l *LookUp) findTwins(p *Parting, e *event, feeders []string) error {
	others := slices.DeleteFunc(slices.Clone(feeders), func(feeder string) bool { return feeder == "" || p.isGone(e, feeder) })
	if p.Before != declared.IDsUndeclared || len(others) == 0 {
		return nil
	}
	for _, c := range e.copies {
		if c.Feeder == "" || !c.live() || !p.isGone(e, c.Feeder) {
			continue
		}
		next, err := l.readingsNextTo(e.on(c.Feeder))
		if err != nil {
			return err
		}
		shared, err := l.sharedOn(others, e.Reading, next)
		if err != nil {
			return err
		}
		for _, feeder := range others {
			if slices.ContainsFunc(shared[feeder], func(value float64) bool { return value != 0 }) {
				e.addTwin(StoredExchange{feeder, c.Exchange}, len(shared[feeder]) == len(next))
			}
		}
	}
	return nil
}

// addTwin keeps what has been declared for that feeder itself. A copy that is not sure marks its step.
func (e *event) addTwin(c StoredExchange, sure bool) {
	if at := slices.IndexFunc(e.twins, func(t StoredExchange) bool { return t.Feeder == c.Feeder }); at >= 0 {
		sure = sure && e.twins[at] == c
		e.twins = slices.Delete(e.twins, at, at+1)
	}
	if own := e.copyOn(c.Feeder); own != nil {
		c = *own
	} else if !sure {
		c.Final = math.NaN()
	}
	if c.live() {
		e.twins = append(e.twins, c)
	}
}

// readingsNextTo returns, by time, a series' last value before a key and its first after it.
func (l *LookUp) readingsNextTo(key keys.Key) (map[int64]float64, error) {
	next := map[int64]float64{}
	take := func(q *route.Query) bool {
		next[q.Columns().Times[0]] = q.Columns().Values[0]
		return false
	}
	before := allTimes(keys.Span{Start: keys.First(key.Series), End: key})
	before.Digest = &digest.Spec{Kind: digest.Latest}
	_, err := l.read(before, take)
	if err == nil {
		_, err = l.read(allTimes(keys.Span{Start: key.Next(), End: keys.Key{Series: key.Series, Time: keys.MaxTime}}), take)
	}
	return next, err
}

// sharedOn returns those of a register's values that each feeder has at the same times.
func (l *LookUp) sharedOn(feeders []string, register Reading, values map[int64]float64) (map[string][]float64, error) {
	var spans keys.Spans
	for register.Time = range values {
		for _, feeder := range feeders {
			spans = append(spans, spanOf(register.on(feeder)))
		}
	}
	shared := map[string][]float64{}
	if len(spans) == 0 {
		return shared, nil
	}
	_, err := l.read(allTimes(spans.Disjoint()...), func(q *route.Query) bool {
		run := q.Columns()
		for i, at := range run.Times {
			if run.Values[i] == values[at] {
				shared[run.Feeder] = append(shared[run.Feeder], values[at])
			}
		}
		return true
	})
	return shared, err
}
