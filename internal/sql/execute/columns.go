package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
)

// columns is a set of a row's columns.
type columns struct {
	all bool
	// listed ascends.
	listed []int
}

var everyColumn = columns{all: true}

func only(listed ...int) columns {
	listed = slices.Clone(listed)
	slices.Sort(listed)
	return columns{listed: slices.Compact(listed)}
}

func (c columns) has(index int) bool {
	_, found := slices.BinarySearch(c.listed, index)
	return c.all || found
}

func (c columns) covers(other columns) bool {
	return !slices.ContainsFunc(other.listed, func(index int) bool { return !c.has(index) })
}

func (c columns) and(other columns) columns {
	both := only(slices.Concat(c.listed, other.listed)...)
	both.all = c.all || other.all
	return both
}

// within returns those of so many columns from some place on, counted from there.
func (c columns) within(from, count int) columns {
	part := columns{all: c.all}
	for _, index := range c.listed {
		if from <= index && index < from+count {
			part.listed = append(part.listed, index-from)
		}
	}
	return part
}

// columnsIn returns those that some expressions and their subqueries use.
func columnsIn(list ...*expr) columns {
	var listed []int
	for _, e := range list {
		if e != nil {
			e.Has(func(e *expr) bool {
				listed = appendColumns(listed, e, 0)
				return false
			})
		}
	}
	return only(listed...)
}

// appendColumns adds those that a term uses of the row which is so many subqueries up.
func appendColumns(listed []int, term *expr, up int) []int {
	if term.Kind == algebra.Column && term.Up == up {
		return append(listed, term.Index)
	} else if !term.Correlated() {
		return listed
	}
	for queries := []*algebra.Query{term.Query}; len(queries) > 0; queries = append(queries[1:], queries[0].Inputs()...) {
		queries[0].EachTerm(func(e *expr) { listed = appendColumns(listed, e, up+1) })
	}
	return listed
}

// isTied reports whether an expression must stay at its step, since a subquery's columns cannot be renumbered.
func isTied(e *expr) bool { return e.Has((*expr).Correlated) }

// plainColumns returns those of some expressions that are just columns.
func plainColumns(list []*expr) columns {
	return columnsIn(slices.DeleteFunc(slices.Clone(list), func(e *expr) bool { return e == nil || !isColumn(e) })...)
}

func columnsOfKeys(keys algebra.Sort) columns {
	return only(algebra.Map(keys, func(key algebra.SortKey) int { return key.Index })...)
}

// pick returns a list with nil for each expression that is not in the set.
func (c columns) pick(list []*expr) []*expr {
	picked := make([]*expr, len(list))
	for i, e := range list {
		if c.has(i) {
			picked[i] = e
		}
	}
	return picked
}

// usedBy returns the columns that a step needs of its input, to give some of its own.
func usedBy(step algebra.Step, given columns) columns {
	switch step := step.(type) {
	case algebra.Filter:
		return given.and(columnsIn(step.Condition))
	case algebra.Project:
		return columnsIn(given.pick(step)...)
	case algebra.Group:
		return columnsIn(slices.Concat(step.Keys, step.Aggregates)...)
	case algebra.Number:
		return given.and(columnsIn(step.Window))
	case algebra.Sort:
		return given.and(columnsOfKeys(step))
	case algebra.Unique:
		return given.and(columnsOfKeys(slices.Concat(step.Keys, step.Order)))
	}
	return given
}

// keysOf returns the columns that a step keeps rows apart by, and whether it is one that holds them to do so.
func keysOf(step algebra.Step) (keys columns, holds bool) {
	switch step := step.(type) {
	case algebra.Group:
		return plainColumns(step.Keys), true
	case algebra.Number:
		over := step.Window.Over
		return plainColumns(algebra.Map(over.Keys[:over.Partition], func(key algebra.SortKey) *expr { return step.Window.Args[key.Index] })), true
	case algebra.Unique:
		return columnsOfKeys(step.Keys), true
	case algebra.Sort:
		return columns{}, true
	}
	return columns{}, false
}

// sourcesOf returns the columns of a step's input that it gives unchanged as some of its own.
func sourcesOf(step algebra.Step, given columns) columns {
	switch step := step.(type) {
	case algebra.Project:
		return plainColumns(given.pick(step))
	case algebra.Group:
		return plainColumns(given.pick(step.Keys))
	}
	return given
}
