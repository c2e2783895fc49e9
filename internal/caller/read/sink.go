package read

import (
	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
)

// A Query is the Sink of its scans.

// Skip implements Sink.
func (q *Query) Skip(gap scan.Gap) bool {
	times := q.selection
	if digest.KindOf(q.digest) == digest.Totals {
		times.From, times.To = q.reached.From, q.reached.To
	}
	if gap.Spares(times) {
		return true
	}
	if !q.partial {
		q.Doom(gap.AsError())
		return false
	}
	// A census meets the same gaps as the read after it, and so does a meter that is read again.
	q.gaps = scan.AddGap(q.gaps, gap, q.digest != nil && q.last == nil || q.rereads)
	return true
}

// Open implements Sink.
func (q *Query) Open(f *scan.Frame) {
	q.opened, q.frame = q.opened.Hull(f.Selection.Span), f.Selection.Span
	q.deletions.Hear(f)
}

// TakeEntries implements Sink.
func (q *Query) TakeEntries(entries []byte) {
	if len(entries) > 0 && q.Failure == nil {
		q.Failure, q.hasStepped = q.stepped(entries), true
	}
}

// UnnamedFirst implements Sink. A reading or an exchange leaves the empty feeder only once it is on another.
func (q *Query) UnnamedFirst() bool { return q.Lists || q.unnamedFirst }
