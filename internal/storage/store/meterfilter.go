package store

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store/prefetch"
)

const (
	// Looking one meter up in the files costs about as much as reading entriesPerLookUp entries.
	entriesPerLookUp = 256
	// One write reads at most maxEntriesRead, which takes some 10 ms.
	maxEntriesRead = 64 << 10
	// A filter is dropped after this many calls of Age with no new entry.
	filterAges = 60
)

var directory = keys.Space(keys.SpaceDirectory)

// meterFilter knows for certain which meters a store of the directory has no entry for, so
// that a meter which is new to the cluster need not be looked up. It takes 5 to 11 bytes a meter,
// and is kept only where entries are being written.
type meterFilter struct {
	// reading is held while stored entries are read, from unread on.
	reading sync.Mutex
	unread  keys.Key
	whole   atomic.Bool
	idle    atomic.Int32

	mu     sync.Mutex
	prints printSet
	// sifted is the latest log entry that has been through Sift, which may be before the store has it.
	sifted uint64
}

// ExpectEntries says that so many directory entries are about to be written. It reads
// as many stored ones into the filter as cost what looking those up would.
func (s *Store) ExpectEntries(count int) {
	if s.filter.Load() == nil {
		s.filter.CompareAndSwap(nil, new(meterFilter))
	}
	f := s.filter.Load()
	if f == nil {
		return
	}
	if f.idle.Store(0); !f.whole.Load() {
		s.engine.unlessHung(func() { s.readEntries(f, count) })
	}
}

func (s *Store) readEntries(f *meterFilter, count int) {
	if !f.reading.TryLock() {
		return
	}
	defer f.reading.Unlock()
	rest := s.view.Load().span.Intersect(directory).Intersect(keys.Span{Start: f.unread, End: directory.End})
	sc, err := s.Scan(keys.All(rest))
	if err != nil {
		return
	}
	defer sc.Close()
	sc.store = nil // no split would relieve this
	var prints []uint32
	unread := directory.End
	err = sc.reader.guard(func() error {
		for run := sc.reader.runs.Next(); run != nil; run = sc.reader.runs.Next() {
			if len(prints) == min(count*entriesPerLookUp, maxEntriesRead) {
				unread = keys.First(string(run.Series))
				break
			}
			prints = append(prints, printOf(run.Series))
		}
		return sc.reader.runs.Err()
	})
	if err != nil {
		return
	}
	for some := range slices.Chunk(prints, 1024) {
		f.mu.Lock()
		f.prints.addAll(some, nil)
		f.mu.Unlock()
	}
	f.unread = unread
	f.whole.Store(unread == directory.End)
}

// Sift takes the batches of the committed log entry at index, which the store has yet to be given, or nil for those it will not be. For each, it
// returns the positions of the series whose meters may have an earlier entry in the directory. It returns nil if it cannot tell.
func (s *Store) Sift(index uint64, batches []batch.Batch) (familiar [][]uint32) {
	f := s.filter.Load()
	if f == nil || !f.whole.Load() {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.Through()+1 != index && f.sifted+1 != index {
		return nil
	}
	f.sifted, familiar = index, make([][]uint32, len(batches))
	span := s.view.Load().span
	for i, b := range batches {
		if b == nil {
			continue
		}
		prints, edges := printsOf(b, span)
		f.prints.addAll(prints, func(at int) { edges = append(edges, uint32(at)) })
		familiar[i] = edges
	}
	return familiar
}

// noteEntries follows the head's Apply, so that a filter which is made meanwhile finds the entries there.
func (s *Store) noteEntries(index uint64, b batch.Batch) {
	f := s.filter.Load()
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sifted != index {
		prints, _ := printsOf(b, keys.Everything)
		f.prints.addAll(prints, nil)
	}
}

func (s *Store) ageFilter() {
	if f := s.filter.Load(); f != nil && f.idle.Add(1) > filterAges {
		s.filter.Store(nil)
	}
}

// printsOf also returns the positions of the meters whose entries may lie on both sides of a bound of span.
func printsOf(b batch.Batch, span keys.Span) (prints, edges []uint32) {
	prints = make([]uint32, 0, b.Len())
	start, end := []byte(span.Start.Series), []byte(span.End.Series)
	for reader := b.Reader(); reader.Next(); {
		meter := keys.FirstID(reader.Series())
		if len(start) > len(meter) && bytes.HasPrefix(start, meter) || bytes.HasPrefix(end, meter) {
			edges = append(edges, uint32(len(prints)))
		}
		prints = append(prints, printOf(meter))
	}
	return prints, edges
}

func printOf(entry []byte) uint32 { return max(uint32(xxhash.Sum64(keys.FirstID(entry))), 1) }

// printSet is a hash set of numbers that are hashes already, and not zero.
type printSet struct {
	slots []uint32
	count int
}

// addAll reports the positions of the prints that it had already.
func (p *printSet) addAll(prints []uint32, had func(at int)) {
	if need := (p.count + len(prints)) * 4 / 3; need >= len(p.slots) {
		old := p.slots
		p.slots, p.count = make([]uint32, 1<<bits.Len(uint(need))), 0
		for _, mark := range old {
			if mark != 0 {
				p.add(mark)
			}
		}
	}
	const ahead = 8
	for i, mark := range prints {
		if i+ahead < len(prints) {
			prefetch.Value(&p.slots[p.home(prints[i+ahead])])
		}
		if !p.add(mark) && had != nil {
			had(i)
		}
	}
}

// home keeps the prints roughly in order, so that growing goes through memory once.
func (p *printSet) home(mark uint32) int { return int(uint64(mark) * uint64(len(p.slots)) >> 32) }

func (p *printSet) add(mark uint32) (added bool) {
	at := p.home(mark)
	for ; p.slots[at] != 0; at = (at + 1) & (len(p.slots) - 1) {
		if p.slots[at] == mark {
			return false
		}
	}
	p.slots[at] = mark
	p.count++
	return true
}
