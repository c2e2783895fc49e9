package settle

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"

	"meterline/internal/caller/write"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// A point with no feeder goes to a feeder only while that alone holds its reading, and stays on the empty one only while none does.
// So each is looked up again when its write asks: after a delete, after another write of its keys, and after its meter's feeders have yielded.

// Ambiguous has the readings whose points name no feeder and could be correcting several, with the feeders that hold each.
type Ambiguous map[Reading][]string

func (a Ambiguous) Error() string {
	r := slices.MinFunc(slices.Collect(maps.Keys(a)), Reading.Compare)
	return fmt.Sprintf("meter %q has no feeder, and the feeders %q each hold its reading of %q at %s; name the feeder to correct",
		r.Meter, a[r], r.Channel, keys.TimeText(r.Time))
}

// Finder looks readings up for a writer, which may lack the right to do so itself.
type Finder interface {
	Holders(readings []Reading, forWriter bool) (Holders, error)
}

// HoldersAmong looks only under the given feeders of each meter.
func (l *LookUp) HoldersAmong(readings []Reading, feeders map[string][]string) (map[Reading][]string, error) {
	holders := map[Reading][]string{}
	return holders, l.addHolders(holders, readings, feeders)
}

// Placement is a batch's points, with each that has no feeder moved to where its reading is, in the cluster or in the batch.
type Placement struct {
	Points *batch.Builder
	// Withdrawn are those that the write has not saved, and that are to be placed again, one Rest after another.
	Withdrawn []*Rest

	// unsaved counts those of Points that are withdrawn.
	unsaved int
	finder  Finder
	loners  *Loners
	// blind says that nothing has been looked up.
	blind bool
	// ruled are the points that would be wrong under other ids: those that go to one of several holders, or that the batch also has with no feeder.
	ruled batch.Builder
	ids   declared.IDs
	// corrections are those whose feeder only the cluster gave.
	corrections map[Reading]bool
	// several are those of them that go to one of several holders.
	several map[Reading]bool
	// twins has the readings that come both with a feeder and with none while ids are undeclared, as they were given.
	twins map[Reading][]twin
}

type twin struct {
	feeder string
	value  float64
}

// Rest is some withdrawn points that have the same doubt.
type Rest struct {
	Points batch.Builder
	Terms
}

// Terms are what a batch's earlier writes leave to the one of its withdrawn points. The zero value is for its first.
type Terms struct {
	again bool
	// doubt, unless zero, is the write.Check.Doubt of the points.
	doubt whereabouts.Stamp
	// ids are set if those decided what an earlier write saved, or the values that it withdrew.
	ids *declared.IDs
}

// InDoubt reports whether a gatherer may have saved some of the points.
func (t Terms) InDoubt() bool { return t.doubt != 0 }

// Place takes points in the order of their adding. It may fail with Ambiguous.
func Place(points *batch.Builder, finder Finder, loners *Loners) (*Placement, error) {
	p := &Placement{Points: points, finder: finder, loners: loners, corrections: map[Reading]bool{}, several: map[Reading]bool{}}
	var err error
	if p.blind, err = loners.cover(points, finder); p.blind || err != nil {
		return p, err
	}
	var readings []Reading
	for feeder, r := range readingsIn(points, 0, points.Len()) {
		if feeder == "" {
			readings = append(readings, r)
		}
	}
	holders, err := finder.Holders(readings, true)
	if err != nil {
		return nil, err
	}
	if holders.Alone {
		loners.note(points, 0, points.Len(), true)
	}
	apart := holders.IDs == declared.IDsPerFeeder
	for r := range holders.Of {
		if !apart {
			p.corrections[r] = true
		}
	}
	if p.ids = holders.IDs; len(readings) < points.Len() {
		wanted := setOf(readings)
		for feeder, r := range readingsIn(points, 0, points.Len()) {
			if feeder != "" && wanted[r] {
				p.noteRuled(r.on(feeder))
				delete(p.corrections, r)
				holders.Of[r] = append(slices.DeleteFunc(holders.Of[r], func(other string) bool { return other == feeder }), feeder)
			}
		}
	}
	if apart {
		return p, nil
	}
	ambiguous := Ambiguous{}
	for r, feeders := range holders.Of {
		// With unique ids any holder will do, since its range then tells the others.
		if len(feeders) > 1 && holders.IDs != declared.IDsUnique {
			ambiguous[r] = feeders
		} else if len(feeders) > 1 {
			p.several[r] = true
			p.noteRuled(r.on(feeders[len(feeders)-1]))
		}
	}
	if len(ambiguous) > 0 {
		return nil, ambiguous
	}
	if len(holders.Of) > 0 {
		p.Points = moved(points, holders.Of)
	}
	if p.ids == declared.IDsUndeclared && p.ruled.Len() > 0 {
		p.keepTwins(points, holders.Of)
	}
	return p, nil
}

func (p *Placement) noteRuled(key keys.Key) { p.ruled.Add([]byte(key.Series), key.Time, 0) }

func (p *Placement) keepTwins(points *batch.Builder, holders map[Reading][]string) {
	p.twins = map[Reading][]twin{}
	i := 0
	for feeder, r := range readingsIn(points, 0, points.Len()) {
		_, _, value := points.Point(i)
		if i++; holders[r] != nil && !p.corrections[r] {
			p.twins[r] = append(p.twins[r], twin{feeder, value})
		}
	}
}

