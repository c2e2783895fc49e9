package route

import (
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

// A meter's feeders are read side by side, and a reading may meanwhile leave the empty one, or get a new value on them all.
// Each frame says when that last happened. If it is news, the meter is read again from where the answer has got to.

// rereading is a meterRead's part in that.
type rereading struct {
	// known is what had been heard before the present scans began.
	known map[feederIn]whereabouts.Stamp
	stale bool
	// last is the latest point that has been given, if its Meter is set. gaveParts is for a digest.
	last      keys.Series
	lastTime  int64
	gaveParts bool
	// repeats means that the present scans begin with that point's reading.
	repeats bool
}

type feederIn struct {
	feeder string
	in     cluster.RangeID
}

// admitFrom returns what lets a feeder's frames be read.
func (m *meterRead) admitFrom(feeder string) func(*frame) bool {
	if m.told || m.query.copies == everyName {
		return nil // the query has a watch, or merges nothing
	}
	return func(f *frame) bool {
		if at := (feederIn{feeder, f.in}); f.moved > m.known[at] && m.query.idRule.joins() {
			if m.known == nil {
				m.known = map[feederIn]whereabouts.Stamp{}
			}
			m.known[at], m.stale, m.held = f.moved, true, 0
			m.query.stepAgain()
		}
		return !m.stale
	}
}

// reread also asks again which feeders there are. A digest of the only one can go on, as long as it stays the only one.
func (m *meterRead) reread() {
	m.stale, m.settled, m.listed, m.word, m.repeats = false, false, nil, word{}, m.last.Meter != ""
	if m.query.rereads = true; m.gaveParts {
		return
	}
	feeders := m.feeders
	m.close()
	m.cursors, m.feeders = nil, nil
	for _, feeder := range feeders {
		m.read(feeder)
	}
}

// unread returns the keys of a feeder that the answer has yet to get past.
func (m *meterRead) unread(feeder string) keys.Span {
	span := keys.Meter(feeder, m.meter)
	if m.repeats {
		span.Start = keys.Key{Series: span.Start.Series + m.last.Channel, Time: m.lastTime}
	}
	return span
}

// give reports whether any of a run is left once what has been given before is taken off.
func (m *meterRead) give(run *Columns) bool {
	if m.repeats && run.Channel == m.last.Channel && run.Times[0] == m.lastTime {
		rule := m.query.copies
		if rule.compareFeeders(run.Feeder, m.last.Feeder) <= 0 {
			run.Times, run.Values = run.Times[1:], run.Values[1:]
		}
	}
	if len(run.Times) > 0 {
		m.last, m.lastTime = keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}, run.Times[len(run.Times)-1]
	}
	return len(run.Times) > 0
}
