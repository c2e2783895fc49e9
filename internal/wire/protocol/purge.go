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

// HeldBy says in words which of a node's logs and stores are not yet rid of the deleted points.
func (d Deletes) HeldBy(reply *PurgeReply) (where []string) {
	var log, store bool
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
		}
	}
	if log {
		where = append(where, "a range's log, until three keepers have saved the delete")
	}
	if store {
		where = append(where, "files that are yet to be rewritten")
	}
	if reply.WrittenOff > 0 {
		where = append(where, "points that a loss set aside, until they are discarded; see `meterline aside list`")
	}
	return where
}
