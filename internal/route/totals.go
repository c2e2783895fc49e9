package route

import (
	"fmt"

	"meterline/internal/digest"
	"meterline/internal/keys"
)

var errTotalTooLarge = fmt.Errorf("%w: the total has more than %d rows; use longer buckets, a shorter window or fewer channels", ErrInvalid, digest.MaxRows)

// totals adds the keepers' loads together, and finishes the series that no one frame held whole.
type totals struct {
	query *Query
	part  part
	// series is being read, into one of integrator and lanes.
	series     keys.Series
	integrator *digest.Integrator
	lanes      *digest.Lanes

	// total is of one group, and summed is what is left to give out of the one before.
	total              digest.Total
	group, summedGroup keys.Series
	summed             []digest.ChannelLoads
	ended              bool
}

func newTotals(q *Query) *totals {
	return &totals{query: q, integrator: digest.NewIntegrator(q.digest), lanes: digest.NewLanes(q.digest, q.reduction.byMeter)}
}

func (t *totals) next(out *Digested) progress {
	for !t.ended && len(t.summed) == 0 {
		switch t.query.nextPart(&t.part) {
		case waiting:
			return waiting
		case finished:
			t.endGroup()
			t.ended = true
		case ready:
			t.enter(t.query.digest.Group.Of(t.part.Series))
			t.add(&t.part)
		}
		if t.query.err != nil {
			return waiting
		}
	}
	if len(t.summed) == 0 {
		return finished
	}
	*out = Digested{Series: t.summedGroup, Loads: t.summed[0].Loads}
	out.Channel, t.summed = t.summed[0].Channel, t.summed[1:]
	return ready
}

// enter ends the group if the next part is of another. A meter that was asked for is one group, under the feeder that came last.
func (t *totals) enter(group keys.Series) {
	if group.Meter != t.group.Meter || group.Feeder != t.group.Feeder && !t.query.reduction.byMeter {
		t.endGroup()
	}
	t.group = group
}

func (t *totals) endGroup() {
	t.endSeries()
	t.summed, t.summedGroup = t.total.Take(), t.group
}

func (t *totals) add(p *part) {
	if p.form == loadsForm {
		t.total.AddLoads([]byte(p.Channel), p.Loads)
		t.checkSize()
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
	if p.form == keptForm {
		t.integrator.AddPart(&p.stretch)
	} else {
		t.lanes.Add(p.Feeder, p.points.Times, p.points.Values)
	}
	t.checkSize()
}

func (t *totals) endSeries() {
	for _, shares := range append(t.lanes.Finish(), t.integrator.Finish()) {
		if t.query.err != nil {
			break
		}
		t.total.AddShares(t.query.digest, []byte(t.series.Channel), shares)
		t.checkSize()
	}
	t.integrator.Reset()
}

func (t *totals) checkSize() {
	if t.total.Len() > digest.MaxRows || t.integrator.Overflowed() {
		t.query.fail(errTotalTooLarge)
	}
}