// moved keeps the order of adding, which says whether a point or its correction is the later.
func moved(points *batch.Builder, holders map[Reading][]string) *batch.Builder {
	placed := new(batch.Builder)
	var named []byte
	for feeder, r := range readingsIn(points, 0, points.Len()) {
		series, _, value := points.Point(placed.Len())
		if feeders := holders[r]; feeder == "" && len(feeders) > 0 {
			named = keys.AppendSeries(named[:0], feeders[len(feeders)-1], r.Meter, r.Channel)
			series = named
		}
		placed.Add(series, r.Time, value)
	}
	return placed
}

// Prepare is for the write of Points, before its first step.
func (p *Placement) Prepare(w *write.Write, earlier Terms) {
	w.InDoubtSince(earlier.doubt)
	if p.blind {
		w.AsBlind()
	} else if len(p.corrections) > 0 || len(p.twins) > 0 {
		w.OnlyIfChecked(earlier.again)
	}
	switch {
	case earlier.ids != nil && p.ruled.Len() > 0 && p.ids != *earlier.ids:
		w.Stop(write.ErrIDsChange)
	case earlier.ids != nil:
		w.OnlyUnder(*earlier.ids, p.Points)
	case p.ruled.Len() > 0:
		w.OnlyUnder(p.ids, &p.ruled)
	}
}

// Sent returns how many of Points have not been withdrawn.
func (p *Placement) Sent() int { return p.Points.Len() - p.unsaved }

// Check answers the checks of the write of Points.
func (p *Placement) Check(w *write.Write, checks []write.Check) {
	holders, err := p.holdersFor(checks)
	if err != nil {
		w.Stop(fmt.Errorf("looking again for the feeders of points that name none: %w", err))
		return
	}
	for _, check := range checks {
		passed := !check.TooLarge
		for feeder, r := range readingsIn(check.Points, check.From, check.To) {
			passed = passed && p.belongs(r, feeder, holders)
		}
		if w.Checked(check, passed) {
			p.withdraw(check, w.RuledBy())
		}
	}
}

// belongs reports whether a reading would still be placed on a feeder.
func (p *Placement) belongs(r Reading, feeder string, now Holders) bool {
	holders := now.Of[r]
	switch {
	case p.corrections[r]:
		return now.IDs != declared.IDsPerFeeder && slices.Contains(holders, feeder) && (len(holders) == 1 || p.several[r])
	case p.twins[r] != nil:
		return !slices.ContainsFunc(holders, func(other string) bool { return other != feeder })
	}
	return feeder != "" || holders == nil || now.IDs == declared.IDsPerFeeder
}

func (p *Placement) holdersFor(checks []write.Check) (Holders, error) {
	var readings []Reading
	for _, check := range checks {
		for feeder, r := range readingsIn(check.Points, check.From, check.To) {
			if !check.TooLarge && (p.corrections[r] || p.twins[r] != nil || feeder == "" && check.Unnamed) {
				readings = append(readings, r)
			}
		}
	}
	if len(readings) == 0 {
		return Holders{}, nil
	}
	holders, err := p.finder.Holders(readings, false)
	for _, check := range checks {
		if p.blind && err == nil && !holders.Alone {
			p.loners.note(check.Points, check.From, check.To, false)
		}
	}
	if p.blind && len(holders.Of) > 0 {
		p.loners.wary.Store(waryBatches)
	}
	if holders.IDs == declared.IDsPerFeeder && len(holders.Of) > 0 && slices.ContainsFunc(checks, func(check write.Check) bool { return len(check.Joined) > 0 }) {
		return holders, write.ErrIDsChange
	}
	return holders, err
}

func (p *Placement) withdraw(check write.Check, ruledBy *declared.IDs) {
	// Parts with another doubt come one after another.
	if n := len(p.Withdrawn); n == 0 || p.Withdrawn[n-1].doubt != check.Doubt {
		p.Withdrawn = append(p.Withdrawn, &Rest{Terms: Terms{again: true, doubt: check.Doubt, ids: ruledBy}})
	}
	rest := &p.Withdrawn[len(p.Withdrawn)-1].Points
	p.unsaved += check.To - check.From
	i := check.From
	for feeder, r := range readingsIn(check.Points, check.From, check.To) {
		_, _, value := check.Points.Point(i)
		if i++; p.corrections[r] {
			feeder = ""
		}
		if p.twins[r] == nil {
			rest.Add([]byte(r.on(feeder).Series), r.Time, value)
		}
		for _, given := range p.twins[r] {
			rest.Add([]byte(r.on(given.feeder).Series), r.Time, given.value)
		}
	}
}

// readingsIn yields the feeder and the reading of some points.
func readingsIn(points *batch.Builder, from, to int) iter.Seq2[string, Reading] {
	return func(yield func(string, Reading) bool) {
		var last []byte
		var name keys.Series
		for i := from; i < to; i++ {
			series, at, _ := points.Point(i)
			if !bytes.Equal(series, last) {
				last = series
				name, _ = keys.ParseSeries(series) // checked when it was added
			}
			if !yield(name.Feeder, Reading{name.Meter, name.Channel, at}) {
				return
			}
		}
	}
}
