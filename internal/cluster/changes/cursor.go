package changes

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"

	"meterline/internal/base/format"
	"meterline/internal/cluster/lineage"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Cursor Mark Sight Report
//msgp:limit arrays:262144

// Cursor is how far a reader has come. A key's index only rises through splits and moves, so it outlasts both.
type Cursor struct {
	// Cluster is empty until some range has answered.
	Cluster string
	// Selection is a hash of what is read.
	Selection uint64
	// Marks ascend, and cover the selection's keys.
	Marks []Mark
}

// Mark says that the reader has every change to Span through Index. That is zero if it has been given nothing.
type Mark struct {
	Span keys.Span
	// Epoch and Branch tell which history of the range Index is in.
	Epoch, Branch, Index uint64
	// Unread says that it may still lack points from before Index.
	Unread bool
	// Saw is set if it may have some of the later changes too. Nothing would take those back if the range lost them.
	Saw format.Field[format.V5, Sight]
}

// Sight is the latest entry whose changes a reader may have.
type Sight struct {
	Branch, Index uint64
	// Open means that it read on from there, and never learnt how far.
	Open bool
}

// Seeing returns the mark with another Sight.
func (m Mark) Seeing(sight Sight) Mark {
	if m.Saw = (Mark{}).Saw; sight != m.sight() {
		format.Put(&m.Saw, sight)
	}
	return m
}

// Sight returns that of a reader who has nothing later than the report.
func (r *Report) Sight() Sight {
	return Sight{Branch: lineage.Line{Branches: r.Branches}.Head(), Index: r.Index}
}

// CloseSight takes a report of some of a mark's keys, from after they were read. A range that has recovered meanwhile cannot vouch for those reads.
func (c *Cursor) CloseSight(span keys.Span, r *Report) {
	at := sort.Search(len(c.Marks), func(i int) bool { return span.Start.Less(c.Marks[i].Span.End) })
	whole := c.Marks[at]
	if saw, _ := whole.Saw.Get(); !saw.Open || saw.Branch != r.Sight().Branch {
		return
	}
	before, closed, after := whole, whole.Seeing(r.Sight()), whole
	before.Span.End, closed.Span, after.Span.Start = span.Start, span, span.End
	c.Marks = slices.Replace(c.Marks, at, at+1, slices.DeleteFunc([]Mark{before, closed, after}, func(m Mark) bool { return m.Span.Empty() })...)
}

// Report is a keeper's answer, after a read check.
type Report struct {
	Cluster      string
	Epoch, Index uint64
	// Branches go back to the index that was asked for, if the range remembers so many.
	Branches []lineage.Branch
	// Restored is the latest entry that was a restore's step.
	Restored uint64
	// Record has what was asked for, through Index.
	Record Record
}

// ErrStale means that the cluster cannot tell what has changed since a cursor.
var ErrStale = errors.New("the cursor is of no more use; empty your copy, and begin again with no cursor")

// After returns the mark of a reader who has all that the report calls for. It fails with ErrStale unless the report goes on from the old mark, which is of some cluster.
func (r *Report) After(cluster string, old Mark) (Mark, error) {
	var why string
	switch {
	case cluster != "" && cluster != r.Cluster:
		return old, fmt.Errorf("%w: it is of cluster %q, and this is %q", ErrStale, cluster, r.Cluster)
	case old.Index == 0:
	case old.Epoch != r.Epoch:
		why = "a loss has since been accepted"
	case lineage.Line{Branches: r.Branches}.HasForgotten(old.Index):
		why = "it is too old, as the cluster has since been restarted more often than it remembers"
	case old.Index > r.Index || !r.leadsThrough(old):
		why = "it is of a copy of this cluster, or the disks have been taken back to an earlier time"
	case old.Index < r.Restored:
		why = "a backup has since been restored"
	case old.Index < r.Record.Since:
		why = "it is too old, as there have since been more deletes than the cluster remembers"
	}
	if why != "" {
		return old, fmt.Errorf("%w: %s, in %s", ErrStale, why, old.Span)
	}
	return Mark{Span: old.Span, Epoch: r.Epoch, Branch: r.Sight().Branch, Index: r.Index}, nil
}

func (m Mark) sight() Sight {
	if saw, further := m.Saw.Get(); further {
		return saw
	}
	return Sight{Branch: m.Branch, Index: m.Index}
}

func (r *Report) leadsThrough(m Mark) bool {
	saw := m.sight()
	return r.has(m.Branch, m.Index) && r.has(saw.Branch, saw.Index)
}

func (r *Report) has(branch, index uint64) bool {
	next := 1 + slices.IndexFunc(r.Branches, func(b lineage.Branch) bool { return b.ID == branch })
	return (next > 0 || branch == 0) && index <= r.Index && (next == len(r.Branches) || index < r.Branches[next].From)
}

// Doubts takes a mark that After has passed, and reports whether the range has since recovered, and may lack what the reader was given.
// The index before a branch is that of its leader's empty entry, which another history may have used for a write.
func (r *Report) Doubts(m Mark) bool {
	saw := m.sight()
	return m.Index != 0 && saw.Branch != r.Sight().Branch && (saw.Open || !r.has(saw.Branch, saw.Index+1))
}

// A cursor's text is URL-safe base64 of a version byte and of its MessagePack in gzip, which has the checksum.
const cursorVersion, maxCursorBytes = 1, 16 << 20

// Text returns the cursor as users keep it.
func (c *Cursor) Text() string {
	plain, _ := c.MarshalMsg(nil) // cannot fail: all fields are plain
	packed := bytes.NewBuffer([]byte{cursorVersion})
	w := gzip.NewWriter(packed)
	_, _ = w.Write(plain) // nor can a buffer
	_ = w.Close()
	return base64.RawURLEncoding.EncodeToString(packed.Bytes())
}

var errDamaged = errors.New("the cursor is damaged, or is not one; give it just as it came")

// ParseCursor undoes Text.
func ParseCursor(text string) (*Cursor, error) {
	packed, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(text))
	if err != nil || len(packed) == 0 {
		return nil, errDamaged
	}
	r, err := gzip.NewReader(bytes.NewReader(packed[1:]))
	if err != nil {
		return nil, errDamaged
	}
	plain, err := io.ReadAll(io.LimitReader(r, maxCursorBytes))
	if err != nil {
		return nil, errDamaged
	}
	if err := format.CheckUpTo("the cursor", packed[0], cursorVersion); err != nil {
		return nil, err
	}
	c := new(Cursor)
	if rest, err := c.UnmarshalMsg(plain); err != nil || len(rest) > 0 {
		return nil, errDamaged
	}
	return c, nil
}

// Tiles reports whether the marks cover just some ascending, disjoint spans.
func (c *Cursor) Tiles(spans []keys.Span) bool {
	marks := c.Marks
	for _, span := range spans {
		for ; !span.Empty(); span.Start, marks = marks[0].Span.End, marks[1:] {
			if len(marks) == 0 || marks[0].Span.Start != span.Start || marks[0].Span.Empty() || !span.Covers(marks[0].Span) {
				return false
			}
		}
	}
	return len(marks) == 0
}
