package node

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// unseenKeys split off one of the node's ranges while it was away. It may have seats there, so it
// is not cleared until the tree has led it to each of their ranges. Those that list it then make its seats.
type unseenKeys struct {
	keys.Span
	// generation is of a descriptor that no longer has them.
	generation uint64
}

func (x *index) MissedSplit(lost keys.Span, generation uint64) {
	x.unseen = append(x.unseen, unseenKeys{lost, generation})
}

// seekUnseen starts no search that is already running.
func (x *index) seekUnseen() {
	for _, u := range x.unseen {
		x.Find(u.Start)
	}
}

func (x *index) noteSeen(route *cluster.Route) {
	for i := range x.unseen {
		// A seat that lags may still answer for the range as it was before the split.
		if u := &x.unseen[i]; route.Span.Contains(u.Start) && (route.Span.Start == u.Start || route.Generation() > u.generation) {
			u.Start = route.Span.End
		}
	}
	x.unseen = slices.DeleteFunc(x.unseen, func(u unseenKeys) bool { return !u.Start.Less(u.End) })
}
