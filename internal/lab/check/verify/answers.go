package verify

import (
	"cmp"
	"math"
	"slices"

	"meterline/internal/lab/check/history"
)

// checkCall checks how a read ended, and reports whether it was owed service.
func (c *checker) checkCall(r *history.Read, needs func() []interval) bool {
	c.report.Reads.count(r.Call, r.Runs)
	c.report.countAnswer(r)
	if r.Garbled {
		c.report.violate(Garbled, r.ID, "read %s: %s", r.Call, r.Error)
	}
	return c.checkService(&c.report.Reads, r.Call, r.Outcome == history.Complete, needs)
}

// checkContents checks the points that an answer has, even one that then failed.
func (c *checker) checkContents(r *history.Read) {
	c.checkOrder(r)
	for _, run := range r.Runs {
		c.checkRun(r, run)
	}
}

func (c *checker) checkRun(r *history.Read, run history.Run) {
	s, selected := c.model.series[run.Series], selects(r.Query, run.Series)
	if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
	}
	var keys []key
	for i, t := range run.Times {
		if !selected || t < r.Query.From || t >= r.Query.To {
			c.report.violate(Invented, r.ID, "read %s returned %s, which it did not ask for", r.Call, describe(run.Series, t))
			continue
		}
		bits := math.Float64bits(run.Values[i])
		var source *history.Call
		if len(keys) > 1 && keys[1].time == t { // Usually the next key, which saves a search.
			keys = keys[1:]
		} else {
			keys = s.from(t)
		}
		if len(keys) > 0 && keys[0].time == t {
			source = keys[0].source(bits, r.End)
		}
		switch {
		case source == nil:
			c.report.violate(Invented, r.ID, "read %s returned %s = %v, which nobody had written", r.Call, describe(run.Series, t), run.Values[i])
		case source.Outcome == history.Refused:
			c.report.violate(RefusedSeen, r.ID, "read %s returned %s from write %s: %s", r.Call, describe(run.Series, t), source, source.Error)
		case keys[0].removals != nil:
			c.checkErased(r, s, &keys[0], bits)
		default:
			keys[0].oweAfter(&r.Call)
			keys[0].sight(r, register{true, bits})
		}
	}
}

// checkOrder requires points to ascend strictly. In an answer by meter the
// feeder sorts last, and feeders that share a time must differ in value.
func (c *checker) checkOrder(r *history.Read) {
	compareSeries := compareByFeeder
	if len(r.Query.Meters) > 0 {
		compareSeries = compareByMeter
	}
	var (
		last     history.Series
		lastTime int64
		values   []uint64 // of the points at lastTime
	)
	for _, run := range r.Runs {
		seriesOrder, feederOrder := compareSeries(run.Series, last), compareIDs(run.Feeder, last.Feeder)
		for i, t := range run.Times {
			order, bits := cmp.Or(seriesOrder, cmp.Compare(t, lastTime)), math.Float64bits(run.Values[i])
			switch {
			case len(values) == 0 || order > 0:
				values = values[:0]
			case order < 0 || feederOrder < 0:
				c.report.violate(Disorder, r.ID, "read %s returned %s after %s", r.Call, describe(run.Series, t), describe(last, lastTime))
			case feederOrder == 0 || slices.Contains(values, bits):
				c.report.violate(Duplicate, r.ID, "read %s returned %s twice", r.Call, describe(run.Series, t))
			}
			last, lastTime, values = run.Series, t, append(values, bits)
			seriesOrder, feederOrder = 0, 0
		}
	}
}

