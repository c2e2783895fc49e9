package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"meterline/internal/caller/read"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The records of changes say only what deletes selected, and about what was written. That makes suspects. A reading has been refiled
// if the keepers say that a delete took it from one feeder, and that it was written under another, which has it or has had it.

var errUnchecked = fmt.Errorf("%w (or they were only deleted, and the directory or another range cannot tell)", errRefiled)

// maxCounterparts bounds the places in which refiled readings are sought. Past it, some are taken to be there.
const maxCounterparts = 1 << 16

// maxCloseLooks bounds in the same way those that are asked about one at a time.
const maxCloseLooks = 64

// byPair has selections for some meters, by the start of their keys on a feeder.
type byPair map[string][]keys.Selection

func (b byPair) pairs() []string { return slices.Sorted(maps.Keys(b)) }

// findRefiled fails if a reading that has been removed since some marks may have come to another feeder, within arrived.
func (f *filing) findRefiled(removed, arrived []keys.Selection) error {
	suspects, known := f.counterparts(removed, arrived)
	if !known {
		return errUnchecked
	}
	looks := maxCloseLooks
	return f.examine(suspects, &looks)
}

// examine asks again about ever shorter times, since keepers tell exactly of only a few points.
func (f *filing) examine(suspects byPair, looks *int) error {
	places, err := f.placesOfTaken(suspects)
	if err != nil {
		return err
	}
	arrivals, err := f.arrivalsIn(places)
	if *looks -= len(arrivals); err != nil || *looks < 0 {
		return cmp.Or(err, errRefiled)
	}
	for _, arrival := range arrivals {
		if arrival.Span == f.within.Span && arrival.From == f.within.From && arrival.To == f.within.To {
			if !f.sparesFresh || !f.isFresh() {
				return errRefiled
			}
			continue
		}
		closer, fewer := filing{run: f.run, first: f.first, feeders: f.feeders, sparesFresh: f.sparesFresh, within: arrival}, byPair{}
		for from, places := range suspects {
			if parts := partsIn(places, arrival); len(parts) > 0 {
				fewer[from] = parts
			}
		}
		if err := closer.examine(fewer, looks); err != nil {
			return err
		}
	}
	return nil
}

// isFresh is for a filing within one meter. It reports whether all that deletes have taken there, from any of its feeders, was written since the marks.
// The answer was not owed those points. Earlier deletes count too, since the marks were not all noted at one moment.
func (f *filing) isFresh() bool {
	var pairs []string
	fresh := keys.OneMeter(f.within.Span) && f.run.eachMeter(entriesOf([]keys.Selection{f.within}), func(names []keys.Series, _ bool) bool {
		pairs = keysWithin(names, f.feeders)
		return true
	})
	if slices.Sort(pairs); !fresh || len(pairs) == 0 {
		return false
	}
	answered := f.askAbout(pairs, func(_ changes.Mark, report *changes.Report) { fresh = fresh && report.TookOnlyFresh() })
	return answered && fresh
}

// placesOfTaken returns the parts of the suspects' places that deletes took from their own feeders. They are by the pair that each lies in.
func (f *filing) placesOfTaken(suspects byPair) (byPair, error) {
	places, count := byPair{}, 0
	if !f.askKeepers(suspects.pairs(), func(from string, taken, _ []keys.Selection) {
		for _, place := range suspects[from] {
			to := turns.PairOf(place.Span.Start.Series)
			for _, part := range partsIn(taken, refile(place, to, from)) {
				if count++; count <= maxCounterparts {
					places[to] = append(places[to], refile(part, from, to))
				}
			}
		}
	}) || count > maxCounterparts {
		return nil, errUnchecked
	}
	return places, nil
}

// arrivalsIn covers the points that have been written in some places, also if they have gone on to a third feeder.
func (f *filing) arrivalsIn(places byPair) (arrivals []keys.Selection, err error) {
	present, err := f.pointsIn(places, maxCounterparts)
	if err == nil && !f.askKeepers(places.pairs(), func(to string, taken, written []keys.Selection) {
		had := slices.Clone(present[to])
		for i := 0; i < len(taken) && !turns.Unnamed(to); i++ { // the read's own watch sees to what leaves the empty feeder
			had = append(had, partsIn(places[to], taken[i])...)
		}
		var came []keys.Selection
		for _, each := range joinMany(had) {
			came = append(came, partsIn(written, each)...)
		}
		arrivals = append(arrivals, joinMany(came)...)
	}) {
		return nil, errUnchecked
	}
	return arrivals, err
}

// joinMany leaves one selection for each span if there are many, so that a backlog takes only one close look.
func joinMany(selections []keys.Selection) (joined []keys.Selection) {
	if len(selections) <= maxCloseLooks/2 {
		return selections
	}
	places := map[keys.Span]int{}
	for _, each := range selections {
		if at, met := places[each.Span]; met {
			joined[at] = keys.Selection{Span: each.Span, From: min(each.From, joined[at].From), To: max(each.To, joined[at].To)}
		} else {
			places[each.Span], joined = len(joined), append(joined, each)
		}
	}
	return joined
}

