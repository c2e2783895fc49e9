package execute

import (
	"slices"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
)

// prepareJoin hands each side the conditions that are about it alone, so that they reach the keepers, and finds the keys. It returns the steps that are left.
func (r *Run) prepareJoin(j algebra.Join, steps []algebra.Step) (algebra.Join, []algebra.Step) {
	defer r.setInJoin(true)()
	c := conditions{width: len(j.Left.Columns), kept: [2]bool{j.KeepsLeft, j.KeepsRight}}
	for _, on := range j.On.Conjuncts() {
		if side, sole := c.sideOf(on); sole && !c.kept[side] {
			c.own[side] = append(c.own[side], c.local(on))
		} else {
			c.relate(on)
		}
	}
	steps = c.takeFilters(steps)
	c.carryOver()
	prepared := func(q *algebra.Query, own []*expr) *algebra.Query {
		filtered := *q
		if len(own) > 0 {
			filtered.Steps = append(slices.Clip(q.Steps), algebra.Filter{Condition: algebra.New(algebra.And, value.Bool, own...)})
		}
		return r.prepare(&filtered)
	}
	j.Left, j.Right = prepared(j.Left, c.own[0]), prepared(j.Right, c.own[1])
	j.LeftKeys, j.RightKeys = algebra.Map(c.keys[0], r.fold), algebra.Map(c.keys[1], r.fold)
	j.On = r.fold(algebra.New(algebra.And, value.Bool, c.residue...))
	return j, steps
}

// conditions sorts those of a join. Its pairs are for the left side and the right.
type conditions struct {
	// width is the left side's.
	width     int
	kept      [2]bool
	own, keys [2][]*expr
	residue   []*expr
}

// sideOf returns the side whose columns an expression uses, if it uses just one's.
func (c *conditions) sideOf(e *expr) (side int, sole bool) {
	used := columnsIn(e)
	if isTied(e) || len(used.listed) == 0 {
		return 0, false
	}
	side = int(bit(used.listed[0] >= c.width))
	return side, side == 1 || used.listed[len(used.listed)-1] < c.width
}

func substitute(e *expr, change func(column *expr) *expr) *expr {
	if isColumn(e) {
		return change(e)
	}
	return e.Map(func(arg *expr) *expr { return substitute(arg, change) })
}

// local returns an expression of one side, as that side's rows have it.
func (c *conditions) local(e *expr) *expr {
	return substitute(e, func(column *expr) *expr { return column.At(column.Index - c.width*int(bit(column.Index >= c.width))) })
}

// relate takes a condition that pairs must pass.
func (c *conditions) relate(e *expr) {
	if e.Calls("=") && e.Args[0].Type == e.Args[1].Type {
		first, firstSole := c.sideOf(e.Args[0])
		if second, secondSole := c.sideOf(e.Args[1]); firstSole && secondSole && first != second {
			c.keys[first], c.keys[second] = append(c.keys[first], c.local(e.Args[0])), append(c.keys[second], c.local(e.Args[1]))
			return
		}
	}
	c.residue = append(c.residue, e)
}

// takeFilters takes what it can of those that follow the join, also through projections that only choose columns.
func (c *conditions) takeFilters(steps []algebra.Step) []algebra.Step {
	steps = slices.Clone(steps)
	var projections []algebra.Project
	for i, step := range steps {
		switch step := step.(type) {
		case algebra.Project:
			projections = append(projections, step)
		case algebra.Filter:
			left := slices.DeleteFunc(step.Condition.Conjuncts(), func(e *expr) bool {
				for _, list := range slices.Backward(projections) {
					if isTied(e) || slices.ContainsFunc(columnsIn(e).listed, func(i int) bool { return !isColumn(list[i]) }) {
						return false
					}
					e = substitute(e, func(column *expr) *expr { return list[column.Index] })
				}
				return c.takeFilter(e)
			})
			steps[i] = algebra.Filter{Condition: algebra.New(algebra.And, value.Bool, left...)}
		default:
			return steps
		}
	}
	return steps
}

func (c *conditions) takeFilter(e *expr) bool {
	switch side, sole := c.sideOf(e); {
	case sole && !c.kept[1-side]:
		c.own[side] = append(c.own[side], c.local(e))
	case c.kept == [2]bool{} && !isTied(e) && len(columnsIn(e).listed) > 0:
		c.relate(e)
	default:
		return false
	}
	return true
}

// carryOver gives each side the other's comparisons of a key with constants, such as meter = '8812'.
func (c *conditions) carryOver() {
	for side, own := range c.own {
		for _, e := range own {
			sole := soleColumn(e)
			if c.kept[1-side] || sole == nil || e.Func == nil || len(e.Args) != 2 || !isColumn(e.Args[0]) || len(columnsIn(e.Args[1:]...).listed) > 0 {
				continue
			} else if _, compares := builtin.Comparison(e.Func.Name); !compares {
				continue
			}
			if i := slices.IndexFunc(c.keys[side], sole.Equal); i >= 0 && isColumn(c.keys[1-side][i]) {
				c.own[1-side] = append(c.own[1-side], e.With(c.keys[1-side][i], e.Args[1]))
			}
		}
	}
}
