package batch

import (
	"encoding/binary"
	"math"

	"meterline/internal/points/keys"
)

// From returns b without its readings from before a time, or nil if nothing is left.
func (b Batch) From(oldest int64) Batch {
	if b.earliest() >= oldest {
		return b
	}
	var kept Builder
	for r := b.Reader(); r.Next(); {
		times, values := r.Points()
		for i, at := range times {
			if at >= oldest || r.Series()[0] != keys.SpacePoints {
				kept.Add(r.Series(), at, values[i])
			}
		}
	}
	return kept.encodeAll()
}

// Without returns b without the series at some ascending positions, or nil if nothing is left.
func (b Batch) Without(positions []uint32) Batch {
	if len(positions) == 0 {
		return b
	}
	var kept Builder
	for r, at := b.Reader(), uint32(0); r.Next(); at++ {
		if len(positions) > 0 && positions[0] == at {
			positions = positions[1:]
			continue
		}
		times, values := r.Points()
		for i := range times {
			kept.Add(r.Series(), times[i], values[i])
		}
	}
	return kept.encodeAll()
}

// Positions returns those of the series that a test picks.
func (b Batch) Positions(picks func(series []byte, times []int64) bool) (positions []uint32) {
	for r, at := b.Reader(), uint32(0); r.Next(); at++ {
		if times, _ := r.Points(); picks(r.Series(), times) {
			positions = append(positions, at)
		}
	}
	return positions
}

// encodeAll returns nil if there are no points.
func (b *Builder) encodeAll() Batch {
	if b.Len() == 0 {
		return nil
	}
	b.Sort()
	all, _ := b.Encode(nil, 0, b.Len(), math.MaxInt32)
	return all
}

// earliest returns a time that no point is before.
// No usual record is before the base, so it steps over those without reading their times.
func (b Batch) earliest() int64 {
	r := b.parser()
	defer r.release()
	earliest := r.base
	for r.next() {
		times, _ := r.points()
		earliest = min(earliest, times[0])
		at, tail, channel, records := r.at, r.tail, r.channel, 0
		lastAt, lastTail, lastChannel := at, tail, channel
		for end := min(r.end, len(r.data)-8); at < end; records++ {
			word := binary.LittleEndian.Uint64(r.data[at:])
			size := usualSize(word)
			if size >= unusual {
				break
			}
			lastAt, lastTail, lastChannel = at, tail, channel
			tail, channel = usualKey(word, tail, channel)
			at += size
		}
		// The last is left to r.next, since the record after it may count from its time.
		if records > 1 {
			r.skipTo(lastAt, records-1, lastTail, lastChannel)
		}
	}
	return earliest
}
