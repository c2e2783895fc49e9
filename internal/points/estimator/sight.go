package estimator

import (
	"slices"
	"sort"

	"meterline/internal/points/cadence"
	"meterline/internal/points/timeline"
)

// A step must mean the same in every window. So it is judged only by the readings that every window with a part of it has read, however many more are at hand.
// That is the Margin, counted from the step's far end, and never less than LeastSight or LeastSteps beyond its near end. An increase reads further where its margins lack those.

const (
	// Margin is how far outside a window a register's readings are sought.
	Margin = cadence.Reach * cadence.LongestInterval
	// LeastSight is seen on each side of a step of any length.
	LeastSight = Margin - longestFrozen
	// LeastSteps are seen on each side, however long they are.
	LeastSteps = 2
	// MostChanges on each side bound the readings that a keeper must have at hand.
	MostChanges = 1 << 15
	// longestFrozen bounds a standstill that may be stuck readings, with its leap. It is judged as one step.
	longestFrozen = cadence.LongestHold
)

// sight is the changes first <= k < end, by which another is judged.
type sight struct {
	first, end int
	// since is the earliest time at which the first one's level is seen.
	since int64
}

// SightAround returns the times from <= t < to that are in sight of the step after reading i, however long it is.
func SightAround(times []int64, i int) (from, to int64) {
	from = min(timeline.Before(times[i], LeastSight), times[max(i-LeastSteps, 0)])
	to = max(timeline.After(times[i+1], LeastSight), times[min(i+1+LeastSteps, len(times)-1)])
	return from, timeline.After(to, 1)
}

// sightOf takes a change, or the last level.
func (l *Levels) sightOf(k int) sight {
	last, before := len(l.Times)-1, min(l.Last(k), l.First(min(k+1, l.Len()-1)))
	after := min(before+1, last)
	from := min(timeline.Before(l.Times[after], Margin), timeline.Before(l.Times[before], LeastSight), l.Times[max(before-LeastSteps, 0)])
	to, start := timeline.After(l.Times[after], LeastSight), before
	if l.standsBriefly(k) {
		start = l.First(k)
		to = timeline.After(l.Times[start], Margin)
	}
	to = max(to, l.Times[min(start+1+LeastSteps, last)])

	least := max(k-MostChanges, 0)
	s := sight{
		first: least + sort.Search(k-least, func(j int) bool { return l.Times[l.Last(least+j)] >= from }),
		end:   k + sort.Search(min(l.Len()-1-k, MostChanges), func(j int) bool { return l.Times[l.First(k+j+1)] > to }),
	}
	level := l.Times[l.First(s.first):l.First(s.first+1)]
	seen, _ := slices.BinarySearch(level, from)
	s.since = level[min(seen, len(level)-1)]
	return s
}

// standsBriefly reports whether level k is seen to begin, and is left within longestFrozen.
func (l *Levels) standsBriefly(k int) bool {
	if k+1 == l.Len() || k == 0 && (l.partial || l.Last(0) > 0) {
		return false
	}
	since, left := l.First(k), l.Times[l.First(k+1)]
	return uint64(left-l.Times[since]) <= longestFrozen && (since == l.Last(k) || uint64(left-l.Times[since-1]) <= Margin)
}

// stoodIn returns for how long level k is seen to last.
func (l *Levels) stoodIn(s sight, k int) float64 {
	return timeline.Between(max(l.Times[l.First(k)], s.since), l.Times[l.First(k+1)])
}

// riseIn returns what is seen of change k.
func (l *Levels) riseIn(s sight, k int) rise {
	r := l.rises[k]
	if k == s.first && r.size > 0 && !l.partial {
		r.rate = r.size / l.stoodIn(s, k)
	}
	return r
}

// suspicion says why a change shows no pace. It has a bit for each change within cadence.Reach that is a fall, the earliest lowest.
type suspicion uint16

// inItself is the bit for any other reason.
const inItself suspicion = 1 << (2*cadence.Reach + 1)

func (l *Levels) suspectNear(k int) {
	for near := max(k-cadence.Reach, 0); near <= k+cadence.Reach; near++ {
		l.suspect[near] |= 1 << (cadence.Reach + k - near)
	}
}

// suspectIn reports whether change k is, leaving out the falls that are not in sight.
func (l *Levels) suspectIn(s sight, k int) bool {
	if l.suspect[k] == 0 {
		return false
	}
	first, end := max(s.first-k+cadence.Reach, 0), min(s.end-k+cadence.Reach, 2*cadence.Reach+1)
	return l.suspect[k]&(inItself|(1<<end-1)&^(1<<first-1)) != 0
}
