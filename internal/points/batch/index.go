package batch

import (
	"sort"
	"unsafe"

	"meterline/internal/points/keys"
)

// Index lets many readers each take a few series of one batch, whose records can otherwise be read only from the start.
type Index struct {
	batch  Batch
	marks  []mark
	newest int64
}

// A mark is a parser's state after a series.
type mark struct {
	series         string
	time           int64
	channels       *[tableSize]extent
	at, left       uint32
	pairEnd        uint16
	channel, known uint8
}

// bytesPerIndexByte spaces the marks, so that an index takes a fraction of its batch's memory even if keys are long.
const bytesPerIndexByte = 4

// Index reads the whole batch once.
func (b Batch) Index() *Index {
	x := &Index{batch: b, newest: keys.MinTime}
	r := b.parser()
	defer r.release()
	var channels *[tableSize]extent
	for marked := r.at; r.next(); {
		x.newest = max(x.newest, r.time[0])
		size := int(unsafe.Sizeof(mark{})) + len(r.series())
		if r.at-marked < bytesPerIndexByte*size {
			continue
		}
		if channels == nil || *channels != r.channels {
			if channels != nil && r.at-marked < bytesPerIndexByte*(size+int(unsafe.Sizeof(r.channels))) {
				continue
			}
			channels = new(r.channels)
		}
		marked = r.at
		x.marks = append(x.marks, mark{string(r.series()), r.time[0], channels, uint32(r.at), uint32(r.left), uint16(r.pairEnd), uint8(r.channel), uint8(r.known)})
	}
	return x
}

// Newest returns the latest time of any point.
func (x *Index) Newest() int64 { return x.newest }

// Read visits the series from first to last, both included, until visit returns false. It returns how many bytes it went through.
// The arguments of visit are valid only during the call.
func (x *Index) Read(first, last string, visit func(series []byte, times []int64, values []float64) bool) (bytes int) {
	r := x.batch.parser()
	defer r.release()
	if before := sort.Search(len(x.marks), func(i int) bool { return x.marks[i].series >= first }); before > 0 {
		r.resume(&x.marks[before-1])
	}
	began := r.at
	for r.next() && string(r.series()) <= last {
		if times, values := r.points(); string(r.series()) >= first && !visit(r.series(), times, values) {
			break
		}
	}
	return r.at - began
}

func (r *parser) resume(m *mark) {
	r.at, r.left, r.time[0] = int(m.at), int(m.left), m.time
	r.channels, r.channel, r.known = *m.channels, int(m.channel), int(m.known)
	r.pairEnd, r.keyEnd = int(m.pairEnd), keyLead+copy(r.key[keyLead:], m.series)
	r.loadTail()
}
