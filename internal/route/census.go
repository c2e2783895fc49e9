package route

import (
	"github.com/cespare/xxhash/v2"

	"meterline/internal/digest"
	"meterline/internal/keys"
)

// maxCensus bounds the meters that a census remembers. Past it, reading the whole cluster's
// directory is the lesser cost: there a meter's feeders lie side by side.
var maxCensus = 1_000_000

// census lists the meters of a total over several feeders. Keepers would count a
// meter once for each feeder that it was on, so such meters are cut out of the
// spans and read as a query by meter would read them.
type census struct {
	cursor
	query *Query
	// first maps a meter's hash to its first feeder in feeders. If two
	// meters share a hash, the second is merely read the slower way.
	first   map[uint64]int32
	feeders []string
	// inDirectory says that the scan is of the directory, and then previous is the last entry that the query admits.
	inDirectory bool
	previous    keys.Series

	moved []string
	cut   []keys.Span
}

func newCensus(q *Query) *census {
	scan := newScan(q, q.selection, &digest.Spec{Kind: digest.Meters}, q.spans...)
	return &census{cursor: cursor{scan: scan}, query: q, first: map[uint64]int32{}}
}

func (c *census) step() {
	c.scan.step()
	var p part
	q, state := c.query, c.nextPart(&p)
	for ; state == ready && q.err == nil; state = c.nextPart(&p) {
		if c.inDirectory {
			c.countEntry(p.Meter, p.Feeder) // an entry's key has the meter first
		} else if c.count(p.Feeder, p.Meter); len(c.first) > maxCensus {
			c.scan.close()
			*c = census{cursor: cursor{scan: newScan(q, keys.All(directory), &digest.Spec{Kind: digest.Meters}, directory)}, query: q, inDirectory: true}
			c.scan.step()
		}
	}
	if state == finished {
		q.census = nil
		q.readSpans(without(q.spans, union(c.cut)))
		q.readMeters(c.moved)
	}
}

func (c *census) count(feeder, meter string) {
	if n := len(c.feeders); n == 0 || c.feeders[n-1] != feeder {
		c.feeders = append(c.feeders, feeder)
	}
	hash := xxhash.Sum64String(meter)
	if first, seen := c.first[hash]; !seen {
		c.first[hash] = int32(len(c.feeders) - 1)
	} else {
		c.note(meter, c.feeders[first], feeder)
	}
}

func (c *census) countEntry(feeder, meter string) {
	if c.query.admits(keys.Meter(feeder, meter)) {
		if c.previous.Meter == meter {
			c.note(meter, c.previous.Feeder, feeder)
		}
		c.previous = keys.Series{Feeder: feeder, Meter: meter}
	}
}

func (c *census) note(meter, feeder, other string) {
	if feeder != other {
		c.moved = append(c.moved, meter)
		c.cut = append(c.cut, keys.Meter(feeder, meter), keys.Meter(other, meter))
	}
}

// without returns the keys of spans that are in none of holes. Both ascend, and each hole lies inside a span.
func without(spans, holes []keys.Span) (rest []keys.Span) {
	for _, span := range spans {
		for ; len(holes) > 0 && span.Covers(holes[0]); holes = holes[1:] {
			if before := (keys.Span{Start: span.Start, End: holes[0].Start}); !before.Empty() {
				rest = append(rest, before)
			}
			span.Start = holes[0].End
		}
		if !span.Empty() {
			rest = append(rest, span)
		}
	}
	return rest
}
