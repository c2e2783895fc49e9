// Package meters makes up a utility's fleet and its readings.
//
// A reading is a pure function of the seed, the meter, the channel and the
// time. Any stretch of any meter can be had without making what came before,
// so an answer can be checked without storing what was written.
package meters

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

const (
	// MaxMeters bounds a fleet, so that every meter has an eight-digit number.
	MaxMeters  = 1 << numberBits
	numberBits = 26
	numberBase = 20_000_000

	smallestFeeder = 5
	largestFeeder  = 5000
	// feederSkew makes the mean size 1,500.
	feederSkew = 2.34

	movedPercent = 3
	// pageBits sets how many meters share an entry of Fleet.pages.
	pageBits = 8
)

// Config describes a fleet. Equal configs give equal fleets on every machine.
type Config struct {
	Seed   uint64
	Meters int
	// Now dates the feeder changes: they fall in the 90 days before it, more
	// often recently, and a few in the hour after it.
	Now     time.Time
	Clock   Clock
	HeadEnd HeadEnd
}

// Switch has a share of the meters whose homes are the feeders First <= f < End come to those at one slot, from a neighbour.
type Switch struct {
	First, End, Percent int
	At                  Slot
}

// Fleet is a set of meters on feeders, both counted from zero. It takes about
// 1 MB for 40 million meters, and is safe for concurrent use.
type Fleet struct {
	config Config
	seed   uint64
	now    Slot
	// starts[f] is the first meter whose home is feeder f. The last entry is the fleet's size.
	starts []int32
	// pages[i>>pageBits] is a feeder at or before the home of meter i.
	pages    []int32
	names    []string
	switched Switch
}

// New lays out a fleet.
func New(config Config) (*Fleet, error) {
	if config.Meters < 1 || config.Meters > MaxMeters {
		return nil, fmt.Errorf("a fleet has 1 to %d meters, not %d", MaxMeters, config.Meters)
	}
	f := &Fleet{config: config, seed: hash(config.Seed, 0), now: SlotOf(config.Now.UnixNano())}
	for start := 0; start < config.Meters; {
		feeder := len(f.starts)
		f.starts = append(f.starts, int32(start))
		f.names = append(f.names, strconv.Itoa(feeder+1))
		u := fraction(hash(f.seed+streamFeeder, int64(feeder)))
		size := smallestFeeder + int((largestFeeder-smallestFeeder)*math.Pow(u, feederSkew))
		start = min(start+size, config.Meters)
		for len(f.pages)<<pageBits < start {
			f.pages = append(f.pages, int32(feeder))
		}
	}
	f.starts = append(f.starts, int32(config.Meters))
	return f, nil
}

// Len returns the number of meters.
func (f *Fleet) Len() int { return f.config.Meters }

// Feeders returns the number of feeders.
func (f *Fleet) Feeders() int { return len(f.names) }

// FeederName returns a feeder's id. Ids count from "1", so they sort as the feeders do.
func (f *Fleet) FeederName(feeder int) string { return f.names[feeder] }

// Members returns the meters first <= i < end whose home is the feeder.
func (f *Fleet) Members(feeder int) (first, end int) {
	return int(f.starts[feeder]), int(f.starts[feeder+1])
}

// Nearby returns a span that holds every meter that was ever on the feeder.
func (f *Fleet) Nearby(feeder int) (first, end int) {
	return int(f.starts[max(feeder-1, 0)]), int(f.starts[min(feeder+2, f.Feeders())])
}

// Meter is one meter of a fleet. It is cheap to make and need not be kept.
type Meter struct {
	// Number is unique in the fleet, and says nothing of the feeder.
	Number uint32
	// Home is its feeder from the slot Moved on, and Former its feeder before.
	// Most meters never moved, and then the two are equal.
	Home, Former int
	Moved        Slot
	// Switched says that it moves in the Switch.
	Switched bool
	Clock    Clock
	HeadEnd  HeadEnd

	seed uint64
}

// Meter returns meter i, for 0 <= i < Len.
func (f *Fleet) Meter(i int) (m Meter) {
	home := int(f.pages[i>>pageBits])
	for int(f.starts[home+1]) <= i {
		home++
	}
	seed := hash(f.seed+streamMeter, int64(i))
	m.Number, m.Home, m.Former, m.Moved, m.seed = f.number(i), home, home, math.MinInt64, seed

	d := dice(seed)
	m.Clock = f.config.Clock.resolve(d.roll(100))
	m.HeadEnd = f.config.HeadEnd.resolve(d.roll(100))
	if d.roll(100) < movedPercent && f.Feeders() > 1 {
		m.Former = home + 1
		if home > 0 && (d.roll(2) == 0 || m.Former == f.Feeders()) {
			m.Former = home - 1
		}
		u := fraction(uint64(d))
		m.Moved = f.now + SlotsPerHour - Slot(float64(90*SlotsPerDay)*u*u*u)
	}
	if s := &f.switched; s.First <= home && home < s.End && f.Feeders() > 1 && int(hash(seed, 0)%100) < s.Percent {
		if m.Former, m.Moved, m.Switched = home+1, s.At, true; home > 0 && m.Former == s.End {
			m.Former = home - 1
		}
	}
	return m
}

// WithSwitch returns the same fleet, but for that.
func (f Fleet) WithSwitch(s Switch) *Fleet {
	f.switched = s
	return &f
}

// number shuffles the meters. Each step is a bijection on numberBits bits.
func (f *Fleet) number(i int) uint32 {
	const mask = MaxMeters - 1
	x := (uint32(i) + uint32(f.seed)) & mask
	for _, odd := range [...]uint32{0x1b873593, 0x2c1b3c6d, 0x297a2d39} {
		x = x * odd & mask
		x ^= x >> (numberBits / 2)
	}
	return numberBase + x
}

// Name returns the meter's id.
func (m *Meter) Name() string { return strconv.FormatUint(uint64(m.Number), 10) }

// FeederAt returns the feeder under which the meter reports the slot's reading.
func (m *Meter) FeederAt(slot Slot) int {
	if slot < m.Moved {
		return m.Former
	}
	return m.Home
}

// OnFeeder narrows the slots from <= s < to to those spent on the feeder.
func (m *Meter) OnFeeder(feeder int, from, to Slot) (Slot, Slot) {
	switch feeder {
	case m.Home:
		from = max(from, m.Moved)
	case m.Former:
		to = min(to, m.Moved)
	default:
		to = from
	}
	return from, max(from, to)
}
