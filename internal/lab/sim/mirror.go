package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// RunMirroring is RunErasing or RunJoining with a mirror at work. In most runs the ranges' records of changes overflow all the time.
func RunMirroring(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) {
		w.shape.tuning.ChangeBytes = pick(w, 0, 150, 150, 1000)
		var m *mirror
		quiet, ended := false, false
		w.after(0, func() {
			m = w.newMirror()
			m.runErrand(route.Forever, func(c settle.Cluster) {
				for m.errand = c.(*errand); m.violation == nil && !m.errand.done; m.rest(m.upTo(w.shape.faultGap)) {
					if last := quiet; m.checkedPull() && last {
						return
					}
					m.restartIfStranded()
				}
			}, func() { ended = true; w.complain(m.violation) })
		})
		pick(w, erasing, erasing, joining)(w, seed)
		if quiet = true; !w.runUntil(healLimit, func() bool { return ended }) {
			w.failf("the mirror's last pull never ended")
		}
	})
}

// mirror keeps a copy of all points, and feeds it only with changes. It borrows the analyst's way to run the query engine.
type mirror struct {
	*analyst
	// of is what it copies. A pull of one feeder takes no pins.
	of     plan.Select
	points map[point]float64
	cursor string
	// given are the points that the last pull gave.
	given map[point]bool
}

func (w *world) newMirror() *mirror {
	return &mirror{analyst: &analyst{w: w, client: w.newClient()}, of: plan.Select{All: true, From: keys.MinTime, To: keys.MaxTime}, points: map[point]float64{}}
}

// pull stops short after a number of steps, unless that is negative. It keeps the cursor however it ends.
func (m *mirror) pull(steps int) error {
	pull := query.Changes(context.Background(), m, m.of, m.cursor)
	defer pull.Close()
	for m.given = map[point]bool{}; steps != 0 && pull.Next(); steps-- {
		if deletion := pull.Deletion(); deletion != nil {
			m.w.counts["deletions pulled"]++
			maps.DeleteFunc(m.points, func(p point, _ float64) bool {
				from, to := deletion.Window([]byte(p.Key()))
				return from <= p.time && p.time < to
			})
			continue
		}
		eachPoint(pull.Columns(), func(p point, value float64) {
			if m.given[p] {
				m.violation = fmt.Errorf("a pull gave %v twice", p)
			}
			m.points[p], m.given[p] = value, true
		})
	}
	m.cursor = pull.Cursor()
	m.w.logf("the mirror pulled %d points: %v", len(m.given), pull.Err())
	return pull.Err()
}

func eachPoint(c *read.Columns, take func(point, float64)) {
	for i, at := range c.Times {
		take(point{keys.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}, at}, c.Values[i])
	}
}

// export returns nil if it fails.
func (m *mirror) export() map[point]float64 {
	all := map[point]float64{}
	rows := query.Read(context.Background(), m, read.Request{Spans: query.Request(&m.of).Spans, From: keys.MinTime, To: keys.MaxTime})
	for rows.Next() {
		eachPoint(rows.Columns(), func(p point, value float64) { all[p] = value })
	}
	if rows.Err() != nil {
		return nil
	}
	return all
}

// checkedPull pulls between two exports, and reports whether all three succeeded. The copy must then have whatever the two agree on, and no older value.
func (m *mirror) checkedPull() bool {
	w := m.w
	if m.chance(0.3) {
		_ = m.pull(m.rand.IntN(20))
		m.rest(m.upTo(time.Second))
	}
	before := m.export()
	if err := m.pull(-1); err != nil {
		m.noteFailure(err)
		return false
	}
	after := m.export()
	if before == nil || after == nil {
		return false
	}
	var wrong []string
	for p, value := range before {
		if hasValue(after, p, value) && !isIn(m.points, p) {
			wrong = append(wrong, fmt.Sprintf("lacks %v = %v", p, value))
		}
	}
	for p, value := range m.points {
		if !hasValue(before, p, value) && !hasValue(after, p, value) && !m.given[p] {
			wrong = append(wrong, fmt.Sprintf("still has %v = %v", p, value))
		}
	}
	if w.counts["pulls checked"]++; len(wrong) > 0 {
		m.violation = fmt.Errorf("after a pull the mirror %s, and is wrong about %d points in all", slices.Min(wrong), len(wrong))
	}
	return true
}

func hasValue(points map[point]float64, p point, value float64) bool {
	return isIn(points, p) && points[p] == value
}

func isIn(points map[point]float64, p point) bool {
	_, has := points[p]
	return has
}

func (m *mirror) noteFailure(err error) {
	switch w := m.w; {
	case errors.Is(err, route.ErrUnavailable) || errors.Is(err, errErrandEnded):
		w.counts["pulls failed"]++
	case errors.Is(err, query.ErrStaleCursor) && (w.lossAccepted || w.shape.tuning.ChangeBytes != 0 && strings.Contains(err.Error(), "too old")):
		w.counts["cursors refused"]++
		m.points, m.cursor = map[point]float64{}, ""
	default:
		m.violation = err
	}
}
