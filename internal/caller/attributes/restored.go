package attributes

import (
	"meterline/internal/points/attribute"
	"meterline/internal/points/batch"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Of two cells for one time, the one with the greater load number counts. Loads number upwards from the seconds since 1970.
// A restore that is to replace nothing numbers its backup's loads below all that the cluster has, so such restores count downwards.

const (
	// restoresEnd is where they begin.
	restoresEnd = 1_000_000_000
	// oldFirst is the first number of every restore of release 0.6.0, whose catalog has only its last.
	oldFirst = 1
)

// restoreID is where the index notes a restore's first number. No row has a cell with no name, and no meter's id a zero byte.
func restoreID(restore string) string { return attribute.CellOf("", "\x00"+restore).IndexID() }

// Reserve sets aside numbers for so many loads of a restore. It is for before that has stored an entry:
// a later run must use the same numbers, or what the first has stored would outrank the rest.
func (s *Store) Reserve(c *Catalog, restore string, names []string, loads int) error {
	least := c.firstLoad
	if least < restoresEnd/2 {
		least = min(least, oldFirst)
	} else if own, err := s.Reserved(restore); err != nil || own == least {
		return err // they are still the lowest
	}
	first := least - int64(loads)
	if err := s.Begin(names, first); err != nil {
		return err
	}
	var note batch.Builder
	note.Add(keys.AppendRecord(nil, keys.SpaceAttributeIndex, restoreID(restore), "", ""), 0, float64(first))
	return s.write(&note)
}

// Reserved returns the first of those numbers.
func (s *Store) Reserved(restore string) (first int64, err error) {
	first = oldFirst
	err = s.scan(nil, startsOf(keys.SpaceAttributeIndex, []string{restoreID(restore)}), func(_, _, _ string, points []digest.Row) bool {
		first = int64(points[0].First)
		return false
	})
	return first, err
}
