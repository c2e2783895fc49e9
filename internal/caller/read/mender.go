package read

import (
	"slices"
	"sort"

	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A last reading or a bucket cannot give up a reading that has come already with no feeder. So a named feeder's record that
// may have one is asked for again: the last reading before that one, or the bucket's points, from which it can be left out.

// A mender queues about maxQueuedBytes, so that many records are asked for together. Each takes queuedPartBytes beside its rows.
const maxQueuedBytes, queuedPartBytes, queuedRowBytes = 1 << 20, 512, 64

// mender reads the spans of a watched query for last readings or summaries.
type mender struct {
	query *Query
	// unnamed reads a summary's empty feeder first, as points, so that their times are known.
	unnamed *cursor
	// queue begins with a record that is in doubt. again reads what takes the place of those.
	queue []queued
	again *cursor
	// last is room for a last reading.
	last Part
}

// queued is a sound part, or else the keys of a series that are read again.
type queued struct {
	sound *Part
	doubt keys.Selection
}

// mends reports whether a watched request has a mender.
func (r *Request) mends() bool {
	kind := digest.KindOf(r.Digest)
	return r.Looked == nil && (kind == digest.Latest && r.Digest.Steps == nil || kind == digest.Summaries && r.Mended)
}

// WantsMending reports whether Request.Mended would keep it from ErrMoved, and readings of its times have moved before.
func (q *Query) WantsMending() bool {
	watched, _ := q.Watched()
	kind := digest.KindOf(q.digest)
	return watched && q.mender == nil && (kind == digest.Latest || kind == digest.Summaries) &&
		slices.ContainsFunc(q.watch.before, func(in movedIn) bool { return in.stamp != 0 })
}

func (q *Query) readMending() {
	spans := keys.Spans(without(q.spans, q.holes))
	if q.mender = (&mender{query: q}); q.last == nil {
		q.mender.unnamed = &cursor{scan: q.NewScan(q.selection, nil, spans.Within(keys.EmptyFeeder)...)}
		spans = spans.Within(keys.NamedFeeders)
	}
	q.readAll(q.NewScan(q.selection, q.digest, spans...))
}

func (m *mender) step() {
	if m.unnamed != nil {
		m.unnamed.step()
		return
	}
	if m.query.all.step(); m.again != nil {
		m.again.step()
	}
}

func (m *mender) close() {
	for _, c := range []*cursor{m.unnamed, m.query.all, m.again} {
		if c != nil {
			c.close()
		}
	}
}

// nextPart gives a last reading as a part with one point.
func (m *mender) nextPart(out *Part) scan.Progress {
	q := m.query
	if m.unnamed != nil {
		if state := m.read(m.unnamed, out); state != scan.Finished {
			return state
		}
		m.unnamed.close()
		m.unnamed = nil
		q.StepAgain()
		return scan.Waiting
	}
	if state := m.nextQueued(out); state != scan.Finished {
		return state
	}
	for bytes := 0; bytes < maxQueuedBytes; bytes += queuedPartBytes + queuedRowBytes*len(out.Rows) {
		state := m.read(q.all, out)
		if state == scan.Ready {
			m.enqueue(out)
		}
		if len(m.queue) == 0 {
			return state
		} else if state != scan.Ready {
			break
		}
	}
	m.askAgain()
	return scan.Waiting
}

func (m *mender) read(c *cursor, out *Part) scan.Progress {
	if digest.KindOf(c.scan.Digest) == digest.Summaries {
		return c.nextPart(out)
	}
	state := c.fill()
	if state == scan.Ready {
		if c.takePart(out); out.Feeder == "" {
			m.query.given.pass(m.query, c.series, &out.Points)
		}
	}
	return state
}

func (c *cursor) takePart(out *Part) {
	c.take(len(c.Times), &out.Points)
	out.Form, out.Series = PointsForm, keys.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}
}

// enqueue takes the part that has just been read, if it is in doubt or follows one that is.
func (m *mender) enqueue(p *Part) {
	q := m.query
	doubt := q.all.scan.Frame().Selection
	if p.Form == PointsForm {
		at := p.Points.Times[0]
		if _, _, found := q.given.within(q, q.all.series, at, at+1); found && p.Feeder != "" {
			doubt.To = at
			m.doubt(p.Series, doubt)
		} else if len(m.queue) > 0 {
			points := Columns{p.Feeder, p.Meter, p.Channel, []int64{at}, slices.Clone(p.Points.Values)}
			m.queue = append(m.queue, queued{sound: &Part{Digested: Digested{Series: p.Series}, Form: PointsForm, Points: points}})
		}
		return
	}
	rows, buckets := p.Rows, &q.digest.Buckets
	if len(rows) == 0 {
		return
	}
	_, end := buckets.Around(rows[len(rows)-1].Start)
	if first, last, found := q.given.within(q, q.all.series, rows[0].Start, end); found {
		from, _ := buckets.Around(first)
		_, to := buckets.Around(last)
		before := func(t int64) int { return sort.Search(len(p.Rows), func(i int) bool { return p.Rows[i].Start >= t }) }
		m.keepRows(p.Series, rows[:before(from)])
		doubt.From, doubt.To, rows = max(doubt.From, from), min(doubt.To, to), rows[before(to):]
		m.doubt(p.Series, doubt)
	}
	if len(m.queue) > 0 {
		m.keepRows(p.Series, rows)
	}
}

func (m *mender) keepRows(series keys.Series, rows []digest.Row) {
	if len(rows) > 0 {
		m.queue = append(m.queue, queued{sound: &Part{Digested: Digested{Series: series, Rows: slices.Clone(rows)}}})
	}
}

// doubt takes the selection of the series' frame, since other frames may have more of the same bucket.
func (m *mender) doubt(series keys.Series, within keys.Selection) {
	within.Span = within.Span.Intersect(series.Span())
	m.queue = append(m.queue, queued{doubt: within})
}

func (m *mender) askAgain() {
	q := m.query
	var doubts []keys.Selection
	for _, each := range m.queue {
		if each.sound == nil {
			doubts = append(doubts, each.doubt)
		}
	}
	var spec *digest.Spec
	if q.last != nil {
		spec = q.digest
	}
	m.again, q.rereads = &cursor{scan: q.NewListedScan(doubts, spec)}, true
	q.StepAgain()
}

func (m *mender) nextQueued(out *Part) scan.Progress {
	for q, c := m.query, m.again; len(m.queue) > 0; {
		next := m.queue[0]
		if next.sound != nil {
			*out, m.queue = *next.sound, m.queue[1:]
			return scan.Ready
		}
		switch state := c.fill(); {
		case state == scan.Waiting:
			return scan.Waiting
		case state == scan.Finished || !next.has(c.series, c.Times[0]):
			m.queue = m.queue[1:]
		default:
			if c.takePart(out); q.last != nil || q.given.pass(q, c.series, &out.Points) {
				return scan.Ready
			}
		}
	}
	if m.again != nil {
		m.again.close()
		m.again, m.queue = nil, nil
	}
	return scan.Finished
}

func (e *queued) has(series []byte, time int64) bool {
	from, to := e.doubt.Window(series)
	return from <= time && time < to
}
