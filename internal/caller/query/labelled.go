package query

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"meterline/internal/base/format"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// A total by attributes gives each set of values a number, its label. Scans bring their meters' labels, and keepers add up by those.
// The first sweep has the meters whose attributes last the whole window. Each other stretch of time has one of its own, so no share is ever split by a guess.

const (
	// MaxSweeps bounds the stretches of one total.
	MaxSweeps = 10_000
	// fewToSweep are read by meter, which spares the search of their feeders.
	fewToSweep = 256
	// loadBytes is the memory of a load, with its copies.
	loadBytes = 256
)

var (
	errManySweeps = fmt.Errorf("%w: attributes change at too many different times in the window, where the limit is %d stretches; ask for a shorter one", route.ErrInvalid, MaxSweeps)
	errManyLoads  = fmt.Errorf("%w: the total has more than %d rows; use longer buckets, a shorter window or fewer feeders", route.ErrInvalid, digest.MaxLabelledRows)
	errNewFeeder  = fmt.Errorf("%w: a meter whose attributes depend on its feeder keeps getting new feeders during the query; ask again", route.ErrUnavailable)
)

// sweep is a plain total that goes into one by attributes.
type sweep struct {
	stretch
	// byFeeder is for meters whose attributes differ between their feeders, which must then not be merged.
	byFeeder bool
}

// labelling is one attempt at such a total.
type labelling struct {
	*attributed
	window stretch
	// values has those of each label, and labels goes by their text.
	values [][]string
	labels map[string]uint32
	// later has the labels of each sweep that is still to come: by meter, or by feeder and meter.
	later map[sweep]map[keys.Series]uint32
	// feedersOf has all that are known of the meters in sweeps by feeder.
	feedersOf map[string][]string
	sums      map[labelledFeeder]*digest.Total
	loads     int
	// last is the request of the latest sweep.
	last *read.Request
}

type labelledFeeder struct {
	feeder string
	label  uint32
}

// addUp makes the whole answer ready.
func (x *attributed) addUp() (err error) {
	for range maxReads {
		l := labelling{attributed: x, window: stretch{x.plan.Select.From, x.plan.Select.To}, labels: map[string]uint32{}, sums: map[labelledFeeder]*digest.Total{}}
		if x.held, err = 0, l.sweepAll(); err == nil {
			x.answer.source.ready = l.pieces()
		}
		if !errors.Is(err, errNewFeeder) {
			break
		}
	}
	return err
}

func (l *labelling) sweepAll() (err error) {
	if len(l.plan.Select.Meters) > 0 {
		err = l.planMeters()
	} else {
		err = l.sweepFeeders(sweep{stretch: l.window}, l.candidates, l.narrowed, l.labelFirst)
	}
	for _, s := range slices.SortedFunc(maps.Keys(l.later), func(a, b sweep) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to), cmp.Compare(oneIf(a.byFeeder), oneIf(b.byFeeder)))
	}) {
		if err == nil {
			err = l.sweepLater(s, l.later[s])
		}
	}
	return err
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

func (l *labelling) labelOf(values []string) uint32 {
	text := strings.Join(values, "\x00")
	label, known := l.labels[text]
	if !known {
		label = uint32(len(l.values))
		l.labels[text], l.values = label, append(l.values, values)
	}
	return label
}

