package digest

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Load is a channel's total in one bucket. For an increase, the series' growth takes the place of their means, and each counts as held.
type Load struct {
	Start int64
	// Count is how many series reported, and Estimated how many have a figure that rests on a guess.
	Count, Estimated int
	// Min and Max are of the series' means, each over the time for which it held.
	Min, Max float64
	// Sum is the mean of the series' sum, and Held is the mean number of series that held.
	Sum, Held float64
	silences  silences
	coverage  coverage
}

// Total holds a Load for each channel and bucket. The zero value is ready.
type Total struct {
	// Most have one channel, and there may be a total for each meter.
	first  *channelTotal
	others map[string]*channelTotal
	rows   int
	// spare is memory for the loads of first.
	spare []Load
}

type channelTotal struct {
	name string
	// loads is in order of arrival. Unless they ascend, index finds one by its Start.
	loads []Load
	index map[int64]int
}

// Len returns the number of loads.
func (t *Total) Len() int { return t.rows }

// AddShares adds a whole series.
func (t *Total) AddShares(spec *Spec, channel []byte, shares []Share) {
	c, at := t.channel(channel), -1
	for i := range shares {
		s := &shares[i]
		// Meters mostly report in the same buckets.
		if at++; at >= len(c.loads) || c.loads[at].Start != s.Start {
			at = t.find(c, s.Start)
		}
		l, figure, sum, held := &c.loads[at], s.Area, s.Area, 1.0
		if !spec.Increase {
			figure = s.areaOver(s.Covered)
			if sum = figure; s.Covered != s.Length {
				sum, held = s.areaOver(s.Length), s.Covered/s.Length
			}
		}
		if s.counts() {
			l.Count++
		}
		if spec.Unsure || s.Estimated || s.Doubtful || spec.Increase && !s.Reported {
			l.Estimated++
		}
		if !spec.Coverage.IsZero() {
			l.coverage.add(s.coverage())
		}
		l.silences.add(s.silences)
		l.add(figure, figure, sum, held)
	}
}

// AddLoads adds those of another Total.
func (t *Total) AddLoads(channel []byte, loads []Load) {
	c := t.channel(channel)
	for i := range loads {
		other := &loads[i]
		at := t.find(c, other.Start)
		l := &c.loads[at]
		l.Count, l.Estimated = l.Count+other.Count, l.Estimated+other.Estimated
		l.silences.add(other.silences)
		l.coverage.add(other.coverage)
		l.add(other.Min, other.Max, other.Sum, other.Held)
	}
}

func (l *Load) add(least, greatest, sum, held float64) {
	if l.Sum, l.Held = l.Sum+sum, l.Held+held; least < l.Min {
		l.Min = least
	}
	if greatest > l.Max {
		l.Max = greatest
	}
}

func (t *Total) channel(name []byte) *channelTotal {
	if t.first != nil && t.first.name == string(name) {
		return t.first
	}
	c := t.others[string(name)]
	switch {
	case c != nil:
	case t.first == nil:
		c = &channelTotal{name: string(name), loads: t.spare}
		t.first, t.spare = c, nil
	default:
		if t.others == nil {
			t.others = map[string]*channelTotal{}
		}
		c = &channelTotal{name: string(name)}
		t.others[c.name] = c
	}
	return c
}

// find returns the place of a bucket's load, which it adds if need be.
func (t *Total) find(c *channelTotal, start int64) int {
	n := len(c.loads)
	if c.index == nil && n > 0 && start <= c.loads[n-1].Start {
		c.index = make(map[int64]int, n)
		for at := range c.loads {
			c.index[c.loads[at].Start] = at
		}
	}
	if c.index != nil {
		if at, known := c.index[start]; known {
			return at
		}
		c.index[start] = n
	}
	c.loads, t.rows = append(c.loads, Load{}), t.rows+1
	l := &c.loads[n] // filled in place, since copying a new one stalls the processor
	l.Start, l.Min, l.Max = start, math.Inf(1), math.Inf(-1)
	return n
}

// ChannelLoads is one channel's totals, in time order.
type ChannelLoads struct {
	Channel string
	Loads   []Load
}

// Take empties t, and returns what it held in order of channel.
func (t *Total) Take() (all []ChannelLoads) {
	take := func(c *channelTotal) {
		if c != nil && len(c.loads) > 0 {
			if c.index != nil {
				slices.SortFunc(c.loads, func(a, b Load) int { return cmp.Compare(a.Start, b.Start) })
			}
			for i := range c.loads {
				if l := &c.loads[i]; l.Held == 0 { // it has only readings that are dated after the present
					l.Min, l.Max = math.NaN(), math.NaN()
				}
			}
			all = append(all, ChannelLoads{c.name, c.loads})
		}
	}
	take(t.first)
	for _, name := range slices.Sorted(maps.Keys(t.others)) {
		take(t.others[name])
	}
	slices.SortFunc(all, func(a, b ChannelLoads) int { return cmp.Compare(a.Channel, b.Channel) })
	*t = Total{}
	return all
}
