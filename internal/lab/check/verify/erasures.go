package verify

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meterline/internal/lab/check/history"
)

// clockSlack is how far a range's horizon may be from what the recorder's clock makes of the retention.
const clockSlack = 15 * time.Second

// removal is what a delete or a retention may do to the points that it selects, and what it must.
type removal struct {
	call history.Call
	// It may take points before mayTo at any moment from the call's start until this.
	until time.Duration
	mayTo int64
	// Once acknowledged, it has taken those before mustTo whose writes were over by writtenBy.
	mustTo    int64
	writtenBy time.Duration
}

// addErasures gives each key the removals that select it.
func (c *checker) addErasures(h *history.History) {
	erasures := slices.SortedFunc(slices.Values(h.Erasures), func(a, b history.Erasure) int { return cmp.Compare(a.Start, b.Start) })
	for i, e := range erasures {
		if e.Outcome == history.Acknowledged {
			c.report.Erasures++
		}
		if e.Outcome == history.Refused || e.SetsRetention && e.Period == 0 {
			continue
		}
		r := &removal{call: e.Call, until: e.End, mayTo: e.Query.To, mustTo: e.Query.To, writtenBy: e.Start}
		selected, from := c.model.selected(e.Query), e.Query.From
		if e.SetsRetention {
			r, selected, from = expiry(h.Epoch, &e, erasures[i+1:]), c.model.byFeeder, math.MinInt64
			c.expiries = append(c.expiries, r)
		} else if e.Outcome != history.Acknowledged {
			r.until = never
		}
		for _, s := range selected {
			for keys := s.from(from); len(keys) > 0 && keys[0].time < r.mayTo; keys = keys[1:] {
				// A delete may take effect more than once while it runs, so no order of single steps describes these keys.
				keys[0].removals, keys[0].sightings = append(keys[0].removals, r), nil
			}
		}
	}
}

// expiry describes a retention. It holds until the next is begun, and may until a later one is acknowledged.
func expiry(epoch time.Time, e *history.Erasure, later []history.Erasure) *removal {
	r := &removal{call: e.Call, until: never, mayTo: math.MaxInt64, writtenBy: never}
	r.mustTo = epoch.Add(e.Start - e.Period - clockSlack).UnixNano()
	for _, next := range later {
		if !next.SetsRetention {
			continue
		}
		if r.writtenBy = min(r.writtenBy, next.Start); next.Outcome == history.Acknowledged && next.Start > e.End {
			r.until, r.mayTo = next.End, epoch.Add(next.End-e.Period+clockSlack).UnixNano()
			break
		}
	}
	return r
}

// owedTo reports whether a read must find the key.
func (k *key) owedTo(read history.Call) bool {
	if k.removals == nil {
		return k.due < read.Start
	}
	return slices.ContainsFunc(k.versions, func(v version) bool {
		return v.write.Outcome == history.Acknowledged && v.write.End < read.Start &&
			!slices.ContainsFunc(k.removals, func(r *removal) bool { return r.call.Start <= read.End && r.until >= v.write.Start })
	})
}

// removedBefore returns a call that had surely removed a version when a read began, or nil.
func (k *key) removedBefore(v version, read history.Call) *history.Call {
	// A gateway may take up a request at any time after its sender has given up.
	if v.write.Outcome == history.Unknown && v.write.Gateway != "" {
		return nil
	}
	for _, r := range k.removals {
		if r.call.Outcome == history.Acknowledged && r.call.End < read.Start && k.time < r.mustTo && v.write.End < r.writtenBy {
			return &r.call
		}
	}
	return nil
}

// checkErased checks a value that was written to a key which some removal selects.
func (c *checker) checkErased(r *history.Read, s *series, k *key, bits uint64) {
	same := func(value float64) bool { return math.Float64bits(value) == bits }
	if slices.ContainsFunc(k.appendVisible(nil, r.Call), same) {
		return
	}
	for _, v := range k.versions {
		if by := k.removedBefore(v, r.Call); by != nil && v.bits == bits {
			c.report.violate(Resurrected, r.ID, "read %s returned %s from write %s, which call %s had removed", r.Call, describe(s.Series, k.time), v.write, by)
			return
		}
	}
	c.report.violate(Stale, r.ID, "read %s returned a value of %s that had been replaced", r.Call, describe(s.Series, k.time))
}

// checkAges requires a reason for each write that was refused for its age.
func (c *checker) checkAges() {
	for _, w := range c.tooOld {
		if !slices.ContainsFunc(c.expiries, func(r *removal) bool { return r.call.Start <= w.End && w.Start <= r.until && w.oldest < r.mayTo }) {
			c.report.violate(ExpiredEarly, w.ID, "write %s was refused for its age, with no retention that reaches it: %s", w.Call, w.Error)
		}
	}
}

type oldWrite struct {
	history.Call
	oldest int64
}

func (c *checker) noteTooOld(w *history.Write) {
	old := oldWrite{w.Call, math.MaxInt64}
	for _, run := range w.Runs {
		old.oldest = min(old.oldest, slices.Min(run.Times))
	}
	c.tooOld = append(c.tooOld, old)
	c.report.TooOld++
}
