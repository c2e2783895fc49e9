package digest

import (
	"meterline/internal/points/block"
	"meterline/internal/points/declared"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"slices"
)

// Most registers show only use. The readings beside the buckets' edges are then all that an increase needs, and the figures have those.
// Any other step may bear on readings weeks away, so a register that has one is judged whole.

// storedUse is what is kept of such a block's figures.
type storedUse struct {
	run          run.Run
	first, last  run.Reading
	count, bytes int
	// joins says that the step from the block before is use, and no silence.
	joins bool
	// fits says that every step across an edge is among the figures' readings, and is no silence.
	fits     bool
	tailRate float64
	tailHold uint64
}

func (b *clippedBlock) load() (err error) {
	if b.Block == nil {
		err = b.use.run.Load()
		b.Block = b.use.run.Block
	}
	return err
}

func (b *clippedBlock) times() (first, last int64) {
	if b.use != nil {
		return b.use.first.Time, b.use.last.Time
	}
	return b.Times()
}

func (r *storedRegister) loadAll() error {
	for i := range r.blocks {
		if err := r.blocks[i].load(); err != nil {
			return err
		}
	}
	return nil
}

// goesByPace reports whether nothing but their pace decides what the register's rises mean.
func (r *storedRegister) goesByPace() bool {
	d := &r.Declared
	return r.Elsewhere == nil && len(r.Foreign) == 0 && (d.Kind == "" || d.Kind == declared.Register) &&
		d.Top == 0 && d.MaxRate == 0 && d.Interval == 0 && len(d.Exchanges) == 0
}

// addRun is that of an Integrator.
func (r *storedRegister) addRun(next *run.Run, from, to int64, s *Spreader) (skimmed bool, err error) {
	f := &r.figures
	if next.Figures == nil || next.First < from || next.Last >= to || !r.goesByPace() || !f.Read(next.Figures) || !f.OnlyUse {
		b, err := blockOf(next)
		r.addBlock(clippedBlock{Block: b, from: from, to: to})
		return false, err
	}
	use := &storedUse{
		run: next.Keep(), first: f.First(), last: f.Last(), count: f.Count, bytes: f.Bytes, tailRate: f.TailRate, tailHold: f.TailHold,
		fits: s.cutsOnlyAt(next.First, next.Last, func(edge int64) bool { return !f.IsSilentAt(edge) }),
	}
	if n := len(r.blocks); n > 0 && r.blocks[n-1].use != nil {
		before := r.blocks[n-1].use
		use.joins = uint64(use.first.Time-before.last.Time) <= min(before.tailHold, block.Hour) && estimator.GoesOnAt(before.tailRate, before.last, use.first)
	}
	r.addBlock(clippedBlock{next.Block, from, to, use})
	return use.fits, nil
}

// skippable says which blocks can be booked by their figures. It is nil if that spares less than it costs, as the margins must then be read too.
func (r *storedRegister) skippable(w *Window) []bool {
	if !slices.ContainsFunc(r.blocks, func(b clippedBlock) bool { return b.use != nil }) {
		return nil
	}
	joins := func(i int) bool {
		return i == 0 || i == len(r.blocks) || r.blocks[i].use != nil && r.blocks[i].use.joins
	}
	skipped, spared := make([]bool, len(r.blocks)), 0
	for i, b := range r.blocks {
		first, last := b.times()
		inside := last >= w.From && first < w.To
		switch skipped[i] = b.use != nil && b.use.fits && joins(i) && joins(i+1); {
		case skipped[i] && inside:
			spared += b.use.count
		case !skipped[i] && !inside && b.use != nil:
			spared -= b.use.count
		case !skipped[i] && !inside:
			spared -= b.Count()
		}
	}
	if spared <= 0 {
		return nil
	}
	return skipped
}

// finishBy is finish with some blocks skipped. It reports false, and leaves nothing booked, unless each stretch between those shows only use too.
func (r *storedRegister) finishBy(skipped []bool, s *Spreader) (finished bool) {
	whole, n := r.Outage, len(r.blocks)
	begin := func() {
		r.Readings.Reset()
		r.Outage, r.booked, r.afterGuess = whole, 0, false
	}
	var end int
	for first := 0; first < n && len(s.List) <= MaxRows; first = end {
		for end = first + 1; end < n && skipped[end] == skipped[first]; {
			end++
		}
		// Where it goes on, the end of a stretch is no outage.
		if begin(); first > 0 {
			r.Outage.before, r.Outage.begun = false, true
		}
		if end < n {
			r.Outage.after, r.Outage.ended, r.Outage.ahead = false, true, false
		}
		if skipped[first] {
			r.bookFigures(first, end, s)
		} else if r.takeUse(r.blocks[first:end]) {
			r.Book(s, keys.MaxTime)
		} else {
			begin()
			s.List = s.List[:0]
			return false
		}
	}
	return true
}

// takeUse takes some blocks, and reports whether they surely show only use. It leaves any error to be met again.
func (r *storedRegister) takeUse(blocks []clippedBlock) bool {
	for _, b := range blocks {
		if _, err := r.take(b); err != nil || len(r.Readings.Times) > 4*RegisterSight {
			return false
		}
	}
	values := r.Readings.Values
	return estimator.OnlyUse(r.Readings) && values[0] > 0 && (showsPace(values) || values[0] == values[len(values)-1])
}

// bookFigures books some blocks, and the steps to the ones on each side.
func (r *storedRegister) bookFigures(first, end int, s *Spreader) {
	since := r.blocks[first].use.first
	if first > 0 {
		since = r.blocks[first-1].use.last
	}
	began, last := since, since
	bookTo := func(to run.Reading) {
		s.spread(since.Time, to.Time, estimator.Verdict{Growth: to.Value - since.Value, Doubtful: r.Outage.around, Estimated: r.Outage.Forgotten}, false)
		since = to
	}
	// Steps within a bucket add up to one subtraction.
	take := func(next run.Reading) {
		if !s.InOneBucket(since.Time, next.Time) {
			if bookTo(last); !s.InOneBucket(since.Time, next.Time) {
				bookTo(next)
			}
		}
		last = next
	}
	for _, b := range r.blocks[first:end] {
		if s.InOneBucket(b.use.first.Time, b.use.last.Time) {
			take(b.use.first)
			take(b.use.last)
			continue
		}
		r.figures.Read(b.use.run.Figures)
		for i := range r.figures.Readings.Times {
			take(r.figures.Readings.At(i))
		}
	}
	if end < len(r.blocks) {
		take(r.blocks[end].use.first)
	}
	bookTo(last)
	r.markOutage(s, run.Points{Times: []int64{began.Time}, Values: []float64{began.Value}}, false)
	r.markOutage(s, run.Points{Times: []int64{last.Time}, Values: []float64{last.Value}}, true)
}
