package digest

import (
	"meterline/internal/points/block"
	"meterline/internal/points/declared"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"slices"
)

// Most of a register's blocks show only use, and join their neighbours by a step that is use too. Where no other
// lies within RegisterSight, the readings beside the buckets' edges are all that an increase needs, and the figures have those.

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

// skippable says which blocks can be booked by their figures. It is nil if none in the window can.
func (r *storedRegister) skippable(w *Window) []bool {
	if !slices.ContainsFunc(r.blocks, func(b clippedBlock) bool { return b.use != nil }) {
		return nil
	}
	skipped := make([]bool, len(r.blocks))
	// calm counts the readings since the last block or step that has to be judged.
	calm := RegisterSight
	for i, b := range r.blocks {
		if b.use == nil || !b.use.fits || i > 0 && !b.use.joins {
			calm = 0
		}
		if skipped[i] = calm >= RegisterSight; b.use != nil {
			calm += b.use.count
		}
	}
	calm = RegisterSight
	pays := false
	for i := len(r.blocks) - 1; i >= 0; i-- {
		use := r.blocks[i].use
		if skipped[i] = skipped[i] && calm >= RegisterSight; use == nil || !use.fits || i > 0 && !use.joins {
			calm = 0
		} else {
			calm += use.count
		}
		pays = pays || skipped[i] && use.last.Time >= w.From && use.first.Time < w.To
	}
	if !pays {
		return nil
	}
	return skipped
}

// finishBy is finish with some blocks skipped. Each stretch between those is judged by itself, and its ends there are no outages.
func (r *storedRegister) finishBy(skipped []bool, s *Spreader) (err error) {
	whole, n := r.Outage, len(r.blocks)
	for first, end := 0, 0; first < n && err == nil && len(s.List) <= MaxRows; first = end {
		for end = first + 1; end < n && skipped[end] == skipped[first]; {
			end++
		}
		if r.Outage = whole; first > 0 {
			r.Outage.before, r.Outage.begun = false, true
		}
		if end < n {
			r.Outage.after, r.Outage.ended, r.Outage.ahead = false, true, false
		}
		if skipped[first] {
			r.bookFigures(first, end, s)
			continue
		}
		r.Readings.Reset()
		r.booked, r.afterGuess = 0, false
		err = r.decode(r.blocks[first:end], s)
		r.Book(s, keys.MaxTime)
	}
	return err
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
