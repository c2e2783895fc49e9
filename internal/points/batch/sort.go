package batch

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Sorting is by radix. Keys are long, but in any one write few of their bits
// vary. So the first of those bits are packed into one word above each point's
// index, the words are sorted, and points that tie are sorted again in the same way.
type sorter struct {
	words, spare []uint64
	windows      []window
	points       []point
}

// A window is 16 bytes of a key, padded with zeros.
type window [2]uint64

const (
	windowSize = 16
	indexBits  = 32
	// Fewer points than this are compared instead.
	minRadix = 48
	// Points that have fewer bytes of keys each than this mostly share them, and so lie in runs.
	sharedKeyBytes = 4
)

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

func (b *Builder) sort() {
	s, n := &b.sorter, len(b.points)
	s.words, s.spare, s.windows = resize(s.words, n), resize(s.spare, n), resize(s.windows, n)
	b.names = slices.Grow(b.names, windowSize)
	if len(b.names) < n*sharedKeyBytes {
		b.sortRuns()
	} else {
		for i := range s.words {
			s.words[i] = uint64(i)
		}
		b.sortWords(s.words, 0)
	}

	sorted := resize(s.points, n)[:0]
	for _, word := range s.words {
		p := b.points[uint32(word)]
		if last := len(sorted) - 1; last >= 0 && sorted[last].time == p.time && b.sameSeries(sorted[last].series, p.series) {
			sorted = sorted[:last]
		}
		sorted = append(sorted, p)
	}
	b.points, s.points = sorted, b.points
}

// A run is points of one series that were added together and in order, as history is. Only its first need be sorted.
func (b *Builder) beginsRun(i int) bool {
	return i == 0 || b.points[i].series != b.points[i-1].series || b.points[i].time <= b.points[i-1].time
}

// sortRuns leaves the sorter with the sorted words of all points.
func (b *Builder) sortRuns() {
	words := b.sorter.words[:0]
	for i := range b.points {
		if b.beginsRun(i) {
			words = append(words, uint64(i))
		}
	}
	b.sortWords(words, 0)
	firsts, words := append(b.sorter.spare[:0], words...), words[:0]
	for len(firsts) > 0 {
		start, series, overlap := len(words), b.points[uint32(firsts[0])].series, false
		for ; len(firsts) > 0 && b.sameSeries(b.points[uint32(firsts[0])].series, series); firsts = firsts[1:] {
			first := int(uint32(firsts[0]))
			overlap = overlap || len(words) > start && b.points[first].time <= b.points[words[len(words)-1]].time
			for i := first; i == first || i < len(b.points) && !b.beginsRun(i); i++ {
				words = append(words, uint64(i))
			}
		}
		if overlap {
			b.sortByComparing(words[start:])
		}
	}
}

// Places returns where each point is now, in the order of adding. A point that gave way has the place of the one that won.
// All must have been added before the one Sort.
func (b *Builder) Places() []int32 {
	s := &b.sorter
	places := make([]int32, max(len(s.words), len(b.points)))
	if len(s.words) == 0 {
		for i := range places {
			places[i] = int32(i)
		}
	}
	at := -1
	for i, word := range s.words {
		if i == 0 || len(s.words) == len(b.points) || b.compare(&s.points[uint32(word)], &b.points[at]) != 0 {
			at++
		}
		places[uint32(word)] = int32(at)
	}
	return places
}

// sortWords sorts by key, then index, points whose keys agree before byte `depth`.
func (b *Builder) sortWords(words []uint64, depth uint32) {
	if len(words) >= minRadix {
		varying, more := b.readWindows(words, depth)
		for varying == (window{}) && more {
			depth += windowSize
			varying, more = b.readWindows(words, depth)
		}
		if varying != (window{}) {
			b.sorter.radixSort(words, b.sorter.abbreviate(words, varying))
			for start, end := 0, 1; start < len(words); start, end = end, end+1 {
				for end < len(words) && words[end]>>indexBits == words[start]>>indexBits {
					end++
				}
				if end-start > 1 {
					b.sortWords(words[start:end], depth)
				}
			}
			return
		}
	}
	b.sortByComparing(words)
}

func (b *Builder) sortByComparing(words []uint64) {
	slices.SortFunc(words, func(x, y uint64) int {
		if order := b.compare(&b.points[uint32(x)], &b.points[uint32(y)]); order != 0 {
			return order
		}
		return cmp.Compare(uint32(x), uint32(y))
	})
}

// readWindows returns the bits in which the keys' windows differ, and whether some key goes on after.
func (b *Builder) readWindows(words []uint64, depth uint32) (varying window, more bool) {
	names, windows := b.names[:cap(b.names)], b.sorter.windows[:len(words)]
	var longest uint32
	for i, word := range words {
		series := b.points[uint32(word)].series
		skip := min(depth, series.size)
		data, size := names[series.start+skip:][:windowSize], series.size-skip
		high := binary.BigEndian.Uint64(data) &^ (^uint64(0) >> (8 * min(size, 8)))
		low := binary.BigEndian.Uint64(data[8:]) &^ (^uint64(0) >> (8 * (max(size, 8) - 8)))
		windows[i], longest = window{high, low}, max(longest, size)
		varying[0] |= high ^ windows[0][0]
		varying[1] |= low ^ windows[0][1]
	}
	return varying, longest > windowSize
}

// abbreviate puts each window's first varying bits above the index, and returns how many.
func (s *sorter) abbreviate(words []uint64, varying window) (width int) {
	for i, word := range words {
		words[i] = word & (1<<indexBits - 1)
	}
	for half, mask := range varying {
		for mask != 0 && width < 64-indexBits {
			top := bits.Len64(mask)
			size := min(bits.LeadingZeros64(^(mask << (64 - top))), 64-indexBits-width)
			from, field := uint(top-size), uint64(1)<<size-1
			mask, width = mask&^(field<<from), width+size
			to := uint(64 - width)
			for i, w := range s.windows[:len(words)] {
				words[i] |= w[half&1] >> (from & 63) & field << (to & 63)
			}
		}
	}
	return width
}

// radixSort sorts by the words' top bits, and keeps ties in order.
func (s *sorter) radixSort(words []uint64, width int) {
	from, to := words, s.spare[:len(words)]
	for shift := uint(64-width) &^ 7; shift < 64; shift += 8 {
		var starts [256]uint32
		for _, word := range from {
			starts[byte(word>>(shift&63))]++
		}
		var total uint32
		for digit, count := range &starts {
			starts[digit], total = total, total+count
		}
		for _, word := range from {
			start := &starts[byte(word>>(shift&63))]
			to[*start] = word
			*start++
		}
		from, to = to, from
	}
	if &from[0] != &words[0] {
		copy(words, from)
	}
}
