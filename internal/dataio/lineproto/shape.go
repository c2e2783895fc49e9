package lineproto

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A collector's lines differ only in their ids, ignored tags, values and times. So a plain
// line that was accepted is kept as a shape: its fixed text, the holes in it,
// and its channels. A later line of that shape needs only its holes read.
type shape struct {
	steps    []step
	channels [][]byte
	// next is the shape that last followed this one.
	next *shape
}

// A step is fixed text and the hole after it.
type step struct {
	text string
	hole hole
	// first is the text's first 16 bytes, and mask covers as many as it has.
	first, mask [2]uint64
}

func newStep(text []byte, kind hole) step {
	s := step{text: string(text), hole: kind}
	for i, c := range text[:min(len(text), 16)] {
		s.first[i/8] |= uint64(c) << (i % 8 * 8)
		s.mask[i/8] |= 0xff << (i % 8 * 8)
	}
	return s
}

type hole uint16

const (
	holeFeeder hole = iota
	holeMeter
	holeValue
	// holeIgnored, plus its place among them, is for a tag that is ignored.
	holeIgnored
)

const (
	maxShapes = 16
	// After shapePatience lines in a row that fit no shape, only one in shapeRetry is tried, or learnt.
	shapePatience = 2 * maxShapes
	shapeRetry    = 64
)

// shapes are those of one stream's recent lines.
type shapes struct {
	known  []*shape
	last   *shape
	misses int

	// The holes of the line that last fitted.
	ids       [holeValue][]byte
	ignored   ignoredTags
	values    []float64
	timestamp int64
	hasTime   bool
}

func (s *shapes) worthTrying() bool { return s.misses < shapePatience || s.misses%shapeRetry == 0 }

// read returns the size of the first line of text, or zero if it fits no shape.
// That line's shape is then s.last.
func (s *shapes) read(text []byte) (size int) {
	if s.misses++; s.last == nil || !s.worthTrying() {
		return 0
	}
	text = text[:min(len(text), MaxLineBytes)]
	guess := s.last.next
	size = s.fit(guess, text)
	for i := 0; size == 0 && i < len(s.known); i++ {
		if s.known[i] != s.last.next {
			guess = s.known[i]
			size = s.fit(guess, text)
		}
	}
	if size > 0 {
		s.last.next, s.last, s.misses = guess, guess, 0
	}
	return size
}

// fit accepts only what readPlain would.
func (s *shapes) fit(shape *shape, text []byte) (size int) {
	s.ids[holeFeeder], s.ignored, s.values = nil, 0, s.values[:0]
	at := 0
	for i := range shape.steps {
		step, rest := &shape.steps[i], text[at:]
		if len(step.text) > 16 || len(rest) < 16 {
			if len(rest) < len(step.text) || string(rest[:len(step.text)]) != step.text {
				return 0
			}
		} else if (binary.LittleEndian.Uint64(rest)^step.first[0])&step.mask[0]|(binary.LittleEndian.Uint64(rest[8:])^step.first[1])&step.mask[1] != 0 {
			return 0
		}
		start := at + len(step.text)
		if step.hole == holeValue {
			var value float64
			value, at = numberAt(text, start)
			s.values = append(s.values, value)
		} else if at = asciiWordEnd(text, start); step.hole < holeValue {
			s.ids[step.hole] = text[start:at]
		} else {
			s.ignored = s.ignored.with(int(step.hole-holeIgnored), text[start:at])
		}
		if at == start {
			return 0
		}
	}
	if s.hasTime = at < len(text) && text[at] == ' '; s.hasTime {
		start := at + 1
		if s.timestamp, at = integerAt(text, start); at == start {
			return 0
		}
	}
	if at < len(text) && text[at] == '\r' {
		at++
	}
	if at == len(text) || text[at] != '\n' {
		return 0
	}
	return at + 1
}

// learn keeps the shape of text, which readPlain has read into l, and which has the given ids.
func (s *shapes) learn(text []byte, l *line, feeder, meter []byte) {
	// Holes are found by where names lie in text, and those with escapes lie elsewhere.
	offset := func(name []byte) (int, bool) {
		at := cap(text) - cap(name)
		return at, at >= 0 && at < len(text) && &text[at] == &name[0]
	}
	learnt, at := new(shape), 0
	add := func(kind hole, start, end int) {
		learnt.steps, at = append(learnt.steps, newStep(text[at:start], kind)), end
	}
	type word struct {
		hole hole
		text []byte
	}
	words := []word{{holeFeeder, feeder}, {holeMeter, meter}}
	for _, t := range l.ignored {
		words = append(words, word{holeIgnored + hole(t.place), t.value})
	}
	slices.SortFunc(words, func(a, b word) int { return cap(b.text) - cap(a.text) })
	for _, w := range words {
		if w.text != nil {
			start, inText := offset(w.text)
			if !inText || asciiWordEnd(text, start) != start+len(w.text) {
				return
			}
			add(w.hole, start, start+len(w.text))
		}
	}
	for _, f := range l.fields {
		start, inText := offset(f.key)
		if !inText {
			return
		}
		start += len(f.key) + len("=")
		add(holeValue, start, start+bytes.IndexAny(text[start:], ", \r\n"))
		learnt.channels = append(learnt.channels, l.appendChannel(nil, f.key))
	}
	if learnt.next = learnt; len(s.known) == maxShapes {
		s.known = slices.Delete(s.known, 0, 1)
	}
	if s.known = append(s.known, learnt); s.last != nil {
		s.last.next = learnt
	}
	s.last = learnt
}
