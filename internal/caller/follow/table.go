package follow

import (
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// Table holds a feeder's points as blocks. It has no pointer for each series, so the collector need not read it.
// Names and blocks are never overwritten, so a reader holds the lock only while it notes where they lie.
type Table struct {
	Feeder string
	// prefix begins every key of the feeder, and is left out of names.
	prefix string
	bytes  atomic.Int64
	// failed means that a batch could not be written, so the table must give no new answer.
	failed atomic.Bool

	queueMu sync.Mutex
	// queue has the batches that are yet to be written, and queued their bytes until they have been.
	queue  []batch.Batch
	queued atomic.Int64

	mu sync.RWMutex
	// series is in key order. Only the goroutine that makes the calls adds any, so it may read their names with no lock.
	series []series
	names  strings.Builder
	tiers  [tiers][]byte
}

// A series' last minutes are what is most read and written, so they have a short block of their own.
type tier int

const (
	older tier = iota
	latest
	tiers
)

// A tier that has filled up is packed anew, with a share of its size to spare. Every write leaves a latest block behind.
var spareShare = [tiers]int{older: 8, latest: 2}

type series struct {
	// cut is the first time of the latest block, or keys.MaxTime until there is one. Older points count only before it.
	cut    int64
	blocks [tiers]stretch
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
func (t *Table) seek(key string) int { return seekIn(t.series, t.names.String(), key) }

// seekIn is quickest for a key near the front.
func seekIn[T keys.Text](list []series, names string, key T) int {
	end := 1
	for end < len(list) && list[end-1].key(names) < string(key) {
		end *= 2
	}
	first := end / 2
	return first + sort.Search(min(end, len(list))-first, func(i int) bool { return list[first+i].key(names) >= string(key) })
}

// put gives one of the table's series other blocks in a tier.
func (t *Table) put(s *series, in tier, blocks []byte) {
	if s.blocks[in] = (stretch{}); len(blocks) > cap(t.tiers[in])-len(t.tiers[in]) {
		size := t.used(in) + len(blocks)
		t.pack(in, size+size/spareShare[in]+len(t.series)) // packing costs by the series too
	}
	s.blocks[in] = stretch{uint32(len(t.tiers[in])), uint32(len(blocks))}
	t.tiers[in] = append(t.tiers[in], blocks...)
}

func (t *Table) used(in tier) (bytes int) {
	for i := range t.series {
		bytes += int(t.series[i].blocks[in].size)
	}
	return bytes
}

// pack moves a tier's blocks to new memory, in key order.
func (t *Table) pack(in tier, room int) {
	packed := make([]byte, 0, room)
	for i := range t.series {
		blocks := &t.series[i].blocks[in]
		blocks.at, packed = uint32(len(packed)), append(packed, blocks.of(t.tiers[in])...)
	}
	t.tiers[in] = packed
}

// weigh must follow every change.
func (t *Table) weigh() {
	t.bytes.Store(int64(cap(t.series)*seriesBytes + t.names.Cap() + cap(t.tiers[older]) + cap(t.tiers[latest])))
}
