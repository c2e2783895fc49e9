package query

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meterline/internal/base/format"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/pin"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// A total by attributes gives each set of values a number, its label. Scans bring their meters' labels, and keepers add up by those.
// The first sweep has the meters whose attributes last the whole window. Each other stretch of time has one of its own, so no share is ever split by a guess.
// Every sweep merges an id's feeders just as the plain total does, so their sums add up to that.

const (
	// MaxSweeps bounds the stretches of one total.
	MaxSweeps = 10_000
	// fewToSweep are read by id, which spares the search of their feeders.
	fewToSweep = 256
)

var (
	errManySweeps = fmt.Errorf("%w: attributes change at too many different times in the window, where the limit is %d stretches; ask for a shorter one", route.ErrInvalid, MaxSweeps)
	errManyRows   = fmt.Errorf("%w: the answer would have to hold more than %d rows; use longer buckets, a shorter window or fewer feeders", route.ErrInvalid, digest.MaxLabelledRows)
	errNewFeeder  = fmt.Errorf("%w: a meter whose attributes depend on its feeder keeps getting new feeders during the query; ask again", route.ErrUnavailable)
)

// labelling is one attempt at such a total, or at the increases of some meters.
type labelling struct {
	*attributed
	tally
	// later has the meters of each sweep that is still to come.
	later map[stretch]map[string]member
	// unaligned says that several of those may have one time of an id, each on other feeders.
	unaligned bool
}

// member is a meter in a sweep. It has one label, or else labels on its feeders.
type member struct {
	label  uint32
	labels map[string]uint32
	// byID is as canReadByID says, and returns that its loads are to be joined with those of other sweeps.
	byID, returns bool
}

// addUp returns all the rows of the sweeps that first plans, or makes itself.
func (x *attributed) addUp(first func(*labelling) error) (all []piece, err error) {
	held := x.held
	for range maxReads {
		l := labelling{attributed: x, tally: newTally(x), later: map[stretch]map[string]member{}}
		x.held = held
		if err = first(&l); err == nil {
			err = l.sweepAllLater()
		}
		if err == nil {
			err = l.findNamesakes()
		}
		switch whole := &x.answer.source; {
		case err == nil:
			return l.pieces(), nil
		case errors.Is(err, pin.ErrOutside) && !whole.pinsAll:
			whole.pinsAll = true
		case !errors.Is(err, errNewFeeder):
			return nil, err
		}
	}
	return nil, err
}

// sweepAllLater has the sweeps share pins if a reading that is refiled between two could count in both.
func (l *labelling) sweepAllLater() error {
	if r, whole := &l.answer.run, &l.answer.source; l.unaligned && len(l.later) > 1 {
		defer r.unpin()
		r.total, r.facts, r.outages = whole.request.Digest, l.facts, l.outages
		if _, err := r.pin(whole.request.Reach(), whole.request.Partial, whole.footprint); err != nil {
			return err
		}
	}
	for _, s := range slices.SortedFunc(maps.Keys(l.later), compareStretches) {
		if err := l.sweepLater(s, l.later[s]); err != nil {
			return err
		}
	}
	return nil
}

// findNamesakes reads by id the meters whose parts of a bucket may be those of several.
func (l *labelling) findNamesakes() error {
	meters, times := l.mixed()
	for some := range slices.Chunk(meters, MetersPerLook) {
		sweep := l.startSweep(l.plainOfEach(some, times), nil)
		for sweep.Next() {
			l.noteNamesakes(sweep.Digested())
		}
		if err := l.end(sweep); err != nil {
			return err
		}
	}
	return nil
}

func compareStretches(a, b stretch) int {
	return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to))
}

// planTotal makes the first sweep, unless the selection is of meters.
func (l *labelling) planTotal() error {
	if !l.namesMeters() {
		return l.sweepFeeders(l.window(), l.candidates, l.narrowed, l.labelFirst)
	}
	for some := range slices.Chunk(l.candidates, MetersPerLook) {
		meters, err := l.locate(some, l.window())
		if err = cmp.Or(err, l.putOffAll(meters)); err != nil {
			return err
		}
	}
	return nil
}

// planEach is for rows of each meter. It looks again for the feeders of those that an earlier attempt may have found on new ones.
func (l *labelling) planEach(meters []located) (err error) {
	if slices.ContainsFunc(meters, func(m located) bool { return m.isDivided() }) {
		meters, err = l.locate(idsOf(meters), l.window())
	}
	return cmp.Or(err, l.putOffAll(meters))
}

