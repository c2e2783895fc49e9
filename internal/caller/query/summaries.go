package query

import (
	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/lanes"
)

// summaries joins the buckets that frames, ranges and feeders have cut.
type summaries struct {
	query  *read.Query
	folder digest.Folder
	// held waits for the next part, which may continue its last bucket.
	held, fresh read.Part
	// merging is set for a summary by meter in which a reading has one value.
	merging *merging
}

func newSummaries(q *read.Query, request *read.Request) *summaries {
	s := &summaries{query: q, folder: digest.Folder{Buckets: &request.Digest.Buckets}}
	if len(request.Meters) > 0 && !request.EveryValue {
		s.merging = &merging{query: q, times: stretch{request.From, request.To}}
	}
	return s
}

// merging turns the points of meters that are on several feeders into rows, and passes on the keepers' rows of the others.
type merging struct {
	query *read.Query
	times stretch
	// rows is made when it is first needed. It has those of series, which goes on while open is set.
	rows   *lanes.Merged
	series keys.Series
	open   bool
	// next has been read, and is waiting its turn if ahead is set.
	next  read.Part
	ahead bool
}

func (m *merging) nextPart(out *read.Part) progress {
	for p := &m.next; ; {
		if m.rows != nil {
			if feeder, rows := m.rows.Take(); len(rows) > 0 {
				out.Form, out.Series, out.Rows = read.KeptForm, m.series, append(out.Rows[:0], rows...)
				out.Feeder = feeder
				return ready
			}
		}
		state := ready
		if !m.ahead {
			state = nextPart(m.query, p)
		}
		switch m.ahead = false; {
		case m.open && (state == finished || state == ready && (p.Meter != m.series.Meter || p.Channel != m.series.Channel)):
			m.rows.Finish()
			m.open, m.ahead = false, state == ready
		case state != ready:
			return state
		case p.Form == read.PointsForm && !m.query.FollowsMeters():
			out.Form, out.Series, out.Points = read.PointsForm, p.Series, p.Points
			return ready
		case p.Form == read.KeptForm:
			out.Form, out.Series, out.Rows, p.Rows = read.KeptForm, p.Series, p.Rows, out.Rows
			return ready
		default:
			if m.rows == nil {
				m.rows = lanes.NewMerged(*m.query.Spec(), m.times.from, m.times.to)
			}
			m.series, m.open = p.Series, true
			m.rows.Add(p.Feeder, p.Points.Times, p.Points.Values)
		}
	}
}

func (s *summaries) next(out *read.Digested) progress {
	for {
		switch state := s.nextPart(&s.fresh); {
		case state == waiting || state == finished && len(s.held.Rows) == 0:
			return state
		case state == finished:
			*out, s.held.Rows = s.held.Digested, nil
			return ready
		case s.fresh.Form == read.PointsForm:
			s.fresh.Rows = s.folder.Points(s.fresh.Rows[:0], s.fresh.Points.Times, s.fresh.Points.Values)
		}
		if n := len(s.held.Rows) - 1; n >= 0 && s.continues() && s.held.Rows[n].Start == s.fresh.Rows[0].Start {
			s.held.Rows[n].Merge(s.fresh.Rows[0].Summary)
			s.fresh.Rows[0], s.held.Rows = s.held.Rows[n], s.held.Rows[:n]
		}
		s.held, s.fresh = s.fresh, s.held
		if *out = s.fresh.Digested; len(out.Rows) > 0 {
			return ready
		}
	}
}

func (s *summaries) nextPart(out *read.Part) progress {
	if s.merging != nil {
		return s.merging.nextPart(out)
	}
	return nextPart(s.query, out)
}

func (s *summaries) continues() bool {
	a, b := &s.held, &s.fresh
	return a.Channel == b.Channel && a.Meter == b.Meter && (s.query.FollowsMeters() || a.Feeder == b.Feeder)
}
