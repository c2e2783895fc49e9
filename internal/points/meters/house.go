package meters

import "math"

// A house draws a base load, the power of the appliances that are on, less
// what its panels make, plus noise.
//
// The energy register needs the sum of all that since 1970, in constant time.
// So time is cut into cycles, each appliance runs once a cycle, and what is
// drawn at random is not the length of a run but the total running time at the
// end of each cycle. A run's length is the difference of two totals. The noise
// averages zero, and is left out of the register.
type house struct {
	base, noise, solarPeak int64
	appliances             [4]appliance
}

type appliance struct {
	seed  uint64
	watts int64
	// A cycle is 2^cycleBits slots, and the mean run is below half of it.
	cycleBits int64
	meanRun   int64
}

// restless is the appliance whose draw swings while it runs, as a motor's does.
const (
	restless      = 0
	restlessNoise = 90
	solarPercent  = 10
)

func (m *Meter) house(h *house) {
	d := dice(hash(m.seed+streamHouse, 0))
	u := d.roll(256)
	h.base = 70 + 930*u*u>>16
	h.noise = 4 + d.roll(10)
	if d.roll(100) < solarPercent {
		h.solarPeak = 2000 + 100*d.roll(30)
	}
	seed := m.seed + streamAppliance
	h.appliances[restless] = appliance{seed, 200 + 3*d.roll(64), 10, 110 + d.roll(64)}
	h.appliances[1] = appliance{seed + 1<<56, 60 + d.roll(64), 8, 100}                // fridge
	h.appliances[2] = appliance{seed + 2<<56, 15 + d.roll(64), 6, 24}                 // lights
	h.appliances[3] = appliance{seed + 3<<56, 900 + 31*d.roll(64), 7 + d.roll(2), 10} // kettle, oven
}

// run returns when the appliance is on in the slot's cycle, and for how many slots it ran before.
func (a *appliance) run(slot Slot) (start, end Slot, before int64) {
	bits := a.cycleBits & 63
	cycle := int64(slot >> bits)
	this, next := dice(hash(a.seed, cycle)), dice(hash(a.seed, cycle+1))
	before = cycle*a.meanRun + this.roll(a.meanRun)
	length := (cycle+1)*a.meanRun + next.roll(a.meanRun) - before
	start = Slot(cycle<<bits + this.roll(1<<bits-length))
	return start, start + Slot(length), before
}

// steady is a stretch of slots in which no appliance switches.
type steady struct {
	watts, noise int64
	// used is the watt-slots drawn before the stretch.
	used int64
	end  Slot
}

func (h *house) steadyFrom(slot Slot) steady {
	s := steady{watts: h.base, noise: h.noise, used: h.base * int64(slot), end: math.MaxInt64}
	for i := range h.appliances {
		a := &h.appliances[i]
		start, end, before := a.run(slot)
		ran := min(max(slot, start), end) - start
		s.used += a.watts * (before + int64(ran))
		// Plain assignments, which compile without branches: these go either way at random.
		change, on := slot|(1<<(a.cycleBits&63)-1)+1, int64(0)
		if slot < end {
			change = end
		}
		if slot < start {
			change = start
		}
		if uint64(slot-start) < uint64(end-start) {
			on = 1
		}
		s.end = min(s.end, change)
		s.watts += on * a.watts
		if i == restless {
			s.noise += on * restlessNoise
		}
	}
	return s
}

// sunshine[i] sums the sun's strength, out of 2^sunBits, over the first i slots of a day.
var sunshine = func() (sums [SlotsPerDay + 1]int32) {
	const noon, halfDay = int64(12 * SlotsPerHour), int64(6 * SlotsPerHour)
	for i := range int64(SlotsPerDay) {
		height := max(0, halfDay*halfDay-(i-noon)*(i-noon))
		sums[i+1] = sums[i] + int32(height<<sunBits/(halfDay*halfDay))
	}
	return sums
}()

const sunBits = 12

// generated returns the watt-slots that the panels made before the slot.
func (h *house) generated(slot Slot) int64 {
	sun := int64(slot/SlotsPerDay)*int64(sunshine[SlotsPerDay]) + int64(sunshine[slot%SlotsPerDay])
	return h.solarPeak * sun >> sunBits
}

func (m *Meter) watts(out []int64, from Slot) {
	var h house
	m.house(&h)
	var s steady
	for i := range out {
		slot := from + Slot(i)
		if slot >= s.end {
			s = h.steadyFrom(slot)
		}
		d := dice(hash(m.seed+streamNoise, int64(slot)))
		out[i] = s.watts + d.spread(s.noise)
		if h.solarPeak != 0 {
			out[i] -= h.generated(slot+1) - h.generated(slot)
		}
	}
}

// registersZeroed is when registers stood at their starting value: 2026-01-01.
const registersZeroed Slot = 176722560

func (m *Meter) wattHours(out []int64, from Slot) {
	var h house
	m.house(&h)
	start := dice(hash(m.seed+streamHouse, 1))
	// Panels can run a register backwards, by up to this much a year.
	opening := 2_000_000 + start.roll(7_000_000) + 10_000*h.solarPeak
	offset := opening*int64(SlotsPerHour) - h.steadyFrom(registersZeroed).used + h.generated(registersZeroed)
	var s steady
	for i := range out {
		slot := from + Slot(i)
		if slot >= s.end {
			s = h.steadyFrom(slot)
		}
		used := offset + s.used
		if h.solarPeak != 0 {
			used -= h.generated(slot)
		}
		out[i] = used / int64(SlotsPerHour)
		s.used += s.watts
	}
}

func (m *Meter) decivolts(out []int64, from Slot) {
	site := dice(hash(m.seed+streamHouse, 2))
	mean := 2280 + site.roll(140)
	for i := range out {
		slot := from + Slot(i)
		d := dice(hash(m.seed+streamVoltage, int64(slot)))
		out[i] = mean + wander(m.seed+streamDrift, slot, 8, 45) + wander(m.seed+streamRipple, slot, 2, 9) + d.spread(2)
	}
}

// wander runs in straight lines between random heights in (-reach, reach), 2^stepBits slots apart.
func wander(seed uint64, slot Slot, stepBits uint8, reach int64) int64 {
	step, past := int64(slot>>stepBits), int64(slot)&(1<<stepBits-1)
	left, right := dice(hash(seed, step)), dice(hash(seed, step+1))
	return (left.spread(reach)*(1<<stepBits-past) + right.spread(reach)*past) >> stepBits
}