// canReadByID reports whether a read of the meter's id, which joins its feeders, gives the loads that the plain answer has of it.
func (x *attributed) canReadByID(m *located) bool {
	switch {
	case x.namesMeters():
		return true
	case x.plan.Per == plan.PerFeeder || m.isDivided():
		return false
	}
	return x.plan.Per == plan.PerSelection || len(m.feeders) == 1 || x.facts.IDs == declared.IDsPerFeeder
}

func (l *labelling) putOffAll(meters []located) (err error) {
	for i := 0; err == nil && i < len(meters); i++ {
		err = l.putOff(&meters[i])
	}
	return err
}

// putOff gives a meter's stays to later sweeps.
func (l *labelling) putOff(m *located) error {
	// One sweep then has a time on all its feeders, so a reading that is refiled between two counts once.
	// An id on many feeders is of namesakes, whose figures would be cut at too many other dates.
	if divided := m.isDivided() && l.facts.IDs == declared.IDsUndeclared; divided && len(m.feeders) <= read.MaxOtherFeeders {
		m.align()
	} else if divided {
		l.unaligned = true
	}
	apart := m.isDivided() && l.keepsApart()
	var own map[uint32]uint32
	if !apart {
		own = l.ownLabels(slices.Concat(m.stays...))
		l.noteMixed(m, own)
	}
	for i, stays := range m.stays {
		if apart {
			own = l.ownLabels(stays)
		}
		for _, stay := range stays {
			if l.later[stay.stretch] == nil {
				l.later[stay.stretch] = map[string]member{}
			}
			common, each := l.labelOf(stay.values), l.later[stay.stretch][m.meter]
			each.label, each.byID, each.returns = cmp.Or(own[common], common), l.canReadByID(m), own[common] != digest.NoLabel
			if m.isDivided() {
				if each.labels == nil {
					each.labels = unwantedOn(m.feeders)
				}
				each.labels[m.feeders[i]] = each.label
			}
			l.later[stay.stretch][m.meter] = each
			if err := l.hold(2 * attributedBytes); err != nil {
				return err
			}
		}
	}
	if len(l.later) > MaxSweeps {
		return errManySweeps
	}
	return nil
}

func unwantedOn(feeders []string) map[string]uint32 {
	labels := make(map[string]uint32, len(feeders))
	for _, feeder := range feeders {
		labels[feeder] = digest.Unwanted
	}
	return labels
}

// labelled is the start of a meter's keys under a feeder, with its label.
type labelled struct {
	key   string
	label uint32
}

// add leaves out an unwanted feeder, unless it is merged with the id's others.
func (l *labelling) add(all []labelled, name keys.Series, label uint32) []labelled {
	if label == digest.Unwanted && l.keepsApart() {
		return all
	}
	return append(all, labelled{name.Key(), label})
}

