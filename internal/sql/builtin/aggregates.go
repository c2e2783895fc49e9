package builtin

import (
	"math"
	"slices"
	"strings"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// Accumulator is an aggregate's state for one group.
type Accumulator interface {
	// Add takes one row's arguments. A percentile's are the fraction and the value, and come in order of value.
	Add(args []value.Value)
	Result() value.Value
}

func (l library) aggregate(names string, args types, result value.Type, start func() Accumulator) {
	l.define(names, Func{Args: args, Result: result, Start: start})
}

// operator finds one that has been added.
func (l library) operator(name string, args ...value.Type) Eval {
	return l[name][slices.IndexFunc(l[name], func(f *Func) bool { return slices.Equal(f.Args, args) })].Eval
}

func (l library) addAggregates() {
	for _, args := range []types{nil, {value.Any}} {
		l.aggregate("count", args, value.Int8, func() Accumulator { return new(counter) })
	}
	extreme := func(names string, t value.Type, wanted int) {
		order := t.Order()
		rule := &folding{convert: value.Cast(t, t), step: func(_ *value.Env, v []value.Value) value.Value {
			if order(v[0], v[1]) == wanted {
				return v[0]
			}
			return v[1]
		}}
		l.aggregate(names, types{t}, t, rule.start)
	}
	for _, t := range (types{
		value.Float8, value.TimestampTZ, value.Text, value.Int8, value.Int4, value.Int2, value.Float4, value.Numeric,
		value.OID, value.Date, value.Time, value.Timestamp, value.Interval,
	}) {
		extreme("min", t, -1)
		extreme("max", t, 1)
	}
	extreme("bool_and every", value.Bool, -1)
	extreme("bool_or", value.Bool, 1)
	l.addSums()
	l.addSpreads()
	l.addLists()
	l.addPicks()
}

func (l library) addSums() {
	for _, t := range []struct{ of, sum, mean, count value.Type }{
		{value.Float8, value.Float8, value.Float8, value.Float8},
		{value.Float4, value.Float4, value.Float8, value.Float8},
		{value.Int2, value.Int8, value.Numeric, value.Numeric},
		{value.Int4, value.Int8, value.Numeric, value.Numeric},
		{value.Int8, value.Numeric, value.Numeric, value.Numeric},
		{value.Numeric, value.Numeric, value.Numeric, value.Numeric},
		{value.Interval, value.Interval, value.Interval, value.Float8},
	} {
		sum := &folding{convert: value.Cast(t.of, t.sum), step: l.operator("+", t.sum, t.sum)}
		l.aggregate("sum", types{t.of}, t.sum, sum.start)
		if t.mean == value.Float8 {
			l.aggregate("avg", types{t.of}, t.mean, func() Accumulator { return &Spread{mean: true} })
			continue
		}
		over, asDivisor := l.operator("/", t.mean, t.count), value.Cast(value.Int8, t.count)
		mean := &folding{convert: value.Cast(t.of, t.mean), step: l.operator("+", t.mean, t.mean), finish: func(sum, count value.Value) value.Value {
			return over(nil, []value.Value{sum, asDivisor(count, nil)})
		}}
		l.aggregate("avg", types{t.of}, t.mean, mean.start)
	}
}

type counter int64

func (c *counter) Add([]value.Value)   { *c++ }
func (c *counter) Result() value.Value { return value.OfInt(*c) }

// folding is an aggregate that combines each value with the result so far.
type folding struct {
	convert value.Conversion
	step    Eval
	finish  func(result, count value.Value) value.Value
}

type fold struct {
	*folding
	pair  [2]value.Value
	count int64
}

func (f *folding) start() Accumulator { return &fold{folding: f} }

func (f *fold) Add(args []value.Value) {
	f.pair[min(f.count, 1)] = f.convert(args[0], nil)
	if f.count++; f.count > 1 {
		f.pair[0] = f.step(nil, f.pair[:])
	}
}

func (f *fold) Result() value.Value {
	if f.count == 0 {
		return value.Null
	} else if f.finish == nil {
		return f.pair[0]
	}
	return f.finish(f.pair[0], value.OfInt(f.count))
}

func (l library) addSpreads() {
	for names, kind := range map[string]Spread{
		"var_pop": {}, "variance var_samp": {lost: 1}, "stddev_pop": {root: true}, "stddev stddev_samp": {lost: 1, root: true},
	} {
		l.aggregate(names, types{value.Float8}, value.Float8, func() Accumulator { return new(kind) })
		for _, t := range (types{value.Int2, value.Int4, value.Int8, value.Numeric}) {
			l.aggregate(names, types{t}, value.Numeric, func() Accumulator { panic(sqlerr.Unsupported("a variance or stddev of type %s", t)) })
		}
	}
}

// Spread is a variance by Youngs and Cramer's method, as in PostgreSQL. A sample's has lost a degree of freedom.
// A mean adds up the squares too, as PostgreSQL's does, and so fails where they overflow.
type Spread struct {
	count, sum, squares, lost float64
	root, mean                bool
}

// Add implements Accumulator.
func (s *Spread) Add(args []value.Value) { s.AddFloat(args[0].Float()) }

// AddFloat takes one row's value.
func (s *Spread) AddFloat(x float64) {
	count, sum := s.count+1, s.sum+x
	apart := float64(x*count) - sum
	squares := s.squares + apart*apart/(count*(count-1))
	if s.count == 0 {
		squares = apart * apart
	}
	if !(squares <= math.MaxFloat64) {
		mayBeInfinite := infinite(s.sum) || infinite(x)
		value.Float8.Real(sum, mayBeInfinite, true)
		value.Float8.Real(squares, mayBeInfinite, true)
	}
	s.count, s.sum, s.squares = count, sum, squares
}

// Result implements Accumulator.
func (s *Spread) Result() value.Value {
	switch {
	case s.count <= s.lost:
		return value.Null
	case s.mean:
		return value.OfFloat(s.sum / s.count)
	case s.root:
		return value.OfFloat(math.Sqrt(s.squares / (s.count - s.lost)))
	}
	return value.OfFloat(s.squares / (s.count - s.lost))
}

// list keeps the arguments of all rows, end to end. Of the first few, which are the same in each, it keeps one row's.
type list struct {
	constant int
	values   []value.Value
	finish   func([]value.Value) value.Value
}

func (l *list) Add(args []value.Value) {
	l.values = append(l.values, args[min(len(l.values), l.constant):]...)
}

func (l *list) Result() value.Value {
	if len(l.values) == 0 {
		return value.Null
	}
	return l.finish(l.values)
}

func (l library) addLists() {
	add := func(name string, args types, result value.Type, empty list) {
		l.define(name, Func{Args: args, Result: result, Keeps: true, TakesNull: !IsPercentile(name), Start: func() Accumulator { return new(empty) }})
	}
	add("array_agg", types{value.Any}, value.AnyArray, list{finish: value.OfArray})
	add("string_agg", types{value.Text, value.Text}, value.Text, list{finish: func(v []value.Value) value.Value {
		var parts []string
		for pair := range slices.Chunk(v, 2) {
			if !pair[0].Null {
				parts = append(parts, pair[1].Text, pair[0].Text)
			}
		}
		if len(parts) == 0 {
			return value.Null
		}
		return value.OfText(strings.Join(parts[1:], ""))
	}})
	percentile := func(name string, t value.Type, pick func(fraction float64, sorted []value.Value) value.Value) {
		add(name, types{value.Float8, t}, t, list{constant: 1, finish: func(v []value.Value) value.Value { return pick(Fraction(v[0]), v[1:]) }})
		add(name, types{value.Float8.Array(), t}, t.Array(), list{constant: 1, finish: func(v []value.Value) value.Value {
			picks := slices.Clone(v[0].Elements())
			for i, fraction := range picks {
				if !fraction.Null {
					picks[i] = pick(Fraction(fraction), v[1:])
				}
			}
			return value.OfArray(picks)
		}})
	}
	for _, s := range value.Scalars {
		percentile("percentile_disc", s.Type, func(fraction float64, sorted []value.Value) value.Value {
			return sorted[max(int(math.Ceil(fraction*float64(len(sorted)))), 1)-1]
		})
	}
	continuous := func(t value.Type, between func(low, high value.Value, part float64) value.Value) {
		percentile("percentile_cont", t, func(fraction float64, sorted []value.Value) value.Value {
			row, part := math.Modf(fraction * float64(len(sorted)-1))
			if part == 0 {
				return sorted[int(row)]
			}
			return between(sorted[int(row)], sorted[int(row)+1], part)
		})
	}
	continuous(value.Float8, func(low, high value.Value, part float64) value.Value {
		return value.OfFloat(low.Float() + float64(part*(high.Float()-low.Float())))
	})
	continuous(value.Interval, func(low, high value.Value, part float64) value.Value {
		return value.OfSpan(high.Span().Plus(low.Span().Negated()).Scale(func(x float64) float64 { return x * part }).Plus(low.Span()))
	})
}

// IsPercentile reports whether an aggregate is written with WITHIN GROUP.
func IsPercentile(name string) bool { return strings.HasPrefix(name, "percentile_") }

// Fraction checks a percentile's.
func Fraction(v value.Value) float64 {
	if x := v.Float(); x < 0 || x > 1 || math.IsNaN(x) {
		panic(sqlerr.New(sqlerr.OutOfRange, "percentile value %g is not between 0 and 1", x))
	}
	return v.Float()
}
