package ordering

import (
	"slices"

	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// Closings is what a leader remembers of the entries that closed its range to adds, whose state names no key.
// An add of an earlier era may pass those that were about other meters. It is not goroutine-safe.
type Closings struct {
	// All that it has forgotten, or never knew, came before the era floor.
	floor whereabouts.Stamp
	list  []closing
	spans int
}

type closing struct {
	extent
	index uint64
	// era is the first that is known to have begun after it, or zero.
	era whereabouts.Stamp
}

var everything = extent{spans: keys.Spans{keys.Everything}, from: keys.MinTime, to: keys.MaxTime}

// BeginClosings takes a range's fence: its era, and the entry that has closed it or zero.
func BeginClosings(era whereabouts.Stamp, closed uint64) *Closings {
	c := &Closings{floor: era}
	if closed != 0 {
		c.CloseAll(closed)
	}
	return c
}

// CloseAll takes an entry that may be about any point.
func (c *Closings) CloseAll(index uint64) { c.add(index, everything) }

// CloseSelections takes a delete.
func (c *Closings) CloseSelections(index uint64, selections []keys.Selection) {
	c.add(index, extentOf(selections))
}

// CloseMeters takes a write that is about all readings of its meters under their feeders.
func (c *Closings) CloseMeters(index uint64, points batch.Batch) {
	e := extent{from: keys.MinTime, to: keys.MaxTime}
	for reader := points.Reader(); reader.Next(); {
		if pair := turns.PairOf(reader.Series()); len(e.spans) == 0 || e.spans[len(e.spans)-1].Start.Series != string(pair) {
			e.spans = append(e.spans, keys.Under(string(pair)))
		}
		if len(e.spans) > maxExtentSpans {
			e.spans = keys.Spans{pairsAround(points)}
			break
		}
	}
	c.add(index, e)
}

func (c *Closings) add(index uint64, e extent) {
	c.list, c.spans = append(c.list, closing{extent: e, index: index}), c.spans+e.weight()
	for c.spans > maxSpans {
		oldest := c.list[0]
		c.list[0], c.list, c.spans = closing{}, c.list[1:], c.spans-oldest.weight()
		if c.Raise(oldest.era); oldest.era == 0 { // the next has no era yet either, and stands for both
			next := &c.list[0]
			c.spans -= next.weight()
			next.absorb(&oldest.extent)
			c.spans += next.weight()
		}
	}
}

// Open says that an era began after the entries up to an index.
func (c *Closings) Open(era whereabouts.Stamp, through uint64) {
	for i := range c.list {
		if each := &c.list[i]; each.era == 0 && each.index <= through {
			each.era = era
		}
	}
}

// Raise holds back all adds from before an era.
func (c *Closings) Raise(era whereabouts.Stamp) { c.floor = max(c.floor, era) }

// Judge returns the positions of the series that no era would let pass yet, and the least era that the others need if that is later than the given one.
func (c *Closings) Judge(points batch.Batch, era whereabouts.Stamp) (shut []uint32, needed whereabouts.Stamp) {
	var missed []*closing
	for i := range c.list {
		if each := &c.list[i]; each.era == 0 || each.era > era {
			missed = append(missed, each)
		}
	}
	needed = max(era, c.floor)
	for position, meets := range meetings(points, missed) {
		if slices.ContainsFunc(missed, func(each *closing) bool { return each.era == 0 && meets(each) }) {
			shut = append(shut, position)
			continue
		}
		for _, each := range missed {
			if each.era > needed && meets(each) {
				needed = each.era
			}
		}
	}
	return shut, needed
}
