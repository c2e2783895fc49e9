package query

import (
	"cmp"
	"errors"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// A stray is a load's reading that stands alone on its feeder, while feeders that the total does not merge with it hold over its time.
// Those cannot tell it from a missed reading without looking up nearly every meter. But few readings stand alone, so the stray's own feeder looks.
// With no declared interval it does so only for unique ids.

// straysPerLook are looked into at a time.
const straysPerLook = 2048

// straySearch finds those of a total.
type straySearch struct {
	lookUp
	total *read.Request
	// lone is the digest that asks for the readings which may stand alone, and could hold in the window. It reads the times of around.
	lone   digest.Spec
	around stretch
	found  digest.Strays
	bytes  int
}

// candidate is a reading that may stand alone, with the unmerged feeders of its id. They are nil if they cannot be looked into.
type candidate struct {
	filed
	others []string
}

// searchLoads is all that comes before a total of loads.
func (r *run) searchLoads(total *read.Request) error {
	spec, interval := total.Digest, uint64(0)
	for _, rule := range spec.Rules {
		interval = max(interval, rule.Interval)
	}
	if spec.HasUniqueIDs() {
		interval = cadence.LongestInterval
	}
	if interval == 0 || spec.Lapses.IsZero() || !spec.JoinsFeeders() || total.From >= total.To || mergesAllFeeders(cmp.Or(r.whole, total)) {
		return r.findFar(total)
	}
	s := straySearch{lookUp: lookUp{run: r}, total: total, lone: digest.Spec{Kind: digest.Lone, Window: spec.Window, IDs: spec.IDs, Rules: spec.Rules}}
	_, s.around.to = spec.Margins()
	s.around.from = timeline.Before(total.From, cadence.HoldFor(interval)+1)
	// It runs beside the other search.
	rows := r.read(read.Request{Meters: total.Meters, Spans: total.Spans, Channels: total.Channels, From: s.around.from, To: s.around.to, Partial: total.Partial, Digest: &s.lone})
	defer rows.Close()
	if err := r.findFar(total); err != nil {
		return err
	}
	if err := s.lookIntoAll(rows); err != nil || len(s.found) == 0 {
		return err
	}
	slices.SortFunc(s.found, digest.CompareStrays)
	return spec.Strays.Set(r.host.Router(), s.found)
}

// mergesAllFeeders reports whether a total follows each meter wherever it goes, if its id allows.
func mergesAllFeeders(total *read.Request) bool {
	return (len(total.Spans) == 0 || slices.Contains(total.Spans, allPoints)) && (len(total.Meters) > 0 || total.Digest.Group == digest.AllTogether)
}

// lookIntoAll takes a read that names the series which have such a reading.
func (s *straySearch) lookIntoAll(rows *Reader) error {
	var batch []keys.Series
	for more := true; more; {
		if more = rows.Next(); more {
			batch = append(batch, rows.Digested().Series)
		}
		if len(batch) == seriesPerLook || !more && len(batch) > 0 {
			if err := s.lookInto(inKeyOrder(batch)); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	_, err := rows.Outcome()
	return err
}

// lookInto judges those readings of the series that other feeders of their meters may hold over.
func (s *straySearch) lookInto(batch []keys.Series) error {
	others, err := s.othersOf(batch)
	if err != nil || len(others) == 0 {
		return err
	}
	away, err := s.timesAway(others)
	if err != nil {
		return err
	}
	batch = slices.DeleteFunc(batch, func(own keys.Series) bool { return !away[own].overlaps(s.around) })
	if len(batch) == 0 {
		return nil
	}
	request := s.listing(batch, s.around, s.lone)
	request.Partial = s.total.Partial
	rows := s.run.read(request)
	defer rows.Close()
	var some []candidate
	for err == nil && s.bytes <= OutageBytes && rows.Next() {
		d := rows.Digested()
		feeders, times := others[d.Series], away[d.Series]
		for _, row := range d.Rows {
			if times.from <= row.Start && row.Start < times.to {
				some = append(some, candidate{filed{d.Series, row.Start}, feeders})
			}
		}
		if len(some) >= straysPerLook {
			err, some = s.judge(some), some[:0]
		}
	}
	if _, failure := rows.Outcome(); err != nil || failure != nil {
		return cmp.Or(err, failure)
	}
	return s.judge(some)
}

// timesAway returns the times from each series' first reading on its other feeders to its last. No hold of theirs with a next reading lies outside.
// They are all times if those feeders are unknown, or cannot be read.
func (s *straySearch) timesAway(others map[keys.Series][]string) (map[keys.Series]stretch, error) {
	var lanes []keys.Series
	for own, feeders := range others {
		for _, feeder := range feeders {
			lanes = append(lanes, onFeeder(own, feeder))
		}
	}
	extents, gaps, err := s.extentsOf(inKeyOrder(lanes))
	away := map[keys.Series]stretch{}
	for own, feeders := range others {
		unseen := feeders == nil
		for _, feeder := range feeders {
			lane := onFeeder(own, feeder)
			away[own], unseen = away[own].hull(extents[lane]), unseen || gapOver(gaps, lane) != nil
		}
		if unseen {
			away[own] = stretch{keys.MinTime, keys.MaxTime}
		}
	}
	return away, err
}

// extentsOf returns the times that some series' readings span within the total's reach.
func (s *straySearch) extentsOf(lanes []keys.Series) (map[keys.Series]stretch, []scan.Gap, error) {
	if len(lanes) == 0 {
		return nil, nil, nil
	}
	defer s.run.heedsOwnGaps()() // by timesAway
	reach, extents := s.total.Reach(), map[keys.Series]stretch{}
	spec := digest.Spec{Kind: digest.Fringes, Window: digest.Window{From: reach.From, To: reach.To}, Group: digest.EachFeeder, Rules: s.total.Digest.Rules}
	rows := s.run.readWhatIsLeft(s.listing(lanes, stretch{reach.From, reach.To}, spec))
	for rows.Next() {
		if d := rows.Digested(); len(d.Edges) > 0 {
			extents[d.Series] = extents[d.Series].hull(stretch{d.Edges[0], d.Edges[len(d.Edges)-1] + 1})
		}
	}
	gaps, err := rows.Outcome()
	return extents, gaps, err
}

// listing asks for a digest of the meters of some series in key order.
func (s *straySearch) listing(series []keys.Series, times stretch, spec digest.Spec) read.Request {
	for _, each := range series {
		spec.Meters = append(spec.Meters, keyOfMeter(each))
	}
	spec.Meters, spec.Listed = slices.Compact(spec.Meters), true
	var spans keys.Spans
	for _, few := range read.SpansByFeeder(spec.Meters) {
		spans = append(spans, scan.SpansOfFew(metersIn(spec.Meters, few))...)
	}
	return read.Request{Spans: spans, Channels: s.total.Channels, From: times.from, To: times.to, Digest: &spec}
}

// metersIn takes ascending starts of meters' keys.
func metersIn(meters []string, span keys.Span) []string {
	from, _ := slices.BinarySearch(meters, span.Start.Series)
	to, _ := slices.BinarySearch(meters, span.End.Series)
	return meters[from:to]
}

// othersOf leaves out the series that have no such feeder, or so many that their id is of namesakes. A total goes on without the directory.
// The feeders are nil if that cannot tell, or a unique id has too many to read.
func (s *straySearch) othersOf(batch []keys.Series) (map[keys.Series][]string, error) {
	meters := make([]string, len(batch))
	for i := range batch {
		meters[i] = batch[i].Meter
	}
	feeders, err := s.feedersOfMeters(meters)
	if errors.Is(err, route.ErrUnavailable) {
		s.lost, err = keys.Spans{directory}, nil
	}
	others := map[keys.Series][]string{}
	for _, own := range batch {
		apart := slices.DeleteFunc(slices.Clone(feeders[own.Meter]), func(feeder string) bool {
			return feeder == own.Feeder || merges(s.total) && takesIn(s.total, feeder)
		})
		if s.lost.Overlaps(keys.Directory(own.Meter)) || len(apart) > read.MaxOtherFeeders && s.total.Digest.HasUniqueIDs() {
			others[own] = nil
		} else if len(apart) > 0 && len(apart) <= read.MaxOtherFeeders {
			others[own] = apart
		}
	}
	return others, err
}

// judge adds those of some candidates that are strays. It takes any for one whose id's readings cannot all be seen.
func (s *straySearch) judge(some []candidate) error {
	spec := s.total.Digest
	near, err := s.readNear(some)
	if err != nil {
		return err
	}
	for _, c := range some {
		interval, stray := spec.DeclarationOf(c.lane.Key()).Interval, digest.Stray{Series: c.lane.Key(), Time: c.time}
		own, seen := near.around(c.lane, c.time)
		if i, stored := slices.BinarySearch(own, c.time); seen && (!stored || !interval.StandsAlone(own, i)) {
			continue
		}
		strays, all := !seen || c.others == nil, []int64(nil)
		for _, feeder := range c.others {
			times, seen := near.around(onFeeder(c.lane, feeder), c.time)
			holder, holds := holderOf(times, c.time, interval, spec.HasUniqueIDs())
			// A holder that stands alone may be a stray too, and then one of the two must count.
			stray.Sure = stray.Sure || seen && holds && spec.HasUniqueIDs() && !interval.StandsAlone(times, holder)
			strays, all = strays || holds || !seen, append(all, times...)
		}
		// A total that merges the others holds from one of them to the next.
		slices.Sort(all)
		if _, holds := holderOf(slices.Compact(all), c.time, interval, true); strays || holds && spec.HasUniqueIDs() {
			s.add(stray)
		}
	}
	return nil
}

func onFeeder(series keys.Series, feeder string) keys.Series {
	return keys.Series{Feeder: feeder, Meter: series.Meter, Channel: series.Channel}
}

// holderOf returns the reading that holds over a time until the next, if one does. An id that may be a namesake's must also have missed one then.
func holderOf(times []int64, at int64, interval cadence.Interval, unique bool) (i int, holds bool) {
	next, _ := slices.BinarySearch(times, at+1)
	if next == 0 || next == len(times) {
		return 0, false
	}
	gap, limit := uint64(times[next]-times[next-1]), cadence.HoldFor(uint64(interval))
	if interval == 0 {
		limit = cadence.SpacingOf(times, next-1).Usual
	}
	return next - 1, gap <= limit && (unique || times[next-1] < at && gap > uint64(interval)*3/2)
}

// add leaves every figure estimated once they are too many.
func (s *straySearch) add(stray digest.Stray) {
	if s.bytes += outageNameBytes + len(stray.Series); s.bytes > OutageBytes {
		s.total.Digest.Unsure = true
		return
	}
	s.found = append(s.found, stray)
}
