package block

import "meterline/internal/points/block/kernel"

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
	if fold := (kernel.Fold{Center: least}); e.mostlyLeast(deltas, least) {
		e.columnHead(deltaLayout, c.unit, scales[h.scale])
		e.list(deltas, fold)
		return
	}
	if period := gridPeriod(deltas, c.unit); 0 < period && least < period {
		offsets := e.spare[:len(deltas)]
		snap(deltas, offsets, c.steps[1:], period)
		fold := chooseFold(offsets)
		if fold.Zigzag == 1 && fold.Center != 0 && deltas[0]+fold.Center > 0 {
			// The first time was off the grid. Moving the grid makes the usual offset zero.
			deltas[0] += fold.Center
			kernel.Codes(unsigned(offsets), offsets, kernel.Fold{Center: fold.Center})
			fold.Center = 0
		}
		e.columnHead(offsetLayout, c.unit, scales[h.scale])
		e.list(deltas, kernel.Fold{Center: period})
		e.list(offsets, fold)
		return
	}
	e.columnHead(deltaLayout, c.unit, scales[h.scale])
	e.list(deltas, chooseFold(deltas))
}

// mostlyLeast spots the commonest case, an exact grid with gaps, without a search for the period.
func (e *encoder) mostlyLeast(deltas []int32, least int32) bool {
	_, others := kernel.Codes(e.codes[:], deltas, kernel.Fold{Center: least})
	return 2*others < len(deltas)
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

// times reads the block's times, which follow the values.
func (d *decoder) times(dst []int64) {
	h := &d.header
	if h.clock == columnClock {
		d.timeColumn(dst)
	} else {
		kernel.Ramp(dst, h.first, int64(h.span()/uint64(max(1, h.count-1))))
	}
	d.require(dst[len(dst)-1] == h.last)
}

// minRun is the mean length at which writing even runs one by one beats summing differences.
const minRun = 24

func (d *decoder) timeColumn(dst []int64) {
	first, n := d.header.first, len(dst)
	l, unit := d.columnHead(scales[d.header.scale])
	if l == wideLayout {
		d.wideColumn(dst, first, unit)
		return
	}
	d.require(l != trendLayout)
	var moves, offsets list
	d.list(&moves, d.timeSteps[stepsLead+1:], n-1)
	if moves.sparse && len(moves.places)*minRun <= n {
		moves.ramps(dst, first, unit)
	} else {
		kernel.Widen(dst, d.accumulate(&moves, &d.timeSteps), first, unit)
	}
	if l != offsetLayout {
		return
	}
	d.list(&offsets, d.timeSteps[:], n-1)
	if rest := dst[1:]; offsets.sparse && offsets.fold.Center == 0 {
		codes := offsets.codes[:len(offsets.places)]
		for i, place := range offsets.places {
			rest[place] += unit * int64(offsets.fold.Number(codes[i]))
		}
	} else {
		kernel.Offset(rest, offsets.spread(d.timeSteps[:], n-1), offsets.fold, unit)
	}
}

// ramps writes the times that a sparse list of differences gives: even runs between gaps.
func (l *list) ramps(dst []int64, time, unit int64) {
	step, from := unit*int64(l.fold.Center), 0
	for i, place := range l.places {
		to := int(place) + 1
		kernel.Ramp(dst[from:to], time, step)
		time, from = time+step*int64(to-from-1)+unit*int64(l.fold.Number(l.codes[i])), to
	}
	kernel.Ramp(dst[from:], time, step)
}
