package settle

import (
	"bytes"
	"cmp"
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

// A point with no feeder goes to a feeder only while that holds its reading, and stays on the empty one only while none does.
// So each is looked up again when its write asks: after a delete, and after its meter's feeders have yielded.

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
	// HoldersAmong need look only under the given feeders of each meter.
	HoldersAmong(readings []Reading, feeders map[string][]string) (map[Reading][]string, error)
}

// HoldersAmong implements Finder.
func (l *LookUp) HoldersAmong(readings []Reading, feeders map[string][]string) (map[Reading][]string, error) {
	holders := map[Reading][]string{}
	return holders, l.addHolders(holders, readings, feeders)
}

// Placement is a batch's points, with each that has no feeder moved to where its reading is, in the cluster or in the batch.
type Placement struct {
	Points *batch.Builder
	// Withdrawn are those that the write has not saved, and that are to be placed again.
	Withdrawn batch.Builder
	// Doubt, unless zero, is the least write.Check.Doubt of any of those.
	Doubt whereabouts.Stamp

	finder Finder
	loners *Loners
	// blind says that nothing has been looked up.
	blind bool
	// ruled are the points that would be wrong under other ids: those that go to one of several holders, or that the batch also has with no feeder.
	ruled batch.Builder
	ids   declared.IDs
	// corrections are those whose feeder only the cluster gave.
	corrections map[Reading]bool
}

// Place takes points in the order of their adding. It may fail with Ambiguous.
func Place(points *batch.Builder, finder Finder, loners *Loners) (*Placement, error) {
	p := &Placement{Points: points, finder: finder, loners: loners, corrections: map[Reading]bool{}}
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
			p.noteRuled(r.on(feeders[len(feeders)-1]))
		}
	}
	if len(ambiguous) > 0 {
		return nil, ambiguous
	}
	if len(holders.Of) > 0 {
		p.Points = moved(points, holders.Of)
	}
	return p, nil
}

func (p *Placement) noteRuled(key keys.Key) { p.ruled.Add([]byte(key.Series), key.Time, 0) }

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
func (p *Placement) Prepare(write *write.Write, smallPieces bool) {
	if p.blind {
		write.AsBlind()
	} else if len(p.corrections) > 0 {
		write.OnlyIfChecked(smallPieces)
	}
	if p.ruled.Len() > 0 {
		write.OnlyUnder(p.ids, &p.ruled)
	}
}

// Check answers the checks of the write of Points.
func (p *Placement) Check(write *write.Write, checks []write.Check) {
	holders, err := p.holdersFor(checks)
	if err != nil {
		write.Stop(fmt.Errorf("looking again for the feeders of points that name none: %w", err))
		return
	}
	for _, check := range checks {
		passed := !check.TooLarge
		for feeder, r := range readingsIn(check.Points, check.From, check.To) {
			passed = passed && (!p.corrections[r] || slices.Contains(holders[r], feeder)) && (feeder != "" || holders[r] == nil)
		}
		if write.Checked(check, passed) {
			p.withdraw(check)
		}
	}
}

func (p *Placement) holdersFor(checks []write.Check) (map[Reading][]string, error) {
	var corrected, fresh []Reading
	feeders := map[string][]string{}
	for _, check := range checks {
		for feeder, r := range readingsIn(check.Points, check.From, check.To) {
			switch {
			case check.TooLarge:
			case p.corrections[r]:
				if corrected = append(corrected, r); !slices.Contains(feeders[r.Meter], feeder) {
					feeders[r.Meter] = append(feeders[r.Meter], feeder)
				}
			case feeder == "" && check.Unnamed:
				fresh = append(fresh, r)
			}
		}
	}
	holders, err := p.finder.HoldersAmong(corrected, feeders)
	if err != nil || len(fresh) == 0 {
		return holders, err
	}
	others, err := p.finder.Holders(fresh, false)
	for _, check := range checks {
		if p.blind && err == nil && !others.Alone {
			p.loners.note(check.Points, check.From, check.To, false)
		}
	}
	if p.blind && len(others.Of) > 0 {
		p.loners.wary.Store(waryBatches)
	}
	if others.IDs != declared.IDsPerFeeder {
		maps.Copy(holders, others.Of)
	} else if len(others.Of) > 0 && slices.ContainsFunc(checks, func(check write.Check) bool { return len(check.Joined) > 0 }) {
		return nil, write.ErrIDsChange
	}
	return holders, err
}

func (p *Placement) withdraw(check write.Check) {
	if check.Doubt != 0 {
		p.Doubt = min(cmp.Or(p.Doubt, check.Doubt), check.Doubt)
	}
	i := check.From
	for feeder, r := range readingsIn(check.Points, check.From, check.To) {
		_, _, value := check.Points.Point(i)
		if i++; p.corrections[r] {
			feeder = ""
		}
		p.Withdrawn.Add([]byte(r.on(feeder).Series), r.Time, value)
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
