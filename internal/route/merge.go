package route

import (
	"math"
	"slices"
)

// merge moves the next run of one meter's answer into out. The cursors are the
// meter's feeders in order, and each holds a point.
//
// The answer is sorted by channel, time and feeder. A reading that an earlier
// feeder has with the very same bits is dropped.
func merge(cursors []*cursor, out *Columns) {
	lead := 0
	for i, c := range cursors {
		if best := cursors[lead]; c.Channel < best.Channel || c.Channel == best.Channel && c.Times[0] < best.Times[0] {
			lead = i
		}
	}
	run := cursors[lead]
	// Feeders seldom overlap, so most runs are settled by one search.
	n := len(run.Times)
	for i, other := range cursors {
		if i != lead && other.Channel == run.Channel {
			n, _ = slices.BinarySearch(run.Times[:n], other.Times[0])
		}
	}
	for n < len(run.Times) && comesNext(cursors, lead, n) {
		dropCopies(cursors[lead+1:], run, n)
		n++
	}
	run.take(n, out)
}

// comesNext reports whether point n of the leading cursor surely precedes all that the others have left.
func comesNext(cursors []*cursor, lead, n int) bool {
	run := cursors[lead]
	for i, other := range cursors {
		if i == lead || other.Channel != run.Channel {
			continue
		}
		if len(other.Times) == 0 || other.Times[0] < run.Times[n] || other.Times[0] == run.Times[n] && i < lead {
			return false
		}
	}
	return true
}

func dropCopies(others []*cursor, run *cursor, n int) {
	for _, other := range others {
		if other.Channel == run.Channel && other.Times[0] == run.Times[n] &&
			math.Float64bits(other.Values[0]) == math.Float64bits(run.Values[n]) {
			other.drop(1)
		}
	}
}
