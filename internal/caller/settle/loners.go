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
)

// Loners is a Bloom filter of the meters that have had no named feeder, whose points need no look-up.
// It is only a hint: the empty feeder's range turns back the points of any other meter. Its zero value is ready to use.
type Loners struct {
	made  sync.Once
	words *[1 << lonerWordBits]atomic.Uint64
	// wary counts the batches that are yet to be looked up in full, because a sample has misled.
	wary atomic.Int32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (l *Loners) bitsOf(series []byte) (word *atomic.Uint64, bits uint64) {
	l.made.Do(func() { l.words = new([1 << lonerWordBits]atomic.Uint64) })
	_, meter, _, _ := keys.Cut(series)
	hash := uint64(crc32.Checksum(meter, castagnoli)) * 0x9e3779b97f4a7c15
	return &l.words[hash>>(64-lonerWordBits)], 1<<(hash>>39&63) | 1<<(hash>>33&63) | 1<<(hash>>27&63) | 1<<(hash>>21&63)
}

// cover reports whether all of a batch's points have no feeder, and are likely to be those of loners, or else new.
func (l *Loners) cover(points *batch.Builder, finder Finder) (bool, error) {
	var strangers []int
	var last []byte
	for i := range points.Len() {
		series, _, _ := points.Point(i)
		if !turns.Unnamed(series) {
			return false, nil
		}
		if word, bits := l.bitsOf(series); word.Load()&bits != bits && string(turns.PairOf(series)) != string(last) {
			strangers, last = append(strangers, i), turns.PairOf(series)
		}
	}
	if len(strangers) == 0 {
		return true, nil
	}
	if l.wary.Load() > 0 {
		l.wary.Add(-1)
		return false, nil
	}
	gap := len(strangers) / sampleSize
	if len(strangers) < manyStrangers {
		if gap = 1; points.Len() < 2*manyStrangers {
			return false, nil // the whole batch costs little more
		}
	}
	var sample []Reading
	for i := gap / 2; i < len(strangers); i += gap {
		for _, r := range readingsIn(points, strangers[i], strangers[i]+1) {
			sample = append(sample, r)
		}
	}
	holders, err := finder.Holders(sample, false)
	if err == nil && holders.Alone {
		l.note(points, 0, points.Len(), true)
	}
	// Meters that have had feeders are not noted, since their next batch may well be of corrections.
	return err == nil && len(holders.Of) == 0, err
}

// note takes the outcome of a look-up of some points with no feeder. Forgetting one meter may forget others, which costs them a look-up.
func (l *Loners) note(points *batch.Builder, from, to int, alone bool) {
	for i := from; i < to; i++ {
		if series, _, _ := points.Point(i); turns.Unnamed(series) {
			if word, bits := l.bitsOf(series); alone {
				word.Or(bits)
			} else if word.Load()&bits == bits {
				word.And(^bits)
			}
		}
	}
}
