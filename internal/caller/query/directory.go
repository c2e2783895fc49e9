package query

import (
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// sharedBytes bounds the list of meters that are on several feeders, each of whose keys takes sharedKeyBytes more. Past it, all count as that.
// That is two million meters with ids of digits.
const sharedBytes, sharedKeyBytes = 128 << 20, 16

// sharedMeters has the starts of the keys of meters that are on several feeders. crowded says that one is on more than an increase follows.
type sharedMeters struct {
	digest.SeriesSet
	crowded bool
}

// Over fewMeters are read by the feeder, and keepers skip the others. A span for each would be a call for each.
const fewMeters = 8

// findMeters turns a request for meters into one for their keys, unless the directory leaves those in doubt. It returns the start of each's, in order.
func (r *run) findMeters(request *read.Request) (listed []string, shared digest.SeriesSet, found bool) {
	asked := keys.Spans(request.Spans).Disjoint()
	whole := r.eachMeter(entriesOfMeters(request.Meters), func(names []keys.Series, unique bool) bool {
		// A reading with no feeder may leave for one that the directory has yet to list. One of a unique id may be met again on its next feeder.
		on := keysWithin(names, asked)
		if names[0].Feeder == "" || unique && len(on) > 1 {
			return false
		}
		if listed = append(listed, on...); len(on) > 1 {
			shared.Keys = append(shared.Keys, on...)
		}
		return len(on) <= read.MaxFeedersOfMeter
	})
	if !whole {
		return nil, digest.SeriesSet{All: true}, false
	}
	slices.Sort(shared.Keys)
	slices.Sort(listed)
	request.Meters, request.Spans = nil, nil
	for i, key := range listed {
		if picks(listed) && i > 0 && keys.FirstID(key) == keys.FirstID(listed[i-1]) {
			request.Spans[len(request.Spans)-1].End = keys.Under(key).End
		} else {
			request.Spans = append(request.Spans, keys.Under(key))
		}
	}
	return listed, shared, true
}

func picks(listed []string) bool { return fewMeters < len(listed) && len(listed) <= digest.MaxNames }

func entriesOfMeters(meters []string) *digest.Spec {
	var entries []string
	for _, meter := range meters {
		entries = append(entries, keys.Directory(meter).Start.Series)
	}
	slices.Sort(entries)
	return &digest.Spec{Kind: digest.Entries, Meters: slices.Compact(entries)}
}

// feedersOf returns the feeders within some spans that any of some meters has been on, unless the directory cannot tell.
func (r *run) feedersOf(meters []string, within keys.Spans) (feeders keys.Spans, known bool) {
	within = within.Disjoint()
	known = r.eachMeter(entriesOfMeters(meters), func(names []keys.Series, _ bool) bool {
		for _, name := range names {
			if feeder := keys.Feeders(name.Feeder, name.Feeder); len(within.Near(feeder)) > 0 {
				feeders = append(feeders, feeder)
			}
		}
		return true
	})
	return feeders.Disjoint(), known
}

// keysWithin returns the keys of those of a meter's names that lie in some ascending spans, or of all if there are none.
func keysWithin(names []keys.Series, spans keys.Spans) (within []string) {
	for _, name := range names {
		if key := name.Key(); len(spans) == 0 || len(spans.Near(keys.Under(key))) > 0 {
			within = append(within, key)
		}
	}
	return within
}

// sharedMeters returns those that the directory has on several feeders of some spans, or all if it cannot tell.
// charged is the memory that has been taken for the lists that this one replaces.
func (r *run) sharedMeters(spans keys.Spans, charged *int) (shared sharedMeters) {
	spans, size := spans.Disjoint(), 0
	if !r.eachMeter(&digest.Spec{Kind: digest.SharedEntries}, func(names []keys.Series, _ bool) bool {
		if on := keysWithin(names, spans); len(on) > 1 {
			shared.Keys, size = append(shared.Keys, on...), size+len(on)*(sharedKeyBytes+len(on[0]))
		}
		if shared.crowded = shared.crowded || len(names) > read.MaxOtherFeeders; size <= *charged+DefaultHeldBytes {
			return true
		}
		more := size - *charged
		*charged = size
		return size <= sharedBytes && r.host.Charge(r.ctx, more) == nil
	}) {
		return sharedMeters{SeriesSet: digest.SeriesSet{All: true}}
	}
	slices.Sort(shared.Keys)
	return shared
}

// eachMeter gives the entries in a digest of the directory, a meter at a time. It reports whether it has given them all.
func (r *run) eachMeter(spec *digest.Spec, take func(names []keys.Series, unique bool) (goOn bool)) bool {
	if len(spec.Meters) > digest.MaxNames {
		return false
	}
	rows := r.read(read.Request{Spans: []keys.Span{directory}, From: keys.MinTime, To: keys.MaxTime, Digest: spec})
	defer rows.Close()
	var names []keys.Series
	for rows.Next() {
		entry := rows.Digested() // its two ids are the other way round
		if len(names) > 0 && names[0].Meter != entry.Feeder {
			if !take(names, rows.HasUniqueIDs()) {
				return false
			}
			names = names[:0]
		}
		names = append(names, keys.Series{Feeder: entry.Meter, Meter: entry.Feeder})
	}
	return rows.Err() == nil && (len(names) == 0 || take(names, rows.HasUniqueIDs()))
}
