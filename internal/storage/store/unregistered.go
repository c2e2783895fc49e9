package store

import (
	"bytes"
	"slices"
	"sort"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store/head"
)

const (
	// A pair that no head knows is looked for in this many of the newest files.
	maxPairLookups = 8
	// Files with under 1/straysShare of the store's series hold only late points and corrections.
	straysShare = 256
)

// Unregistered returns the positions, among b's series, of those whose (feeder,
// meter) pair the store is not known to hold. It may list a pair that has long
// been silent, and never lists a directory entry. Any goroutine may call it; it
// reads files only for series that are new since the last start or move, and not while reads hang.
func (s *Store) Unregistered(b batch.Batch) []uint32 {
	v := s.view.Load()
	var unknown strangers
	v.head.Strangers(b, unknown.add)
	return s.unheld(v, unknown)
}

// unheld returns the positions of those of the head's strangers whose pairs no layer is known to hold.
func (s *Store) unheld(v *view, unknown strangers) []uint32 {
	if len(unknown.list) == 0 {
		return nil
	}
	s.caughtUp()
	all, left := unknown.positions(), unknown
	if !s.engine.unlessHung(func() { left.dropHeld(s.engine, v, s.rosterFor(v, len(all))) }) {
		return all
	}
	return left.positions()
}

func (s *strangers) positions() (positions []uint32) {
	for _, stranger := range s.list {
		positions = append(positions, stranger.position)
	}
	return positions
}

// Holds reports whether the store is known to hold a pair, given as the start of its series' keys.
func (s *Store) Holds(pair []byte) bool {
	unknown := strangers{list: []stranger{{pair: pair}}}
	s.caughtUp()
	unknown.dropHeld(s.engine, s.view.Load(), nil)
	return len(unknown.list) == 0
}

// ForgetNames must follow a checkpoint after which a pair may turn out to have no points left.
func (s *Store) ForgetNames() {
	s.restructure(0, func(v *view) *view {
		v.head = s.engine.newHead()
		return v
	})
}

// dropHeld takes a roster, or nil.
func (s *strangers) dropHeld(e *Engine, v *view, listed *roster) {
	if listed != nil {
		listed.drop(s)
	}
	if s.dropKnown(v.head); len(s.list) == 0 {
		return
	}
	m := scanPool.Get().(*scanMemory)
	defer scanPool.Put(m)
	for _, l := range slices.Backward(v.layers) {
		switch {
		case len(s.list) == 0:
		case l.head != nil:
			if !slices.ContainsFunc(v.deletions, func(d *removal) bool { return d.hides(l) }) {
				s.dropKnown(l.head)
			}
		case straysShare*l.file.outline.Series >= int64(v.series):
			s.dropStored(e, l, v.deletions, &m.reader, listed)
		}
	}
}

// strangers are the series of a batch whose pairs have not been found, in key order.
type strangers struct {
	list  []stranger
	pairs []byte
}

type stranger struct {
	pair     []byte
	position uint32
	lookups  uint8
	found    bool
}

func (s *strangers) add(position uint32, series []byte) {
	if _, _, channel, ok := keys.Cut(series); ok && series[0] == keys.SpacePoints {
		start := len(s.pairs)
		s.pairs = append(s.pairs, series[:len(series)-len(channel)]...)
		s.list = append(s.list, stranger{pair: s.pairs[start:], position: position})
	}
}

func (s *strangers) dropKnown(h *head.Head) {
	pairs := h.Prefixes()
	s.list = slices.DeleteFunc(s.list, func(x stranger) bool { return pairs.Knows(x.pair) })
}

// dropStored makes one pass over a file, so neighbouring pairs share the cost of a page.
func (s *strangers) dropStored(e *Engine, l *layer, deletions []*removal, r *reader, listed *roster) {
	first := sort.Search(len(s.list), func(i int) bool { return string(s.list[i].pair)+"\xff" > l.span.Start.Series })
	end := sort.Search(len(s.list), func(i int) bool { return string(s.list[i].pair) > l.span.End.Series })
	inside := s.list[first:max(first, end)]
	if !slices.ContainsFunc(inside, func(x stranger) bool { return x.lookups < maxPairLookups }) {
		return
	}
	if listed != nil && listed.readOn(e, l, deletions, r, len(inside)) {
		for i := range inside {
			inside[i].lookups = min(inside[i].lookups+1, maxPairLookups)
		}
		listed.drop(s)
		return
	}
	r.engine, r.deletions = e, deletions
	r.sel = keys.All(keys.Span{Start: keys.First(string(inside[0].pair)), End: keys.First(string(inside[len(inside)-1].pair) + "\xff")})
	defer r.close()
	if !l.meets(&r.sel) || !r.hold(l) {
		return
	}
	// After an error the remaining pairs stay unknown, which is always safe.
	_ = r.guard(func() (err error) {
		next := r.runs.Next()
		for i := range inside {
			x := &inside[i]
			if next != nil && bytes.Compare(next.Series, x.pair) < 0 {
				if next, err = r.nextFrom(x.pair); err != nil {
					return err
				}
			}
			x.found, x.lookups = next != nil && bytes.HasPrefix(next.Series, x.pair), min(x.lookups+1, maxPairLookups)
		}
		return r.runs.Err()
	})
	s.list = slices.DeleteFunc(s.list, func(x stranger) bool { return x.found })
}
