package pushdown

import (
	"math"
	"reflect"
	"slices"

	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// A plan groups by names and by one bucket of time. Where a query's keys are just those, the plan does all of the step.
// Otherwise, as for extract(hour FROM time) or a condition such as meter LIKE '1%', it makes groups fine enough that all such
// expressions have one value in each. The gateway then filters and groups those, in place of the readings.

// split is a grouping, divided between the plan and the gateway.
type split struct {
	*pusher
	measures []plan.Measure
	counts   map[int]bool
	bands    plan.Bands
	// merge is the gateway's grouping, or nil if it needs none.
	merge *algebra.Group
	// single says that each of the query's groups is one of the plan's.
	single bool
}

// group returns the steps that finish a grouping, if the plan has taken any of it.
func (p *pusher) group(step algebra.Group) (finish []algebra.Step, pushed bool) {
	if len(p.By) > 0 {
		return nil, false
	}
	var told detail
	for _, key := range step.Keys {
		if g, exact := p.grainOf(key); exact && told.grain.and(g) == g {
			told.grain = g
		}
		told.names |= nameOf(key)
	}
	aggregates := algebra.Map(step.Aggregates, takeApart)
	var besides []*expr
	for _, a := range aggregates {
		besides = append(besides, a.besideFigures()...)
	}
	used := slices.Concat(step.Keys, p.unchecked, besides)
	needed := p.detailOf(used...)
	if slices.ContainsFunc(used, hasFigure) {
		return nil, false
	}
	s := &split{pusher: p, counts: map[int]bool{}, single: needed == told}
	if needed.grain != told.grain {
		s.bands = p.bandsOf(used, needed.grain)
	}
	tooFine := needed.grain != told.grain && needed.grain.width > 0 && needed.grain.width < value.Minute
	if eachAlone := needed.grain == finest && needed.names|plan.Feeder == plan.Series; s.bands == nil && (tooFine || eachAlone) {
		return nil, false
	} else if s.bands != nil && p.Source == plan.Increases {
		needed.grain = finest // the bands go by the rows' own times
	}
	if !s.single || len(besides) > 0 || len(step.Keys) == 0 {
		s.merge = &algebra.Group{Keys: step.Keys}
	}
	again := s.bands == nil && countGroups(aggregates, told, needed) && p.detailOf(slices.Concat(step.Keys, p.unchecked)...) == told
	if !s.single && !again && needed.names&plan.Meter != 0 {
		needed.names |= plan.Feeder // such groups end where they lie, and need no merging
	}
	results := algebra.Map(aggregates, func(a aggregate) *expr { return s.result(a, again) })
	if slices.Contains(results, nil) || !s.push(needed) {
		return nil, false
	}
	if s.merge == nil {
		p.columns = slices.Concat(step.Keys, results)
		return nil, true
	}
	p.columns = algebra.Scan{}.Columns()[:algebra.FirstFigure]
	for i, m := range s.measures {
		p.columns = append(p.columns, algebra.Figure(i, opNames[m.Op]))
	}
	for i, key := range step.Keys {
		results = slices.Insert(results, i, key.At(i))
	}
	if finish = []algebra.Step{*s.merge, algebra.Project(results)}; again {
		finish = p.take(finish)
	}
	return finish, true
}

func (s *split) push(by detail) bool {
	onlyNames := len(s.measures) == 0 && !by.grain.cut && s.plain() && s.Select.From == nanoseconds(value.Dawn) && s.Select.To == nanoseconds(value.Doom)
	if len(s.measures) == 0 {
		s.measures = []plan.Measure{{Op: plan.Count}}
	}
	pushed := s.attempt(func(changed *plan.Plan) {
		changed.Groups = append(changed.Groups, plan.Group{By: by.names, Bucket: by.grain.bucket(), Bands: s.bands, Measures: s.measures})
		if onlyNames {
			changed.Source = plan.Latest // which has the same series
		}
	})
	if pushed {
		s.whole = s.counts
	}
	return pushed
}

func hasFigure(e *expr) bool { return e.Has(isFigure) }

// aggregate is one with its FILTER in two parts.
type aggregate struct {
	*expr
	args, onFigures, onOthers []*expr
	// ofOnes is set on a count that was written as a sum, and so is NULL if there are no rows at all.
	ofOnes bool
}

// asFilter returns sum(CASE WHEN c THEN x END) and its like as they are written with FILTER.
func asFilter(e *expr) (_ *expr, ofOnes bool) {
	if len(e.Args) != 2 || e.Func.TakesNull || e.Args[1].Kind != algebra.Case || len(e.Args[1].Args) != 3 {
		return e, false
	}
	filter, when, then, otherwise := e.Args[0].Conjuncts(), e.Args[1].Args[0], e.Args[1].Args[1], e.Args[1].Args[2]
	is := func(e *expr, n int64) bool { return e.Known() && e.Type == value.Int4 && e.Value.Int == n }
	switch {
	case otherwise.Kind == algebra.Constant && otherwise.Value.Null:
		return e.With(allOf(append(filter, when)), then), false
	case e.Func.Name == "sum" && !e.Over.Distinct && len(filter) == 0 && is(then, 1) && is(otherwise, 0):
		return newAggregate("count", []*expr{when}), true
	}
	return e, false
}

func takeApart(e *expr) aggregate {
	e, ofOnes := asFilter(e)
	a := aggregate{expr: e, args: e.Args[1:], ofOnes: ofOnes}
	for _, condition := range e.Args[0].Conjuncts() {
		if hasFigure(condition) {
			a.onFigures = append(a.onFigures, condition)
		} else {
			a.onOthers = append(a.onOthers, condition)
		}
	}
	if len(a.args) == 1 && e.Func.Name == "count" && !e.Over.Distinct && (a.args[0].Known() || isTime(a.args[0]) || nameOf(a.args[0]) != 0) {
		a.args = nil // never NULL
	}
	return a
}

// ofSet reports whether it depends only on which names and buckets occur, and not on how often.
func (a aggregate) ofSet() bool {
	return (a.Over.Distinct || slices.Contains([]string{"min", "max", "bool_and", "bool_or"}, a.Func.Name)) && !slices.ContainsFunc(a.args, hasFigure) && a.timeOp() == 0
}

// timeOp returns the measure for min(time) or max(time).
func (a aggregate) timeOp() plan.Op {
	if len(a.args) != 1 || !isTime(a.args[0]) {
		return 0
	}
	return map[string]plan.Op{"min": plan.Earliest, "max": plan.Newest}[a.Func.Name]
}

// timeOf turns such a measure into a time.
func timeOf(micros *expr) *expr {
	return algebra.Apply(&builtin.Func{Name: "time_of", Result: value.TimestampTZ, Eval: func(_ *value.Env, v []value.Value) value.Value {
		if math.Abs(v[0].Float()) >= 1<<53 {
			panic(sqlerr.Unsupported("min or max of a time outside the years 1685 to 2254"))
		}
		return value.OfInt(int64(v[0].Float()))
	}}, micros)
}

func (a aggregate) besideFigures() []*expr {
	if a.ofSet() {
		return slices.Concat(a.onOthers, a.args)
	}
	return a.onOthers
}

// countGroups reports whether the plan's groups are finer by just the name in some count(DISTINCT name), which then counts them.
func countGroups(aggregates []aggregate, told, needed detail) bool {
	extra := needed.names &^ told.names
	return extra != 0 && needed.grain == told.grain && !slices.ContainsFunc(aggregates, func(a aggregate) bool {
		return len(a.onOthers) > 0 || a.ofSet() && (a.Func.Name != "count" || nameOf(a.args[0]) != extra)
	})
}

// result returns an aggregate's value, or nil if a plan cannot help with it.
func (s *split) result(a aggregate, countGroups bool) *expr {
	var m plan.Measure
	if len(a.onFigures) > 0 {
		test, ok := s.test(allOf(a.onFigures))
		if m.Of, m.Where = test.Of, test.In; !ok {
			return nil
		}
	}
	if a.ofSet() {
		conditions := a.onOthers
		if m.Op = plan.Count; len(a.onFigures) > 0 {
			conditions = append(conditions, call(">", s.measure(m, true), algebra.NewConstant(value.Float8, value.OfFloat(0))))
		}
		if countGroups {
			return s.gather(newAggregate("count", conditions))
		}
		return s.gather(a.With(append([]*expr{allOf(conditions)}, a.args...)...))
	}
	if m.Op = a.timeOp(); m.Op != 0 {
		return timeOf(s.merged(a, a.Func.Name, s.measure(m, false)))
	}
	if sign, picks := builtin.PickSign(a.Func.Name); picks {
		return s.picked(a, m, sign)
	}
	whole := false
	if len(a.args) > 0 {
		arg := a.args[len(a.args)-1]
		of, ok := s.figure(arg)
		if !ok || a.Over.Distinct || len(a.args) != len(a.Func.Args) || m.Of != nil && !slices.Equal(m.Of, of) {
			return nil
		}
		m.Of, whole = of, s.wholeFigure(arg) != nil
	}
	result := s.measured(a, m, whole)
	if a.ofOnes {
		all := s.result(takeApart(newAggregate("count", nil)), false)
		return algebra.New(algebra.Case, a.Type, call(">", all, algebra.NewConstant(value.Int8, value.OfInt(0))), result, algebra.NewConstant(a.Type, value.Null))
	}
	return result
}

func (s *split) measured(a aggregate, m plan.Measure, whole bool) *expr {
	part := func(op plan.Op, merge string) *expr {
		m.Op = op
		e := s.merged(a, merge, s.measure(m, op == plan.Count || whole && op != plan.Mean && op != plan.PercentileCont))
		if s.merge != nil && op == plan.Count && (len(a.onOthers) > 0 || len(s.merge.Keys) == 0) {
			e = algebra.New(algebra.Coalesce, value.Float8, e, algebra.NewConstant(value.Float8, value.OfFloat(0)))
		}
		if a.Type.Element() != value.Float8 {
			e = e.Cast(value.Int8, 0).Cast(a.Type.Element(), 0)
		}
		return e
	}
	switch op := plan.Op(max(slices.Index(opNames[:], a.Func.Name), 0)); {
	case op == plan.Count || op == plan.Sum:
		return part(op, "sum")
	case op == plan.Min || op == plan.Max:
		return part(op, a.Func.Name)
	case op == plan.Mean && s.single && a.Type == value.Float8:
		return unsignedZero(part(op, "max"))
	case op == plan.Mean:
		return call("/", unsignedZero(part(plan.Sum, "sum")), part(plan.Count, "sum"))
	case a.Type == value.Float8 && s.single && isSpread(a.Func.Name):
		return spread(a.Func.Name, part(plan.Squares, "max"), part(plan.Count, "sum"))
	case builtin.IsPercentile(a.Func.Name) && s.single && !a.Over.Keys[0].Descending && a.args[0].Known():
		return percentiles(a, func(fraction value.Value) *expr {
			m.Fraction = builtin.Fraction(fraction)
			return part(op, "max")
		})
	}
	return nil
}

// unsignedZero turns -0 into 0, as the sum of PostgreSQL's avg begins there.
func unsignedZero(e *expr) *expr {
	if e.Type != value.Float8 {
		return e
	}
	return call("+", e, algebra.NewConstant(value.Float8, value.OfFloat(0)))
}

func percentiles(a aggregate, at func(fraction value.Value) *expr) *expr {
	fractions := a.args[0].Value.Elements()
	if !a.Type.IsArray() {
		return at(a.args[0].Value)
	} else if len(fractions) == 0 || len(fractions) > plan.MaxMeasures || slices.ContainsFunc(fractions, func(v value.Value) bool { return v.Null }) {
		return nil
	}
	each := algebra.Map(fractions, at)
	return algebra.New(algebra.Case, a.Type, call(builtin.IsNull, each[0]), algebra.NewConstant(a.Type, value.Null), algebra.New(algebra.Array, a.Type, each...))
}

func (s *split) measure(m plan.Measure, whole bool) *expr {
	if m.Of == nil && len(s.Groups) > 0 {
		m.Of = plan.Number(1) // count(*), where the first figure may be NULL
	} else if slices.Equal(m.Of, plan.Figure(0)) {
		m.Of = nil
	}
	i := slices.IndexFunc(s.measures[:min(len(s.measures), plan.MaxMeasures)], func(other plan.Measure) bool { return reflect.DeepEqual(m, other) })
	if i < 0 {
		i, s.measures = len(s.measures), append(s.measures, m)
	}
	s.counts[i] = whole
	return algebra.Figure(i, opNames[m.Op])
}

// merged returns a measure over all of a query's group.
func (s *split) merged(a aggregate, by string, measure *expr) *expr {
	if s.merge == nil {
		return measure
	}
	return s.gather(newAggregate(by, a.onOthers, measure))
}

// gather adds an aggregate to the gateway's grouping.
func (s *split) gather(e *expr) *expr {
	s.merge.Aggregates = append(s.merge.Aggregates, e)
	return e.At(len(s.merge.Keys) + len(s.merge.Aggregates) - 1)
}

func newAggregate(name string, conditions []*expr, args ...*expr) *expr {
	e := *call(name, args...)
	e.Kind, e.Over, e.Name = algebra.Aggregate, &algebra.Over{}, name
	return e.With(append([]*expr{allOf(conditions)}, args...)...)
}
