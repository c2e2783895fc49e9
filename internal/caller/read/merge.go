package read

import (
	"fmt"
	"math"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

// errIDsChanged ends a digest that has merged part of a meter's feeders, and must keep the rest apart.
var errIDsChanged = fmt.Errorf("%w: the ids were being declared during the query; ask again", route.ErrUnavailable)

// copyRule says which of a meter's readings at one time, on different feeders, a merge passes on.
type copyRule uint8

const (
	// distinctValues drops a reading that an earlier feeder has with the very same bits.
	distinctValues copyRule = iota
	firstFeeder
	everyFeeder
	// everyPoint is for ids that are per feeder, where nothing is a copy.
	everyPoint
	// everyName is for a listing, which merges nothing.
	everyName
)

// compareFeeders puts the empty feeder last, since its reading gives way to any other at that time.
// A point with no feeder corrects a stored reading, so one that is left beside another is the older.
func (rule copyRule) compareFeeders(a, b string) int {
	if rule != everyName && (a == "" || b == "") {
		return keys.CompareIDs(b, a)
	}
	return keys.CompareIDs(a, b)
}

// merge moves the next run of one meter's answer into out. The cursors are the
// meter's feeders in order, and each holds a point.
//
// The answer is sorted by channel, time and feeder. The run may be empty if it is wary of the next reading.
func merge(cursors []*cursor, rule copyRule, wary wariness, out *Columns) {
	lead := leaderOf(cursors)
	run := cursors[lead]
	// Feeders seldom overlap, so most runs are settled by one search.
	n := len(run.Times)
	for i, other := range cursors {
		if i != lead && other.Channel == run.Channel {
			n, _ = slices.BinarySearch(run.Times[:n], other.Times[0])
		}
	}
	for wary != ofCopies && n < len(run.Times) && comesNext(cursors, lead, n) && (wary != ofClashes || !clashes(cursors[lead+1:], run, n)) {
		rule.dropCopies(cursors[lead+1:], run, n)
		n++
	}
	run.take(n, out)
}

// wariness says before which readings a merged run ends.
type wariness uint8

const (
	ofNothing wariness = iota
	// ofClashes is for those that named feeders have with two values, and ofCopies for any that two feeders have.
	ofClashes
	ofCopies
)

func leaderOf(cursors []*cursor) (lead int) {
	for i, c := range cursors {
		if best := cursors[lead]; c.Channel < best.Channel || c.Channel == best.Channel && c.Times[0] < best.Times[0] {
			lead = i
		}
	}
	return lead
}

// clashes reports whether a named feeder's next point has another value for point n of a run.
func clashes(others []*cursor, run *cursor, n int) bool {
	return slices.ContainsFunc(others, func(other *cursor) bool {
		return other.Channel == run.Channel && other.Times[0] == run.Times[n] && other.Feeder != "" && math.Float64bits(other.Values[0]) != math.Float64bits(run.Values[n])
	})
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

func (rule copyRule) dropCopies(others []*cursor, run *cursor, n int) {
	for _, other := range others {
		if rule != everyPoint && other.Channel == run.Channel && other.Times[0] == run.Times[n] &&
			(other.Feeder == "" || rule == firstFeeder || rule == distinctValues && math.Float64bits(other.Values[0]) == math.Float64bits(run.Values[n])) {
			other.drop(1)
		}
	}
}
