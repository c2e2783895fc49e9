package exchange

import (
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
)

// mostTries bounds the times in a row that a change of the same records is overtaken.
const mostTries = 16

var errChanged = fmt.Errorf("%w: exchanges keep being declared or deleted meanwhile", route.ErrUnavailable)

// amend stores what plan makes of the records that are stored for some meters. It lands only if none of its keys has been
// written or deleted since stands last passed and those records were read. So a sender that is paused for hours undoes nothing.
func (s *Store) amend(of Selection, stands func() error, plan func(stored []Record) ([]Record, error)) (err error) {
	for range mostTries {
		if err = s.amendOnce(of, stands, plan); !errors.Is(err, errChanged) {
			break
		}
	}
	return err
}

func (s *Store) amendOnce(of Selection, stands func() error, plan func(stored []Record) ([]Record, error)) error {
	stored, err := s.All(of)
	if err != nil {
		return err
	}
	changes, err := plan(stored)
	if err != nil || len(changes) == 0 {
		return err
	}
	confirm := func() error {
		if err := stands(); err != nil {
			return err
		}
		now, err := s.All(of)
		if err == nil && !slices.EqualFunc(now, stored, Record.Equal) {
			return errChanged
		}
		return err
	}
	return settle.Amend(s.Cluster, pointsOf(changes), confirm)
}

// Restore brings a backup's exchanges.
type Restore struct {
	*Store
	IDs declared.IDs
	// Restores reports whether a feeder's readings are restored.
	Restores func(feeder string) bool
	// Overwrite lets the backup replace what the cluster has for those feeders. Otherwise it replaces nothing, not even a withdrawal.
	Overwrite bool
	// Stands fails once the restore is over.
	Stands func() error
}

// Own takes the backup's records in order, and brings those that were declared for the restored feeders. It comes before the readings.
func (r Restore) Own(saved []Record) error {
	return r.bring(slices.DeleteFunc(slices.Clone(saved), func(each Record) bool { return !r.Restores(each.Feeder) }), r.Overwrite)
}

// Lent is Own for the records of other feeders that hold on the restored readings. It comes after those.
func (r Restore) Lent(saved []Record) error {
	for _, some := range Chunks(saved, recordsAtOnce) {
		if !slices.ContainsFunc(some, func(each Record) bool { return !r.Restores(each.Feeder) && each.MayTravel(r.IDs) }) {
			continue
		}
		meters, listed, err := r.meters(some)
		if err != nil {
			return err
		}
		restored := func(m *Meter, feeder string) bool { return r.Restores(feeder) && slices.Contains(listed[m.ID], feeder) }
		fits, err := r.Fits(meters, r.IDs, restored)
		if err == nil {
			err = r.requireReached()
		}
		var joined, fitting []Record
		for _, m := range meters {
			for _, each := range m.Records {
				if !r.Restores(each.Feeder) && slices.ContainsFunc(m.Feeders, func(feeder string) bool { return each.bearsOn(feeder, r.IDs) && restored(m, feeder) }) {
					joined = append(joined, each)
				}
			}
		}
		for _, f := range fits {
			if f.Verdict != Unplaced && !r.Restores(f.Feeder) {
				fitting = append(fitting, f.Record)
			}
		}
		slices.SortFunc(fitting, Record.Compare)
		if err == nil {
			err = r.bring(joined, r.Overwrite)
		}
		if err == nil { // these may be a namesake's, which no overwrite is meant for
			err = r.bring(slices.CompactFunc(fitting, Record.Equal), false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r Restore) bring(saved []Record, overwrite bool) error {
	for _, some := range Chunks(saved, recordsPerWrite) {
		if err := r.amend(selectionOf(some), r.Stands, func(stored []Record) ([]Record, error) { return r.plan(some, stored, overwrite), nil }); err != nil {
			return err
		}
	}
	return nil
}

// plan treats the records of one exchange that the ids join as one.
func (r Restore) plan(saved, stored []Record, overwrite bool) []Record {
	others, rivals := map[Event][]Record{}, map[Place][]Fit{}
	for _, other := range stored {
		others[other.Event] = append(others[other.Event], other)
	}
	var due []Record
	for _, each := range saved {
		taken := false
		for _, other := range others[each.Event] {
			at, inBackup := slices.BinarySearchFunc(saved, other, Record.Compare)
			if other.Feeder == each.Feeder {
				taken = true
			} else if each.Scope != Replaced && other.bearsOn(each.Feeder, r.IDs) && (!inBackup || !saved[at].Equal(other)) {
				taken, rivals[each.place()] = true, append(rivals[each.place()], Fit{other, each.Feeder, Inherited})
			}
		}
		// A marker must not take the place of a record that none may follow.
		if !taken || overwrite && each.Scope != Replaced {
			due = append(due, each)
		}
	}
	return replacing(due, rivals)
}
