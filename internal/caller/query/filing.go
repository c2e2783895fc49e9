package query

import (
	"fmt"
	"maps"
	"slices"
	"sort"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A reading is refiled if it is sent under one feeder and deleted under another, in either order. A read that passes
// the two feeders meanwhile may meet it on both or on neither. So it notes each range's index first, and at its end asks what has changed since.

// errRefiled ends a read that may have missed a refiled reading, or had it twice.
var errRefiled = fmt.Errorf("%w: readings were filed under another feeder during the query, so it cannot be sure of giving each once; ask again", route.ErrUnavailable)

// maxCounterparts bounds the places in which refiled readings are sought. Past it, some are taken to be there.
const maxCounterparts = 1 << 16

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
	// marks have no Index for the keys that gave no answer.
	marks []changes.Mark
	// written is what earlier confirmations have found.
	written []keys.Selection
	// harmless, if set, says that a refiling among a meter's keys cannot upset the read.
	harmless func(on []string) bool
}

// noteFiling is for a read of some spans, which have all that a request's feeders hold of its meters.
func (r *run) noteFiling(of *route.Request, spans keys.Spans) (*filing, error) {
	f := &filing{run: r, within: of.Reach(), feeders: keys.Spans(of.Spans).Disjoint(), partial: of.Partial}
	if r.outages == nil {
		r.outages = route.Outages{}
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
	return f, err
}

func (f *filing) spans() (spans keys.Spans) {
	for _, mark := range f.marks {
		spans = append(spans, mark.Span)
	}
	return spans.Disjoint()
}

// spansOf returns the keys that could not be read.
func spansOf(gaps []route.Gap) (spans keys.Spans) {
	for _, gap := range gaps {
		if !gap.Lost {
			spans = append(spans, gap.Span)
		}
	}
	return spans.Disjoint()
}

// ask returns the keys that gave no report. Marks of loss are left to the read, whose times they may spare.
func (f *filing) ask(marks []changes.Mark, view protocol.View, hear func(changes.Mark, *changes.Report)) (down []route.Gap, err error) {
	rows := f.run.read(route.Request{From: f.within.From, To: f.within.To, Partial: true, AsStored: view == protocol.AsStored, Inquiry: &route.Inquiry{
		Marks: marks, Heard: func(mark changes.Mark, report *changes.Report) error { hear(mark, report); return nil },
	}})
	_ = rows.Drain() // its error and its gaps are taken apart
	return slices.DeleteFunc(rows.Gaps(), func(gap route.Gap) bool { return gap.Lost }), rows.Query.Err()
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

// leaveOutSilent is for a read that has stopped short of any range that is down.
func (f *filing) leaveOutSilent() {
	f.marks = slices.DeleteFunc(f.marks, func(mark changes.Mark) bool { return mark.Index == 0 })
}

// advance moves the marks to the present, adds to written, and returns what has been deleted under named feeders.
func (f *filing) advance() (removed []keys.Selection, down []route.Gap, err error) {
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
		// The read's own watch sees to what leaves the empty feeder.
		within.Span = mark.Span.Intersect(keys.NamedFeeders)
		removed = append(removed, report.Record.DeletedSince(mark.Index, within)...)
	})
	if err == nil && len(down) > 0 && !f.partial {
		return nil, nil, fmt.Errorf("%w: cannot read %s: %s", route.ErrUnavailable, down[0].Span, down[0].Reason)
	}
	return removed, down, err
}

// confirm fails with errRefiled if a reading may have been refiled since it was noted, or last confirmed. For a partial answer, it returns the keys that cannot tell.
func (f *filing) confirm() (down []route.Gap, err error) {
	removed, down, err := f.advance()
	// Any other keys are of a feeder that a meter has come to since.
	_, others := f.spans().Divide([]keys.Span{allPoints})
	arrived := slices.Clone(f.written)
	for _, span := range others {
		arrived = append(arrived, keys.All(span))
	}
	if err == nil && (f.wereRefiled(since, removed, arrived) || f.heedsCopies && f.wereCopied()) {
		err = errRefiled
	}
	return down, err
}

// suspects are meters, by the start of their keys on a feeder, with the places on other feeders where their readings may be.
type suspects map[string][]keys.Selection

