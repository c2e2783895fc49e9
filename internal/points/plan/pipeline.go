package plan

import (
	"bytes"
	"slices"

	"meterline/internal/points/run"
)

// The keepers and the caller run the same pipeline, on rows that come in key order. So the rows of a group lie side by
// side, under one feeder, meter or series: its stretch. When the rows move on from a stretch, its groups are ended.
//
// A keeper finishes those whose stretch lies whole in one frame, and passes their rows to the next step. It sends any
// others unfinished, and the caller adds them to its own. So each group is filtered and ranked once, and only when it is whole.

// pipeline takes rows through a plan's steps.
type pipeline struct {
	*Steps
	stages []stage
	top    ranking
	half   half
	arithmetic
	// out has the entries that no step here can take further.
	out []byte
	// series is the last that was entered, if that was at its full depth.
	series []byte
	// lane, if set, is that of the series in the first stage.
	lane *lane
	kept run.Points
}

// half is what a keeper does differently from the caller.
type half interface {
	// waits reports whether the groups of a stage's new stretch may get rows from elsewhere, until the very end.
	waits(*stage) bool
	// endStretch ends the groups in stages[i].near.
	endStretch(i int)
}

// stage is one Grouping at work.
type stage struct {
	*Grouping
	arithmetic *arithmetic
	// by has those of By that the earlier stages have left, and depth is its depth.
	by    Keys
	depth int
	// tallies has each measure's place among a group's tallies, which percentiles of the same figures share, or else -1.
	tallies []int
	// counted says that a measure is the first to use its cell or tally.
	counted []bool
	// open is a series of the stretch that is being read, if there is one, and stretch is the start of that.
	open, stretch []byte
	// near has the groups of that stretch, unless it waits. far has those that do.
	near, far table
	waits     bool

	key []byte
	// The latest bucket is start <= t < end.
	start, end int64
	// bands are those of Bands, and band is the latest.
	bands Bands
	band  int
	// times and figures are the rows that it is giving out.
	times   []int64
	figures []float64
}

func (p *pipeline) init(steps *Steps, h half) {
	p.Steps, p.half, p.stages = steps, h, make([]stage, len(steps.Groups))
	p.top = ranking{Top: steps.Top, bar: steps.Bar, arithmetic: &p.arithmetic}
	by := Series
	for i := range p.stages {
		g := &steps.Groups[i]
		by &= g.By
		p.stages[i] = stage{Grouping: g, arithmetic: &p.arithmetic, by: by, depth: by.depth(), waits: by.depth() == 0}
		p.stages[i].bands, _ = g.Bands.Get()
		p.stages[i].shareTallies()
	}
}

// enter moves on to a series, of whose names only the first so many are meant.
func (p *pipeline) enter(series []byte, depth int) {
	if bytes.Equal(series, p.series) {
		return
	}
	if p.series, p.lane = p.series[:0], nil; depth == seriesDepth {
		p.series = append(p.series, series...)
	}
	for i := range p.stages {
		s := &p.stages[i]
		if common := min(depth, s.depth); len(s.open) > 0 && !bytes.Equal(prefixOf(series, common), prefixOf(s.open, common)) {
			p.half.endStretch(i)
			s.open = s.open[:0]
		}
	}
	for i := range p.stages {
		if s := &p.stages[i]; len(s.open) == 0 && 0 < s.depth && s.depth <= depth {
			s.open = append(s.open, series...)
			s.stretch = prefixOf(s.open, s.depth)
			s.waits = p.half.waits(s)
		}
	}
}

// leave ends every stretch.
func (p *pipeline) leave() {
	for i := range p.stages {
		if s := &p.stages[i]; len(s.open) > 0 {
			p.half.endStretch(i)
			s.open = s.open[:0]
		}
	}
	p.series, p.lane = p.series[:0], nil
}

// firstLane returns that of the series that was entered.
func (p *pipeline) firstLane() *lane {
	if p.lane == nil {
		p.lane = p.stages[0].laneOf(p.series, false)
	}
	return p.lane
}

