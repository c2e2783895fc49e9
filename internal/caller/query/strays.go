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

// candidate is a reading that may stand alone, with the unmerged feeders of its id. They are nil if the directory cannot tell.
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

// lookInto reads all those readings of the series whose meters have been elsewhere.
func (s *straySearch) lookInto(batch []keys.Series) error {
	others, err := s.othersOf(batch)
	if err != nil || len(others) == 0 {
		return err
	}
	listed := s.lone
	for _, series := range batch {
		if _, has := others[series]; has {
			listed.Meters, listed.Listed = append(listed.Meters, keyOfMeter(series)), true
		}
	}
	listed.Meters = slices.Compact(listed.Meters)
	var spans keys.Spans
	for _, few := range read.SpansByFeeder(listed.Meters) {
		spans = append(spans, scan.SpansOfFew(metersIn(listed.Meters, few))...)
	}
	rows := s.run.read(read.Request{Spans: spans, Channels: s.total.Channels, From: s.around.from, To: s.around.to, Partial: s.total.Partial, Digest: &listed})
	defer rows.Close()
	var some []candidate
	for err == nil && s.bytes <= OutageBytes && rows.Next() {
		d := rows.Digested()
		feeders, has := others[d.Series]
		for i := 0; has && i < len(d.Rows); i++ {
			some = append(some, candidate{filed{d.Series, d.Rows[i].Start}, feeders})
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

// metersIn takes ascending starts of meters' keys.
func metersIn(meters []string, span keys.Span) []string {
	from, _ := slices.BinarySearch(meters, span.Start.Series)
	to, _ := slices.BinarySearch(meters, span.End.Series)
	return meters[from:to]
}

// othersOf leaves out the series that have no such feeder, or so many that their id is of namesakes. A total goes on without the directory.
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
		if s.lost.Overlaps(keys.Directory(own.Meter)) {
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
			times, seen := near.around(c.on(feeder), c.time)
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

func (c *candidate) on(feeder string) keys.Series {
	return keys.Series{Feeder: feeder, Meter: c.lane.Meter, Channel: c.lane.Channel}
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