// labelFirst plans the later sweeps too. It takes the result of listMeters.
func (l *labelling) labelFirst(names []string) (all []labelled, err error) {
	clear(l.later)
	for len(names) > 0 {
		var meters []located
		for ; len(names) > 0; names = names[1:] {
			name, _ := keys.ParseSeries(names[0]) // it was made by Series.Key
			if last := len(meters) - 1; last >= 0 && meters[last].meter == name.Meter {
				meters[last].feeders = append(meters[last].feeders, name.Feeder)
			} else if len(meters) < 8*MetersPerLook {
				meters = append(meters, located{meter: name.Meter, feeders: []string{name.Feeder}})
			} else {
				break
			}
		}
		meters, err = l.findStays(meters, l.window())
		for i := 0; err == nil && i < len(meters); i++ {
			if m := &meters[i]; slices.ContainsFunc(m.stays, func(stays []stay) bool { return len(stays) > 0 && stays[0].stretch != l.window() }) {
				err = l.putOff(m)
			} else {
				all = l.addSteady(all, m)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// addSteady takes a meter whose stays last the whole window.
func (l *labelling) addSteady(all []labelled, m *located) []labelled {
	for i, feeder := range m.feeders {
		label := digest.Unwanted
		if stays := m.stays[min(i, len(m.stays)-1)]; len(stays) > 0 {
			label = l.labelOf(stays[0].values)
		}
		all = l.add(all, keys.Series{Feeder: feeder, Meter: m.meter}, label)
	}
	return all
}

func (l *labelling) sweepLater(s stretch, members map[string]member) (err error) {
	var byID, divided, others []string
	for _, meter := range slices.Sorted(maps.Keys(members)) {
		switch m := members[meter]; {
		case m.byID && m.labels != nil:
			divided = append(divided, meter)
		// Keepers would have to send each of the loads of one that returns anyway.
		case m.byID && (len(members) <= fewToSweep || m.returns || l.namesMeters() || !addsMeters(l.plan)):
			byID = append(byID, meter)
		default:
			others = append(others, meter)
		}
	}
	if len(byID) > 0 {
		err = l.take(l.startSweep(l.plainOfEach(byID, s), nil), func(d *read.Digested) (uint32, string) { return members[d.Meter].label, d.Channel })
	}
	if err == nil && len(divided) > 0 {
		err = l.sweepDivided(s, divided, members)
	}
	if err != nil || len(others) == 0 {
		return err
	}
	return l.sweepFeeders(s, others, true, func(names []string) (all []labelled, err error) {
		for _, key := range names {
			name, _ := keys.ParseSeries(key) // it was made by Series.Key
			m := members[name.Meter]
			if m.labels != nil {
				if m.label = m.labels[name.Feeder]; m.label == digest.NoLabel {
					return nil, errNewFeeder
				}
			}
			all = l.add(all, name, m.label)
		}
		return all, nil
	})
}

func (l *labelling) plainOfEach(meters []string, s stretch) *plan.Plan {
	p := l.plainOf(meters, s)
	p.Per = plan.PerMeter
	return p
}

// sweepDivided reads by id some meters that have labels on their feeders.
func (l *labelling) sweepDivided(s stretch, meters []string, members map[string]member) error {
	var all []labelled
	for _, meter := range meters {
		for feeder, label := range members[meter].labels { // setLabels sorts them
			all = l.add(all, keys.Series{Feeder: feeder, Meter: meter}, label)
		}
	}
	sweep := l.startSweep(l.plainOfEach(meters, s), func(_ *run, total *read.Request) error {
		setLabels(total, all)
		return nil
	})
	if err := l.take(sweep, cutLabel); err != nil {
		return err
	}
	now, err := l.findFeeders(meters)
	if slices.ContainsFunc(now, func(m located) bool { return len(m.feeders) > len(members[m.meter].labels) }) {
		return errNewFeeder
	}
	return err
}

// sweepFeeders has keepers add up the meters that label chooses: among some ascending ones if only is set, or else among all.
// Those are listed as part of each read, so whatever makes a read suspect has them listed again.
func (l *labelling) sweepFeeders(s stretch, meters []string, only bool, label func(names []string) ([]labelled, error)) error {
	p := l.plain(s)
	if only && len(meters) <= attributes.MaxNarrowed && p.Select.HasManyFeeders() {
		p.Select.Near = meters
	}
	err := l.take(l.startSweep(p, func(r *run, total *read.Request) error {
		held := l.held
		names, err := l.listMeters(r, total, func(meter string) bool {
			_, among := slices.BinarySearch(meters, meter)
			return among || !only
		})
		if err != nil {
			return err
		}
		all, err := label(names)
		l.held = held // the next sweep can have that memory
		setLabels(total, all)
		return err
	}), cutLabel)
	if errors.Is(err, read.ErrTotalTooLarge) && addsMeters(l.plan) {
		return errManyRows
	}
	return err
}

func setLabels(total *read.Request, all []labelled) {
	slices.SortFunc(all, func(a, b labelled) int { return strings.Compare(a.key, b.key) })
	var labels digest.Labels
	for _, each := range all {
		labels.Meters, labels.Numbers = append(labels.Meters, each.key), append(labels.Numbers, each.label)
	}
	format.Put(&total.Digest.Labels, labels)
}

func cutLabel(d *read.Digested) (label uint32, channel string) { return digest.CutLabel(d.Channel) }

// take reads a sweep into the tally.
func (l *labelling) take(sweep *Answer, labelOf func(*read.Digested) (label uint32, channel string)) (err error) {
	for err == nil && sweep.Next() {
		d := *sweep.Digested()
		sweep.source.request.Digest.Widen(d.Loads, l.plan.Select.From, l.plan.Select.To)
		var label uint32
		if label, d.Channel = labelOf(&d); label >= digest.FirstLabel {
			err = l.count(label, &d)
		}
	}
	return cmp.Or(err, l.end(sweep))
}
