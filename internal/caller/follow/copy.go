// Package follow holds a client's copies of the recent windows that it is often asked for.
//
// A copy answers a query only after a read check that began after the query did, whose
// reply brings the writes since the copy's place in the log. So it is as current as a
// scan. Package route makes the calls; this one has the points, and decides what to keep.
package follow

import (
	"slices"
	"time"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Copy has all of one feeder's points at times from From on. It is for the goroutine that makes
// the calls, which changes Table and From only under the shelf's lock.
type Copy struct {
	*Table
	From int64
	// Parts tile the feeder's keys.
	Parts []*Part
}

// Part is the keys of a copy that lie, as far as is known, in one range.
type Part struct {
	Span keys.Span
	At   protocol.Bookmark
	// Record says which meters have been on other feeders too. It is no older than the points, or nil.
	Record *whereabouts.Record
	// Checked is the latest round whose read check it has had, and Asked the latest that may yet bring one.
	Checked, Asked Round
	// Tried has the keepers that have failed it or been slow since the last check. Faulted means that not all were only slow.
	Tried   []string
	Faulted bool
	// Open counts its calls, the latest of which left at AskedAt.
	Open    int
	AskedAt time.Duration
	// Stalls counts its calls since the last check that stood out as slow, though their keepers were alive.
	Stalls int
}

// Split puts two parts in the place of p, whose span becomes empty. Both are as current as it was.
func (c *Copy) Split(p *Part, at keys.Key) (left, right *Part) {
	left = &Part{Span: keys.Span{Start: p.Span.Start, End: at}, At: p.At, Record: p.Record, Checked: p.Checked}
	right = &Part{Span: keys.Span{Start: at, End: p.Span.End}, At: p.At, Record: p.Record, Checked: p.Checked}
	i := slices.Index(c.Parts, p)
	c.Parts = slices.Replace(c.Parts, i, i+1, left, right)
	p.Span = keys.Span{}
	return left, right
}

// hasAllOf reports whether a meter is known to be on no other feeder. Only a range that has its points can know.
func (c *Copy) hasAllOf(meter string, span keys.Span) bool {
	at := slices.IndexFunc(c.Parts, func(p *Part) bool { return p.Span.Covers(span) })
	if at < 0 {
		return false
	}
	others, known := c.Parts[at].Record.Others(span)
	first := c.seek(span.Start.Series[len(c.prefix):])
	return known && len(others) == 0 && first < len(c.series) && c.series[first].meter(c.names.String()) == meter
}
