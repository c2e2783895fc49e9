package algebra

import "slices"

// Inputs returns the queries that its source takes its rows from.
func (q *Query) Inputs() []*Query {
	switch source := q.Source.(type) {
	case Join:
		return []*Query{source.Left, source.Right}
	case Append:
		return source
	case Common:
		return []*Query{source.Query}
	}
	return nil
}

// EachTerm visits those of its source's and its steps' expressions. It does not look into subqueries or Inputs.
func (q *Query) EachTerm(visit func(*Expr)) {
	var all []*Expr
	switch source := q.Source.(type) {
	case Scan:
		all = slices.Clone(source.Args)
	case Values:
		all = slices.Concat(source...)
	case Unnest:
		all = []*Expr{source.Array}
	case Series:
		all = []*Expr{source.First, source.Last, source.Step}
	case Join:
		all = slices.Concat([]*Expr{source.On}, source.LeftKeys, source.RightKeys)
	}
	for _, step := range q.Steps {
		step.Map(func(e *Expr) *Expr {
			all = append(all, e)
			return e
		})
	}
	for _, e := range all {
		if e != nil {
			e.Has(func(e *Expr) bool {
				visit(e)
				return false
			})
		}
	}
}
