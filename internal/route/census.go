package route

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"meterline/internal/digest"
	"meterline/internal/keys"
)

// MaxTotalMeters bounds the meters in a total over several feeders, since each must be remembered.
const MaxTotalMeters = 1_000_000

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
	moved   []string
	cut     []keys.Span
}

func newCensus(q *Query) *census {
	scan := newScan(q, q.selection, &digest.Spec{Kind: digest.Meters}, q.spans...)
	return &census{cursor: cursor{scan: scan}, query: q, first: map[uint64]int32{}}
}

func (c *census) step() {
	c.scan.step()
	var p part
	state := c.nextPart(&p)
	for ; state == ready && c.query.err == nil; state = c.nextPart(&p) {
		c.count(p.Feeder, p.Meter)
	}
	if q := c.query; state == finished {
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
	} else if c.feeders[first] != feeder {
		c.moved = append(c.moved, meter)
		c.cut = append(c.cut, keys.Meter(c.feeders[first], meter), keys.Meter(feeder, meter))
	}
	if len(c.first)+len(c.moved) > MaxTotalMeters {
		c.query.fail(fmt.Errorf("%w: a total over several feeders can hold at most %d meters; name fewer feeders", ErrInvalid, MaxTotalMeters))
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
