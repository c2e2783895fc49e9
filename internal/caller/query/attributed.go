package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/attribute"
	"meterline/internal/points/digest"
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
	if of := &x.plan.Select; len(of.Meters) > 0 {
		x.candidates, x.narrowed = slices.Compact(slices.Sorted(slices.Values(of.Meters))), true
	} else if x.candidates, x.narrowed, err = x.narrow(x.plan.Where); err != nil {
		return err
	}
	if err = x.noteLost(); err != nil || x.narrowed && len(x.candidates) == 0 || x.plan.Select.From >= x.plan.Select.To {
		return err
	}
	if addsMeters(x.plan) {
		return x.addUp()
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

// ofMeters narrows a plan to some meters, in place of any that it has.
func ofMeters(p *plan.Plan, meters []string) *plan.Plan {
	p.Select.Meters, p.Select.All, p.Select.Near = meters, false, nil
	return p
}

// stay is some times at which a meter is wanted, with the values of By that it has then.
type stay struct {
	stretch
	values []string
}

func sameStay(a, b stay) bool { return a.stretch == b.stretch && slices.Equal(a.values, b.values) }

// staysOn returns those of a meter's readings on a feeder, within some times.
func (x *attributed) staysOn(m attribute.Meter, feeder string, within stretch) (stays []stay) {
	for _, p := range m.On(feeder, x.facts.IDs, x.names) {
		s := stay{stretch{max(p.From, within.from), min(p.To, within.to)}, p.Values[:len(x.plan.By)]}
		switch n := len(stays) - 1; {
		case s.empty() || !x.plan.Where.Holds(x.names, p.Values):
		case n >= 0 && stays[n].to == s.from && slices.Equal(stays[n].values, s.values):
			stays[n].to = s.to
		default:
			stays = append(stays, s)
		}
	}
	return stays
}

// located is a meter, with the selected feeders that it has been on.
type located struct {
	meter   string
	feeders []string
	// stays has those on each feeder, or one list if they are the same on all.
	stays [][]stay
}

// findStays looks up the attributes of some meters.
func (x *attributed) findStays(meters []located, within stretch) error {
	ids, found := make([]string, len(meters)), make(map[string]attribute.Meter, len(meters))
	for i := range meters {
		ids[i] = meters[i].meter
	}
	if err := x.Each(ids, func(m attribute.Meter) bool {
		found[m[0].Meter] = m
		return true
	}); err != nil {
		return err
	}
	for i := range meters {
		l, m := &meters[i], found[meters[i].meter]
		for _, feeder := range l.feeders {
			l.stays = append(l.stays, x.staysOn(m, feeder, within))
		}
		if len(l.stays) > 1 && !slices.ContainsFunc(l.stays, func(stays []stay) bool { return !slices.EqualFunc(stays, l.stays[0], sameStay) }) {
			l.stays = l.stays[:1]
		}
	}
	return x.noteLost()
}

// locate is findStays for meters whose feeders are not known. It leaves out those that the directory has on none of the selected.
func (x *attributed) locate(meters []string, within stretch) (all []located, err error) {
	directory := lookUp{run: &x.answer.run}
	feeders, err := directory.feedersOfMeters(meters)
	if err != nil {
		return nil, err
	}
	for _, span := range directory.lost {
		x.Lost = scan.AddGap(x.Lost, scan.Gap{Span: span, Lost: true, Reason: "an accepted loss may have taken entries of the directory"}, true)
	}
	for _, meter := range meters {
		if on := slices.DeleteFunc(feeders[meter], func(feeder string) bool {
			return len(x.feeders) > 0 && len(x.feeders.Near(keys.Feeders(feeder, feeder))) == 0
		}); len(on) > 0 {
			slices.SortFunc(on, keys.CompareIDs)
			all = append(all, located{meter: meter, feeders: on})
		}
	}
	return all, x.findStays(all, within)
}

// selected gives, by meter, the rows of the meters and times for which a plan's Where holds.
type selected struct {
	*attributed
	// meters have yet to be looked up, and plans to be run.
	meters  []string
	plans   []*plan.Plan
	current *Answer
	piece   piece
}

func (x *attributed) selectMeters() (*selected, error) {
	s := &selected{attributed: x, meters: x.candidates}
	if !x.narrowed {
		of := x.plan.Select
		of.From, of.To = keys.MinTime, keys.MaxTime
		listing := Run(x.answer.run.ctx, x.answer.run.host, &plan.Plan{Select: of, Source: plan.MeterNames})
		var err error
		for s.meters = nil; err == nil && listing.Next(); {
			if s.meters, err = append(s.meters, listing.Digested().Meter), x.hold(attributedBytes); len(s.meters) > MaxAttributed {
				err = errManyAttributed
			}
		}
		if err = cmp.Or(x.end(listing), err); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(s.meters, keys.CompareIDs)
	s.meters = slices.Compact(s.meters)
	return s, nil
}

// next makes the next run the source's current one.
func (s *selected) next() bool {
	src, r := &s.answer.source, &s.answer.run
	for src.err == nil {
		switch {
		case s.current != nil && s.current.Next():
			s.piece, src.current = piece{*s.current.Columns(), *s.current.Digested()}, &s.piece
			return true
		case s.current != nil:
			src.stop(s.close())
		case len(s.plans) > 0:
			s.current, s.plans = Run(r.ctx, r.host, s.plans[0]), s.plans[1:]
		case len(s.meters) > 0:
			src.stop(s.planSome())
		default:
			return false
		}
	}
	return false
}

// conclude is Answer.End for the plain answer that is being read, if any.
func (x *attributed) conclude() {
	if x != nil && x.rows != nil && x.rows.current != nil {
		x.rows.current.End()
		x.answer.source.stop(x.rows.close())
	}
}

func (s *selected) close() (err error) {
	if s != nil && s.current != nil {
		err, s.current = s.end(s.current), nil
	}
	return err
}

// planSome has neighbours share a plan if they are wanted for the same times.
func (s *selected) planSome() error {
	window := stretch{s.plan.Select.From, s.plan.Select.To}
	within := window
	if s.plan.Source == plan.Latest { // it goes by the attributes at its end
		if within.to == keys.MaxTime {
			within.to = s.answer.run.host.TimeOfDay() + 1
		}
		within.from = within.to - 1
	}
	some := s.meters[:min(len(s.meters), MetersPerLook)]
	s.meters = s.meters[len(some):]
	meters, err := s.locate(some, within)
	for _, l := range meters {
		for i, stays := range l.stays {
			for _, stay := range stays {
				if s.plan.Source == plan.Latest {
					stay.stretch = window
				}
				p := ofMeters(s.plain(stay.stretch), []string{l.meter})
				if len(l.stays) > 1 {
					p.Select.Feeders = []plan.FeederSpan{{First: l.feeders[i], Last: l.feeders[i]}}
				}
				s.add(p)
			}
		}
	}
	return err
}

func (s *selected) add(p *plan.Plan) {
	if n := len(s.plans) - 1; n >= 0 {
		if last := &s.plans[n].Select; last.From == p.Select.From && last.To == p.Select.To && slices.Equal(last.Feeders, p.Select.Feeders) {
			last.Meters = append(last.Meters, p.Select.Meters...)
			return
		}
	}
	s.plans = append(s.plans, p)
}

// listMeters returns the starts of the keys of the meters that may bear on a total, by meter and then by feeder. The total then lacks whatever keys this could not read.
func (x *attributed) listMeters(r *run, total *read.Request, wanted func(meter string) bool) (names []string, err error) {
	reach := total.Reach()
	rows := r.read(read.Request{Spans: total.Spans, Channels: total.Channels, From: reach.From, To: reach.To, Partial: total.Partial, Digest: &digest.Spec{Kind: digest.Meters}})
	defer rows.Close()
	for err == nil && rows.Next() {
		if d := rows.Digested(); wanted(d.Meter) {
			if names, err = append(names, d.Key()), x.hold(attributedBytes); len(names) > MaxAttributed {
				err = errManyAttributed
			}
		}
	}
	gaps, failure := rows.Outcome()
	for _, gap := range gaps {
		total.Doubted = scan.AddGap(total.Doubted, gap, true)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(meterOf(a), meterOf(b)), cmp.Compare(a, b)) })
	return names, cmp.Or(err, failure)
}
