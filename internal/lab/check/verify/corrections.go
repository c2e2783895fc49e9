package verify

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"meterline/internal/lab/check/history"
)

// searchLimit bounds the search for one key's order. Reaching it fails the run.
const searchLimit = 10 * time.Second

// register is what one key holds.
type register struct {
	present bool
	bits    uint64
}

// state is a register, and how many reads must still find it so before it may change.
type state struct {
	register
	readsLeft int
}

// access sets the state, or reads the register.
type access struct {
	sets bool
	state
}

func step(current, input, _ any) (bool, any) {
	s, a := current.(state), input.(access)
	if a.sets {
		return s.readsLeft == 0, a.state
	}
	return a.register == s.register, state{s.register, max(s.readsLeft-1, 0)}
}

// checkCorrections requires every key that was written with different values to be linearizable.
func (c *checker) checkCorrections() {
	for s, k := range c.model.keys() {
		if k.sightings == nil {
			continue
		}
		seen := *k.sightings
		c.report.CorrectedKeys++
		c.report.CorrectedOperations += len(k.versions) + len(seen)
		switch linearize(k.versions, seen) {
		case porcupine.Illegal:
			slices.SortFunc(seen, func(a, b sighting) int { return cmp.Compare(a.end, b.end) })
			culprit := seen[sort.Search(len(seen)-1, func(i int) bool { return linearize(k.versions, seen[:i+1]) != porcupine.Ok })]
			c.report.violate(Stale, culprit.read, "no order of the %d writes of %s explains read #%d (%.3fs to %.3fs), which got the value of %v",
				len(k.versions), describe(s.Series, k.time), culprit.read, culprit.start.Seconds(), culprit.end.Seconds(), k.source(culprit.state.bits, never))
		case porcupine.Unknown:
			c.report.violate(Inconclusive, 0, "no order for %s was found in %v", describe(s.Series, k.time), searchLimit)
		case porcupine.Ok:
		}
	}
}

// linearize gives one key's history to Porcupine.
//
// A stalled range has a hundred calls in flight on one key, which is too many to
// search blindly. Three reductions help, and none changes the verdict:
//
//   - A write of unknown outcome that nobody saw can go last, so it is left out.
//   - A value that only one write sets holds for one unbroken stretch. Its
//     first read to end and its last read to start pin that stretch, and any
//     other read of it then fits.
//   - Such a value cannot return, so it may not be replaced until those reads
//     are placed. That stops a wrong guess at once.
func linearize(versions []version, sightings []sighting) porcupine.CheckResult {
	writers := map[register]int{{}: 1}
	for _, v := range versions {
		writers[register{true, v.bits}]++
	}
	reads := map[register][]sighting{}
	for _, s := range sightings {
		reads[s.state] = append(reads[s.state], s)
	}
	var operations []porcupine.Operation
	add := func(a access, start, end time.Duration) {
		operations = append(operations, porcupine.Operation{Input: a, Call: int64(start), Return: int64(end)})
	}
	pinned := map[register]int{}
	for value, all := range reads {
		if writers[value] == 1 {
			all = []sighting{
				slices.MinFunc(all, func(a, b sighting) int { return cmp.Compare(a.end, b.end) }),
				slices.MaxFunc(all, func(a, b sighting) int { return cmp.Compare(a.start, b.start) }),
			}
			pinned[value] = len(all)
		}
		for _, s := range all {
			add(access{false, state{register: value}}, s.start, s.end)
		}
	}
	for _, v := range versions {
		value := register{true, v.bits}
		set := access{true, state{value, pinned[value]}}
		if v.write.Outcome == history.Acknowledged {
			add(set, v.write.Start, v.write.End)
		} else if v.write.Outcome == history.Unknown && len(reads[value]) > 0 {
			add(set, v.write.Start, never)
		}
	}
	model := porcupine.Model{Init: func() any { return state{readsLeft: pinned[register{}]} }, Step: step}
	return porcupine.CheckOperationsTimeout(model, operations, searchLimit)
}
