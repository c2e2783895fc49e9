package pushdown

import (
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// detail is what some expressions need to know of a row, apart from its figures.
type detail struct {
	names plan.Keys
	grain grain
}

func (d detail) and(other detail) detail {
	return detail{d.names | other.names, d.grain.and(other.grain)}
}

func (p *pusher) detailOf(list ...*expr) (d detail) {
	for _, e := range list {
		if g, _ := p.grainOf(e); g.cut {
			d = d.and(detail{grain: g})
		} else {
			d = d.and(detail{names: nameOf(e)}).and(p.detailOf(e.Args...))
		}
	}
	return d
}

// grainOf recognizes the ways to write a bucket of time. It is exact if no two buckets have the same value.
func (p *pusher) grainOf(e *expr) (g grain, exact bool) {
	if isTime(e) {
		return finest, true
	}
	p.budget.Step(0)
	inner := soleVariable(e)
	if inner == nil {
		return grain{}, false
	}
	// Arguments that are wrong are left to fail when a row meets them.
	if sqlerr.Try(func() { g, exact = p.bucketCall(e, inner) }) != nil || g.cut {
		p.budget.Check() // the failure may have been the statement's end
		return g, exact
	}
	g, exact = p.grainOf(inner)
	return g, exact && keepsApart(e, inner, g)
}

// soleVariable returns the argument of a call whose others are all constants, or nil.
func soleVariable(e *expr) (sole *expr) {
	for _, arg := range e.Args {
		if e.Kind != algebra.Call || !arg.Known() && sole != nil {
			return nil
		} else if !arg.Known() {
			sole = arg
		}
	}
	return sole
}

func isField(e *expr) bool { return (e.Calls("extract") || e.Calls("date_part")) && e.Args[0].Known() }

func (p *pusher) bucketCall(e, inner *expr) (g grain, exact bool) {
	zone := p.clockOf(inner)
	switch subject, operator, constant := comparison(e); {
	case e.Calls("floor"):
		return epochGrain(inner), true
	case zone == nil:
	case isTime(subject) && operator != "=" && operator != "<>" && !value.Endless(constant.Value.Int):
		if g = (grain{cut: true, origin: constant.Value.Int}); operator == "<=" || operator == ">" {
			g.origin++
		}
	case e.Calls("date_bin") && inner == e.Args[1] && (isTime(inner) || zone == time.UTC) && !value.Endless(e.Args[2].Value.Int):
		stride := builtin.Stride(e.Args[0].Value.Span())
		return fixed(stride, e.Args[2].Value.Int), stride <= century
	case e.Calls("time_bucket") && inner == e.Args[1] && (isTime(inner) || zone == time.UTC):
		return p.timeBuckets(builtin.TimeBuckets(e.Func.Args, algebra.Map(e.Args, func(arg *expr) value.Value { return arg.Value })))
	case e.Calls("date_trunc") && inner == e.Args[1]:
		if len(e.Args) == 3 {
			zone = value.ZoneOrAbbreviation(e.Args[2].Value.Text)
		}
		return p.calendar(e.Args[0].Value.Text, zone, isTime(inner))
	case e.Calls(builtin.CastName) && e.Type == value.Date:
		return p.calendar("day", zone, false)
	case isField(e):
		g = p.fieldGrain(e.Args[0].Value.Text, zone)
	case e.Calls("to_char") && inner == e.Args[0]:
		for _, field := range builtin.TemplateFields(e.Args[1].Value.Text) {
			g = g.and(p.fieldGrain(field, zone))
		}
	}
	return g, false
}

// timeBuckets returns the longest unit of a calendar that no bucket begins within, unless they have a fixed length.
func (p *pusher) timeBuckets(b builtin.Buckets) (g grain, exact bool) {
	if b.Months == 0 && b.Zone == time.UTC {
		return fixed(b.Width, b.Origin), b.Width <= century
	}
	if b.Months > 0 && value.FloorMod(b.Origin, value.Day) == 0 && value.Civil(b.Origin).Day() == 1 {
		g, exact = p.calendar("month", b.Zone, false)
		return g, exact && b.Months == 1
	}
	for _, word := range []string{"day", "hour", "minute"} {
		if _, unit := value.Unit(word); gcd(b.Width, b.Origin)%builtin.Stride(unit) == 0 {
			g, exact = p.calendar(word, b.Zone, false)
			return g, exact && b.Width == builtin.Stride(unit)
		}
	}
	return finest, false
}

func (p *pusher) fieldGrain(field string, zone *time.Location) grain {
	g := finest
	switch unit, _ := value.Unit(field); unit {
	case "minute", "hour", "day", "week", "month", "quarter", "year":
		g, _ = p.calendar(unit, zone, false)
	case "dow", "isodow", "doy", "isoyear":
		g, _ = p.calendar("day", zone, false)
	}
	return g
}

// clockOf returns the zone on whose clock an expression shows a row's time, or nil if it is something else.
func (p *pusher) clockOf(e *expr) *time.Location {
	switch {
	case isTime(e) || e.Calls(builtin.CastName) && e.Type == value.Timestamp && e.Modifier == 0 && isTime(e.Args[0]):
		return p.zone
	case e.Calls("timezone") && e.Args[0].Known() && isTime(e.Args[1]):
		return builtin.ZoneOf(e.Args[0].Type, e.Args[0].Value)
	}
	return nil
}

// calendar returns the grain of a unit on a zone's clock. withOffset says that an hour which comes twice has two values.
func (p *pusher) calendar(word string, zone *time.Location, withOffset bool) (g grain, exact bool) {
	_, unit := value.Unit(word)
	width := unit.Days*value.Day + unit.Micros
	if unit.Months > 12 || width < value.Second && unit.Months == 0 {
		return grain{}, false
	}
	from, to := p.Select.From/1000, p.Select.To/1000
	inWindow := p.Source == plan.Readings && len(p.Groups) == 0
	if !inWindow {
		from, to = keys.MinTime/1000, keys.MaxTime/1000
	}
	changes, tidy := p.clockChanges(clockQuestion{zone, from - width - value.Day, to, width + unit.Months*value.Day})
	switch {
	case !tidy || !inWindow && changes: // a plan knows a zone's rules only within its window
		return finest, false
	case changes || unit.Months > 0:
		return grain{cut: true, zone: zone, width: width, months: unit.Months}, withOffset || unit.Micros == 0
	}
	return fixed(width, builtin.AMonday-value.Offset(from, zone)), true
}

type (
	clockQuestion struct {
		zone           *time.Location
		from, to, unit int64
	}
	clockAnswer struct{ changes, tidy bool }
)

func (p *pusher) clockChanges(q clockQuestion) (changes, tidy bool) {
	const walkBytes = 1 << 20
	a, known := p.clocks[q]
	if !known {
		p.budget.Step(walkBytes)
		a.changes, a.tidy = clockChanges(q.zone, q.from, q.to, q.unit)
		p.clocks[q] = a
	}
	return a.changes, a.tidy
}

// epochGrain recognizes what Grafana rounds down: extract(epoch FROM time) / seconds.
// The division is rounded, but never so far that a bucket's last microsecond falls into the next.
func epochGrain(e *expr) grain {
	seconds := value.Scaled(1, 0)
	if e.Calls("/") && e.Args[1].Known() {
		if seconds = e.Args[1].Value; e.Type == value.Float8 {
			if seconds = value.NumericOf(seconds.Float(), -1); seconds.Scale() > 0 {
				return grain{}
			}
		}
		e = e.Args[0]
	}
	width := seconds.Decimal().Shift(6)
	if !isField(e) || e.Args[0].Value.Text != "epoch" || !isTime(e.Args[1]) || !width.IsInteger() || !width.IsPositive() || !width.BigInt().IsInt64() || width.IntPart() > century {
		return grain{}
	}
	return fixed(width.IntPart(), 0)
}

// keepsApart reports whether a call gives each bucket its own value, given that its argument does.
func keepsApart(e, inner *expr, g grain) bool {
	// seconds reports whether an expression is floor(epoch / n) * n, for a whole n.
	seconds := func(e *expr) bool {
		for e.Calls(builtin.CastName) {
			e = e.Args[0]
		}
		if !e.Calls("*") || !e.Args[0].Calls("floor") || !e.Args[1].Known() {
			return false
		}
		n, _ := number(e.Args[1].Type, e.Args[1].Value)
		return n*1e6 == float64(g.width)
	}
	if e.Calls(builtin.CastName) {
		return e.Modifier == 0 && seconds(inner) && (e.Type == value.Float8 || e.Type == value.Int8 && g.width%value.Second == 0)
	}
	return seconds(e) || e.Calls("to_timestamp") && seconds(inner) && g.width >= 1000
}
