package csvimport

import (
	"slices"

	"github.com/parquet-go/parquet-go"

	"meterline/internal/points/keys"
)

// A sequel is a row of Parquet that differs from the one above only in a likely time and in finite readings, all stored as numbers.
// Once that row has passed, its names and side columns need no second look, so a sequel need not be spelt and parsed. That halves a sorted file's cost.
// A sequel that calls for any note or error is left to be read as any row is.

// sequelUnit returns zero if a layout's times or readings are not such plain numbers.
func (u *columnUse) sequelUnit(l *layout) int64 {
	o, times := l.times.options, &u.columns[l.timeColumn]
	switch {
	case l.slotted, l.clockColumn != none, l.suffixColumn != none, len(l.copies) > 0, o.PeriodEdge.chosen(), o.Midnight == DayEnd,
		slices.ContainsFunc(l.sides, func(s sideColumn) bool { return s.role == rowNumber }),
		slices.ContainsFunc(l.values, func(v valueColumn) bool { return !u.isNumber[v.index] }):
		return 0
	case times.kind == integerCells:
		return int64(l.times.parser.format.unit())
	case times.kind != timeCells:
		return 0
	case times.stored == parquet.Int96 || u.nanosColumn != none:
		return 1
	}
	return times.unit
}

// findSequels goes by all but the readings.
func (s *storedRows) findSequels() {
	u := s.use
	if clear(s.sequel); u.timeUnit == 0 {
		return
	}
	c, cells := u.times(s)
	first, end := year1990/u.timeUnit, year2100/u.timeUnit
	for i := 1; i < s.count; i++ {
		count := c.integer(&cells[i])
		if c.stored == parquet.Int96 {
			seconds, nanos := c.instant(&cells[i])
			count = min(max(seconds, 0), year2100/1e9)*1e9 + nanos
		}
		s.times[i], s.sequel[i] = count*u.timeUnit, !cells[i].IsNull() && count >= first && count < end
	}
	for _, column := range u.needed {
		if column == u.timeColumn || column == u.nanosColumn || u.isNumber[column] {
			continue
		}
		c, cells := &u.columns[column], s.columns[column]
		for i := 1; i < s.count; i++ {
			s.sequel[i] = s.sequel[i] && c.same(&cells[i], &cells[i-1])
		}
	}
}

// deliverSequels follows the delivery of a row, and moves its line on to the last that it takes.
func (r *reader) deliverSequels(above *row) error {
	s := above.block
	if s == nil || len(r.readings) == 0 {
		return nil
	}
	i := above.line - s.line
	if i == s.count || !s.sequel[i] || r.parseNames(above) != nil { // which notes that two rows together have these names
		return nil
	}
	var room [8]string
	channels := room[:0]
	for _, v := range r.values {
		if channels = append(channels, joinChannel(v.channel, r.source.Channel)); len(channels[len(channels)-1]) > keys.MaxChannelLength {
			return nil
		}
	}
	at := &r.moments[0].at
	local := at.local
	for ; i < s.count && s.sequel[i]; i++ {
		numbers, readings := s.numbers[i*len(s.columns):], r.readings[:0]
		for n := range r.values {
			if number := numbers[r.values[n].index]; number.exact && r.numbers.keeps(number.value) {
				readings = append(readings, reading{channels[n], number.value})
			}
		}
		if r.readings = readings; len(readings) == 0 || r.times.place(at, stamp{s.times[i], local}) != nil ||
			local && r.options.Midnight == "" && r.midnights.add(above.line+1, at.wall, r.source) != nil {
			return nil
		}
		above.line++
		r.report.Rows, r.report.Points, r.report.EmptyCells = r.report.Rows+1, r.report.Points+len(readings), r.report.EmptyCells+len(r.values)-len(readings)
		if err := r.clock.deliver(above.line, at, &r.source, readings); err != nil {
			return err
		}
	}
	return nil
}
