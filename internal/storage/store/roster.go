package store

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store/head"
)

// After a start, a move or a delete, a head knows no series, and each meter's next reading must be
// looked for in the files. For scattered readings that takes a page each. So a store that is asked
// for many reads its files' pairs once, in order, into a roster.
const (
	// A store has a roster while the look-ups of the last two calls of Age come to about 1/rosterShare of its series.
	rosterShare = 1024
	// Each look-up that a write would make has pairsPerLookUp read, up to maxPairsRead.
	pairsPerLookUp = 256
	maxPairsRead   = 32 << 10
	// rosterPairBytes of Options.InheritedBytes allow one pair, which takes about a quarter of that.
	rosterPairBytes = 128
)

// roster has pairs that a store holds. It ends with its head, as every deletion replaces that.
type roster struct {
	head *head.Head

	mu    sync.Mutex
	pairs map[pairName]struct{}
	// unread says where each file's reading has got to.
	unread map[rosterFile]keys.Key
	size   atomic.Int64
}

type rosterFile struct {
	number uint64
	span   keys.Span
}

// pairName is a short pair itself, or else 127 bits of its hash.
type pairName [2]uint64

var pairSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func nameOfPair(pair []byte) pairName {
	var padded [16]byte
	if copy(padded[:], pair) == len(padded) {
		return pairName{maphash.Bytes(pairSeeds[0], pair), maphash.Bytes(pairSeeds[1], pair) | 1}
	}
	// An id ends by itself, so no pair is another with zeros added.
	return pairName{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

// rosterFor returns nil unless so many more look-ups make one worth having.
func (s *Store) rosterFor(v *view, lookUps int) *roster {
	wanted := s.pairLookUps.Add(int64(lookUps))*rosterShare > int64(v.series)
	r := s.roster.Load()
	switch {
	case r != nil && r.head == v.head:
		return r
	case !wanted:
		return nil
	}
	r = &roster{head: v.head, pairs: map[pairName]struct{}{}, unread: map[rosterFile]keys.Key{}}
	s.roster.Store(r)
	return r
}

func (s *Store) ageRoster() {
	v, lookUps := s.view.Load(), s.pairLookUps.Load()
	s.pairLookUps.Store(lookUps / 2)
	if r := s.roster.Load(); r != nil && (r.head != v.head || 4*lookUps*rosterShare <= int64(v.series)) {
		s.roster.Store(nil)
	}
}

// rosterRoom returns how many more pairs the rosters may have between them.
func (e *Engine) rosterRoom() int {
	room := e.options.InheritedBytes / rosterPairBytes
	for _, s := range e.Stores() {
		if r := s.roster.Load(); r != nil {
			room -= r.size.Load()
		}
	}
	return int(room)
}

func (r *roster) drop(unknown *strangers) {
	r.mu.Lock()
	defer r.mu.Unlock()
	unknown.list = slices.DeleteFunc(unknown.list, func(x stranger) bool {
		_, listed := r.pairs[nameOfPair(x.pair)]
		return listed
	})
}

// readOn reads as much of a layer as some look-ups pay for, and reports whether all its pairs are listed.
func (r *roster) readOn(e *Engine, l *layer, deletions []*removal, with *reader, lookUps int) (whole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	file := rosterFile{l.file.number, l.span}
	rest := l.span.Intersect(keys.Span{Start: r.unread[file], End: l.span.End})
	if rest.Empty() {
		return true
	}
	if most := min(lookUps*pairsPerLookUp, maxPairsRead, e.rosterRoom()); most > 0 {
		with.engine, with.deletions, with.sel = e, deletions, keys.All(rest)
		r.unread[file] = r.read(with, l, most)
		r.size.Store(int64(len(r.pairs)))
	}
	return r.unread[file] == l.span.End
}

// read lists some of the selected pairs, and returns the key at which it stopped.
func (r *roster) read(with *reader, l *layer, most int) (unread keys.Key) {
	span := with.sel.Span
	defer with.close()
	if !l.meets(&with.sel) {
		return span.End
	} else if unread = span.Start; !with.hold(l) {
		return unread
	}
	// After an error the file counts as unread.
	_ = with.guard(func() (err error) {
		var beyond []byte
		next := with.runs.Next()
		for ; next != nil && most > 0; most-- {
			_, _, channel, _ := keys.Cut(next.Series)
			pair := next.Series[:len(next.Series)-len(channel)]
			r.pairs[nameOfPair(pair)], beyond = struct{}{}, append(append(beyond[:0], pair...), 0xff)
			if next, err = with.nextFrom(beyond); err != nil {
				return err
			}
		}
		if err = with.runs.Err(); err == nil && next == nil {
			unread = span.End
		} else if err == nil {
			unread = keys.First(string(next.Series))
		}
		return err
	})
	return unread
}
