package exchange

import (
	"fmt"
	"math"
	"slices"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A refiling may shift or scale a register's values. No print then matches, and unless the exchange's step falls or leaps, the readings pass for a namesake's.
// Only the proportions of their steps are the same. That is no proof, and gives the exchange no new values. So the delete is refused, and the admin decides.

// likeness is the part of a step by which rounding may have changed it.
const likeness = 0.01

func areAlike(a, b float64) bool { return math.Abs(a-b) <= likeness*max(math.Abs(a), math.Abs(b)) }

// isImageOf reports whether the readings at the times that both have differ only in origin and unit.
// That takes three steps, both sides and uneven use, since any two steady registers are alike.
func (s Sides) isImageOf(home Sides) bool {
	const leastSteps = 3
	isShared := func(other []run.Reading) func(run.Reading) bool {
		return func(r run.Reading) bool {
			return slices.ContainsFunc(other, func(o run.Reading) bool { return o.Time == r.Time })
		}
	}
	if !slices.ContainsFunc(s.Before, isShared(home.Before)) || !slices.ContainsFunc(s.After, isShared(home.After)) {
		return false
	}
	own, theirs := s.inOrder(isShared(slices.Concat(home.Before, home.After))), home.inOrder(isShared(slices.Concat(s.Before, s.After)))
	last := len(own) - 1
	scale := (own[last].Value - own[0].Value) / (theirs[last].Value - theirs[0].Value)
	if last < leastSteps || !(scale > 0) || math.IsInf(scale, 0) {
		return false
	}
	var steps, paces []float64
	for i := range last {
		step := own[i+1].Value - own[i].Value
		if !areAlike(step, scale*(theirs[i+1].Value-theirs[i].Value)) {
			return false
		}
		steps, paces = append(steps, step), append(paces, step/float64(own[i+1].Time-own[i].Time))
	}
	return areUneven(steps) && areUneven(paces)
}

func areUneven(values []float64) bool {
	const spread = 0.1
	return slices.Max(values)-slices.Min(values) > spread*math.Abs(slices.Max(values))
}

// inOrder returns the readings that pass a test, by time.
func (s Sides) inOrder(pass func(run.Reading) bool) []run.Reading {
	before := slices.Clone(s.Before)
	slices.Reverse(before)
	return slices.DeleteFunc(append(before, s.After...), func(r run.Reading) bool { return !pass(r) })
}

// findImages notes the records that would go, though a feeder that is left has the image of their originals.
// Those are their registers' uneven readings on the deleted feeders. An exchange whose step falls or leaps, as nearly all do, has none and costs no read.
func (d Delete) findImages(meters []*Meter, originals map[Place][]Sides, e *Erased) error {
	var fits []Fit
	var owners []*Meter
	var places []Place
	for _, m := range meters {
		for _, feeder := range slices.DeleteFunc(slices.Clone(m.Feeders), d.takes) {
			for _, r := range m.Foreign(feeder, d.IDs) {
				if len(originals[r.place()]) > 0 {
					fits, owners, places = append(fits, Fit{Record: r, On: feeder}), append(owners, m), append(places, Place{r.Event, feeder})
				}
			}
		}
	}
	around, err := d.Around(places)
	if err != nil {
		return err
	}
	d.Erased = *e
	var inherited []Fit
	var holders []*Meter
	for i, f := range fits {
		m, there, mayFall := owners[i], around[places[i]], d.mayFall(f.Channel)
		f.Verdict = verdict(m.closeness(f, there, d.IDs, mayFall), there, Sides{}, mayFall) // as it will be once its own readings have gone
		switch {
		case !slices.ContainsFunc(originals[f.place()], there.isImageOf) || d.mayBeHeir(m, f, there) || m.hasOwnInStep(f, there, d.IDs):
		case d.takes(f.Feeder):
			e.images = append(e.images, f)
		case d.selects(f.Record):
			inherited, holders = append(inherited, f), append(holders, m)
		}
	}
	inherited, err = d.unneeded(inherited, slices.Compact(holders))
	e.images = append(e.images, inherited...)
	return err
}

// unneeded returns those of other feeders' records that no feeder which is left would keep. Their verdicts do not rest on the deleted readings.
func (d Delete) unneeded(fits []Fit, meters []*Meter) ([]Fit, error) {
	heirs, err := d.heirs(meters)
	if err != nil {
		return nil, err
	}
	needed, err := d.neededBy(slices.DeleteFunc(heirs, func(f Fit) bool { return d.takes(f.On) }))
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(fits, func(f Fit) bool { return needed[f.place()] }), nil
}

// Objection is nil unless the delete would take an exchange that refiled readings seem to need.
func (e Erased) Objection() error {
	if len(e.images) == 0 {
		return nil
	}
	f, more := e.images[0], ""
	if len(e.images) > 1 {
		more = fmt.Sprintf(" (and %d more like it)", len(e.images)-1)
	}
	return fmt.Errorf("meter %q on feeder %q seems to have feeder %q's readings of %q, shifted or scaled, and would lose their exchange at %s%s; "+
		"declare the exchange for feeder %[2]q with its new values, or if that is another meter, withdraw it for feeder %[3]q",
		f.Meter, f.On, f.Feeder, f.Channel, keys.TimeText(f.Time), more)
}
