package exchange

import (
	"cmp"
	"slices"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
)

// An exchange holds on the feeder that it was declared for, and on all that the ids join to that one.
// On any other the id may be a namesake's, so there it holds only if it fits the readings around it.

// bearsOn reports whether the ids alone make a record a feeder's.
func (r Record) bearsOn(feeder string, ids declared.IDs) bool {
	return r.Scope != Replaced && (r.Feeder == feeder || turns.Joined(ids, r.Feeder, feeder))
}

// MayTravel reports whether a record can hold on other feeders than its own.
func (r Record) MayTravel(ids declared.IDs) bool {
	return r.Scope == Open || r.Scope == Confined && ids != declared.IDsPerFeeder
}

// byEvent returns the records that pass a test, with those of each exchange together.
func (m *Meter) byEvent(pass func(Record) bool) (events [][]Record) {
	var records []Record
	for _, r := range m.Records {
		if pass(r) {
			records = append(records, r)
		}
	}
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Time, b.Time)) })
	for from, to := 0, 1; from < len(records); to++ {
		if to == len(records) || records[to].Event != records[from].Event {
			events, from = append(events, records[from:to:to]), to
		}
	}
	return events
}

// Joined returns the exchanges that hold on a feeder by the ids alone. One is Marked if its records differ, or it may be a namesake's.
func (m *Meter) Joined(feeder string, ids declared.IDs) (holding []Record) {
	for _, records := range m.byEvent(func(r Record) bool { return r.bearsOn(feeder, ids) }) {
		// Among several named feeders, one with no feeder may be a namesake's, and gives way to a feeder's own.
		own := slices.IndexFunc(records, func(r Record) bool { return r.Feeder == feeder && r.Live() })
		if own >= 0 && ids == declared.IDsUndeclared && feeder != "" && len(m.Feeders) > 2 {
			records = records[own : own+1]
		}
		unplaced := slices.ContainsFunc(records, func(r Record) bool { return r.Feeder == "" && r.Live() })
		// Before version 6, naming its feeder withdrew an exchange from the empty one, which is no difference.
		records = slices.DeleteFunc(records, func(r Record) bool { return !r.Live() && !unplaced && (ids != declared.IDsUnique || r.Feeder == "") })
		at := slices.IndexFunc(records, Record.Live)
		if at < 0 {
			continue
		}
		r := records[at]
		differ := slices.ContainsFunc(records, func(other Record) bool { return !other.sameReadings(r) })
		if differ || ids != declared.IDsUnique && unplaced && feeder != "" && len(records) == 1 && len(m.Feeders) > 2 {
			r = r.Marked()
		}
		holding = append(holding, r)
	}
	return holding
}

// Foreign returns the live records that hold on a feeder only if they fit. What has been declared or withdrawn for that feeder comes first.
func (m *Meter) Foreign(feeder string, ids declared.IDs) (foreign []Record) {
	if ids == declared.IDsUnique || len(m.Feeders) == 1 && m.Feeders[0] == feeder {
		return nil
	}
	decided := map[Event]bool{}
	for _, r := range m.Records {
		if r.bearsOn(feeder, ids) && (r.Feeder == feeder || r.Live()) {
			decided[r.Event] = true
		}
	}
	for _, r := range m.Records {
		if r.Live() && r.MayTravel(ids) && !decided[r.Event] {
			foreign = append(foreign, r)
		}
	}
	return foreign
}
