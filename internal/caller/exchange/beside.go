package exchange

import (
	"slices"

	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// Steps finds, for a pull, the readings of the steps whose figures exchanges may have changed.
type Steps struct {
	*Store
	IDs declared.IDs
	// Wanted picks the feeders that are pulled.
	Wanted func(feeder string) bool
	// Beside has what has been found. Each selection is one meter on one feeder, at one time or at all.
	Beside []keys.Selection
}

// OfChanged adds those of some records that have been written or removed, on the feeders where they may count.
func (s *Steps) OfChanged(records []Record) error {
	return s.add(records, func(m *Meter, feeder string) []Record {
		return slices.DeleteFunc(slices.Clone(m.Records), func(r Record) bool {
			return feeder != r.Feeder && r.Scope == Confined && s.IDs == declared.IDsPerFeeder
		})
	})
}

// OfMeters adds all the readings of some meters that have lost records, when it is not known which.
func (s *Steps) OfMeters(ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	listed, err := (&settle.LookUp{Reader: s.reader()}).FeedersOfMeters(ids)
	for _, id := range ids {
		for _, feeder := range listed[id] {
			if s.Wanted(feeder) {
				s.Beside = append(s.Beside, keys.All(keys.Meter(feeder, id)))
			}
		}
	}
	return err
}

// OfUnsettled takes all the records of some meters. It adds the steps that can change with any of an id's other feeders, readings and exchanges, which no one record of changes covers:
// where a record holds only if it fits, or has no feeder while its id has several. anyRemoved says that it may have had more than it has now.
func (s *Steps) OfUnsettled(records []Record, anyRemoved bool) error {
	var travelling []Record
	for _, m := range ByMeter(records) {
		if slices.ContainsFunc(m.Records, func(r Record) bool { return r.Live() && r.MayTravel(s.IDs) }) {
			travelling = append(travelling, m.Records...)
		}
	}
	return s.add(travelling, func(m *Meter, feeder string) []Record {
		unsettled := m.Foreign(feeder, s.IDs)
		for _, r := range m.Records {
			if r.Feeder == "" && r.Live() && feeder != "" && (len(m.Feeders) > 2 || anyRemoved) {
				unsettled = append(unsettled, r)
			}
		}
		return unsettled
	})
}

func (s *Steps) add(records []Record, countingOn func(m *Meter, feeder string) []Record) error {
	if len(records) == 0 {
		return nil
	}
	meters, listed, err := s.meters(records)
	if err != nil {
		return err
	}
	var places []Place
	for _, m := range meters {
		for _, feeder := range listed[m.ID] {
			if !s.Wanted(feeder) {
				continue
			}
			for _, r := range countingOn(m, feeder) {
				places = append(places, Place{r.Event, feeder})
			}
		}
	}
	for some := range slices.Chunk(places, recordsAtOnce) {
		found, err := s.Around(some)
		if err != nil {
			return err
		}
		for _, p := range some {
			for _, side := range [][]run.Reading{found[p].Before, found[p].After} {
				if len(side) > 0 {
					s.Beside = append(s.Beside, keys.Selection{Span: keys.Meter(p.Feeder, p.Meter), From: side[0].Time, To: side[0].Time + 1})
				}
			}
		}
	}
	return s.requireReached()
}
