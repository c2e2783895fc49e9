package digest

import (
	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/figures"
	"meterline/internal/points/run"
)

// ReadsFigures reports whether stored figures may stand in for blocks.
func (b *Builder) ReadsFigures() bool {
	buckets := &b.spec.Buckets
	hourly := buckets.Seconds%3600 == 0 && buckets.Width%block.Hour == 0
	// Whatever its buckets, a short increase is mostly margins.
	w := &b.spec.Window
	return b.kind == Totals && (hourly || b.spec.Increase && uint64(w.To-w.From) < estimator.Margin) || b.kind == Latest || b.kind == Ends || b.kind == Fringes || b.kind == Lone
}

// cutsOnlyAt reports whether some test passes every edge of a bucket, or of the window, after first and up to last. All must be edges of hours.
func (s *Spreader) cutsOnlyAt(first, last int64, passes func(edge int64) bool) bool {
	w := &s.Spec.Window
	for t := first; t < w.To; {
		if t < w.From {
			t = w.From
		} else {
			t = min(s.BucketOf(t).End, w.To)
		}
		if t > last {
			break
		} else if t%block.Hour != 0 || !passes(t) {
			return false
		}
	}
	return last < w.Now
}

// skimmer has a load's blocks counted by their figures. No reading near the ends of a block with figures needs any outside it,
// but for its last. So one can be left out if it joins such a block on each side, and the readings go on as if they began anew.
type skimmer struct {
	// latest are the figures of the series' latest run, if known is set, and next is room for another's.
	latest, next figures.Figures
	known        bool
	// held is that run, if holds is set. It joins the one before, and has yet to be counted.
	held  run.Run
	holds bool
}

// skim reports whether it has taken the next run, of which the times from <= t < to count.
func (g *Integrator) skim(r *run.Run, from, to int64) (taken bool, err error) {
	k, rule := &g.skimmer, g.register.Declared.Interval
	known := r.Figures != nil && len(g.register.Declared.Strays) == 0 && from <= r.First && r.Last < to && k.next.Read(r.Figures) && k.next.HasAreas &&
		(rule == 0 || k.next.LongestGap <= cadence.HoldFor(uint64(rule)))
	joins := known && k.known
	if joins && rule == 0 {
		joins = uint64(r.First-k.latest.Last().Time) <= k.latest.TailHold
	} else if joins {
		joins = uint64(r.First-k.latest.Last().Time) <= cadence.HoldFor(uint64(rule))
	}
	if k.holds && joins {
		k.holds = false
		g.addFigures(&k.latest, r.First)
	} else if err := g.takeHeld(from, to); err != nil {
		return false, err
	}
	k.latest, k.next, k.known = k.next, k.latest, known
	w := &g.Spec.Window
	if !joins || r.First < w.From || r.Last >= w.To || !g.cutsOnlyAt(r.First, r.Last, func(int64) bool { return true }) {
		return false, nil
	}
	if err := g.takeEarlier(from, to); err != nil || g.wantsHead() {
		return false, err
	}
	k.held, k.holds = r.Keep(), true
	return true, nil
}

// takeHeld decodes the run that is held, if there is one.
func (g *Integrator) takeHeld(from, to int64) error {
	k := &g.skimmer
	if !k.holds {
		return nil
	}
	k.holds = false
	return g.decode(&k.held, from, to)
}

// addFigures counts the recent readings, and then a block whose last reading holds until next.
func (g *Integrator) addFigures(f *figures.Figures, next int64) {
	if p := &g.recent; len(p.Times) > 0 {
		p.Times, p.Values = append(p.Times, f.First().Time), append(p.Values, 0)
		g.addHolds(len(p.Times) - 1)
		p.Reset()
	}
	if g.done = 0; g.Overflowed() {
		return
	}
	rule, times := g.register.Declared.Interval, f.Readings.Times
	f.Walk(func(from, to int64, area float64) {
		share := g.of(g.BucketOf(from))
		share.Area, share.Covered, share.Reported = share.Area+area, share.Covered+float64(to-from), true
	}, func(b figures.Break) {
		if rule != 0 {
			b.Hold = g.register.Declared.Hold(times, b.At)
		}
		g.AddHold(times[b.At], f.Readings.Values[b.At], b.Hold)
		g.MarkSilence(rule, times[b.At], b.Hold, times[b.At+1])
	})
	g.AddHold(f.Last().Time, f.Last().Value, cadence.Hold{End: next, Followed: true})
}
