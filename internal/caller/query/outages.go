package query

import (
	"cmp"
	"errors"
	"slices"
	"time"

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
	// suspects have yet to be looked into for their reach.
	suspects []keys.Series
	// unfilled is what restores have yet to write of the keys that have been looked into.
	unfilled []keys.Selection
}

// openSeries says whether a series' first and last readings within the margins lie inside the window.
type openSeries struct {
	keys.Series
	begins, ends bool
}

// distance says where a series' nearest reading on one side of the window is.
type distance uint8

const (
	nowhere distance = iota
	inMargin
	beyondMargin
)

// sighting is some of a series' readings, in no order. They include those nearest to the window.
type sighting struct {
	distance
	times []int64
	// hiddenBy is set if keys that could not be read may have others, at any distance.
	hiddenBy *scan.Gap
}

func (s sighting) isHidden() bool { return s.hiddenBy != nil }

// findOutages sets the Far, Outages and Exchanges of an increase, and may set its Known. If it has one, that keeps only the meters that have points.
func (r *run) findOutages(increase *read.Request) error {
	if increase.From >= increase.To {
		return nil
	}
	s := outageSearch{lookUp: lookUp{run: r}, increase: increase, bytes: map[*digest.SeriesSet]int{}}
	from, to := increase.Digest.Margins()
	all := stretch{keys.MinTime, keys.MaxTime}
	// A reading that is dated ahead is not taken to end an outage, unless the present is not known.
	if _, now, err := r.host.Present(r.ctx); err == nil {
		if _ = increase.Digest.Present.Set(r.host.Router(), digest.Time(now)); to < all.to { // until then, it does within the margins
			all.to, s.aheadOf = now, max(now, to)
		}
	}
	s.earlier, s.later = []stretch{{from, increase.From}}, []stretch{{increase.To, to}}
	// Most outages are short, and all the blocks of a stretch are loaded.
	const near = int64(3 * 7 * 24 * time.Hour)
	earlier, later := stretch{max(from, keys.MinTime+near) - near, from}, stretch{to, min(to, all.to-near) + near}
	s.earlier, s.later = append(s.earlier, earlier, stretch{all.from, earlier.from}), append(s.later, later, stretch{later.to, all.to})
	// In this order, a series that is filled in meanwhile is found twice, and never missed.
	err := s.scoutBeyond()
	if err == nil {
		err = s.scout()
	}
	for set := range s.bytes {
		slices.Sort(set.Keys)
	}
	return err
}

