package query

import (
	"cmp"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// A register that is read seldom, or has been dark, has too few readings in an increase's margins to give its steps in the window.
// The search finds the times of its nearest readings on each side, however far off, and the increase reads it that far.

// maxFarRegisters bounds the series that one answer reads so. Past it, every figure is an estimate.
const maxFarRegisters = 250_000

// An id with over maxVisited other feeders is not looked for on them.
const maxVisited = 16

// filed names a reading.
type filed struct {
	lane keys.Series
	time int64
}

// step is two readings with none between them on some feeders, which crosses an end of the window.
type step struct {
	from, to filed
	// reach has it, and the readings that it is judged by.
	reach timeline.Period
	// visits are a reading each of the id's other feeders that report meanwhile, which may be a namesake's.
	visits []filed
}

// scoutBeyond looks into the series that have readings after the margins, and none within them.
func (s *outageSearch) scoutBeyond() error {
	r := s.increase
	if s.later[1].empty() {
		return nil
	}
	ends := &digest.Spec{Kind: digest.Ends, Window: digest.Window{From: r.From, To: r.From}, Increase: true}
	rows := s.run.readWhatIsLeft(read.Request{Meters: r.Meters, Spans: r.Spans, Channels: r.Channels, From: s.earlier[0].from, To: s.later[2].to, Digest: ends})
	defer rows.Close()
	for last, met := (keys.Series{}), false; rows.Next(); {
		d := rows.Digested()
		if len(d.Edges) == 0 || met && d.Series == last {
			continue
		}
		if last, met = d.Series, true; d.Edges[0] < s.later[0].to {
			continue
		}
		if err := s.suspect(d.Series); err != nil {
			return err
		}
	}
	err := s.endRead(rows)
	for _, gap := range rows.Gaps() {
		err = cmp.Or(err, s.lackRows(gap)) // it may hide any meter's return
	}
	return err
}

// suspect takes a series that may need more than the margins.
func (s *outageSearch) suspect(series keys.Series) error {
	if s.suspects = append(s.suspects, series); len(s.suspects) < seriesPerLook {
		return nil
	}
	defer s.forget()
	return s.findReaches()
}

// findReaches makes those of the suspects so far that need it Far.
func (s *outageSearch) findReaches() error {
	r, suspects := s.increase, s.suspects
	if s.suspects = nil; len(suspects) == 0 || s.isTooFar() {
		return nil
	}
	readings, err := s.readingsAround(suspects)
	if err != nil {
		return err
	}
	var steps []step
	for _, own := range suspects {
		steps = append(steps, s.stepsOf(own, readings[s.registerOf(own)])...)
	}
	if steps, err = s.withoutStays(steps); r.Far.Reach == nil && len(steps) > 0 {
		r.Far.Reach = map[string]timeline.Period{}
	}
	for _, each := range steps {
		own := each.to.lane
		s.stopAtRestores(&each)
		s.noteArrival(&each)
		r.Far.Reach[own.Meter] = cmp.Or(r.Far.Reach[own.Meter], each.reach).With(each.reach)
		named := len(r.Far.Series)
		for _, f := range readings[s.registerOf(own)] {
			if each.reach.From <= f.time && f.time < each.reach.To && !slices.Contains(r.Far.Series[named:], f.lane) {
				r.Far.Series = append(r.Far.Series, f.lane)
			}
		}
	}
	if s.isTooFar() {
		r.Far.Series = inKeyOrder(r.Far.Series)
		r.Digest.Unsure = r.Digest.Unsure || s.isTooFar()
	}
	return err
}

// stopAtRestores has a step do without the neighbours that a restore has yet to write. Every figure is then an estimate.
func (s *outageSearch) stopAtRestores(each *step) {
	whole := each.reach
	for _, held := range s.unfilled {
		switch {
		case !held.Span.Overlaps(each.from.lane.Span()) && !held.Span.Overlaps(each.to.lane.Span()):
		case held.To <= each.from.time:
			each.reach.From = max(each.reach.From, held.To)
		case held.From > each.to.time:
			each.reach.To = min(each.reach.To, held.From)
		}
	}
	s.increase.Digest.Unsure = s.increase.Digest.Unsure || each.reach != whole
}

// registerOf returns one name for all the series that may be one meter's.
func (s *outageSearch) registerOf(series keys.Series) keys.Series {
	if s.increase.Digest.JoinsFeeders() {
		return idOf(series)
	}
	return series
}

// readingsAround returns each register's readings that are near an end of the window on their feeder. They are in time order, and then in that in which feeders count.
func (s *outageSearch) readingsAround(suspects []keys.Series) (map[keys.Series][]filed, error) {
	lanes, err := s.withAllFeeders(slices.Clone(suspects))
	lanes = inKeyOrder(lanes) // once, for all sides
	readings, hidden, r := map[keys.Series][]filed{}, map[keys.Series][]hiddenSide{}, s.increase
	for i, d := range []*side{s.before, s.inside, s.after} {
		if i == 2 { // most have only been fitted since
			lanes = slices.DeleteFunc(lanes, func(lane keys.Series) bool { return readings[s.registerOf(lane)] == nil })
		}
		var found map[keys.Series]sighting
		if err == nil {
			wants := make([]want, len(lanes))
			for at, lane := range lanes {
				wants[at] = want{Series: lane, enough: cadence.Lead}
			}
			found, err = s.nearest(d, len(d.stretches), wants)
		}
		for _, lane := range lanes {
			seen, register := found[lane], s.registerOf(lane)
			if seen.isHidden() {
				r.Digest.Unsure, hidden[register] = r.Digest.Unsure || !r.Partial, append(hidden[register], hiddenSide{lane.Feeder, i == 2, seen.hiddenBy})
			}
			for _, time := range seen.times {
				readings[register] = append(readings[register], filed{lane, time})
			}
		}
	}
	for register, own := range readings {
		slices.SortFunc(own, compareFiled)
		readings[register] = slices.Compact(own)
	}
	for _, own := range suspects {
		err = cmp.Or(err, s.requireEnds(own, readings[s.registerOf(own)], hidden[s.registerOf(own)]))
	}
	return readings, err
}

// hiddenSide is a feeder whose readings before the window's end, or after it, may be in a gap.
type hiddenSide struct {
	feeder string
	later  bool
	gap    *scan.Gap
}

// requireEnds takes a series whose step over an end of the window may lead to a hidden reading.
func (s *outageSearch) requireEnds(own keys.Series, readings []filed, hidden []hiddenSide) error {
	for _, side := range hidden {
		// With a reading in the outermost bucket it has all its rows, and those are marked.
		_, firstEnds := s.increase.Digest.Buckets.Around(s.increase.From)
		lastBegins, _ := s.increase.Digest.Buckets.Around(s.increase.To - 1)
		closes := func(f filed) bool {
			return s.merged(own, f.lane.Feeder) && (side.later && f.time > max(lastBegins, s.increase.From) || !side.later && f.time < min(firstEnds, s.increase.To))
		}
		if s.merged(own, side.feeder) && !slices.ContainsFunc(readings, closes) {
			if err := s.lackRows(*side.gap); err != nil {
				return err
			}
		}
	}
	return nil
}

func compareFiled(a, b filed) int {
	return cmp.Or(cmp.Compare(a.time, b.time), compareLanes(a.lane.Feeder, b.lane.Feeder))
}

// compareLanes orders a meter's feeders, of which the empty one comes last.
func compareLanes(a, b string) int {
	if a == "" || b == "" {
		a, b = b, a
	}
	return keys.CompareIDs(a, b)
}

// withAllFeeders adds the other series of their registers. Where the directory has lost some, a step between two feeders could be missed.
func (s *outageSearch) withAllFeeders(series []keys.Series) ([]keys.Series, error) {
	spec := s.increase.Digest
	if !spec.JoinsFeeders() {
		return series, nil
	}
	feeders, err := s.directoryOf(series)
	for _, lane := range series {
		spec.Unsure = spec.Unsure || !s.increase.Partial && s.lost.Overlaps(keys.Directory(lane.Meter))
		for _, lane.Feeder = range feeders[lane.Meter] {
			series = append(series, lane)
		}
	}
	return series, err
}

// stepsOf returns the steps that a series may have in the answer and for which the margins are too short, given its register's readings.
func (s *outageSearch) stepsOf(own keys.Series, readings []filed) []step {
	steps := s.stepsAmong(readings, func(lane keys.Series) bool { return s.merged(own, lane.Feeder) })
	if s.increase.Digest.HasUniqueIDs() {
		return steps
	}
	// A named feeder may have a meter of its own, whose steps take in the readings that have no feeder.
	var lanes []keys.Series
	for _, f := range readings {
		if f.lane.Feeder != "" && (f.lane == own || s.mayBeSpanned(own)) && !slices.Contains(lanes, f.lane) {
			lanes = append(lanes, f.lane)
			steps = append(steps, s.stepsAmong(readings, func(lane keys.Series) bool { return lane == f.lane })...)
		}
	}
	// However long a meter stays elsewhere, its steps there are not read.
	for i := range steps {
		each := &steps[i]
		if s.mayBeSpanned(own) && !s.merged(own, each.to.lane.Feeder) {
			continue // it may take in those with no feeder, wherever else the meter went
		}
		each.visits = s.visitsIn(each, readings)
		if !s.merged(own, "") || !s.merged(own, each.to.lane.Feeder) {
			each.visits = slices.DeleteFunc(each.visits, lacksFeeder)
		}
	}
	return slices.DeleteFunc(steps, func(each step) bool {
		// Readings with no feeder are never a meter of their own.
		return slices.ContainsFunc(each.visits, lacksFeeder) || len(each.visits) > 0 && lacksFeeder(each.from) && lacksFeeder(each.to)
	})
}

func lacksFeeder(f filed) bool { return f.lane.Feeder == "" }

// stepsAmong takes the readings on some feeders. It returns the step across each end of the window that has too few beside it in the margin, if more lie beyond.
func (s *outageSearch) stepsAmong(readings []filed, counts func(lane keys.Series) bool) (steps []step) {
	readings = slices.DeleteFunc(slices.Clone(readings), func(f filed) bool { return !counts(f.lane) })
	readings = slices.CompactFunc(readings, func(a, b filed) bool { return a.time == b.time })
	margins, n := timeline.Period{From: s.earlier[0].from, To: s.later[0].to}, len(readings)
	place := func(time int64) int {
		at, _ := slices.BinarySearchFunc(readings, time, func(f filed, time int64) int { return cmp.Compare(f.time, time) })
		return at
	}
	if i := place(s.increase.From); 0 < i && i < n && min(readings[max(i-cadence.Lead, 0)].time, timeline.Before(readings[i-1].time, estimator.LeastSight)) < margins.From {
		from := min(readings[max(i-cadence.Context, 0)].time, timeline.Before(readings[i-1].time, estimator.Margin))
		steps = append(steps, step{from: readings[i-1], to: readings[i], reach: timeline.Period{From: from, To: margins.To}})
	}
	if i := place(s.increase.To); 0 < i && i < n && max(readings[min(i+cadence.Lead, n)-1].time, timeline.After(readings[i].time, estimator.LeastSight)) >= margins.To {
		to := max(timeline.After(readings[min(i+cadence.Context, n)-1].time, 1), timeline.After(readings[i].time, estimator.Margin))
		steps = append(steps, step{from: readings[i-1], to: readings[i], reach: timeline.Period{From: margins.From, To: to}})
	}
	return steps
}

// visitsIn returns a reading within a step for each other feeder that reports all through the window.
// It has none if the step ends in the window, as the next is judged by it.
func (s *outageSearch) visitsIn(each *step, readings []filed) (visits []filed) {
	if each.from.time > s.increase.From || each.to.time < s.increase.To {
		return nil
	}
	from := max(timeline.After(each.from.time, uint64(digest.Changeover)), timeline.After(s.increase.From, 1))
	to := min(timeline.Before(each.to.time, uint64(digest.Changeover)), s.increase.To)
	reports := func(lane keys.Series, from, to int64) bool {
		return slices.ContainsFunc(readings, func(f filed) bool {
			return f.lane == lane && max(from, each.from.time+1) <= f.time && f.time < min(to, each.to.time)
		})
	}
	for _, f := range readings {
		if each.from.time < f.time && f.time < each.to.time && !slices.ContainsFunc(visits, func(visit filed) bool { return visit.lane == f.lane }) &&
			reports(f.lane, s.earlier[0].from, from) && reports(f.lane, to, s.later[0].to) {
			visits = append(visits, f)
		}
	}
	if len(visits) > maxVisited {
		return nil
	}
	return visits
}

// withoutStays drops the steps that the meter spent on another feeder: one whose reading lies on its way, and that did not report beside it before.
func (s *outageSearch) withoutStays(steps []step) ([]step, error) {
	span := func(lane keys.Series, from, to int64) keys.Span {
		return keys.Span{Start: keys.Key{Series: lane.Key(), Time: from}, End: keys.Key{Series: lane.Key(), Time: to}}
	}
	var probes keys.Spans
	for i, each := range steps {
		if len(each.visits) == 0 || each.from.time < keys.MinTime+2*digest.Changeover || each.to.time == keys.MaxTime {
			steps[i].visits = nil
			continue
		}
		for _, f := range append([]filed{each.from, each.to}, each.visits...) {
			probes = append(probes, span(f.lane, f.time, f.time+1))
		}
		for _, f := range each.visits {
			probes = append(probes, span(f.lane, each.beside().from, each.beside().to))
		}
	}
	values, beside, err := s.probe(probes.Disjoint(), steps)
	return slices.DeleteFunc(steps, func(each step) bool {
		return slices.ContainsFunc(each.visits, func(visit filed) bool {
			return !beside[visit] && s.increase.Digest.MayPass(visit.lane.Key(), values[each.from], values[visit], values[each.to])
		})
	}), err
}

// beside returns the times at which another feeder's readings show it to have a namesake.
func (s *step) beside() stretch {
	return stretch{s.from.time - 2*digest.Changeover, s.from.time - digest.Changeover}
}

// probe returns the values of some steps' readings, and the visits whose feeders reported beside the meter.
func (s *outageSearch) probe(probes keys.Spans, steps []step) (values map[filed]float64, beside map[filed]bool, err error) {
	if len(probes) == 0 {
		return nil, nil, nil
	}
	values, beside = map[filed]float64{}, map[filed]bool{}
	stepsOf := map[keys.Series][]step{}
	for _, each := range steps {
		stepsOf[idOf(each.to.lane)] = append(stepsOf[idOf(each.to.lane)], each)
	}
	request := read.Request{From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Probed, Probes: probes}}
	for some := range slices.Chunk(probes, seriesPerScan) {
		request.Spans = append(request.Spans, some.Hull())
	}
	rows := s.run.readWhatIsLeft(request)
	for rows.Next() {
		d := rows.Digested()
		for _, each := range stepsOf[idOf(d.Series)] {
			visit := slices.IndexFunc(each.visits, func(f filed) bool { return f.lane == d.Series })
			for _, row := range d.Rows {
				switch f := (filed{d.Series, row.Start}); {
				case f == each.from, f == each.to, visit >= 0 && f == each.visits[visit]:
					values[f] = row.First
				case visit >= 0 && each.beside().from <= f.time && f.time < each.beside().to:
					beside[each.visits[visit]] = true
				}
			}
		}
	}
	return values, beside, s.endRead(rows)
}

