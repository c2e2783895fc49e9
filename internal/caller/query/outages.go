package query

import (
	"errors"
	"slices"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// OutageBytes bounds each set of series that an increase names. Past it, one of outages has all, and any other gets no more.
// Only tests change it.
var OutageBytes = 512 << 10

const (
	// A series takes outageNameBytes of that beside its key.
	outageNameBytes = 16
	// seriesPerLook fit in one call.
	seriesPerLook = 2048
)

// outageSearch finds the registers with a step that reaches into an increase's window from beyond its margins.
// Within the margins, such a register looks like one that has only just been fitted, or has been taken out.
type outageSearch struct {
	lookUp
	increase *route.Request
	// earlier and later lead away from the window. The first of each is the margin.
	earlier, later []stretch
	bytes          map[*digest.SeriesSet]int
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

// findOutages sets the Outages of an increase.
func (r *run) findOutages(increase *route.Request) error {
	if increase.From >= increase.To {
		return nil
	}
	s := outageSearch{lookUp: lookUp{run: r}, increase: increase, bytes: map[*digest.SeriesSet]int{}}
	from, to := increase.Digest.Margins()
	all := stretch{keys.MinTime, keys.MaxTime}
	if to < all.to {
		// A reading that is dated ahead ends no outage. If the present is not known, it may.
		if now, err := r.host.Present(r.ctx); err == nil {
			all.to = now
		}
	}
	s.earlier, s.later = []stretch{{from, increase.From}}, []stretch{{increase.To, to}}
	// Most outages are short, and all the blocks of a stretch are loaded.
	const week = int64(7 * 24 * time.Hour)
	for _, length := range [...]int64{3 * week, 26 * week} {
		earlier, later := stretch{max(from, keys.MinTime+length) - length, from}, stretch{to, min(to, all.to-length) + length}
		s.earlier, s.later, from, to = append(s.earlier, earlier), append(s.later, later), earlier.from, later.to
	}
	s.earlier, s.later = append(s.earlier, stretch{all.from, from}), append(s.later, stretch{to, all.to})
	err := s.findExchanges()
	if err == nil {
		err = s.findOpen()
	}
	for set := range s.bytes {
		slices.Sort(set.Keys)
	}
	return err
}

// findOpen looks into the series that begin or end in the window, some at a time.
func (s *outageSearch) findOpen() error {
	r, window := s.increase, s.increase.Digest.Window
	back, ahead := !s.earlier[1].empty(), !s.later[1].empty()
	r.Digest.Outages.SoughtBefore, r.Digest.Outages.SoughtAfter = back, ahead
	switch {
	case !back && !ahead:
		return nil
	case !back:
		window.From = window.To
	case !ahead:
		window.To = window.From // or every live meter would be named
	}
	from, to := r.Digest.Margins()
	rows := s.run.read(route.Request{
		Meters: r.Meters, Spans: r.Spans, Channels: r.Channels, From: from, To: to, Partial: r.Partial, Unwatched: true,
		Digest: &digest.Spec{Kind: digest.Fringes, Window: window, Increase: true},
	})
	defer rows.Close()
	var batch []openSeries
	for more := rows.Next(); more; {
		series, times := rows.Digested().Series, stretch{}
		for ; more && rows.Digested().Series == series; more = rows.Next() {
			for _, at := range rows.Digested().Edges {
				times = times.hull(stretch{at, at + 1})
			}
		}
		open := openSeries{series, back && r.From < times.from && times.from < r.To, ahead && r.From < times.to && times.to <= r.To}
		if open.begins || open.ends || s.mayBeSpanned(series) {
			batch = append(batch, open)
		}
		if len(batch) == seriesPerLook || len(batch) > 0 && !more && rows.Query.Err() == nil {
			if err := s.lookInto(batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return s.endRead(rows)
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
	var before, within, after []keys.Series
	for i, open := range batch {
		for _, lane := range lanes[i] {
			apart := !s.merged(open.Series, lane.Feeder)
			if apart || open.begins {
				before = append(before, lane)
			}
			if apart || open.ends {
				after = append(after, lane)
			}
			if apart {
				within = append(within, lane)
			}
		}
	}
	earlier, err := s.nearest(before, s.earlier...)
	if err != nil {
		return err
	}
	later, err := s.nearest(after, s.later...)
	if err != nil {
		return err
	}
	reachesBeyond := func(lane keys.Series) bool { return earlier[lane] == beyondMargin || later[lane] == beyondMargin }
	within = slices.DeleteFunc(within, func(lane keys.Series) bool { return !reachesBeyond(lane) })
	inside, err := s.nearest(within, stretch{s.increase.From, s.increase.To})
	if err != nil {
		return err
	}
	found := &s.increase.Digest.Outages
	for i, open := range batch {
		unknown := len(lanes[i]) == 0
		goesOn := func(side map[keys.Series]distance) bool {
			has := func(d distance) bool {
				return slices.ContainsFunc(lanes[i], func(lane keys.Series) bool { return side[lane] == d && s.merged(open.Series, lane.Feeder) })
			}
			// A feeder that reports in the margin may have a namesake. Readings with no feeder are never a meter of their own.
			return unknown || has(beyondMargin) && (open.Feeder != "" || !has(inMargin))
		}
		spans := func(lane keys.Series) bool {
			hasStep := inside[lane] != nowhere || earlier[lane] != nowhere && later[lane] != nowhere
			return reachesBeyond(lane) && hasStep && !s.merged(open.Series, lane.Feeder)
		}
		if open.begins && goesOn(earlier) {
			s.add(&found.Before, open.Series)
		} else if open.begins {
			s.addIfRoom(&found.Begun, open.Series)
		}
		if open.ends && goesOn(later) {
			s.add(&found.After, open.Series)
		} else if open.ends {
			s.addIfRoom(&found.Ended, open.Series)
		}
		if s.mayBeSpanned(open.Series) && (unknown || slices.ContainsFunc(lanes[i], spans)) {
			s.add(&found.Around, open.Series)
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
	var meters []string
	// One feeder has no other to merge with. A partial answer still goes by what the directory has lost.
	r := s.increase
	several := merges(r) && (len(r.Meters) > 0 || r.ManyFeeders || r.Partial)
	wanders := func(open openSeries) bool {
		return several || s.increase.Digest.HasUniqueIDs() || s.mayBeSpanned(open.Series)
	}
	for _, open := range batch {
		if wanders(open) {
			meters = append(meters, open.Meter)
		}
	}
	var feeders map[string][]string
	if len(meters) > 0 {
		feeders, err = s.feedersOfMeters(meters)
	}
	if s.increase.Partial && errors.Is(err, route.ErrUnavailable) {
		s.lost, s.increase.Doubted = keys.Spans{directory}, route.AddGap(s.increase.Doubted, route.Gap{Span: directory, Reason: err.Error()}, true)
	} else if err != nil {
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

// nearest seeks a finite reading of each series in one stretch after another. Keys that cannot be read may hide one at any distance.
func (s *outageSearch) nearest(sought []keys.Series, stretches ...stretch) (map[keys.Series]distance, error) {
	found, d := map[keys.Series]distance{}, inMargin
	sought = inKeyOrder(sought)
	for _, times := range stretches {
		if times.empty() {
			break
		}
		for some := range slices.Chunk(sought, seriesPerLook) {
			rows := s.run.readWhatIsLeft(s.edgesOf(some, times))
			for rows.Next() {
				if at, wanted := slices.BinarySearchFunc(some, rows.Digested().Series, compareSeries); wanted {
					found[some[at]] = d
				}
			}
			if err := s.endRead(rows); err != nil {
				return nil, err
			}
			for _, gap := range rows.Gaps() {
				for _, series := range some {
					if found[series] == nowhere && gap.Span.Overlaps(series.Span()) {
						found[series] = beyondMargin
					}
				}
			}
		}
		sought, d = slices.DeleteFunc(sought, func(series keys.Series) bool { return found[series] != nowhere }), beyondMargin
	}
	return found, nil
}

// edgesOf takes series in key order. It goes round the feeders between them, and the meters that were not asked for, which may be down.
func (s *outageSearch) edgesOf(some []keys.Series, times stretch) route.Request {
	spec := &digest.Spec{Kind: digest.Fringes, Window: digest.Window{From: times.from, To: times.to}, Group: digest.EachFeeder, Listed: true}
	request := route.Request{From: times.from, To: times.to, Digest: spec}
	for i, series := range some {
		request.Spans = extendRuns(request.Spans, series.Span(), i > 0 && some[i-1].Feeder == series.Feeder && len(s.increase.Meters) == 0)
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
	for _, gap := range rows.Gaps() {
		if !gap.Lost {
			s.increase.Far.Gaps = route.AddGap(s.increase.Far.Gaps, gap, true)
		}
	}
	return nil
}
