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
	// Unplaced: there are no readings there, or only some on one side, from which a leg would run backwards.
	Unplaced
	// Pending: the readings there lie on one side, and may be its register's. Their next step may need it, or one that joins them to another feeder's.
	Pending
	// Contested: it may be this feeder's or another's, or readings could not be seen.
	Contested
	// Twin is Contested with the very same readings on both feeders.
	Twin
	// Explained: it explains a step that its own feeder lacks, but no reading shows the two to be one meter.
	// The step is marked, since a namesake's leap looks the same. A declaration for this feeder replaces it.
	Explained
	// Inherited: this feeder has a reading that it was declared beside, and its own has lost that step. It holds.
	Inherited
)

// isReplaced reports whether a declaration for that feeder takes the record's place.
func (v Verdict) isReplaced() bool { return v == Explained || v == Inherited }

// LacksStep reports whether the feeder's readings do not reach to both sides.
func (v Verdict) LacksStep() bool { return v == Unplaced || v == Pending }

// Fit is the verdict on a record for one feeder.
type Fit struct {
	Record
	On string
	Verdict
}

// closeness is how well an exchange goes with one feeder's readings.
type closeness uint8

const (
	// apart: the register cannot have passed through its readings, or plainly has not.
	apart closeness = iota
	// distant: it has readings on one side only, too far away to tell.
	distant
	// possible: it can have. So can a namesake's.
	possible
	// explaining: the step is also far more like its neighbours with the exchange than without.
	explaining
	// printed: the register has a reading that the exchange was declared beside.
	printed
)

// slack is how many times their pace an exchange that explains a step may ask of the readings.
const slack = 10

// absurd is how many times a sound step's rise an exchange may ask of it and still mark it.
const absurd = 100

// Fits judges the Foreign records of some meters, on those of their feeders that are wanted. A record's own feeder is read only if it fits.
func (s *Store) Fits(meters []*Meter, ids declared.IDs, wanted func(m *Meter, feeder string) bool) ([]Fit, error) {
	return s.fitsThat(meters, ids, wanted, func(_ *Meter, f Fit, _ Sides) bool { return f.Verdict != Unfit })
}

// fitsThat returns those that pass a test, which is also given the readings on that feeder.
func (s *Store) fitsThat(meters []*Meter, ids declared.IDs, wanted func(m *Meter, feeder string) bool, pass func(*Meter, Fit, Sides) bool) (passed []Fit, err error) {
	var fits []Fit
	var owners []*Meter
	judge := func() error {
		there, err := s.judge(fits, owners, ids)
		for i, f := range fits {
			if err == nil && pass(owners[i], f, there[Place{f.Event, f.On}]) {
				passed = append(passed, f)
			}
		}
		fits, owners = fits[:0], owners[:0]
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
	return passed, err
}

// judge takes each fit's meter too, and returns the readings on the fits' feeders.
func (s *Store) judge(fits []Fit, meters []*Meter, ids declared.IDs) (map[Place]Sides, error) {
	var places []Place
	for _, f := range fits {
		places = append(places, Place{f.Event, f.On})
	}
	there, err := s.Around(places)
	if err != nil {
		return nil, err
	}
	places = places[:0]
	near := make([]closeness, len(fits))
	for i, f := range fits {
		if near[i] = meters[i].closeness(f, there[Place{f.Event, f.On}], ids, s.mayFall(f.Channel)); near[i] > distant {
			places = append(places, Place{f.Event, f.Feeder})
		}
	}
	home, err := s.Around(places)
	for i, f := range fits {
		fits[i].Verdict = verdict(near[i], there[Place{f.Event, f.On}], home[Place{f.Event, f.Feeder}], s.mayFall(f.Channel))
	}
	return there, err
}

// mayFall reports whether a channel's sound registers are declared to do so, for any meter.
func (s *Store) mayFall(channel string) bool {
	return slices.ContainsFunc(s.Declared, func(c declared.Channel) bool {
		return c.Name == channel && (c.Kind == declared.Net || c.Kind == declared.Counter || c.Top > 0)
	})
}

// closeness goes by the feeder's own readings alone.
func (m *Meter) closeness(f Fit, around Sides, ids declared.IDs, mayFall bool) closeness {
	from, to := around.Step()
	first, last := f.Record, f.Record
	matches, crowded := f.Prints.match(around), false
	for _, r := range m.Records {
		switch {
		case !r.Live() || r.Channel != f.Channel || r.Time <= from || to <= r.Time:
		case r.bearsOn(f.On, ids) && around.both() && matches:
			return possible // either the step has two, or this one was declared again with another time
		case r.bearsOn(f.On, ids) && around.both():
			return apart // the step has an exchange of its own
		case r.Feeder != f.Feeder:
			crowded = true
		case r.Time < first.Time:
			first = r
		case r.Time > last.Time:
			last = r
		}
	}
	// These are what the old meter and the new would have counted in the step, and how long they had.
	var old, fitted, took float64
	if before := around.Before; len(before) > 0 && !math.IsNaN(first.Final) {
		old, took = first.Final-before[0].Value, float64(f.Time-before[0].Time)
	}
	if after := around.After; len(after) > 0 && !math.IsNaN(last.Initial) {
		fitted, took = after[0].Value-last.Initial, took+float64(after[0].Time-f.Time)
	}
	fastest, usual := around.pace()
	moved := math.Abs(old) + math.Abs(fitted)
	near := took > 0 && moved <= slack*fastest*took
	if matches {
		return printed
	}
	if around.both() {
		step, expected := around.After[0].Value-around.Before[0].Value, usual*took
		// A meter that was idle has no pace.
		if (near || moved < math.Abs(step)) && 2*math.Abs(old+fitted-expected) < math.Abs(step-expected) {
			return explaining
		}
		// To be this step's, it would take both prints to have been corrected, a burst of use, and a new meter that ends it just above the old one.
		if f.Prints != 0 && !mayFall && !around.falls() && step >= 0 && moved > absurd*max(step, fastest*took) {
			return apart
		}
	}
	// Use has no upper bound, so otherwise only a leg that runs backwards rules a step out.
	switch forwards := min(old, fitted) >= 0 || mayFall || around.falls(); {
	case near || around.both() && forwards:
		return possible
	case !around.both() && around.any() && (forwards || crowded):
		return distant
	}
	return apart
}

// verdict weighs that against the readings of the feeder that it was declared for. Only a step that has its prints inherits it.
// Any other that it may be of is marked, unless those readings show a second meter.
func verdict(c closeness, there, home Sides, mayFall bool) Verdict {
	from, to := there.Step()
	hasStep := home.both() && home.isUnbroken(to-from)
	namesakes := there.contradict(home, mayFall)
	switch {
	case there.Unseen:
		return Contested
	case !there.both() && c == apart:
		return Unplaced
	case !there.both() && c > distant && home.Unseen:
		return Contested // it may be Inherited
	case !there.both() && (c == distant || home.any()):
		return Pending
	case !there.both():
		return Inherited
	case c == apart:
		return Unfit
	case home.Unseen:
		return Contested
	case there.isTwin(home):
		return Twin
	case !hasStep && c == printed:
		return Inherited
	case !hasStep && c == explaining && !namesakes:
		return Explained
	case c == possible && namesakes:
		return Unfit
	}
	return Contested
}
