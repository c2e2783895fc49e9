package backup

import (
	"bytes"
	"slices"
	"time"

	"meterline/internal/points/keys"
)

const (
	// leastSeriesPoints is what a band holds of its mean series. With fewer, keys and headers would outweigh a tenth of it.
	leastSeriesPoints = 1024
	// A part is cut into about bandsWanted bands, within these sizes in points.
	bandsWanted, leastBandPoints, mostBandPoints = 32, 128 << 10, 8 << 20
	// lateness is how far behind the others a series may be, and still be expected to catch up.
	lateness = int64(time.Hour)
	// maxSamples bounds a sample's memory.
	maxSamples = 1 << 14
)

// sample keeps evenly spaced members of a sequence of times.
type sample struct {
	times []int64
	// gap is how many are passed over between two that are kept, and skip how many before the next.
	gap, skip int
}

// add takes n more members.
func (s *sample) add(n int, member func(int) int64) {
	for ; s.skip < n; s.skip += s.gap + 1 {
		if s.times = append(s.times, member(s.skip)); len(s.times) == maxSamples {
			for i := range maxSamples / 2 {
				s.times[i] = s.times[2*i]
			}
			// An odd stride seldom falls in step with the lengths of series.
			s.times, s.gap = s.times[:maxSamples/2], 2*s.gap+2
		}
	}
	s.skip -= n
}

// outline is what it takes to cut some points into bands.
type outline struct {
	points, series int64
	// times is drawn from the points, and ends from the last times of their series.
	times, ends sample
	// current is the latest series, which has had so many points up to last.
	current []byte
	length  int
	last    int64
}

func (o *outline) add(series []byte, times []int64, _ []float64) error {
	if !bytes.Equal(series, o.current) {
		o.endSeries()
		o.series, o.current = o.series+1, append(o.current[:0], series...)
	}
	o.points, o.length, o.last = o.points+int64(len(times)), o.length+len(times), times[len(times)-1]
	o.times.add(len(times), func(i int) int64 { return times[i] })
	return nil
}

func (o *outline) endSeries() {
	o.ends.add(o.length, func(int) int64 { return o.last })
	o.length = 0
}

// cuts returns where bands should begin, in the window that was outlined. others counts the part's other points.
// If the window is open to the future, its last band is left to the points that are yet to come, so that the rest need not change.
func (o *outline) cuts(from int64, open bool, others int64) []int64 {
	cuts, times := []int64{from}, o.times.times
	if o.points == 0 {
		return cuts
	}
	slices.Sort(times)
	points, frontier := o.points, o.frontier()
	if open {
		settled, _ := slices.BinarySearch(times, frontier)
		points, times = points*int64(settled)/int64(len(times)), times[:settled]
	}
	least := leastSeriesPoints * o.series
	if points < least {
		return cuts
	}
	bands := int(points / max(least, min(max((others+o.points)/bandsWanted, leastBandPoints), mostBandPoints)))
	for i := 1; i < bands; i++ {
		cuts = append(cuts, times[len(times)*i/bands])
	}
	if open {
		cuts = append(cuts, frontier)
	}
	return slices.Compact(cuts)
}

// frontier returns a time up to which the series that are still reporting have all reported.
// It goes by the points and not by a clock, and neither a dead meter nor one with a wrong date moves it.
func (o *outline) frontier() int64 {
	o.endSeries()
	ends := o.ends.times
	slices.Sort(ends)
	median := ends[len(ends)/2]
	live, _ := slices.BinarySearch(ends, min(median-lateness, median))
	return min(ends[live]+1, keys.MaxTime-1)
}
