package route

import (
	"fmt"
	"sort"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

var errTotalTooLarge = fmt.Errorf("%w: the total has more than %d rows; use longer buckets, a shorter window or fewer channels", ErrInvalid, digest.MaxRows)

// totals adds the keepers' loads together, and finishes the series that no one frame held whole.
type totals struct {
	query *Query
	// part is the next to be added, if state is ready.
	part  part
	state progress
	// series is being read, into one of integrator and lanes.
	series     keys.Series
	integrator *digest.Integrator
	lanes      *digest.Lanes

	// total is of one group, and summed is what is left to give out of the one before.
	total              digest.Total
	group, summedGroup keys.Series
	summed             []digest.ChannelLoads
	// stays has each channel's feeders, for a meter that was asked for and is on several.
	stays, summedStays map[string][]digest.Stay
	ended              bool
}

func newTotals(q *Query) *totals {
	t := &totals{query: q, state: waiting, integrator: digest.NewIntegrator(q.digest)}
	t.lanes = digest.NewLanes(q.digest, &t.total, q.followsMeters())
	return t
}

func (t *totals) next(out *Digested) progress {
	for !t.ended && len(t.summed) == 0 {
		if t.state == waiting {
			if t.state = t.query.nextPart(&t.part); t.state == waiting {
				return waiting
			}
		}
		group := t.query.digest.Group.Of(t.part.Series)
		if t.state == finished || t.leaves(group) {
			t.endSeries()
			t.summed, t.summedGroup, t.summedStays, t.stays = t.total.Take(), t.group, t.stays, nil
		}
		if t.ended = t.state == finished; !t.ended {
			t.group, t.state = group, waiting
			t.add(&t.part)
		}
		if t.query.err != nil {
			return waiting
		}
	}
	if len(t.summed) == 0 {
		return finished
	}
	t.giveOut(out)
	return ready
}

// giveOut takes the next channel's loads, as far as they are under one feeder.
func (t *totals) giveOut(out *Digested) {
	next := &t.summed[0]
	*out = Digested{Series: t.summedGroup, Loads: next.Loads}
	out.Channel = next.Channel
	if stays := t.summedStays[next.Channel]; len(stays) > 0 {
		for len(stays) > 1 && stays[1].Start <= next.Loads[0].Start {
			stays = stays[1:]
		}
		if out.Feeder, t.summedStays[next.Channel] = stays[0].Feeder, stays; len(stays) > 1 {
			out.Loads = next.Loads[:sort.Search(len(next.Loads), func(i int) bool { return next.Loads[i].Start >= stays[1].Start })]
		}
	}
	if next.Loads = next.Loads[len(out.Loads):]; len(next.Loads) == 0 {
		t.summed = t.summed[1:]
	}
}

// leaves reports whether the next part is of another group. A meter that was asked for is one group on all its feeders.
func (t *totals) leaves(group keys.Series) bool {
	return group.Meter != t.group.Meter || group.Feeder != t.group.Feeder && !t.query.followsMeters()
}

func (t *totals) add(p *part) {
	if p.form == loadsForm {
		t.total.AddLoads([]byte(p.Channel), p.Loads)
		t.check()
		return
	}
	name := p.Series
	if p.form == pointsForm {
		name.Feeder = ""
	}
	if name != t.series {
		t.endSeries()
		t.series = name
	}
	if p.crowded {
		t.integrator.DoubtSilences()
		t.lanes.DoubtSilences()
	}
	if p.forgotten {
		t.integrator.NoteForgotten()
		t.lanes.NoteForgotten()
	}
	switch {
	case p.form == keptForm:
		t.integrator.NoteSeries(name.Key())
		t.integrator.AddPart(&p.stretch)
	case p.elsewhere:
		if p.billed {
			t.lanes.NoteBilled(p.points.Feeder)
		}
		t.lanes.AddElsewhere(keys.Series{Feeder: p.points.Feeder, Meter: p.Meter, Channel: p.Channel}, p.points.Times, p.points.Values)
	default:
		t.lanes.Add(p.Series, p.points.Times, p.points.Values)
	}
	t.check()
}

func (t *totals) endSeries() {
	stays := t.lanes.Finish()
	if len(stays) > 0 && t.query.digest.Group == digest.EachMeter {
		if t.stays == nil {
			t.stays = map[string][]digest.Stay{}
		}
		t.stays[t.series.Channel] = stays
	}
	t.total.AddShares(t.query.digest, []byte(t.series.Channel), t.integrator.Finish())
	if err := t.integrator.Err(); err != nil {
		t.query.fail(fmt.Errorf("cannot decode a block of %s: %w", keys.First(t.series.Key()), err))
	}
	t.check()
	t.integrator.Reset()
}

func (t *totals) check() {
	if t.total.Len() > digest.MaxRows || t.integrator.Overflowed() {
		t.query.fail(errTotalTooLarge)
	}
	if err := t.lanes.Err(); err != nil {
		t.query.fail(err)
	}
}
