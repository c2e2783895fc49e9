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

// Loners is a Bloom filter of the meters that have had no named feeder, whose points need no look-up.
// It is only a hint: the empty feeder's range turns back the points of any other meter. Its zero value is ready to use.
type Loners struct {
	made  sync.Once
	words *[1 << lonerWordBits]atomic.Uint64
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (l *Loners) bitsOf(series []byte) (word *atomic.Uint64, bits uint64) {
	l.made.Do(func() { l.words = new([1 << lonerWordBits]atomic.Uint64) })
	_, meter, _, _ := keys.Cut(series)
	hash := uint64(crc32.Checksum(meter, castagnoli)) * 0x9e3779b97f4a7c15
	return &l.words[hash>>(64-lonerWordBits)], 1<<(hash>>39&63) | 1<<(hash>>33&63) | 1<<(hash>>27&63) | 1<<(hash>>21&63)
}

// cover reports whether all of a batch's points have no feeder, and are those of loners.
func (l *Loners) cover(points *batch.Builder) bool {
	for i := range points.Len() {
		series, _, _ := points.Point(i)
		if word, bits := l.bitsOf(series); !turns.Unnamed(series) || word.Load()&bits != bits {
			return false
		}
	}
	return true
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
