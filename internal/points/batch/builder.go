package batch

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"meterline/internal/points/keys"
)

// Builder collects points, sorts them and cuts them into batches. The zero value is ready to use.
type Builder struct {
	points   []point
	names    []byte // series keys, shared by points added one after another
	unsorted bool
	// reordered means that Sort has taken the points out of the order of adding.
	reordered bool
	sorter    sorter
}

type point struct {
	series extent // in names
	time   int64
	value  float64
}

// Reset empties b and keeps its memory.
func (b *Builder) Reset() {
	b.points, b.names, b.unsorted, b.sorter.words = b.points[:0], b.names[:0], false, b.sorter.words[:0]
	b.reordered = false
}

// Add adds a point. It copies series.
func (b *Builder) Add(series []byte, time int64, value float64) {
	if len(b.points) > 0 {
		last := &b.points[len(b.points)-1]
		switch bytes.Compare(last.series.of(b.names), series) {
		case 0:
			b.unsorted = b.unsorted || time <= last.time
			b.points = append(b.points, point{last.series, time, value})
			return
		case 1:
			b.unsorted = true
		}
	}
	if uint64(len(b.names)+len(series)) > math.MaxUint32 {
		panic("batch: over 4 GiB of series keys in one Builder")
	}
	b.points = append(b.points, point{extent{uint32(len(b.names)), uint32(len(series))}, time, value})
	b.names = append(b.names, series...)
}

// AddBatch adds the points of a valid batch.
func (b *Builder) AddBatch(points Batch) {
	points.Walk(func(readings []Reading) {
		for i := range readings {
			b.Add(readings[i].Key().Series(), readings[i].Time, readings[i].Value())
		}
	}, func(series []byte, times []int64, values []float64) {
		for i, time := range times {
			b.Add(series, time, values[i])
		}
	})
}

// Len returns the number of points. Sort may lower it.
func (b *Builder) Len() int { return len(b.points) }

// Sort puts the points in key order. Of equal keys, the last added wins.
func (b *Builder) Sort() {
	if b.unsorted {
		b.sort()
		b.unsorted, b.reordered = false, true
	}
}

// Unsort puts the series back in the order of adding. Whoever relies on that order calls it between Sort and Add.
func (b *Builder) Unsort() {
	if b.reordered {
		b.unsort()
	}
}

func (b *Builder) unsort() {
	slices.SortStableFunc(b.points, func(x, y point) int { return cmp.Compare(x.series.start, y.series.start) })
	b.unsorted, b.reordered = true, false
}

// Key returns the key of point i.
func (b *Builder) Key(i int) keys.Key {
	return keys.Key{Series: string(b.series(i)), Time: b.points[i].time}
}

// Point returns point i. Until Sort, points are in the order of adding.
func (b *Builder) Point(i int) (series []byte, time int64, value float64) {
	return b.series(i), b.points[i].time, b.points[i].value
}

// AddedAfter reports whether point i was added after point j, which is of another series.
func (b *Builder) AddedAfter(i, j int) bool {
	return b.points[i].series.start > b.points[j].series.start
}

// Subset returns the sorted points for which keep is true. They share b's keys, so neither may be added to or reset while both are in use.
func (b *Builder) Subset(keep func(i int) bool) *Builder {
	some := &Builder{names: b.names}
	for i, p := range b.points {
		if keep(i) {
			some.points = append(some.points, p)
		}
	}
	return some
}

// SetValue changes the value of point i.
func (b *Builder) SetValue(i int, value float64) { b.points[i].value = value }

// Search returns the first i with Key(i) >= k, after Sort.
func (b *Builder) Search(k keys.Key) int {
	return sort.Search(len(b.points), func(i int) bool {
		if series := b.series(i); string(series) != k.Series {
			return string(series) > k.Series
		}
		return b.points[i].time >= k.Time
	})
}

func (b *Builder) series(i int) []byte { return b.points[i].series.of(b.names) }

func (b *Builder) sameSeries(x, y extent) bool {
	return x == y || bytes.Equal(x.of(b.names), y.of(b.names))
}

func (b *Builder) compare(x, y *point) int {
	if order := bytes.Compare(x.series.of(b.names), y.series.of(b.names)); order != 0 {
		return order
	}
	return cmp.Compare(x.time, y.time)
}
