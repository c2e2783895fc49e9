package pushdown

import (
	"maps"
	"slices"

	"meterline/internal/points/attribute"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/catalog"
)

// Meters narrows that table by the conditions which come first among some steps. They must still be checked.
func Meters(source algebra.Meters, steps []algebra.Step) algebra.Source {
	var columns, conditions []*expr
	for i, c := range catalog.MetersColumns(source.Names) {
		columns = append(columns, algebra.NewColumn(i, c))
	}
	var inline func(*expr) *expr
	inline = func(e *expr) *expr {
		if e.Kind == algebra.Column {
			return columns[e.Index]
		}
		return e.Map(inline)
	}
	for _, step := range steps {
		if filter, ok := step.(algebra.Filter); ok {
			conditions = append(conditions, inline(filter.Condition))
		} else if list, ok := step.(algebra.Project); !ok {
			break
		} else if columns = algebra.Map(list, inline); slices.ContainsFunc(columns, func(e *expr) bool { return e.Size() > maxColumnTerms }) {
			break
		}
	}
	meters, _ := namesIn(allOf(conditions), algebra.MeterOfPeriod)
	if source.Meters = plan.StorableMeters(meters); meters != nil && len(source.Meters) == 0 {
		return algebra.Table{}
	}
	source.Where = whereOf(allOf(conditions), algebra.FirstAttribute, source.Names)
	return source
}

// whereOf returns what a condition requires of some attributes, whose columns begin at first.
func whereOf(condition *expr, first int, names []string) (where attribute.Where) {
	for i, name := range names {
		values, _ := namesIn(condition, first+i)
		if more := append(where, attribute.Condition{Name: name, Values: slices.Sorted(maps.Keys(values))}); more.Check() == nil {
			where = more
		}
	}
	return where
}
