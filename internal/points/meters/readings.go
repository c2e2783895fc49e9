package meters

import (
	"slices"
	"time"
)

// Slot counts reporting intervals since 1970. A meter takes at most one reading
// in a slot, and its time always lies inside the slot.
type Slot int64

// Every meter reports once an Interval.
const (
	Interval          = 10 * time.Second
	SlotsPerHour Slot = 360
	SlotsPerDay       = 24 * SlotsPerHour
)

// SlotOf returns the slot of a time in Unix nanoseconds, from 1970 on.
func SlotOf(nanos int64) Slot { return Slot(nanos / int64(Interval)) }

// Start returns when the slot begins, in Unix nanoseconds.
func (s Slot) Start() int64 { return int64(s) * int64(Interval) }

// Channel is a quantity that meters measure.
type Channel uint8

// The channels.
const (
	Power   Channel = iota // kW with three decimals, so whole watts
	Voltage                // V with one decimal
	Energy                 // kWh with three decimals: the integral of power
	// Channels is how many there are.
	Channels = 3
)

// String returns the channel's name, as measurement.field.
func (c Channel) String() string { return [...]string{"power.kw", "voltage.v", "energy.kwh"}[c] }

// Clock is how a meter's readings are stamped.
type Clock uint8

// The clocks.
const (
	MixedClocks  Clock = iota // 60% GridClock, 30% JitterClock, 10% ArrivalClock
	GridClock                 // exactly an Interval apart, on a whole second
	JitterClock               // as GridClock, but 15% are a second off
	ArrivalClock              // the time of arrival, in milliseconds
)

func (c Clock) resolve(percentile int64) Clock {
	switch {
	case c != MixedClocks:
		return c
	case percentile < 60:
		return GridClock
	case percentile < 90:
		return JitterClock
	}
	return ArrivalClock
}

// HeadEnd is what the system between meter and store does to a value.
type HeadEnd uint8

// The head-ends.
const (
	MixedHeadEnds  HeadEnd = iota // 90% ExactHeadEnd, 5% of each other kind
	ExactHeadEnd                  // the float64 nearest to the decimal
	Float32HeadEnd                // passed through a float32
	NoisyHeadEnd                  // scaled by float arithmetic, so often off in the last bit
)

func (h HeadEnd) resolve(percentile int64) HeadEnd {
	switch {
	case h != MixedHeadEnds:
		return h
	case percentile < 90:
		return ExactHeadEnd
	case percentile < 95:
		return Float32HeadEnd
	}
	return NoisyHeadEnd
}

// Reading returns the meter's reading of one slot, unless that is missing.
func (m *Meter) Reading(channel Channel, slot Slot) (nanos int64, value float64, ok bool) {
	var t [1]int64
	var v [1]float64
	n := m.fill(t[:], v[:], channel, slot)
	return t[0], v[0], n == 1
}

// Append appends the readings of the slots from <= s < to, in time order.
// All of a meter's channels have the same times.
func (m *Meter) Append(times []int64, values []float64, channel Channel, from, to Slot) ([]int64, []float64) {
	if from >= to {
		return times, values
	}
	room, t, v := int(to-from), len(times), len(values)
	times, values = slices.Grow(times, room), slices.Grow(values, room)
	n := m.fill(times[t:t+room], values[v:v+room], channel, from)
	return times[:t+n], values[:v+n]
}

// fill makes the readings of len(times) slots, moves those that are not
// missing to the front, and returns their number.
func (m *Meter) fill(times []int64, values []float64, channel Channel, from Slot) int {
	// Until they are stamped, times hold the readings in units of the last decimal.
	counts, scale := times, 1000.0
	switch channel {
	case Power:
		m.watts(counts, from)
	case Voltage:
		m.decivolts(counts, from)
		scale = 10
	case Energy:
		m.wattHours(counts, from)
	}
	m.HeadEnd.convert(values, counts, scale)
	return m.stamp(times, values, from)
}

func (h HeadEnd) convert(values []float64, counts []int64, scale float64) {
	switch h {
	case Float32HeadEnd:
		for i, count := range counts {
			values[i] = float64(float32(float64(count) / scale))
		}
	case NoisyHeadEnd:
		unit := 1 / scale
		for i, count := range counts {
			values[i] = float64(count) * unit
		}
	default:
		for i, count := range counts {
			values[i] = float64(count) / scale
		}
	}
}

const (
	second      = int64(time.Second)
	millisecond = int64(time.Millisecond)

	// One stretch in eight of 2^gapBits slots (two days) has a long gap.
	gapBits               = 14
	shortestGap, gapRange = 60, 480
	// Besides, a meter loses up to maxLoss in 10,000 single readings.
	maxLoss = 70
	// LongestStep is more than lies between two readings of a meter.
	LongestStep Slot = 2*(shortestGap+gapRange) + 10
)

// stamp gives each value its time and drops the missing readings.
func (m *Meter) stamp(times []int64, values []float64, from Slot) int {
	traits := dice(hash(m.seed+streamTraits, 0))
	loss := traits.roll(maxLoss)
	var phase int64
	switch m.Clock {
	case JitterClock:
		phase = (1 + traits.roll(8)) * second
	case ArrivalClock:
		phase = traits.roll(9000) * millisecond
	default:
		phase = traits.roll(10) * second
	}

	n := 0
	var gapStart, gapEnd Slot
	for i, value := range values {
		slot := from + Slot(i)
		if i == 0 || slot&(1<<gapBits-1) == 0 {
			gapStart, gapEnd = m.gapNear(slot)
		}
		d := dice(hash(m.seed+streamSlot, int64(slot)))
		if d.roll(10000) < loss || slot >= gapStart && slot < gapEnd {
			continue
		}
		times[n], values[n] = slot.Start()+phase+m.Clock.offset(d), value
		n++
	}
	return n
}

// secondsOff has 15% of its entries set.
var secondsOff = [40]int8{-1, -1, -1, 1, 1, 1}

func (c Clock) offset(d dice) int64 {
	switch c {
	case JitterClock:
		return int64(secondsOff[d.roll(40)]) * second
	case ArrivalClock:
		// Mostly a short trip, with a tail up to a second.
		u := d.roll(1024)
		return (u * u * u * 999 >> 30) * millisecond
	}
	return 0
}

func (m *Meter) gapNear(slot Slot) (start, end Slot) {
	d := dice(hash(m.seed+streamGap, int64(slot>>gapBits)))
	if d.roll(8) != 0 {
		return 0, 0
	}
	length := shortestGap + d.roll(gapRange+1)
	start = slot>>gapBits<<gapBits + Slot(d.roll(1<<gapBits-length))
	return start, start + Slot(length)
}
