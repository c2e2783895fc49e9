package read

import (
	"fmt"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"slices"
)

// A meter's feeders are read side by side. A reading may meanwhile leave the empty one, or be written under one feeder after it was read on another.
// Each frame says when that last happened. If it is news, the meter is read again from where the answer has got to: at once for the
// empty feeder, since a reading may be missing, and otherwise only on coming to a reading that two feeders have.
//
// A reading may also be sent under one feeder and deleted under another. A frame names its range's last deletion. If the client
// had not heard of that before the scans began, it asks what was deleted, and reads again if that was this meter's.

// ErrMoved ends a read that has given a keeper's rows of a meter, and then finds it on another feeder too.
var ErrMoved = fmt.Errorf("%w: a meter came to another feeder during the query, so it cannot be sure of giving each reading once; ask again", route.ErrUnavailable)

// rereading is a meterRead's part in that.
type rereading struct {
	// known is what had been heard before the present scans began.
	known map[feederIn]whereabouts.Stamp
	// began is the router's moment of deletions then. Those through inquired have been asked about, by inquiry if that is set.
	began    uint64
	inquired map[feederIn]uint64
	inquiry  *scan.Aside
	// clash has had clashReads, which may have probes on the feeders that are not read. clashesMarked says that a partial answer has a gap for it.
	clash         clash
	clashReads    int
	probesGivenUp int
	probes        []*scan.Scan
	clashesMarked bool
	// leading is the cursor of leadsWith, until it has been answered.
	leading *cursor
	// stale means that they are to be made again, and changed that a named feeder has had news.
	stale, changed bool
	// last is the latest point that has been given, if its Meter is set. gaveParts is for a digest.
	last      keys.Series
	lastTime  int64
	gaveParts bool
	// resumed means that the present scans begin after that point's reading.
	resumed bool
	lasts   lastsApart
	// names are the parts of a digest that merges nothing. They come by feeder, so none is given until all are known.
	names []Part
	// namesBefore are those of the last read that had a name with a feeder and one without.
	namesBefore []keys.Series
}

type feederIn struct {
	feeder string
	in     cluster.RangeID
}

// heedsMoves is false if it was told its feeders, has pins, or wants the points as they are stored.
func (m *meterRead) heedsMoves() bool {
	return !m.told && m.query.Pins == nil && (m.query.copies != everyName || m.query.View != protocol.AsStored)
}

// leadsWith reports whether a read that was told its feeders must hear from one before it asks the others. A reading that leaves it is then on those.
func (m *meterRead) leadsWith(feeder string) bool {
	return m.told && feeder == "" && m.query.unnamedFirst
}

// admitLeading is for that feeder, whose later frames may be newer than the others'. Their stamps differ anyway, if they are of other keys.
func (m *meterRead) admitLeading() func(*scan.Frame) bool {
	later := false
	return func(f *scan.Frame) bool {
		if m.hear("", f) && later {
			m.spoil()
		}
		later = true
		return !m.stale
	}
}

// hear reports whether a frame has news of a move.
func (m *meterRead) hear(feeder string, f *scan.Frame) (news bool) {
	at := feederIn{feeder, f.In}
	if f.Moved <= m.known[at] {
		return false
	}
	if m.known == nil {
		m.known = map[feederIn]whereabouts.Stamp{}
	}
	m.known[at] = f.Moved
	return true
}

// admitFrom returns what lets a feeder's frames be read.
func (m *meterRead) admitFrom(feeder string) func(*scan.Frame) bool {
	if !m.heedsMoves() {
		return nil
	}
	return func(f *scan.Frame) bool {
		if m.gaveParts && !m.query.IDRule.Shares() {
			return true // the answer goes by ids per feeder, under which nothing moves
		}
		at := feederIn{feeder, f.In}
		if m.hear(feeder, f) {
			if m.changed = true; feeder == "" {
				m.spoil()
			}
		}
		if q := m.query; feeder != "" && !m.stale && m.inquiry == nil && q.View != protocol.AsStored && q.IDRule.Shares() {
			if since := max(q.reader.deletions.Hear(f.In, f.At.Era, m.began), m.inquired[at]); f.At.Era.Deletion > since {
				m.inquire(at, f, since)
			}
		}
		return !m.stale && m.inquiry == nil
	}
}

