package route

import (
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// merging turns the points of meters that are on several feeders into rows, and passes on the keepers' rows of the others.
type merging struct {
	query *Query
	// rows is made when it is first needed. It has those of series, which goes on while open is set.
	rows   *digest.Merged
	series keys.Series
	open   bool
	// next has been read, and is waiting its turn if ahead is set.
	next  part
	ahead bool
}

func (m *merging) nextPart(out *part) progress {
	for p := &m.next; ; {
		if m.rows != nil {
			if feeder, rows := m.rows.Take(); len(rows) > 0 {
				out.form, out.Series, out.Rows = keptForm, m.series, append(out.Rows[:0], rows...)
				out.Feeder = feeder
				return ready
			}
		}
		state := ready
		if !m.ahead {
			state = m.query.nextPart(p)
		}
		switch m.ahead = false; {
		case m.open && (state == finished || state == ready && (p.Meter != m.series.Meter || p.Channel != m.series.Channel)):
			m.rows.Finish()
			m.open, m.ahead = false, state == ready
		case state != ready:
			return state
		case p.form == pointsForm && !m.query.idRule.joins():
			out.form, out.Series, out.points = pointsForm, p.Series, p.points
			return ready
		case p.form == keptForm:
			out.form, out.Series, out.Rows, p.Rows = keptForm, p.Series, p.Rows, out.Rows
			return ready
		default:
			if q := m.query; m.rows == nil {
				spec := *q.digest
				spec.IDs = q.idRule.ids
				m.rows = digest.NewMerged(spec, q.selection.From, q.selection.To)
			}
			m.series, m.open = p.Series, true
			m.rows.Add(p.Feeder, p.points.Times, p.points.Values)
		}
	}
}
