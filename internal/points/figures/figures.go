// Package figures works out, when a long block is written to a file, what it gives to totals and increases
// in each hour, so that they need not read it. docs/internals/formats/segment.md gives every byte.
//
// Figures hold only what no reading outside the block can change. They rest on the rules of packages cadence
// and estimator, so a change to those needs a new version here, under which older figures go unused.
package figures

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/run"
)

const (
	version, versionShift = 2, 4

	// The flags of the first byte.
	hasAreas, plainAreas, onlyUse = 1, 2, 4
	// Those of a break.
	followed, estimated = 1, 2

	millisecond = uint64(time.Millisecond)
)

// Figures are those of one block. Their readings are valid until the next Read.
type Figures struct {
	// Count and Bytes are the block's.
	Count, Bytes int
	// Readings are its first and last, and those on both sides of each break. With OnlyUse, they are also those on both sides of each hour's edge.
	Readings run.Points
	// TailHold is a time within which a next reading is sure to be no break.
	TailHold uint64

	// HasAreas says that Walk may be called.
	HasAreas bool
	// LongestGap is no less than any after a reading that is no break.
	LongestGap uint64

	// OnlyUse says that it is of a register whose every step is plain subtraction.
	OnlyUse bool
	// TailRate is a growth in a nanosecond that its last rises vouch for.
	TailRate float64
	// silences has a bit for each edge of an hour after the first reading, which is set if the step across it is a silence, or long.
	silences uint64

	breaks []Break
	areas  []float64
}

// Break is a reading that does not simply hold until the next.
type Break struct {
	// At is its place among the Readings.
	At int
	// Hold is for a series with no declared interval.
	Hold cadence.Hold
}

// Extent returns the count of points of some figures' block, and its first and last time. The count is 0 if they are unreadable.
func Extent(data []byte) (count int, first, last int64) {
	in := reader{data: data}
	if _, count, _, readings := in.head(); !in.bad {
		first, last = readings.Times()
		return count, first, last
	}
	return 0, 0, 0
}

// Read reports whether the data are figures of a known version. Their file's checksum covers them.
func (f *Figures) Read(data []byte) bool {
	in := reader{data: data}
	flags, count, bytes, readings := in.head()
	if f.Readings.Reset(); in.bad || f.Readings.Append(&run.Run{Block: readings}) != nil || len(f.Readings.Times) < 2 {
		return false
	}
	*f = Figures{
		Count: count, Bytes: bytes, Readings: f.Readings, TailHold: in.number() * millisecond,
		HasAreas: flags&hasAreas != 0, OnlyUse: flags&onlyUse != 0, breaks: f.breaks[:0], areas: f.areas[:0],
	}
	if f.OnlyUse {
		f.silences, f.TailRate = in.number(), in.float()
	}
	if f.HasAreas {
		f.readAreas(&in, flags&plainAreas != 0)
	}
	return !in.bad && len(in.data) == 0 && uint64(f.Last().Time-f.First().Time) <= longestBlock
}

func (f *Figures) readAreas(in *reader, plain bool) {
	f.LongestGap = in.number() * millisecond
	times, next := f.Readings.Times, uint64(0)
	for n := in.number(); n > 0 && !in.bad; n-- {
		at, flags := in.number(), in.number()
		if in.require(next <= at && at < uint64(len(times)-1)); !in.bad {
			h := cadence.Hold{End: times[at] + int64(in.number()), Measured: in.number(), Followed: flags&followed != 0, Estimated: flags&estimated != 0}
			f.breaks, next = append(f.breaks, Break{int(at), h}), at+1
		}
	}
	for plain && len(in.data) > 0 && !in.bad {
		f.areas = append(f.areas, in.float())
	}
	if !plain {
		grain := block.Grain(in.number())
		for len(in.data) > 0 && !in.bad {
			code := in.number()
			f.areas = append(f.areas, grain.Area(int64(code>>1)^-int64(code&1)))
		}
	}
}

// First returns the block's first reading.
func (f *Figures) First() run.Reading { return f.Readings.At(0) }

// Last returns its last.
func (f *Figures) Last() run.Reading { return f.Readings.At(len(f.Readings.Times) - 1) }

// Walk goes from the first reading to the last. It gives each break, and the stretches between them in which every reading holds until the next.
// Those are cut at the edges of hours, and their area is each value times the nanoseconds for which it held.
func (f *Figures) Walk(steady func(from, to int64, area float64), broken func(Break)) {
	times, areas := f.Readings.Times, f.areas
	until := func(from, end int64) {
		for ; from < end && len(areas) > 0; areas = areas[1:] {
			to := min(nextHour(from), end)
			steady(from, to, areas[0])
			from = to
		}
	}
	from := times[0]
	for _, b := range f.breaks {
		until(from, times[b.At])
		broken(b)
		from = times[b.At+1]
	}
	until(from, times[len(times)-1])
}

// MissesNone reports whether a block has a reading in every interval. With none declared, it goes by its last gaps.
func (f *Figures) MissesNone(declared cadence.Interval) bool {
	return f.HasAreas && len(f.breaks) == 0 && cmp.Or(declared, cadence.Interval(cadence.IntervalOf(f.TailHold))).MissesNone(f.LongestGap)
}

// IsSilentAt reports whether the step across an hour's edge in the block is a silence, or long.
func (f *Figures) IsSilentAt(edge int64) bool {
	return f.silences>>(uint64(edge-nextHour(f.First().Time))/block.Hour)&1 != 0
}

// nextHour returns the first edge after a time.
func nextHour(t int64) int64 { return t - (t%block.Hour+block.Hour)%block.Hour + block.Hour }

// reader yields zeros after a fault, so that callers need check only once.
type reader struct {
	data []byte
	bad  bool
}

func (r *reader) require(ok bool) {
	if !ok {
		r.data, r.bad = nil, true
	}
}

func (r *reader) head() (flags uint64, count, bytes int, readings block.Block) {
	flags, points, size := r.number(), r.number(), r.number()
	readings, rest, err := block.Cut(r.data)
	r.data = rest
	r.require(err == nil && flags>>versionShift == version && 0 < points && points <= block.MaxPoints && size <= math.MaxInt32)
	return flags, int(points), int(size), readings
}

func (r *reader) number() uint64 {
	number, width := binary.Uvarint(r.data)
	if r.require(width > 0); r.bad {
		return 0
	}
	r.data = r.data[width:]
	return number
}

func (r *reader) float() float64 {
	if r.require(len(r.data) >= 8); r.bad {
		return 0
	}
	bits := binary.LittleEndian.Uint64(r.data)
	r.data = r.data[8:]
	return math.Float64frombits(bits)
}