// wereRefiled reports whether any reading that has been removed since some marks may be on another feeder, within arrived.
// The records have only what the deletes selected. If that leaves a doubt, the keepers are asked what they took.
func (f *filing) wereRefiled(since []changes.Mark, removed, arrived []keys.Selection) bool {
	found, known := f.counterparts(removed, arrived)
	return !known || f.hasAny(found) && f.hasAny(f.narrow(since, found))
}

// wereCopied reports whether any reading that has been written may be on another feeder too.
func (f *filing) wereCopied() bool {
	found, known := f.counterparts(f.written, []keys.Selection{keys.All(allPoints)})
	return !known || f.hasAny(found)
}

// hasAny reports whether any of the places may have a point.
func (f *filing) hasAny(found suspects) bool {
	var places []keys.Selection
	for _, from := range slices.Sorted(maps.Keys(found)) {
		places = append(places, found[from]...)
	}
	if len(places) == 0 {
		return false
	}
	rows := f.run.read(route.Request{Selections: places, From: f.within.From, To: f.within.To})
	defer rows.Close()
	return rows.Next() || rows.Err() != nil
}

// counterparts returns the parts of others that have the meters, channels and times of some selections on another feeder, unless the directory cannot tell.
func (f *filing) counterparts(some, others []keys.Selection) (found suspects, known bool) {
	if len(some) == 0 {
		return nil, true
	}
	found, count := suspects{}, 0
	known = f.run.eachMeter(entriesOf(some), func(names []keys.Series, _ bool) bool {
		on := keysWithin(names, f.feeders)
		if f.harmless != nil && f.harmless(on) {
			return true
		}
		for _, from := range on {
			for _, part := range partsIn(some, keys.All(keys.Under(from))) {
				for _, to := range on {
					if to == from {
						continue
					}
					if places := partsIn(others, refile(part, from, to)); len(places) > 0 {
						found[from], count = append(found[from], places...), count+len(places)
					}
				}
			}
		}
		return count <= maxCounterparts
	})
	return found, known
}

// narrow leaves of the places only the readings that their meters' keepers say were removed since some marks.
func (f *filing) narrow(since []changes.Mark, found suspects) suspects {
	var asked []changes.Mark
	for _, from := range slices.Sorted(maps.Keys(found)) {
		meter := keys.Under(from)
		rest := since[sort.Search(len(since), func(i int) bool { return meter.Start.Less(since[i].Span.End) }):]
		for ; len(rest) > 0 && rest[0].Span.Overlaps(meter); rest = rest[1:] {
			asked = append(asked, changes.Mark{Span: rest[0].Span.Intersect(meter), Index: rest[0].Index})
		}
	}
	left, count := suspects{}, 0
	down, err := f.ask(asked, protocol.AsStored, func(mark changes.Mark, report *changes.Report) {
		from, within := turns.PairOf(mark.Span.Start.Series), f.within
		within.Span = mark.Span
		for _, taken := range report.Record.DeletedSince(mark.Index, within) {
			for _, place := range found[from] {
				if part, some := changes.Intersect(place, refile(taken, from, turns.PairOf(place.Span.Start.Series))); some && count <= maxCounterparts {
					left[from], count = append(left[from], part), count+1
				}
			}
		}
	})
	if err != nil || len(down) > 0 || count > maxCounterparts {
		return found
	}
	return left
}

// refile returns the same channels and times under another start of a meter's keys.
func refile(s keys.Selection, from, to string) keys.Selection {
	s.Span.Start.Series, s.Span.End.Series = to+s.Span.Start.Series[len(from):], to+s.Span.End.Series[len(from):]
	return s
}

func partsIn(selections []keys.Selection, within keys.Selection) (parts []keys.Selection) {
	for _, each := range selections {
		if part, some := changes.Intersect(each, within); some {
			parts = append(parts, part)
		}
	}
	return parts
}

// entriesOf returns a digest of the directory that has those of some selections' meters which are on several feeders.
func entriesOf(selections []keys.Selection) *digest.Spec {
	var meters []string
	for _, each := range selections {
		name, err := keys.ParseSeries(each.Span.Start.Series)
		if err != nil || !keys.OneMeter(each.Span) || len(meters) == digest.MaxNames {
			return &digest.Spec{Kind: digest.SharedEntries}
		}
		meters = append(meters, name.Meter)
	}
	return entriesOfMeters(meters)
}
