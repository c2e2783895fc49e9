package execute

import (
	"errors"
	"slices"

	"meterline/internal/base/admission"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// An answer of more than fewRows may have readAheadBytes of frames on their way. A total holds up to totalBytes.
const fewRows, readAheadBytes, totalBytes = 32 << 10, 8 << 20, 64 << 20

// remote gives a plan's rows in the stretches that are asked for, if it can.
func (r *Run) remote(p *plan.Plan, d demand) stream {
	if p.Top.Ties {
		return stream{batches: r.topOrAll(p, d.used)}
	}
	feeder, meter, oneFeeder := d.apart.has(algebra.FeederColumn), d.apart.has(algebra.MeterColumn), !p.Select.HasManyFeeders()
	switch {
	case meter && len(p.Select.Meters) > 0 && !p.HasSteps():
		return stream{r.stretched(p, d.used, plan.Meter), cutBy(algebra.MeterColumn)}
	case meter && len(p.Select.Meters) > 0 && p.Source == plan.Readings && len(p.Groups) == 0 && p.Top.K == 0:
		return stream{r.filteredByMeter(p, d.used), cutBy(algebra.MeterColumn)}
	case meter && oneFeeder && p.KeepsTogether(plan.Feeder|plan.Meter):
		return stream{r.stretched(p, d.used, plan.Meter), cutBy(algebra.MeterColumn)}
	case meter && feeder && p.KeepsTogether(plan.Feeder|plan.Meter):
		return stream{r.stretched(p, d.used, plan.Feeder|plan.Meter), cutBy(algebra.FeederColumn, algebra.MeterColumn)}
	// It takes a look through all of the directory, which a few feeders' groups are not worth.
	case meter && p.Source <= plan.Latest && (p.Select.All || p.Source == plan.Readings && len(p.Groups) == 0) && p.KeepsTogether(plan.Feeder|plan.Meter):
		return stream{r.meterByMeter(p, d.used), cutBy(algebra.MeterColumn)}
	case feeder && p.KeepsTogether(plan.Feeder):
		return stream{r.stretched(p, d.used, plan.Feeder), cutBy(algebra.FeederColumn)}
	}
	return stream{batches: r.stretched(p.InAnyOrder(), d.used, 0)}
}

func cutBy(listed ...int) func(columns) bool {
	return func(c columns) bool { return c.covers(only(listed...)) }
}

// stretched begins a stretch whenever some names change.
func (r *Run) stretched(p *plan.Plan, used columns, by plan.Keys) batches {
	return func(yield func(*batch) bool) {
		out := r.receiver(p, used)
		r.run(p, func(_ Answer, rows *plan.Rows) bool { return out.give(rows, by, yield) })
	}
}

// fewFiltered rows are held as one stretch.
const fewFiltered = 32 << 10

// filteredByMeter is for some meters' readings with a filter, which keepers give in no useful order. If they pass only a few, those are one stretch.
// Otherwise it reads all the readings again, by meter, and filters them here.
func (r *Run) filteredByMeter(p *plan.Plan, used columns) batches {
	return func(yield func(*batch) bool) {
		few, out := r.store(), r.receiver(p, used)
		defer few.empty()
		if r.run(p, func(_ Answer, rows *plan.Rows) bool {
			return out.give(rows, 0, func(b *batch) bool { few.add(b); return few.Len <= fewFiltered })
		}) {
			for part := range few.Parts() {
				if part.Stretch = out.out.Stretch; !yield(part) {
					return
				}
			}
			return
		}
		few.empty()
		all, passed := *p, plan.Rows{Figures: [][]float64{nil}}
		all.Filter, out = plan.Values{}, r.receiver(p, used)
		r.run(&all, func(_ Answer, rows *plan.Rows) bool {
			passed.Series, passed.Times, passed.Figures[0] = rows.Series, passed.Times[:0], passed.Figures[0][:0]
			for i, figure := range rows.Figures[0] {
				if p.Filter.Has(figure) {
					passed.Times, passed.Figures[0] = append(passed.Times, rows.Times[i]), append(passed.Figures[0], figure)
				}
			}
			return out.give(&passed, plan.Meter, yield)
		})
	}
}

// metersPerRead bounds the ids of a selection that is made here.
const metersPerRead = 4096

// meterByMeter gives each meter a stretch, although a feeder's rows come together. It passes over the meters
// that are on several feeders, and then reads those by themselves. If the directory cannot name them, all rows are one stretch.
func (r *Run) meterByMeter(p *plan.Plan, used columns) batches {
	return func(yield func(*batch) bool) {
		memory, out, sweep := account{run: r}, r.receiver(p, used), *p
		defer memory.close()
		var aside []string
		sweep.NamesShared = true
		wanted := r.run(&sweep, func(answer Answer, rows *plan.Rows) bool {
			switch shared := answer.Shared(); {
			case shared.All:
				return out.give(rows, 0, yield)
			case len(shared.Keys) == 0 || !shared.Has((plan.Feeder | plan.Meter).Of(rows.Series).Key()):
				return out.give(rows, plan.Meter, yield)
			case len(aside) == 0 || aside[len(aside)-1] != rows.Meter:
				memory.add(sliceBytes + len(rows.Meter))
				aside = append(aside, rows.Meter)
			}
			return true
		})
		slices.Sort(aside)
		const metersPerStretch = 64
		by, count := plan.Meter, metersPerRead
		if p.HasSteps() {
			by, count = 0, metersPerStretch
		}
		for meters := range slices.Chunk(slices.Compact(aside), count) {
			out := r.receiver(p, used)
			wanted = wanted && r.run(p.OfMeters(meters), func(_ Answer, rows *plan.Rows) bool { return out.give(rows, by, yield) })
		}
	}
}

// run passes on a plan's rows, and reports whether all were wanted.
func (r *Run) run(p *plan.Plan, take func(Answer, *plan.Rows) bool) bool {
	if p.Source.Figures() > 1 && !r.totalled {
		r.totalled = true
		r.Env.Budget.Charge(totalBytes)
	}
	answer := r.Engine.Run(r.Context, p)
	defer func() {
		r.read.Add(answer.Explain())
		answer.Close()
	}()
	for answer.Next() {
		rows := answer.Rows()
		if r.received < fewRows && r.received+len(rows.Times) >= fewRows {
			r.Env.Budget.Charge(readAheadBytes)
		}
		r.received += len(rows.Times)
		if r.Env.Budget.Step(8 * len(rows.Times)); len(rows.Times) > 0 && !take(answer, rows) {
			r.endEarly(answer)
			return false
		}
	}
	checkRead(r.Env, answer.Err())
	return true
}

// receiver makes batches of a plan's rows. Their names are constants, and their figures are not copied.
type receiver struct {
	run      *Run
	used     columns
	nullable bool
	last     keys.Series
	vectors  []vector.Vector
	out      batch
}

func (r *Run) receiver(p *plan.Plan, used columns) *receiver {
	return &receiver{run: r, used: used, nullable: len(p.Groups) > 0 || p.Source.Figures() > 1}
}

func (c *receiver) give(rows *plan.Rows, by plan.Keys, yield func(*batch) bool) bool {
	if c.vectors == nil {
		c.vectors = make([]vector.Vector, algebra.FirstFigure+len(rows.Figures)+len(rows.Attributes))
		c.out.Columns = make([]*vector.Vector, len(c.vectors))
		for i := range c.vectors {
			if c.used.has(i) {
				c.out.Columns[i] = &c.vectors[i]
			}
		}
	}
	if names := by.Of(rows.Series); c.out.Stretch == 0 || names != c.last {
		c.out.Stretch, c.last = c.run.newStretch(), names
	}
	for i, name := range [...]string{rows.Feeder, rows.Meter, rows.Channel} {
		if v := c.out.Columns[i]; v != nil {
			v.Set(vector.Texts, value.OfText(name))
		}
	}
	for i, text := range rows.Attributes {
		if v := c.out.Columns[algebra.FirstFigure+len(rows.Figures)+i]; v != nil {
			v.Set(vector.Texts, textOrNull(text))
		}
	}
	for from := 0; from < len(rows.Times); from += c.out.Len {
		c.out.Len = min(len(rows.Times)-from, vector.MaxRows)
		if v := c.out.Columns[algebra.TimeColumn]; v != nil {
			v.Words = vector.Sized(v.Words, c.out.Len)
			toMicros(v.Words, rows.Times[from:])
		}
		for i, v := range c.out.Columns[algebra.FirstFigure:][:len(rows.Figures)] {
			if v != nil {
				c.setFigures(v, rows.Figures[i][from:][:c.out.Len])
			}
		}
		if !yield(&c.out) {
			return false
		}
	}
	return true
}

func toMicros(micros, nanos []int64) {
	for i, t := range nanos[:len(micros)] {
		micros[i] = value.FloorDiv(t, 1000)
	}
}

func (c *receiver) setFigures(v *vector.Vector, figures []float64) {
	if v.Words, v.Nulls = vector.Bits(figures), v.Nulls[:0]; c.nullable && slices.ContainsFunc(figures, plan.IsNull) {
		for _, figure := range figures {
			v.Nulls = append(v.Nulls, plan.IsNull(figure))
		}
	}
}

// topOrAll leaves all rows to the sort that follows, if too many have the same first key. That keeps only what its limit reaches.
func (r *Run) topOrAll(p *plan.Plan, used columns) batches {
	return func(yield func(*batch) bool) {
		given := false
		failure := sqlerr.Try(func() { r.stretched(p, used, 0)(func(b *batch) bool { given = true; return yield(b) }) })
		if failure == nil {
			return
		} else if given || !errors.Is(failure, plan.ErrManyTies) {
			panic(failure)
		}
		all := *p
		all.Top = plan.Top{}
		r.stretched(&all, used, 0)(yield)
	}
}

// limitedSource tells the cluster how many rows are enough, if they go straight to a LIMIT.
func limitedSource(q *algebra.Query) algebra.Source {
	remote, isRemote := q.Source.(algebra.Remote)
	at := slices.IndexFunc(q.Steps, func(step algebra.Step) bool { _, projects := step.(algebra.Project); return !projects })
	if !isRemote || at < 0 {
		return q.Source
	}
	if reach, limited := algebra.Reach(q.Steps[at:]); limited {
		remote.Plan = new(*remote.Plan)
		remote.Plan.Enough = reach
	}
	return remote
}

// endEarly is for a LIMIT or an EXISTS that wants no more rows. Those that it has had must still be vouched for, unless the statement has been given up.
func (r *Run) endEarly(answer Answer) {
	if r.Context.Err() == nil {
		answer.End()
		checkRead(r.Env, answer.Err())
	}
}

// checkRead ends a statement unless a read of the cluster was whole.
func checkRead(env *value.Env, err error) {
	if errors.Is(err, route.ErrInvalid) {
		panic(sqlerr.From(sqlerr.PastLimit, err))
	} else if errors.Is(err, plan.ErrOutOfRange) {
		panic(sqlerr.From(sqlerr.OutOfRange, err))
	} else if errors.Is(err, admission.ErrBusy) {
		panic(sqlerr.From(sqlerr.Busy, err))
	} else if err != nil {
		env.Budget.Check()
		panic(sqlerr.From(sqlerr.Unavailable, err))
	}
}