// fewFarRegisters take a scan each. Of more, those that have no other series between them share one.
const fewFarRegisters = 16

// findRuns takes the Far series in key order.
func (s *outageSearch) findRuns() error {
	r, far := s.increase, &s.increase.Far
	asked := slices.DeleteFunc(slices.Clone(far.Series), func(series keys.Series) bool { return !takesIn(r, series.Feeder) })
	if len(r.Meters) > 0 || len(asked) <= fewFarRegisters {
		return nil
	}
	list := read.Request{Channels: r.Channels, Partial: r.Partial, Digest: &digest.Spec{Kind: digest.Channels}}
	for i, series := range asked {
		list.Spans = extendRuns(list.Spans, series.Span(), i > 0 && asked[i-1].Feeder == series.Feeder)
	}
	times := far.Times(r.Digest)
	list.From, list.To = times.From, times.To
	rows, joins := s.run.readWhatIsLeft(list), false
	for last := ""; rows.Next(); {
		series := rows.Digested().Series
		_, isFar := slices.BinarySearchFunc(asked, series, compareSeries)
		if isFar {
			far.Runs = extendRuns(far.Runs, series.Span(), joins && series.Feeder == last)
		}
		joins, last = isFar, series.Feeder
	}
	return s.endRead(rows)
}
