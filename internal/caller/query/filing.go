package query

import (
	"fmt"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/keys"
)

// A reading is refiled if it is sent under one feeder and deleted under another, in either order. A read that passes
// the two feeders meanwhile may meet it on both or on neither. So it notes each range's index first, and at its end asks what has changed since.

var allPoints = keys.Space(keys.SpacePoints)

// filing is how far the ranges of some feeders had come before a read.
type filing struct {
	run *run
	// within has the times and channels that bear on the answer.
	within  keys.Selection
	partial bool
	// sparesUnnamed is for a reader that sees for itself to what leaves the empty feeder.
	sparesUnnamed bool
	// wasPinned is for an answer that began as of one moment, and so is upset by any delete.
	wasPinned bool
	// marks have no Index for the keys that gave no answer.
	marks []changes.Mark
}

// noteFiling is for a read of some spans, which have all that a request's feeders hold of its meters.
func (r *run) noteFiling(of *read.Request, spans keys.Spans) (*filing, error) {
	f := &filing{run: r, within: of.Reach(), partial: of.Partial}
	if r.outages == nil {
		r.outages = scan.Outages{}
	}
	var asked []changes.Mark
	for _, span := range spans.Disjoint() {
		asked = append(asked, changes.Mark{Span: span})
	}
	// A range that is down fails the read only once that gets there.
	down, err := f.ask(asked, func(mark changes.Mark, report *changes.Report) {
		f.marks = append(f.marks, changes.Mark{Span: mark.Span, Index: report.Index})
	})
	_, unheard := f.spans().Divide(spans.Disjoint())
	silent, _ := spansOf(down).Divide(unheard)
	for _, span := range silent {
		f.marks = append(f.marks, changes.Mark{Span: span})
	}
	slices.SortFunc(f.marks, func(a, b changes.Mark) int { return a.Span.Start.Compare(b.Span.Start) })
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
func (f *filing) ask(marks []changes.Mark, hear func(changes.Mark, *changes.Report)) (down []scan.Gap, err error) {
	rows := f.run.read(read.Request{From: f.within.From, To: f.within.To, Partial: true, Inquiry: &scan.Inquiry{
		Marks: marks, Heard: func(mark changes.Mark, report *changes.Report) error { hear(mark, report); return nil },
	}})
	_ = rows.Drain() // its error and its gaps are taken apart
	gaps, err := rows.Outcome()
	return slices.DeleteFunc(gaps, func(gap scan.Gap) bool { return gap.Lost }), err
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

// changed covers what has happened since the marks.
type changed struct {
	removed, written []keys.Selection
	// expired is the time before which a step of retention may have taken the place of removals.
	expired int64
	// down are the keys of a partial answer that cannot tell.
	down []scan.Gap
}

func (f *filing) since() (c changed, err error) {
	if !f.partial {
		clear(f.run.outages) // the read has got past any range that was down
	}
	marks := slices.Clone(f.marks)
	for i := range marks {
		marks[i].Index = max(marks[i].Index, 1)
	}
	c.expired = keys.MinTime
	c.down, err = f.ask(marks, func(mark changes.Mark, report *changes.Report) {
		within := f.within
		within.Span = mark.Span
		c.written = append(c.written, report.Record.WrittenSince(mark.Index, within)...)
		if f.sparesUnnamed {
			within.Span = mark.Span.Intersect(keys.NamedFeeders)
		}
		c.removed = append(c.removed, report.Record.DeletedSince(mark.Index, within)...)
		c.expired = max(c.expired, report.Record.Horizon(within))
	})
	if err == nil && len(c.down) > 0 && !f.partial {
		return changed{}, fmt.Errorf("%w: cannot read %s: %s", route.ErrUnavailable, c.down[0].Span, c.down[0].Reason)
	}
	return c, err
}

// confirm fails with errSuspect if any reading that may have been refiled has been removed since the marks, or with heedsWrites if any has been written.
// For a partial answer, it returns the keys that cannot tell.
func (f *filing) confirm(heedsWrites bool) (down []scan.Gap, err error) {
	c, err := f.since()
	if len(c.removed) > 0 && !f.areOfLoneMeters(c.removed) || slices.ContainsFunc(c.written, func(s keys.Selection) bool { return heedsWrites || s.From < c.expired }) {
		err = errSuspect
	}
	return c.down, err
}

// areOfLoneMeters reports whether each removal is of one meter that has had no other feeder. Its entry would have been saved before any copy that the read met or missed.
func (f *filing) areOfLoneMeters(removed []keys.Selection) bool {
	if f.wasPinned || len(removed) > scan.MetersPerLookUp {
		return false
	}
	pairs, meters := make([]keys.Series, len(removed)), make([]string, len(removed))
	for i, gone := range removed {
		pair, err := keys.ParseSeries(gone.Span.Start.Series)
		if err != nil || !keys.Meter(pair.Feeder, pair.Meter).Covers(gone.Span) {
			return false
		}
		pairs[i], meters[i] = pair, pair.Meter
	}
	directory := settle.LookUp{Reader: f.run}
	feeders, err := directory.FeedersOfMeters(meters)
	return err == nil && len(directory.Lost) == 0 && !slices.ContainsFunc(pairs, func(pair keys.Series) bool {
		return !slices.Equal(feeders[pair.Meter], []string{pair.Feeder})
	})
}
