package exchange

import (
	"cmp"
	"math"
	"slices"

	"meterline/internal/points/declared"
)

// Erased is what a delete's readings said about exchanges that may hold on several feeders. It is not stored:
// a delete that lacks it leaves more exchanges, and makes no Objection.
type Erased struct {
	// home has the readings around the deleted feeders' own records.
	home map[Place]Sides
	// printed has the other feeders' records whose prints were among the readings.
	printed map[Place]bool
	// images are the records whose readings another feeder has, shifted or scaled.
	images []Fit
}

// Recall comes before the readings are deleted. It calls found whenever it has read some records.
// If it fails after that, the readings must stay, since a repeat could not look at them.
func (d Delete) Recall(found func()) (Erased, error) {
	e := Erased{home: map[Place]Sides{}, printed: map[Place]bool{}}
	if len(d.Feeders) == 0 || d.IDs == declared.IDsUnique {
		return e, nil
	}
	err := d.Each(d.Selection, func(some []Record) error {
		found()
		meters, err := d.concerned(some)
		if err != nil {
			return err
		}
		var fits []Fit
		var owners []*Meter
		var places []Place
		for _, m := range meters {
			taken := slices.DeleteFunc(slices.Clone(m.Feeders), func(feeder string) bool { return !d.takes(feeder) })
			for _, r := range m.Records {
				feeders := taken
				switch {
				case len(m.Feeders) == 1 || !r.MayTravel(d.IDs):
					continue
				case d.takes(r.Feeder):
					feeders = []string{r.Feeder}
				case !r.Spared && r.Prints == 0:
					continue
				}
				for _, feeder := range feeders {
					fits, owners, places = append(fits, Fit{Record: r, On: feeder}), append(owners, m), append(places, Place{r.Event, feeder})
				}
			}
		}
		around, err := d.Around(places)
		if err != nil {
			return err
		}
		originals := map[Place][]Sides{}
		for i, f := range fits {
			sides := around[places[i]]
			if f.On == f.Feeder {
				e.home[f.place()] = sides
			} else if f.Prints.match(sides) {
				e.printed[f.place()] = true
			}
			mayFall := d.mayFall(f.Channel)
			if sides.isImageOf(sides) && !sides.breaks(mayFall) && (f.On == f.Feeder || owners[i].closeness(f, sides, d.IDs, mayFall) >= explaining) {
				originals[f.place()] = append(originals[f.place()], sides)
			}
		}
		return d.findImages(meters, originals, &e)
	})
	return e, cmp.Or(err, d.requireReached())
}

// showNamesake reports whether a step on another feeder lay further from the record's own readings than a correction would put it.
func (e Erased) showNamesake(f Fit, there Sides, mayFall bool) bool {
	home := e.home[f.place()]
	return there.both() && home.both() && !home.Unseen && there.contradict(home, mayFall) &&
		min(math.Abs(there.Before[0].Value-home.Before[0].Value), math.Abs(there.After[0].Value-home.After[0].Value)) > home.mostGrowth()
}
