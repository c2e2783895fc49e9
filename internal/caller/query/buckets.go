package query

import (
	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
)

// progress is the outcome of asking for more.
type progress uint8

const (
	ready progress = iota
	waiting
	finished
)

// Buckets is the merging half of summaries and totals. It puts the parts of a read together, wherever they happened to be cut.
type Buckets struct {
	query *read.Query
	next  func(*read.Digested) progress
	out   read.Digested
}

// NewBuckets takes a query that has just been made for a request.
func NewBuckets(q *read.Query, request *read.Request) *Buckets {
	if request.Digest.Kind == digest.Totals {
		return &Buckets{query: q, next: newTotals(q, request).next}
	}
	return &Buckets{query: q, next: newSummaries(q, request).next}
}

// Next moves to the next run of finished rows, if all of its parts have arrived. The last ones may come once the query is done.
func (b *Buckets) Next() bool { return b.query.Failure == nil && b.next(&b.out) == ready }

// Digested returns the current run, whose rows are valid until Next.
func (b *Buckets) Digested() *read.Digested { return &b.out }

func nextPart(q *read.Query, out *read.Part) progress {
	switch given, ended := q.NextPart(out); {
	case given:
		return ready
	case ended:
		return finished
	}
	return waiting
}
