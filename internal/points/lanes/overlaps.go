package lanes

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// overlaps finds the buckets in which an id's feeders overlap, so that only a guess can say whether it is one meter.
// It goes by times and by equal values alone. There are two kinds of overlap:
//
//   - A clash: two feeders have different values at one time.
//   - A turn: the id's next reading is on none of the feeders of its last, though one of those goes on reporting.
//
// A reading with no feeder is never of a meter of its own, so it makes neither. With unique ids, only a clash is an overlap.
type overlaps struct {
	spec     *digest.Spec
	declared cadence.Interval
	tracks   map[string]*track
	// newest has the readings at the latest time, and last those at the time before.
	newest, last []sighted
	// beforeNewest and beforeLast are the times of the id's reading before each, which may have no feeder. unfiled has those with none since newest.
	beforeNewest, beforeLast int64
	unfiled                  timeline.Period
	// value is that of the first of newest. clash says that another differs, and stays that one is on a feeder of last.
	value        float64
	clash, stays bool
	// open are waiting for later readings, which show whether a feeder goes on.
	open []crossing
	// marked are whole buckets, in order and apart.
	marked timeline.Periods
	// found says that there has been an overlap, if only outside the window.
	found bool
}

// track is the times of a feeder's latest readings. Before them came spent others.
type track struct {
	times []int64
	spent int
}

func (t *track) count() int { return t.spent + len(t.times) }

// forgetBefore keeps what decides the holds of the readings from a time on.
func (t *track) forgetBefore(time int64) {
	n, _ := slices.BinarySearch(t.times, time)
	n = max(n-cadence.PauseReach, 0)
	t.times, t.spent = slices.Clone(t.times[n:]), t.spent+n
}

// sighted is a reading, which has so many before it on its track.
type sighted struct {
	*track
	place int
	time  int64
}

// crossing is a clash among the readings of to, or a change of feeder that leads to them.
type crossing struct {
	from, to []sighted
	// parted says that readings with no feeder lie between them.
	clash, parted bool
	// steps reaches to the id's readings before and after all those.
	steps timeline.Period
}

func newOverlaps(spec *digest.Spec) overlaps {
	return overlaps{spec: spec, tracks: map[string]*track{}}
}

func (o *overlaps) reset() {
	clear(o.tracks)
	*o = overlaps{spec: o.spec, tracks: o.tracks}
}

// add takes the id's next readings, which come in time order. There is at least one.
func (o *overlaps) add(feeder string, times []int64, values []float64) {
	if feeder == "" {
		if len(o.newest) > 0 && times[0] == o.newest[0].time {
			times = times[1:]
		}
		if len(times) > 0 {
			fresh := timeline.Period{From: times[0], To: times[len(times)-1] + 1}
			o.unfiled = cmp.Or(o.unfiled, fresh).With(fresh)
		}
		return
	}
	own := o.tracks[feeder]
	if own == nil {
		own = new(track)
		o.tracks[feeder] = own
	}
	place := own.count()
	own.times = append(own.times, times...)
	for i := 0; i < len(times); i++ {
		if i == 2 {
			i = max(i, len(times)-3) // no feeder changes between
		}
		o.take(sighted{own, place + i, times[i]}, values[i])
		o.stays = o.stays || i > 0 || place > 0 && own.times[place-1-own.spent] == o.last[0].time
	}
}

func (o *overlaps) take(r sighted, value float64) {
	if len(o.newest) > 0 && o.newest[0].time == r.time {
		o.newest, o.clash = append(o.newest, r), o.clash || math.Float64bits(value) != math.Float64bits(o.value)
		return
	}
	before, next := r.time, r.time
	if len(o.newest) > 0 {
		before = o.newest[0].time
	}
	if o.unfiled != (timeline.Period{}) && o.unfiled.From < r.time {
		before, next = min(o.unfiled.To-1, r.time), o.unfiled.From
	}
	o.endTime(next)
	o.beforeLast, o.beforeNewest, o.unfiled = o.beforeNewest, before, timeline.Period{}
	o.last, o.newest, o.value, o.clash, o.stays = o.newest, append(o.last[:0], r), value, false, false
}

// endTime is called once all the newest readings have come, with the time of the next.
func (o *overlaps) endTime(next int64) {
	if len(o.last) > 0 && !o.stays && !o.spec.HasUniqueIDs() {
		steps, parted := timeline.Period{From: o.beforeLast, To: next}, o.beforeNewest != o.last[0].time
		o.open = append(o.open, crossing{from: slices.Clone(o.last), to: slices.Clone(o.newest), parted: parted, steps: steps})
	}
	if o.clash {
		steps := timeline.Period{From: o.newest[0].time, To: next}
		if len(o.last) > 0 {
			steps.From = o.last[0].time
		}
		o.open = append(o.open, crossing{to: slices.Clone(o.newest), clash: true, steps: steps})
	}
}

