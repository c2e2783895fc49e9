package pushdown

import (
	"math"
	"slices"

	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
)

// number returns a constant as a float that compares with figures as the constant does.
func number(t value.Type, v value.Value) (x float64, ok bool) {
	switch {
	case v.Null:
		return 0, false
	case t.IsInteger():
		return float64(v.Int), true
	case t == value.Numeric:
		return v.Approximate(), v.Decimal().NumDigits() <= 15 && v.Scale() <= 15
	}
	return v.Float(), t == value.Float8 || t == value.Float4
}

// wholeFigure returns the column under any casts that lose nothing, if it holds whole numbers.
func (p *pusher) wholeFigure(e *expr) *expr {
	for e.Calls(builtin.CastName) && e.Modifier == 0 && (e.Type == value.Int8 || e.Type == value.Numeric || e.Type == value.Float8) {
		e = e.Args[0]
	}
	if isFigure(e) && p.whole[e.Index-algebra.FirstFigure] {
		return e
	}
	return nil
}

// figure translates arithmetic on figures. A plan's division by zero does not fail, so none that could be is translated.
// Nor is a constant that invites an overflow, which could come from a row that the gateway would have left out.
func (p *pusher) figure(e *expr) (_ plan.Expr, ok bool) {
	if whole := p.wholeFigure(e); whole != nil {
		e = whole
	}
	switch size := math.Abs(e.Value.Float()); {
	case isFigure(e):
		return plan.Figure(e.Index - algebra.FirstFigure), true
	case e.Type != value.Float8 || e.Size() > 2*plan.MaxTerms:
		return nil, false
	case e.Known():
		return plan.Number(e.Value.Float()), size == 0 || size > 1e-20 && size < 1e20
	case e.Kind != algebra.Call || len(e.Args) == 0:
		return nil, false
	}
	left, ok := p.figure(e.Args[0])
	if len(e.Args) == 1 && e.Calls("-") {
		return left.Times(plan.Number(-1)), ok
	} else if len(e.Args) == 1 {
		return left.Abs(), ok && e.Calls("abs")
	}
	right, rightOK := p.figure(e.Args[1])
	switch ok = ok && rightOK; e.Func.Name {
	case "+":
		return left.Plus(right), ok
	case "-":
		return left.Minus(right), ok
	case "*":
		return left.Times(right), ok
	}
	return left.Over(right), ok && e.Calls("/") && e.Args[1].Known() && e.Args[1].Value.Float() != 0
}

func valuesBy(operator string, x float64) (_ plan.Values, ok bool) {
	switch operator {
	case "<":
		return plan.Below(x), true
	case "<=":
		return plan.AtMost(x), true
	case ">":
		return plan.Above(x), true
	case ">=":
		return plan.AtLeast(x), true
	case "=":
		return plan.Between(x, x), true
	}
	return plan.Between(x, x).Not(), operator == "<>"
}

// test translates a condition that compares one expression of figures with constants.
func (p *pusher) test(e *expr) (test plan.Test, ok bool) {
	var sets []plan.Values
	compare := func(subject *expr, operator string, t value.Type, constants ...value.Value) {
		test.Of, ok = p.figure(subject)
		for i := 0; i < len(constants) && ok; i++ {
			x, isNumber := number(t, constants[i])
			set, isComparison := valuesBy(operator, x)
			sets, ok = append(sets, set), isNumber && isComparison
		}
	}
	switch subject, operator, constant := comparison(e); {
	case operator != "":
		compare(subject, operator, constant.Type, constant.Value)
	case (e.Kind == algebra.Any || e.Kind == algebra.All) && len(e.Args[1].Value.Elements()) > 0:
		compare(e.Args[0], e.Func.Name, e.Args[1].Type.Element(), e.Args[1].Value.Elements()...)
	case e.Kind == algebra.And || e.Kind == algebra.Or || e.Calls(builtin.Not):
		for i, arg := range e.Args {
			part, partOK := p.test(arg)
			if ok = partOK && (i == 0 || slices.Equal(part.Of, test.Of)); !ok {
				break
			}
			test.Of, sets = part.Of, append(sets, part.In)
		}
	}
	switch none := (plan.Values{Only: true}); {
	case !ok:
	case e.Calls(builtin.Not):
		test.In = sets[0].Not()
	case e.Kind == algebra.And || e.Kind == algebra.All:
		test.In = none.Or(algebra.Map(sets, plan.Values.Not)...).Not()
	default:
		test.In = none.Or(sets...)
	}
	return test, ok
}

// filterFigures makes a condition the plan's Filter, or part of its last Having.
func (p *pusher) filterFigures(condition *expr) (applied bool) {
	test, ok := p.test(condition)
	if len(p.Groups) == 0 {
		return ok && slices.Equal(test.Of, plan.Figure(0)) && p.attempt(func(changed *plan.Plan) { changed.Filter = p.Filter.And(test.In) })
	}
	clause := plan.Clause{test}
	if !ok && condition.Kind == algebra.Or {
		clause, ok = nil, true
		for i := 0; i < len(condition.Args) && ok; i++ {
			test, ok = p.test(condition.Args[i])
			clause = append(clause, test)
		}
	}
	return ok && p.attempt(func(changed *plan.Plan) {
		last := &changed.Groups[len(changed.Groups)-1]
		last.Having = append(slices.Clip(last.Having), clause)
	})
}
