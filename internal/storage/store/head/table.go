package head

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"sync"
	"unsafe"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store/prefetch"
)

// id numbers a table's series in order of arrival. A collector sends the same
// meters every time, so its batches walk the ids, and memory, nearly in sequence.
type id = uint32

const (
	none = ^id(0)
	// maxGuesses lets find step over meters that have not reported.
	maxGuesses = 3
	patience   = 4
	retryEvery = 16
	maxStrides = 5
	// A walk asks for the memory of fetchSeries at a time, lookAhead ids before it needs it.
	fetchSeries = 8
	lookAhead   = 8 * fetchSeries
)

// table names series. It only grows, and successive heads share it so that a
// checkpoint does not mean hashing and sorting every live series again.
type table struct {
	// mu guards the table and the points of all heads over it. Readers hold it
	// for a few microseconds at a time.
	mu sync.RWMutex

	// lineage is the serial of the first head over it, or over the table that it was cut from.
	lineage uint64

	pages     [][]row // by id; slices, since following a pointer to an array loads its first row too
	count     int
	longNames arena
	// slots is an open-addressed hash table of hash<<32 | id+1. Nothing
	// iterates over it, so its random seeds decide no order.
	slots []uint64
	seed  maphash.Seed
	salts [4]uint64
	order order
}

type row struct {
	// key never changes. For a long name it holds the name's ref and length, and longMark.
	key batch.ShortKey
	// next is the series that usually follows this one in a batch. It changes
	// only when wrong twice running, so one missing or late reading does not spoil it.
	next   id
	missed bool
	// form last suited the series' values.
	form form
	// newest is the series' greatest time in any head of the lineage.
	newest int64
}

func (r *row) reach(time int64) { r.newest = max(r.newest, time) }

const longMark = 0xff

// A name is a series key in one of two ways.
type name struct {
	short *batch.ShortKey
	long  []byte
}

func nameOf(series []byte, room *batch.ShortKey) name {
	if len(series) > batch.MaxShortKey {
		return name{long: series}
	}
	room.Set(series)
	return name{short: room}
}

func word(k *batch.ShortKey, i int) uint64 { return binary.LittleEndian.Uint64(k[8*i:]) }

func sameKey(a, b *batch.ShortKey) bool {
	return *(*[16]byte)(a[:]) == *(*[16]byte)(b[:]) && *(*[16]byte)(a[16:]) == *(*[16]byte)(b[16:])
}

func newTable() *table {
	t := &table{seed: maphash.MakeSeed()}
	for i := range t.salts {
		t.salts[i] = maphash.Comparable(t.seed, i)
	}
	return t
}

func (t *table) row(i id) *row { return &t.rowsFrom(i)[0] }

// rowsFrom returns the rest of i's page.
func (t *table) rowsFrom(i id) []row { return t.pages[i/pageSeries][i%pageSeries:] }

// name returns bytes that never change.
func (t *table) name(i id) []byte {
	key := &t.row(i).key
	if key[batch.MaxShortKey] != longMark {
		return key.Series()
	}
	length := word(key, 1)
	return t.longNames.at(ref(word(key, 0)))[:length:length]
}

func (t *table) has(i id, n name) bool {
	if n.short != nil {
		return sameKey(&t.row(i).key, n.short)
	}
	return bytes.Equal(t.name(i), n.long)
}

func (t *table) bytes() int64 {
	return t.longNames.bytes + int64(len(t.pages)*pageSeries*int(unsafe.Sizeof(row{}))+8*len(t.slots)+orderBytes*t.count)
}

// walk is one pass over a batch.
type walk struct {
	previous id
	misses   int // guesses that failed in a row
	// near is the furthest step between ids at which rows are likely to be in the cache already.
	near id
	// strides counts the steps in a row that went forward over rows. Such a walk comes back to none.
	strides int
}

func walkOf(b batch.Batch) walk { return walk{previous: none, near: 8*id(b.Len()) + pageSeries} }

// follow finds the ids of readings for as long as each is the first guess, and returns how many.
func (t *table) follow(readings []batch.Reading, ids []id, w *walk) (n int) {
	if w.previous == none || w.misses >= patience {
		return 0
	}
	// Stepping through a page, not from row to row, lets the processor run ahead.
	var rows []row
	farAt := -1
	for i, previous := w.previous, t.row(w.previous); n < len(readings) && previous.next != none && !previous.missed; n++ {
		if i++; previous.next != i || len(rows) == 0 {
			// Far steps wait for memory one after another. Hashing lets the waits overlap.
			if step := previous.next - i; step-1 < w.near {
				w.strides++
			} else {
				w.strides = 0
			}
			if previous.next-i+w.near > 2*w.near || w.strides > maxStrides && previous.next-i > fetchSeries {
				if farAt == n-1 {
					w.misses = patience + 1
					break
				}
				farAt = n
			}
			i = previous.next
			rows = t.rowsFrom(i)
		}
		if i%fetchSeries == 0 && int(i+lookAhead) < t.count {
			prefetch.Value((*[fetchSeries]row)(t.rowsFrom(i + lookAhead)))
		}
		if previous, rows = &rows[0], rows[1:]; !sameKey(&previous.key, readings[n].Key()) {
			break
		}
		ids[n] = i
	}
	if n > 0 {
		w.previous = ids[n-1]
	}
	if n > 0 && w.misses < patience {
		w.misses = 0
	}
	return n
}

