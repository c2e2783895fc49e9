package block

import "meterline/internal/block/kernel"

// counting is the steps of evenly spaced times. It is never written.
var counting = func() (steps [MaxPoints]int32) {
	for i := range steps {
		steps[i] = int32(i)
	}
	return steps
}()

// times appends the times' column, unless they are evenly spaced, and says which in h.
func (e *encoder) times(h *header, times []int64) {
	if len(times) <= 2 {
		mustAscend(len(times) == 1 || h.first < h.last)
		h.scale = coarsestScale(h.first, h.span())
		return
	}
	c := e.narrow(times)
	// Distances that overflow would hide a fall from the check on the steps.
	if c.steps == nil || h.first >= h.last || h.span() >= 1<<62 {
		for i := 1; i < len(times); i++ {
			mustAscend(times[i-1] < times[i])
		}
		c = column{first: c.first, unit: c.unit, wide: times}
		if c.settle(); h.span() >= 1<<63 {
			c.unit = 1 // a difference may have wrapped
		}
		h.clock, h.scale = columnClock, coarsestScale(h.first, uint64(c.unit))
		e.wideColumn(c, scales[h.scale])
		return
	}
	h.scale = coarsestScale(h.first, uint64(c.unit))
	deltas := e.differences(c)
	least, greatest, _ := kernel.Reduce(deltas)
	if mustAscend(least > 0); least == greatest {
		return
	}
	h.clock = columnClock
	if period := gridPeriod(deltas, c.unit); least < period {
		offsets := e.spare[:len(deltas)]
		snap(deltas, offsets, c.steps[1:], period)
		e.columnHead(offsetLayout, c.unit, scales[h.scale])
		e.list(deltas, kernel.Fold{Center: period})
		e.list(offsets, chooseFold(offsets))
		return
	}
	e.columnHead(deltaLayout, c.unit, scales[h.scale])
	e.list(deltas, chooseFold(deltas))
}

func mustAscend(ascend bool) {
	if !ascend {
		panic("block: times do not strictly ascend")
	}
}

// gridPeriod returns the period, in units, of a grid that the times scatter
// about, or 0 if they drift instead. A scattered time spoils two differences
// but only one offset.
func gridPeriod(deltas []int32, unit int64) int32 {
	const looks, second = 64, 1e9
	if len(deltas) < looks/2 {
		return 0
	}
	var room [sampleSize]int32
	period := sample(&room, deltas)[sampleSize/2]
	if unit < second && second%unit == 0 {
		if perSecond := int32(second / unit); period > perSecond/2 {
			period = (period + perSecond/2) / perSecond * perSecond
		}
	}
	if period < 3 {
		return 0
	}
	// About a grid, the errors of several differences cancel. With drift they add up.
	const reach = 8
	var single, summed uint64
	for start := 0; start+reach <= len(deltas) && start < 2*looks; start += reach {
		var sum int64
		for _, delta := range deltas[start : start+reach] {
			off := int64(delta - period)
			if off > int64(period/2) {
				off = (off+int64(period/2))%int64(period) - int64(period/2)
			}
			sum, single = sum+off, single+uint64(off*off)
		}
		summed += uint64(sum * sum)
	}
	if 2*summed > single {
		return 0
	}
	return period
}

// snap splits steps into moves along a grid and offsets from it.
func snap(moves, offsets, steps []int32, period int32) {
	moves, offsets = moves[:len(steps)], offsets[:len(steps)]
	grid, half := int32(0), period/2
	for i, step := range steps {
		move := period
		if off := step - grid - period; off > half {
			move += (off + half) / period * period
		}
		grid += move
		moves[i], offsets[i] = move, step-grid
	}
}

// times reads the block's times. They follow the values.
func (d *decoder) times() column {
	h := &d.header
	c := column{first: h.first, steps: counting[:h.count]}
	if h.clock == columnClock {
		c = d.column(h.first, scales[h.scale], &d.timeSteps, &d.timeWide)
	} else if h.count > 1 {
		c.unit = int64(h.span() / uint64(h.count-1))
	}
	d.require(c.at(h.count-1) == h.last)
	return c
}
