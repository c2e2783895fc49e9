package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/attribute"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// A plan that selects or adds up by attributes is answered by plain ones. Each is of some meters, for a stretch of time in which their attributes stay the same.

// MaxAttributed bounds the meters whose attributes one answer looks up.
const MaxAttributed = 4_000_000

// attributedBytes is the memory that each of those takes.
const attributedBytes = 64

var errManyAttributed = fmt.Errorf("%w: over %d meters are selected, which is the limit with attributes; ask for some feeders at a time", route.ErrInvalid, MaxAttributed)

// checkAttributes reports what is wrong with the Where and By of a plan.
func checkAttributes(p *plan.Plan) error {
	switch {
	case !p.HasAttributes():
		return nil
	case p.HasSteps() || p.Source > plan.Increases:
		return errors.New("attributes cannot go with further steps, or with a listing")
	case len(p.By) > 0 && !addsMeters(p):
		return errors.New("only a total can be by attributes")
	}
	return cmp.Or(attribute.CheckNames(p.By), p.Where.Check())
}

func addsMeters(p *plan.Plan) bool {
	return (p.Source == plan.Loads || p.Source == plan.Increases) && p.Per != plan.PerMeter
}

// attributed makes the answer to such a plan.
type attributed struct {
	*attributeReader
	answer *Answer
	plan   *plan.Plan
	// names are those of By, and then any others of Where.
	names []string
	// feeders are those of the selection, or none for all.
	feeders keys.Spans
	// candidates ascend. If narrowed is set, no other meter is wanted.
	candidates []string
	narrowed   bool
	held       int
	// outages is set for a partial answer, which waits only once for a range that is down.
	outages scan.Outages
	// rows is set for a plan whose rows are each of one meter.
	rows *selected
}

func runAttributed(ctx context.Context, host Host, p *plan.Plan, request read.Request) *Answer {
	a := &Answer{plan: p, run: run{host: host, ctx: ctx}, began: host.Now()}
	a.source = source{run: &a.run, request: request, reads: 1, stopped: ctx.Err}
	a.attributed = &attributed{answer: a, plan: p, names: p.Where.Names(p.By), feeders: keys.Spans(request.Spans).Disjoint()}
	if err := a.attributed.begin(); err != nil {
		a.source.stop(err)
	}
	return a
}

func (x *attributed) begin() (err error) {
	if x.attributeReader, err = x.answer.run.readAttributes(x.names, x.plan.Select.Partial); err != nil {
		return err
	}
	if x.plan.RefusesPatterns {
		if err = x.refusePatterns(x.plan.Where); err != nil {
			return err
		}
	}
	if of := &x.plan.Select; len(of.Meters) > 0 {
		x.candidates, x.narrowed = slices.Compact(slices.Sorted(slices.Values(of.Meters))), true
	} else if x.candidates, x.narrowed, err = x.narrow(x.plan.Where); err != nil {
		return err
	}
	if err = x.noteLost(); err != nil || x.narrowed && len(x.candidates) == 0 || x.plan.Select.From >= x.plan.Select.To {
		return err
	}
	if x.plan.Select.Partial {
		x.outages = scan.Outages{}
	}
	if whole := &x.answer.source; x.plan.Source == plan.Loads {
		if err = x.answer.run.setPresent(&whole.request); err != nil {
			whole.lackAll(err)
			return nil
		}
	}
	if addsMeters(x.plan) {
		x.answer.source.ready, err = x.addUp((*labelling).planTotal)
		return err
	}
	x.rows, err = x.selectMeters()
	return err
}

// noteLost follows a read of attributes.
func (x *attributed) noteLost() error {
	err := x.pass(x.Lost...)
	if err == nil {
		x.noteGaps(x.gaps)
	}
	return err
}

func (x *attributed) noteGaps(gaps []scan.Gap) {
	for _, gap := range gaps {
		x.answer.source.gaps = scan.AddGap(x.answer.source.gaps, gap, true)
	}
}

// start begins a plain answer that goes into this one.
func (x *attributed) start(p *plan.Plan) *Answer {
	return x.startAs(&Answer{plan: p}, x.answer.run.host)
}

// holdingAll spares a long sweep a second read from pins, since all of it is kept anyway.
type holdingAll struct{ Host }

func (holdingAll) HeldBytes() int { return math.MaxInt }

// startSweep is start for a total whose loads are to be added to others. label, if set, comes before each of its reads.
func (x *attributed) startSweep(p *plan.Plan, label func(*run, *read.Request) error) *Answer {
	return x.startAs(&Answer{plan: p, summand: true, label: label}, holdingAll{x.answer.run.host})
}

func (x *attributed) startAs(plain *Answer, host Host) *Answer {
	request, err := compile(plain.plan)
	if err != nil {
		return Failed(err)
	}
	request.Namesakes = !x.namesMeters()
	plain.run, plain.began = run{host: host, ctx: x.answer.run.ctx, outages: x.outages, whole: &x.answer.source.request}, host.Now()
	plain.run.pins, plain.run.lent = x.answer.run.pins, x.answer.run.pins != nil
	plain.begin(request, &x.facts)
	return plain
}

// end takes a plain answer that has been read or given up.
func (x *attributed) end(plain *Answer) error {
	plain.Close()
	x.answer.run.shared.Add(plain.Explain())
	x.answer.source.ahead = x.answer.source.ahead || plain.Ahead()
	x.noteGaps(plain.source.gaps)
	return plain.source.err
}

func (x *attributed) hold(bytes int) error {
	x.held += bytes
	return x.answer.source.charge(x.held)
}

// plain returns the plan without its attributes, for some times.
func (x *attributed) plain(times stretch) *plan.Plan {
	p := *x.plan
	p.Where, p.By, p.Select.From, p.Select.To = nil, nil, times.from, times.to
	return &p
}

// plainOf is plain for some meters, in place of any that the plan has.
func (x *attributed) plainOf(meters []string, times stretch) *plan.Plan {
	p := x.plain(times)
	p.Select.Meters, p.Select.All, p.Select.Near = meters, false, nil
	p.Select.Apart = p.Select.Apart || !x.namesMeters()
	return p
}

func (x *attributed) window() stretch { return stretch{x.plan.Select.From, x.plan.Select.To} }

func (x *attributed) namesMeters() bool { return len(x.plan.Select.Meters) > 0 }

// keepsApart reports whether the plain answer takes an id on several feeders for several series.
func (x *attributed) keepsApart() bool {
	switch {
	case x.facts.IDs == declared.IDsPerFeeder:
		return true
	case addsMeters(x.plan):
		return x.plan.Per == plan.PerFeeder
	}
	return !x.namesMeters() || x.plan.Select.Apart && x.plan.Source <= plan.Summaries
}
