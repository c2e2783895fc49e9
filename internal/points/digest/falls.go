package digest

import (
	"math"
	"slices"
	"time"

	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// An increase's margins are too short for a register that falls near an end of the window, or that reads zero from before them.
// A digest of Ends names those, if the spec has Falls.

// fallLookout is how far beyond the margins it looks for falls. False readings may fill a margin, with a daily step at each of their ends.
const fallLookout = uint64(2 * 24 * time.Hour)

// LookoutFor returns the times to read for a digest of Ends, given the margins.
func (s *Spec) LookoutFor(from, to int64) (int64, int64) {
	if s.Falls.IsZero() {
		return from, to
	}
	return timeline.Before(from, fallLookout), timeline.After(to, fallLookout)
}

// marginsOf is the inverse.
func (s *Spec) marginsOf(lookout *keys.Selection) (from, to int64) {
	if from, to = lookout.From, lookout.To; !s.Falls.IsZero() && from > keys.MinTime {
		from = timeline.After(from, fallLookout)
	}
	if !s.Falls.IsZero() && to < keys.MaxTime {
		to = timeline.Before(to, fallLookout)
	}
	return from, to
}

// Trend is what that says of a part of a series.
type Trend struct {
	// Thin says that it has too few readings in the margins to be judged by.
	Thin bool
	// Falls says that it does so near an end of the window. AtZero says that it begins at zero, and stays there into the window.
	Falls, AtZero bool
	// MayMove says that it begins or ends near an end of the window. It may then fall from one feeder to another.
	MayMove bool
	// Cut says that it goes on in another part. First and Last are then the values at its ends.
	Cut         bool
	First, Last float64
}

// The bits of a record's last byte.
const thinFlag, fallsFlag, atZeroFlag, mayMoveFlag = 1, 2, 4, 8

// A series that falls more often is no register, and no margin would settle its figures.
const mostFalls = 128

// fallWatch follows the values of one series.
type fallWatch struct {
	watches bool
	// Only falls before early or from late on bear on the window's steps by readings beyond the margins.
	early, late int64
	// margin is the times before the window.
	margin      timeline.Period
	found       bool
	first, last float64
	falls       int
	// met says that it has a reading from the margin's start on, and risen that the first of those, or any in the margin, is not zero.
	met, risen bool
	// times are of its first run and its last. Those of a series that goes on at both ends cover whole.
	times, whole timeline.Period
}

// dailyStep is the longest step of a daily register.
const dailyStep = uint64(25 * time.Hour)

// beginEnds starts a series. From then on the builder's times are the margins.
func (b *Builder) beginEnds() {
	e, w := &b.ender, &b.spec.Window
	from, to := b.spec.marginsOf(&b.selection)
	e.lookout, e.inMargins, b.from, b.to = timeline.Period{From: b.from, To: b.to}, false, max(b.from, from), min(b.to, to)
	const near = estimator.Margin + estimator.FallMargin
	if e.watch = (fallWatch{early: timeline.After(from, near), late: timeline.Before(to, near), margin: timeline.Period{From: from, To: w.From}}); !b.spec.Falls.IsZero() {
		if from == keys.MinTime {
			e.watch.margin.To = from // it has no earlier margin, so only its first reading counts
		}
		until := e.lookout.To
		if present, known := b.spec.Present.Get(); known {
			until = min(until, int64(present))
		}
		e.watch.whole = timeline.Period{From: timeline.After(e.lookout.From, dailyStep), To: timeline.Before(until, dailyStep)}
		declared := b.spec.DeclarationOf(string(b.series))
		e.watch.watches = declared.RisesOnly()
	}
}

// wantsMore reports whether a run after a time could change what it says.
func (w *fallWatch) wantsMore(time, present int64) bool {
	return w.watches && w.falls <= mostFalls && (time < w.early || w.late <= present)
}

// watchRun takes the series' next run. Stored figures spare it most blocks.
func (e *ender) watchRun(r *run.Run) error {
	if e.watch.times.To = r.Last; !e.watch.found {
		e.watch.times.From = r.First
	}
	switch w, stored := &e.watch, &e.figures; {
	case !w.watches || w.falls > mostFalls:
		return nil
	case w.met && w.early <= r.First && r.Last < w.late:
		w.last = -math.MaxFloat64 // no fall from there matters
		return nil
	case r.Figures != nil && stored.Read(r.Figures) && stored.OnlyUse && stored.First().Value > 0:
		w.add(run.Points{Times: []int64{r.First, r.Last}, Values: []float64{stored.First().Value, stored.Last().Value}})
		return nil
	}
	e.decoded.Reset()
	// Once a register has risen, times matter only at the bounds.
	if w := &e.watch; w.risen && r.Block != nil && e.lookout.From <= r.First && r.Last < min(w.early, e.lookout.To) {
		if values, ok := r.Block.AppendValues(e.decoded.Values); ok {
			falls := oneIf(values[0] < w.last)
			for i := 1; i < len(values); i++ {
				falls += oneIf(values[i] < values[i-1])
			}
			w.falls, w.last, e.decoded.Values = w.falls+falls, values[len(values)-1], values[:0]
			return nil
		}
	}
	err := e.decoded.Append(r)
	inside := e.decoded.Between(e.lookout.From, e.lookout.To)
	for p := range run.FiniteRuns(inside.Times, inside.Values) {
		e.watch.add(p)
	}
	return err
}

func (w *fallWatch) add(p run.Points) {
	if !w.found {
		w.found, w.first, w.last = true, p.Values[0], p.Values[0]
	}
	for i, _ := slices.BinarySearch(p.Times, w.margin.From); !w.risen && i < len(p.Times) && (!w.met || p.Times[i] <= w.margin.To); i++ {
		w.met, w.risen = true, p.Values[i] != 0
	}
	last := w.last
	for i, value := range p.Values {
		if value < last && (p.Times[i] < w.early || p.Times[i] >= w.late) {
			w.falls++
		}
		last = value
	}
	w.last = last
}

func (w *fallWatch) flags() (flags byte) {
	if 0 < w.falls && w.falls <= mostFalls {
		flags |= fallsFlag
	}
	if w.met && !w.risen {
		flags |= atZeroFlag
	}
	isNear := func(t int64) bool { return t < w.early || t >= w.late }
	if w.found && w.falls <= mostFalls && (w.whole.From < w.times.From && isNear(w.times.From) || w.times.To < w.whole.To && isNear(w.times.To)) {
		flags |= mayMoveFlag
	}
	return flags
}

// cutEndsBytes is the payload of a series that is watched and cut: two times, two values and the flags.
const cutEndsBytes = 4*8 + 1

// AppendEnds appends the times of the current record. The digest must be of the kind Ends.
func (r *Reader) AppendEnds(dst Edges) (Edges, Trend) {
	var t Trend
	n, payload := len(r.payload), words(r.payload)
	if n%8 == 1 {
		t.Thin, t.Falls, t.AtZero = payload[n-1]&thinFlag != 0, payload[n-1]&fallsFlag != 0, payload[n-1]&atZeroFlag != 0
		t.MayMove = payload[n-1]&mayMoveFlag != 0
	}
	if t.Cut = n == cutEndsBytes; !t.Cut {
		return r.AppendEdges(dst), t
	}
	t.First, t.Last = payload.float(2), payload.float(3)
	return append(dst, payload.integer(0), payload.integer(1)), t
}

func (r *Reader) hasEnds() bool {
	if len(r.payload) == cutEndsBytes {
		return words(r.payload).integer(0) <= words(r.payload).integer(1)
	}
	return r.hasEdges()
}
