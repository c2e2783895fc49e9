package ordering

import (
	"math"
	"slices"
	"time"
)

const (
	// A step's points are kept for keepFor, if there is room.
	keepFor = 5 * time.Second
	// A step takes about as much memory as stepOverhead series do in a footprint, or stepBytes.
	stepOverhead = 12
	stepBytes    = 288
	// A trail has maxBlurs, each of which but the oldest takes in the writes of blurFor.
	maxBlurs = 32
	blurFor  = 4 * time.Second
)

// Memory bounds the trails of all of a machine's leaders together, by forgetting the oldest footprints and points.
type Memory struct {
	// MaxSeries bounds the footprints, at 24 bytes each, and MaxBytes the points.
	MaxSeries, MaxBytes int

	withFootprint, withPoints []*Step
	series, bytes             int
	finder                    finder
}

// Inherit returns the trail of a leader whose first entry has been applied. No earlier one has stored a point later than newest.
func (m *Memory) Inherit(first uint64, legacy *Legacy, newest int64) *Trail {
	t := m.Begin(first, legacy.blurred)
	t.blurs[0].newest = newest
	return t.inherit(legacy)
}

// Begin is Inherit for a seat that knows only the last entry that may have written points.
func (m *Memory) Begin(first, lastWritten uint64) *Trail {
	return &Trail{memory: m, first: first, blurs: []blur{{mark: lastWritten, times: allTimes, newest: math.MaxInt64}}}
}

// keyWeight allows for long names.
func (s *Step) keyWeight() int { return len(s.keys.Start.Series) + len(s.keys.End.Series) }

func (s *Step) footprintWeight() int {
	return len(s.series) + len(s.pairs)/3 + s.keyWeight()/24 + stepOverhead
}

func (s *Step) pointsWeight() int { return len(s.points) + s.keyWeight() + stepBytes }

func (m *Memory) keepFootprint(s *Step) {
	m.withFootprint, m.series = append(m.withFootprint, s), m.series+s.footprintWeight()
	for m.series > m.MaxSeries {
		oldest := takeFirst(&m.withFootprint)
		m.series -= oldest.footprintWeight()
		oldest.Footprint = Footprint{outline: oldest.outline}
		oldest.trail.blurForgotten()
	}
}

func (m *Memory) keepPoints(s *Step) {
	m.withPoints, m.bytes = append(m.withPoints, s), m.bytes+s.pointsWeight()
	m.Age(s.at)
}

// Age forgets the points that have been kept for long enough.
func (m *Memory) Age(now time.Duration) {
	for len(m.withPoints) > 0 && (m.bytes > m.MaxBytes || now >= m.withPoints[0].at+keepFor) {
		oldest := takeFirst(&m.withPoints)
		m.bytes -= oldest.pointsWeight()
		oldest.points = nil
		oldest.trail.blurForgotten()
	}
}

func takeFirst(steps *[]*Step) *Step {
	first := (*steps)[0]
	(*steps)[0], *steps = nil, (*steps)[1:]
	return first
}

// blur stands for writes to any keys, of which none has a later mark or another time. That still lets a backfill pass live readings.
type blur struct {
	mark  uint64
	times timeSpan
	// newest bounds the times that they have stored. Those that only shut others out leave no other trace.
	newest int64
	// metersBrought is the mark of the latest that may have been a meter's first under a feeder.
	metersBrought uint64
	openUntil     time.Duration
}

func (b *blur) absorb(other blur) {
	b.mark, b.times, b.metersBrought = max(b.mark, other.mark), b.times.hull(other.times), max(b.metersBrought, other.metersBrought)
	b.newest = max(b.newest, other.newest)
}

func (t *Trail) meetsBlur(p *Piece) bool {
	for _, b := range slices.Backward(t.blurs) {
		if b.mark <= p.Seen {
			break
		}
		if p.Stores && b.times.meets(p.Footprint.timeSpan) || p.Unlisted && b.metersBrought > p.Seen {
			return true
		}
	}
	return false
}

// blurForgotten takes off the trail the steps of which only outlines are left.
func (t *Trail) blurForgotten() {
	for len(t.steps) > 0 && t.steps[0].series == nil && t.steps[0].points == nil {
		s := takeFirst(&t.steps)
		next := blur{mark: s.mark, times: s.timeSpan, newest: s.newest, openUntil: s.at + blurFor}
		if s.bringsMeters {
			next.metersBrought = s.mark
		}
		if last := &t.blurs[len(t.blurs)-1]; s.at < last.openUntil {
			last.absorb(next)
			continue
		}
		if len(t.blurs) == maxBlurs {
			t.blurs[1].absorb(t.blurs[0])
			t.blurs = slices.Delete(t.blurs, 0, 1)
		}
		t.blurs = append(t.blurs, next)
	}
}
