// Package follow holds a client's copies of the recent windows that it is often asked for.
//
// A copy answers a query only after a read check that began after the query did, whose
// reply brings the writes since the copy's place in the log. So it is as current as a
// scan. Package route makes the calls; this one has the points, and decides what to keep.
package follow

import (
	"slices"
	"sort"
	"sync"
	"unsafe"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store/prefetch"
	"meterline/internal/wire/protocol"
)

// Copy has all of one feeder's points at times from From on. One goroutine changes it, and any may read.
type Copy struct {
	Feeder string
	From   int64
	// Parts tile the feeder's keys, and are for the goroutine that changes the copy.
	Parts []*Part

	mu sync.RWMutex
	// series is in key order. Some may be added while a reader is between two fetches.
	series []series
	// bytes is its memory now, and filledBytes when it was new.
	bytes, filledBytes int64
}

// Part is the keys of a copy that lie, as far as is known, in one range.
type Part struct {
	Span keys.Span
	At   protocol.Bookmark
	// Record says which meters have been on other feeders too. It is no older than the points, or nil.
	Record *whereabouts.Record
	// Checked is the latest round whose read check it has had, and Asked the latest that may yet bring one.
	Checked, Asked Round
	// Tried has the keepers that have failed it or been slow since the last check, and Open counts its calls.
	Tried []string
	Open  int
}

// series holds its latest points decoded, since a short block costs far more to decode than to copy.
type series struct {
	times  []int64
	values []float64
	// blocks has the points before times[0]. Its others do not count.
	blocks              []byte
	key, meter, channel string
}

const (
	seriesBytes = int64(unsafe.Sizeof(series{}))
	pointBytes  = 16
)

// Split puts two parts in the place of p, whose span becomes empty. Both are as current as it was.
func (c *Copy) Split(p *Part, at keys.Key) (left, right *Part) {
	left = &Part{Span: keys.Span{Start: p.Span.Start, End: at}, At: p.At, Record: p.Record, Checked: p.Checked}
	right = &Part{Span: keys.Span{Start: at, End: p.Span.End}, At: p.At, Record: p.Record, Checked: p.Checked}
	i := slices.Index(c.Parts, p)
	c.Parts = slices.Replace(c.Parts, i, i+1, left, right)
	p.Span = keys.Span{}
	return left, right
}

// hasAllOf reports whether a meter is known to be on no other feeder. Only a range that has its points can know.
func (c *Copy) hasAllOf(meter string, span keys.Span) bool {
	at := slices.IndexFunc(c.Parts, func(p *Part) bool { return p.Span.Covers(span) })
	if at < 0 {
		return false
	}
	others, known := c.Parts[at].Record.Others(span)
	first := seek(c.series, span.Start.Series)
	return known && len(others) == 0 && first < len(c.series) && c.series[first].meter == meter && len(c.series[first].times) > 0
}

// apply writes a valid batch into the copy, and returns the meters of the series that are new.
func (c *Copy) apply(points batch.Batch) (meters []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var added []series
	var names namer
	rest := c.series
	for r := points.Reader(); r.Next(); {
		rest = rest[seek(rest, r.Series()):]
		if len(rest) > fetchAhead {
			ahead := &rest[fetchAhead]
			last := max(len(ahead.times)-1, 0)
			prefetch.Slice(ahead.times[last:])
			prefetch.Slice(ahead.values[last:])
		}
		var s *series
		if len(rest) > 0 && rest[0].key == string(r.Series()) {
			s = &rest[0]
		} else {
			added = append(added, names.series(r.Series()))
			s = &added[len(added)-1]
			meters, c.bytes = append(meters, s.meter), c.bytes+s.fixedBytes()
		}
		before := cap(s.times)
		s.add(r.Points())
		if cap(s.times) != before {
			c.bytes += int64(cap(s.times)) * pointBytes // the old room may be part of a slab that others keep
		}
	}
	if len(added) > 0 {
		c.insert(added)
	}
	return meters
}

func (c *Copy) insert(added []series) {
	all := make([]series, 0, len(c.series)+len(added))
	for _, s := range c.series {
		for len(added) > 0 && added[0].key < s.key {
			all, added = append(all, added[0]), added[1:]
		}
		all = append(all, s)
	}
	c.series = append(all, added...)
}

// seek returns the place of the first series at or after key, which is usually near the front.
func seek[T keys.Text](list []series, key T) int {
	end := 1
	for end < len(list) && list[end-1].key < string(key) {
		end *= 2
	}
	first := end / 2
	return first + sort.Search(min(end, len(list))-first, func(i int) bool { return list[first+i].key >= string(key) })
}

func (s *series) add(times []int64, values []float64) {
	if len(s.blocks) > 0 && times[0] < s.times[0] {
		s.times, s.values = s.appendPoints(nil, nil, keys.MinTime, keys.MaxTime)
		s.blocks = nil
	}
	if n := len(s.times); n == 0 || s.times[n-1] < times[0] {
		s.times, s.values = append(s.times, times...), append(s.values, values...)
		return
	}
	// Count the new times, make room for them, and merge from the back.
	old, extra := len(s.times), 0
	for _, t := range times {
		if _, found := slices.BinarySearch(s.times, t); !found {
			extra++
		}
	}
	s.times, s.values = append(s.times, times[:extra]...), append(s.values, values[:extra]...)
	for i, j, out := old-1, len(times)-1, old+extra-1; j >= 0; out-- {
		if i >= 0 && s.times[i] > times[j] {
			s.times[out], s.values[out] = s.times[i], s.values[i]
			i--
			continue
		}
		if i >= 0 && s.times[i] == times[j] {
			i--
		}
		s.times[out], s.values[out] = times[j], values[j]
		j--
	}
}

// appendPoints appends those at the times from <= t < to.
func (s *series) appendPoints(times []int64, values []float64, from, to int64) ([]int64, []float64) {
	if len(s.blocks) > 0 && from < s.times[0] {
		times, values = appendBlocks(times, values, s.blocks, from, min(to, s.times[0]))
	}
	first, end := between(s.times, from, to)
	return append(times, s.times[first:end]...), append(values, s.values[first:end]...)
}

// appendBlocks needs blocks that are known to decode.
func appendBlocks(times []int64, values []float64, blocks []byte, from, to int64) ([]int64, []float64) {
	for len(blocks) > 0 {
		var b block.Block
		b, blocks, _ = block.Cut(blocks)
		if first, last := b.Times(); first >= to || last < from {
			continue
		}
		n := len(times)
		times, values, _ = b.Decode(times, values)
		first, end := between(times[n:], from, to)
		if first > 0 {
			copy(times[n:], times[n+first:n+end])
			copy(values[n:], values[n+first:n+end])
		}
		times, values = times[:n+end-first], values[:n+end-first]
	}
	return times, values
}

// between finds the times from <= t < to, which are usually nearly all.
func between(times []int64, from, to int64) (first, end int) {
	const near = 16
	if end = len(times); end > near && times[near] < from {
		first, _ = slices.BinarySearch(times, from)
	}
	for first < end && times[first] < from {
		first++
	}
	if end-first > near && times[end-near] >= to {
		end, _ = slices.BinarySearch(times, to)
	}
	for end > first && times[end-1] >= to {
		end--
	}
	return first, max(first, end)
}
