package treesim

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	healLimit = 60 * time.Second
	// Failed is reported in place of a time that ran past healLimit.
	Failed = -1
)

// Outage is what follows the loss of all five seats of a range.
type Outage struct {
	// Subtree is the number of ranges under it.
	Subtree int `json:"subtree"`
	// Searches are by new clients for those ranges, before anything has been noticed.
	Searches Searches `json:"searches"`
	// Seconds until every machine's status had the right counts, and named the range.
	Counted float64 `json:"counted"`
	Named   float64 `json:"named"`
	// Healing follows the machines' return.
	Healing Healing `json:"healing"`
}

// Healing is the seconds from the end of a fault until all was right again.
type Healing struct {
	Links  float64 `json:"links"`
	Status float64 `json:"status"`
	// Searches are by new clients afterwards.
	Searches Searches `json:"searches"`
}

// timeUntil runs until each test has held, and returns the seconds that each took.
func (w *world) timeUntil(tests ...func() bool) []float64 {
	start := w.now
	seconds := slices.Repeat([]float64{Failed}, len(tests))
	interval := tickEvery
	if w.Ranges > 5000 {
		interval = time.Second // checking every link is slow
	}
	w.runUntil(healLimit, interval, func() bool {
		for i, holds := range tests {
			if seconds[i] == Failed && holds() {
				seconds[i] = (w.now - start).Seconds()
			}
		}
		return !slices.Contains(seconds, Failed)
	})
	return seconds
}

func (w *world) measureHealing(searches int) Healing {
	seconds := w.timeUntil(func() bool { return w.badLinks() == 0 }, w.statusRight(0))
	return Healing{Links: seconds[0], Status: seconds[1], Searches: w.coldSearches(&tally{}, w.sample(searches)).result()}
}

// subtree returns the ranges under s.
func (w *world) subtree(s *span) []*span {
	var under []*span
	for _, other := range w.spans[s.place+1:] {
		if other != nil && other.Level >= s.Level {
			break
		} else if other != nil {
			under = append(under, other)
		}
	}
	return under
}

// highRanges returns the ranges above level 0, largest subtree first.
func (w *world) highRanges() []*span {
	size := map[*span]int{}
	var high []*span
	for _, s := range w.spans {
		if s != nil && s.Level > 0 {
			high, size[s] = append(high, s), len(w.subtree(s))
		}
	}
	slices.SortStableFunc(high, func(a, b *span) int { return cmp.Compare(size[b], size[a]) })
	return high
}

// searchUnder looks for up to n live ranges under s, always including the
// first few, which have the fewest other ways in.
func (w *world) searchUnder(t *tally, s *span, n int) {
	under := slices.DeleteFunc(w.subtree(s), dead)
	if first := n / 4; len(under) > n {
		w.rand.Shuffle(len(under)-first, func(i, j int) { under[first+i], under[first+j] = under[first+j], under[first+i] })
		under = under[:n]
	}
	w.coldSearches(t, under)
}

// searchAroundEach takes down each of the highest ranges in turn, for no time at all.
func (w *world) searchAroundEach(ranges, searches int) Searches {
	var t tally
	high := w.highRanges()
	for _, s := range high[:min(ranges, len(high))] {
		saved := make([]machine, len(s.on))
		for i, m := range s.on {
			saved[i], m.tree = *m, nil
		}
		w.searchUnder(&t, s, searches)
		for i, m := range s.on {
			m.tree = saved[i].tree
		}
	}
	return t.result()
}

func (w *world) measureOutage(s *span, searches int) Outage {
	lost := slices.Clone(s.on)
	for _, m := range lost {
		w.switchOff(m, true)
	}
	var t tally
	w.searchUnder(&t, s, searches)
	seconds := w.timeUntil(w.statusRight(0), func() bool {
		return !slices.ContainsFunc(w.running(), func(m *machine) bool {
			status, _ := m.tree.Status()
			return !slices.ContainsFunc(status.Problems, func(p string) bool { return strings.Contains(p, s.ID.String()+" ") })
		})
	})
	for _, m := range lost {
		w.switchOn(m)
	}
	return Outage{Subtree: len(w.subtree(s)), Searches: t.result(), Counted: seconds[0], Named: seconds[1], Healing: w.measureHealing(searches)}
}

// measurePartition cuts off a share of the machines while ranges go on splitting on both sides.
func (w *world) measurePartition(share float64, splits, searches int) Healing {
	var minority []*machine
	for _, m := range w.running() {
		// Half of the cut is one stretch of the ring, which keeps majorities of its own.
		if float64(m.slot) < share/2*float64(w.Machines) || w.rand.Float64() < share/2 {
			minority = append(minority, m)
		}
	}
	w.partition(minority)
	w.splitInPlace(splits, 10*time.Second)
	w.run(20 * time.Second)
	w.partition(nil)
	return w.measureHealing(searches)
}

// measureBlackout restarts every machine within two seconds, with its stored hints or without.
func (w *world) measureBlackout(keepHints bool, searches int) Healing {
	all := w.running()
	for _, m := range all {
		w.switchOff(m, keepHints)
	}
	w.run(2 * electAfter)
	for _, m := range all {
		w.after(w.within(2*time.Second), func() { w.switchOn(m) })
	}
	w.run(2 * time.Second)
	return w.measureHealing(searches)
}
