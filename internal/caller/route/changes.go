package route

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

func (q *Query) inquire(inquiry *Inquiry) {
	spans := make([]keys.Span, len(inquiry.Marks))
	for i, mark := range inquiry.Marks {
		spans[i] = mark.Span
	}
	q.inquiry, q.spans, q.draining = inquiry, union(spans), true // its frames have no blocks
	q.all = &cursor{scan: newScan(q, q.selection, nil, spans...)}
	q.all.scan.admit = func(f *frame) bool {
		mark := inquiry.markAt(f.selection.Span.Start)
		mark.Span = f.selection.Span
		q.fail(inquiry.Heard(mark, f.report))
		return q.err == nil
	}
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
