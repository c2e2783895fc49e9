package pushdown

import (
	"slices"
	"strings"

	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
)

// picked returns a figure that is picked by time, or a time that is picked by a figure. It is nil for any other pick.
func (s *split) picked(a aggregate, m plan.Measure, sign int) *expr {
	if len(a.args) != 2 || a.Over.Distinct || isTime(a.args[0]) == isTime(a.args[1]) {
		return nil
	}
	figure, ops := a.args[0], map[int][2]plan.Op{-1: {plan.First, plan.Earliest}, 1: {plan.Last, plan.Newest}}[sign]
	if isTime(figure) {
		figure, ops = a.args[1], map[int][2]plan.Op{-1: {plan.TimeOfMin, plan.Min}, 1: {plan.TimeOfMax, plan.Max}}[sign]
	}
	of, ok := s.figure(figure)
	if !ok || figure.Type != value.Float8 || m.Of != nil && !slices.Equal(m.Of, of) {
		return nil
	}
	m.Of, m.Op = of, ops[0]
	result := s.measure(m, false)
	if m.Op = ops[1]; s.merge != nil {
		pick := expr{Kind: algebra.Aggregate, Type: value.Float8, Name: a.Func.Name, Func: builtin.Pick(a.Func.Name, value.Float8, value.Float8), Over: &algebra.Over{}}
		result = s.gather(pick.With(allOf(a.onOthers), result, s.measure(m, false)))
	}
	if isTime(a.args[0]) {
		return timeOf(result)
	}
	return result
}

func isSpread(name string) bool {
	return strings.HasPrefix(name, "stddev") || strings.HasPrefix(name, "var")
}

// spread returns a variance or a standard deviation.
func spread(name string, squares, count *expr) *expr {
	number := func(x float64) *expr { return algebra.NewConstant(value.Float8, value.OfFloat(x)) }
	if !strings.HasSuffix(name, "_pop") {
		count = call("-", count, number(1))
	}
	result := call("/", squares, count)
	if strings.HasPrefix(name, "stddev") {
		result = call("sqrt", result)
	}
	return algebra.New(algebra.Case, value.Float8, call(">", count, number(0)), result, algebra.NewConstant(value.Float8, value.Null))
}
