package query

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// OutageBytes bounds each set of series that an increase names. Past it, one of outages has all, and any other gets no more.
// Only tests change it.
var OutageBytes = 512 << 10

const (
	// A series takes outageNameBytes of that beside its key.
	outageNameBytes = 16
	// seriesPerLook are looked into at a time.
	seriesPerLook = 4 * seriesPerScan
)

// outageSearch finds the registers that an increase must read beyond its margins.
// Within those, one that has been dark looks like one that has only just been fitted, or has been taken out.
type outageSearch struct {
	lookUp
	increase *read.Request
	// earlier and later lead away from the window. The first of each is the margin.
	earlier, later []stretch
	// aheadOf, unless zero, is where the present has ended those.
	aheadOf int64
	bytes   map[*digest.SeriesSet]int
	// directoryDown spares a partial answer a second wait for it.
	directoryDown bool
	// before and after are those stretches, with one more for readings that are dated ahead, and inside is the window. They remember a batch of series, which is looked into twice.
	before, inside, after *side
	// feeders has those of the meters that were last looked up.
	feeders map[string][]string
	// suspects have yet to be looked into for their reach.
	suspects []keys.Series
	// falling, moving and atZero have yet to be followed. fallen counts the series that are Far for a fall.
	falling, moving, atZero []openSeries
	fallen                  int
	// uses are those of the registers at zero on other feeders, and take usedBytes.
	uses      []useElsewhere
	usedBytes int
	// unfilled is what restores have yet to write of the keys that have been looked into.
	unfilled []keys.Selection
}

// openSeries says whether a series' first and last readings within the margins lie inside the window.
type openSeries struct {
	keys.Series
	begins, ends bool
}

// findOutages sets the Far, Outages and Exchanges of an increase, and may set its Known. If it has one, that keeps only the meters that have points.
func (r *run) findOutages(increase *read.Request) error {
	if increase.From >= increase.To {
		return nil
	}
	s := outageSearch{lookUp: lookUp{run: r}, increase: increase, bytes: map[*digest.SeriesSet]int{}, feeders: map[string][]string{}}
	from, to := increase.Digest.Margins()
	all := stretch{keys.MinTime, keys.MaxTime}
	// A reading that is dated ahead is not taken to end an outage, unless the present is not known.
	if _, now, err := r.host.Present(r.ctx); err == nil {
		if format.Put(&increase.Digest.Present, digest.Time(now)); to < all.to {
			all.to, s.aheadOf = now, max(now, to)
		}
	}
	s.earlier, s.later = []stretch{{from, increase.From}}, []stretch{{increase.To, to}}
	// Most outages are short, and all the blocks of a stretch are loaded.
	const near = int64(3 * 7 * 24 * time.Hour)
	earlier, later := stretch{max(from, keys.MinTime+near) - near, from}, stretch{to, min(to, all.to-near) + near}
	s.earlier, s.later = append(s.earlier, earlier, stretch{all.from, earlier.from}), append(s.later, later, stretch{later.to, all.to})
	s.forget()
	// In this order, a series that is filled in meanwhile is found twice, and never missed.
	err := s.scoutBeyond()
	if err == nil {
		err = s.scout()
	}
	if err == nil {
		err = s.setUses()
	}
	for set := range s.bytes {
		slices.Sort(set.Keys)
	}
	return err
}

// forget bounds what the search remembers.
func (s *outageSearch) forget() {
	later := s.later
	if s.aheadOf != 0 && !s.increase.Digest.Present.IsZero() {
		later = append(slices.Clip(later), stretch{s.aheadOf, keys.MaxTime})
	}
	s.before, s.inside, s.after = newSide(s.earlier...), newSide(stretch{s.increase.From, s.increase.To}), newSide(later...)
}

