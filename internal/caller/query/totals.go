package query

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/lanes"
)

// totals adds the keepers' loads together, and finishes the series that no one frame held whole.
type totals struct {
	query   *read.Query
	request *read.Request
	spec    *digest.Spec
	// part is the next to be added, if state is ready.
	part  read.Part
	state progress
	// series is being read, into one of integrator and lanes.
	series     keys.Series
	integrator *digest.Integrator
	lanes      *lanes.Lanes
	mask       digest.Mask
	key        []byte
	// own has the series' loads in a total with labels, until label is sure. That is for those of digest.NoLabel.
	own   digest.Total
	label uint32

	// total is of one group, and summed is what is left to give out of the one before.
	total              digest.Total
	group, summedGroup keys.Series
	summed             []digest.ChannelLoads
	// stays has each channel's feeders, for a meter that was asked for and is on several.
	stays, summedStays map[string][]lanes.Stay
	ended              bool
}

func newTotals(q *read.Query, request *read.Request) *totals {
	t := &totals{query: q, request: request, spec: q.Spec(), state: waiting}
	t.integrator, t.lanes = digest.NewIntegrator(t.spec), lanes.New(t.spec, t.ofSeries(), q.FollowsMeters() && !request.Namesakes)
	t.lanes.Interrupted = request.Interrupted
	q.OnGiven(t.lanes.NoteGiven)
	return t
}

// ofSeries returns where the loads of the series that is being read go.
func (t *totals) ofSeries() *digest.Total {
	if t.spec.Labels.IsZero() {
		return &t.total
	}
	return &t.own
}

func (t *totals) next(out *read.Digested) progress {
	for !t.ended && len(t.summed) == 0 {
		if t.state == waiting {
			if t.state = nextPart(t.query, &t.part); t.state == waiting {
				return waiting
			}
		}
		group := t.spec.Group.Of(t.part.Series)
		if t.state == finished || t.leaves(group) {
			t.endSeries()
			t.summed, t.summedGroup, t.summedStays, t.stays = t.total.Take(), t.group, t.stays, nil
			t.summed = finish(t.request, t.summed)
		}
		if t.ended = t.state == finished; !t.ended {
			t.group, t.state = group, waiting
			t.add(&t.part)
		}
		if t.query.Failure != nil {
			return waiting
		}
	}
	if len(t.summed) == 0 {
		return finished
	}
	t.giveOut(out)
	return ready
}

// finish is digest.Spec.Finish for a group's channels, unless more is to be added to them.
func finish(r *read.Request, all []digest.ChannelLoads) []digest.ChannelLoads {
	if r.Summand {
		return all
	}
	for i := range all {
		all[i].Loads = r.Digest.Finish(all[i].Loads, r.PresentInDoubt)
	}
	return slices.DeleteFunc(all, func(c digest.ChannelLoads) bool { return len(c.Loads) == 0 })
}

// giveOut takes the next channel's loads, as far as they are under one feeder.
func (t *totals) giveOut(out *read.Digested) {
	next := &t.summed[0]
	*out = read.Digested{Series: t.summedGroup, Loads: next.Loads}
	out.Channel = next.Channel
	channel := next.Channel
	if !t.spec.Labels.IsZero() {
		_, channel = digest.CutLabel(channel)
	}
	if stays := t.summedStays[channel]; len(stays) > 0 {
		for len(stays) > 1 && stays[1].Start <= next.Loads[0].Start {
			stays = stays[1:]
		}
		if out.Feeder, t.summedStays[channel] = stays[0].Feeder, stays; len(stays) > 1 {
			out.Loads = next.Loads[:sort.Search(len(next.Loads), func(i int) bool { return next.Loads[i].Start >= stays[1].Start })]
		}
	}
	if next.Loads = next.Loads[len(out.Loads):]; len(next.Loads) == 0 {
		t.summed = t.summed[1:]
	}
}

// leaves reports whether the next part is of another group. A meter that was asked for is one group on all its feeders.
func (t *totals) leaves(group keys.Series) bool {
	return group.Meter != t.group.Meter || group.Feeder != t.group.Feeder && !t.query.FollowsMeters()
}

func (t *totals) add(p *read.Part) {
	if p.Form == read.LoadsForm {
		t.total.AddLoads([]byte(p.Channel), p.Loads)
		t.check()
		return
	}
	t.spec.Exchanges = t.query.Exchanges()
	name := p.Series
	if p.Form == read.PointsForm {
		name.Feeder = ""
	}
	if name != t.series {
		t.endSeries()
		t.series = name
	}
	if labels, set := t.spec.Labels.Get(); set && t.label == digest.NoLabel {
		t.label, _ = labels.Of(keyOfMeter(p.Series))
	}
	if p.Crowded {
		t.integrator.DoubtSilences()
		t.lanes.DoubtSilences()
	}
	if p.Forgotten {
		t.integrator.NoteForgotten()
		t.lanes.NoteForgotten()
	}
	switch {
	case p.Form == read.KeptForm:
		t.integrator.NoteSeries(name.Key())
		t.integrator.AddPart(&p.Stretch)
	case p.Elsewhere:
		if p.Billed {
			t.lanes.NoteBilled(p.Points.Feeder)
		}
		t.lanes.AddElsewhere(keys.Series{Feeder: p.Points.Feeder, Meter: p.Meter, Channel: p.Channel}, p.Points.Times, t.readable(p))
	default:
		t.lanes.Add(p.Series, p.Points.Times, t.readable(p))
	}
	t.check()
}

// readable returns the values of some points, with NaN for those that are declared to be no readings.
func (t *totals) readable(p *read.Part) []float64 {
	t.key = keys.AppendSeries(t.key[:0], p.Feeder, p.Meter, p.Channel)
	t.mask.Begin(t.spec, t.key)
	return t.mask.Values(p.Points.Values)
}

func (t *totals) endSeries() {
	stays := t.lanes.Finish()
	if len(stays) > 0 && t.spec.Group == digest.EachMeter {
		if t.stays == nil {
			t.stays = map[string][]lanes.Stay{}
		}
		t.stays[t.series.Channel] = stays
	}
	if shares := t.integrator.Finish(); t.spec.Labels.IsZero() {
		t.total.AddShares(t.spec, []byte(t.series.Channel), shares)
	} else {
		t.own.AddShares(t.spec, digest.AppendLabelled(nil, t.label, t.series.Channel), shares)
		t.check()
		t.passOnLabelled()
	}
	if err := t.integrator.Err(); err != nil {
		t.query.Fail(fmt.Errorf("cannot decode a block of %s: %w", keys.First(t.series.Key()), err))
	}
	t.check()
	t.integrator.Reset()
}

func (t *totals) passOnLabelled() {
	for _, c := range t.own.Take() {
		label, channel := digest.CutLabel(c.Channel)
		if label = cmp.Or(label, t.label); label >= digest.FirstLabel {
			t.total.AddLoads(digest.AppendLabelled(nil, label, channel), c.Loads)
		}
	}
	t.label = digest.NoLabel
}

func (t *totals) check() {
	if t.total.Len() > t.spec.MostRows() || t.own.Len() > digest.MaxRows || t.integrator.Overflowed() {
		t.query.Fail(read.ErrTotalTooLarge)
	}
	if err := t.lanes.Err(); err != nil {
		t.query.Fail(err)
	}
}
