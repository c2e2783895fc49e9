package plan

import (
	"bytes"
	"iter"
	"slices"
)

const (
	// Up to fewLanes are searched one by one.
	fewLanes = 8
	// These are about what each takes in memory, with its share of the slices' and maps' spare room.
	laneBytes, groupBytes, cellBytes, indexBytes = 256, 12, 24, 32
)

// table holds the unfinished groups of a stage.
type table struct {
	// Each group has so many cells and tallies.
	cells, tallies int
	// lanes are in order of arrival. The slice has spare ones beyond its length.
	lanes []*lane
	// index is nil while they are few.
	index  map[string]*lane
	latest *lane
	bytes  int
}

// lane is the groups that have the same names.
type lane struct {
	table *table
	key   []byte
	// times are in order of arrival, and so are the groups' cells and tallies.
	times   []int64
	cells   []cell
	tallies []tally
	// index is nil while the times ascend.
	index  map[int64]int
	latest int
}

// group is valid until its lane gets another.
type group struct {
	cells   []cell
	tallies []tally
}

func (t *table) lane(key []byte) *lane {
	if t.latest == nil || !bytes.Equal(t.latest.key, key) {
		if t.latest = t.find(key); t.latest == nil {
			t.latest = t.add(key)
		}
	}
	return t.latest
}

func (t *table) find(key []byte) *lane {
	if t.index != nil {
		return t.index[string(key)]
	}
	for _, l := range t.lanes {
		if bytes.Equal(l.key, key) {
			return l
		}
	}
	return nil
}

func (t *table) add(key []byte) *lane {
	n := len(t.lanes)
	if t.lanes = slices.Grow(t.lanes, 1)[:n+1]; t.lanes[n] == nil {
		t.lanes[n] = new(lane)
	}
	l := t.lanes[n]
	*l = lane{table: t, key: append(l.key[:0], key...), times: l.times[:0], cells: l.cells[:0], tallies: l.tallies[:0]}
	if t.bytes += laneBytes + 2*len(key); n == fewLanes {
		t.index = map[string]*lane{}
		for _, each := range t.lanes {
			t.index[string(each.key)] = each
		}
	} else if n > fewLanes {
		t.index[string(key)] = l
	}
	return l
}

// reset keeps the memory of a small table, which the next stretch will likely need again.
func (t *table) reset() {
	const small = 1 << 20
	if t.bytes > small {
		t.lanes = nil
	}
	t.lanes, t.index, t.latest, t.bytes = t.lanes[:0], nil, nil, 0
}

// group returns that of a time, which it adds if need be.
func (l *lane) group(time int64) group {
	n := len(l.times)
	at, found := l.latest, true
	switch {
	case l.index == nil && (n == 0 || time > l.times[n-1]):
		found = false
	case l.times[at] == time:
	case at+1 < n && l.times[at+1] == time: // meters mostly report in the same buckets
		at++
	case l.index != nil:
		at, found = l.index[time]
	default:
		if at, found = slices.BinarySearch(l.times, time); !found {
			l.index, l.table.bytes = make(map[int64]int, n), l.table.bytes+n*indexBytes
			for i, each := range l.times {
				l.index[each] = i
			}
		}
	}
	if !found {
		at = n
		l.add(time)
	}
	l.latest = at
	return l.at(at)
}

func (l *lane) add(time int64) {
	t := l.table
	if l.index != nil {
		l.index[time], t.bytes = len(l.times), t.bytes+indexBytes
	}
	l.times, t.bytes = append(l.times, time), t.bytes+groupBytes+t.cells*cellBytes
	for range t.cells {
		l.cells = append(l.cells, cell{})
	}
	for range t.tallies {
		n := len(l.tallies)
		l.tallies = slices.Grow(l.tallies, 1)[:n+1]
		l.tallies[n].reset(&t.bytes)
	}
}

func (l *lane) at(i int) group {
	t := l.table
	return group{l.cells[i*t.cells:][:t.cells], l.tallies[i*t.tallies:][:t.tallies]}
}

// inOrder gives the places of the groups in time order.
func (l *lane) inOrder() iter.Seq[int] {
	return func(yield func(int) bool) {
		times := l.times
		if l.index != nil {
			times = slices.Sorted(slices.Values(times))
		}
		for at, time := range times {
			if l.index != nil {
				at = l.index[time]
			}
			if !yield(at) {
				return
			}
		}
	}
}
