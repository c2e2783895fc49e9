// Package naive runs a plan's steps in the plainest way, on rows that are all at hand. Tests hold the engine to it.
package naive

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// Row is one row of any step.
type Row struct {
	keys.Series
	Time    int64
	Figures []float64
}

// Append adds a copy of each of some rows.
func Append(list []Row, rows *plan.Rows) []Row {
	for i, time := range rows.Times {
		row := Row{Series: rows.Series, Time: time}
		for _, column := range rows.Figures {
			row.Figures = append(row.Figures, column[i])
		}
		list = append(list, row)
	}
	return list
}

// Run applies a checked plan's filter, groups and top to the rows of its source.
func Run(p *plan.Plan, source []Row) (rows []Row) {
	for _, row := range source {
		if row.Figures = slices.Clone(row.Figures); p.Filter.Has(row.Figures[0]) {
			for i, figure := range row.Figures[:min(len(row.Figures), plan.FigureCovered)] {
				row.Figures[i] = plan.NotNull(figure)
			}
			rows = append(rows, row)
		}
	}
	for _, g := range p.Groups {
		rows = group(g, rows)
	}
	if p.Top.K > 0 {
		rows = top(p.Top, rows)
	}
	return rows
}

func inKeyOrder(a, b Row) int {
	return cmp.Or(keys.CompareIDs(a.Feeder, b.Feeder), keys.CompareIDs(a.Meter, b.Meter), cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Time, b.Time))
}

func group(g plan.Group, rows []Row) (groups []Row) {
	type key struct {
		keys.Series
		time int64
	}
	var order []key
	members := map[key][]Row{}
	for _, row := range rows {
		k := key{Series: g.By.Of(row.Series)}
		if cut, _ := g.Bucket.Cut(row.Time, row.Time); !cut.Endless {
			k.time, _ = cut.Around(row.Time)
		}
		for i, band := range slices.Backward(g.Bands) {
			if band.From <= k.time || i == 0 {
				k.time = band.Time
				break
			}
		}
		if members[k] = append(members[k], row); len(members[k]) == 1 {
			order = append(order, k)
		}
	}
	for _, k := range order {
		row := Row{Series: k.Series, Time: k.time}
		for _, m := range g.Measures {
			row.Figures = append(row.Figures, measure(m, members[k]))
		}
		if g.Having.Holds(row.Figures) {
			groups = append(groups, row)
		}
	}
	return groups
}

func measure(m plan.Measure, rows []Row) float64 {
	var values []float64
	var pairs [][2]float64
	sum := 0.0
	for _, row := range rows {
		if x := m.Of.Eval(row.Figures); !plan.IsNull(x) && m.Where.Has(x) {
			at := float64(time.Unix(0, row.Time).UnixMicro())
			if pairs = append(pairs, [2]float64{at, x}); m.Op == plan.Earliest || m.Op == plan.Newest {
				x = at
			}
			values, sum = append(values, x), sum+x
		}
	}
	slices.SortFunc(values, plan.Compare)
	switch n := float64(len(values)); {
	case m.Op == plan.Count:
		return n
	case n == 0:
		return plan.Null()
	case m.Op == plan.Min || m.Op == plan.Earliest:
		return values[0]
	case m.Op == plan.Max || m.Op == plan.Newest:
		return values[len(values)-1]
	case m.Op == plan.Sum:
		return plan.NotNull(sum)
	case m.Op == plan.Mean:
		return plan.NotNull(sum / n)
	case m.Op == plan.Squares:
		squares := 0.0
		for _, x := range values {
			squares += (x - sum/n) * (x - sum/n)
		}
		return plan.NotNull(squares)
	case m.Op >= plan.First:
		by, sign := int(m.Op-plan.First)/2, 1-2*(int(m.Op-plan.First)%2)
		return slices.MinFunc(pairs, func(a, b [2]float64) int {
			return cmp.Or(sign*plan.Compare(a[by], b[by]), plan.Compare(a[1-by], b[1-by]))
		})[1-by]
	case m.Op == plan.PercentileDisc:
		return values[max(int(math.Ceil(m.Fraction*n)), 1)-1]
	}
	whole, part := math.Modf(m.Fraction * float64(len(values)-1))
	low := values[int(whole)]
	if part == 0 {
		return low
	}
	return plan.NotNull(low + float64(part*(values[int(whole)+1]-low)))
}

func top(t plan.Top, rows []Row) []Row {
	rank := func(a, b Row) int {
		x, y := t.By.Eval(a.Figures), t.By.Eval(b.Figures)
		switch {
		case plan.IsNull(x) != plan.IsNull(y) && plan.IsNull(x) == t.NullsFirst:
			return -1
		case plan.IsNull(x) != plan.IsNull(y):
			return 1
		case t.Least:
			return plan.Compare(x, y)
		}
		return plan.Compare(y, x)
	}
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Or(rank(a, b), inKeyOrder(a, b)) })
	n := min(t.K, len(rows))
	for t.Ties && n < len(rows) && rank(rows[n-1], rows[n]) == 0 {
		n++
	}
	return rows[:n]
}

// Differ describes the first difference between the answer to a plan and its twin's.
func Differ(p *plan.Plan, got, want []Row) error {
	if p.Top.K == 0 {
		got, want = slices.SortedFunc(slices.Values(got), inKeyOrder), slices.SortedFunc(slices.Values(want), inKeyOrder)
	}
	rounds := len(p.Groups) > 0 && slices.ContainsFunc(p.Groups[len(p.Groups)-1].Measures, func(m plan.Measure) bool { return m.Op == plan.Squares })
	same := func(a, b float64) bool {
		return (plan.Compare(a, b) == 0 || rounds && math.Abs(a-b) < 1e-9*(1+math.Abs(b))) && (len(p.Groups) == 0 || plan.IsNull(a) == plan.IsNull(b))
	}
	i := 0
	for i < min(len(got), len(want)) && inKeyOrder(got[i], want[i]) == 0 && slices.EqualFunc(got[i].Figures, want[i].Figures, same) {
		i++
	}
	if i == max(len(got), len(want)) {
		return nil
	}
	return fmt.Errorf("the plan %+v gave %d rows and its twin %d; from row %d on, %v and %v", *p, len(got), len(want), i, got[i:min(i+2, len(got))], want[i:min(i+2, len(want))])
}
