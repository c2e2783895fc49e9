package exchange

import (
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// recordsPerWrite fit one piece. No range ends inside a meter, so each meter's records change at once.
const recordsPerWrite = 1024

// Chunks cuts records whose meters ascend, between meters.
func Chunks(records []Record, size int) (all [][]Record) {
	for len(records) > 0 {
		n := min(size, len(records))
		for n < len(records) && records[n].Meter == records[n-1].Meter {
			n++
		}
		all, records = append(all, records[:n:n]), records[n:]
	}
	return all
}

// Plan returns what to Write so as to declare some records, or to withdraw those that are not Live. Each replaces the others that hold on its feeder.
// Of two for one key, the later counts. It changes nothing, and fails with ErrInvalid for the withdrawal of one that was never declared.
func (s *Store) Plan(wanted []Record, ids declared.IDs) (changes []Record, err error) {
	wanted = slices.Clone(wanted)
	slices.Reverse(wanted)
	slices.SortStableFunc(wanted, Record.Compare)
	wanted = slices.CompactFunc(wanted, func(a, b Record) bool { return a.Compare(b) == 0 })
	for _, some := range Chunks(wanted, recordsAtOnce) {
		stored, err := s.All(selectionOf(some))
		if err != nil {
			return nil, err
		}
		rivals, err := s.rivalsOf(some, stored, ids)
		if err != nil {
			return nil, err
		}
		for i, r := range some {
			at, known := slices.BinarySearchFunc(stored, r, Record.Compare)
			others := rivals[r.place()]
			if !r.Live() && !known && len(others) == 0 {
				return nil, route.Invalid(fmt.Errorf("meter %q has no exchange of %q at %s", r.Meter, r.Channel, keys.TimeText(r.Time)))
			}
			if known {
				some[i].Prints, some[i].Spared = stored[at].Prints, stored[at].Spared
			}
			// A correction holds wherever the record that it corrects did.
			if known && stored[at].Scope == Open || slices.ContainsFunc(others, func(f Fit) bool { return f.isReplaced() && f.Scope == Open }) {
				some[i].Scope = Open
			}
		}
		changes = append(changes, replacing(some, rivals)...)
	}
	return changes, nil
}

func (r Record) place() Place { return Place{r.Event, r.Feeder} }

// replacing returns, in order, some records and what becomes of the rivals that hold in their place.
func replacing(records []Record, rivals map[Place][]Fit) []Record {
	changes := slices.Clone(records)
	for _, r := range records {
		for _, rival := range rivals[r.place()] {
			if rival.isReplaced() {
				changes = append(changes, rival.replaced())
			}
		}
	}
	slices.SortStableFunc(changes, Record.Compare)
	return slices.CompactFunc(changes, func(a, b Record) bool { return a.Compare(b) == 0 })
}

// rivalsOf takes records in order, and finds for each the stored ones of other feeders that hold on its own, or may. Those that surely do are Inherited.
func (s *Store) rivalsOf(records, stored []Record, ids declared.IDs) (map[Place][]Fit, error) {
	feeders, rivals := map[Event][]Record{}, map[Place][]Fit{}
	for _, r := range records {
		feeders[r.Event] = append(feeders[r.Event], r)
	}
	stored = slices.DeleteFunc(slices.Clone(stored), func(other Record) bool {
		return other.Scope == Replaced || !slices.ContainsFunc(feeders[other.Event], func(r Record) bool { return r.Feeder != other.Feeder })
	})
	if len(stored) == 0 {
		return rivals, nil
	}
	meters, _, err := s.meters(stored)
	if err != nil {
		return nil, err
	}
	named := map[keys.Series]bool{}
	for _, m := range meters {
		for _, other := range m.Records {
			for _, r := range feeders[other.Event] {
				m.AddFeeder(r.Feeder)
				named[keys.Series{Feeder: r.Feeder, Meter: r.Meter}] = true
				mayBeANamesakes := ids == declared.IDsUndeclared && other.Feeder == "" && len(m.Feeders) > 2 && r.Live() && other.Live() && !other.sameReadings(r)
				if r.Feeder != other.Feeder && other.bearsOn(r.Feeder, ids) && !mayBeANamesakes {
					rivals[r.place()] = append(rivals[r.place()], Fit{other, r.Feeder, Inherited})
				}
			}
		}
	}
	fits, err := s.Fits(meters, ids, func(m *Meter, feeder string) bool { return named[keys.Series{Feeder: feeder, Meter: m.ID}] })
	for _, f := range fits {
		if at := (Place{f.Event, f.On}); !f.LacksStep() {
			rivals[at] = append(rivals[at], f)
		}
	}
	return rivals, err
}

// Write stores the result of Plan. It reports whether any of it may have been saved, and is safe to repeat.
func (s *Store) Write(changes []Record) (touched bool, err error) {
	for _, some := range Chunks(changes, recordsPerWrite) {
		if err := s.takePrints(some); err != nil {
			return touched, fmt.Errorf("%w: reading the registers: %w", route.ErrRefused, err)
		}
		if err := s.Cluster.Write(pointsOf(some), (*write.Write).Directly, nil); err != nil {
			return touched || !errors.Is(err, route.ErrRefused), err
		}
		touched = true
	}
	return touched, nil
}

func pointsOf(records []Record) *batch.Builder {
	points := new(batch.Builder)
	for _, r := range records {
		r.AddTo(points)
	}
	return points
}
