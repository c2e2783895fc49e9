package pushdown

import (
	"maps"
	"slices"
	"strings"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/builtin"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// nameSet is nil for all names.
type nameSet map[string]bool

func setOf(values ...value.Value) nameSet {
	set := nameSet{}
	for _, v := range values {
		if !v.Null {
			set[v.Text] = true
		}
	}
	return set
}

// and may change s.
func (s nameSet) and(other nameSet) nameSet {
	if s == nil {
		return other
	}
	maps.DeleteFunc(s, func(name string, _ bool) bool { return other != nil && !other[name] })
	return s
}

// filter narrows the plan by a condition, and reports whether that is all there is to it.
func (p *pusher) filter(condition *expr) (applied bool) {
	if condition.Kind == algebra.Constant {
		p.only[algebra.MeterColumn] = nameSet{}
		return true
	}
	for column := range p.only {
		if set, exact := namesIn(condition, column); p.selectable&(1<<column) != 0 {
			p.only[column], applied = p.only[column].and(set), applied || exact
		}
	}
	if p.Source == plan.Readings && len(p.Groups) == 0 {
		from, to, exact := p.windowOf(condition)
		p.Select.From, p.Select.To, applied = max(p.Select.From, from), min(p.Select.To, to), applied || exact
	}
	return applied || p.filterFigures(condition)
}

// comparison takes apart one with a constant, as if that stood on the right.
func comparison(e *expr) (subject *expr, operator string, constant *expr) {
	operators := []string{"<", "<=", "=", "<>", "=", ">=", ">"} // the mirror of each is as far from the other end
	switch i := slices.IndexFunc(operators, e.Calls); {
	case i >= 0 && e.Args[1].Known():
		return e.Args[0], operators[i], e.Args[1]
	case i >= 0 && e.Args[0].Known():
		return e.Args[1], operators[len(operators)-1-i], e.Args[0]
	}
	return e, "", nil
}

// namesIn returns texts of which a column must have one to pass a condition, and whether that is also enough.
func namesIn(e *expr, column int) (set nameSet, exact bool) {
	switch subject, operator, constant := comparison(e); {
	case operator == "=" && isColumn(subject, column):
		return setOf(constant.Value), true
	case e.Kind == algebra.Any && e.Func.Name == "=" && isColumn(e.Args[0], column) && e.Args[1].Kind == algebra.Constant:
		return setOf(e.Args[1].Value.Elements()...), true
	case e.Kind != algebra.And && e.Kind != algebra.Or:
		return nil, false
	}
	exact = true
	for i, arg := range e.Args {
		part, partExact := namesIn(arg, column)
		if exact = exact && partExact; e.Kind == algebra.Or && part == nil {
			return nil, false
		} else if e.Kind == algebra.Or && i > 0 {
			maps.Copy(set, part)
		} else {
			set = set.and(part)
		}
	}
	return set, exact
}

func nanoseconds(micros int64) int64 {
	switch {
	case micros < keys.MinTime/1000:
		return keys.MinTime
	case micros > keys.MaxTime/1000:
		return keys.MaxTime
	}
	return micros * 1000
}

// windowOf is to times what namesIn is to names.
func (p *pusher) windowOf(e *expr) (from, to int64, exact bool) {
	from, to = keys.MinTime, keys.MaxTime
	if e.Kind == algebra.And || e.Kind == algebra.Or {
		exact = true
		for i, arg := range e.Args {
			partFrom, partTo, partExact := p.windowOf(arg)
			if exact = exact && partExact; e.Kind == algebra.Or && i > 0 {
				from, to, exact = min(from, partFrom), max(to, partTo), false
			} else {
				from, to = max(from, partFrom), min(to, partTo)
			}
		}
		return from, to, exact
	}
	subject, operator, constant := comparison(e)
	before, after, near := p.distance(subject)
	if !near || operator == "" || operator == "<>" || value.Endless(constant.Value.Int) {
		return from, to, false
	}
	first, last := constant.Value.Int-before, constant.Value.Int+after
	if !strings.Contains(operator, "=") {
		first, last = first+1, last-1
	}
	if operator[0] != '<' {
		from = nanoseconds(first)
	}
	if operator[0] != '>' {
		to = nanoseconds(last + 1)
	}
	return from, to, isTime(subject)
}

// distance bounds how far a row's time may lie before and after an expression of it, such as its date.
func (p *pusher) distance(e *expr) (before, after int64, near bool) {
	var inner *expr
	zone, length := p.zone, int64(0)
	switch {
	case isTime(e):
		return 0, 0, true
	case e.Type.Category() != value.Times || e.Type == value.Time || e.Kind != algebra.Call:
		return 0, 0, false
	case e.Calls(builtin.CastName) && e.Modifier == 0:
		if inner = e.Args[0]; e.Type == value.Date {
			length = value.Day
		}
	case e.Calls("timezone"):
		inner, zone = e.Args[1], nil
	case e.Calls("date_trunc") && e.Args[0].Known():
		_, unit := value.Unit(e.Args[0].Value.Text)
		if inner, length = e.Args[1], (31*unit.Months+unit.Days)*value.Day+unit.Micros; len(e.Args) == 3 {
			zone = nil
		}
	default:
		return 0, 0, false
	}
	if before, after, near = p.distance(inner); zone != time.UTC {
		before, after = before+value.Day, after+value.Day
	}
	return before, after + length, near
}

// storable lists the names that a column can have.
func (s nameSet) storable(column int) []string {
	longest := [...]int{keys.MaxIDLength, keys.MaxIDLength, keys.MaxChannelLength}[column]
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(name string) bool {
		return len(name) > longest || name == "" && column == algebra.MeterColumn
	})
}

