package query

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// loadBytes is the memory of a load, with its copies.
const loadBytes = 256

// tally gives out labels, and puts the loads of all sweeps together.
// A meter that has the same values in two sweeps within a bucket is one meter of that row. So it gets a label of its own, and its parts are joined before they are added.
type tally struct {
	of *attributed
	// meanings has that of each label, and labels finds one by its text.
	meanings []meaning
	labels   map[string]uint32
	sums     map[labelledFeeder]*digest.Total
	// parts are in the order of their sweeps. If meters are not added up, all loads are there.
	parts map[labelledSeries][]part
	loads int
	// namesakes has the buckets in which an id has several meters, for those whose parts may be mixed.
	namesakes map[settle.Reading]bool
}

type meaning struct {
	values []string
	// common is the label of all meters with those values. For a meter's own, joints have the starts of the buckets in which its stays meet.
	common uint32
	joints []stretch
	// mixes is the meter, if its id is undeclared and has those values on several feeders.
	mixes string
}

type labelledFeeder struct {
	feeder string
	label  uint32
}

type labelledSeries struct {
	keys.Series
	label uint32
}

// part is a meter's load in a bucket, with the feeder of its last reading there.
type part struct {
	digest.Load
	feeder string
}

func newTally(of *attributed) tally {
	return tally{
		of: of, meanings: make([]meaning, digest.FirstLabel), labels: map[string]uint32{},
		sums: map[labelledFeeder]*digest.Total{}, parts: map[labelledSeries][]part{}, namesakes: map[settle.Reading]bool{},
	}
}

func (t *tally) labelOf(values []string) uint32 {
	text := strings.Join(values, "\x00")
	label, known := t.labels[text]
	if !known {
		label = uint32(len(t.meanings))
		t.labels[text], t.meanings = label, append(t.meanings, meaning{values: values, common: label})
	}
	return label
}

// ownLabels takes all of a meter's stays. It returns the labels that the meter has in place of common ones.
func (t *tally) ownLabels(stays []stay) map[uint32]uint32 {
	if len(stays) < 2 || !addsMeters(t.of.plan) {
		return nil
	}
	times, own := map[uint32][]stretch{}, map[uint32]uint32{}
	for _, s := range stays {
		common := t.labelOf(s.values)
		times[common] = append(times[common], s.stretch)
	}
	for _, common := range slices.Sorted(maps.Keys(times)) {
		if joints := t.jointsOf(times[common]); joints != nil {
			own[common], t.meanings = uint32(len(t.meanings)), append(t.meanings, meaning{values: t.meanings[common].values, common: common, joints: joints})
		}
	}
	return own
}

func (t *tally) jointsOf(times []stretch) (joints []stretch) {
	slices.SortFunc(times, compareStretches)
	times = slices.Compact(times) // those are in one sweep
	reach := times[0].to
	for _, s := range times[1:] {
		if start, _ := t.of.answer.source.request.Digest.Buckets.Around(s.from); start < reach {
			joints = append(joints, stretch{start, min(reach, s.to)})
		}
		reach = max(reach, s.to)
	}
	return joints
}

// count takes a run of a sweep's loads, whose channel has no label in front.
func (t *tally) count(label uint32, d *read.Digested) error {
	m, before, each := &t.meanings[label], t.loads, !addsMeters(t.of.plan)
	series := labelledSeries{keys.Series{Feeder: feederIf(t.of.keepsApart(), d.Feeder), Meter: d.Meter, Channel: d.Channel}, label}
	if !each {
		series.Meter = "" // not every sweep names it, and the label does
	}
	whole := d.Loads
	if each || m.joints != nil {
		whole = nil
		for _, l := range d.Loads {
			if each || slices.ContainsFunc(m.joints, func(s stretch) bool { return s.from <= l.Start && l.Start < s.to }) {
				t.parts[series], t.loads = append(t.parts[series], part{l, d.Feeder}), t.loads+1
			} else {
				whole = append(whole, l)
			}
		}
	}
	if t.addToSums(series, whole); t.loads > digest.MaxLabelledRows {
		return errManyRows
	}
	return t.of.hold(loadBytes * (t.loads - before))
}

func (t *tally) addToSums(series labelledSeries, loads []digest.Load) {
	if len(loads) == 0 {
		return
	}
	group := labelledFeeder{feederIf(t.of.plan.Per == plan.PerFeeder, series.Feeder), t.meanings[series.label].common}
	if t.sums[group] == nil {
		t.sums[group] = new(digest.Total)
	}
	sum := t.sums[group]
	t.loads -= sum.Len()
	sum.AddLoads([]byte(series.Channel), loads)
	t.loads += sum.Len()
}

// pieces returns a total by feeder, values and channel, or else each meter's loads.
func (t *tally) pieces() (all []piece) {
	whole, apart := &t.of.answer.source.request, t.of.keepsApart()
	for _, series := range slices.SortedFunc(maps.Keys(t.parts), func(a, b labelledSeries) int {
		return cmp.Or(compareByMeter(apart, a.Series, b.Series), cmp.Compare(a.label, b.label))
	}) {
		guessed := t.guessedIn(series)
		loads, feeders := rejoin(whole.Digest, t.parts[series])
		for i := range loads {
			if l := &loads[i]; guessed[l.Start] {
				l.Estimated = max(l.Estimated, l.Count, 1)
			}
		}
		if addsMeters(t.of.plan) {
			t.addToSums(series, loads)
			continue
		}
		for loads = whole.Digest.Finish(loads, whole.PresentInDoubt); len(loads) > 0; {
			n := 1
			for series.Feeder = feeders[loads[0].Start]; n < len(loads) && feeders[loads[n].Start] == series.Feeder; {
				n++
			}
			all, loads = append(all, piece{digested: read.Digested{Series: series.Series, Loads: loads[:n]}}), loads[n:]
		}
	}
	for _, group := range slices.SortedFunc(maps.Keys(t.sums), func(a, b labelledFeeder) int {
		return cmp.Or(keys.CompareIDs(a.feeder, b.feeder), slices.Compare(t.meanings[a.label].values, t.meanings[b.label].values))
	}) {
		for _, c := range finish(whole, t.sums[group].Take()) {
			all = append(all, piece{digested: read.Digested{Series: keys.Series{Feeder: group.feeder, Channel: c.Channel}, Attributes: t.meanings[group.label].values, Loads: c.Loads}})
		}
	}
	return all
}

// rejoin returns one load for each bucket of some parts, with its feeder.
func rejoin(spec *digest.Spec, parts []part) (loads []digest.Load, feeders map[int64]string) {
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(a.Start, b.Start) })
	feeders = map[int64]string{}
	for _, p := range parts {
		if n := len(loads) - 1; n < 0 || loads[n].Start != p.Start || !spec.Rejoin(&loads[n], &p.Load) {
			loads = append(loads, p.Load)
		}
		feeders[p.Start] = p.feeder
	}
	var sum digest.Total
	sum.AddLoads(nil, loads)
	return sum.Take()[0].Loads, feeders
}
