package query

import (
	"cmp"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// MaxFar bounds the series that a total names as far. Past it, all are. One counts again for each farNameBytes of its names.
// Only tests change it.
var MaxFar = 100_000

const farNameBytes = 48

// seriesPerScan bounds the meters that one call names.
const seriesPerScan = 2048

// farSearch finds the series whose load in a window depends on readings beyond its margins, such as those that report once a day.
type farSearch struct {
	lookUp
	total *read.Request
	// unsure says that there are too many to name, or that their feeders could not be looked up.
	unsure bool
	// held counts the series that the search has at hand.
	held int
	// merges says that an id may be on several of the feeders that are added up.
	merges bool
	// suspects then has the series of the last look on which their other feeders could bear.
	suspects []keys.Series
	// brief has, in key order, the misfits of the last look that would fit if they had no other readings within the horizon.
	brief []keys.Series
}

// setPresent ends a total of loads at the time that most clocks tell. They may be the wrong ones.
func (r *run) setPresent(total *read.Request) error {
	if r.whole != nil {
		total.Digest.Window.Now, total.PresentInDoubt = r.whole.Digest.Window.Now, r.whole.PresentInDoubt
		return nil
	}
	own := r.host.TimeOfDay()
	now, latest, err := r.host.Present(r.ctx)
	w := &total.Digest.Window
	w.Now, total.PresentInDoubt = now, max(own-now, latest-now, r.host.Dissent()) > digest.ClockSlack
	// A present before the window leaves no row to mark. Whoever asks from a time until now says that it has come.
	if total.PresentInDoubt && w.From >= now || w.To == keys.MaxTime && w.From > now+digest.ClockSlack {
		w.Now, _ = total.Digest.Horizon() // so every reading holds in full, as an estimate
	}
	return err
}

// findFar sets the Far of a total of loads.
func (r *run) findFar(total *read.Request) error {
	s := farSearch{lookUp: lookUp{run: r}, total: total, merges: merges(total) && (len(total.Meters) > 0 || total.ManyFeeders)}
	var near, first, horizon stretch
	near.from, near.to = total.Digest.Margins()
	first.from, first.to = total.Digest.LookOut()
	if horizon.from, horizon.to = total.Digest.Horizon(); near == horizon || total.From >= total.To {
		return nil
	}
	far, err := s.misfits(total.Meters, total.Spans, first)
	suspects := inKeyOrder(s.suspects)
	s.suspects = nil
	if err == nil && !s.unsure && 2*len(s.brief) > len(far.Series) {
		err = s.dropBrief(&far, stretch{horizon.from, first.from}, stretch{first.to, horizon.to})
	}
	if err == nil && !s.unsure && len(far.Series) > 0 {
		if meters := s.listOf(far.Series); meters != nil {
			far, err = s.misfits(meters, total.Spans, horizon)
		} else {
			far, err = s.misfits(nil, s.asked(far.Spans(len(total.Meters) == 0)), horizon)
		}
	}
	if err == nil && !s.unsure && s.merges {
		err = s.addOtherFeeders(&far, slices.Concat(suspects, s.suspects), horizon)
	}
	if total.Far.All = s.unsure; !s.unsure {
		total.Far.Series, total.Far.Runs, total.Far.Reach = inKeyOrder(far.Series), far.Runs, far.Reach
	}
	return err
}

// dropBrief is for the misfits that have only begun or ended near the window, as all do that change feeder. It reads just the times that the first look
// has not, which lie in a few files, and drops those that have no reading there.
func (s *farSearch) dropBrief(far *read.Far, unread ...stretch) error {
	goesOn, gaps := map[keys.Series]bool{}, len(s.total.Far.Gaps)
	for _, times := range unread {
		if times.empty() {
			continue
		}
		spec := digest.Spec{Kind: digest.Fringes, Window: digest.Window{From: times.from, To: times.to}, Group: digest.EachFeeder, Rules: s.total.Digest.Rules}
		if err := s.readSeries(s.brief, times, spec, func(series keys.Series, _ *read.Digested) { goesOn[series] = true }); err != nil {
			return err
		}
	}
	if len(s.total.Far.Gaps) > gaps {
		return nil
	}
	far.Series = slices.DeleteFunc(far.Series, func(series keys.Series) bool {
		_, brief := slices.BinarySearchFunc(s.brief, series, compareSeries)
		return brief && !goesOn[series]
	})
	runs := far.Runs
	far.Runs = nil
	for _, series := range far.Series {
		far.Runs = append(far.Runs, runs.Near(series.Span())...)
	}
	far.Runs = slices.Compact(far.Runs)
	return nil
}

// listOf returns the meters of some series, if they are many of a list. Those share scans, and still need none of the keys between them.
func (s *farSearch) listOf(series []keys.Series) (meters []string) {
	for i := 0; len(s.total.Meters) > 0 && len(series) > 2*read.FewListed && i < len(series); i++ {
		meters = append(meters, series[i].Meter)
	}
	return meters
}

func (s *farSearch) hold(list []keys.Series, series keys.Series) []keys.Series {
	s.held += 1 + (len(series.Feeder)+len(series.Meter)+len(series.Channel))/farNameBytes
	s.unsure = s.unsure || s.held > MaxFar
	return append(list, series)
}

// misfits returns the series that may not fit the margins, by their readings in some times.
func (s *farSearch) misfits(meters []string, spans []keys.Span, times stretch) (far read.Far, err error) {
	spec := &digest.Spec{Kind: digest.Fringes, Window: s.total.Digest.Window, Rules: s.total.Digest.Rules}
	var series keys.Series
	var edges digest.Edges
	// adjoins says that little lies between the series and the last misfit, and inRun that a run ends with that.
	adjoins, inRun := false, false
	// Among other feeders, one that is silent may only have moved.
	fitsBy := func(from, to int64) bool {
		return (s.merges || edges.SilencesFit(spec, series.Key(), to)) && edges.HoldsFit(spec, series.Key(), from, to)
	}
	endSeries := func() (misfit bool) {
		if s.merges && !edges.FitMargins(spec, series.Key(), times.from, times.to) {
			s.suspects = append(s.suspects, series)
			s.unsure = s.unsure || len(s.suspects) > 2*MaxFar
		}
		if fitsBy(times.from, times.to) {
			return false
		}
		if fitsBy(spec.Horizon()) {
			s.brief = append(s.brief, series)
		}
		if adjoins && inRun {
			far.Runs[len(far.Runs)-1].End = series.Span().End
		} else if adjoins {
			far.Runs = append(far.Runs, far.Series[len(far.Series)-1].Span().Hull(series.Span()))
		}
		far.Series, inRun = s.hold(far.Series, series), adjoins
		return true
	}
	s.held, s.suspects, s.brief = 0, nil, nil
	err = s.read(meters, spans, times, spec, func(part *read.Digested) {
		if part.Series != series {
			adjoins = endSeries() && part.Adjoins && len(s.total.Meters) == 0
			series, edges = part.Series, edges[:0]
		}
		edges = edges.Join(part.Edges, spec.Window)
	})
	endSeries()
	far.Series, s.brief = inKeyOrder(far.Series), inKeyOrder(s.brief)
	return far, err
}

// addOtherFeeders judges the suspects' ids by their edges on all the total's feeders.
func (s *farSearch) addOtherFeeders(far *read.Far, suspects []keys.Series, horizon stretch) error {
	spec := digest.Spec{Kind: digest.Fringes, Window: s.total.Digest.Window, Group: digest.EachFeeder, Rules: s.total.Digest.Rules}
	named := map[keys.Series]bool{}
	for _, series := range far.Series {
		named[series] = true
	}
	slices.SortFunc(suspects, func(a, b keys.Series) int { return compareSeries(idOf(a), idOf(b)) })
	far.Reach = map[string]timeline.Period{}
	for some := range slices.Chunk(suspects, MetersPerLook) {
		lanes, err := s.onAllFeeders(some, named)
		edges, ids := map[keys.Series]digest.Edges{}, map[keys.Series][]keys.Series{}
		if err == nil && !s.unsure {
			err = s.readSeries(lanes, horizon, spec, func(lane keys.Series, part *read.Digested) {
				if edges[lane] == nil {
					ids[idOf(lane)] = append(ids[idOf(lane)], lane)
				}
				edges[lane] = edges[lane].Join(part.Edges, spec.Window)
			})
		}
		if err != nil || s.unsure {
			return err
		}
		for _, lane := range lanes {
			if own := ids[idOf(lane)]; len(own) > 0 && own[0] == lane {
				s.judge(far, own, edges, named, horizon)
			}
		}
	}
	return nil
}

// judge names an id on all the feeders that have its readings, unless the total will read enough of it anyway.
func (s *farSearch) judge(far *read.Far, lanes []keys.Series, edges map[keys.Series]digest.Edges, named map[keys.Series]bool, horizon stretch) {
	spec, w := s.total.Digest, s.total.Digest.Window
	var margins digest.Window
	margins.From, margins.To = spec.Margins()
	var nearest digest.Edges
	inMargins, meter := 0, lanes[0].Meter
	for _, lane := range lanes {
		own := edges[lane]
		if first, end := own.Inside(margins); first < end {
			inMargins++
		}
		nearest = append(nearest, own...)
	}
	slices.Sort(nearest)
	nearest = nearest.Join(nil, w)
	// One feeder may have all the readings that are near the window, while the others' hold no longer.
	alone := slices.IndexFunc(lanes, func(lane keys.Series) bool { return slices.Equal(edges[lane], nearest) })
	plain := alone >= 0 && nearest.SilencesFit(spec, lanes[0].Key(), horizon.to) && !slices.ContainsFunc(lanes, func(lane keys.Series) bool {
		return !edges[lane].HoldsFit(spec, lane.Key(), horizon.from, horizon.to)
	})
	if plain && inMargins < 2 {
		return
	}
	for _, lane := range lanes {
		if last, holds := edges[lane].LastThatMayHold(w); holds && last < margins.From && len(lanes) > 1 {
			reach := timeline.Period{From: last, To: w.To}
			far.Reach[meter] = cmp.Or(far.Reach[meter], reach).With(reach)
		}
		if inMargins < 2 && !named[lane] {
			far.Series, named[lane] = s.hold(far.Series, lane), true
		}
	}
}

func idOf(series keys.Series) keys.Series {
	return keys.Series{Meter: series.Meter, Channel: series.Channel}
}

// onAllFeeders returns, in key order, some series with the same channels of the same ids on their other feeders. It leaves out one that is named and has no other.
func (s *farSearch) onAllFeeders(some []keys.Series, named map[keys.Series]bool) (lanes []keys.Series, err error) {
	meters := make([]string, len(some))
	for i := range some {
		meters[i] = some[i].Meter
	}
	feeders, err := s.feedersOfMeters(slices.Compact(meters))
	if s.unsure = err != nil; s.unsure && !s.total.Partial {
		return nil, err
	}
	for i, own := range some {
		if !named[own] || len(feeders[own.Meter]) > 1 {
			lanes = append(lanes, own)
		}
		if i > 0 && idOf(some[i-1]) == idOf(own) {
			continue
		}
		for _, feeder := range feeders[own.Meter] {
			if feeder != own.Feeder {
				lanes = append(lanes, keys.Series{Feeder: feeder, Meter: own.Meter, Channel: own.Channel})
			}
		}
		if s.unsure = s.unsure || len(lanes) > 2*MaxFar; s.unsure {
			return nil, nil
		}
	}
	return inKeyOrder(lanes), nil
}

// asked returns the keys of ascending spans that the total takes in.
func (s *farSearch) asked(spans keys.Spans) (parts keys.Spans) {
	if len(s.total.Spans) == 0 {
		return spans
	}
	for _, own := range keys.Spans(s.total.Spans).Disjoint() {
		parts = append(parts, spans.Near(own).Within(own)...)
	}
	return parts
}

// readSeries is read for some series in key order. Keepers skip the meters between them, so that they take few scans however they are scattered.
func (s *farSearch) readSeries(series []keys.Series, times stretch, spec digest.Spec, take func(keys.Series, *read.Digested)) error {
	takeWanted := func(part *read.Digested) {
		if at, wanted := slices.BinarySearchFunc(series, part.Series, compareSeries); wanted {
			take(series[at], part)
		}
	}
	if meters := s.listOf(series); meters != nil {
		return s.read(meters, s.total.Spans, times, &spec, takeWanted)
	}
	var spans keys.Spans
	// A total of some meters must not need the ranges between them.
	perSpan := 1
	if spec.Listed = len(s.total.Meters) == 0; spec.Listed {
		perSpan = seriesPerScan
		for _, each := range series {
			spec.Meters = append(spec.Meters, keys.Series{Feeder: each.Feeder, Meter: each.Meter}.Key())
		}
		spec.Meters = slices.Compact(spec.Meters)
	}
	for some := range slices.Chunk(series, perSpan) {
		spans = append(spans, some[0].Span().Hull(some[len(some)-1].Span()))
	}
	return s.read(nil, s.asked(spans), times, &spec, takeWanted)
}

// read gives each part of a digest to take, until the search is unsure.
func (s *farSearch) read(meters []string, spans []keys.Span, times stretch, spec *digest.Spec, take func(*read.Digested)) error {
	if len(meters)+len(spans) == 0 {
		return nil
	}
	rows := s.run.read(read.Request{Meters: meters, Spans: spans, Channels: s.total.Channels, From: times.from, To: times.to, Partial: s.total.Partial, Digest: spec})
	for !s.unsure && rows.Next() {
		take(rows.Digested())
	}
	rows.Close()
	gaps, err := rows.Outcome()
	s.total.Far.Gaps = append(s.total.Far.Gaps, gaps...)
	return err
}

func inKeyOrder(series []keys.Series) []keys.Series {
	slices.SortFunc(series, compareSeries)
	return slices.Compact(series)
}

func compareSeries(a, b keys.Series) int {
	switch {
	case a.Feeder != b.Feeder:
		return keys.CompareIDs(a.Feeder, b.Feeder)
	case a.Meter != b.Meter:
		return keys.CompareIDs(a.Meter, b.Meter)
	}
	return cmp.Compare(a.Channel, b.Channel)
}
