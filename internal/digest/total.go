package digest

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"meterline/internal/block"
	"meterline/internal/block/kernel"
)

// Total holds a row for each channel and bucket, whose values are the means of
// that channel's series. First and Last mean nothing there. The zero value is ready.
type Total struct {
	channels map[string]*channelTotal
	rows     int
}

type channelTotal struct {
	// rows is in order of arrival, and index finds a row by its Start.
	rows  []Row
	index map[int64]int
	// usual holds more means, of the consecutive buckets that begin at starts.
	usual  kernel.Means
	starts []int64
}

// Len returns the number of rows. On a keeper it may count some twice.
func (t *Total) Len() int { return t.rows }

// AddMeans adds finished rows of one series.
func (t *Total) AddMeans(channel []byte, rows []Row) {
	c, at := t.channel(channel), -1
	for i := range rows {
		// Meters mostly report in the same buckets.
		if at++; at >= len(c.rows) || c.rows[at].Start != rows[i].Start {
			at = t.find(c, rows[i].Start)
		}
		mean := rows[i].Mean()
		c.rows[at].include(1, mean, mean, mean)
	}
}

// addSums is AddMeans for plain sums, if their buckets are among those of the channel's longest such call.
// That covers most of a feeder's meters, whose means are then added side by side.
func (t *Total) addSums(channel []byte, starts []int64, sums *block.Sums) bool {
	c, n := t.channel(channel), len(sums.Counts)
	if n > len(c.starts) {
		t.mergeUsual(c)
		c.starts, t.rows = slices.Clone(starts[:n]), t.rows+n
		c.usual = kernel.Means{
			Count: make([]float64, n), Sum: make([]float64, n),
			Least: slices.Repeat([]float64{math.Inf(1)}, n), Greatest: slices.Repeat([]float64{math.Inf(-1)}, n),
		}
	}
	from, found := slices.BinarySearch(c.starts[:len(c.starts)-n+1], starts[0])
	if found {
		u, to := &c.usual, from+n
		part := kernel.Means{Count: u.Count[from:to], Sum: u.Sum[from:to], Least: u.Least[from:to], Greatest: u.Greatest[from:to]}
		part.Add(sums.Sums, sums.Counts)
	}
	return found
}

func (t *Total) mergeUsual(c *channelTotal) {
	for i, start := range c.starts {
		if u := &c.usual; u.Count[i] > 0 {
			at := t.find(c, start)
			c.rows[at].include(int(u.Count[i]), u.Least[i], u.Greatest[i], u.Sum[i])
		}
	}
	c.starts, t.rows = nil, t.rows-len(c.starts)
}

// AddTotals adds rows of another Total.
func (t *Total) AddTotals(channel []byte, rows []Row) {
	c := t.channel(channel)
	for _, row := range rows {
		at := t.find(c, row.Start)
		c.rows[at].include(row.Count, row.Min, row.Max, row.Sum)
	}
}

func (r *Row) include(count int, least, greatest, sum float64) {
	r.Count, r.Sum = r.Count+count, r.Sum+sum
	if !(least > r.Min && greatest < r.Max) {
		r.Min, r.Max = min(r.Min, least), max(r.Max, greatest)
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

// find returns the place of a bucket's row, which it adds if need be.
func (t *Total) find(c *channelTotal, start int64) int {
	at, known := c.index[start]
	if !known {
		at = len(c.rows)
		c.index[start], c.rows = at, append(c.rows, Row{start, block.Summary{Min: math.Inf(1), Max: math.Inf(-1)}})
		t.rows++
	}
	return at
}

// ChannelRows is one channel's totals, in time order.
type ChannelRows struct {
	Channel string
	Rows    []Row
}

// Take empties t, and returns what it held in order of channel.
func (t *Total) Take() (all []ChannelRows) {
	for _, name := range slices.Sorted(maps.Keys(t.channels)) {
		t.mergeUsual(t.channels[name])
		if rows := t.channels[name].rows; len(rows) > 0 {
			slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Start, b.Start) })
			all = append(all, ChannelRows{name, rows})
		}
	}
	*t = Total{}
	return all
}
