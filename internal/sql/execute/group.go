package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// About what an entry of a map takes, and an aggregate's state.
const entryBytes, stateBytes = 64, 160

type group struct {
	keys   row
	states []state
}

// state is one aggregate's, for one group.
type state struct {
	builtin.Accumulator
	seen map[string]struct{}
	// unsorted has the arguments of an aggregate that takes them in order.
	unsorted []row
}

type grouping struct {
	algebra.Group
	account
	byKey   map[string]*group
	inOrder []*group
	scratch row
	key     []byte
}

func (r *Run) group(in rows, step algebra.Group) rows {
	return func(yield func(row) bool) {
		g := &grouping{Group: step, account: account{run: r}, byKey: map[string]*group{}}
		defer g.close()
		if len(g.Keys) == 0 {
			g.find(nil)
		}
		for lent := range in {
			states := g.find(lent).states
			for i, aggregate := range g.Aggregates {
				g.take(&states[i], aggregate, lent)
			}
		}
		each(slices.Values(g.inOrder), g.result)(yield)
	}
}

// evalKey computes some expressions into scratch, and their key.
func (g *grouping) evalKey(list []*expr, in row) {
	g.scratch, g.key = g.evalAll(g.scratch[:0], list, in), g.key[:0]
	for i, e := range list {
		g.key = e.Type.AppendKey(g.key, g.scratch[i])
	}
}

func (g *grouping) find(in row) *group {
	g.evalKey(g.Keys, in)
	if found := g.byKey[string(g.key)]; found != nil {
		return found
	}
	if len(g.inOrder) == MaxGroups {
		panic(sqlerr.New(sqlerr.PastLimit, "the statement has more than the limit of %d groups", MaxGroups))
	}
	g.add(2*entryBytes + len(g.key) + stateBytes*len(g.Aggregates))
	fresh := &group{g.keep(g.scratch), algebra.Map(g.Aggregates, func(e *expr) state { return state{Accumulator: e.Func.Start()} })}
	g.byKey[string(g.key)], g.inOrder = fresh, append(g.inOrder, fresh)
	return fresh
}

func arguments(aggregate *expr, all row) row { return all[1 : 1+len(aggregate.Func.Args)] }

func (g *grouping) take(s *state, aggregate *expr, in row) {
	if !g.run.eval(aggregate.Args[0], in).True() {
		return
	}
	if aggregate.Over.Distinct {
		g.evalKey(aggregate.Args[1:], in)
		if _, again := s.seen[string(g.key)]; again {
			return
		} else if s.seen == nil {
			g.add(4 * entryBytes)
			s.seen = map[string]struct{}{}
		}
		g.add(entryBytes + len(g.key))
		s.seen[string(g.key)] = struct{}{}
	}
	g.scratch = g.evalAll(append(g.scratch[:0], value.OfBool(true)), aggregate.Args[1:], in)
	switch args := arguments(aggregate, g.scratch); {
	case hasNull(args) && !aggregate.Func.TakesNull:
	case len(aggregate.Over.Keys) > 0:
		g.add(value.Bytes(args...))
		s.unsorted = append(s.unsorted, g.keep(g.scratch))
	case aggregate.Func.Keeps:
		g.add(value.Bytes(args...))
		s.Add(args)
	case aggregate.Type == value.Text: // min or max, which keeps a string of any length
		before := len(s.Result().Text)
		s.Add(args)
		g.add(len(s.Result().Text) - before)
	default:
		s.Add(args)
	}
}

func (g *grouping) result(of *group) row {
	g.scratch = append(g.scratch[:0], of.keys...)
	for i, aggregate := range g.Aggregates {
		s := &of.states[i]
		if len(s.unsorted) > 1 {
			g.run.sorter(aggregate.Over.Keys)(s.unsorted)
		}
		for _, all := range s.unsorted {
			s.Add(arguments(aggregate, all))
		}
		g.scratch = append(g.scratch, s.Result())
	}
	return g.scratch
}
