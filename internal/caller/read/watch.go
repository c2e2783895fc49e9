package read

import (
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// ErrMoved ends an answer that may have a reading twice, or lack it.
var ErrMoved = fmt.Errorf("%w: readings with no feeder were deleted, or sent again with one during the query, so it cannot be sure of giving each once; "+
	"ask again, or for a later window, or leave out the empty feeder", route.ErrUnavailable)

// watch is for a query in key order that reads the empty feeder and others. It asks that feeder's ranges when a reading
// last left them, before the query and after it. If they have no point at first, it asks only once.
// If one has left, their records of changes say whether it can be of the query's times and channels.
type watch struct {
	// request is the query's, which begins once the first look has ended.
	request Request
	spans   []keys.Span
	// look is set while one is under way.
	look  *scan.Aside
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
func (r *Reader) Look(net route.Network, request Request) *Query {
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
		q.gaps = scan.AddGap(q.gaps, gap, true)
	}
	q.holes = keys.Union(append(q.holes, first.holes...))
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

// stepAside reports whether a scan beside the query has found anything, and whether it has ended.
func (q *Query) stepAside(own *scan.Aside) (found, ended bool) {
	ended = own.Read(&q.Env, func() bool {
		found = true
		return true
	}) == scan.Finished
	if q.Doom(own.Failure); ended {
		q.Tally.Add(own.Tally)
	}
	return found, ended
}

func (w *watch) beginLook(q *Query) {
	w.look = q.Aside()
	w.look.Scan = w.look.NewScan(w.request.Reach(), &digest.Spec{Kind: digest.Feeders}, w.spans...)
	w.look.Scan.Admit, w.looks = w.note, w.looks+1
	q.StepAgain()
}

func (w *watch) note(f *scan.Frame) bool {
	span := f.Selection.Span
	if w.looks == 1 {
		w.before = append(w.before, movedIn{span, f.Moved, max(f.At.Index, f.At.Era.Deletion, 1)})
		return true
	}
	// A key's stamps only rise, whatever has split.
	for len(w.before) > 0 && !span.Start.Less(w.before[0].span.End) {
		w.before = w.before[1:]
	}
	if len(w.before) == 0 {
		w.moved = true
	} else if f.Moved > w.before[0].stamp && !span.Empty() {
		w.stirred = append(w.stirred, changes.Mark{Span: span, Index: w.before[0].index})
	}
	return true
}

// askWhatLeft counts a step of retention too, which takes the place of the removals that it covers.
func (w *watch) askWhatLeft(q *Query) {
	reach := w.request.Reach()
	w.look = q.Aside().Inquire(reach, &scan.Inquiry{Marks: w.stirred, Heard: func(mark changes.Mark, report *changes.Report) error {
		reach.Span = mark.Span
		w.moved = w.moved || max(report.Record.Since, report.Restored) > mark.Index ||
			slices.ContainsFunc(report.Record.Deletions(reach), func(left keys.Selection) bool { return !left.Empty() })
		return nil
	}})
	w.stirred = nil
}

func (w *watch) step(q *Query) {
	own := w.look
	found, ended := q.stepAside(w.look)
	if w.inUse = w.inUse || found; !ended {
		return
	}
	w.look, q.FoundAhead = nil, q.FoundAhead || own.FoundAhead
	for _, gap := range own.Gaps {
		if own.Inquiry != nil {
			w.moved = true
		} else if gap.Lost {
			w.inUse = true // the query must meet the mark
		} else if q.Skip(gap) {
			q.holes, w.spans = keys.Union(append(q.holes, gap.Span)), without(w.spans, []keys.Span{gap.Span})
		}
	}
	if !w.inUse {
		// What lands there from now on is not owed.
		q.holes = keys.Union(append(q.holes, keys.Span{Start: keys.PointSpace.Start, End: keys.EmptyFeeder.End}))
	}
	switch q.StepAgain(); {
	case w.moved:
		q.Doom(ErrMoved)
	case len(w.stirred) > 0:
		w.askWhatLeft(q)
	case w.looks > 1 || w.request.onlyLooks:
		q.Close(q.Failure)
	default:
		q.start(&w.request)
	}
}

// Watched reports whether the answer may end with ErrMoved, and whether that is known yet.
func (q *Query) Watched() (watched, known bool) {
	return q.watch != nil && q.watch.inUse, q.done || !q.watch.looking()
}