// checkCompleteness checks the points that an answer lacks.
func (c *checker) checkCompleteness(r *history.Read) {
	gaps, ok := c.parseGaps(r)
	if r.Outcome == history.Failed || !ok {
		return
	}
	switch q := r.Query; {
	case q.Integrates():
		c.checkTotals(r)
		return
	case q.Every > 0:
		c.checkSummaries(r)
		return
	}
	var latest map[history.Series]int64
	if r.Query.Latest {
		latest = c.checkLatest(r)
	}
	returned := map[history.Series][]int64{}
	for _, run := range r.Runs {
		returned[run.Series] = append(returned[run.Series], run.Times...)
	}
	for _, s := range c.model.selected(r.Query) {
		if len(r.Query.Meters) > 0 && anyHolds(gaps, place{directory, []string{s.Meter, s.Feeder}, false, 0}) {
			continue
		}
		times := returned[s.Series]
		slices.Sort(times)
		keys := s.from(r.Query.From)
		if t, given := latest[asAsked(r.Query, s.Series)]; given {
			keys = s.from(t + 1)
		}
		s.mu.Lock()
		for i := 0; i < len(keys) && keys[i].time < r.Query.To; i++ {
			k := &keys[i]
			if len(gaps) > 0 && anyHolds(gaps, pointPlace(s.Series, k.time)) {
				continue
			}
			k.audited = k.audited || r.Start > max(k.due, c.timeline.calm)
			for len(times) > 0 && times[0] < k.time {
				times = times[1:]
			}
			if (len(times) == 0 || times[0] != k.time) && !underAnotherFeeder(r, s, k) {
				c.checkAbsence(r, s, k)
			}
		}
		s.mu.Unlock()
	}
}

// checkLatest returns the time of each series' one reading. The answer says that there is none after it.
func (c *checker) checkLatest(r *history.Read) map[history.Series]int64 {
	latest := map[history.Series]int64{}
	for _, run := range r.Runs {
		s := asAsked(r.Query, run.Series)
		for _, t := range run.Times {
			if other, given := latest[s]; given && other != t {
				c.report.violate(Duplicate, r.ID, "read %s gave two last readings of %s", r.Call, s)
			}
			latest[s] = t
		}
	}
	c.report.add(&c.report.LastReadings, len(latest))
	return latest
}

// asAsked leaves out the feeder where a query follows meters across feeders.
func asAsked(q history.Query, s history.Series) history.Series {
	if len(q.Meters) > 0 {
		s.Feeder = ""
	}
	return s
}

func (c *checker) checkAbsence(r *history.Read, s *series, k *key) {
	if !k.owedTo(r.Call) {
		k.sight(r, register{})
		return
	}
	rule := Unseen
	if r.Outcome == history.Partial {
		rule = OutsideGap
	} else if k.acknowledgedBefore(r.Start) {
		rule = Missing
	}
	c.report.violate(rule, r.ID, "read %s lacks %s, due since call #%d ended at %.3fs; gaps %v",
		r.Call, describe(s.Series, k.time), k.witness, k.due.Seconds(), r.Gaps)
}

// underAnotherFeeder reports whether an answer by meter gave this reading once for two feeders.
func underAnotherFeeder(r *history.Read, s *series, k *key) bool {
	return len(r.Query.Meters) > 0 && slices.ContainsFunc(r.Runs, func(run history.Run) bool {
		if run.Meter != s.Meter || run.Channel != s.Channel {
			return false
		}
		i, found := slices.BinarySearch(run.Times, k.time)
		return found && k.source(math.Float64bits(run.Values[i]), r.End) != nil
	})
}

func (c *checker) parseGaps(r *history.Read) (gaps []interval, ok bool) {
	if r.Outcome != history.Partial {
		return nil, true
	}
	if !r.Query.AllowPartial || len(r.Gaps) == 0 {
		c.report.violate(BadMark, r.ID, "read %s names %d gaps; asked for a partial answer: %v", r.Call, len(r.Gaps), r.Query.AllowPartial)
		return nil, false
	}
	for _, words := range r.Gaps {
		gap, err := parseInterval(words)
		if err != nil {
			c.report.violate(BadMark, r.ID, "read %s: %v", r.Call, err)
			return nil, false
		}
		gaps = append(gaps, gap)
	}
	return gaps, true
}

func anyHolds(intervals []interval, p place) bool {
	return slices.ContainsFunc(intervals, func(i interval) bool { return i.holds(p) })
}
