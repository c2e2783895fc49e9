package attributes

import (
	"maps"
	"slices"

	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
)

// Reindex makes the index and the names again from the entries, for some meters from a key on. It is for after a loss, which may have taken only those.
// It returns the key to go on from, which at last is Space.End.
func (s *Store) Reindex(from keys.Key) (next keys.Key, err error) {
	err = s.betweenDeletes(func(undisturbed func() error) (err error) {
		next, err = s.reindexOnce(from, undisturbed)
		return err
	})
	return next, err
}

func (s *Store) reindexOnce(from keys.Key, undisturbed func() error) (next keys.Key, err error) {
	var part Part
	names, first, last, next := map[string]bool{}, int64(keys.MaxTime), int64(keys.MinTime), Space.End
	if err := s.EachWithin(keys.Span{Start: from, End: Space.End}, func(m attribute.Meter) bool {
		if part.Len() >= EntriesPerPart {
			next = keys.Records(keys.SpaceAttributes, m[0].Meter).Start
			return false
		}
		for _, e := range m {
			part.Add(e)
			first, last = min(first, e.Load), max(last, e.Load)
			for cell := range e.Cells {
				name, _ := cell.Split()
				names[name] = true
			}
		}
		return true
	}); err != nil {
		return from, err
	}
	// Later loads and restores take their numbers from the catalog.
	for _, load := range []int64{first, last} {
		if err := s.Begin(slices.Sorted(maps.Keys(names)), load); err != nil {
			return from, err
		}
	}
	// The index must not get back a meter that has been erased since it was read.
	return next, s.writeIf(part.index(), undisturbed)
}
