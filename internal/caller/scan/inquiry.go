package scan

import (
	"sort"

	"meterline/internal/cluster/changes"
	"meterline/internal/points/keys"
)

// Inquiry asks the ranges for their records of changes, in place of points.
type Inquiry struct {
	// Marks ascend, and do not overlap.
	Marks []changes.Mark
	// Heard takes each report in key order, during Next, with the part of a mark that it answers for. Its error fails the query.
	Heard func(changes.Mark, *changes.Report) error
}

// NewInquiry returns the scan of one, which has no blocks, and its keys. The operation can have no other.
func (e *Group) NewInquiry(selection keys.Selection, inquiry *Inquiry) (s *Scan, spans []keys.Span) {
	spans = make([]keys.Span, len(inquiry.Marks))
	for i, mark := range inquiry.Marks {
		spans[i] = mark.Span
	}
	e.Inquiry, e.Draining = inquiry, true
	s = e.NewScan(selection, nil, spans...)
	s.Admit = func(f *Frame) bool {
		mark := inquiry.markAt(f.Selection.Span.Start)
		mark.Span = f.Selection.Span
		e.Doom(inquiry.Heard(mark, f.report))
		return e.Failure == nil
	}
	return s, spans
}

func (i *Inquiry) markAt(key keys.Key) changes.Mark {
	return i.Marks[sort.Search(len(i.Marks), func(at int) bool { return key.Less(i.Marks[at].Span.End) })]
}

// since returns the ChangesSince of a scan that begins at a key.
func (i *Inquiry) since(key keys.Key) uint64 {
	if i == nil {
		return 0
	}
	if mark := i.markAt(key); mark.Index != 0 {
		return mark.Index
	}
	return ^uint64(0)
}
