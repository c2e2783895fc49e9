package store

import (
	"slices"

	"meterline/internal/cluster"
)

// Remnants is what may hold deleted points that no store's Status accounts for.
// Later deletions keep adding to it, so it says enough to tell when those of some moment have gone.
type Remnants struct {
	// FirstTainted is the lowest number among the TaintedFiles, or zero. LastFile is the highest that any file has had.
	FirstTainted, LastFile uint64
	// Named has for some stores the index of the first deletion that the manifest names. It must not be changed.
	Named map[cluster.RangeID]uint64
	// Others are of no one deletion, like the keys that no store uses, which none would reach.
	Others bool
}

// savedNames is what the manifest may still name of what deletions have removed.
type savedNames struct {
	first  map[cluster.RangeID]uint64
	unsure bool
}

// noteSavedNames takes the outcome of the manifest's last commit.
func (e *Engine) noteSavedNames(err error) {
	e.savedNames.Store(&savedNames{e.manifest.FirstDeletes(), err != nil || e.manifest.Outdated()})
}

// Remnants may be called by any goroutine.
func (e *Engine) Remnants() (r Remnants) {
	for _, s := range e.Stores() {
		r.Others = r.Others || slices.ContainsFunc(s.view.Load().layers, e.partlyDead)
	}
	e.mu.Lock()
	r.Others = r.Others || slices.ContainsFunc(e.dirty, func(s *Store) bool { return s.view.Load().dropped })
	e.mu.Unlock()
	if names := e.savedNames.Load(); names != nil {
		r.Named, r.Others = names.first, r.Others || names.unsure
	}
	for id := range r.Named {
		r.Others = r.Others || e.Store(id) == nil
	}
	e.eachTainted(func(f *file) {
		if r.FirstTainted == 0 || f.number < r.FirstTainted {
			r.FirstTainted = f.number
		}
	})
	r.LastFile = e.files.lastNumber.Load()
	return r
}

// HasRemnants reports whether there are any.
func (e *Engine) HasRemnants() bool {
	r := e.Remnants()
	return r.Others || len(r.Named) > 0 || r.FirstTainted != 0
}

// TaintedFiles counts the segment files that may still hold points which a deletion that is not lazy has removed.
// They include those that only a running scan or the other half of a split still uses.
func (e *Engine) TaintedFiles() (count int) {
	e.eachTainted(func(*file) { count++ })
	return count
}

func (e *Engine) eachTainted(visit func(*file)) {
	e.files.mu.Lock()
	defer e.files.mu.Unlock()
	for f := range e.files.all {
		if f.tainted.Load() {
			visit(f)
		}
	}
}