// scout reads the margins once. It keeps their exchanges and their meters' names, and looks into the series that begin or end in the window, some at a time.
func (s *outageSearch) scout() error {
	r, spec := s.increase, s.increase.Digest
	back, ahead := !s.earlier[1].empty(), !s.later[1].empty()
	spec.Outages.SoughtBefore, spec.Outages.SoughtAfter = back, ahead
	ends := &digest.Spec{Kind: digest.Ends, Window: spec.Window, Increase: true, Present: spec.Present}
	if !spec.Falls.IsZero() && (back || ahead) || s.seeksUseElsewhere() {
		ends.Falls, ends.Rules, ends.Resets = spec.Falls, spec.Rules, spec.Resets
	}
	switch {
	case !back:
		ends.Window.From = ends.Window.To
	case !ahead:
		ends.Window.To = ends.Window.From // or every live meter would be named
	}
	var names *naming
	switch {
	case !spec.Absences || len(r.Meters) > 0 || r.TakesCensus():
	case r.Known != nil:
		names, ends.Meters = &naming{among: &digest.SeriesSet{Keys: r.Known.Meters}}, r.Known.Meters
	case !readsAll(r):
		names, ends.Group = new(naming), digest.EachMeter
	}
	exchanges := exchangeSearch{outageSearch: s}
	if exchanges.looksOutside() {
		ends.Group, ends.Meters = digest.EachMeter, nil
	}
	from, to := ends.LookoutFor(spec.Margins())
	rows := s.run.read(read.Request{
		Meters: r.Meters, Spans: r.Spans, Channels: slices.Concat(r.Channels, keys.ExchangeChannels(r.Channels)), From: from, To: to, Partial: r.Partial, Digest: ends, AheadOf: s.aheadOf,
	})
	defer rows.Close()
	var batch []openSeries
	for more := rows.Next(); more; {
		series, times, trend := rows.Digested().Series, stretch{}, trend{}
		for ; more && rows.Digested().Series == series; more = rows.Next() {
			for _, at := range rows.Digested().Edges {
				times = times.hull(stretch{at, at + 1})
			}
			trend.add(&rows.Digested().Trend, rows.Digested().Edges)
			exchanges.take(rows.Digested())
		}
		if err := cmp.Or(exchanges.meet(series), s.noteTrend(series, &trend)); err != nil {
			return err
		}
		names.add(series)
		open := openSeries{series, back && r.From < times.from && times.from < r.To, ahead && r.From < times.to && times.to <= r.To}
		isOpen := !times.empty() && (open.begins || open.ends || (back || ahead) && s.mayBeSpanned(series))
		isSuspect := !times.empty() && (trend.Thin || back && times.from >= r.To || ahead && times.to <= r.From)
		if (isOpen || isSuspect) && gapOver(rows.Gaps(), series) == nil {
			s.noteEnds(series, times, ahead)
		}
		if isOpen {
			batch = append(batch, open)
		}
		if isSuspect {
			if err := s.suspect(series); err != nil {
				return err
			}
		}
		if len(batch) == seriesPerLook || len(batch) > 0 && !more && rows.Failure == nil {
			if err := s.lookInto(batch); err != nil {
				return err
			}
			if batch = batch[:0]; more {
				s.forget()
			}
		}
	}
	if err := s.endRead(rows); err != nil {
		return err
	}
	if rows.Ahead() {
		if err := s.listAhead(); err != nil {
			return err
		}
	}
	if err := s.findReaches(); err != nil {
		return err
	}
	if err := s.followTrends(); err != nil {
		return err
	}
	r.Far.Series = inKeyOrder(r.Far.Series)
	for _, series := range r.Far.Series {
		if len(r.Spans) == 0 || takesIn(r, series.Feeder) { // it may have no point in the margins
			if err := exchanges.meet(series); err != nil {
				return err
			}
			names.add(series)
		}
	}
	exchanges.shutOutNewcomers(rows.Gaps())
	if names.isWhole() {
		r.Known = &read.Known{Meters: union(names.keys)}
	}
	if err := s.findRuns(); err != nil {
		return err
	}
	return exchanges.finish()
}

// listAhead finds the series with readings that the search has passed over for their dates.
func (s *outageSearch) listAhead() error {
	r := s.increase
	rows := s.run.readWhatIsLeft(read.Request{Meters: r.Meters, Spans: r.Spans, Channels: r.Channels, From: s.aheadOf, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Channels}})
	var found []openSeries
	for len(found)*outageNameBytes <= OutageBytes && rows.Next() {
		found = append(found, openSeries{Series: rows.Digested().Series})
	}
	if err := s.endRead(rows); err != nil {
		return err
	}
	lanes, err := s.lanesOf(found)
	for i := range lanes {
		for _, lane := range inKeyOrder(append(lanes[i], found[i].Series)) {
			s.add(&r.Digest.Outages.Ahead, lane)
		}
		if err == nil && !r.Digest.Present.IsZero() {
			err = s.suspect(found[i].Series)
		}
	}
	return err
}

// mayBeSpanned reports whether a feeder that is not merged with the series could have its steps.
func (s *outageSearch) mayBeSpanned(series keys.Series) bool {
	return series.Feeder == "" && s.increase.Digest.Absences && !s.increase.Digest.HasUniqueIDs()
}

// merged reports whether the increase follows a series' register to a feeder.
func (s *outageSearch) merged(series keys.Series, feeder string) bool {
	r := s.increase
	return feeder == series.Feeder || r.Digest.HasUniqueIDs() || merges(r) && (len(r.Spans) == 0 || takesIn(r, feeder))
}

