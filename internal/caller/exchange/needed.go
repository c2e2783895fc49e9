package exchange

import (
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/write"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// An exchange cannot be recomputed, and a step that lacks it looks measured. So a delete by feeder leaves one for as long as another feeder has
// a reading of its register, however far away and on whichever side: the next reading may make the step. Only proof of a namesake overrules that.

// needed returns the records of some meters that the readings which are left may need. It fails with ErrOvertaken if it may have missed some that were being refiled.
func (d Delete) needed(meters []*Meter) (map[Place]bool, error) {
	if len(d.Feeders) == 0 {
		return nil, nil
	}
	meters = slices.DeleteFunc(slices.Clone(meters), func(m *Meter) bool {
		return len(m.Feeders) == 1 || !slices.ContainsFunc(m.Records, func(r Record) bool { return d.selects(r) && r.MayTravel(d.IDs) })
	})
	watch, err := d.watchFiling(meters)
	if err != nil {
		return nil, err
	}
	heirs, err := d.heirs(meters)
	if err != nil {
		return nil, err
	}
	needed, err := d.neededBy(heirs)
	if err != nil {
		return nil, err
	}
	meters = slices.DeleteFunc(meters, func(m *Meter) bool {
		return !slices.ContainsFunc(m.Records, func(r Record) bool { return d.selects(r) && !needed[r.place()] })
	})
	if moved, err := watch.hasMoved(meters); err != nil || !moved {
		return needed, err
	}
	return nil, write.ErrOvertaken
}

// heirs pairs each record that the delete selects with the feeders on which it holds, or may.
func (d Delete) heirs(meters []*Meter) (heirs []Fit, err error) {
	for _, m := range meters {
		for _, r := range m.Records {
			for _, feeder := range m.Feeders {
				if r.bearsOn(feeder, d.IDs) || d.takes(feeder) && r.MayTravel(d.IDs) {
					heirs = append(heirs, Fit{r, feeder, Inherited})
				}
			}
		}
	}
	fits, err := d.fitsThat(meters, d.IDs, func(_ *Meter, feeder string) bool { return !d.takes(feeder) }, d.mayBeHeir)
	return slices.DeleteFunc(append(heirs, fits...), func(f Fit) bool { return !d.selects(f.Record) }), err
}

// mayBeHeir asks more proof of a namesake than a query does, and has that of the deleted readings too.
func (d Delete) mayBeHeir(m *Meter, f Fit, there Sides) bool {
	switch breaks := there.breaks(d.mayFall(f.Channel)); f.Verdict {
	case Unfit:
		// A refiling that shifts or scales the values keeps the exchange's break.
		return breaks && !m.hasOwnInStep(f, there, d.IDs)
	case Contested:
		return breaks || there.Unseen || f.Prints.match(there) || !d.Erased.showNamesake(f, there, d.mayFall(f.Channel))
	}
	return true
}

// hasOwnInStep reports whether another exchange holds on a fit's feeder, between the same two readings.
func (m *Meter) hasOwnInStep(f Fit, there Sides, ids declared.IDs) bool {
	from, to := there.Step()
	return slices.ContainsFunc(m.Records, func(r Record) bool {
		return r.Live() && r.Channel == f.Channel && from < r.Time && r.Time < to && r.bearsOn(f.On, ids)
	})
}

func (d Delete) neededBy(heirs []Fit) (map[Place]bool, error) {
	needed, places := map[Place]bool{}, []Place{}
	for _, f := range heirs {
		// The verdict rests on readings.
		needed[f.place()] = needed[f.place()] || f.Verdict != Unplaced && !f.bearsOn(f.On, d.IDs) && !d.takes(f.On)
	}
	heirs = slices.DeleteFunc(heirs, func(f Fit) bool { return needed[f.place()] })
	for _, f := range heirs {
		places = append(places, Place{f.Event, f.On})
	}
	around, err := d.Around(places)
	if err != nil {
		return nil, err
	}
	var bare []Fit
	for _, f := range heirs {
		switch there := around[Place{f.Event, f.On}]; {
		case d.takes(f.On):
			needed[f.place()] = needed[f.place()] || d.isRenewed(there)
		case there.any():
			// A leg that runs backwards may be a slip of the pen, and then its own feeder's readings make the step with these.
			needed[f.place()] = needed[f.place()] || f.Verdict != Unplaced || around[f.place()].any()
		case slices.ContainsFunc(d.Gaps, func(gap scan.Gap) bool { return gap.Span.Overlaps(f.register(f.On).Span()) }):
			needed[f.place()] = true // a restore has yet to bring them
		default:
			bare = append(bare, f)
		}
	}
	bare = slices.DeleteFunc(bare, func(f Fit) bool { return needed[f.place()] })
	present, err := d.present(bare)
	for _, f := range bare {
		// Any channel will do for one that has never had its readings, or was declared for a feeder which is left.
		anyChannel := f.Prints == 0 || !d.takes(f.Feeder)
		// Values that are not valid count here, since that declaration may be a mistake.
		needed[f.place()] = needed[f.place()] || present[f.register(f.On).Key()] || anyChannel && present[f.meterKey()]
	}
	return needed, err
}

// isRenewed reports whether a deleted feeder has got new readings beside an exchange, as when its meter is filed there again meanwhile.
// Those with none before them do not count, or a collector that still runs would keep every exchange.
func (d Delete) isRenewed(s Sides) bool {
	isNew := func(side []run.Reading) bool { return len(side) > 0 && d.From <= side[0].Time && side[0].Time < d.To }
	return isNew(s.Before) || len(s.Before) > 0 && isNew(s.After)
}

func (f Fit) meterKey() string { return keys.Series{Feeder: f.On, Meter: f.Meter}.Key() }

// present returns the keys of the series that some fits' meters have on their feeders, and the meterKey of each that has any.
func (s *Store) present(fits []Fit) (map[string]bool, error) {
	var meters []string
	for _, f := range fits {
		meters = append(meters, f.meterKey())
	}
	if len(meters) == 0 {
		return nil, nil
	}
	slices.Sort(meters)
	present := map[string]bool{}
	request := read.Request{Spans: read.SpansByFeeder(meters), From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Channels}, Partial: true, AsStored: true}
	gaps, err := s.reader().Read(request, func(q *read.Query) bool {
		if at, wanted := slices.BinarySearch(meters, keys.Series{Feeder: q.Digested().Feeder, Meter: q.Digested().Meter}.Key()); wanted {
			present[meters[at]], present[q.Digested().Series.Key()] = true, true
		}
		return true
	}).Outcome()
	s.noteGaps(gaps)
	return present, err
}
