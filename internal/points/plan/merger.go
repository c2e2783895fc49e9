package plan

import (
	"cmp"
	"errors"
	"fmt"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// DefaultMaxBytes is the default for Plan.MaxBytes.
const DefaultMaxBytes = 256 << 20

// ErrTooLarge ends a plan that would hold more than its MaxBytes.
var ErrTooLarge = errors.New("the query's groups take too much memory")

// maxTies bounds the rows of a Top with Ties.
const maxTies = 5 * MaxTop

// ErrManyTies is the ErrTooLarge of a Top. No row has been given.
var ErrManyTies = fmt.Errorf("%w: over %d rows rank alike", ErrTooLarge, maxTies)

// ErrOutOfRange ends a Strict plan.
var ErrOutOfRange = errors.New("value out of range: overflow or underflow")

// Merger is the caller's half of a plan's steps, for one read of its source.
type Merger struct {
	pipeline
	// sent goes with each scan, and has the latest bar.
	sent digest.Steps
	// inOrder says that all it is given comes in key order.
	inOrder  bool
	maxBytes int
	strict   bool
	// width is how many figures the answer's rows have. narrow says that those of keepers lack the last, which is FigureCovered.
	width  int
	narrow bool
	err    error

	// given is how much of out has been.
	given   int
	rows    Rows
	key     []byte
	decoded run.Points
	times   []int64
	figures []float64
}

// NewMerger takes a plan's steps. shared has the meters, each under all its feeders, that may be on several of those selected.
// inOrder says that all of the source comes in key order, and that keepers take the first step on all of it or on none.
func NewMerger(p *Plan, steps Steps, shared digest.SeriesSet, inOrder bool) *Merger {
	m := &Merger{sent: digest.Steps{Shared: shared}, inOrder: inOrder, strict: p.Strict, maxBytes: cmp.Or(p.MaxBytes, DefaultMaxBytes), width: p.Source.Figures()}
	if m.init(&steps, m); len(steps.Groups) > 0 {
		m.width = len(steps.Groups[len(steps.Groups)-1].Measures)
	}
	m.encode()
	return m
}

// ForKeepers returns what a scan's digest needs to have keepers take the steps. The Merger keeps it up to date.
func (m *Merger) ForKeepers() *digest.Steps { return &m.sent }

// ExpectLoadsOf names the total whose keepers take the steps.
func (m *Merger) ExpectLoadsOf(spec *digest.Spec) {
	m.narrow = len(m.stages) == 0 && widthOfLoads(spec) < m.width
}

func (m *Merger) encode() {
	m.Bar = m.top.bar
	m.sent.Plan, _ = m.MarshalMsg(nil) // cannot fail: all fields are plain
}

func (m *Merger) waits(s *stage) bool { return !m.inOrder || s.isOfMeterIn(&m.sent.Shared) }

func (m *Merger) endStretch(i int) { m.finish(i, &m.stages[i].near) }

// AddReadings takes some of the source that no keeper has taken a step on.
func (m *Merger) AddReadings(series keys.Series, times []int64, values []float64) error {
	m.enterSeries(series)
	m.addPoints(m.key, run.Points{Times: times, Values: values})
	return m.checkSize()
}

// AddBuckets is AddReadings for summaries or loads.
func (m *Merger) AddBuckets(series keys.Series, summaries []digest.Row, loads []digest.Load) error {
	m.enterSeries(series)
	m.times, m.figures = appendBuckets(m.times[:0], m.figures[:0], summaries, loads, bucketFigures)
	m.addRows(0, m.key, m.times, m.figures, false)
	return m.checkSize()
}

func (m *Merger) enterSeries(series keys.Series) {
	m.key = keys.AppendSeries(m.key[:0], series.Feeder, series.Meter, series.Channel)
	m.enter(m.key, seriesDepth)
}

// AddEntries takes what a keeper's steps have made of one frame. Frames come in key order.
func (m *Merger) AddEntries(payload []byte) error {
	e := &entries{rest: payload}
	for len(e.rest) > 0 {
		whole := e.rest
		switch kind, series := e.head(); {
		case e.bad:
		case kind == outOfRangeEntry:
			m.outOfRange = true
		case kind >= groupsEntry:
			m.addGroups(e, kind-groupsEntry, series)
		case kind == readingsEntry:
			if e.block(); e.require(len(m.stages)+m.Top.K == 0) {
				m.out = append(m.out, whole[:len(whole)-len(e.rest)]...)
			}
		default:
			if m.inOrder && m.Top.K == 0 {
				m.leave() // a stretch that a frame has cut ends before these, and its rows keep their place
			}
			if m.readKeepersRows(e); !e.bad {
				m.addRows(len(m.stages), series, m.times, m.figures, false)
			}
		}
	}
	if e.bad {
		return errEntry
	}
	if fresh := len(m.top.rows) - m.top.trimmed; fresh > m.Top.K/8 {
		m.top.trim()
	}
	if m.Bar != m.top.bar {
		m.encode()
	}
	return m.checkSize()
}

func (m *Merger) readRows(e *entries) {
	m.times = e.appendTimes(m.times[:0])
	m.figures = e.appendFigures(m.figures[:0], len(m.times)*m.width)
}

func (m *Merger) readKeepersRows(e *entries) {
	if !m.narrow {
		m.readRows(e)
		return
	}
	m.times, m.figures = e.appendTimes(m.times[:0]), m.figures[:0]
	for range m.times {
		m.figures = append(e.appendFigures(m.figures, m.width-1), Null())
	}
}

func (m *Merger) addGroups(e *entries, i int, key []byte) {
	series := e.take(e.count())
	if !e.require(i < len(m.stages) && (m.stages[i].depth == 0 || isSeries(series))) {
		return
	}
	s := &m.stages[i]
	if s.depth > 0 {
		m.enter(series, s.depth)
	}
	l := s.laneOf(key, false)
	m.times = e.appendTimes(m.times[:0])
	for _, time := range m.times {
		cells := l.group(time).cells
		for at, measure := range s.Measures {
			c := cell{count: int64(e.count())}
			if c.count > 0 && measure.Op != Count {
				c.value = e.float()
			}
			if c.count > 0 && measure.Op >= First {
				c.beside = e.float()
			}
			cells[at].include(measure.Op, c, s.arithmetic)
		}
	}
	for _, time := range m.times {
		tallies := l.group(time).tallies
		for at := range tallies {
			m.addTally(e, &tallies[at])
		}
	}
}

func (m *Merger) addTally(e *entries, t *tally) {
	for blocks := e.count(); blocks > 0 && !e.bad; blocks-- {
		e.points(&m.decoded)
		var before int64
		for at, count := range m.decoded.Times {
			if e.require(count > before) {
				t.add(m.decoded.Values[at], count-before)
			}
			before = count
		}
	}
}

func (m *Merger) checkSize() error {
	if m.top.trimmed > maxTies {
		return ErrManyTies
	}
	if m.Bytes() > m.maxBytes {
		return fmt.Errorf("%w: over %d MiB; group by feeder too, round the values of a percentile, or use longer buckets or a shorter window", ErrTooLarge, m.maxBytes>>20)
	}
	return nil
}

// Finish says that the source has ended.
func (m *Merger) Finish() {
	m.leave()
	for i := range m.stages {
		m.finish(i, &m.stages[i].far)
	}
	m.out = m.top.appendUnsent(m.out)
}

// Ready returns the bytes of the finished rows that are still to be given.
func (m *Merger) Ready() int { return len(m.out) - m.given }

// Next moves to the next of the finished rows, if any are ready.
func (m *Merger) Next() bool {
	if m.strict && m.outOfRange {
		m.err = ErrOutOfRange
	}
	if m.Ready() == 0 || m.err != nil {
		m.out, m.given = m.out[:0], 0
		return false
	}
	e := &entries{rest: m.out[m.given:]}
	kind, key := e.head()
	series, err := keys.ParseSeries(key)
	if kind == readingsEntry {
		e.points(&m.decoded)
		m.rows.set(series, m.decoded.Times, m.decoded.Values, 1)
	} else if m.readRows(e); !e.bad {
		m.rows.set(series, m.times, m.figures, m.width)
	}
	if m.given = len(m.out) - len(e.rest); !e.require(err == nil) {
		m.err = errEntry
	}
	return m.err == nil
}

// Rows returns the current rows, whose slices are valid until Next.
func (m *Merger) Rows() *Rows { return &m.rows }

// Err says why Next could not give rows that were ready.
func (m *Merger) Err() error { return m.err }
