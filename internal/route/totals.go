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

	total  digest.Total
	summed []digest.ChannelLoads
	ended  bool
}

func newTotals(q *Query) *totals {
	return &totals{query: q, integrator: digest.NewIntegrator(q.digest), lanes: digest.NewLanes(q.digest)}
}

func (t *totals) next(out *Digested) progress {
	for !t.ended {
		switch t.query.nextPart(&t.part) {
		case waiting:
			return waiting
		case finished:
			t.endSeries()
			t.summed, t.ended = t.total.Take(), true
		case ready:
			t.add(&t.part)
		}
		if t.query.err != nil {
			return waiting
		}
	}
	if len(t.summed) == 0 {
		return finished
	}
	*out = Digested{Series: keys.Series{Channel: t.summed[0].Channel}, Loads: t.summed[0].Loads}
	t.summed = t.summed[1:]
	return ready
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
	switch {
	case p.form == keptForm:
		t.integrator.AddPart(&p.stretch)
	case t.query.copies == everyFeeder:
		t.lanes.Add(p.Feeder, p.points.Times, p.points.Values)
	default:
		t.integrator.Add(p.points.Times, p.points.Values)
	}
}

func (t *totals) endSeries() {
	for _, shares := range append(t.lanes.Finish(), t.integrator.Finish()) {
		t.total.AddShares([]byte(t.series.Channel), shares)
		t.checkSize()
	}
	t.integrator.Reset()
}

func (t *totals) checkSize() {
	if t.total.Len() > digest.MaxRows {
		t.query.fail(errTotalTooLarge)
	}
}