// narrowToFeeders is for a condition on meters that cannot be a selection.
func (p *pusher) narrowToFeeders() {
	meters, _ := namesIn(allOf(p.unchecked), algebra.MeterColumn)
	p.Select.Near = meters.storable(algebra.MeterColumn)
}

// selectNames completes the selection, and reports whether it can have any points.
func (p *pusher) selectNames() bool {
	var lists [3][]string
	for column, set := range p.only {
		if lists[column] = set.storable(column); set != nil && len(lists[column]) == 0 {
			return false
		}
	}
	s := &p.Select
	s.Feeders = algebra.Map(lists[algebra.FeederColumn], func(name string) plan.FeederSpan { return plan.FeederSpan{First: name, Last: name} })
	s.Meters, s.Channels = lists[algebra.MeterColumn], lists[algebra.ChannelColumn]
	s.All, s.Apart = len(s.Feeders)+len(s.Meters) == 0, s.Apart && len(s.Meters) > 0
	return s.From < s.To
}

// takeArguments reads those of totals or increases.
func (p *pusher) takeArguments(args []*expr) {
	p.whole, p.Per, p.Bucket.Zone = map[int]bool{plan.FigureCount: true, plan.FigureEstimated: true}, plan.PerFeeder, p.zone
	if len(p.By) > 0 {
		p.Per = plan.PerSelection
	} else if p.Source == plan.Increases {
		p.Per = plan.PerMeter
	}
	for i, parameter := range algebra.FigureParameters() {
		if args[i] == nil {
			continue
		}
		if !args[i].Known() {
			panic(sqlerr.New(sqlerr.BadParameter, "%s must not be NULL", parameter.Name))
		}
		switch v := args[i].Value; parameter.Name {
		case "every":
			p.Bucket.Months, p.Bucket.Every = bucketLength(v.Span())
		case "since":
			p.Select.From = nanoseconds(v.Int)
		case "until":
			p.Select.To = nanoseconds(v.Int)
		case "per":
			per := slices.Index([]string{plan.PerSelection: "all", plan.PerFeeder: "feeder", plan.PerMeter: "meter"}, v.Text)
			if p.Per = plan.Per(per); per < 0 || p.Per == plan.PerMeter && (p.Source == plan.Loads || len(p.By) > 0) {
				panic(sqlerr.New(sqlerr.BadParameter, "per must be 'all', 'feeder' or, for increases with no by, 'meter'"))
			}
		case "feeders":
			p.only[algebra.FeederColumn] = setOf(v.Elements()...)
		case "meters":
			p.only[algebra.MeterColumn] = setOf(v.Elements()...)
		case "tz":
			p.Bucket.Zone = value.ZoneOrAbbreviation(v.Text)
		}
	}
	// Selecting a meter joins its feeders, which a condition must not do.
	p.selectable, p.Select.Apart = plan.Channel, false
	if p.Per != plan.PerSelection && p.only[algebra.MeterColumn] == nil {
		p.selectable |= plan.Feeder
	}
}

func bucketLength(s value.Span) (months int, every time.Duration) {
	micros := s.Days*value.Day + s.Micros
	if min(s.Months, s.Days, s.Micros) < 0 || (s.Months == 0) == (micros == 0) || micros%value.Second != 0 || 30*s.Months+s.Days+s.Micros/value.Day > century/value.Day {
		panic(sqlerr.New(sqlerr.BadParameter, "every must be whole seconds or whole months, from 1 second to 100 years"))
	}
	return int(s.Months), time.Duration(micros) * time.Microsecond
}