func (s *outageSearch) lookInto(batch []openSeries) error {
	lanes, err := s.lanesOf(batch)
	if err != nil {
		return err
	}
	var before, after []want
	for i, open := range batch {
		for _, lane := range lanes[i] {
			apart := !s.merged(open.Series, lane.Feeder)
			if apart || open.begins {
				before = append(before, want{lane, 1})
			}
			if apart || open.ends {
				after = append(after, want{lane, 1})
			}
		}
	}
	// The suspects so far are mostly of the same meters, so their reads serve for both.
	s.before.along, s.after.along = before, after
	if err := s.findReaches(); err != nil {
		return err
	}
	earlier, err := s.nearest(s.before, len(s.earlier), before)
	if err != nil {
		return err
	}
	later, err := s.nearest(s.after, len(s.later), after)
	if err != nil {
		return err
	}
	reachesBeyond := func(lane keys.Series) bool {
		return earlier[lane].distance == beyondMargin || later[lane].distance == beyondMargin
	}
	found := &s.increase.Digest.Outages
	for i, open := range batch {
		unknown := len(lanes[i]) == 0
		// Any other outage is read to its end.
		isHidden := func(side map[keys.Series]sighting) bool {
			return unknown || slices.ContainsFunc(lanes[i], func(lane keys.Series) bool { return side[lane].isHidden() && s.merged(open.Series, lane.Feeder) })
		}
		maySpan := func(lane keys.Series) bool {
			return !s.merged(open.Series, lane.Feeder) && (earlier[lane].isHidden() || later[lane].isHidden())
		}
		if open.begins && isHidden(earlier) {
			s.add(&found.Before, open.Series)
		} else if open.begins {
			s.addIfRoom(&found.Begun, open.Series)
		}
		if open.ends && isHidden(later) {
			s.add(&found.After, open.Series)
		} else if open.ends {
			s.addIfRoom(&found.Ended, open.Series)
		}
		if s.mayBeSpanned(open.Series) && (unknown || slices.ContainsFunc(lanes[i], maySpan)) {
			s.add(&found.Around, open.Series)
		}
		if unknown || slices.ContainsFunc(lanes[i], reachesBeyond) {
			if err := s.suspect(open.Series); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *outageSearch) add(set *digest.SeriesSet, series keys.Series) {
	if !s.addIfRoom(set, series) {
		*set = digest.SeriesSet{All: true}
	}
}

func (s *outageSearch) addIfRoom(set *digest.SeriesSet, series keys.Series) (added bool) {
	key := series.Key()
	if s.bytes[set] += outageNameBytes + len(key); s.bytes[set] > OutageBytes {
		return false
	}
	set.Keys = append(set.Keys, key)
	return true
}

// lanesOf returns each series' id on the feeders that bear on it, its own among them. It has none if the directory cannot tell.
func (s *outageSearch) lanesOf(batch []openSeries) (lanes [][]keys.Series, err error) {
	var meters []keys.Series
	// One feeder has no other to merge with. A partial answer still goes by what the directory has lost.
	r := s.increase
	several := merges(r) && (len(r.Meters) > 0 || r.ManyFeeders || r.Partial)
	wanders := func(open openSeries) bool {
		return several || s.increase.Digest.HasUniqueIDs() || s.mayBeSpanned(open.Series)
	}
	for _, open := range batch {
		if wanders(open) {
			meters = append(meters, open.Series)
		}
	}
	feeders, err := s.directoryOf(meters)
	if err != nil {
		return nil, err
	}
	lanes = make([][]keys.Series, len(batch))
	for i, open := range batch {
		if wanders(open) && s.lost.Overlaps(keys.Directory(open.Meter)) {
			continue
		}
		lanes[i] = []keys.Series{open.Series}
		for _, feeder := range feeders[open.Meter] {
			if feeder != open.Feeder && (s.mayBeSpanned(open.Series) || s.merged(open.Series, feeder)) {
				lanes[i] = append(lanes[i], keys.Series{Feeder: feeder, Meter: open.Meter, Channel: open.Channel})
			}
		}
	}
	return lanes, nil
}

// directoryOf returns the feeders of some series' meters. A partial answer goes without them if it must, and names the gap.
func (s *outageSearch) directoryOf(series []keys.Series) (map[string][]string, error) {
	feeders := map[string][]string{}
	var meters []string
	for _, each := range series {
		if own, known := s.feeders[each.Meter]; known {
			feeders[each.Meter] = own
		} else {
			meters = append(meters, each.Meter)
		}
	}
	if len(meters) == 0 || s.directoryDown {
		return feeders, nil
	}
	found, err := s.feedersOfMeters(meters)
	maps.Copy(feeders, found)
	if s.directoryDown = s.increase.Partial && errors.Is(err, route.ErrUnavailable); s.directoryDown {
		s.lost, s.increase.Doubted = keys.Spans{directory}, scan.AddGap(s.increase.Doubted, scan.Gap{Span: directory, Reason: err.Error()}, true)
		return feeders, nil
	}
	if len(s.feeders) > seriesPerLook {
		clear(s.feeders)
	}
	if err == nil {
		maps.Copy(s.feeders, found)
	}
	return feeders, err
}

// endRead fails for the keys that were down, unless the answer is partial and so will name them.
func (s *outageSearch) endRead(rows *Reader) error {
	err := rows.End()
	if s.increase.Partial {
		_, err = rows.Outcome()
	}
	return err
}

// lackRows is for marked keys that may hide an end of a step. Its buckets then have no rows, and so none that could be marked.
func (s *outageSearch) lackRows(gap scan.Gap) error {
	if !s.increase.Partial {
		return gap.AsError()
	}
	if gap.Lost { // the answer names any other by itself
		s.increase.Doubted = scan.AddGap(slices.Clip(s.increase.Doubted), gap, true)
	}
	return nil
}
