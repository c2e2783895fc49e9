package store

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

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

// SetFedIn gives the range's epoch, which any accepted loss raises.
func (s *Store) SetFedIn(epoch uint64) {
	if epoch <= s.FedIn() {
		return
	}
	s.engine.NoteLoss(s.view.Load().span)
	s.engine.mu.Lock()
	defer s.engine.mu.Unlock()
	if v := s.view.Load().edit(); !v.dropped {
		v.fedIn = epoch
		s.change(v)
	}
}

// FedIn returns the highest epoch that SetFedIn has given.
func (s *Store) FedIn() uint64 { return s.view.Load().fedIn }

// OfForks returns the holes of the writes that the forks at some indexes wrote off.
// A fork's own index, at which nothing was written, stands for all of them.
func OfForks(span keys.Span, indexes []uint64) (holes []Hole) {
	for _, fork := range indexes {
		holes = append(holes, AtAnyTime(span, fork-1, fork))
	}
	return holes
}

// AwaitWrittenOff checkpoints at index, and leaves the holes of earlier forks.
func (s *Store) AwaitWrittenOff(index uint64, holes []Hole) {
	s.restructure(index, func(v *view) *view {
		for _, hole := range holes {
			if hole = hole.within(v.span); !hole.empty() {
				v.addHole(hole)
			}
		}
		v.barrier = v.checkpoint
		return v
	})
}

// IsOfFork reports whether the hole is part of one that OfForks gives.
func (h Hole) IsOfFork(forks cluster.Forks) bool {
	return slices.ContainsFunc(forks, func(f cluster.Fork) bool { return h.Since == f.Index-1 && h.Through == f.Index })
}
