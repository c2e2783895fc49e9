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
}

// Total holds a Load for each channel and bucket. The zero value is ready.
type Total struct {
	channels map[string]*channelTotal
	rows     int
}

type channelTotal struct {
	// loads is in order of arrival, and index finds one by its Start.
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
		mean := s.Area / s.Covered
		load := Load{Min: mean, Max: mean, Sum: mean, Held: 1}
		if spec.Increase {
			load.Min, load.Max, load.Sum = s.Area, s.Area, s.Area
		} else if s.Covered != s.Length {
			load.Sum, load.Held = s.Area/s.Length, s.Covered/s.Length
		}
		if s.counts() {
			load.Count = 1
		}
		if spec.Unsure || s.Estimated || s.Doubtful || spec.Increase && !s.Reported {
			load.Estimated = 1
		}
		c.loads[at].include(&load)
	}
}

// AddLoads adds those of another Total.
func (t *Total) AddLoads(channel []byte, loads []Load) {
	c := t.channel(channel)
	for i := range loads {
		at := t.find(c, loads[i].Start)
		c.loads[at].include(&loads[i])
	}
}

func (l *Load) include(other *Load) {
	l.Count, l.Estimated, l.Sum, l.Held = l.Count+other.Count, l.Estimated+other.Estimated, l.Sum+other.Sum, l.Held+other.Held
	if other.Min < l.Min {
		l.Min = other.Min
	}
	if other.Max > l.Max {
		l.Max = other.Max
	}
}

func (t *Total) channel(name []byte) *channelTotal {
	c := t.channels[string(name)]
	if c == nil {
		if t.channels == nil {
			t.channels = map[string]*channelTotal{}
		}
		c = &channelTotal{index: map[int64]int{}}
		t.channels[string(name)] = c
	}
	return c
}

// find returns the place of a bucket's load, which it adds if need be.
func (t *Total) find(c *channelTotal, start int64) int {
	at, known := c.index[start]
	if !known {
		at = len(c.loads)
		c.index[start], c.loads = at, append(c.loads, Load{Start: start, Min: math.Inf(1), Max: math.Inf(-1)})
		t.rows++
	}
	return at
}

// ChannelLoads is one channel's totals, in time order.
type ChannelLoads struct {
	Channel string
	Loads   []Load
}

// Take empties t, and returns what it held in order of channel.
func (t *Total) Take() (all []ChannelLoads) {
	for _, name := range slices.Sorted(maps.Keys(t.channels)) {
		if loads := t.channels[name].loads; len(loads) > 0 {
			slices.SortFunc(loads, func(a, b Load) int { return cmp.Compare(a.Start, b.Start) })
			all = append(all, ChannelLoads{name, loads})
		}
	}
	*t = Total{}
	return all
}
