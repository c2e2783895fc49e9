package backup

import (
	"meterline/internal/base/format"
	"meterline/internal/points/keys"
)

// Slice is one in so many of a part's bands. The zero value is all of them.
type Slice struct{ Number, Of int }

func (s Slice) has(band int) bool { return s.Of < 2 || band%s.Of == s.Number }

func (s Slice) timesIn(x *index) (times []keys.Selection) {
	for i, b := range x.Bands {
		if s.has(i) {
			times = append(times, keys.Selection{From: b.From, To: x.end(i)})
		}
	}
	return times
}

// Sliced cuts up the parts that are over a machine's share of the points, so that so many machines can load them side by side.
func Sliced(parts []Part, machines int) (tasks []Part) {
	var total int64
	for _, part := range parts {
		total += part.Points
	}
	share := max(total/int64(max(machines, 1)), leastSlicePoints)
	for _, part := range parts {
		n := int(min((part.Points+share/2)/share, int64(machines)))
		if n < 2 {
			tasks = append(tasks, part)
			continue
		}
		for i := range n {
			format.Put(&part.Slice, Slice{i, n})
			tasks = append(tasks, part)
		}
	}
	return tasks
}

// leastSlicePoints are a few bands.
const leastSlicePoints = 4 * leastBandPoints
