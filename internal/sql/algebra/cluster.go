package algebra

import (
	"meterline/internal/points/plan"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/value"
)

// The columns of a Remote.
const (
	FeederColumn = iota
	MeterColumn
	ChannelColumn
	TimeColumn
	FirstFigure
)

// Figure returns one of a Remote's.
func Figure(i int, name string) *Expr {
	return NewColumn(FirstFigure+i, value.Column{Name: name, Type: value.Float8})
}

// FigureParameters returns those of totals and increases. The first is required.
func FigureParameters() []value.Column {
	texts := value.Text.Array()
	return []value.Column{
		{Name: "every", Type: value.Interval}, {Name: "since", Type: value.TimestampTZ}, {Name: "until", Type: value.TimestampTZ},
		{Name: "per", Type: value.Text}, {Name: "feeders", Type: texts}, {Name: "meters", Type: texts}, {Name: "tz", Type: value.Text}, {Name: "by", Type: texts},
	}
}

// Columns returns the scan's, with names, as they are computed from the rows of a plan with no steps.
func (s Scan) Columns() (columns []*Expr) {
	for i, name := range []string{"feeder", "meter", "channel"} {
		columns = append(columns, NewColumn(i, value.Column{Name: name, Type: value.Text}))
	}
	columns = append(columns, NewColumn(TimeColumn, value.Column{Name: "time", Type: value.TimestampTZ}))
	if s.Of.Figures() == 1 {
		return append(columns, Figure(0, "value"))
	}
	named := func(name string, e *Expr) *Expr {
		e.Name = name
		return e
	}
	count, sum, held := Figure(plan.FigureCount, "count"), Figure(plan.FigureSum, "sum"), Figure(plan.FigureHeld, "held")
	var means []*Expr
	for _, weight := range []*Expr{held, count} {
		means = append(means,
			Apply(builtin.Resolve("<>", value.Float8, value.Float8), weight, NewConstant(value.Float8, value.OfFloat(0))),
			Apply(builtin.Resolve("/", value.Float8, value.Float8), sum, weight))
	}
	columns = append(columns, named("count", count.Cast(value.Int8, 0)), Figure(plan.FigureMin, "min"), Figure(plan.FigureMax, "max"), sum,
		named("mean", New(Case, value.Float8, append(means, NewConstant(value.Float8, value.Null))...)),
		named("estimated", Figure(plan.FigureEstimated, "estimated").Cast(value.Int8, 0)), Figure(plan.FigureCovered, "covered"))
	for i, name := range s.By {
		columns = append(columns, NewColumn(FirstFigure+s.Of.Figures()+i, value.Column{Name: name, Type: value.Text}))
	}
	return columns
}

// The columns of Meters.
const (
	MeterOfPeriod = iota
	FeederOfPeriod
	ValidFrom
	ValidTo
	FirstAttribute
)
