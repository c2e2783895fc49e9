package follow

// strays are the queries for meters that no copy had while first copies were on their way.
type strays struct {
	// byMeter goes by the index's hash. all keeps an order, which a map does not.
	byMeter map[uint32][]*Waiter
	all     []*Waiter
}

// Stray is for a meter's query that Join has turned away. It reports whether so many first copies are on their way that an outage
// has probably begun. The query is then released when one of those has its meter, or few are left.
func (s *Shelf) Stray(w *Waiter) bool {
	if s.unknown.Load() < strickenAt {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.strays.add(w)
	return true
}

// Released reports whether a stray has no more to wait for. It may then Rejoin.
func (w *Waiter) Released() bool { return w.released.Load() }

func (st *strays) add(w *Waiter) {
	if st.byMeter == nil {
		st.byMeter = map[uint32][]*Waiter{}
	}
	hash := hashOf(w.Meter)
	st.byMeter[hash], st.all = append(st.byMeter[hash], w), append(st.all, w)
}

// releaseStrays is for those whose meters a new table has. It must be followed by unlock, as must ageStrays.
func (s *Shelf) releaseStrays(t *Table) {
	for i := 0; len(s.strays.byMeter) > 0 && i < len(t.series); i++ {
		s.release(s.strays.byMeter[hashOf(t.series[i].meter(t.names.String()))])
	}
}

// ageStrays forgets those that wait no longer, and releases the rest once the first copies are there.
// It is called seldom, since each lull between the fills would otherwise send the whole line the plain way.
func (s *Shelf) ageStrays() {
	all := s.strays.all
	if s.strays = (strays{}); s.unknown.Load() < strickenAt {
		s.release(all)
	}
	for _, w := range all {
		if !w.left.Load() && !w.Released() {
			s.strays.add(w)
		}
	}
}

func (s *Shelf) release(waiters []*Waiter) {
	for _, w := range waiters {
		if !w.left.Load() && !w.released.Swap(true) {
			s.woken = append(s.woken, w)
		}
	}
}