// scout reads the margins once. It keeps their exchanges and their meters' names, and looks into the series that begin or end in the window, some at a time.
func (s *outageSearch) scout() error {
	r, spec := s.increase, s.increase.Digest
	back, ahead := !s.earlier[1].empty(), !s.later[1].empty()
	spec.Outages.SoughtBefore, spec.Outages.SoughtAfter = back, ahead
	ends := &digest.Spec{Kind: digest.Ends, Window: spec.Window, Increase: true, Present: spec.Present}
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
	from, to := spec.Margins()
	rows := s.run.read(read.Request{
		Meters: r.Meters, Spans: r.Spans, Channels: slices.Concat(r.Channels, keys.ExchangeChannels(r.Channels)), From: from, To: to, Partial: r.Partial, Digest: ends, AheadOf: s.aheadOf,
	})
	defer rows.Close()
	var batch []openSeries
	for more := rows.Next(); more; {
		series, times, thin := rows.Digested().Series, stretch{}, false
		for ; more && rows.Digested().Series == series; more = rows.Next() {
			for _, at := range rows.Digested().Edges {
				times = times.hull(stretch{at, at + 1})
			}
			thin = thin || rows.Digested().Thin
			exchanges.take(rows.Digested())
		}
		if err := exchanges.meet(series); err != nil {
			return err
		}
		names.add(series)
		open := openSeries{series, back && r.From < times.from && times.from < r.To, ahead && r.From < times.to && times.to <= r.To}
		if !times.empty() && (open.begins || open.ends || (back || ahead) && s.mayBeSpanned(series)) {
			batch = append(batch, open)
		}
		if !times.empty() && (thin || back && times.from >= r.To || ahead && times.to <= r.From) {
			if err := s.suspect(series); err != nil {
				return err
			}
		}
		if len(batch) == seriesPerLook || len(batch) > 0 && !more && rows.Query.Err() == nil {
			if err := s.lookInto(batch); err != nil {
				return err
			}
			batch = batch[:0]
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
	var before, after []keys.Series
	begin, end := map[keys.Series]bool{}, map[keys.Series]bool{}
	for i, open := range batch {
		if open.begins {
			begin[open.Series] = true
		}
		if open.ends {
			end[open.Series] = true
		}
		for _, lane := range lanes[i] {
			apart := !s.merged(open.Series, lane.Feeder)
			if apart || open.begins {
				before = append(before, lane)
			}
			if apart || open.ends {
				after = append(after, lane)
			}
		}
	}
	earlier, err := s.nearest(before, s.earlier, 1, begin)
	if err != nil {
		return err
	}
	later, err := s.nearest(after, s.later, 1, end)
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
	if len(series) == 0 || s.directoryDown {
		return map[string][]string{}, nil
	}
	meters := make([]string, len(series))
	for i := range series {
		meters[i] = series[i].Meter
	}
	feeders, err := s.feedersOfMeters(meters)
	if s.directoryDown = s.increase.Partial && errors.Is(err, route.ErrUnavailable); s.directoryDown {
		s.lost, s.increase.Doubted = keys.Spans{directory}, scan.AddGap(s.increase.Doubted, scan.Gap{Span: directory, Reason: err.Error()}, true)
		return feeders, nil
	}
	return feeders, err
}

// nearest seeks finite readings of each series in one stretch after another, until it has enough. Those in lackFirst are known to have none in the first.
func (s *outageSearch) nearest(sought []keys.Series, stretches []stretch, enough int, lackFirst map[keys.Series]bool) (map[keys.Series]sighting, error) {
	found, d := map[keys.Series]sighting{}, inMargin
	sought = inKeyOrder(sought)
	for _, times := range stretches {
		if times.empty() {
			continue
		}
		asked := sought
		if d == inMargin {
			asked = slices.DeleteFunc(slices.Clone(sought), func(series keys.Series) bool { return lackFirst[series] })
		}
		for some := range slices.Chunk(asked, seriesPerLook) {
			rows, edges := s.run.readWhatIsLeft(s.edgesOf(some, times)), make([]digest.Edges, len(some))
			places := make(map[keys.Series]int, len(some))
			for at, series := range some {
				places[series] = at
			}
			for rows.Next() {
				if at, wanted := places[rows.Digested().Series]; wanted {
					edges[at] = edges[at].Join(rows.Digested().Edges, digest.Window{From: times.from, To: times.to})
				}
			}
			if err := s.endRead(rows); err != nil {
				return nil, err
			}
			for _, gap := range rows.Gaps() {
				if gap.Lost && !gap.WrittenOff() {
					s.unfilled = append(s.unfilled, keys.Selection{Span: gap.Span, From: gap.Unfilled.From, To: gap.Unfilled.To})
				}
			}
			for at, series := range some {
				seen := found[series]
				gap := slices.IndexFunc(rows.Gaps(), func(gap scan.Gap) bool { return gap.Span.Overlaps(series.Span()) })
				if gap >= 0 && seen.times == nil && edges[at] == nil {
					found[series] = sighting{distance: beyondMargin, hiddenBy: &rows.Gaps()[gap]}
				} else if edges[at] != nil {
					found[series] = sighting{distance: cmp.Or(seen.distance, d), times: append(seen.times, edges[at]...)}
				}
			}
		}
		sought, d = slices.DeleteFunc(sought, func(series keys.Series) bool { return found[series].isHidden() || len(found[series].times) >= enough }), beyondMargin
	}
	return found, nil
}

// edgesOf takes series in key order. It goes round the feeders between them, which may be down, and in a short list round the other meters too.
func (s *outageSearch) edgesOf(some []keys.Series, times stretch) read.Request {
	spec := &digest.Spec{Kind: digest.Fringes, Window: digest.Window{From: times.from, To: times.to}, Group: digest.EachFeeder, Listed: true}
	request := read.Request{From: times.from, To: times.to, Digest: spec}
	few := len(s.increase.Meters) > 0 && len(s.increase.Meters) <= read.FewListed
	for i, series := range some {
		request.Spans = extendRuns(request.Spans, series.Span(), i%seriesPerScan > 0 && some[i-1].Feeder == series.Feeder && !few)
		request.Channels = append(request.Channels, series.Channel)
		spec.Meters = append(spec.Meters, keys.Series{Feeder: series.Feeder, Meter: series.Meter}.Key())
	}
	slices.Sort(request.Channels)
	request.Channels, spec.Meters = slices.Compact(request.Channels), slices.Compact(spec.Meters)
	return request
}

// endRead has a partial answer name the keys that were down. Any other fails for them.
func (s *outageSearch) endRead(rows *Reader) error {
	err := rows.End()
	if !s.increase.Partial || rows.Query.Err() != nil {
		return err
	}
	s.leaveOut(rows.Gaps())
	return nil
}

// lackRows is for marked keys that may hide an end of a step. Its buckets then have no rows, and so none that could be marked.
func (s *outageSearch) lackRows(gap scan.Gap) error {
	if !s.increase.Partial {
		return gap.AsError()
	}
	if gap.Lost { // endRead has named any other
		s.increase.Doubted = scan.AddGap(slices.Clip(s.increase.Doubted), gap, true)
	}
	return nil
}

func (s *outageSearch) leaveOut(gaps []scan.Gap) {
	for _, gap := range gaps {
		if !gap.Lost {
			s.increase.Far.Gaps = scan.AddGap(s.increase.Far.Gaps, gap, true)
		}
	}
}
