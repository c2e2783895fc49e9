// Package whereabouts is what a range knows of the other feeders that its meters
// have been on, so that a query by meter can do without the directory.
// journal/skipping-the-directory.md argues why that is safe.
package whereabouts

import (
	"slices"

	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Record
//msgp:limit arrays:1048576

// MaxBytes bounds a record's rows, which are part of every snapshot of the range.
const MaxBytes = 256 << 10

// Kind says what a piece of a write holds. The numbers are stored.
type Kind uint8

// The kinds.
const (
	// Points go to the store.
	Points Kind = iota
	// Notice holds rows for the record, one as each series.
	Notice
	// Doubt takes back the record's proof, since the directory has lost entries. Its keys only lead it to the range.
	Doubt
	// ShutOut stores nothing, but counts as a write of its keys, so that an earlier one that comes late is turned back.
	ShutOut
	// Amend pays a debt: it gives readings the values that they have been written with under another feeder, and needs no turn.
	Amend
	// Recall settles a ticket: see package receipts. Its points only lead it to the range, and no log has them.
	Recall
	// Sample shows where the keys of a write lie: see package presplit. No log has it. Since version 6.
	Sample

	endOfKinds
)

// Known reports whether this program can apply a write of the kind.
func (k Kind) Known() bool { return k < endOfKinds }

// Stores reports whether the piece goes to the store.
func (k Kind) Stores() bool { return k == Points || k == Amend }

// Stamp is a place in a range's log. Stamps rise even where a loss has rewound the log.
type Stamp uint64

// StampAt returns the stamp of an index in the given epoch of a range.
func StampAt(epoch, index uint64) Stamp { return Stamp(epoch<<48 | index) }

// Epoch returns how many losses the range had accepted.
func (s Stamp) Epoch() uint64 { return uint64(s) >> 48 }

// Index returns the place in that epoch's log.
func (s Stamp) Index() uint64 { return uint64(s) & (1<<48 - 1) }

// Record lists the meters of one range that have been on several feeders. It
// never changes: each method that would, returns another. A range with a nil record keeps none, and never will.
type Record struct {
	// Rows ascend. Each is the key of a series whose channel is another feeder
	// of its meter. If that is its own feeder, only the directory knows the rest.
	Rows []string
	// Proven is the keys for which no row is missing, for any meter that the range has points of.
	Proven keys.Span
	// Doubted is the entry that last took back the proof. What was learnt before it no longer counts.
	Doubted Stamp
	// Changed is the entry that made this record.
	Changed Stamp
	// Full means that the rows outgrew MaxBytes, and none is kept until the range splits.
	Full bool
}

// New returns the record of a range that has no points yet.
func New(at Stamp, span keys.Span) *Record {
	return &Record{Proven: span.Intersect(pointSpace), Changed: at}
}

// AppendRow appends the row which says that a directory entry's meter has been on another feeder too.
func AppendRow[T keys.Text](dst []byte, feeder, meter, other T) []byte {
	return keys.AppendIDText(append(append(append(dst, keys.SpacePoints), feeder...), meter...), other)
}

// Others returns a meter's other feeders, given its span under one feeder.
// The answer holds only if the range has points in that span.
func (r *Record) Others(meter keys.Span) (feeders []string, known bool) {
	if r == nil || r.Proven.Empty() || !r.Proven.Covers(meter) {
		return nil, false
	}
	for _, row := range r.rowsIn(meter) {
		id, _, other, _ := keys.Cut(row)
		var text [keys.MaxIDLength]byte
		if other == string(keys.AppendIDText(text[:0], id)) {
			return nil, false
		}
		feeders = append(feeders, other)
	}
	return feeders, true
}

func (r *Record) rowsIn(span keys.Span) []string {
	from, _ := slices.BinarySearch(r.Rows, span.Start.Series)
	to, _ := slices.BinarySearch(r.Rows, span.End.Series)
	return r.Rows[from:max(from, to)]
}

// Within returns the part of the record that is about a span.
func (r *Record) Within(span keys.Span) *Record {
	part := r.edit(r.Changed)
	part.Rows, part.Proven = part.rowsIn(span), part.Proven.Intersect(span)
	return part
}

func (r *Record) edit(at Stamp) *Record {
	next := *r
	next.Changed = at
	return &next
}

// Version tells the record from its range's others.
func (r *Record) Version() Stamp {
	if r == nil {
		return 0
	}
	return r.Changed
}

// Accepts reports whether what was learnt at a stamp still counts.
func (r *Record) Accepts(learnt Stamp) bool { return r == nil || learnt >= r.Doubted }

// With adds ascending rows.
func (r *Record) With(at Stamp, rows []string) *Record {
	if r == nil || r.Full {
		return r
	}
	next := r.edit(at)
	old, bytes := next.Rows, 0
	next.Rows = make([]string, 0, len(old)+len(rows))
	for _, row := range rows {
		before, found := slices.BinarySearch(old, row)
		if next.Rows, old = append(next.Rows, old[:before]...), old[before:]; !found {
			next.Rows = append(next.Rows, row)
		}
	}
	next.Rows = append(next.Rows, old...)
	for _, row := range next.Rows {
		bytes += len(row)
	}
	switch {
	case bytes > MaxBytes:
		next.Rows, next.Proven, next.Full = nil, keys.Span{}, true
	case len(next.Rows) == len(r.Rows):
		return r
	}
	return next
}

// Doubting takes back the proof.
func (r *Record) Doubting(at Stamp) *Record {
	if r == nil {
		return nil
	}
	next := r.edit(at)
	next.Proven, next.Doubted = keys.Span{}, at
	return next
}

// Half returns the record of one half of a split. If the whole was full, the half may have room, and starts again.
func (r *Record) Half(at Stamp, span keys.Span) *Record {
	if r == nil {
		return nil
	}
	half := r.Within(span).edit(at)
	if half.Rows = slices.Clone(half.Rows); half.Full {
		half.Full, half.Doubted = false, at
	}
	return half
}

var pointSpace = keys.Space(keys.SpacePoints)

// Unproven returns the keys of a range that are still to be proven, and can be.
func (r *Record) Unproven(span keys.Span) keys.Span {
	span = span.Intersect(pointSpace)
	switch {
	case r == nil || r.Full:
		return keys.Span{}
	case !r.Proven.Empty():
		span.Start = r.Proven.End
	}
	return span
}

// Proving adds the first keys of a range that are unproven, by a search of the
// directory that began at a stamp and whose rows have been added.
func (r *Record) Proving(at Stamp, span, searched keys.Span, began Stamp) *Record {
	due := r.Unproven(span)
	if searched = searched.Intersect(due); searched.Empty() || searched.Start != due.Start || !r.Accepts(began) {
		return r
	}
	next := r.edit(at)
	next.Proven = next.Proven.Hull(searched)
	return next
}
