package figures

import (
	"encoding/binary"
	"math"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/run"
)

const (
	// longestBlock has fewer edges of hours than a word has bits.
	longestBlock = 48 * block.Hour
	// maxJudged bounds the readings of a block whose hold takes the full rule, each of which costs as much as a thousand others.
	maxJudged = 16
	// Areas stay far from overflow, and from the values that a total counts in other units.
	greatestValue = 0x1p500
)

// Maker works out figures. The zero value is ready.
type Maker struct {
	points run.Points
	// kept are the places of the Readings, and a break's At is its place in the block.
	kept     []int
	readings run.Points
	breaks   []Break
	areas    []float64
	// longest bounds the gaps after readings that are no break.
	longest int64
}

// Append appends the figures of a verified block. It appends nothing if they would not pay, if a value is not finite,
// or if a reading near either end is a break.
func (m *Maker) Append(dst []byte, b block.Block) []byte {
	if !b.RepaysHours() {
		return dst
	}
	// The reading before the first stands for any earlier ones. See estimator.OnlyUseAmid.
	p := &m.points
	p.Times, p.Values = append(p.Times[:0], 0), append(p.Values[:0], 0)
	if p.Append(&run.Run{Block: b}) != nil {
		return dst
	}
	own := p.Cut(1, len(p.Times))
	times, n := own.Times, len(own.Times)
	if !b.HasOnlyDecimals() && slices.ContainsFunc(own.Values, func(v float64) bool { return !(math.Abs(v) < greatestValue) }) || !m.integrate(own) {
		return dst
	}
	flags := byte(version << versionShift)
	grain, exact := b.Grain()
	rate, use := estimator.OnlyUseAmid(*p)
	if use {
		flags |= onlyUse
	}
	// Nobody wants the mean of a register.
	if !use || own.Values[0] == own.Values[n-1] {
		flags |= hasAreas
		if !exact || slices.ContainsFunc(m.areas, func(area float64) bool { _, ok := grain.Count(area); return !ok }) {
			flags |= plainAreas
		}
	}
	silences := m.keep(own, use)
	dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, flags), uint64(n)), uint64(len(b)))
	dst = binary.AppendUvarint(block.Append(dst, m.readings.Times, m.readings.Values), cadence.SureHoldAfter(times)/millisecond)
	if use {
		dst = appendFloat(binary.AppendUvarint(dst, silences), rate)
	}
	if flags&hasAreas != 0 {
		dst = m.appendAreas(dst, times, grain, flags&plainAreas != 0)
	}
	return dst
}

// integrate finds the breaks and areas, and reports whether the block alone decides them.
func (m *Maker) integrate(p run.Points) bool {
	times, values, last := p.Times, p.Values, len(p.Times)-1
	m.breaks, m.areas, m.longest = m.breaks[:0], m.areas[:0], 0
	// The open area began at since, and ends by edge.
	area, since, edge, judged := 0.0, times[0], nextHour(times[0]), 0
	for i := 0; i < last; i++ {
		if i >= cadence.Reach {
			steady := cadence.Interval(0).SteadyBand(times[i-cadence.Reach : i+1])
			n, sum := steadyArea(times[i:], values[i:last], steady, edge)
			if m.longest, area, i = max(m.longest, int64(steady.Longest())), area+sum, i+n; i == last {
				break
			}
		}
		t, next := times[i], times[i+1]
		if !cadence.IsFollowedWhateverElse(times, i) {
			if judged++; i < cadence.PauseLead || i+cadence.PauseLead >= last || judged > maxJudged {
				return false
			}
			if h := cadence.Interval(0).Hold(times, i); !h.Followed || h.Estimated {
				if m.breaks = append(m.breaks, Break{i, h}); since < t {
					m.areas = append(m.areas, area)
				}
				area, since, edge = 0, next, nextHour(next)
				continue
			}
		}
		for m.longest = max(m.longest, next-t); edge <= next; edge += block.Hour {
			m.areas, area, since, t = append(m.areas, area+values[i]*float64(edge-t)), 0, edge, edge
		}
		area += values[i] * float64(next-t)
	}
	if since < times[last] {
		m.areas = append(m.areas, area)
	}
	return true
}

// steadyArea adds up the first n values, whose gaps are in a band and end before an edge. There is one more time than values.
func steadyArea(times []int64, values []float64, steady cadence.Band, edge int64) (n int, area float64) {
	var other float64 // so that each addition need not wait for the last
	t, next := times[0], times[1:][:len(values)]
	for ; n+1 < len(values) && next[n+1] < edge && steady.Has(next[n]-t) && steady.Has(next[n+1]-next[n]); n += 2 {
		area, other, t = area+values[n]*float64(next[n]-t), other+values[n+1]*float64(next[n+1]-next[n]), next[n+1]
	}
	return n, area + other
}

// keep chooses the readings, and returns the bits of the silences.
func (m *Maker) keep(p run.Points, edges bool) (silences uint64) {
	times, last := p.Times, len(p.Times)-1
	m.kept = append(m.kept[:0], 0, last)
	for _, b := range m.breaks {
		m.kept = append(m.kept, b.At, b.At+1)
	}
	for edge, bit := nextHour(times[0]), uint64(1); edges && edge <= times[last]; edge, bit = edge+block.Hour, bit<<1 {
		after, _ := slices.BinarySearch(times, edge)
		if m.kept = append(m.kept, after-1, after); cadence.SilenceAfter(times, after-1) || times[after]-times[after-1] > block.Hour {
			silences |= bit
		}
	}
	slices.Sort(m.kept)
	m.kept = slices.Compact(m.kept)
	m.readings.Reset()
	for _, i := range m.kept {
		m.readings.Times, m.readings.Values = append(m.readings.Times, times[i]), append(m.readings.Values, p.Values[i])
	}
	return silences
}

func (m *Maker) appendAreas(dst []byte, times []int64, grain block.Grain, plain bool) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, (uint64(m.longest)+millisecond-1)/millisecond), uint64(len(m.breaks)))
	for _, b := range m.breaks {
		at, _ := slices.BinarySearch(m.kept, b.At)
		var flags byte
		if b.Hold.Followed {
			flags |= followed
		}
		if b.Hold.Estimated {
			flags |= estimated
		}
		dst = append(binary.AppendUvarint(dst, uint64(at)), flags)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.Hold.End-times[b.At])), b.Hold.Measured)
	}
	if !plain {
		dst = append(dst, byte(grain))
	}
	for _, area := range m.areas {
		if count, _ := grain.Count(area); plain {
			dst = appendFloat(dst, area)
		} else {
			dst = binary.AppendVarint(dst, count)
		}
	}
	return dst
}

func appendFloat(dst []byte, value float64) []byte {
	return binary.LittleEndian.AppendUint64(dst, math.Float64bits(value))
}
