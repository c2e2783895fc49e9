package verify

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"meterline/internal/lab/check/history"
)

// timeline says what was broken when, and where the seats were.
type timeline struct {
	faults  []fault
	layouts []layout // one after another
	// calm is the end of the last fault.
	calm time.Duration
	// found remembers the answers of rangesWith.
	found map[string][]interval
}

type fault struct {
	*history.Fault
	start, from, until, end time.Duration
}

type layout struct {
	start, end time.Duration
	ranges     []seating
}

type seating struct {
	interval
	seats []string
}

func newTimeline(h *history.History) (*timeline, error) {
	t := &timeline{found: map[string][]interval{}}
	for i := range h.Faults {
		f := &h.Faults[i]
		times := []time.Duration{f.Start.Sub(h.Epoch), f.From.Sub(h.Epoch), f.Until.Sub(h.Epoch), f.End.Sub(h.Epoch)}
		if !slices.IsSorted(times) || times[0] < 0 {
			return nil, fmt.Errorf("fault %d (%s): its times must be in order, and after the record began", i+1, f.Kind)
		}
		t.faults = append(t.faults, fault{f, times[0], times[1], times[2], times[3]})
		t.calm = max(t.calm, times[3])
	}
	slices.SortFunc(t.faults, func(a, b fault) int { return cmp.Compare(a.start, b.start) })

	parsed := map[history.Interval]interval{}
	for _, l := range h.Layouts {
		ranges := make([]seating, len(l.Ranges))
		for i, r := range l.Ranges {
			if _, ok := parsed[r.Interval]; !ok {
				keys, err := parseInterval(r.Interval)
				if err != nil {
					return nil, fmt.Errorf("range %s: %w", r.ID, err)
				}
				parsed[r.Interval] = keys
			}
			ranges[i] = seating{parsed[r.Interval], r.Seats}
		}
		t.layouts = append(t.layouts, layout{l.Start, l.End, ranges})
	}
	return t, nil
}

// rangesWith returns the keys whose range may have had three or more seats on
// the given nodes at some time between from and to. Seats move, so it takes
// every layout from the last one before to the first one after. Without those
// two, it can rule nothing out.
func (t *timeline) rangesWith(nodes []string, from, to time.Duration) []interval {
	if len(nodes) < majority {
		return nil
	}
	first := sort.Search(len(t.layouts), func(i int) bool { return t.layouts[i].end > from }) - 1
	last := sort.Search(len(t.layouts), func(i int) bool { return t.layouts[i].start > to })
	if first < 0 || last == len(t.layouts) {
		return anyKey()
	}
	question := fmt.Sprint(nodes, first, last)
	if found, ok := t.found[question]; ok {
		return found
	}
	var found []interval
	for _, l := range t.layouts[first : last+1] {
		for _, r := range l.ranges {
			seats := 0
			for _, node := range r.seats {
				if slices.Contains(nodes, node) {
					seats++
				}
			}
			if seats >= majority {
				found = append(found, r.interval)
			}
		}
	}
	t.found[question] = merge(found)
	return t.found[question]
}

func merge(intervals []interval) []interval {
	slices.SortFunc(intervals, func(a, b interval) int { return a.from.compare(b.from) })
	var merged []interval
	for _, i := range intervals {
		if n := len(merged) - 1; n < 0 || merged[n].to.compare(i.from) < 0 {
			merged = append(merged, i)
		} else if merged[n].to.compare(i.to) < 0 {
			merged[n].to = i.to
		}
	}
	return merged
}
