package lineproto

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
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

// Ignore changes IgnoredTags in the middle of a stream.
func (p *Parser) Ignore(tags []string) {
	if !slices.Equal(tags, p.IgnoredTags) {
		p.IgnoredTags, p.shapes, p.readings = tags, shapes{}, readings{}
	}
}

// seenReading is what the accepted lines have given one reading: one value under several tags, or several values under the same tags.
// Lines are counted modulo 2³², and tags are cut to as many bits, to save memory.
type seenReading struct {
	value     uint64
	tags      uint32
	firstLine uint32
	// varies says how later lines differ from the first, from variedLine on.
	variedLine uint32
	varies     difference
}

type difference uint8

const (
	inTags difference = 1 << iota
	inValue
)

// readings has the recent ones, by a hash of their keys.
type readings struct {
	recent, older map[uint64]seenReading
	key           []byte
}

// claim goes only by earlier lines, so it gives the same verdict if the lines are parsed again.
func (r *readings) claim(p *point, line int) error {
	r.key = append(append(append(append(append(r.key[:0], p.feeder...), 0), p.meter...), 0), p.channel...)
	r.key = binary.LittleEndian.AppendUint64(r.key, uint64(p.time))
	key := maphash.Bytes(ignoredSeed, r.key)
	given := seenReading{value: math.Float64bits(p.value), tags: uint32(p.ignored), firstLine: uint32(line)}
	for _, known := range [...]map[uint64]seenReading{r.recent, r.older} {
		if seen, has := known[key]; has {
			if rival := seen.add(given); rival > 0 {
				return fmt.Errorf("%.64q would replace the value of line %d, from which only tags that are ignored tell it apart", p.channel, line-rival)
			}
			known[key] = seen
			return nil
		}
	}
	if r.recent == nil || len(r.recent) == remembered {
		r.recent, r.older = map[uint64]seenReading{}, r.recent
	}
	r.recent[key] = given
	return nil
}

// add takes one more line. If an earlier one differs from it in both tags and value, it only returns how far back that is.
func (s *seenReading) add(given seenReading) (rival int) {
	linesSince := func(earlier uint32) int { return int(int32(given.firstLine - earlier)) }
	var differs difference
	if given.tags != s.tags {
		differs |= inTags
	}
	if given.value != s.value {
		differs |= inValue
	}
	switch {
	case differs == 0 || linesSince(s.firstLine) <= 0:
	case differs == inTags|inValue:
		return linesSince(s.firstLine)
	case s.varies == 0:
		s.varies, s.variedLine = differs, given.firstLine
	case s.varies != differs:
		return linesSince(s.variedLine)
	}
	return 0
}
