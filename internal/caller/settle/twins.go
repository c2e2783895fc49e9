package settle

import (
	"math"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// With undeclared ids, an id on two named feeders may be two meters, and only their values tell. A feeder is another's twin
// if it has one of that one's readings next to an exchange, as it does once those have been refiled. Zeros show nothing.

// leaving is a copy of an exchange that a delete takes from a named feeder.
type leaving struct {
	StoredExchange
	of *event
	// others are its id's named feeders that stay.
	others []string
	// next are its feeder's last reading before it and first after it, if it has them.
	next [2]*neighbour
}

type neighbour struct {
	Reading
	value float64
}

// findTwins does so for all of a delete's exchanges together, as reads of their own would take too long.
func (l *LookUp) findTwins(p *Parting, feeders map[string][]string) error {
	if p.Before != declared.IDsUndeclared {
		return nil
	}
	all := p.leaving(feeders)
	if err := l.findNeighbours(all); err != nil {
		return err
	}
	values, err := l.valuesOnOthers(all)
	if err != nil {
		return err
	}
	for _, c := range all {
		for _, feeder := range c.others {
			twin, sure := false, true
			for _, n := range c.neighbours() {
				value, has := values[n.on(feeder)]
				same := has && value == n.value
				twin, sure = twin || same && value != 0, sure && same
			}
			if twin {
				c.of.addTwin(StoredExchange{feeder, c.Exchange}, sure)
			}
		}
	}
	return nil
}

func (p *Parting) leaving(feeders map[string][]string) (all []*leaving) {
	for _, events := range p.events {
		for _, e := range events {
			others := slices.DeleteFunc(slices.Clone(feeders[e.Meter]), func(feeder string) bool { return feeder == "" || p.isGone(e, feeder) })
			for _, c := range e.copies {
				if len(others) > 0 && c.Feeder != "" && c.live() && p.isGone(e, c.Feeder) {
					all = append(all, &leaving{StoredExchange: c, of: e, others: others})
				}
			}
		}
	}
	return all
}

func (c *leaving) neighbours() []*neighbour {
	return slices.DeleteFunc(slices.Clone(c.next[:]), func(n *neighbour) bool { return n == nil })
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

// findNeighbours looks ever further on the sides that have shown none, so as not to read whole series.
func (l *LookUp) findNeighbours(all []*leaving) error {
	for _, reach := range []time.Duration{time.Hour, 8 * time.Hour, 64 * time.Hour, 512 * time.Hour, 4096 * time.Hour, anyDistance} {
		var probes keys.Spans
		seekers := map[string][]*leaving{}
		for _, c := range all {
			if unseen := c.unseen(reach); len(unseen) > 0 {
				series := unseen[0].Start.Series
				probes, seekers[series] = append(probes, unseen...), append(seekers[series], c)
			}
		}
		if _, err := l.readProbes(allTimes(), probes, func(run *read.Columns) bool {
			for _, c := range seekers[seriesOf(run)] {
				c.take(run, reach)
			}
			return true
		}); err != nil {
			return err
		}
	}
	return nil
}

const anyDistance time.Duration = math.MaxInt64

// within returns the times from <= t < to around the exchange.
func (c *leaving) within(reach time.Duration) (from, to int64) {
	if reach == anyDistance {
		return keys.MinTime, keys.MaxTime
	}
	return max(c.Time, keys.MinTime+int64(reach)) - int64(reach), min(c.Time, keys.MaxTime-int64(reach)) + int64(reach)
}

// unseen returns the keys within reach on the sides that lack a neighbour.
func (c *leaving) unseen(reach time.Duration) (spans keys.Spans) {
	key := c.of.on(c.Feeder)
	start, end := key, key
	start.Time, end.Time = c.within(reach)
	for side, span := range []keys.Span{{Start: start, End: key}, {Start: key.Next(), End: end}} {
		if c.next[side] == nil && !span.Empty() {
			spans = append(spans, span)
		}
	}
	return spans
}

// take is for its series' runs, in order. What is out of reach was read for another exchange, and nearer readings may not have been.
func (c *leaving) take(run *read.Columns, reach time.Duration) {
	from, to := c.within(reach)
	reading := func(i int) *neighbour {
		return &neighbour{Reading{c.of.Meter, c.of.Channel, run.Times[i]}, run.Values[i]}
	}
	at, exact := slices.BinarySearch(run.Times, c.Time)
	if at > 0 && run.Times[at-1] >= from && (c.next[0] == nil || run.Times[at-1] > c.next[0].Time) {
		c.next[0] = reading(at - 1)
	}
	if exact {
		at++
	}
	if at < len(run.Times) && run.Times[at] < to && c.next[1] == nil {
		c.next[1] = reading(at)
	}
}

// valuesOnOthers returns what the feeders that stay have at the neighbours' times.
func (l *LookUp) valuesOnOthers(all []*leaving) (map[keys.Key]float64, error) {
	var probes keys.Spans
	for _, c := range all {
		for _, n := range c.neighbours() {
			for _, feeder := range c.others {
				probes = append(probes, spanOf(n.on(feeder)))
			}
		}
	}
	values := map[keys.Key]float64{}
	_, err := l.readProbes(allTimes(), probes, func(run *read.Columns) bool {
		series := seriesOf(run)
		for i, at := range run.Times {
			values[keys.Key{Series: series, Time: at}] = run.Values[i]
		}
		return true
	})
	return values, err
}

func seriesOf(run *read.Columns) string {
	return keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}.Key()
}
