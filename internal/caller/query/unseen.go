package query

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A keeper gives a meter no share of a step that reaches beyond the margins, and may not meet the meter at all.
// So the caller finds those steps, and marks their buckets itself.

// maxUnseen bounds those of one answer. Past it, every figure is an estimate.
const maxUnseen = 250_000

const (
	// An id with over maxVisited other feeders is not looked for on them.
	maxVisited = 16
	// changeover is how long a meter that moves may be filed under both feeders.
	changeover = int64(24 * time.Hour)
)

// suspect is a series that may have such a step. Its first reading after the window is at next, if hasNext is set.
type suspect struct {
	keys.Series
	next    int64
	hasNext bool
}

// filed names a reading.
type filed struct {
	lane keys.Series
	time int64
}

// step is two readings with none between them on some feeders.
type step struct {
	from, to filed
	// visits are a reading each of the id's other feeders meanwhile, which may be a namesake's.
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
		if err := s.suspect(suspect{d.Series, d.Edges[0], true}); err != nil {
			return err
		}
	}
	err := s.endRead(rows)
	// Later times that are marked as lost may hide any meter's return.
	r.Digest.Unsure = r.Digest.Unsure || !r.Partial && len(rows.Gaps()) > 0
	return err
}

func (s *outageSearch) suspect(series suspect) error {
	if s.suspects = append(s.suspects, series); len(s.suspects) < seriesPerLook {
		return nil
	}
	return s.findUnseen()
}

// findUnseen adds the steps of the suspects so far to the request.
func (s *outageSearch) findUnseen() error {
	r, suspects := s.increase, s.suspects
	if s.suspects = nil; len(suspects) == 0 || len(r.Unseen) > maxUnseen {
		return nil
	}
	readings, err := s.readingsAround(suspects)
	if err != nil {
		return err
	}
	var steps []step
	for _, own := range suspects {
		steps = append(steps, s.stepsOf(own.Series, readings[s.registerOf(own.Series)])...)
	}
	steps, err = s.withoutStays(steps)
	for _, each := range steps {
		r.Unseen = append(r.Unseen, digest.Unseen{Series: each.to.lane, From: each.from.time, To: each.to.time})
	}
	r.Digest.Unsure = r.Digest.Unsure || len(r.Unseen) > maxUnseen
	return err
}

// registerOf returns one name for all the series that may be one meter's.
func (s *outageSearch) registerOf(series keys.Series) keys.Series {
	if s.increase.Digest.JoinsFeeders() {
		return idOf(series)
	}
	return series
}