// findCopied fails if a reading that has been written may be on another feeder too.
func (f *filing) findCopied() error {
	places, known := f.counterparts(f.written, []keys.Selection{keys.All(allPoints)})
	if !known {
		return errUnchecked
	}
	_, err := f.pointsIn(places, 0)
	return err
}

// pointsIn fails if the places have more than so many.
func (f *filing) pointsIn(places byPair, most int) (byPair, error) {
	var all []keys.Selection
	for _, pair := range places.pairs() {
		all = append(all, places[pair]...)
	}
	if len(all) == 0 {
		return nil, nil
	}
	rows := f.run.read(read.Request{Selections: all, From: f.within.From, To: f.within.To})
	defer rows.Close()
	points := byPair{}
	for rows.Next() {
		c := rows.Columns()
		if most -= len(c.Times); most < 0 {
			return nil, errRefiled
		}
		series := keys.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}.Key()
		pair, span := turns.PairOf(series), spanOfSeries(series)
		for _, at := range c.Times {
			points[pair] = append(points[pair], keys.Selection{Span: span, From: at, To: at + 1})
		}
	}
	if rows.Err() != nil {
		return nil, errUnchecked
	}
	return points, nil
}

// askKeepers gives what has been taken from some ascending pairs and written there, since the first marks, or ever if they have none. It reports whether all have answered.
func (f *filing) askKeepers(pairs []string, hear func(pair string, taken, written []keys.Selection)) bool {
	return f.askAbout(pairs, func(mark changes.Mark, report *changes.Report) {
		within := f.within
		within.Span = mark.Span
		hear(turns.PairOf(mark.Span.Start.Series), report.Record.DeletedSince(mark.Index, within), report.Record.WrittenSince(mark.Index, within))
	})
}

// askAbout is askKeepers for their whole reports.
func (f *filing) askAbout(pairs []string, hear func(changes.Mark, *changes.Report)) bool {
	var asked []changes.Mark
	since := f.first
	for _, pair := range pairs {
		for rest := keys.Under(pair); !rest.Empty(); rest.Start = asked[len(asked)-1].Span.End {
			mark := changes.Mark{Span: rest, Index: 1}
			switch at := sort.Search(len(since), func(i int) bool { return rest.Start.Less(since[i].Span.End) }); {
			case at == len(since) || !since[at].Span.Overlaps(rest):
			case since[at].Span.Contains(rest.Start):
				mark = changes.Mark{Span: since[at].Span.Intersect(rest), Index: max(since[at].Index, 1)}
			default:
				mark.Span.End = since[at].Span.Start
			}
			asked = append(asked, mark)
		}
	}
	if len(asked) == 0 {
		return true
	}
	down, err := f.ask(asked, protocol.AsStored, hear)
	return err == nil && len(down) == 0
}

// counterparts returns the parts of others that have the meters, channels and times of some selections on another feeder. They are by the pair
// in those selections, and are known unless the directory cannot tell.
func (f *filing) counterparts(some, others []keys.Selection) (found byPair, known bool) {
	if len(some) == 0 {
		return nil, true
	}
	found, count := byPair{}, 0
	known = f.run.eachMeter(entriesOf(some), func(names []keys.Series, _ bool) bool {
		on := keysWithin(names, f.feeders)
		if f.harmless != nil && f.harmless(on) {
			return true
		}
		for _, from := range on {
			for _, part := range partsIn(some, keys.All(keys.Under(from))) {
				for _, to := range on {
					if to == from || f.follows != nil && f.follows(on, from, to) {
						continue
					}
					if places := partsIn(others, refile(part, from, to)); len(places) > 0 {
						found[from], count = append(found[from], places...), count+len(places)
					}
				}
			}
		}
		return count <= maxCounterparts
	})
	return found, known
}

// refile returns the same channels and times under another start of a meter's keys.
func refile(s keys.Selection, from, to string) keys.Selection {
	s.Span.Start.Series, s.Span.End.Series = to+s.Span.Start.Series[len(from):], to+s.Span.End.Series[len(from):]
	return s
}

func partsIn(selections []keys.Selection, within keys.Selection) (parts []keys.Selection) {
	for _, each := range selections {
		if part, some := changes.Intersect(each, within); some {
			parts = append(parts, part)
		}
	}
	return parts
}

// entriesOf returns a digest of the directory that has those of some selections' meters which are on several feeders.
func entriesOf(selections []keys.Selection) *digest.Spec {
	var meters []string
	for _, each := range selections {
		name, err := keys.ParseSeries(each.Span.Start.Series)
		if err != nil || !keys.OneMeter(each.Span) || len(meters) == digest.MaxNames {
			return &digest.Spec{Kind: digest.SharedEntries}
		}
		meters = append(meters, name.Meter)
	}
	return entriesOfMeters(meters)
}
