package analyze

import (
	"math"
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

func (s *scope) window(name string, n node, args []*expr) *expr {
	refuse(n, "agg_filter", "FILTER in a window function", "agg_distinct", "DISTINCT in a window function", "agg_order", "ORDER BY in a window function")
	e, over := expr{Kind: algebra.Window, Type: value.Int8, Name: name, Func: &builtin.Func{Name: name}}, s.definition(n.Get("over"))
	switch {
	case builtin.IsAggregate(name) && (len(args) > 0 || n.Has("agg_star")):
		call := s.call(name, args...)
		if e.Func, e.Type, args = call.Func, call.Type, slices.Clone(call.Args); e.Func.Keeps {
			panic(sqlerr.Unsupported("%s as a window function (OVER)", name))
		}
	case (name == "lag" || name == "lead") && len(args) >= 1 && len(args) <= 3:
		args = append(args, []*expr{algebra.NewConstant(value.Int4, value.OfInt(1)), null()}[len(args)-1:]...)
		both := s.unify(name, []*expr{args[0], args[2]})
		e.Type, args = both[0].Type, []*expr{both[0], s.expect(args[1], value.Int4, name), both[1]}
	case (name == "first_value" || name == "last_value") && len(args) == 1:
		args[0] = s.settle(args[0])
		e.Type = args[0].Type
	case !slices.Contains([]string{"row_number", "rank", "dense_rank"}, name) || len(args) > 0:
		panic(sqlerr.Unsupported("%s with those arguments as a window function (OVER)", name))
	}
	e.Over = &algebra.Over{Frame: s.frame(over)}
	add := func(by, of node) {
		key := s.settle(s.expr(of))
		e.Over.Keys, args = append(e.Over.Keys, sortKey(by, len(args), key.Type)), append(args, key)
	}
	for _, by := range over.List("partitionClause") {
		add(node{}, by)
		e.Over.Partition++
	}
	for _, by := range over.List("orderClause") {
		add(by, by.Get("node"))
	}
	return e.With(algebra.Map(args, func(arg *expr) *expr { return noWindow(arg, "a window function") })...)
}

// definition returns the window that OVER has, or names.
func (s *scope) definition(over node) node {
	if name := over.Text("name"); name != "" {
		i := slices.IndexFunc(s.windows, func(w node) bool { return w.Text("name") == name })
		if i < 0 {
			panic(sqlerr.New(sqlerr.NoObject, `window "%s" does not exist`, name))
		}
		over = s.windows[i]
	}
	refuse(over, "refname", "a window that extends another")
	return over
}

func (s *scope) frame(over node) algebra.Frame {
	// The bits of the parser's frameOptions. Each of the last two is the start's, and the next bit is the end's.
	const rows, groups, exclusions, current, preceding = 0x4, 0x8, 0x38000, 0x200, 0x800
	options := over.Int("frameOptions")
	if options&(groups|exclusions) != 0 || options&rows == 0 && (over.Has("startOffset") || over.Has("endOffset")) {
		panic(sqlerr.Unsupported("a frame with GROUPS, EXCLUDE, or RANGE and a distance"))
	}
	bound := func(shift int, field string, furthest int) int {
		if options&(current<<shift) != 0 {
			return 0
		} else if !over.Has(field) {
			return furthest
		}
		distance := s.expr(over.Get(field))
		if !distance.Known() || distance.Type != value.Int4 || distance.Value.Int < 0 {
			panic(sqlerr.Unsupported("a frame whose distance is not a plain number of rows"))
		} else if options&(preceding<<shift) != 0 {
			return -int(distance.Value.Int)
		}
		return int(distance.Value.Int)
	}
	return algebra.Frame{First: bound(0, "startOffset", -math.MaxInt32), Last: bound(1, "endOffset", math.MaxInt32), Peers: options&rows == 0}
}