// readingsAround returns each register's readings that are next to an end of the window on their feeder. They are in time order, and then in that in which feeders count.
func (s *outageSearch) readingsAround(suspects []suspect) (map[keys.Series][]filed, error) {
	lanes, next := make([]keys.Series, len(suspects)), map[keys.Series]int64{}
	for i, own := range suspects {
		if lanes[i] = own.Series; own.hasNext {
			next[own.Series] = own.next
		}
	}
	lanes, err := s.withAllFeeders(lanes)
	if err != nil {
		return nil, err
	}
	earlier, err := s.nearest(slices.Clone(lanes), s.earlier, nil)
	if err != nil {
		return nil, err
	}
	inside, err := s.nearest(slices.Clone(lanes), []stretch{{s.increase.From, s.increase.To}}, nil)
	if err != nil {
		return nil, err
	}
	readings := map[keys.Series][]filed{}
	add := func(lane keys.Series, time int64) {
		readings[s.registerOf(lane)] = append(readings[s.registerOf(lane)], filed{lane, time})
	}
	for lane, seen := range earlier {
		add(lane, seen.last)
	}
	for lane, seen := range inside {
		add(lane, seen.first)
		add(lane, seen.last)
	}
	later, err := s.nearest(slices.DeleteFunc(lanes, func(lane keys.Series) bool {
		_, known := next[lane]
		return known || readings[s.registerOf(lane)] == nil
	}), s.later, nil)
	for lane, seen := range later {
		add(lane, seen.first)
	}
	for lane, time := range next {
		add(lane, time)
	}
	for _, own := range readings {
		slices.SortFunc(own, compareFiled)
	}
	return readings, err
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

// stepsOf returns the unseen steps that a series may have in the answer, given its register's readings.
func (s *outageSearch) stepsOf(own keys.Series, readings []filed) (steps []step) {
	r := s.increase
	if r.Digest.HasUniqueIDs() {
		return slices.DeleteFunc(s.unseenAmong(readings), func(each step) bool { return len(r.Spans) > 0 && !takesIn(r, each.to.lane.Feeder) })
	}
	apart := func(f filed) bool { return !s.merged(own, f.lane.Feeder) }
	together := slices.DeleteFunc(slices.Clone(readings), apart)
	all := s.unseenAmong(together)
	if alone := slices.DeleteFunc(slices.Clone(together), func(f filed) bool { return f.lane != own }); len(alone) < len(together) {
		all = append(all, s.unseenAmong(alone)...)
	}
	for _, each := range all {
		filled := false
		for _, f := range readings {
			switch {
			case f.time <= each.from.time || f.time >= each.to.time, f.lane.Feeder == "" && apart(f):
			case f.lane.Feeder == "" || own.Feeder == "":
				filled = true // readings with no feeder are never a meter of their own
			case !slices.ContainsFunc(each.visits, func(visit filed) bool { return visit.lane == f.lane }):
				each.visits = append(each.visits, f)
			}
		}
		if len(each.visits) > maxVisited {
			each.visits = nil
		}
		if !filled {
			steps = append(steps, each)
		}
	}
	return steps
}

// unseenAmong returns the steps that have a part in the window, and an end beyond its margins.
func (s *outageSearch) unseenAmong(readings []filed) (steps []step) {
	for i := 1; i < len(readings); i++ {
		from, to := readings[i-1], readings[i]
		if from.time < s.increase.To && to.time > s.increase.From && (from.time < s.earlier[0].from || to.time >= s.later[0].to) {
			steps = append(steps, step{from: from, to: to})
		}
	}
	return steps
}

// withoutStays drops the steps that the meter spent on another feeder: one whose reading lies on its way, and that did not report beside it before.
func (s *outageSearch) withoutStays(steps []step) ([]step, error) {
	span := func(lane keys.Series, from, to int64) keys.Span {
		return keys.Span{Start: keys.Key{Series: lane.Key(), Time: from}, End: keys.Key{Series: lane.Key(), Time: to}}
	}
	var probes keys.Spans
	for i, each := range steps {
		if len(each.visits) == 0 || each.from.time < keys.MinTime+2*changeover || each.to.time == keys.MaxTime {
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
func (s *step) beside() stretch { return stretch{s.from.time - 2*changeover, s.from.time - changeover} }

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

// orderUnseen puts a request's in the order of its answer, and joins those of one meter that meet.
func orderUnseen(r *read.Request) {
	compare := func(a, b digest.Unseen) int {
		if merges(r) {
			a.Feeder, b.Feeder = "", ""
		}
		return cmp.Or(compareGroups(r, a.Series, b.Series), cmp.Compare(a.Channel, b.Channel))
	}
	slices.SortFunc(r.Unseen, func(a, b digest.Unseen) int { return cmp.Or(compare(a, b), cmp.Compare(a.From, b.From)) })
	joined := r.Unseen[:0]
	for _, next := range r.Unseen {
		if n := len(joined) - 1; n >= 0 && compare(joined[n], next) == 0 && next.From <= joined[n].To {
			joined[n].To = max(joined[n].To, next.To)
		} else {
			joined = append(joined, next)
		}
	}
	r.Unseen = joined
}

// compareGroups orders feeders and meters as a request's answer does.
func compareGroups(r *read.Request, a, b keys.Series) int {
	meters := keys.CompareIDs(a.Meter, b.Meter)
	if len(r.Meters) > 0 {
		return cmp.Or(meters, compareLanes(a.Feeder, b.Feeder))
	}
	return cmp.Or(keys.CompareIDs(a.Feeder, b.Feeder), meters)
}