// settle makes the marks before a time final, by the readings so far.
func (o *overlaps) settle(until int64) {
	if len(o.last) == 0 {
		return
	}
	n := sort.Search(len(o.open), func(i int) bool { return o.open[i].steps.From > until })
	o.judge(o.open[:n], timeline.Period{From: keys.MinTime, To: o.newest[0].time})
	o.open = slices.Delete(o.open, 0, n)
	for _, own := range o.tracks {
		own.forgetBefore(min(until, o.last[0].time))
	}
}

// finish ends the readings.
func (o *overlaps) finish() {
	if len(o.newest) > 0 {
		o.endTime(o.newest[0].time)
	}
	o.judge(o.open, timeline.Period{From: keys.MinTime, To: keys.MaxTime})
	o.open, o.newest, o.last, o.clash = nil, nil, nil, false
}

// judge takes the times whose readings have been seen, as far as they matter.
func (o *overlaps) judge(crossings []crossing, seen timeline.Period) {
	if w := o.spec.Window; o.spec.Kind == digest.Summaries {
		seen = timeline.Period{From: max(seen.From, w.From), To: min(seen.To, w.To)} // it has no margins
	}
	for _, c := range crossings {
		// mixed has the readings that lie among another feeder's, and held their holds.
		mixed := timeline.Period{From: c.to[0].time, To: c.to[0].time + 1}
		overlap, held, followed := c.clash, mixed, false
		for _, r := range c.from {
			h := o.holdOf(r)
			o.found = o.found || o.spec.Increase && h.IsAssumed() && r.place+1 < r.count()
			overlap = overlap || h.Followed || h.IsAssumed() && o.goesOn(r, c) || timeline.After(r.time, h.Longest(r.time)) > seen.To
			if mixed.From, held = r.time, held.With(timeline.Period{From: r.time, To: h.End}); h.Followed {
				mixed.To, followed = max(mixed.To, h.End+1), true
			}
		}
		for _, r := range c.to {
			h := o.holdOf(r)
			overlap = overlap || r.place == 0 && timeline.Before(r.time, h.Longest(r.time)) < seen.From
			held.To = max(held.To, h.End)
		}
		switch o.found = o.found || overlap; {
		case !overlap:
		case o.spec.Increase:
			o.mark(held.With(c.steps))
		case o.spec.Kind == digest.Summaries:
			o.mark(mixed)
		case c.clash || followed:
			o.mark(held)
		default:
			// Once the old feeder's reading can hold no longer, one meter and two give the same load, and no window reads back to it.
			o.mark(timeline.Period{From: held.From, To: min(held.To, timeline.After(held.From, cadence.LongestHold))})
		}
	}
}

// goesOn is for a feeder whose interval is not known, so that any later reading may be its next. Only one that every window reads can mark a figure.
func (o *overlaps) goesOn(r sighted, c crossing) bool {
	if r.place+1 == r.count() {
		return false
	}
	next := r.times[r.place+1-r.spent]
	if o.spec.Increase {
		return next <= c.steps.To && !c.parted || next <= timeline.After(r.time, cadence.LongestHold)
	}
	return o.spec.Kind == digest.Summaries || cadence.InSight(r.time, next)
}

func (o *overlaps) holdOf(r sighted) cadence.Hold { return o.declared.Hold(r.times, r.place-r.spent) }

// mark adds the buckets that have any of some times.
func (o *overlaps) mark(p timeline.Period) {
	p = timeline.Period{From: max(p.From, o.spec.Window.From), To: min(p.To, o.spec.Window.To)}
	if later := o.marked.Since(p.From); p.From >= p.To || len(later) > 0 && later[0].With(p) == later[0] {
		return
	}
	p.From, _ = o.spec.Buckets.Around(p.From)
	_, p.To = o.spec.Buckets.Around(p.To - 1)
	o.marked = o.marked.With(p)
}

// has reports whether the bucket with this start is marked.
func (o *overlaps) has(start int64) bool { return o.marked.Meet(start, start+1) }

func (o *overlaps) markShares(list []digest.Share) {
	for i := range list {
		list[i].Estimated = list[i].Estimated || o.has(list[i].Start)
	}
}
