// Package head holds a store's unflushed points in memory, compressed.
//
// Live readings go to a byte stream for each series, which is cheap to append
// to and can be read from its newest end. Long runs, and streams that have grown
// long, are sealed into ordinary blocks, which scans and flushes pass on as they are.
package head

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"meterline/internal/points/batch"
	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/storage/store/prefetch"
)

const (
	pageSeries = 64
	// A run of sealRun points skips the stream. A stream is sealed at minLoose
	// to maxLoose points, by its id, so that series do not all seal at once.
	sealRun  = 64
	minLoose = 416
	maxLoose = minLoose + 256
	// streamsAhead is how many readings early a stream is fetched.
	streamsAhead = 16
	// maxSamples bounds the keys kept for choosing a split.
	maxSamples = 128
)

// Head has one writer and any number of readers.
type Head struct {
	table     *table
	family    *Family
	serial    uint64
	inherited int64 // the table's size when this head began
	// briefHeads counts the heads in a row before this one in which few of the table's series reported.
	briefHeads int

	// Guarded by table.mu.
	pages            []*[pageSeries]stream // by id
	arena            arena
	minTime, maxTime int64
	points           int64
	samples          []sample // one for each sampleGap points
	sampleGap        int64
	streams          int64 // that are not empty
	streamBytes      int64

	series, bytes atomic.Int64

	// The writer's working memory.
	walk    walk
	key     batch.ShortKey
	encoded []byte
}

type sample struct {
	series id
	time   int64
}

// New returns an empty head.
func (f *Family) New() *Head {
	h := f.over(newTable())
	h.table.lineage = h.serial
	return h
}

func (f *Family) over(t *table) *Head {
	return &Head{
		table: t, family: f, serial: f.serial.Add(1), inherited: t.bytes(),
		minTime: keys.MaxTime, maxTime: keys.MinTime, sampleGap: 1,
	}
}

// Series counts the series that have points in h.
func (h *Head) Series() int { return int(h.series.Load()) }

// Bytes returns the memory that writes to h have taken.
func (h *Head) Bytes() int64 { return h.bytes.Load() }

// Newest returns a time that no point is after. It is for the writer.
func (h *Head) Newest() int64 { return h.maxTime }

// Oldest is like Newest.
func (h *Head) Oldest() int64 { return h.minTime }

// Apply adds a batch. It shows pick the point after the first skip, and goes on
// by as many points as pick returns. Pick must not call h.
func (h *Head) Apply(b batch.Batch, skip int, pick func(series []byte, time int64) int) {
	h.table.mu.Lock()
	defer h.unlock()
	w := &h.walk
	*w = walkOf(b)
	b.Walk(func(readings []batch.Reading) {
		h.addReadings(readings, w)
		for skip < len(readings) {
			skip += pick(readings[skip].Key().Series(), readings[skip].Time)
		}
		skip -= len(readings)
	}, func(series []byte, times []int64, values []float64) {
		h.addPoints(h.table.intern(nameOf(series, &h.key), w), times, values)
		for skip < len(times) {
			skip += pick(series, times[skip])
		}
		skip -= len(times)
	})
}

func (h *Head) addReadings(readings []batch.Reading, w *walk) {
	var room [batch.MaxReadings]id
	ids := room[:len(readings)]
	h.table.resolve(readings, ids, w, true)
	first, last := h.minTime, h.maxTime
	for _, i := range ids[:min(len(ids), streamsAhead)] {
		prefetch.Value(h.stream(i))
	}
	for j, i := range ids {
		if j+streamsAhead < len(ids) {
			prefetch.Value(h.stream(ids[j+streamsAhead]))
		}
		r, s := &readings[j], h.stream(i)
		if s == nil {
			s = h.addPage(i)
		}
		if digits, ok := r.Digits(s.form.decimal()); !ok || s.count >= minLoose || !s.appendUsual(r.Time, digits) {
			h.addPoint(i, s, r.Time, r.Value())
		}
		h.table.row(i).reach(r.Time)
		first, last = min(first, r.Time), max(last, r.Time)
	}
	h.minTime, h.maxTime = first, last
	before := h.points
	for h.points += int64(len(ids)); h.points > h.nextSample(); {
		j := max(h.nextSample()-before, 0)
		h.addSample(sample{ids[j], readings[j].Time})
	}
}

// AddRun adds a copy of a run.
func (h *Head) AddRun(r *run.Run) {
	h.table.mu.Lock()
	defer h.unlock()
	i := h.table.intern(nameOf(r.Series, &h.key), &walk{previous: none})
	if r.Block == nil {
		h.addPoints(i, r.Times, r.Values)
		return
	}
	s := h.touch(i, r.First, r.Last, r.Count())
	h.seal(s)
	h.addBlock(s, r.Block)
}

func (h *Head) unlock() {
	h.series.Store(h.streams)
	h.bytes.Store(h.arena.bytes + h.streamBytes + h.table.bytes() - h.inherited)
	h.table.mu.Unlock()
}

// touch accounts for n new points of a series, and returns its stream.
func (h *Head) touch(i id, first, last int64, n int) *stream {
	s := h.stream(i)
	if s == nil {
		s = h.addPage(i)
	}
	h.table.row(i).reach(last)
	h.minTime, h.maxTime = min(h.minTime, first), max(h.maxTime, last)
	for h.points += int64(n); h.points > h.nextSample(); {
		h.addSample(sample{i, last})
	}
	return s
}

