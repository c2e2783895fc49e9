package query

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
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
	// strays are the misfits of the last look that have few readings.
	strays []keys.Series
	// merges says that an id may be on several of the feeders that are added up. silent then has the series that may only have moved.
	merges bool
	silent []keys.Series
	// lasting has those whose last hold may outlast the margins, and meet another feeder's reading.
	lasting []keys.Series
}

// clockSlack is how far apart sound clocks may seem, with all that Host.Present allows for timers.
const clockSlack = int64(3 * time.Second)

// setPresent ends a total of loads at the time that most clocks tell. They may be the wrong ones.
func (r *run) setPresent(total *read.Request) error {
	own := r.host.TimeOfDay()
	now, latest, err := r.host.Present(r.ctx)
	w := &total.Digest.Window
	w.Now, total.PresentInDoubt = now, max(own-now, latest-now, r.host.Dissent()) > clockSlack
	// A present before the window leaves no row to mark. Whoever asks from a time until now says that it has come.
	if total.PresentInDoubt && w.From >= now || w.To == keys.MaxTime && w.From > now+clockSlack {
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
	strays, merges := s.strays, s.merges
	if err == nil && !s.unsure && len(far.Series) > 0 {
		// Most have only begun or ended near the window.
		far, err = s.misfits(nil, s.asked(far.Spans(len(total.Meters) == 0)), horizon)
	}
	sequels := near.to != keys.MaxTime
	if err == nil && !s.unsure && merges && len(total.Meters) > 0 && sequels {
		spec, from, to := total.Digest.Sequels()
		err = s.read(total.Meters, total.Spans, stretch{from, to}, spec, func(part *read.Digested) { far.Series = s.hold(far.Series, part.Series) })
	}
	if err == nil && !s.unsure && merges {
		strays = inKeyOrder(slices.Concat(strays, s.silent, s.lasting))
		total.Far.Fitted = map[keys.Series]bool{}
		for _, series := range slices.Concat(far.Series, strays) {
			total.Far.Fitted[idOf(series)] = true
		}
		far.Series, err = s.withStrays(inKeyOrder(far.Series), strays, first, horizon)
	}
	if err == nil && !s.unsure && merges {
		far.Series, err = s.withOtherFeeders(far.Series, horizon)
	}
	if total.Far.All = s.unsure; !s.unsure {
		total.Far.Series, total.Far.Runs, total.Far.Sequels = inKeyOrder(far.Series), far.Runs, sequels
		total.Far.Turns = merges && total.Digest.Group == digest.AllTogether
	}
	return err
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
	endSeries := func() (misfit bool) {
		silent := !edges.SilencesFit(spec, series.Key(), times.to)
		if silent && s.merges {
			s.silent = append(s.silent, series)
		} else if s.merges && len(s.total.Meters) == 0 && !s.total.Digest.HasUniqueIDs() && series.Feeder != "" && edges.MayHaveSequel(spec, series.Key(), times.to) {
			s.lasting = append(s.lasting, series)
		}
		s.unsure = s.unsure || max(len(s.silent), len(s.lasting)) > 2*MaxFar // each look may add it
		if (!silent || s.merges) && edges.HoldsFit(spec, series.Key(), times.from, times.to) {
			return false
		}
		if adjoins && inRun {
			far.Runs[len(far.Runs)-1].End = series.Span().End
		} else if adjoins {
			far.Runs = append(far.Runs, far.Series[len(far.Series)-1].Span().Hull(series.Span()))
		}
		if edges.AreFew(series.Feeder != "") || s.total.Digest.HasUniqueIDs() {
			s.strays = append(s.strays, series)
		}
		far.Series, inRun = s.hold(far.Series, series), adjoins
		return true
	}
	s.held, s.strays = 0, nil
	err = s.read(meters, spans, times, spec, func(part *read.Digested) {
		if part.Series != series {
			adjoins = endSeries() && part.Adjoins && len(s.total.Meters) == 0
			series, edges = part.Series, edges[:0]
		}
		edges = edges.Join(part.Edges, spec.Window)
	})
	endSeries()
	far.Series = inKeyOrder(far.Series)
	return far, err
}

// withStrays adds those that take their interval from their id's other feeders, or are silent, if its readings on all of them do not fit the margins.
func (s *farSearch) withStrays(found, strays []keys.Series, looks ...stretch) ([]keys.Series, error) {
	strays = slices.DeleteFunc(strays, func(stray keys.Series) bool {
		_, named := slices.BinarySearchFunc(found, stray, compareSeries)
		return named
	})
	held, silent := s.held, inKeyOrder(s.silent)
	for some := range slices.Chunk(strays, MetersPerLook) {
		s.held = 0
		lanes, err := s.onOtherFeeders(some)
		if err != nil || s.unsure {
			return nil, err
		}
		ids, seen := map[keys.Series]bool{}, map[keys.Series]bool{}
		for _, lane := range slices.Concat(lanes, some) {
			ids[idOf(lane)], seen[idOf(lane)] = seen[idOf(lane)], true
		}
		for _, stray := range some {
			if _, is := slices.BinarySearchFunc(silent, stray, compareSeries); is {
				ids[idOf(stray)] = true
			}
		}
		lanes = inKeyOrder(append(lanes, some...))
		for _, times := range looks {
			lanes = slices.DeleteFunc(lanes, func(lane keys.Series) bool { return !ids[idOf(lane)] })
			if ids, err = s.misfitsTogether(lanes, times); err != nil {
				return nil, err
			}
		}
		s.held = held
		for _, stray := range some {
			if ids[idOf(stray)] {
				found = s.hold(found, stray)
			}
		}
		held = s.held
	}
	return found, nil
}

func idOf(series keys.Series) keys.Series {
	return keys.Series{Meter: series.Meter, Channel: series.Channel}
}

// misfitsTogether takes series in key order, and returns the ids whose readings on all of them may not fit the margins.
func (s *farSearch) misfitsTogether(lanes []keys.Series, times stretch) (ids map[keys.Series]bool, err error) {
	spec := &digest.Spec{Kind: digest.Fringes, Window: s.total.Digest.Window, Group: digest.EachFeeder, Rules: s.total.Digest.Rules}
	edges := map[keys.Series]digest.Edges{}
	err = s.readSeries(lanes, times, *spec, func(lane keys.Series, part *read.Digested) {
		all := append(edges[idOf(lane)], part.Edges...)
		slices.Sort(all)
		edges[idOf(lane)] = slices.Compact(all).Join(nil, spec.Window)
	})
	ids = map[keys.Series]bool{}
	for id, all := range edges {
		ids[id] = !all.FitMargins(spec, id.Key(), times.from, times.to)
	}
	return ids, err
}

// withOtherFeeders adds the same channels of the same ids on the total's other feeders, where they have readings.
func (s *farSearch) withOtherFeeders(found []keys.Series, times stretch) ([]keys.Series, error) {
	others, err := s.onOtherFeeders(found)
	if err != nil || s.unsure {
		return nil, err
	}
	err = s.readSeries(others, times, digest.Spec{Kind: digest.Channels}, func(other keys.Series, _ *read.Digested) { found = append(found, other) })
	return found, err
}

// onOtherFeeders returns, in key order, the same channels of the same ids on their other feeders in the directory.
func (s *farSearch) onOtherFeeders(found []keys.Series) (others []keys.Series, err error) {
	known, ids := map[keys.Series]bool{}, map[settle.Reading]bool{}
	var readings []settle.Reading
	for _, series := range found {
		id := settle.Reading{Meter: series.Meter, Channel: series.Channel, Time: keys.MaxTime}
		if known[series] = true; !ids[id] {
			ids[id], readings = true, append(readings, id)
		}
	}
	slices.SortFunc(readings, func(a, b settle.Reading) int { return keys.CompareIDs(a.Meter, b.Meter) })
	for some := range slices.Chunk(readings, MetersPerLook) {
		meters := make([]string, len(some))
		for i, id := range some {
			meters[i] = id.Meter
		}
		feeders, err := s.feedersOfMeters(meters)
		if err != nil && !s.total.Partial {
			return nil, err
		}
		for _, id := range some {
			for _, feeder := range feeders[id.Meter] {
				if other := (keys.Series{Feeder: feeder, Meter: id.Meter, Channel: id.Channel}); !known[other] {
					others = s.hold(others, other)
				}
			}
		}
		if s.unsure = s.unsure || err != nil; s.unsure {
			return nil, nil
		}
	}
	return inKeyOrder(others), nil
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
	return s.read(nil, s.asked(spans), times, &spec, func(part *read.Digested) {
		if at, wanted := slices.BinarySearchFunc(series, part.Series, compareSeries); wanted {
			take(series[at], part)
		}
	})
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
	s.total.Far.Gaps = append(s.total.Far.Gaps, rows.Gaps()...)
	return rows.Query.Err()
}

func inKeyOrder(series []keys.Series) []keys.Series {
	slices.SortFunc(series, compareSeries)
	return slices.Compact(series)
}

func compareSeries(a, b keys.Series) int {
	return cmp.Or(keys.CompareIDs(a.Feeder, b.Feeder), keys.CompareIDs(a.Meter, b.Meter), cmp.Compare(a.Channel, b.Channel))
}
