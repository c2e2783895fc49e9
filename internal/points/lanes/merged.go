package lanes

import (
	"math"

	"meterline/internal/points/digest"
	"meterline/internal/points/run"
)

// Merged makes the plain summary of one channel of a meter that is on several feeders. Of its readings at one time, the first counts.
type Merged struct {
	folder   digest.Folder
	overlaps overlaps
	// Each of rows has the feeder of its last reading. Those before final will not change, and those before given have been taken.
	rows         []digest.Row
	feeders      []string
	given, final int
	// last is the time of the latest reading, and added counts those since the one at halfway.
	last, halfway int64
	added         int
	// passed is the latest reading that did not count.
	passed    run.Reading
	hasPassed bool
}

// NewMerged returns a Merged for one series after another, whose readings are all those with from <= time < to.
func NewMerged(spec digest.Spec, from, to int64) *Merged {
	spec.Window = digest.Window{From: from, To: to}
	return &Merged{folder: digest.Folder{Buckets: &spec.Buckets}, overlaps: newOverlaps(&spec)}
}

// Add takes the next points, which come in time order.
func (m *Merged) Add(feeder string, times []int64, values []float64) {
	m.note(feeder, times, values)
	if len(m.rows) > 0 && times[0] == m.last || m.hasPassed && times[0] == m.passed.Time && math.Float64bits(values[0]) == math.Float64bits(m.passed.Value) {
		times, values = times[1:], values[1:]
	}
	if len(times) == 0 {
		return
	}
	m.rows, m.last = m.folder.Points(m.rows, times, values), times[len(times)-1]
	if n := len(m.feeders); n > 0 && (n == len(m.rows) || times[0] < m.rows[n].Start) {
		m.feeders[n-1] = feeder
	}
	for len(m.feeders) < len(m.rows) {
		m.feeders = append(m.feeders, feeder)
	}
	m.settleSome(m.last)
}

// Pass is Add for points that only show where feeders overlap. Neither they nor their copies count.
func (m *Merged) Pass(feeder string, times []int64, values []float64) {
	m.note(feeder, times, values)
	m.passed, m.hasPassed = run.Reading{Time: times[len(times)-1], Value: values[len(values)-1]}, true
	m.settleSome(m.passed.Time)
}

func (m *Merged) note(feeder string, times []int64, values []float64) {
	if m.given > 0 {
		m.rows, m.feeders = append(m.rows[:0], m.rows[m.given:]...), append(m.feeders[:0], m.feeders[m.given:]...)
		m.given, m.final = 0, m.final-m.given
	}
	m.overlaps.add(feeder, times, values)
	if m.added += len(times); len(m.rows) == 0 && !m.hasPassed {
		m.halfway = times[0]
	}
}

func (m *Merged) settleSome(latest int64) {
	if m.added > laneSight {
		m.overlaps.settle(m.halfway)
		for m.final+1 < len(m.rows) && m.rows[m.final+1].Start <= m.halfway {
			m.endRow()
		}
		m.halfway, m.added = latest, 0
	}
}

func (m *Merged) endRow() {
	m.rows[m.final].Estimated = m.overlaps.has(m.rows[m.final].Start)
	m.final++
}

// Finish ends the series. All its rows must be taken before the next is added.
func (m *Merged) Finish() {
	for m.overlaps.finish(); m.final < len(m.rows); {
		m.endRow()
	}
	m.overlaps.reset()
	m.added, m.hasPassed = 0, false
}

// Take returns the next finished rows, as far as they are under one feeder. They are valid until Add.
func (m *Merged) Take() (feeder string, rows []digest.Row) {
	first := m.given
	for ; m.given < m.final && m.feeders[m.given] == m.feeders[first]; m.given++ {
		feeder = m.feeders[first]
	}
	return feeder, m.rows[first:m.given]
}
