package exchange

import (
	"math"
	"slices"

	"meterline/internal/points/declared"
)

// Verdict says how a Foreign record stands on a feeder.
type Verdict uint8

// The verdicts.
const (
	// Unfit: the readings there are another meter's.
	Unfit Verdict = iota
	// Unplaced: no step there has it yet, and nothing shows that one will.
	Unplaced
	// Contested: it fits, but its own feeder has a step there too, or readings could not be seen.
	Contested
	// Twin is Contested with the very same readings on both feeders.
	Twin
	// Inherited: it fits, and its own feeder has lost those readings. It holds.
	Inherited
)

// Fit is the verdict on a record for one feeder.
type Fit struct {
	Record
	On string
	Verdict
}

// paceSlack is how many times its pace a meter may have run at, as in the estimator.
const paceSlack = 10

// Fits judges the Foreign records of some meters, on those of their feeders that are wanted. A record's own feeder is read only if it fits.
func (s *Store) Fits(meters []*Meter, ids declared.IDs, wanted func(m *Meter, feeder string) bool) (fits []Fit, err error) {
	var owners []*Meter
	judged := 0
	judge := func() error {
		err := s.judge(fits[judged:], owners, ids)
		fits = fits[:judged+len(slices.DeleteFunc(fits[judged:], func(f Fit) bool { return f.Verdict == Unfit }))]
		judged, owners = len(fits), owners[:0]
		return err
	}
	for _, m := range meters {
		for _, feeder := range m.Feeders {
			if !wanted(m, feeder) {
				continue
			}
			for _, r := range m.Foreign(feeder, ids) {
				fits, owners = append(fits, Fit{Record: r, On: feeder}), append(owners, m)
			}
			if len(owners) >= recordsAtOnce {
				if err := judge(); err != nil {
					return nil, err
				}
			}
		}
	}
	err = judge()
	return fits, err
}

// judge takes each fit's meter too.
func (s *Store) judge(fits []Fit, meters []*Meter, ids declared.IDs) error {
	var places []Place
	for _, f := range fits {
		places = append(places, Place{f.Event, f.On})
	}
	there, err := s.Around(places)
	if err != nil {
		return err
	}
	places = places[:0]
	for i := range fits {
		f := &fits[i]
		if f.Verdict = meters[i].fit(f, there[Place{f.Event, f.On}], ids); f.Verdict == Inherited {
			places = append(places, Place{f.Event, f.Feeder})
		}
	}
	home, err := s.Around(places)
	for i := range fits {
		if f := &fits[i]; f.Verdict == Inherited {
			f.Verdict = contest(there[Place{f.Event, f.On}], home[Place{f.Event, f.Feeder}])
		}
	}
	return err
}

// fit goes by the feeder's own readings alone.
func (m *Meter) fit(f *Fit, around Sides, ids declared.IDs) Verdict {
	if around.Unseen {
		return Contested
	}
	from, to := around.Step()
	first, last := f.Record, f.Record
	for _, r := range m.Records {
		switch {
		case !r.Live() || r.Channel != f.Channel || r.Time <= from || to <= r.Time:
		case r.bearsOn(f.On, ids) && around.both():
			return Unfit // the step has an exchange of its own
		case r.Feeder == f.Feeder && r.Time < first.Time:
			first = r
		case r.Feeder == f.Feeder && r.Time > last.Time:
			last = r
		}
	}
	// used is what the meter would have counted in the step, and took how long it had.
	var used, took float64
	if before := around.Before; len(before) > 0 && !math.IsNaN(first.Final) {
		used, took = math.Abs(first.Final-before[0].Value), float64(f.Time-before[0].Time)
	}
	if after := around.After; len(after) > 0 && !math.IsNaN(last.Initial) {
		used, took = used+math.Abs(after[0].Value-last.Initial), took+float64(after[0].Time-f.Time)
	}
	switch {
	case took > 0 && used <= paceSlack*around.pace()*took:
		return Inherited
	case !around.both():
		return Unplaced
	case used < math.Abs(around.After[0].Value-around.Before[0].Value): // a meter that was idle has no pace
		return Inherited
	}
	return Unfit
}

// contest compares the readings that an exchange fits with those of the feeder that it was declared for.
func contest(there, home Sides) Verdict {
	from, to := there.Step()
	switch {
	case !there.both() && (home.Unseen || home.both()):
		return Unplaced
	case home.Unseen:
		return Contested
	case !home.both() || !home.isUnbroken(to-from):
		return Inherited
	case there.Before[0] == home.Before[0] && there.After[0] == home.After[0]:
		return Twin
	}
	return Contested
}
