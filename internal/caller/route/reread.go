package route

import (
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

// A meter's feeders are read side by side. A reading may meanwhile leave the empty one, or be written under one feeder after it was read on another.
// Each frame says when that last happened. If it is news, the meter is read again from where the answer has got to: at once for the
// empty feeder, since a reading may be missing, and otherwise only on coming to a reading that two feeders have.

// rereading is a meterRead's part in that.
type rereading struct {
	// known is what had been heard before the present scans began.
	known map[feederIn]whereabouts.Stamp
	// stale means that they are to be made again, and changed that a named feeder has had news.
	stale, changed bool
	// last is the latest point that has been given, if its Meter is set. gaveParts is for a digest.
	last      keys.Series
	lastTime  int64
	gaveParts bool
	// resumed means that the present scans begin after that point's reading.
	resumed bool
	lasts   lastsApart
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
		if at := (feederIn{feeder, f.in}); f.moved > m.known[at] {
			if m.known == nil {
				m.known = map[feederIn]whereabouts.Stamp{}
			}
			if m.known[at], m.changed = f.moved, true; feeder == "" {
				m.spoil()
			}
		}
		return !m.stale
	}
}

// spoil has the next step make the scans again.
func (m *meterRead) spoil() progress {
	m.stale, m.held = true, 0
	m.query.stepAgain()
	return waiting
}

// reread also asks again which feeders there are. A digest of the only one can go on, as long as it stays the only one.
func (m *meterRead) reread() {
	m.stale, m.changed, m.settled, m.listed, m.word, m.resumed = false, false, false, nil, word{}, m.last.Meter != ""
	if m.query.rereads = true; m.gaveParts {
		return
	}
	feeders := m.feeders
	m.close()
	m.cursors, m.feeders, m.lasts.list = nil, nil, nil
	for _, feeder := range feeders {
		m.read(feeder)
	}
}

// unread returns the keys of a feeder that the answer has yet to get past.
func (m *meterRead) unread(feeder string) keys.Span {
	span := keys.Meter(feeder, m.meter)
	if m.resumed {
		span.Start = keys.Key{Series: span.Start.Series + m.last.Channel, Time: m.lastTime + 1}
	}
	return span
}

// give takes the next run of the merge.
func (m *meterRead) give(run *Columns) progress {
	if len(run.Times) == 0 {
		return m.spoil()
	}
	m.last, m.lastTime = keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}, run.Times[len(run.Times)-1]
	return ready
}

// finishReading gives another feeder's point of the last reading, if there is one. It opens no frame, so all of a reading's points come from the same scans.
func (m *meterRead) finishReading(out *Columns) (given bool) {
	var first *cursor
	for i, c := range m.cursors {
		switch {
		case len(c.Times) == 0 || c.Times[0] != m.lastTime || c.Channel != m.last.Channel || m.last.Meter == "":
		case first == nil:
			first = c
		default:
			m.copyRule().dropCopies(m.cursors[i:i+1], first, 0)
		}
	}
	if first != nil {
		first.take(1, out)
	}
	return first != nil
}
