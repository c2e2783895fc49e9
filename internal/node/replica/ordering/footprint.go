package ordering

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// seed decides only which different series are compared in full.
var seed = maphash.MakeSeed()

// Footprint is the series and times of a batch of points. It never changes.
type Footprint struct {
	outline
	// series and times are in step. A series may come twice.
	series []uint64
	times  []timeSpan
	// pairs is nil unless the batch may be a meter's first under a feeder.
	pairs []uint64
}

// outline is enough to tell most batches apart. Its keys take in whole (feeder, meter) pairs.
type outline struct {
	keys keys.Span
	timeSpan
}

type timeSpan struct{ oldest, newest int64 }

var allTimes, noTimes = timeSpan{keys.MinTime, keys.MaxTime}, timeSpan{keys.MaxTime, keys.MinTime}

func (t timeSpan) meets(other timeSpan) bool {
	return t.oldest <= other.newest && other.oldest <= t.newest
}

func (t timeSpan) hull(other timeSpan) timeSpan {
	return timeSpan{min(t.oldest, other.oldest), max(t.newest, other.newest)}
}

// FootprintOf takes a valid batch, and any goroutine may call it. It makes the outline for the record of changes in the same walk.
func FootprintOf(points batch.Batch, mayBringMeters bool) (*Footprint, changes.Outline) {
	room, outliner := likelySeries(points), changes.NewOutliner()
	series, spans, all := make([]uint64, 0, room), make([]timeSpan, 0, room), noTimes
	points.Walk(func(readings []batch.Reading) {
		outliner.AddReadings(readings)
		for i := range readings {
			r := &readings[i]
			at := timeSpan{r.Time, r.Time}
			series, spans, all = append(series, maphash.Bytes(seed, r.Key().Series())), append(spans, at), all.hull(at)
		}
	}, func(key []byte, times []int64, _ []float64) {
		outliner.AddSeries(key, times)
		hash, last := maphash.Bytes(seed, key), len(times)-1
		// A late reading often comes with a live one, and others have the times between.
		if last > 0 {
			series, spans = append(series, hash), append(spans, timeSpan{times[0], times[last-1]})
		}
		series, spans, all = append(series, hash), append(spans, timeSpan{times[last], times[last]}), all.hull(timeSpan{times[0], times[last]})
	})
	f := &Footprint{outline: outline{pairsAround(points), all}, series: trimmed(series), times: trimmed(spans)}
	if mayBringMeters {
		f.pairs = trimmed(pairsOf(points))
	}
	return f, outliner.Finish(points)
}

// likelySeries is right for live readings. A backfill has far fewer, and its lists are then copied, to let go of the room.
func likelySeries(points batch.Batch) int { return min(points.Len(), len(points)/2, 1<<14) }

func trimmed[T any](list []T) []T {
	if 2*len(list) < cap(list) {
		return slices.Clone(list)
	}
	return list
}

func pairsAround(points batch.Batch) keys.Span {
	first, last := points.Bounds()
	return keys.Span{Start: keys.First(turns.PairOf(first.Series)), End: keys.Under(turns.PairOf(last.Series)).End}
}

func pairsOf(points batch.Batch) []uint64 {
	pairs := make([]uint64, 0, likelySeries(points))
	add := func(series []byte, _ []int64, _ []float64) {
		if pair := maphash.Bytes(seed, turns.PairOf(series)); len(pairs) == 0 || pairs[len(pairs)-1] != pair {
			pairs = append(pairs, pair)
		}
	}
	points.Walk(func(readings []batch.Reading) {
		for i := range readings {
			add(readings[i].Key().Series(), nil, nil)
		}
	}, add)
	return pairs
}

// finder gives the positions of hashes in one list. It is sparse, so that looking for an absent hash seldom takes a branch.
type finder struct {
	hashes []uint64
	places []uint32 // positions plus one; empty until first needed
}

func (f *finder) reset(hashes []uint64) { f.hashes, f.places = hashes, f.places[:0] }

func (f *finder) build() {
	size := 1 << bits.Len(uint(len(f.hashes)))
	f.places = append(f.places, make([]uint32, max(min(16*size, 1<<16), 2*size))...)
	mask := uint64(len(f.places) - 1)
	for i, hash := range f.hashes {
		at := hash & mask
		for f.places[at] != 0 {
			at = (at + 1) & mask
		}
		f.places[at] = uint32(i + 1)
	}
}

// shares reports whether any hash is in both lists, at positions for which meet is true.
func (f *finder) shares(others []uint64, meet func(own, other int) bool) bool {
	if len(f.places) == 0 {
		f.build()
	}
	places, mask := f.places, uint64(len(f.places)-1)
	for other, hash := range others {
		for at := hash & mask; places[at] != 0; at = (at + 1) & mask {
			if own := int(places[at] - 1); f.hashes[own] == hash && meet(own, other) {
				return true
			}
		}
	}
	return false
}