// addPage makes room for a series' stream, and returns it.
func (h *Head) addPage(i id) *stream {
	page := int(i / pageSeries)
	h.pages = append(h.pages, make([]*[pageSeries]stream, max(page+1-len(h.pages), 0))...)
	h.pages[page] = (*[pageSeries]stream)(written[stream](pageSeries))
	h.streamBytes += int64(unsafe.Sizeof(*h.pages[page]))
	return h.stream(i)
}

func (h *Head) nextSample() int64 { return int64(len(h.samples)) * h.sampleGap }

func (h *Head) addSample(s sample) {
	if h.samples = append(h.samples, s); len(h.samples) < maxSamples {
		return
	}
	// Which of each pair stays varies, so that the samples do not fall in step with the sweeps of a collector.
	for i := range maxSamples / 2 {
		h.samples[i] = h.samples[2*i+int(uint32(i+int(h.sampleGap))*0x9e3779b1>>31)]
	}
	h.samples, h.sampleGap = h.samples[:maxSamples/2], 2*h.sampleGap
}

// stream returns nil or an empty stream for a series with no points.
func (h *Head) stream(i id) *stream {
	if at := int(i / pageSeries); at < len(h.pages) {
		if page := h.pages[at]; page != nil {
			return &page[i%pageSeries]
		}
	}
	return nil
}

func (s *stream) empty() bool { return s.count == 0 && s.sealed == 0 }

func (h *Head) addPoints(i id, times []int64, values []float64) {
	s := h.touch(i, times[0], times[len(times)-1], len(times))
	if len(times) >= sealRun {
		h.seal(s)
		h.addBlocks(s, times, values)
		return
	}
	for j, time := range times {
		h.addPoint(i, s, time, values[j])
	}
}

func (h *Head) addPoint(i id, s *stream, time int64, value float64) {
	if s.empty() {
		h.streams++
	}
	s.append(&h.arena, time, value, &h.table.row(i).form)
	if id(s.count) >= minLoose+1+i%(maxLoose-minLoose) {
		h.seal(s)
	}
}

// seal turns the loose points into blocks, so that they rank below whatever comes next.
func (h *Head) seal(s *stream) {
	if s.count == 0 {
		return
	}
	room := looseRooms.Get().(*looseRoom)
	defer looseRooms.Put(room)
	points := s.decode(&h.arena, keys.MinTime, room)
	h.addBlocks(s, points.times, points.form.floats(points.numbers))
	*s = stream{sealed: s.sealed}
}

var looseRooms = sync.Pool{New: func() any { return new(looseRoom) }}

func (h *Head) addBlocks(s *stream, times []int64, values []float64) {
	for len(times) > 0 {
		n := run.EvenCut(len(times), h.family.blockPoints)
		h.encoded = block.Append(h.encoded[:0], times[:n], values[:n])
		h.addBlock(s, h.encoded)
		times, values = times[n:], values[n:]
	}
}

func (h *Head) addBlock(s *stream, b block.Block) {
	if s.empty() {
		h.streams++
	}
	s.sealed = pushSealed(&h.arena, s.sealed, b)
}

// Samples returns keys that are spread evenly over the points, and the number of points.
func (h *Head) Samples() ([]keys.Key, int64) {
	h.table.mu.RLock()
	defer h.table.mu.RUnlock()
	sampled := make([]keys.Key, len(h.samples))
	for i, s := range h.samples {
		sampled[i] = keys.Key{Series: string(h.table.name(s.series)), Time: s.time}
	}
	return sampled, h.points
}

// Present returns the median, over a sample of series, of the time that each
// was last written at. The head must not be empty.
func (h *Head) Present() int64 {
	h.table.mu.RLock()
	defer h.table.mu.RUnlock()
	var times []int64
	for i, gap := 0, h.table.count/(maxSamples/2)+1; i < h.table.count; i++ {
		s := h.stream(id(i))
		if s == nil {
			i |= pageSeries - 1
		}
		if s == nil || s.empty() {
			continue
		}
		latest := s.newest
		if s.count == 0 {
			_, latest = sealedRecord(h.arena.at(s.sealed)).block().Times()
		}
		times, i = append(times, latest), i+gap-1
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

// Prefixes tells which of some ascending prefixes begin a series that a head or a predecessor has seen.
type Prefixes struct {
	table *table
	// next is the first series from the last prefix on. Prefixes below it need no search.
	next  []byte
	ended bool
}

// Prefixes returns a search that stands before all prefixes. It may miss series that are added meanwhile.
func (h *Head) Prefixes() Prefixes { return Prefixes{table: h.table} }

// Knows reports whether a series starts with prefix, which must not be below the last.
func (p *Prefixes) Knows(prefix []byte) bool {
	if t := p.table; !p.ended && bytes.Compare(p.next, prefix) < 0 {
		t.mu.RLock()
		defer t.mu.RUnlock()
		if e := t.order.entryAt(new(t.seek(prefix))); e != nil {
			p.next = t.name(e.id)
		} else {
			p.ended = true
		}
	}
	return bytes.HasPrefix(p.next, prefix)
}
