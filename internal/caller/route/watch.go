package route

import (
	"fmt"
	"slices"

	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// ErrMoved ends an answer that may have a reading twice, or lack it.
var ErrMoved = fmt.Errorf("%w: readings with no feeder were deleted, or sent again with one during the query, so it cannot be sure of giving each once; "+
	"ask again, or for a later window, or leave out the empty feeder", ErrUnavailable)

// watch is for a query in key order that reads the empty feeder and others. It asks that feeder's ranges when a reading
// last left them, before the query and after it. If they have no point at first, it asks only once.
// If one has left, their records of changes say whether it can be of the query's times and channels.
type watch struct {
	// request is the query's, which begins once the first look has ended.
	request Request
	spans   []keys.Span
	// look is set while one is under way. It has a query of its own, which is never let in by itself.
	look  *scan
	looks int
	// before ascends, and is what the first look was told.
	before       []movedIn
	inUse, moved bool
	// stirred has the keys that the second look found some reading to have left, until their records are asked for.
	stirred []changes.Mark
}

type movedIn struct {
	span  keys.Span
	stamp whereabouts.Stamp
	// index is one that the range had reached.
	index uint64
}

func (r *Request) view() protocol.View {
	switch {
	case r.AsStored:
		return protocol.AsStored
	case r.Digest != nil && r.Digest.Kind.Lists():
		return protocol.Listed
	}
	return protocol.Settled
}

func (r *Request) needsWatch() bool {
	spans := keys.Spans(r.Spans)
	return len(r.Meters) == 0 && !r.Unwatched && spans.Overlaps(keys.EmptyFeeder) && r.view() == protocol.Settled &&
		(spans.Overlaps(keys.NamedFeeders) || r.Digest != nil && r.Digest.Kind == digest.Totals)
}

// Look prepares the first look of a request's watch, for a caller that reads something else before it. It is nil if there is no watch.
// If the request has Looked, it is the second look, which ends with ErrMoved if a reading has moved since.
func (r *Router) Look(net Network, request Request) *Query {
	if !request.needsWatch() {
		return nil
	}
	request.onlyLooks = true
	return r.Query(net, request)
}

func (w *watch) begin(q *Query) {
	first := w.request.Looked
	if first == nil {
		w.beginLook(q)
		return
	}
	w.spans, w.before, w.inUse, w.looks = first.watch.spans, first.watch.before, first.watch.inUse, 1
	for _, gap := range first.gaps {
		q.gaps = AddGap(q.gaps, gap, true)
	}
	q.holes = union(append(q.holes, first.holes...))
	if w.request.onlyLooks {
		w.beginLook(q)
	} else {
		q.start(&w.request)
	}
}

func (w *watch) looking() bool { return w != nil && w.look != nil }

// Reach returns the times and channels of the readings that can bear on the answer.
func (r *Request) Reach() keys.Selection {
	reach := keys.Selection{From: r.From, To: r.To, Channels: r.Channels}
	if r.Digest != nil && r.Digest.Increase {
		reach.From, reach.To = keys.MinTime, keys.MaxTime // it reaches over outages of any length
	} else if digest.KindOf(r.Digest) == digest.Totals {
		reach.From, reach.To = r.Digest.Horizon()
	}
	return reach
}

// aside returns a query for calls that are made on the side of this one. It is never let in by itself.
func (q *Query) aside() *Query {
	return &Query{env: env{router: q.router, net: q.net, outages: q.outages, background: q.background, aheadOf: q.aheadOf}, partial: true}
}

// stepAside steps a scan of such a query. It reports whether that has found anything, and whether it has ended.
func (q *Query) stepAside(s *scan) (found, ended bool) {
	own := s.query
	own.begin(q.now)
	s.step()
	state := s.next()
	for ; state == ready; state = s.next() {
		found = true
	}
	if q.wake = min(q.wake, own.wake); own.err != nil {
		q.fail(own.err)
	}
	if state == finished {
		q.trace.Add(own.trace)
	}
	return found, state == finished
}

func (w *watch) beginLook(q *Query) {
	w.look = newScan(q.aside(), w.request.Reach(), &digest.Spec{Kind: digest.Feeders}, w.spans...)
	w.look.admit, w.looks = w.note, w.looks+1
	q.stepAgain()
}

func (w *watch) note(f *frame) bool {
	span := f.selection.Span
	if w.looks == 1 {
		w.before = append(w.before, movedIn{span, f.moved, max(f.at.Index, f.at.Era.Deletion, 1)})
		return true
	}
	// A key's stamps only rise, whatever has split.
	for len(w.before) > 0 && !span.Start.Less(w.before[0].span.End) {
		w.before = w.before[1:]
	}
	if len(w.before) == 0 {
		w.moved = true
	} else if f.moved > w.before[0].stamp && !span.Empty() {
		w.stirred = append(w.stirred, changes.Mark{Span: span, Index: w.before[0].index})
	}
	return true
}

// askWhatLeft counts a step of retention too, which takes the place of the removals that it covers.
func (w *watch) askWhatLeft(q *Query) {
	own, reach := q.aside(), w.request.Reach()
	own.selection = reach
	own.inquire(&Inquiry{Marks: w.stirred, Heard: func(mark changes.Mark, report *changes.Report) error {
		reach.Span = mark.Span
		w.moved = w.moved || max(report.Record.Since, report.Restored) > mark.Index ||
			slices.ContainsFunc(report.Record.Deletions(reach), func(left keys.Selection) bool { return !left.Empty() })
		return nil
	}})
	w.look, w.stirred = own.all.scan, nil
}

func (w *watch) step(q *Query) {
	own := w.look.query
	found, ended := q.stepAside(w.look)
	if w.inUse = w.inUse || found; !ended {
		return
	}
	w.look, q.ahead = nil, q.ahead || own.ahead
	for _, gap := range own.gaps {
		if own.inquiry != nil {
			w.moved = true
		} else if gap.Lost {
			w.inUse = true // the query must meet the mark
		} else if q.skip(gap) {
			q.holes, w.spans = union(append(q.holes, gap.Span)), without(w.spans, []keys.Span{gap.Span})
		}
	}
	if !w.inUse {
		// What lands there from now on is not owed.
		q.holes = union(append(q.holes, keys.Span{Start: pointSpace.Start, End: keys.EmptyFeeder.End}))
	}
	switch q.stepAgain(); {
	case w.moved:
		q.fail(ErrMoved)
	case len(w.stirred) > 0:
		w.askWhatLeft(q)
	case w.looks > 1 || w.request.onlyLooks:
		q.Close(q.err)
	default:
		q.start(&w.request)
	}
}

// Watched reports whether the answer may end with ErrMoved, and whether that is known yet.
func (q *Query) Watched() (watched, known bool) {
	return q.watch != nil && q.watch.inUse, q.done || !q.watch.looking()
}
