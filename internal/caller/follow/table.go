package follow

import (
	"hash/maphash"
	"math/bits"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"meterline/internal/points/batch"
	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

// Table holds a feeder's points. Each series has its latest ones flat, and the older ones as blocks unless the table is wide. It has no pointer for each series,
// so the collector need not read it. Names and points are never overwritten, so a reader holds the lock only while it notes where they lie.
type Table struct {
	Feeder string
	// prefix begins every key of the feeder, and is left out of names.
	prefix string
	bytes  atomic.Int64
	// failed means that a batch could not be written, so the table must give no new answer.
	failed atomic.Bool
	// deepReads counts the reads that decoded more than a block for every four series. wide means that it has been flattened to spare them that.
	deepReads atomic.Int64
	wide      atomic.Bool

	queueMu sync.Mutex
	// queue has the batches that are yet to be written, and queued their bytes until they have been.
	queue  []batch.Batch
	queued atomic.Int64

	mu sync.RWMutex
	// series is in key order. Only the goroutine that makes the calls adds any, so it may read their names with no lock.
	series []series
	names  strings.Builder
	// places is a hash table of their indexes, plus one. A scattered batch has few of them, and a search would wait for memory at every step.
	places []uint32
	memory
}

// memory has the points of a table's series.
type memory struct {
	blocks []byte
	words  [tiers][]uint32
}

// A series' last minutes are what is most read and written, so those of all series lie together. Spread among the hours, they took three times as long to read.
type tier int

const (
	older tier = iota
	latest
	tiers
)

type series struct {
	// cut is the first time of the latest points, or keys.MaxTime until there are any. Older points count only before it.
	cut int64
	// The older points are in blocks or in flat, and never in both.
	blocks stretch
	flat   [tiers]block.Flat
	// The name is the meter's encoded id, the channel, and the meter as text.
	nameAt            uint32
	channelSize       uint16
	idSize, meterSize uint8
}

type stretch struct{ at, size uint32 }

const (
	// seriesBytes includes about what a meter costs in the shelf's index.
	seriesBytes = int(unsafe.Sizeof(series{})) + 16
	// maxTableBytes keeps a stretch far from overflow.
	maxTableBytes = 1 << 30
)

func (s stretch) of(bytes []byte) []byte { return bytes[s.at : s.at+s.size] }

func (s *series) keyEnd() uint32 { return s.nameAt + uint32(s.idSize) + uint32(s.channelSize) }

func (s *series) key(names string) string { return names[s.nameAt:s.keyEnd()] }

func (s *series) channel(names string) string { return names[s.nameAt+uint32(s.idSize) : s.keyEnd()] }

func (s *series) meter(names string) string { return names[s.keyEnd():][:s.meterSize] }

func newTable(feeder string) *Table {
	return &Table{Feeder: feeder, prefix: keys.Feeders(feeder, feeder).Start.Series}
}

// addSeries appends one with no points. Its key is well formed, and the feeder's.
func (t *Table) addSeries(key []byte) *series {
	_, id, channel, _ := keys.Cut(key)
	var room [keys.MaxIDLength]byte
	meter := keys.AppendIDText(room[:0], id)
	t.series = append(t.series, series{
		cut: keys.MaxTime, nameAt: uint32(t.names.Len()),
		idSize: uint8(len(id)), channelSize: uint16(len(channel)), meterSize: uint8(len(meter)),
	})
	t.names.Grow(len(key) + len(meter)) // which doubles, as appending would not
	t.names.Write(key[len(t.prefix):])
	t.names.Write(meter)
	return &t.series[len(t.series)-1]
}

// seek returns the place of the first series at or after a key that lacks the prefix.
func (t *Table) seek(key string) int {
	names := t.names.String()
	return sort.Search(len(t.series), func(i int) bool { return t.series[i].key(names) >= key })
}

// place must follow every change to the list of series.
func (t *Table) place() {
	t.places = make([]uint32, 2<<bits.Len(uint(len(t.series))))
	names, mask := t.names.String(), uint64(len(t.places)-1)
	for i := range t.series {
		slot := maphash.String(placeSeed, t.series[i].key(names))
		for t.places[slot&mask] != 0 {
			slot++
		}
		t.places[slot&mask] = uint32(i + 1)
	}
}

var placeSeed = maphash.MakeSeed()

// find returns the series that has a key, or nil.
func (t *Table) find(key []byte) *series {
	key = key[len(t.prefix):]
	names, mask := t.names.String(), uint64(len(t.places)-1)
	for slot := maphash.Bytes(placeSeed, key); t.places[slot&mask] != 0; slot++ {
		if s := &t.series[t.places[slot&mask]-1]; s.key(names) == string(key) {
			return s
		}
	}
	return nil
}

// Memory that has filled up is packed anew, with 1/spareShare of its size to spare.
const spareShare = 8

func withSpare(size, series int) int { return size + size/spareShare + series } // packing costs by the series too

// putBlocks gives one of the table's series other blocks.
func (t *Table) putBlocks(s *series, blocks []byte) {
	if s.blocks = (stretch{}); len(blocks) > cap(t.blocks)-len(t.blocks) {
		t.packBlocks(withSpare(t.usedBytes()+len(blocks), len(t.series)))
	}
	s.blocks = stretch{uint32(len(t.blocks)), uint32(len(blocks))}
	t.blocks = append(t.blocks, blocks...)
}

// usualLatestWords is set aside for each series when the first has latest points.
const usualLatestWords = 56

// putFlat gives one of the table's series, in a tier, the points that are in words.
func (t *Table) putFlat(s *series, in tier, points block.Flat, words []uint32) {
	if s.flat[in] = (block.Flat{}); points.Size()+block.FlatSlack > cap(t.words[in])-len(t.words[in]) {
		size := t.usedWords(in) + points.Size()
		if in == latest && cap(t.words[in]) == 0 {
			size = max(size, min(usualLatestWords*len(t.series), len(t.blocks)))
		}
		t.packWords(in, withSpare(size, len(t.series)))
	}
	t.words[in] = points.Move(t.words[in], words)
	s.flat[in] = points
}

func (t *Table) usedBytes() (bytes int) {
	for i := range t.series {
		bytes += int(t.series[i].blocks.size)
	}
	return bytes
}

func (t *Table) usedWords(in tier) (words int) {
	for i := range t.series {
		words += t.series[i].flat[in].Size()
	}
	return words
}

// packBlocks moves them to new memory, in key order.
func (t *Table) packBlocks(room int) {
	packed := make([]byte, 0, room)
	for i := range t.series {
		blocks := &t.series[i].blocks
		blocks.at, packed = uint32(len(packed)), append(packed, blocks.of(t.blocks)...)
	}
	t.blocks = packed
}

// packWords does so for a tier's.
func (t *Table) packWords(in tier, room int) {
	packed := make([]uint32, 0, room+block.FlatSlack)
	for i := range t.series {
		packed = t.series[i].flat[in].Move(packed, t.words[in])
	}
	t.words[in] = packed
}

const wordBytes = 4

// weigh must follow every change.
func (t *Table) weigh() {
	t.bytes.Store(int64(cap(t.series)*seriesBytes + t.names.Cap() + cap(t.blocks) + wordBytes*(len(t.places)+cap(t.words[older])+cap(t.words[latest]))))
}
