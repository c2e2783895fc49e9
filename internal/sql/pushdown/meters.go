package pushdown

import (
	"maps"
	"slices"

	"meterline/internal/points/attribute"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/value"
)

// Meters narrows that table by the conditions which come first among some steps. They must still be checked.
func Meters(source algebra.Meters, steps []algebra.Step) algebra.Source {
	conditions := firstConditions(catalog.MetersColumns(source.Names), steps)
	meters, _ := namesIn(allOf(conditions), algebra.MeterOfPeriod)
	if source.Meters = plan.StorableMeters(meters); meters != nil && len(source.Meters) == 0 {
		return algebra.Table{}
	}
	source.Where = whereOf(allOf(conditions), algebra.FirstAttribute, source.Names)
	return source
}

// Catalog spares a look-up the read of the attributes' names, whose range may be down, if it asks about one table and that is not meters.
func Catalog(source algebra.Catalog, steps []algebra.Step) algebra.Source {
	for _, condition := range allOf(firstConditions(source.Columns, steps)).Conjuncts() {
		subject, operator, constant := comparison(condition)
		if operator == "=" && subject.Kind == algebra.Column && subject.Up == 0 && source.IsOfAnotherTable(subject.Index, constant.Value) {
			return algebra.Table{Columns: source.Columns, Rows: source.Rows}
		}
	}
	return source
}

// firstConditions returns those which come first among some steps, in terms of their source's columns.
func firstConditions(ofSource []value.Column, steps []algebra.Step) (conditions []*expr) {
	var columns []*expr
	for i, c := range ofSource {
		columns = append(columns, algebra.NewColumn(i, c))
	}
	var inline func(*expr) *expr
	inline = func(e *expr) *expr {
		if e.Kind == algebra.Column && e.Up == 0 {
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
	return conditions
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
