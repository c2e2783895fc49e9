package digest

import (
	"bytes"
	"time"

	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/figures"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// ender finds the times of a series' first and last finite readings, mostly from its blocks' headers.
type ender struct {
	seen    ends
	decoded run.Points
	watch   fallWatch
	figures figures.Figures
	// lookout is the times of the series that are watched. inMargins says that it has any in the margins.
	lookout   timeline.Period
	inMargins bool
	// named is the start of the keys of the frame's last meter that has had a record.
	named []byte
}

// ends outlines a series' readings so far.
type ends struct {
	found       bool
	first, last int64
	// before and after count those outside the window. Where a run was not decoded, they take it to be evenly spaced.
	before, after int
	// least and most are of the gaps, unless dense says that some were not seen.
	least, most uint64
	dense       bool
	// closeBefore and closeAfter say that one is so near that end of the window that the margin has all the sight of the step across it.
	closeBefore, closeAfter bool
}

// A run whose readings are a sparseGap apart is decoded, since it is short.
const sparseGap = uint64(2 * time.Hour)

// closeEnough is how near that is.
const closeEnough = estimator.Margin - estimator.LeastSight

// mayHideASilence reports whether only its times can tell how near a run comes to an end of the window.
func mayHideASilence(r *run.Run, w *Window) bool {
	straddles := func(edge int64) bool { return r.First < edge && edge <= r.Last }
	return uint64(r.Last-r.First) > closeEnough && (straddles(w.From) || straddles(w.To)) && !r.Block.IsEvenlySpaced()
}

// addRun takes those points of the series' next run with from <= time < to.
func (e *ender) addRun(r *run.Run, w *Window, from, to int64) error {
	s := &e.seen
	switch plain := from <= r.First && r.Last < to && isFinite(r); {
	case plain && r.First == r.Last:
		s.add(r.First, w)
		return nil
	case plain && uint64(r.Last-r.First) < uint64(r.Count()-1)*sparseGap && !mayHideASilence(r, w):
		s.extendDensely(r, w)
		return nil
	}
	e.decoded.Reset()
	err := e.decoded.Append(r)
	inside := e.decoded.Between(from, to)
	for p := range run.FiniteRuns(inside.Times, inside.Values) {
		if n := uint64(len(p.Times) - 1); uint64(p.Times[n]-p.Times[0]) < n*sparseGap {
			s.extend(p.Times[0], p.Times[n])
			first, end := Edges(p.Times).Inside(*w)
			s.before, s.after, s.dense = s.before+first, s.after+len(p.Times)-end, true
			s.noteCloseness(p.Times[max(first-1, 0)], p.Times[max(first-1, 0)], w)
			s.noteCloseness(p.Times[min(end, int(n))], p.Times[min(end, int(n))], w)
			continue
		}
		for _, at := range p.Times {
			s.add(at, w)
		}
	}
	return err
}

func (s *ends) extend(first, last int64) {
	if !s.found {
		s.found, s.first, s.least = true, first, ^uint64(0)
	}
	s.last = last
}

// noteCloseness takes readings between two times that have no silence at an end of the window.
func (s *ends) noteCloseness(first, last int64, w *Window) {
	s.closeBefore = s.closeBefore || first < w.From && last >= timeline.Before(w.From, closeEnough)
	s.closeAfter = s.closeAfter || last >= w.To && first < timeline.After(w.To, closeEnough)
}

func (s *ends) extendDensely(r *run.Run, w *Window) {
	s.extend(r.First, r.Last)
	s.noteCloseness(r.First, r.Last, w)
	s.before, s.after, s.dense = s.before+r.CountBetween(r.First, w.From), s.after+r.Count()-r.CountBetween(r.First, w.To), true
}

func (s *ends) add(at int64, w *Window) {
	if s.found {
		s.least, s.most = min(s.least, uint64(at-s.last)), max(s.most, uint64(at-s.last))
	}
	s.extend(at, at)
	s.noteCloseness(at, at, w)
	s.before, s.after = s.before+oneIf(at < w.From), s.after+oneIf(at >= w.To)
}

// isThin reports whether the margins have too few readings to judge the window's steps by. A steady daily register has enough.
// A margin with none does not count, as that series is looked into anyway.
func (b *Builder) isThin(s *ends) bool {
	present, asked := b.spec.Present.Get()
	least := cadence.Lead
	if !s.dense && s.most <= s.least+s.least/2 {
		least = estimator.LeastSteps + 1
	}
	w := &b.spec.Window
	return asked && ((s.before < least || !s.closeBefore) && s.first <= w.From && b.from < w.From || (s.after < least || !s.closeAfter) && s.last >= w.To && b.to <= int64(present))
}

// addToEnds is Builder.Add for that kind. A few readings from the window's end on are as good as the last, so years may be skipped.
func (b *Builder) addToEnds(r *run.Run) (skipTo []byte, err error) {
	e, enough := &b.ender, 1
	present, asked := b.spec.Present.Get()
	if asked && b.to <= int64(present) {
		enough = cadence.Lead
	}
	if err := e.watchRun(r); err != nil || r.Last < b.from || r.First >= b.to {
		return nil, err
	}
	e.inMargins = true
	if err := e.addRun(r, &b.spec.Window, b.from, b.to); err != nil || e.seen.after < enough || e.watch.wantsMore(r.Last, int64(present)) {
		return nil, err
	}
	b.key = append(append(b.key[:0], r.Series...), 0)
	return b.key, nil
}

// sendEnds leaves out those of a series that the frame has whole, if it is in none of Spec.Outages and has nothing in its Trend.
func (b *Builder) sendEnds(whole bool) {
	e, s, w := &b.ender, b.ender.seen, &b.spec.Window
	var room [cutEndsBytes]byte
	var payload []byte
	switch flags := e.watch.flags() | byte(oneIf(b.isThin(&s))*thinFlag); {
	case !s.found:
	case !whole && e.watch.found:
		payload = append(appendWords(room[:0], []int64{s.first, s.last}, e.watch.first, e.watch.last), flags)
	case flags != 0 || !whole || w.From < s.first || s.last < w.To || onEmptyFeeder(b.series):
		if payload = appendWords(room[:0], []int64{s.first, s.last}[:1+oneIf(s.first < s.last)]); flags != 0 {
			payload = append(payload, flags)
		}
	}
	meter := Name(Meters, b.series)
	for len(b.wanted) > 0 && b.wanted[0] < string(meter) {
		b.wanted = b.wanted[1:]
	}
	wanted := e.inMargins && (b.spec.Group == EachMeter || len(b.wanted) > 0 && b.wanted[0] == string(meter))
	if e.seen = (ends{}); payload != nil || wanted && !bytes.Equal(meter, e.named) {
		b.body, e.named = appendPayloadRecord(b.body, b.series, payload), append(e.named[:0], meter...)
	}
}
