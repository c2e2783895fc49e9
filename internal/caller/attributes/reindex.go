package attributes

import (
	"slices"

	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
)

// Recount adds to a catalog the names and numbers of all entries. It is for after a loss, which may have taken it and left them.
func (s *Store) Recount(c *Catalog) error {
	return s.EachWithin(Space, func(m attribute.Meter) bool {
		c.count(m)
		return true
	})
}

func (c *Catalog) count(m attribute.Meter) {
	for _, e := range m {
		c.firstLoad, c.lastLoad = min(c.firstLoad, e.Load), max(c.lastLoad, e.Load)
		for cell := range e.Cells {
			name, _ := cell.Split()
			if at, known := slices.BinarySearch(c.Names, name); !known {
				c.Names = slices.Insert(c.Names, at, name)
			}
		}
	}
}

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
	found, next := Catalog{firstLoad: keys.MaxTime, lastLoad: keys.MinTime}, Space.End
	if err := s.EachWithin(keys.Span{Start: from, End: Space.End}, func(m attribute.Meter) bool {
		if part.Len() >= EntriesPerPart {
			next = keys.Records(keys.SpaceAttributes, m[0].Meter).Start
			return false
		}
		for _, e := range m {
			part.Add(e)
		}
		found.count(m)
		return true
	}); err != nil {
		return from, err
	}
	// Later loads and restores take their numbers from the catalog.
	for _, load := range []int64{found.firstLoad, found.lastLoad} {
		if err := s.Begin(found.Names, load); err != nil {
			return from, err
		}
	}
	// The index must not get back a meter that has been erased since it was read.
	return next, s.writeIf(part.index(), undisturbed)
}
