package route

import (
	"fmt"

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
}

type movedIn struct {
	span  keys.Span
	stamp whereabouts.Stamp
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

func (w *watch) beginLook(q *Query) {
	times := q.selection
	if q.digest != nil && q.digest.Increase {
		times.From, times.To = keys.MinTime, keys.MaxTime // it reaches over outages of any length
	} else if q.digest != nil && q.digest.Kind == digest.Totals {
		times.From, times.To = q.digest.Horizon()
	}
	own := &Query{env: env{router: q.router, net: q.net, outages: q.outages, background: q.background, aheadOf: q.aheadOf}, partial: true}
	w.look = newScan(own, times, &digest.Spec{Kind: digest.Feeders}, w.spans...)
	w.look.admit, w.looks = w.note, w.looks+1
	q.stepAgain()
}

func (w *watch) note(f *frame) bool {
	span := f.selection.Span
	if w.looks == 1 {
		w.before = append(w.before, movedIn{span, f.moved})
		return true
	}
	// A key's stamps only rise, whatever has split.
	for len(w.before) > 0 && !span.Start.Less(w.before[0].span.End) {
		w.before = w.before[1:]
	}
	w.moved = w.moved || len(w.before) == 0 || f.moved > w.before[0].stamp
	return true
}

func (w *watch) step(q *Query) {
	own := w.look.query
	own.begin(q.now)
	w.look.step()
	state := w.look.next()
	for ; state == ready; state = w.look.next() {
		w.inUse = true
	}
	if q.wake = min(q.wake, own.wake); own.err != nil {
		q.fail(own.err)
	}
	if state != finished {
		return
	}
	w.look, q.ahead = nil, q.ahead || own.ahead
	q.trace.Add(own.trace)
	for _, gap := range own.gaps {
		if gap.Lost {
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
