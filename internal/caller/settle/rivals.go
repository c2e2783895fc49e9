package settle

import (
	"maps"
	"math"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// pairsPerComparison is about how many feeders of meters are compared at a time.
const pairsPerComparison = 512

// WithTwoValues returns up to so many readings that two named feeders hold with different values.
func WithTwoValues(c Cluster, most int) (found []Reading, err error) {
	l := LookUp{Cluster: c}
	for entries := keys.Space(keys.SpaceDirectory); !entries.Empty() && len(found) < most; {
		var pairs keys.Spans
		if pairs, entries, err = l.onSeveralFeeders(entries); err != nil {
			return nil, err
		}
		reads, err := l.overlaps(pairs)
		for ; err == nil && len(reads) > 0 && len(found) < most; reads = reads[1:] {
			found, err = l.appendTwoValued(found, reads[0], most)
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// onSeveralFeeders returns the keys of the first meters that some entries have on several named feeders, and the entries that are left.
func (l *LookUp) onSeveralFeeders(entries keys.Span) (pairs keys.Spans, rest keys.Span, err error) {
	request := allTimes(entries)
	request.Digest = &digest.Spec{Kind: digest.SharedEntries}
	var last keys.Series
	_, err = l.read(request, func(q *route.Query) bool {
		name := keys.Series{Feeder: q.Digested().Meter, Meter: q.Digested().Feeder} // an entry's two ids are the other way round
		if name.Meter != last.Meter && len(pairs) >= pairsPerComparison {
			rest = keys.Span{Start: keys.Directory(name.Meter).Start, End: entries.End}
			return false
		}
		if name.Meter == last.Meter && last.Feeder != "" {
			pairs = append(pairs, keys.Meter(last.Feeder, name.Meter), keys.Meter(name.Feeder, name.Meter))
		}
		last = name
		return true
	})
	return pairs.Disjoint(), rest, err
}

// overlaps returns a read for each meter's channel that has been on two of some pairs at once. Most meters have only moved, and their points stay with the keepers.
func (l *LookUp) overlaps(pairs keys.Spans) (reads []route.Request, err error) {
	request, stays := allTimes(pairs...), map[Reading]map[string]digest.Course{}
	request.Digest = &digest.Spec{Kind: digest.Courses}
	for _, pair := range pairs {
		request.Digest.Meters = append(request.Digest.Meters, pair.Start.Series)
	}
	_, err = l.read(request, func(q *route.Query) bool {
		part := q.Digested()
		id := Reading{Meter: part.Meter, Channel: part.Channel}
		if stays[id] == nil {
			stays[id] = map[string]digest.Course{}
		}
		stay := stays[id][part.Feeder]
		stay.Join(part.Course)
		stays[id][part.Feeder] = stay
		return true
	})
	for _, id := range slices.SortedFunc(maps.Keys(stays), Reading.Compare) {
		var firsts, lasts []int64
		for _, stay := range stays[id] {
			first, last := stay.Times()
			firsts, lasts = append(firsts, first), append(lasts, last)
		}
		slices.Sort(firsts)
		if slices.Sort(lasts); len(firsts) > 1 && firsts[1] <= lasts[len(lasts)-2] {
			reads = append(reads, route.Request{Meters: []string{id.Meter}, Spans: keys.Spans{keys.NamedFeeders}, Channels: []string{id.Channel}, From: firsts[1], To: lasts[len(lasts)-2] + 1})
		}
	}
	return reads, err
}

// appendTwoValued takes a read by meter, and adds to a list until it has so many.
func (l *LookUp) appendTwoValued(found []Reading, read route.Request, most int) ([]Reading, error) {
	var last Reading
	var value uint64
	_, err := l.read(read, func(q *route.Query) bool {
		run := q.Columns()
		for i, at := range run.Times {
			r, bits := Reading{run.Meter, run.Channel, at}, math.Float64bits(run.Values[i])
			if r == last && bits != value && len(found) < most && !slices.Contains(found, r) {
				found = append(found, r)
			}
			last, value = r, bits
		}
		return len(found) < most
	})
	return found, err
}
