// Package lanes tells apart, or joins, the meters behind an id that is on several feeders.
// Lanes does so for totals and increases, and Merged for plain summaries.
package lanes

import (
	"cmp"
	"math"
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// laneSight is how many of an id's readings are sure to be at hand beyond one that is being counted.
const laneSight = 1 << 16

// Lanes adds to a Total one channel of an id that is on several feeders, which are its lanes. The id may be
// a meter that moved, one that is filed twice, or several meters. Each reading is given to one meter, and
// each meter is then a series like any other. A reading that several feeders have counts once.
type Lanes struct {
	// spreader is lent to one meter after another, so memory does not grow with their number.
	spreader digest.Spreader
	spec     *digest.Spec
	total    *digest.Total
	channel  []byte
	// firstLabel is that of the first lane that has one, and labelled is room for a channel with its label.
	firstLabel uint32
	labelled   []byte
	// oneValue gives all readings at one time the value of the first, as a summary by meter does.
	oneValue bool

	lanes  map[string]*lane
	meters []*meter
	// readings is in time order, and has no copies unless it is for an increase. Those before done have been given to meters.
	readings []laneReading
	done     int
	// holds counts those of loads that have been given out.
	holds int
	// added counts the readings since some were last given out, with copies.
	added int
	stays []Stay
	// latest is the meter that was given the last step.
	latest *meter
	// series has the times of a unique id on all its feeders.
	series track

	// stay is the readings from stayFrom on, as columns, as far as they have one lane to themselves.
	stay     run.Points
	stayFrom int
	// inner has the readings that those from done on stand for, and spare is memory for the next meter's.
	inner, spare run.Points
	innerDone    int

	overlaps  overlaps
	elsewhere digest.Elsewhere
	outage    digest.Outage

	// Interrupted, if set, is asked for each lane and before any two are compared in full, which takes long if they are many. Its error ends the work.
	Interrupted func() error
	err         error
}

// Err returns the error of Interrupted. After one, the total is not whole.
func (l *Lanes) Err() error { return l.err }

func (l *Lanes) stopped() bool {
	if l.err == nil && l.Interrupted != nil {
		l.err = l.Interrupted()
	}
	return l.err != nil
}

// Stay says that a meter's last reading is on Feeder, in the buckets from Start on.
type Stay struct {
	Start  int64
	Feeder string
}

type lane struct {
	feeder string
	label  uint32
	// track has copies too.
	track
	// meter has its latest reading, which if it is a load's holds until end.
	meter *meter
	end   int64
	// In an increase, unlike has the counters that are plainly other meters.
	unlike   map[*lane]bool
	declared estimator.Declaration
	scale
	// unasked says that it is read only to show which steps of a unique id are not the query's.
	unasked bool
}

type laneReading struct {
	run.Reading
	lane *lane
	// place counts the lane's earlier readings.
	place int
	// inner counts the readings straight after it that are in Lanes.inner.
	inner int32
	// shared says that other feeders have it too, and clashes that one has another value for a unique id.
	shared, clashes bool
}

type meter struct {
	// open has the shares of its latest bucket, if it has begun one.
	open []digest.Share
	digest.Register
	// source is the lane of the register's last value, and doubts are the times at which its lanes are in doubt.
	source *lane
	doubts []timeline.Period
	// Hold is that of a load's last reading, which is the turn-th that the id has given out.
	cadence.Hold
	turn int
}

// New returns Lanes for one series after another.
func New(spec *digest.Spec, total *digest.Total, byMeter bool) *Lanes {
	return &Lanes{spreader: digest.Spreader{Spec: spec}, spec: spec, total: total, oneValue: byMeter, lanes: map[string]*lane{}, overlaps: newOverlaps(spec)}
}

// Add takes the id's next points, which come in time order.
func (l *Lanes) Add(series keys.Series, times []int64, values []float64) {
	own := l.laneOf(series)
	l.elsewhere.Named = l.elsewhere.Named || own.feeder != ""
	for p := range run.FiniteRuns(times, values) {
		add := l.addToSeries
		if !l.spec.HasUniqueIDs() {
			add = l.add
			l.overlaps.add(own.feeder, p.Times, p.Values)
		}
		// Only the first can be at the time of another feeder's.
		if add(own, p.At(0)); !l.spec.HasUniqueIDs() || !slices.Contains(l.elsewhere.Billed, own.feeder) {
			l.addRest(own, p.Cut(1, len(p.Times)))
			continue
		}
		for i := 1; i < len(p.Times); i++ {
			add(own, p.At(i))
		}
	}
	if l.added > 2*laneSight {
		l.giveOut(len(l.readings) - len(l.readings)/2)
		l.forget()
	}
}

func (l *Lanes) laneOf(series keys.Series) *lane {
	feeder := series.Feeder
	own := l.lanes[feeder]
	if own == nil {
		own = &lane{feeder: feeder, declared: l.spec.DeclarationOf(series.Key())}
		l.lanes[feeder], l.channel = own, []byte(series.Channel)
		if labels, set := l.spec.Labels.Get(); set {
			own.label, _ = labels.Of(keys.Series{Feeder: feeder, Meter: series.Meter}.Key())
			l.firstLabel = cmp.Or(l.firstLabel, own.label)
		}
		l.overlaps.declared = own.declared.Interval
		l.outage.Note(&l.spec.Outages, series.Key())
	}
	return own
}

// AddElsewhere is Add for a feeder that was not asked for.
func (l *Lanes) AddElsewhere(series keys.Series, times []int64, values []float64) {
	if l.spec.HasUniqueIDs() {
		l.laneOf(series).unasked = true
		l.Add(series, times, values)
		return
	}
	if l.elsewhere.Add(series.Feeder, times, values); l.elsewhere.Count <= digest.MaxElsewhere {
		return
	}
	until := l.elsewhere.Middle()
	l.giveOut(len(l.readings))
	for _, m := range l.meters {
		l.lend(m, func(s *digest.Spreader) { m.Book(s, until) })
	}
	l.elsewhere.ForgetBefore(until)
}

// NoteBilled says that such a feeder has been given its steps already, so that any step within one of them is not given again.
func (l *Lanes) NoteBilled(feeder string) {
	if !slices.Contains(l.elsewhere.Billed, feeder) {
		l.elsewhere.Billed = append(l.elsewhere.Billed, feeder)
	}
}

// NoteGiven says that another feeder has been given the growth between two times, by readings that have since gone.
// Steps in that time add none, and are in doubt. It reports false if it is too late for that.
func (l *Lanes) NoteGiven(from, to int64) bool {
	l.elsewhere.Given = l.elsewhere.Given.With(timeline.Period{From: from, To: to})
	return l.done == 0
}

// NoteForgotten says that the meter is among those of Spec.Forgotten.
func (l *Lanes) NoteForgotten() { l.outage.Forgotten = true }

// DoubtSilences says that the id is on feeders that are not read.
func (l *Lanes) DoubtSilences() { l.elsewhere = digest.UnknownWhereabouts }

func (l *Lanes) add(own *lane, r run.Reading) {
	fresh := laneReading{Reading: r, lane: own, place: own.count()}
	own.times, l.added = append(own.times, r.Time), l.added+1
	// A register's copies show whose its lanes are, and two registers may have one value by chance.
	for i := len(l.readings) - 1; !l.spec.Increase && i >= l.done && l.readings[i].Time == r.Time; i-- {
		if rival := &l.readings[i]; l.oneValue || math.Float64bits(rival.Value) == math.Float64bits(r.Value) {
			if rival.shared = true; fresh.knowsBetter(rival) {
				rival.lane, rival.place = own, fresh.place
			}
			return
		}
	}
	l.readings = append(l.readings, fresh)
}

// giveOut gives the readings before limit to their meters.
func (l *Lanes) giveOut(limit int) {
	if limit > 0 {
		l.overlaps.settle(l.readings[limit-1].Time)
	}
	if l.stay.Reset(); l.spec.Increase && !l.spec.HasUniqueIDs() {
		l.identify(limit)
	}
	for ; l.done < limit && l.err == nil && l.total.Len() <= digest.MaxRows; l.done++ {
		switch {
		case l.spec.HasUniqueIDs():
			l.giveToSeries(l.done)
		case l.spec.Increase:
			l.giveStep(l.done)
		default:
			l.giveHold(l.done)
		}
		l.done += l.giveRest(l.done, limit)
	}
}

// forget drops what no later reading depends on.
func (l *Lanes) forget() {
	spent := max(l.done-rhythmReach, 0)
	l.readings, l.done = slices.Delete(l.readings, 0, spent), l.done-spent
	l.inner.Discard(l.innerDone)
	l.added, l.innerDone = min(len(l.readings)+len(l.inner.Times), laneSight), 0
	l.series.forgetBefore(l.readings[0].Time)
	for _, own := range l.lanes {
		own.forgetBefore(l.readings[0].Time)
	}
}

func (l *Lanes) newMeter() *meter {
	m := new(meter)
	m.Elsewhere, m.Readings, l.spare = &l.elsewhere, l.spare, run.Points{}
	l.meters = append(l.meters, m)
	return m
}

// lend has add extend a meter's shares, and passes on those that no later reading can change.
func (l *Lanes) lend(m *meter, add func(*digest.Spreader)) {
	l.spreader.List, m.Outage = append(l.spreader.List[:0], m.open...), l.outage
	add(&l.spreader)
	closed := max(len(l.spreader.List)-1, 0)
	for closed > 0 && l.spreader.List[closed-1].Start == l.spreader.List[closed].Start {
		closed--
	}
	if closed > 0 {
		l.passOn(m, l.spreader.List[:closed])
	}
	m.open = append(m.open[:0], l.spreader.List[closed:]...)
}

func (l *Lanes) passOn(m *meter, list []digest.Share) {
	l.markDoubts(m, list)
	l.overlaps.markShares(list)
	l.addShares(list)
}

// noteStay keeps the feeder of each bucket's last reading.
func (l *Lanes) noteStay(r *laneReading) {
	n, w := len(l.stays), &l.spec.Window
	if r.Time >= w.To || r.lane.label == digest.Unwanted || n > 0 && l.stays[n-1].Feeder == r.lane.feeder || n > digest.MaxRows {
		return
	}
	stay := Stay{l.spreader.BucketOf(max(r.Time, w.From)).Start, r.lane.feeder}
	if n > 0 && l.stays[n-1].Start == stay.Start {
		n--
	}
	l.stays = append(l.stays[:n], stay)
}

// Finish ends the series. For an increase, it returns the feeders on which the id stayed.
func (l *Lanes) Finish() (stays []Stay) {
	l.overlaps.finish()
	l.giveOut(len(l.readings))
	for _, m := range l.meters {
		if l.total.Len() <= digest.MaxRows {
			l.lend(m, func(s *digest.Spreader) { m.Book(s, keys.MaxTime) })
			l.passOn(m, m.open)
		}
		l.spare = m.Readings.Cut(0, 0)
	}
	l.inner, l.innerDone = l.inner.Cut(0, 0), 0
	clear(l.lanes)
	l.overlaps.reset()
	l.firstLabel, l.spreader.Label = digest.NoLabel, digest.NoLabel
	stays, l.outage, l.latest, l.series = l.stays, digest.Outage{}, nil, track{times: l.series.times[:0]}
	l.meters, l.readings, l.stays, l.done, l.added, l.elsewhere = nil, l.readings[:0], nil, 0, 0, digest.Elsewhere{}
	return stays
}
