package store

import (
	"cmp"
	"slices"

	"meterline/internal/points/keys"
)

// A head knows each series' newest time among the writes that it and its predecessors have taken. So a later
// reading is new to the store, unless one of the points from before that lineage, or from a filled hole, may have its time.

// unseen covers the times of those points.
type unseen struct {
	lineage uint64
	// The lineage has taken every write after the entry at since.
	since uint64
	// windows ascend, and do not meet.
	windows []window
	// final says that they need not be drawn again. Merges would only mix in the times of later writes.
	final bool
}

// maxUnseenWindows leaves room for the present and for a few strays from the future. Older ones are joined.
const maxUnseenWindows = 8

// noteUnseen is part of publishing a view, once its holes are joined.
func (v *view) noteUnseen() {
	u := &v.unseen
	if lineage := v.head.Lineage(); lineage != u.lineage {
		*u = unseen{lineage: lineage, since: v.checkpoint}
	}
	for _, h := range v.holes {
		u.admit(h.Through)
	}
	if u.final {
		return
	}
	u.final = len(v.holes) == 0
	var all []window
	for _, l := range v.layers {
		if l.since < u.since || l.through <= u.since {
			all, u.final = append(all, l.covered()), u.final && l.head == nil // a head's files will be narrower
		}
	}
	u.windows = joinWindows(all)
}

// admit is for writes up to an index that come by another way than the head.
func (u *unseen) admit(through uint64) { u.since, u.final = max(u.since, through), false }

func joinWindows(all []window) (joined []window) {
	slices.SortFunc(all, func(a, b window) int { return cmp.Compare(a.first, b.first) })
	for _, w := range all {
		if n := len(joined); n > 0 && w.first <= joined[n-1].last {
			joined[n-1].last = max(joined[n-1].last, w.last)
		} else {
			joined = append(joined, w)
		}
	}
	if over := len(joined) - maxUnseenWindows; over > 0 {
		joined[over].first = joined[0].first
		return slices.Clone(joined[over:])
	}
	return joined
}

func (u *unseen) last() int64 {
	if len(u.windows) == 0 {
		return keys.MinTime
	}
	return u.windows[len(u.windows)-1].last
}

func (u *unseen) meets(times window) bool {
	return slices.ContainsFunc(u.windows, func(w window) bool { return w.first <= times.last && times.first <= w.last })
}
