package read

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

// maxSeenBytes bounds a Seen. A series takes about 60 bytes, and a point up to two more unless its times are even.
const maxSeenBytes = 32 << 20

// Seen is a set of times for each of some names.
type Seen struct {
	// records has for each run its name and a block of its times, both counted.
	records []byte
	// starts are in the order of names and times, unless unsorted.
	starts         []uint32
	unsorted, full bool
	// unbounded keeps it from becoming full.
	unbounded bool

	times  []int64
	values []float64
}

var noValues [block.MaxPoints]float64

// Add takes ascending times, among which the name has had none before.
func (s *Seen) Add(name []byte, times []int64) {
	if s.full {
		return
	}
	for some := range slices.Chunk(times, block.MaxPoints) {
		start := uint32(len(s.records))
		s.records = append(binary.LittleEndian.AppendUint16(s.records, uint16(len(name))), name...)
		count := len(s.records)
		s.records = block.Append(append(s.records, 0, 0, 0, 0), some, noValues[:len(some)])
		binary.LittleEndian.PutUint32(s.records[count:], uint32(len(s.records)-count-4))
		s.unsorted = s.unsorted || len(s.starts) > 0 && s.compare(s.starts[len(s.starts)-1], start) > 0
		s.starts = append(s.starts, start)
	}
	if len(s.records)+4*len(s.starts) > maxSeenBytes && !s.unbounded {
		*s = Seen{full: true}
	}
}

// Full reports whether it has run out of room, and so forgotten everything.
func (s *Seen) Full() bool { return s.full }

// LeaveOut removes the points of a run whose times the name has.
func (s *Seen) LeaveOut(name []byte, run *Columns) {
	s.each(name, run.Times[0], run.Times[len(run.Times)-1], func(earlier []int64) {
		kept := 0
		for i, at := range run.Times {
			if _, repeats := slices.BinarySearch(earlier, at); !repeats {
				run.Times[kept], run.Values[kept], kept = at, run.Values[i], kept+1
			}
		}
		run.Times, run.Values = run.Times[:kept], run.Values[:kept]
	})
}

// Within returns a name's first and last time with from <= time < to.
func (s *Seen) Within(name []byte, from, to int64) (first, last int64, found bool) {
	first = to
	s.each(name, from, to-1, func(times []int64) {
		i, _ := slices.BinarySearch(times, from)
		if j, _ := slices.BinarySearch(times, to); i < j {
			first, last = min(first, times[i]), times[j-1]
		}
	})
	return first, last, first < to
}

// Names returns, in order, those from one up to another.
func (s *Seen) Names(from, to string) (names []string) {
	for _, start := range s.starts[s.search([]byte(from), keys.MinTime):] {
		name, _ := s.record(start)
		if string(name) >= to {
			break
		}
		names = append(names, string(name))
	}
	return slices.Compact(names)
}

func (s *Seen) record(start uint32) (name []byte, times block.Block) {
	record := s.records[start:]
	nameEnd := 2 + binary.LittleEndian.Uint16(record)
	return record[2:nameEnd], record[nameEnd+4:][:binary.LittleEndian.Uint32(record[nameEnd:])]
}

func (s *Seen) compare(a, b uint32) int {
	name, times := s.record(a)
	otherName, otherTimes := s.record(b)
	first, _ := times.Times()
	otherFirst, _ := otherTimes.Times()
	return cmp.Or(bytes.Compare(name, otherName), cmp.Compare(first, otherFirst))
}

// search returns the place of the first run that ends no earlier than a name's time.
func (s *Seen) search(name []byte, first int64) int {
	if s.unsorted {
		slices.SortFunc(s.starts, s.compare)
		s.unsorted = false
	}
	return sort.Search(len(s.starts), func(i int) bool {
		other, times := s.record(s.starts[i])
		_, end := times.Times()
		return cmp.Or(bytes.Compare(other, name), cmp.Compare(end, first)) >= 0
	})
}

// each visits those ascending times of a name that may lie from first to last.
func (s *Seen) each(name []byte, first, last int64, visit func(times []int64)) {
	for _, at := range s.starts[s.search(name, first):] {
		other, times := s.record(at)
		if start, _ := times.Times(); start > last || !bytes.Equal(other, name) {
			return
		}
		s.times, s.values, _ = times.Decode(s.times[:0], s.values[:0]) // it was made here
		visit(s.times)
	}
}
