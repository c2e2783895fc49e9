package query

import (
	"fmt"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A reading is refiled if it is sent under one feeder and deleted under another, in either order. A read that passes
// the two feeders meanwhile may meet it on both or on neither. So it notes each range's index first, and at its end asks what has changed since.

// errRefiled ends a read that may have missed a refiled reading, or had it twice.
var errRefiled = fmt.Errorf("%w: readings were filed under another feeder during the query, so it cannot be sure of giving each once; ask again", route.ErrUnavailable)

var allPoints = keys.Space(keys.SpacePoints)

// filing is how far the ranges of some feeders had come before a read.
type filing struct {
	run *run
	// within has the times and channels that bear on the answer, and feeders its keys, or none for all.
	within  keys.Selection
	feeders keys.Spans
	partial bool
	// heedsCopies is for a read that is upset even if nothing is deleted.
	heedsCopies bool
	// heedsUnnamed is for one that has no watch of the empty feeder. lateMarks says that readings may have come before the marks, but not before first.
	heedsUnnamed, lateMarks bool
	// sparesFresh is for one that may have a reading on any feeders, or on none, if that was first written while it ran.
	sparesFresh bool
	// marks have no Index for the keys that gave no answer. first is what they were before any confirmation.
	marks, first []changes.Mark
	// written is what earlier confirmations have found.
	written []keys.Selection
	// harmless, if set, says that a refiling among a meter's keys cannot upset the read.
	harmless func(on []string) bool
	// follows, if set, says the same of one from some of those keys to others.
	follows func(on []string, from, to string) bool
}

// noteFiling is for a read of some spans, which have all that a request's feeders hold of its meters.
func (r *run) noteFiling(of *read.Request, spans keys.Spans) (*filing, error) {
	f := &filing{run: r, within: of.Reach(), feeders: keys.Spans(of.Spans).Disjoint(), partial: of.Partial}
	if r.outages == nil {
		r.outages = scan.Outages{}
	}
	var asked []changes.Mark
	for _, span := range spans.Disjoint() {
		asked = append(asked, changes.Mark{Span: span})
	}
	// A range that is down fails the read only once that gets there.
	down, err := f.ask(asked, protocol.Settled, func(mark changes.Mark, report *changes.Report) {
		f.marks = append(f.marks, changes.Mark{Span: mark.Span, Index: report.Index})
	})
	_, unheard := f.spans().Divide(spans.Disjoint())
	silent, _ := spansOf(down).Divide(unheard)
	for _, span := range silent {
		f.marks = append(f.marks, changes.Mark{Span: span})
	}
	slices.SortFunc(f.marks, func(a, b changes.Mark) int { return a.Span.Start.Compare(b.Span.Start) })
	f.first = slices.Clone(f.marks)
	return f, err
}

func (f *filing) spans() keys.Spans { return spansOfMarks(f.marks) }

func spansOfMarks(marks []changes.Mark) (spans keys.Spans) {
	for _, mark := range marks {
		spans = append(spans, mark.Span)
	}
	return spans.Disjoint()
}

// spansOf returns the keys that could not be read.
func spansOf(gaps []scan.Gap) (spans keys.Spans) {
	for _, gap := range gaps {
		if !gap.Lost {
			spans = append(spans, gap.Span)
		}
	}
	return spans.Disjoint()
}

// ask returns the keys that gave no report. Marks of loss are left to the read, whose times they may spare.
func (f *filing) ask(marks []changes.Mark, view protocol.View, hear func(changes.Mark, *changes.Report)) (down []scan.Gap, err error) {
	rows := f.run.read(read.Request{From: f.within.From, To: f.within.To, Partial: true, AsStored: view == protocol.AsStored, Inquiry: &scan.Inquiry{
		Marks: marks, Heard: func(mark changes.Mark, report *changes.Report) error { hear(mark, report); return nil },
	}})
	_ = rows.Drain() // its error and its gaps are taken apart
	return slices.DeleteFunc(rows.Gaps(), func(gap scan.Gap) bool { return gap.Lost }), rows.Query.Err()
}

// leaveOut is for keys of which the answer has nothing.
func (f *filing) leaveOut(holes keys.Spans) {
	var kept []changes.Mark
	for _, mark := range f.marks {
		_, rest := holes.Divide([]keys.Span{mark.Span})
		for _, span := range rest {
			kept = append(kept, changes.Mark{Span: span, Index: mark.Index})
		}
	}
	f.marks = kept
}

// leaveOutSilent is for a read that has stopped early. It need not wait again for the ranges that were down, unless it came to them.
func (f *filing) leaveOutSilent(read keys.Span) {
	f.marks = slices.DeleteFunc(f.marks, func(mark changes.Mark) bool { return mark.Index == 0 && !mark.Span.Overlaps(read) })
}

// advance moves the marks to the present, adds to written, and returns what has been deleted.
func (f *filing) advance() (removed []keys.Selection, down []scan.Gap, err error) {
	if !f.partial {
		clear(f.run.outages) // the read has got past any range that was down
	}
	since := slices.Clone(f.marks)
	for i := range since {
		since[i].Index = max(since[i].Index, 1)
	}
	f.marks = nil
	down, err = f.ask(since, protocol.Settled, func(mark changes.Mark, report *changes.Report) {
		within := f.within
		within.Span = mark.Span
		f.marks = append(f.marks, changes.Mark{Span: mark.Span, Index: report.Index})
		f.written = append(f.written, report.Record.WrittenSince(mark.Index, within)...)
		if !f.heedsUnnamed {
			within.Span = mark.Span.Intersect(keys.NamedFeeders)
		}
		removed = append(removed, report.Record.DeletedSince(mark.Index, within)...)
	})
	if err == nil && len(down) > 0 && !f.partial {
		return nil, nil, fmt.Errorf("%w: cannot read %s: %s", route.ErrUnavailable, down[0].Span, down[0].Reason)
	}
	return removed, down, err
}

// confirm fails with errRefiled if a reading may have been refiled since it was noted, or last confirmed. For a partial answer, it returns the keys that cannot tell.
func (f *filing) confirm() (down []scan.Gap, err error) {
	removed, down, err := f.advance()
	if err == nil {
		err = f.findRefiled(removed, f.arrived())
	}
	if err == nil && f.heedsCopies {
		err = f.findCopied()
	}
	return down, err
}

// arrived covers what has been written. Any keys with no mark are of a feeder that a meter has come to since.
func (f *filing) arrived() []keys.Selection {
	if f.lateMarks {
		return []keys.Selection{keys.All(allPoints)}
	}
	_, others := f.spans().Divide([]keys.Span{allPoints})
	arrived := slices.Clone(f.written)
	for _, span := range others {
		arrived = append(arrived, keys.All(span))
	}
	return arrived
}

// suspects is confirm for a reader that can read some meters again. It returns those, in ascending order.
func (f *filing) suspects() (meters []string, down []scan.Gap, err error) {
	removed, down, err := f.advance()
	if err != nil {
		return nil, nil, err
	}
	found, known := f.counterparts(removed, f.arrived())
	if !known && !f.partial {
		return nil, nil, errUnchecked
	} else if !known {
		return nil, append(down, scan.Gap{Span: directory, Reason: errUnchecked.Error()}), nil
	}
	for pair := range found {
		name, _ := keys.ParseSeries(pair) // it was made by Series.Key
		meters = append(meters, name.Meter)
	}
	slices.Sort(meters)
	return slices.Compact(meters), down, nil
}
