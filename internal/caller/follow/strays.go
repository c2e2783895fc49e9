package follow

import "slices"

// strays are the queries for meters that no copy had, by the index's hash.
type strays map[uint32][]*Waiter

// Stray is for a meter's query that Join has turned away. It reports whether so many first copies are on their way that an outage
// has probably begun. The query is then woken if one of those has its meter.
func (s *Shelf) Stray(w *Waiter) bool {
	if s.unknown.Load() < strickenAt {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.strays == nil {
		s.strays = strays{}
	}
	hash := hashOf(w.Meter)
	s.strays[hash] = append(s.strays[hash], w)
	return true
}

// Found reports whether a stray's meter has come, so that it may Rejoin.
func (w *Waiter) Found() bool { return w.found.Load() }

// find takes out those whose meters a table has, and appends the ones to wake.
func (st strays) find(woken []*Waiter, t *Table) []*Waiter {
	names := t.names.String()
	for i := 0; len(st) > 0 && i < len(t.series); i++ {
		hash := hashOf(t.series[i].meter(names))
		for _, w := range st[hash] {
			if w.found.Store(true); !w.left.Load() {
				woken = append(woken, w)
			}
		}
		delete(st, hash)
	}
	return woken
}

// age forgets those that have ended.
func (st *strays) age() {
	for hash, list := range *st {
		if (*st)[hash] = slices.DeleteFunc(list, func(w *Waiter) bool { return w.left.Load() }); len((*st)[hash]) == 0 {
			delete(*st, hash)
		}
	}
	if len(*st) == 0 {
		*st = nil
	}
}
