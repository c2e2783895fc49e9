package protocol

import (
	"slices"

	"meterline/internal/points/keys"
)

// Deletes is each range's latest delete, in key order.
type Deletes []Custody

// LatestDeletes gathers them from all nodes, since one that is behind does not know what it has missed.
func LatestDeletes(replies []*PurgeReply) (deletes Deletes) {
	for _, reply := range replies {
		for _, custody := range reply.Custody {
			if custody.Deleted > 0 {
				deletes = append(deletes, custody)
			}
		}
	}
	slices.SortFunc(deletes, func(a, b Custody) int { return a.Span.Start.Compare(b.Span.Start) })
	return deletes
}

// UpTo leaves out those that have come since some earlier ones were gathered. A key's index only rises through splits.
func (d Deletes) UpTo(earlier Deletes) (kept Deletes) {
	for _, latest := range d {
		for len(earlier) > 0 && !latest.Span.Start.Less(earlier[0].Span.End) {
			earlier = earlier[1:]
		}
		var last uint64
		for i := 0; i < len(earlier) && earlier[i].Span.Start.Less(latest.Span.End); i++ {
			if e := &earlier[i]; e.Span.Overlaps(latest.Span) {
				if last = max(last, e.Deleted); e.Epoch != latest.Epoch {
					last = latest.Deleted
				}
			}
		}
		if latest.Deleted = min(latest.Deleted, last); last > 0 {
			kept = append(kept, latest)
		}
	}
	return kept
}

// OldFiles is a remnant.
const OldFiles = "old files of points"

// RemnantsOf says in words what is left of the remnants that a node had in an earlier reply, or in this one.
func (r *PurgeReply) RemnantsOf(earlier *PurgeReply) (where []string) {
	now, then := r.Leftovers, earlier.Leftovers
	if now.LogStart < min(now.LogThrough, then.LogThrough) {
		where = append(where, "old log files")
	}
	if where = append(where, r.Remnants...); now.FirstTainted != 0 && now.FirstTainted <= then.LastFile && !slices.Contains(where, OldFiles) {
		where = append(where, OldFiles)
	}
	return where
}

// FirstUnheard returns the first key for whose log none of the replies speaks.
func FirstUnheard(replies []*PurgeReply) (key keys.Key, found bool) {
	var logs []keys.Span
	for _, reply := range replies {
		for _, custody := range reply.Custody {
			if !custody.Store {
				logs = append(logs, custody.Span)
			}
		}
	}
	slices.SortFunc(logs, func(a, b keys.Span) int { return a.Start.Compare(b.Start) })
	key = keys.Everything.Start
	for _, span := range logs {
		if span.Contains(key) {
			key = span.End
		}
	}
	return key, key != keys.Everything.End
}

// NamedDeletes go once their range's leader has been asked to purge, and three keepers have saved that.
const NamedDeletes = "meters' ids or channels in a range's record of changes"

// HeldBy says in words which of a node's logs and stores are not yet rid of the deleted points.
func (d Deletes) HeldBy(reply *PurgeReply) (where []string) {
	var log, store, named bool
	for _, custody := range reply.Custody {
		at, _ := slices.BinarySearchFunc(d, custody.Span.Start, func(c Custody, start keys.Key) int { return c.Span.Start.Compare(start) })
		// A range that begins before this span reaches into it only if a fork has taken its start back.
		for at > 0 && d[at-1].Epoch > custody.Epoch && d[at-1].Span.Overlaps(custody.Span) {
			at--
		}
		for ; at < len(d) && d[at].Span.Start.Less(custody.Span.End); at++ {
			if d[at].Deleted > custody.Clean || d[at].Epoch > custody.Epoch && custody.Store {
				log, store = log || !custody.Store, store || custody.Store
			}
			if first, some := custody.Named.Get(); some && uint64(first) <= d[at].Deleted {
				named = true
			}
		}
	}
	if log {
		where = append(where, "a range's log, until three keepers have saved the delete")
	}
	if store {
		where = append(where, "files that are yet to be rewritten")
	}
	if named {
		where = append(where, NamedDeletes)
	}
	if reply.WrittenOff > 0 {
		where = append(where, "points that a loss set aside, until they are discarded; see `meterline aside list`")
	}
	return where
}
