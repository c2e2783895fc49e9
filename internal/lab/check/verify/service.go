package verify

import (
	"slices"

	"meterline/internal/lab/check/history"
)

// majority is three of a range's five seats.
const majority = 3

// checkService requires a call to succeed unless it has an excuse. needs gives the keys that it depends on.
// It reports whether the call was owed service.
func (c *checker) checkService(tally *Tally, call history.Call, succeeded bool, needs func() []interval) bool {
	if call.Hasty {
		return false
	}
	var down []string
	since, cause := call.Start, "no fault"
	for _, f := range c.timeline.faults {
		if f.start > call.End {
			break
		}
		if f.Overload && call.Start < f.end+Relief {
			if !succeeded {
				c.report.Shed++
			}
			return false
		}
		if len(f.Down) > 0 && !f.Planned && call.Start < f.from+Failover {
			return false
		}
		if call.Start < f.end || !f.Planned && call.Start < f.end+Recovery {
			down, since, cause = append(down, f.Down...), min(since, f.start), f.Kind
		}
	}
	slices.Sort(down)
	down = slices.Compact(down)
	if slices.Contains(down, call.Gateway) {
		return false
	}
	if lost := c.timeline.rangesWith(down, since, call.End); len(lost) > 0 {
		for _, need := range needs() {
			if slices.ContainsFunc(lost, need.meets) {
				return false
			}
		}
	}
	tally.Owed++
	if len(down) > 0 {
		tally.OwedInFault++
	}
	if !succeeded {
		c.report.violate(NoService, call.ID, "call %s during or after %s, with %v down: %s", call, cause, down, call.Error)
	}
	return true
}

func (c *checker) writeNeeds(w *history.Write) []interval {
	var needs []interval
	for _, run := range w.Runs {
		needs = append(needs, keysOf(directory, run.Meter), keysOf(points, run.Feeder, run.Meter))
	}
	return needs
}

func (c *checker) readNeeds(r *history.Read) []interval {
	q := r.Query
	if len(q.Meters) == 0 {
		needs := []interval{under(points, []string{q.FirstFeeder}, []string{q.LastFeeder})}
		if q.Increase {
			for _, s := range c.model.selected(q) {
				if slices.ContainsFunc(s.versions, func(v version) bool { return v.write.Start <= r.End }) {
					needs = append(needs, keysOf(directory, s.Meter))
				}
			}
		}
		return needs
	}
	var needs []interval
	for _, meter := range q.Meters {
		needs = append(needs, keysOf(directory, meter))
		for _, s := range c.model.byMeter[meter] {
			needs = append(needs, keysOf(points, s.Feeder, meter))
		}
		if q.FirstFeeder != "" {
			needs = append(needs, under(points, []string{q.FirstFeeder, meter}, []string{q.LastFeeder, meter}))
		}
	}
	return needs
}

func keysOf(s space, names ...string) interval { return under(s, names, names) }

// checkMinority looks at writes that began and ended inside a partition. A
// gateway reaches its own side, and the Go client every side. Each point needs
// one of those to have had a majority of its range.
func (c *checker) checkMinority(w *history.Write) {
	for _, f := range c.timeline.faults {
		if len(f.Sides) == 0 || w.Start < f.from || w.End > f.until {
			continue
		}
		var writable []interval
		for _, side := range f.Sides {
			if w.Gateway == "" || w.Seatless || slices.Contains(side, w.Gateway) {
				writable = append(writable, c.timeline.rangesWith(side, f.start, w.End)...)
			}
		}
		i := slices.IndexFunc(w.Runs, func(run history.Run) bool {
			return slices.ContainsFunc(run.Times, func(t int64) bool { return !anyHolds(writable, pointPlace(run.Series, t)) })
		})
		if i < 0 {
			continue
		}
		c.report.MinorityWrites++
		if w.Outcome == history.Acknowledged {
			c.report.violate(MinorityAck, w.ID, "write %s during %s, with sides %v, could reach no majority for %s", w.Call, f.Kind, f.Sides, w.Runs[i].Series)
		}
	}
}
