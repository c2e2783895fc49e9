package attribute

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Period is the times From <= t < To for which a meter's attributes stay the same. keys.MinTime and keys.MaxTime are open bounds.
type Period struct {
	Meter string
	// Feeder is empty if they hold on any.
	Feeder   string
	From, To int64
	// Values go with some names. An empty one is none.
	Values []string
}

// Meter is all the entries of one id, in the order in which they take effect.
type Meter []Entry

// MeterOf sorts them.
func MeterOf(entries []Entry) Meter {
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.From(), b.From()), cmp.Compare(a.Load, b.Load), cmp.Compare(a.Line, b.Line), strings.Compare(a.text, b.text), strings.Compare(a.Feeder, b.Feeder))
	})
	return entries
}

// On returns what holds for its readings on a feeder, in periods that cover all times.
func (m Meter) On(feeder string, ids declared.IDs, names []string) []Period {
	return joined(m.steps(names, func(e *Entry) bool { return e.HoldsOn(feeder, ids) }), func(*Period) string { return feeder })
}

// HoldsOn reports whether it is for its meter's readings on a feeder.
func (e *Entry) HoldsOn(feeder string, ids declared.IDs) bool {
	return e.Feeder == "" || e.Feeder == feeder || ids == declared.IDsUnique || ids == declared.IDsUndeclared && feeder == ""
}

// Periods returns, by feeder and time, those in which it has any attribute. A feeder has its own only where they differ from those of any feeder.
// With unique ids the meter has one history, in which a period has the feeder of its latest row.
func (m Meter) Periods(ids declared.IDs, names []string) []Period {
	isEmpty := func(p Period) bool {
		return !slices.ContainsFunc(p.Values, func(value string) bool { return value != "" })
	}
	ownFeeder := func(p *Period) string { return p.Feeder }
	shared := m.steps(names, func(e *Entry) bool { return e.Feeder == "" || ids == declared.IDsUnique })
	var own []Period
	for _, feeder := range m.feeders(ids) {
		var differing []Period
		for i, p := range m.steps(names, func(e *Entry) bool { return e.Feeder == "" || e.Feeder == feeder }) {
			if !slices.Equal(p.Values, shared[i].Values) {
				differing = append(differing, p)
			}
		}
		own = append(own, joined(differing, func(*Period) string { return feeder })...)
	}
	return append(joined(slices.DeleteFunc(shared, isEmpty), ownFeeder), own...)
}

// feeders returns, in order, those that have a history of their own.
func (m Meter) feeders(ids declared.IDs) (feeders []string) {
	for _, e := range m {
		if e.Feeder != "" && ids != declared.IDsUnique {
			feeders = append(feeders, e.Feeder)
		}
	}
	slices.SortFunc(feeders, keys.CompareIDs)
	return slices.Compact(feeders)
}

// Rows returns those of one load that would give it the same periods.
func (m Meter) Rows(ids declared.IDs, names []string) (rows []Row) {
	for _, feeder := range append([]string{""}, m.feeders(ids)...) {
		begun := false
		for _, p := range m.steps(names, func(e *Entry) bool { return e.Feeder == "" || e.Feeder == feeder || ids == declared.IDsUnique }) {
			// A feeder's rows come later, so each must stand against the row for any feeder at its time.
			if begun = begun || slices.ContainsFunc(m, func(e Entry) bool { return e.From() == p.From && (e.Feeder == feeder || ids == declared.IDsUnique) }); !begun {
				continue
			}
			row := Row{Meter: m[0].Meter, Feeder: feeder, Values: p.Values}
			if p.From != keys.MinTime {
				row.From = time.Unix(0, p.From).UTC()
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// steps returns what some of the entries amount to. It begins a period at the time of each of all.
func (m Meter) steps(names []string, counts func(*Entry) bool) []Period {
	steps := []Period{{From: keys.MinTime, To: keys.MaxTime, Values: make([]string, len(names))}}
	for i := range m {
		e, last := &m[i], &steps[len(steps)-1]
		if from := e.From(); from > last.From {
			last.To = from
			steps = append(steps, Period{Feeder: last.Feeder, From: from, To: keys.MaxTime, Values: slices.Clone(last.Values)})
			last = &steps[len(steps)-1]
		}
		if last.Meter = e.Meter; !counts(e) {
			continue
		}
		last.Feeder = e.Feeder
		for cell := range e.Cells {
			name, value := cell.Split()
			if at := slices.Index(names, name); at >= 0 {
				last.Values[at] = value
			}
		}
	}
	return steps
}

// joined gives steps their feeders, and makes one of those that follow each other and are alike.
func joined(steps []Period, feederOf func(*Period) string) []Period {
	periods := steps[:0]
	for _, p := range steps {
		p.Feeder = feederOf(&p)
		if n := len(periods) - 1; n >= 0 && periods[n].To == p.From && periods[n].Feeder == p.Feeder && slices.Equal(periods[n].Values, p.Values) {
			periods[n].To = p.To
		} else {
			periods = append(periods, p)
		}
	}
	return periods
}
