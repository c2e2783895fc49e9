package workload

import "meterline/internal/points/meters"

// In a real outage some meters come back on a neighbouring feeder, and send what they missed under the old one.
const (
	switchedPercent = 20
	// SwitchedDays is the history that they have. Of that, they missed the hours before the stricken feeders' own.
	SwitchedDays = 4
	missedSlots  = 12 * meters.SlotsPerHour
	// districtFeeders adjacent ones make a district.
	districtFeeders = 4
)

// Earlier returns the slots from <= s < to that a switched meter sent before it fell silent. They are none for any other.
func (d *Dataset) Earlier(meter int, m *meters.Meter) (from, to meters.Slot) {
	if !m.Switched || d.IsLong(meter) || d.Installed(meter) > 0 {
		return 0, 0
	}
	return d.EarlierEnd() - SwitchedDays*meters.SlotsPerDay, d.EarlierEnd()
}

// EarlierEnd returns the slot after all history that lies before the backlog, or zero if there is none.
func (d *Dataset) EarlierEnd() meters.Slot {
	if d.Switch {
		return d.RecentStart() - missedSlots
	}
	return d.SamplesEnd()
}

// historyOf returns a meter's stretches, but for the thinned years.
func (d *Dataset) historyOf(meter, home int) [2]Stretch {
	all := [2]Stretch{1: {meter, d.HistoryStart(meter, home), d.Epoch}}
	if d.Switch && d.isStricken(home) {
		all[0].Meter = meter
		all[0].From, all[0].To = d.Earlier(meter, new(d.Fleet.Meter(meter)))
	}
	return all
}

// district widens a query of one stricken feeder to its district.
func (d *Dataset) district(q Query) Query {
	first := q.Index - (q.Index-d.strickenFirst)%districtFeeders
	q.Index, q.ID, q.More = first, FeederID(first), min(districtFeeders, d.Fleet.Feeders()-first)-1
	return q
}

// Feeders returns a query for each that it has.
func (q Query) Feeders() (each []Query) {
	for i := range q.More + 1 {
		one := q
		one.Index, one.ID, one.More = q.Index+i, FeederID(q.Index+i), 0
		each = append(each, one)
	}
	return each
}
