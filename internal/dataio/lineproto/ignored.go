package lineproto

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
)

// A tag that is ignored can be all that tells two readings apart, if it was named by mistake. So a line must not replace another's value that had other such tags.

// remembered is how many points are compared at least, and half as many as at most.
const remembered = 250_000

// MostIgnoringBytes bounds the memory that a Parser takes for IgnoredTags.
const MostIgnoringBytes = 2 * remembered * 48

var ignoredSeed = maphash.MakeSeed()

// ignoredTags is a hash of those that a line has, in any order.
type ignoredTags uint64

// with takes a tag's place in Parser.IgnoredTags.
func (t ignoredTags) with(place int, value []byte) ignoredTags {
	return t + ignoredTags(maphash.Bytes(ignoredSeed, value)*uint64(2*place+1))
}

type firstReading struct {
	line  int
	tags  ignoredTags
	value uint64
}

// readings has the first line of each recent reading, by a hash of its key.
type readings struct {
	recent, older map[uint64]firstReading
	key           []byte
}

// claim gives the same verdict if the lines are parsed again.
func (r *readings) claim(p *point, line int) error {
	r.key = append(append(append(append(append(r.key[:0], p.feeder...), 0), p.meter...), 0), p.channel...)
	r.key = binary.LittleEndian.AppendUint64(r.key, uint64(p.time))
	key, value := maphash.Bytes(ignoredSeed, r.key), math.Float64bits(p.value)
	first, known := r.recent[key]
	if !known {
		first, known = r.older[key]
	}
	switch {
	case known && first.line < line && first.tags != p.ignored && first.value != value:
		return fmt.Errorf("%.64q would replace the value of line %d, from which only tags that are ignored tell it apart", p.channel, first.line)
	case known:
		return nil
	case r.recent == nil || len(r.recent) == remembered:
		r.recent, r.older = map[uint64]firstReading{}, r.recent
	}
	r.recent[key] = firstReading{line, p.ignored, value}
	return nil
}
