package digest

import (
	"cmp"
	"maps"
	"slices"

	"meterline/internal/block"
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
}

// Len returns the number of rows.
func (t *Total) Len() int { return t.rows }

// AddMeans adds finished rows of one series.
func (t *Total) AddMeans(channel []byte, rows []Row) {
	c, next := t.channel(channel), 0
	for i := range rows {
		mean := rows[i].Mean()
		next = t.add(c, next, rows[i].Start, block.Summary{Count: 1, Min: mean, Max: mean, Sum: mean})
	}
}

// AddTotals adds rows of another Total.
func (t *Total) AddTotals(channel []byte, rows []Row) {
	c, next := t.channel(channel), 0
	for i := range rows {
		next = t.add(c, next, rows[i].Start, rows[i].Summary)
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

// add tries row i first, since meters mostly report in the same buckets. It returns the next guess.
func (t *Total) add(c *channelTotal, i int, start int64, summary block.Summary) int {
	if i >= len(c.rows) || c.rows[i].Start != start {
		var known bool
		if i, known = c.index[start]; !known {
			i = len(c.rows)
			c.index[start], c.rows = i, append(c.rows, Row{Start: start})
			t.rows++
		}
	}
	c.rows[i].Merge(summary)
	return i + 1
}

// ChannelRows is one channel's totals, in time order.
type ChannelRows struct {
	Channel string
	Rows    []Row
}

// Take empties t, and returns what it held in order of channel.
func (t *Total) Take() (all []ChannelRows) {
	for _, name := range slices.Sorted(maps.Keys(t.channels)) {
		if rows := t.channels[name].rows; len(rows) > 0 {
			slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Start, b.Start) })
			all = append(all, ChannelRows{name, rows})
		}
	}
	*t = Total{}
	return all
}
