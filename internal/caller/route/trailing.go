package route

import (
	"slices"

	"meterline/internal/points/keys"
)

// trailing reads a meter's points on the empty feeder, each only after the same keys of its other feeders have come.
// A replaced copy is removed before its replacement. So if they lack the replacement, a copy that is still there has none.
type trailing struct {
	cursor
	// own is the meter's keys on the empty feeder. Those before reached have been given to the scan.
	own     keys.Span
	reached keys.Key
}

// trail begins the empty feeder's cursor again, if it is to be merged with others.
func (m *meterRead) trail() {
	last := len(m.feeders) - 1
	if last < 1 || m.feeders[last] != "" || m.query.copies == everyName {
		return
	}
	begun, own := m.cursors[last].scan, keys.Meter("", m.meter)
	m.cursors[last].close()
	m.trailing = &trailing{cursor: cursor{scan: begun.horizon.newScan(m.query, begun.selection, begun.digest, begun.brief, nil)}, own: own, reached: own.Start}
	m.cursors[last] = &m.trailing.cursor
}

// catchUp gives the scan the keys that have come from all the other feeders.
func (t *trailing) catchUp(cursors []*cursor) {
	end := t.own.End
	for _, c := range cursors {
		if c == &t.cursor || len(c.scan.legs) == 0 {
			continue
		}
		// Only the first leg is sure not to be fetched again.
		first := c.scan.legs[0]
		received := first.selection.Span.Start
		if first.fetched() {
			received = first.selection.Span.End
		}
		end = slices.MinFunc([]keys.Key{end, onEmptyFeeder(received)}, keys.Key.Compare)
	}
	if s := t.scan; t.reached.Less(end) {
		s.later, t.reached = append(s.later, s.horizon.cut(without([]keys.Span{{Start: t.reached, End: end}}, s.query.holes))...), end
		s.addLegs()
		s.query.stepAgain()
	}
}

func onEmptyFeeder(key keys.Key) keys.Key {
	return keys.Key{Series: keys.EmptyFeeder.Start.Series + key.Series[len(keys.FirstID(key.Series)):], Time: key.Time}
}

// awaitsOthers reports whether c has run out of keys only for now.
func (t *trailing) awaitsOthers(c *cursor) bool {
	return t != nil && c == &t.cursor && t.reached != t.own.End
}
