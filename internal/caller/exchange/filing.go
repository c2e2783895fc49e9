package exchange

import (
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/keys"
)

// filingWatch tells whether reads of some meters' feeders, one after another, can have missed readings that were refiled meanwhile.
// It notes the ranges' indexes, and then sees that the meters have no further feeder. Unless a delete follows, the reads find all that the meters had at that moment.
type filingWatch struct {
	store *Store
	marks []changes.Mark
}

// watchFiling comes before the reads. It fails with ErrOvertaken if a meter has gained a feeder.
func (s *Store) watchFiling(meters []*Meter) (filingWatch, error) {
	w := filingWatch{store: s}
	if len(meters) == 0 {
		return w, nil
	}
	var asked []changes.Mark
	for _, span := range read.SpansByFeeder(startsOf(meters)) {
		asked = append(asked, changes.Mark{Span: span})
	}
	if err := w.ask(asked, func(mark changes.Mark, report *changes.Report) {
		w.marks = append(w.marks, changes.Mark{Span: mark.Span, Index: max(report.Index, 1)})
	}); err != nil {
		return w, err
	}
	listed, err := s.feedersOf(meters)
	for _, m := range meters {
		if err == nil && slices.ContainsFunc(listed[m.ID], m.AddFeeder) {
			err = write.ErrOvertaken
		}
	}
	return w, err
}

// hasMoved follows the reads, and is for some of its meters.
func (w *filingWatch) hasMoved(meters []*Meter) (moved bool, err error) {
	if len(meters) == 0 {
		return false, nil
	}
	var spans keys.Spans
	for _, start := range startsOf(meters) {
		spans = append(spans, keys.Under(start))
	}
	err = w.ask(w.marks, func(mark changes.Mark, report *changes.Report) {
		moved = moved || slices.ContainsFunc(report.Record.DeletedSince(mark.Index, keys.All(mark.Span)), func(gone keys.Selection) bool { return len(spans.Near(gone.Span)) > 0 })
	})
	return moved, err
}

// ask leaves the ranges that are down among the store's gaps.
func (w *filingWatch) ask(marks []changes.Mark, hear func(changes.Mark, *changes.Report)) error {
	if len(marks) == 0 {
		return nil
	}
	inquiry := &scan.Inquiry{Marks: marks, Heard: func(mark changes.Mark, report *changes.Report) error {
		hear(mark, report)
		return nil
	}}
	request := read.Request{From: keys.MinTime, To: keys.MaxTime, Partial: true, Inquiry: inquiry}
	gaps, err := w.store.reader().Read(request, func(*read.Query) bool { return true }).Outcome()
	w.store.noteGaps(gaps)
	return err
}

// startsOf returns the ascending starts of some meters' keys, on all their feeders.
func startsOf(meters []*Meter) (starts []string) {
	for _, m := range meters {
		for _, feeder := range m.Feeders {
			starts = append(starts, keys.Series{Feeder: feeder, Meter: m.ID}.Key())
		}
	}
	slices.Sort(starts)
	return starts
}
