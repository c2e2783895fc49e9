package settle

import (
	"hash/crc32"
	"sync"
	"sync/atomic"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// The filter takes 4 MiB, from the first write with no feeder on.
const lonerWordBits = 19

const (
	// A batch with manyStrangers meters that the filter lacks is judged by a sample of them.
	// Every gateway would otherwise look up every meter after each start, which takes a hundred times as long as writing it.
	manyStrangers, sampleSize = 128, 4
	waryBatches               = 64
	// After trustedSamples in a row of only loners, a sample is one meter. Each takes a scan, and four cost as much as a small write.
	trustedSamples = 16
)

// Loners is a Bloom filter of the meters that have had no named feeder, whose points need no look-up.
// It is only a hint: the empty feeder's range turns back the points of any other meter. Its zero value is ready to use.
type Loners struct {
	made  sync.Once
	words *[1 << lonerWordBits]atomic.Uint64
	// wary counts the batches that are yet to be looked up in full, because a sample has misled.
	wary atomic.Int32
	// trust counts towards trustedSamples.
	trust atomic.Int64
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// mark is the bits of a point's meter in the filter.
type mark struct {
	point int
	word  *atomic.Uint64
	bits  uint64
}

func (m *mark) set()   { m.word.Or(m.bits) }
func (m *mark) clear() { m.word.And(^m.bits) }

// eachMark visits those of some points with no feeder whose meters are in the filter, or else those whose meters are not.
func (l *Loners) eachMark(points *batch.Builder, from, to int, present bool, visit func(*mark)) {
	l.made.Do(func() { l.words = new([1 << lonerWordBits]atomic.Uint64) })
	// The words of a group are loaded in a loop of their own, so that their cache misses overlap.
	const group = 64
	marks, missing, words := make([]mark, 0, group), [group]uint64{}, l.words[:]
	for from < to {
		for marks = marks[:0]; from < to && len(marks) < group; from++ {
			if series, _, _ := points.Point(from); turns.Unnamed(series) {
				_, meter, _, _ := keys.Cut(series)
				hash := uint64(crc32.Checksum(meter, castagnoli)) * 0x9e3779b97f4a7c15
				marks = append(marks, mark{from, &words[hash>>(64-lonerWordBits)], 1<<(hash>>39&63) | 1<<(hash>>33&63) | 1<<(hash>>27&63) | 1<<(hash>>21&63)})
			}
		}
		for i, m := range marks {
			missing[i] = m.bits &^ m.word.Load()
		}
		for i := range marks {
			if missing[i] == 0 == present {
				visit(&marks[i])
			}
		}
	}
}

// cover reports whether all of a batch's points have no feeder, and are likely to be those of loners, or else new.
func (l *Loners) cover(points *batch.Builder, finder Finder) (bool, error) {
	var strangers []mark
	var last []byte
	for i := range points.Len() {
		if series, _, _ := points.Point(i); !turns.Unnamed(series) {
			return false, nil
		}
	}
	l.eachMark(points, 0, points.Len(), false, func(m *mark) {
		if series, _, _ := points.Point(m.point); string(turns.PairOf(series)) != string(last) {
			strangers, last = append(strangers, *m), turns.PairOf(series)
		}
	})
	if len(strangers) == 0 {
		return true, nil
	}
	if l.wary.Load() > 0 {
		l.wary.Add(-1)
		l.trust.Store(0)
		return false, nil
	}
	gap := len(strangers) / sampleSize
	if l.trust.Load() >= trustedSamples {
		gap = len(strangers)
	}
	if len(strangers) < manyStrangers {
		if gap = 1; points.Len() < 2*manyStrangers {
			return false, nil // the whole batch costs little more
		}
	}
	var sample []Reading
	for i := gap / 2; i < len(strangers); i += gap {
		for _, r := range readingsIn(points, strangers[i].point, strangers[i].point+1) {
			sample = append(sample, r)
		}
	}
	holders, err := finder.Holders(sample, false)
	if err == nil && holders.Alone {
		for i := range strangers {
			strangers[i].set()
		}
		l.trust.Add(1)
	} else if err == nil {
		l.trust.Store(0)
	}
	// Meters that have had feeders are not noted, since their next batch may well be of corrections.
	return err == nil && len(holders.Of) == 0, err
}

// note takes the outcome of a look-up of some points with no feeder. Forgetting one meter may forget others, which costs them a look-up.
func (l *Loners) note(points *batch.Builder, from, to int, alone bool) {
	if alone {
		l.eachMark(points, from, to, false, (*mark).set)
	} else {
		l.eachMark(points, from, to, true, (*mark).clear)
	}
}
