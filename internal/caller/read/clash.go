package read

import (
	"fmt"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// With unique ids a reading has one value. Two feeders can still show two while a third, which was not asked for, is paying its debt.
// So the meter is read again, with a probe of that reading on each of its other feeders, which waits for any debt.
// Values that differ even then are stored so, and the answer cannot choose between them.

// clash is a reading that a meter's read has met with two values.
type clash struct {
	channel string
	time    int64
}

// Most clashes are gone by the next read, which so needs no probe. The values of the first probed read may be from before its probes ended.
const firstProbedRead, lastClashRead = 2, 3

// maxProbesGivenUp is for one reading. The next probes wait as long as any scan, so a range that is down still ends the query.
const maxProbesGivenUp = 16

// settlesClashes is false for summaries and totals, which mark them.
func (m *meterRead) settlesClashes() bool {
	q := m.query
	return q.HasUniqueIDs() && !m.clashesMarked && q.IDRule.Joins() && q.View == protocol.Settled && !q.WithExchanges && (q.digest == nil || q.last != nil)
}

// passClash reports whether the next reading may be given.
func (m *meterRead) passClash() bool {
	lead := leaderOf(m.cursors)
	met := clash{m.cursors[lead].Channel, m.cursors[lead].Times[0]}
	switch {
	case !clashes(m.cursors[lead+1:], m.cursors[lead], 0):
		return true
	case m.clash != met:
		m.clash, m.probesGivenUp = met, 0
		fallthrough
	case m.changed:
		m.clashReads = 0
		fallthrough
	case m.clashReads < lastClashRead:
		m.clashReads++
		m.spoil()
		return false
	}
	q := m.query
	if m.clashesMarked = q.bothValues; q.bothValues {
		return true
	}
	why := fmt.Sprintf("ids are unique, but meter %q has two values of %q at %s, under two feeders; ask by feeder to see them, and send the right one again",
		m.meter, met.channel, keys.TimeText(met.time))
	if !q.partial {
		q.Doom(fmt.Errorf("%w: %s", route.ErrInvalid, why))
		return false
	}
	q.gaps, m.clashesMarked = scan.AddGap(q.gaps, scan.Gap{Span: keys.Directory(m.meter), Reason: why}, true), true
	return true
}

// probe waits for a feeder's debt of the clashing reading, and hears if one has been paid.
func (m *meterRead) probe(feeder string) {
	q := m.query
	at := keys.Key{Series: keys.Series{Feeder: feeder, Meter: m.meter, Channel: m.clash.channel}.Key(), Time: m.clash.time}
	s := q.NewMeterScan(q.selection, nil, true, without([]keys.Span{{Start: at, End: at.Next()}}, q.holes)...)
	s.Admit = m.admitFrom(feeder)
	m.probes = append(m.probes, s)
}

// probed reports whether all probes have ended.
func (m *meterRead) probed() bool {
	for len(m.probes) > 0 {
		switch m.probes[0].Next() {
		case scan.Waiting:
			m.giveUpProbes()
			return false
		case scan.Finished:
			m.probes = m.probes[1:]
		}
	}
	return true
}

// giveUpProbes looks at the values again if a probe is being turned back. Debts may follow each other with no break.
func (m *meterRead) giveUpProbes() {
	if m.probes[0].FailedRounds() > 1 && m.probesGivenUp < maxProbesGivenUp {
		m.clashReads, m.probesGivenUp = 0, m.probesGivenUp+1
		m.spoil()
	}
}
