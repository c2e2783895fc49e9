package store

import "meterline/internal/cluster"

// SetEpoch says that the entries to come follow the fork that began an epoch. Call it before the fork's own index is given.
func (s *Store) SetEpoch(epoch uint64) {
	s.engine.mu.Lock()
	defer s.engine.mu.Unlock()
	if v := s.view.Load(); v.fork != epoch && !v.dropped {
		v = v.edit()
		v.fork = epoch
		s.change(v)
	}
}

// Epoch returns what SetEpoch last gave, or zero.
func (s *Store) Epoch() uint64 { return s.view.Load().fork }

// WrittenOffBy reports whether the store has been given entries that a history with those forks does not have.
func (s *Store) WrittenOffBy(forks cluster.Forks) bool {
	return forks.WriteOff(s.Epoch(), s.Through())
}
