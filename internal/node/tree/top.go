package tree

import (
	"cmp"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// The top is the ranges with the largest subtrees. A speaker
// that finds its range missing or stale in its own copy nominates it in its
// reports until the change has been to the summit and back. Copies are compared
// by digest, and only the buckets that differ are sent.

const (
	topBuckets  = 64
	maxNominees = 32
	// Leaves get in only while the top is smaller than this. In a young cluster
	// one fault can take a range and all its links, and someone has to name them.
	minTop = 16
)

type top struct {
	size    int
	entries []TopEntry // by start key
	buckets [topBuckets]uint32
	digest  uint32 // 0 when empty
	// lightest is the least weight among the entries.
	lightest uint32
	// stale is whether the uplink's copy may differ, and lacking whether it is empty.
	stale, lacking bool
}

func bucketOf(e TopEntry) uint8 { return uint8(mix(0, uint64(e.Route.ID)) % topBuckets) }

func heavierFirst(a, b TopEntry) int {
	return cmp.Or(cmp.Compare(b.Weight, a.Weight), cmp.Compare(a.Route.ID, b.Route.ID))
}

func (tp *top) search(start keys.Key) (int, bool) {
	return slices.BinarySearchFunc(tp.entries, start, func(e TopEntry, k keys.Key) int { return e.Route.Span.Start.Compare(k) })
}

// reaches reports whether r is in the top and has key in its subtree.
func (tp *top) reaches(r *cluster.Route, key keys.Key) bool {
	i, ok := tp.search(r.Span.Start)
	return ok && key.Less(tp.entries[i].Reach)
}

// wants reports whether a nominee is worth a change to every machine's copy.
func (tp *top) wants(e TopEntry) bool {
	clearlyOver := func(a, b uint32) bool { return uint64(a)*4 > uint64(b)*5+8 }
	i, ok := tp.search(e.Route.Span.Start)
	if end, _ := tp.search(e.Route.Span.End); slices.ContainsFunc(tp.entries[i:end], func(old TopEntry) bool { return e.Route.Overrules(&old.Route.Descriptor) }) {
		return true
	}
	if !ok {
		if e.Route.Level == 0 {
			return len(tp.entries) < min(minTop, tp.size)
		}
		return len(tp.entries) < tp.size || clearlyOver(e.Weight, tp.lightest)
	}
	if tp.lacking { // a summit that has lost its copy, and speaks for no range, would never get another
		return true
	}
	old := tp.entries[i]
	return e.Route.Generation() >= old.Route.Generation() && (outdated(old.Route, e.Route, true) ||
		e.Reach != old.Reach || clearlyOver(e.Weight, old.Weight) || clearlyOver(old.Weight, e.Weight) ||
		e.Weight != old.Weight && len(e.Landmarks) > len(old.Landmarks)+1)
}

// setTop replaces the top with the heaviest of entries, which it takes over.
// Of two entries for one range, the first counts.
func (t *Tree) setTop(entries []TopEntry) {
	tp := &t.top
	byStart := func(a, b TopEntry) int { return a.Route.Span.Start.Compare(b.Route.Span.Start) }
	entries = slices.DeleteFunc(entries, func(e TopEntry) bool { return !usable(e.Route) })
	slices.SortStableFunc(entries, byStart)
	entries = slices.CompactFunc(entries, func(a, b TopEntry) bool { return byStart(a, b) == 0 })
	if len(entries) > tp.size {
		slices.SortFunc(entries, heavierFirst)
		entries = entries[:tp.size]
		slices.SortFunc(entries, byStart)
	}
	tp.entries, tp.buckets, tp.digest, tp.lightest = entries, [topBuckets]uint32{}, 0, ^uint32(0)
	for _, e := range entries {
		h := uint32(mix(mix(hashKey(e.Reach), uint64(fingerprint(e.Route))), uint64(e.Weight)))
		tp.buckets[bucketOf(e)] += h
		tp.digest = (tp.digest + h) | 1
		tp.lightest = min(tp.lightest, e.Weight)
	}
}

// electTop is the summit's part.
func (t *Tree) electTop(nominees []TopEntry) {
	if t.top.lacking = false; len(nominees) == 0 {
		return
	}
	for _, e := range nominees {
		t.learn(e.Route, hearsay)
	}
	t.setTop(slices.DeleteFunc(slices.Concat(nominees, t.top.entries), func(e TopEntry) bool { return usable(e.Route) && t.table.overruling(e.Route) != nil }))
}

// request returns what to put in a report to get the uplink's copy.
func (tp *top) request() []uint32 {
	if !tp.stale {
		return nil
	}
	return slices.Clone(tp.buckets[:])
}

// differences returns the buckets that a downlink holds otherwise. A machine
// with no copy yet must not empty those below it.
func (tp *top) differences(held []uint32) []TopBucket {
	if len(held) != topBuckets || len(tp.entries) == 0 {
		return nil
	}
	var changed []TopBucket
	var place [topBuckets]int
	for i, digest := range tp.buckets {
		if digest != held[i] {
			changed = append(changed, TopBucket{Index: uint8(i)})
			place[i] = len(changed)
		}
	}
	for _, e := range tp.entries {
		if p := place[bucketOf(e)]; p > 0 {
			changed[p-1].Entries = append(changed[p-1].Entries, e)
		}
	}
	return changed
}

func (t *Tree) copyTop(reply *Reply) {
	if len(reply.Top) > 0 {
		var entries []TopEntry
		var replaced [topBuckets]bool
		for _, b := range reply.Top {
			replaced[b.Index%topBuckets] = true
			for _, e := range b.Entries {
				t.learn(e.Route, hearsay)
				entries = append(entries, e)
			}
		}
		for _, e := range t.top.entries {
			if !replaced[bucketOf(e)] {
				entries = append(entries, e)
			}
		}
		t.setTop(entries)
	}
	t.top.stale, t.top.lacking = reply.TopDigest != t.top.digest, reply.TopDigest == 0
}