// inquire asks a frame's range whether its deletions after an index took any of the meter's readings.
func (m *meterRead) inquire(at feederIn, f *scan.Frame, since uint64) {
	q, within := m.query, f.Selection
	within.Span = within.Span.Hull(keys.Meter(at.feeder, m.meter).Intersect(q.Router.Lookup(within.Span.Start).Span))
	if m.inquired == nil {
		m.inquired = map[feederIn]uint64{}
	}
	m.inquired[at] = f.At.Era.Deletion
	m.inquiry = q.Aside().Inquire(within, &scan.Inquiry{Marks: []changes.Mark{{Span: within.Span, Index: max(since, 1)}}, Heard: func(mark changes.Mark, report *changes.Report) error {
		if len(report.Record.DeletedSince(mark.Index, within)) > 0 {
			m.spoil()
		}
		return nil
	}})
	m.held = 0
	q.StepAgain()
}

// stepInquiry takes no answer for a yes.
func (m *meterRead) stepInquiry() {
	if m.inquiry == nil {
		return
	}
	q := m.query
	state := m.inquiry.Read(&q.Env, func() bool { return true })
	if q.Doom(m.inquiry.Failure); state == scan.Finished {
		if q.Tally.Add(m.inquiry.Tally); m.inquiry.Unread() != nil {
			m.spoil()
		}
		m.inquiry = nil
		q.StepAgain()
	}
}

// spoil has the next step make the scans again.
func (m *meterRead) spoil() scan.Progress {
	m.stale, m.held = true, 0
	m.query.StepAgain()
	return scan.Waiting
}

// reread also asks again which feeders there are. A digest of the only one can go on, as long as it stays the only one.
func (m *meterRead) reread() {
	m.stale, m.changed, m.settled, m.listed, m.word, m.resumed = false, false, m.told, nil, scan.Word{}, m.last.Meter != ""
	m.began = m.query.reader.deletions.Now()
	if m.query.rereads = true; m.gaveParts {
		if len(m.feeders) > 1 {
			m.query.Doom(ErrMoved)
		}
		return
	}
	feeders := m.feeders
	m.close()
	m.cursors, m.feeders, m.lasts.list, m.names = nil, nil, nil, nil
	for _, feeder := range feeders {
		m.read(feeder)
	}
}

func (m *meterRead) nextOfNames(out *Part) scan.Progress {
	if m.stale {
		return scan.Waiting
	}
	for len(m.cursors) > 0 {
		var part Part
		switch m.cursors[0].nextPart(&part) {
		case scan.Waiting:
			return scan.Waiting
		case scan.Finished:
			if m.cursors = m.cursors[1:]; len(m.cursors) == 0 && m.mayHaveNameTwice() {
				return m.spoil()
			}
		default:
			m.names = append(m.names, part)
		}
	}
	if len(m.names) == 0 {
		return m.end()
	}
	*out, m.names = m.names[0], m.names[1:]
	return scan.Ready
}

// mayHaveNameTwice reports whether the empty feeder may have been read before a reading left it, and another after. Two reads in a row that agree rule that out.
func (m *meterRead) mayHaveNameTwice() bool {
	if q, n := m.query, len(m.names); q.View != protocol.Settled || !q.IDRule.Shares() || n == 0 || m.names[0].Feeder != "" || m.names[n-1].Feeder == "" {
		return false
	}
	before := m.namesBefore
	m.namesBefore = nil
	for i := range m.names {
		m.namesBefore = append(m.namesBefore, m.names[i].Series)
	}
	return !slices.Equal(before, m.namesBefore)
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
func (m *meterRead) give(run *Columns) scan.Progress {
	if len(run.Times) == 0 {
		return m.spoil()
	}
	m.last, m.lastTime = keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}, run.Times[len(run.Times)-1]
	return scan.Ready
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