// resolve gives each reading the id that find does, or with adds the one that intern does, but faster.
func (t *table) resolve(readings []batch.Reading, ids []id, w *walk, adds bool) {
	for i := 0; ; i++ {
		if i += t.follow(readings[i:], ids[i:], w); i == len(readings) {
			return
		}
		if w.misses >= patience && t.count > 0 {
			t.resolveByHash(readings[i:], ids[i:], w, adds)
			return
		}
		ids[i] = t.identify(name{short: readings[i].Key()}, w, adds)
	}
}

func (t *table) identify(n name, w *walk, adds bool) id {
	if adds {
		return t.intern(n, w)
	}
	return t.find(n, w)
}

// resolveByHash takes each step for all the readings before the next, so that its cache misses overlap.
func (t *table) resolveByHash(readings []batch.Reading, ids []id, w *walk, adds bool) {
	var hashes [batch.MaxReadings]uint32
	var rows [batch.MaxReadings]*row
	mask := uint32(len(t.slots) - 1)
	for i := range readings {
		hashes[i] = t.hash(name{short: readings[i].Key()})
		prefetch.Value(&t.slots[hashes[i]&mask])
	}
	for i, hash := range hashes[:len(readings)] {
		ids[i] = max(id(t.slots[t.probe(hash, hash)]), 1) - 1
		rows[i] = t.row(ids[i])
		prefetch.Value(rows[i])
	}
	var previous *row
	guessable := 0
	for i, r := range rows[:len(readings)] {
		if key := readings[i].Key(); !sameKey(&r.key, key) {
			ids[i], previous = t.identify(name{short: key}, w, adds), nil
			continue
		}
		if previous != nil && previous.next == ids[i] && ids[i]-w.previous <= fetchSeries {
			guessable++
		}
		if adds && previous != nil {
			previous.followedBy(ids[i])
		}
		previous, w.previous = r, ids[i]
	}
	if w.misses = patience + 1; 2*guessable > len(readings) {
		w.misses, w.strides = 0, 0
	}
}

// find returns the id of the next series of a walk, or none.
func (t *table) find(n name, w *walk) id {
	// A wrong guess costs cache misses, so a batch in no familiar order gets few.
	if w.misses < patience || w.misses%retryEvery == 0 {
		for guess, tries := w.previous, 0; guess != none && tries < maxGuesses; tries++ {
			if guess = t.row(guess).next; guess != none && t.has(guess, n) {
				w.previous, w.misses = guess, 0
				return guess
			}
		}
	}
	w.misses++
	w.previous = t.lookUp(n)
	return w.previous
}

func (t *table) lookUp(n name) id {
	if t.count == 0 {
		return none
	}
	hash := t.hash(n)
	for at := t.probe(hash, hash); t.slots[at] != 0; at = t.probe(at+1, hash) {
		if i := id(t.slots[at]) - 1; t.has(i, n) {
			return i
		}
	}
	return none
}

// probe returns the first slot from at on that is empty or has the hash.
func (t *table) probe(at, hash uint32) uint32 {
	for mask := uint32(len(t.slots) - 1); ; at++ {
		if slot := t.slots[at&mask]; uint32(slot>>32) == hash || slot == 0 {
			return at & mask
		}
	}
}

func (t *table) hash(n name) uint32 {
	if k := n.short; k != nil {
		return uint32(mix(mix(word(k, 0)^t.salts[0], word(k, 1)^t.salts[1])^word(k, 2), word(k, 3)^t.salts[2]) * (t.salts[3] | 1) >> 32)
	}
	return uint32(maphash.Bytes(t.seed, n.long))
}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// intern is find that adds a missing series, and remembers the succession.
func (t *table) intern(n name, w *walk) id {
	previous := w.previous
	if t.find(n, w) == none {
		w.previous = t.add(n)
	}
	i := w.previous
	if previous != none {
		t.row(previous).followedBy(i)
	}
	return i
}

func (r *row) followedBy(i id) {
	if r.missed || r.next == none {
		r.next = i
	}
	r.missed = r.next != i
}

func (t *table) add(n name) id {
	i := id(t.count)
	r := t.addRow()
	if r.next, r.newest = none, keys.MinTime; n.short != nil {
		r.key = *n.short
	} else {
		t.setLongName(r, n.long)
	}
	if 4*t.count > 3*len(t.slots) {
		t.resizeSlots(t.slots)
	}
	t.addSlot(uint64(t.hash(n))<<32 | uint64(i+1))
	t.addInOrder(i)
	return i
}

func (t *table) addRow() *row {
	i := id(t.count)
	if t.count++; i%pageSeries == 0 {
		t.pages = append(t.pages, written[row](pageSeries))
	}
	return t.row(i)
}

func (t *table) setLongName(r *row, name []byte) {
	at, room := t.longNames.alloc(len(name))
	binary.LittleEndian.PutUint64(r.key[:], uint64(at))
	binary.LittleEndian.PutUint64(r.key[8:], uint64(copy(room, name)))
	r.key[batch.MaxShortKey] = longMark
}

// resizeSlots makes room for the table's series, and adds the given slots.
func (t *table) resizeSlots(slots []uint64) {
	t.slots = written[uint64](max(1<<bits.Len(uint(4*t.count/3)), 16))
	for _, slot := range slots {
		if slot != 0 {
			t.addSlot(slot)
		}
	}
}

// written returns zeros that have been written to. Memory fresh from the system
// that is read first faults twice, and the second fault interrupts every core.
func written[T row | stream | uint64](n int) []T {
	zeros := make([]T, n)
	clear(zeros)
	return zeros
}

func (t *table) addSlot(slot uint64) {
	mask := uint32(len(t.slots) - 1)
	i := uint32(slot>>32) & mask
	for t.slots[i] != 0 {
		i = (i + 1) & mask
	}
	t.slots[i] = slot
}
