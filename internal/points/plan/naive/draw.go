package naive

import (
	"math/rand/v2"
	"time"

	"meterline/internal/points/plan"
)

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// DrawSteps gives a plan random steps, for readings that are quarters from 0 to 10. It adds up only figures
// whose sum is exact in any order, so that an answer must equal its twin's to the bit.
func DrawSteps(r *rand.Rand, p *plan.Plan) {
	figures, exact := min(p.Source.Figures(), plan.FigureCovered), p.Source <= plan.Summaries
	if figures == 1 && r.IntN(3) == 0 {
		p.Filter = drawValues(r)
	}
	for range pick(r, 0, 1, 1, 1, 2, 2, 3) {
		g := plan.Group{By: pick(r, plan.Keys(r.IntN(8)), plan.Keys(r.IntN(8))|plan.Meter), Bucket: drawBucket(r)}
		ops := []plan.Op{plan.Count, plan.Min, plan.Max}
		if exact {
			ops = append(ops, plan.Sum, plan.Mean)
		}
		if r.IntN(3) == 0 {
			ops = append(ops, plan.PercentileDisc, plan.PercentileCont, plan.Earliest, plan.Newest)
		}
		for range 1 + r.IntN(4) {
			m := plan.Measure{Op: pick(r, ops...), Of: drawExpr(r, figures), Fraction: pick(r, 0, 0.5, 0.95, 1, r.Float64())}
			if r.IntN(5) == 0 {
				m.Where = drawValues(r)
			}
			g.Measures, exact = append(g.Measures, m), exact && (m.Op <= plan.Sum || m.Op == plan.PercentileDisc)
		}
		figures = len(g.Measures)
		for range pick(r, 0, 0, 1, 1, 2) {
			test := func() plan.Test { return plan.Test{Of: drawExpr(r, figures), In: drawValues(r)} }
			g.Having = append(g.Having, plan.Clause{test(), test()}[r.IntN(2):])
		}
		p.Groups = append(p.Groups, g)
	}
	if r.IntN(3) == 0 || !p.HasSteps() {
		p.Top = plan.Top{K: pick(r, 1, 2, 5, 40), By: drawExpr(r, figures), Least: r.IntN(2) == 0, NullsFirst: r.IntN(2) == 0, Ties: r.IntN(3) == 0}
	}
}

func drawValues(r *rand.Rand) plan.Values {
	low, high := float64(r.IntN(24))/4, float64(16+r.IntN(25))/4
	return pick(r, plan.Above(low), plan.AtLeast(high), plan.Below(high), plan.Between(low, high), plan.Between(low, high).Not(), plan.Between(low, low).Not())
}

func drawExpr(r *rand.Rand, figures int) plan.Expr {
	a, b := plan.Figure(r.IntN(figures)), plan.Figure(r.IntN(figures))
	return pick(r, nil, nil, a, a, a, a, a.Minus(b), a.Minus(plan.Number(5)).Abs(), a.Times(plan.Number(3)).Plus(b).Over(plan.Number(4)))
}

func drawBucket(r *rand.Rand) plan.Bucket {
	return pick(r,
		plan.Bucket{}, plan.Bucket{}, plan.Bucket{Months: 1},
		plan.Bucket{Every: pick(r, time.Minute, time.Hour, 24*time.Hour), Zone: time.FixedZone("", pick(r, 0, 19800))},
		plan.Bucket{Every: pick(r, time.Microsecond, 7*time.Minute, time.Hour, 5*time.Hour), Fixed: true, Origin: pick(r, 0, r.Int64(), -r.Int64())},
	)
}
