package digest

import (
	"slices"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// A total reads only its margins, which is enough for most series. The edges of the others show that it is not, and they are read to the horizon.

// lookOutContext is how far before the earliest reading that can hold in a window its neighbours are first sought.
const lookOutContext = uint64(time.Hour)

// LookOut returns the times whose edges show most series to need only the margins. Where the margins reach the present, little lies beyond them.
func (s *Spec) LookOut() (from, to int64) {
	from, to = s.Margins()
	if to > s.Window.Now {
		_, to = s.Horizon()
	}
	return min(from, timeline.Before(s.Window.From, cadence.LongestHold+lookOutContext)), to
}

// Edges is the times of a series' finite readings on each side of a window's two ends, as far as they decide a hold that the margins may get wrong.
type Edges []int64

const maxEdges = 2 * (cadence.Lead + cadence.Context)

// Join adds the edges of the series' next part.
func (e Edges) Join(later Edges, w Window) Edges {
	e = append(e, later...)
	first, end := e.Inside(w)
	e = e[:min(end+cadence.Lead, len(e))]
	if end-first > 2*cadence.Context {
		e = slices.Delete(e, first+cadence.Context, end-cadence.Context)
	}
	return slices.Delete(e, 0, max(first-cadence.Lead, 0))
}

// Inside returns which of them lie in a window.
func (e Edges) Inside(w Window) (first, end int) {
	first, _ = slices.BinarySearch(e, w.From)
	end, _ = slices.BinarySearch(e, w.To)
	return first, end
}

// FitMargins reports whether the margins give the series its true holds, silences and turns in the window, whatever readings it has outside the times that were read.
func (e Edges) FitMargins(s *Spec, series string, from, to int64) bool {
	return e.HoldsFit(s, series, from, to) && e.SilencesFit(s, series, to) && !e.mayHaveSequel(s, series, to)
}

// HoldsFit is FitMargins for the holds alone.
func (e Edges) HoldsFit(s *Spec, series string, from, to int64) bool {
	w := s.Window
	nearFrom, nearTo := s.Margins()
	nearFirst, nearEnd := e.Inside(Window{From: nearFrom, To: nearTo})
	first, end := e.Inside(w)
	rule := s.DeclarationOf(series)
	if end > 0 && end >= nearEnd && (nearTo <= w.Now || end < len(e)) {
		// Only a reading beyond the margins, on this feeder or another, can show that a hold does not lapse in the window, or goes on past the present.
		if h := rule.Hold(e[:end], end-1); h.End >= nearTo && (h.Lapsed(e[end-1]).End <= w.To || w.Now < w.To) {
			return false
		}
	}
	if rule.Interval != 0 {
		return first == 0 || first > nearFirst || rule.Hold(e, first-1).End <= w.From
	}
	// With no feeder, the later readings may be replaced copies, which would leave the first in the margins alone.
	if 0 < nearFirst && nearFirst < end && nearFirst+1 >= first && keys.EmptyFeeder.Contains(keys.First(series)) {
		return false
	}
	for i := max(first-1, 0); i < end; i++ {
		if i >= first+cadence.Reach && i < end-cadence.Lead {
			i = end - cadence.Lead // the neighbours of those between are all in the window
		}
		if !e.fitsAt(i, nearFirst, nearEnd, e.unseenAt(i, from, to), w) {
			return false
		}
	}
	return true
}

// unseenAt returns how many near gaps of reading i may lie outside the times that were read.
func (e Edges) unseenAt(i int, from, to int64) (unseen int) {
	if from > timeline.Before(e[i], cadence.Horizon) {
		unseen += max(cadence.Reach-i, 0)
	}
	if to < timeline.After(e[i], cadence.Horizon+1) {
		unseen += max(i+1+cadence.Lead-len(e), 0)
	}
	return unseen
}

// fitsAt reports whether reading i has its true hold in the window among e[first:end] alone, given how many of its near gaps have not been seen.
// It leaves aside what the further gaps show of pauses, as the margins have all of those.
func (e Edges) fitsAt(i, first, end, unseen int, w Window) bool {
	if max(i-cadence.Reach, 0) >= first && min(i+cadence.Lead+1, len(e)) <= end && (unseen == 0 || cadence.IsSurelyFollowed(e, i, unseen)) {
		return true
	}
	var room [cadence.Context]uint64
	endBy := func(length uint64) int64 { return min(max(cadence.HoldAtMost(e, i, length).End, w.From), w.To) }
	gapsWith := func(length uint64) []uint64 {
		for k := range unseen {
			room[k] = length
		}
		return cadence.AppendNearGaps(room[:unseen], e, i)
	}
	var near cadence.Spacing
	if i >= first {
		// Among an id's other feeders, a lone reading has a rule of its own.
		if near = cadence.SpacingOf(e[first:end], i-first); endBy(near.Usual) > w.From && near.Assumed && (unseen > 0 || !cadence.IsLone(e, i)) {
			return false
		}
		// A hold that lasts through the window may still be only assumed, by gaps beyond the margins.
		least := min(near.Usual, cadence.UsualHold(gapsWith(0)))
		most := gapsWith(cadence.Horizon)
		// One that may lapse by its end is cut or marked there by all of them.
		lasts := timeline.After(e[i], cadence.IntervalOf(least)) > min(w.To, w.Now)
		h := cadence.HoldAtMost(e, i, least)
		sure := i+1 < end && h.Followed || lasts && h.End != w.To && len(most) > 0 && cadence.LowerMedian(most) <= cadence.LongestInterval
		if whole := endBy(cadence.Horizon); endBy(least) == whole && (sure || whole == w.From) {
			return true
		}
	}
	if unseen == 0 {
		all := cadence.SpacingOf(e, i)
		return all == near || endBy(max(all.Longest, near.Longest)) == w.From
	}
	gaps := gapsWith(cadence.LongestInterval)
	return endBy(max(near.Longest, cadence.UsualHold(gaps), cadence.HoldFor(gaps[max(len(gaps)-cadence.LeastPauses, 0)]))) == w.From
}

// LastThatMayHold returns the last reading before a window, and whether any hold could reach from there into it.
func (e Edges) LastThatMayHold(w Window) (time int64, holds bool) {
	first, _ := e.Inside(w)
	if first == 0 {
		return 0, false
	}
	return e[first-1], timeline.After(e[first-1], cadence.LongestHold) > w.From
}

// mayHaveSequel reports whether the series holds to the window's end and has its next reading beyond the margins, or could by its readings from to on.
// Where an id is on several feeders, only that reading shows that it has not moved.
func (e Edges) mayHaveSequel(s *Spec, series string, to int64) bool {
	_, nearTo := s.Margins()
	_, end := e.Inside(s.Window)
	if end == 0 || cadence.NextAfter(e, end-1) < nearTo || min(cadence.NextAfter(e, end-1), to) >= timeline.After(e[end-1], cadence.LongestHold+1) {
		return false
	}
	rule := s.DeclarationOf(series)
	return rule.Hold(e[:end], end-1).End >= s.Window.To
}

// edger finds a series' edges, and decodes only the runs that have them.
type edger struct {
	runs    []run.Run
	decoded run.Points
	// held is the run that decoded has.
	held  *run.Run
	edges Edges
	// points counts the series' own, and passed those of the series that have had no record since the last. That is negative before a frame's first.
	points, passed int
}

func (g *edger) addRun(r *run.Run) {
	g.runs, g.points = append(g.runs, keptBlockOf(r)), g.points+r.Count()
}

// keptBlockOf returns a run that outlasts r, and is still unread if r is.
func keptBlockOf(r *run.Run) run.Run {
	if r.Block == nil && r.Source == nil {
		return run.OfBlock(r.Series, block.Append(nil, r.Times, r.Values))
	}
	return r.Keep()
}

// isFinite reports whether all of a run's values surely are. Only such blocks have hours or figures.
func isFinite(r *run.Run) bool {
	return r.Hours != nil || r.Figures != nil || r.Block != nil && r.Block.HasOnlyDecimals()
}

// blockOf returns a run's points in a form that outlasts it.
func blockOf(r *run.Run) (block.Block, error) {
	if err := r.Load(); err != nil || r.Block != nil {
		return r.Block, err
	}
	return block.Append(nil, r.Times, r.Values), nil
}

func (g *edger) reset() {
	clear(g.runs)
	g.runs, g.held, g.points = g.runs[:0], nil, 0
}

// take ends the series, of which the times from <= t < to count. The result is valid until the next.
func (g *edger) take(w Window, from, to int64) (Edges, error) {
	defer g.reset()
	g.edges = g.edges[:0]
	start, end := min(max(w.From, from), to), min(max(w.To, from), to)
	for _, side := range [...]edgeSide{{from, start, cadence.Lead, true}, {start, end, cadence.Context, false}, {start, end, cadence.Context, true}, {end, to, cadence.Lead, false}} {
		if err := g.gather(side); err != nil {
			return nil, err
		}
	}
	slices.Sort(g.edges)
	return slices.Compact(g.edges), nil
}

// edgeSide is the first so many readings with from <= time < to, or the last.
type edgeSide struct {
	from, to int64
	count    int
	last     bool
}

func (g *edger) gather(side edgeSide) error {
	nth := func(i, n int) int {
		if side.last {
			return n - 1 - i
		}
		return i
	}
	for i := 0; i < len(g.runs) && side.count > 0; i++ {
		r := &g.runs[nth(i, len(g.runs))]
		if r.Last < side.from || r.First >= side.to {
			continue
		}
		if err := g.hold(r); err != nil {
			return err
		}
		first, end := Edges(g.decoded.Times).Inside(Window{From: side.from, To: side.to})
		n := min(max(end-first, 0), side.count)
		if side.last {
			first = end - n
		}
		g.edges, side.count = append(g.edges, g.decoded.Times[first:first+n]...), side.count-n
	}
	return nil
}

// hold puts the times of a run's finite readings in decoded.
func (g *edger) hold(r *run.Run) error {
	p := &g.decoded
	if g.held == r {
		return nil
	}
	p.Reset()
	if err := r.Load(); err != nil {
		return err
	}
	times, ok := r.Block.AppendTimes(p.Times)
	if g.held = r; ok {
		p.Times = times
		return nil
	}
	err := p.Append(&run.Run{Block: r.Block})
	all := p.Times
	p.Times = all[:0]
	for part := range run.FiniteRuns(all, p.Values) {
		p.Times = append(p.Times, part.Times...)
	}
	return err
}

// surrounds reports whether the series surely has cadence.Lead finite readings between from and the window, and as many between the window and to.
// Its edges then fit, whatever they are.
func (g *edger) surrounds(w Window, from, to int64) bool {
	has := func(from, to int64) bool {
		return slices.ContainsFunc(g.runs, func(r run.Run) bool {
			return from <= r.First && r.Last < to && r.Count() >= cadence.Lead && isFinite(&r)
		})
	}
	return has(w.To, to) && has(from, w.From)
}

// Reading some points costs less than a scan that goes round them: one for each lightGap of the times, and at most maxLight.
const lightGap, maxLight = uint64(2 * time.Minute), 1 << 14

// sendEdges leaves out a series that the frame has whole, if it fits the margins.
func (b *Builder) sendEdges(whole bool) error {
	g, sel := &b.edger, &b.selection
	points := g.points
	if from, to := b.spec.Margins(); whole && b.spec.Group == AllTogether && !onEmptyFeeder(b.series) && g.surrounds(b.spec.Window, max(from, b.from), min(to, b.to)) {
		g.reset()
	}
	edges, err := g.take(b.spec.Window, b.from, b.to)
	fits := func() bool {
		switch b.spec.Group {
		case EachMeter:
			return !edges.mayHaveSequel(b.spec, string(b.series), sel.To)
		case EachFeeder:
			return false
		default:
			return edges.FitMargins(b.spec, string(b.series), sel.From, sel.To)
		}
	}
	if len(edges) == 0 || whole && fits() {
		if g.passed >= 0 {
			g.passed += points
		}
		return err
	}
	var room [8*maxEdges + 1]byte
	payload := appendWords(room[:0], edges)
	if g.passed >= 0 && uint64(g.passed) <= min(uint64(sel.To-sel.From)/lightGap, maxLight) {
		payload = append(payload, 1)
	}
	b.body, g.passed = appendPayloadRecord(b.body, b.series, payload), 0
	return err
}

// Adjoins reports whether few points lie between the current record's series and the last one's. The digest must be of the kind Fringes.
func (r *Reader) Adjoins() bool { return len(r.payload)%8 == 1 }

// AppendEdges appends those of the current record. The digest must be of the kind Fringes or Ends.
func (r *Reader) AppendEdges(dst Edges) Edges {
	for i := range len(r.payload) / 8 {
		dst = append(dst, words(r.payload).integer(i))
	}
	return dst
}

func (r *Reader) hasEdges() bool {
	var room [maxEdges]int64
	return len(r.rows) == 0 && len(r.payload)%8 <= 1 && len(r.payload)/8 <= maxEdges && ascends(r.AppendEdges(room[:0]), func(t int64) int64 { return t })
}