// planMeters is for a selection of meters, which has no first sweep.
func (l *labelling) planMeters() error {
	l.later, l.feedersOf = map[sweep]map[keys.Series]uint32{}, map[string][]string{}
	for some := range slices.Chunk(l.candidates, MetersPerLook) {
		meters, err := l.locate(some, l.window)
		for i := 0; err == nil && i < len(meters); i++ {
			err = l.putOff(&meters[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// putOff gives a meter's stays to later sweeps.
func (l *labelling) putOff(m *located) error {
	for i, stays := range m.stays {
		for _, stay := range stays {
			s, name := sweep{stay.stretch, len(m.stays) > 1}, keys.Series{Meter: m.meter}
			if s.byFeeder {
				name.Feeder, l.feedersOf[m.meter] = m.feeders[i], m.feeders
			}
			if l.later[s] == nil {
				l.later[s] = map[keys.Series]uint32{}
			}
			l.later[s][name] = l.labelOf(stay.values)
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

// labelled is the start of a meter's keys under a feeder, with its label.
type labelled struct {
	key   string
	label uint32
}

// labelFirst plans the later sweeps too. It takes the result of listMeters.
func (l *labelling) labelFirst(names []string) (all []labelled, err error) {
	l.later, l.feedersOf = map[sweep]map[keys.Series]uint32{}, map[string][]string{}
	for len(names) > 0 {
		var meters []located
		n := 0
		for ; n < len(names); n++ {
			name, _ := keys.ParseSeries(names[n]) // it was made by Series.Key
			if last := len(meters) - 1; last >= 0 && meters[last].meter == name.Meter {
				meters[last].feeders = append(meters[last].feeders, name.Feeder)
			} else if len(meters) < 8*MetersPerLook {
				meters = append(meters, located{meter: name.Meter, feeders: []string{name.Feeder}})
			} else {
				break
			}
		}
		if err := l.findStays(meters, l.window); err != nil {
			return nil, err
		}
		for i := range meters {
			m := &meters[i]
			if stays := m.stays[0]; len(m.stays) == 1 && len(stays) == 1 && stays[0].stretch == l.window {
				for _, key := range names[:len(m.feeders)] {
					all = append(all, labelled{key, l.labelOf(stays[0].values)})
				}
			} else if err := l.putOff(m); err != nil {
				return nil, err
			}
			names = names[len(m.feeders):]
		}
	}
	return all, nil
}

func (l *labelling) sweepLater(s sweep, labels map[keys.Series]uint32) error {
	var meters []string
	for name := range labels {
		meters = append(meters, name.Meter)
	}
	slices.Sort(meters)
	meters = slices.Compact(meters)
	if !s.byFeeder && l.plan.Per != plan.PerFeeder && (len(meters) <= fewToSweep || len(l.plan.Select.Meters) > 0) {
		p := ofMeters(l.plain(s.stretch), meters)
		p.Per = plan.PerMeter
		return l.take(p, nil, func(d *read.Digested) (uint32, string) { return labels[keys.Series{Meter: d.Meter}], d.Channel })
	}
	return l.sweepFeeders(s, meters, true, func(names []string) (all []labelled, err error) {
		for _, key := range names {
			name, _ := keys.ParseSeries(key) // it was made by Series.Key
			if !s.byFeeder {
				name.Feeder = ""
			} else if !slices.Contains(l.feedersOf[name.Meter], name.Feeder) {
				return nil, errNewFeeder
			}
			if label, has := labels[name]; has {
				all = append(all, labelled{key, label})
			}
		}
		return all, nil
	})
}

// sweepFeeders has keepers add up the meters that label chooses: among some ascending ones if only is set, or else among all.
// Those are listed as part of each read, so whatever makes a read suspect has them listed again.
func (l *labelling) sweepFeeders(s sweep, meters []string, only bool, label func(names []string) ([]labelled, error)) error {
	p := l.plain(s.stretch)
	if p.Select.Meters, p.Select.All = nil, len(p.Select.Feeders) == 0; s.byFeeder {
		p.Per = plan.PerFeeder
	}
	if only && len(meters) <= attributes.MaxNarrowed && p.Select.HasManyFeeders() {
		p.Select.Near = meters
	}
	return l.take(p, func(r *run, total *read.Request) error {
		held := l.held
		names, err := l.listMeters(r, total, func(meter string) bool {
			_, among := slices.BinarySearch(meters, meter)
			return among || !only
		})
		if err != nil {
			return err
		}
		all, err := label(names)
		slices.SortFunc(all, func(a, b labelled) int { return strings.Compare(a.key, b.key) })
		var labels digest.Labels
		for _, each := range all {
			labels.Meters, labels.Numbers = append(labels.Meters, each.key), append(labels.Numbers, each.label)
		}
		l.held = held // the next sweep can have that memory
		format.Put(&total.Digest.Labels, labels)
		return err
	}, func(d *read.Digested) (uint32, string) { return digest.CutLabel(d.Channel) })
}

// holdingAll spares a long sweep a second read from pins, since all of it is kept anyway.
type holdingAll struct{ Host }

func (holdingAll) HeldBytes() int { return math.MaxInt }

// take runs a sweep, and adds its loads to the sums.
func (l *labelling) take(p *plan.Plan, label func(*run, *read.Request) error, labelOf func(*read.Digested) (label uint32, channel string)) error {
	host := l.answer.run.host
	plain := &Answer{plan: p, run: run{host: holdingAll{host}, ctx: l.answer.run.ctx}, began: host.Now(), summand: true, label: label}
	request, err := compile(p)
	if err != nil {
		return err
	}
	for plain.begin(request, &l.facts); err == nil && plain.Next(); {
		d := plain.Digested()
		label, channel := labelOf(d)
		group := labelledFeeder{label: label}
		if l.plan.Per == plan.PerFeeder {
			group.feeder = d.Feeder
		}
		if l.sums[group] == nil {
			l.sums[group] = new(digest.Total)
		}
		sum := l.sums[group]
		before := sum.Len()
		request.Digest.Widen(d.Loads, l.window.from, l.window.to)
		sum.AddLoads([]byte(channel), d.Loads)
		if l.loads, err = l.loads+sum.Len()-before, l.hold(loadBytes*(sum.Len()-before)); l.loads > digest.MaxLabelledRows {
			err = errManyLoads
		}
	}
	l.last = &plain.source.request
	if err = cmp.Or(err, l.end(plain)); errors.Is(err, read.ErrTotalTooLarge) && label != nil {
		return errManyLoads
	}
	return err
}

// pieces returns the answer by feeder, values and channel.
func (l *labelling) pieces() (all []piece) {
	if l.last == nil {
		return nil
	}
	whole := l.answer.source.request
	whole.Digest.Window.Now, whole.PresentInDoubt = l.last.Digest.Window.Now, l.last.PresentInDoubt
	for _, group := range slices.SortedFunc(maps.Keys(l.sums), func(a, b labelledFeeder) int {
		return cmp.Or(keys.CompareIDs(a.feeder, b.feeder), slices.Compare(l.values[a.label], l.values[b.label]))
	}) {
		for _, c := range finish(&whole, l.sums[group].Take()) {
			all = append(all, piece{digested: read.Digested{Series: keys.Series{Feeder: group.feeder, Channel: c.Channel}, Attributes: l.values[group.label], Loads: c.Loads}})
		}
	}
	return all
}