// laneOf returns the groups that the rows of a series belong to. late says that those have waited for the end.
func (s *stage) laneOf(series []byte, late bool) *lane {
	s.key = s.by.appendOf(s.key[:0], series)
	if s.waits || late {
		return s.far.lane(s.key)
	}
	return s.near.lane(s.key)
}

// bucketOf makes a time's bucket the latest, and returns the time of its row.
func (s *stage) bucketOf(t int64) int64 {
	if t < s.start || t >= s.end {
		s.start, s.end = s.Buckets.Around(t)
	}
	return s.rowTime(s.start)
}

func (s *stage) rowTime(start int64) int64 {
	if s.Buckets.Endless {
		return 0
	} else if len(s.bands) > 0 {
		return s.bands.timeOf(start, &s.band)
	}
	return start
}

// endOfRow returns a time until which the buckets that follow the latest have its row.
func (s *stage) endOfRow() int64 {
	if next := s.band + 1; next < len(s.bands) {
		return max(s.end, s.bands[next].From)
	}
	return s.end
}

// addPoints takes the next readings of the series that was entered.
func (p *pipeline) addPoints(series []byte, points run.Points) {
	if p.Filter.Only {
		p.kept.Reset()
		for i, value := range points.Values {
			if p.Filter.Has(value) {
				p.kept.Times, p.kept.Values = append(p.kept.Times, points.Times[i]), append(p.kept.Values, value)
			}
		}
		points = p.kept
	}
	switch times, values := points.Times, points.Values; {
	case len(times) == 0:
	case len(p.stages) > 0:
		s := &p.stages[0]
		for l := p.firstLane(); len(times) > 0; {
			g := l.group(s.bucketOf(times[0]))
			n, _ := slices.BinarySearch(times, s.end)
			n = max(n, 1) // no sound time is as late as the last bucket's end
			s.addValues(g, times[:n], values[:n])
			times, values = times[n:], values[n:]
		}
	case p.Top.K > 0:
		for i, value := range values {
			p.top.offer(series, times[i], []float64{NotNull(value)})
		}
	default:
		p.out = appendReadings(p.out, series, points)
	}
}

// addRows gives some rows, whose figures lie one row after another, to step i.
func (p *pipeline) addRows(i int, series []byte, times []int64, figures []float64, late bool) {
	if len(times) == 0 {
		return
	}
	switch width := len(figures) / len(times); {
	case i < len(p.stages):
		s := &p.stages[i]
		l := s.laneOf(series, late)
		for len(times) > 0 {
			g, n := l.group(s.bucketOf(times[0])), 1
			for end := s.endOfRow(); n < len(times) && s.start <= times[n] && times[n] < end; {
				n++
			}
			s.addRows(g, times[:n], figures[:n*width], width)
			times, figures = times[n:], figures[n*width:]
		}
	case p.Top.K > 0:
		for row, t := range times {
			p.top.offer(series, t, figures[row*width:][:width])
		}
	default:
		p.out = appendRows(p.out, series, times, figures)
	}
}

// finish turns the groups in one of stage i's tables into rows for the next step.
func (p *pipeline) finish(i int, t *table) {
	s := &p.stages[i]
	for _, l := range t.lanes {
		s.times, s.figures = s.times[:0], s.figures[:0]
		for at := range l.inOrder() {
			row := len(s.figures)
			if s.figures = s.appendFigures(s.figures, l.at(at)); s.Having.holds(s.figures[row:], s.arithmetic) {
				s.times = append(s.times, l.times[at])
			} else {
				s.figures = s.figures[:row]
			}
		}
		p.addRows(i+1, l.key, s.times, s.figures, t == &s.far)
	}
	t.reset()
}

// Bytes is about the memory that it holds.
func (p *pipeline) Bytes() int {
	size := len(p.out) + p.top.bytes
	for i := range p.stages {
		size += p.stages[i].near.bytes + p.stages[i].far.bytes
	}
	return size
}
