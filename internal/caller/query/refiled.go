package query

import (
	"fmt"
	"maps"
	"slices"
	"sort"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The records of changes say only what deletes selected, and about what was written. That makes suspects. A reading has been refiled
// if a keeper says that a delete took it from one feeder, and another has it, or has had it.

var errUnchecked = fmt.Errorf("%w (or they were only deleted, and the directory or another range cannot tell)", errRefiled)

// maxCounterparts bounds the places in which refiled readings are sought. Past it, some are taken to be there.
const maxCounterparts = 1 << 16

// byPair has selections for some meters, by the start of their keys on a feeder.
type byPair map[string][]keys.Selection

func (b byPair) pairs() []string { return slices.Sorted(maps.Keys(b)) }

// findRefiled fails if a reading that has been removed since some marks may have come to another feeder, within arrived.
func (f *filing) findRefiled(since []changes.Mark, removed, arrived []keys.Selection) error {
	suspects, known := f.counterparts(removed, arrived)
	if !known {
		return errUnchecked
	}
	places, count := byPair{}, 0
	if !f.eachTaken(since, suspects.pairs(), func(from string, taken keys.Selection) {
		for _, place := range suspects[from] {
			to := turns.PairOf(place.Span.Start.Series)
			if part, some := changes.Intersect(place, refile(taken, from, to)); some && count <= maxCounterparts {
				places[to], count = append(places[to], part), count+1
			}
		}
	}) || count > maxCounterparts {
		return errUnchecked
	}
	if err := f.findAny(places); err != nil {
		return err
	}
	// Only after that look, since it may have gone on to a third feeder. The read's own watch sees to what leaves the empty one.
	var err error
	if !f.eachTaken(since, slices.DeleteFunc(places.pairs(), turns.Unnamed), func(to string, taken keys.Selection) {
		if len(partsIn(places[to], taken)) > 0 {
			err = errRefiled
		}
	}) {
		return errUnchecked
	}
	return err
}

// findCopied fails if a reading that has been written may be on another feeder too.
func (f *filing) findCopied() error {
	places, known := f.counterparts(f.written, []keys.Selection{keys.All(allPoints)})
	if !known {
		return errUnchecked
	}
	return f.findAny(places)
}

// findAny fails unless the places have no point.
func (f *filing) findAny(places byPair) error {
	var all []keys.Selection
	for _, pair := range places.pairs() {
		all = append(all, places[pair]...)
	}
	if len(all) == 0 {
		return nil
	}
	rows := f.run.read(route.Request{Selections: all, From: f.within.From, To: f.within.To})
	defer rows.Close()
	if rows.Next() {
		return errRefiled
	} else if rows.Err() != nil {
		return errUnchecked
	}
	return nil
}

// eachTaken gives what deletes have taken from some ascending pairs since the marks, or ever if they have none. It reports whether all have answered.
func (f *filing) eachTaken(since []changes.Mark, pairs []string, take func(pair string, taken keys.Selection)) bool {
	var asked []changes.Mark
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
	down, err := f.ask(asked, protocol.AsStored, func(mark changes.Mark, report *changes.Report) {
		within := f.within
		within.Span = mark.Span
		for _, taken := range report.Record.DeletedSince(mark.Index, within) {
			take(turns.PairOf(mark.Span.Start.Series), taken)
		}
	})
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
					if to == from {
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
