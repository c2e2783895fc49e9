// Package changes tells a reader which points have changed since it last asked.
//
// Each range replicates a Record of boxes of meters and times, each with the latest log index that wrote in it,
// and of the selections that were deleted. It keeps two rules, for every index i from Since on:
//
//   - A point that an entry after i stored lies in a box whose index is after i.
//   - A point that an entry after i removed lies in a removal whose index is after i. Whatever is
//     still stored in a removal lies in a box whose index is no earlier than the removal's.
//
// So a reader who has the points as of i, clears those removals and then reads those boxes, has them all.
// To stay within its bound the record only ever widens a box or raises an index, which keeps both
// rules, or else raises Since. The reader pays for that with points that it already has, or is refused.
package changes

import (
	"cmp"
	"slices"

	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Record Box Removal
//msgp:limit arrays:65536

// DefaultLimit has room for about 2,700 boxes with usual ids.
const DefaultLimit = 128 << 10

// Record is one range's. Only its own methods may change it.
type Record struct {
	// Since is the earliest index that it can answer for.
	Since uint64
	// Written and Removed ascend by index.
	Written []Box
	Removed []Removal
	// Limit bounds Bytes, which is the size of Written. Removed may take half as much.
	Limit, Bytes int
}

// Box is the points of the (feeder, meter) pairs from First to Last, at the times from Oldest to Newest, all inclusive. It names no channel.
type Box struct {
	First, Last    string
	Oldest, Newest int64
	Index          uint64
}

// Removal is a delete, or a step of retention.
type Removal struct {
	Selection keys.Selection
	Index     uint64
	// Blurred says that it also covers points that were never removed.
	Blurred bool
}

// New returns a record that begins after an index.
func New(since uint64) *Record { return &Record{Since: since, Limit: DefaultLimit} }

// Selection returns the box's points.
func (b *Box) Selection() keys.Selection {
	return keys.Selection{Span: keys.Span{Start: keys.First(b.First), End: keys.Under(b.Last).End}, From: b.Oldest, To: min(b.Newest, keys.MaxTime-1) + 1}
}

func (b *Box) times() times { return times{b.Oldest, b.Newest} }
func (b *Box) size() int    { return 32 + len(b.First) + len(b.Last) }

func (b *Box) absorb(other *Box) {
	*b = Box{min(b.First, other.First), max(b.Last, other.Last), min(b.Oldest, other.Oldest), max(b.Newest, other.Newest), max(b.Index, other.Index)}
}

func sizeOf(boxes []Box) (bytes int) {
	for i := range boxes {
		bytes += boxes[i].size()
	}
	return bytes
}

// Newest bounds the times of the points that were stored after Since.
func (r *Record) Newest() int64 {
	newest := int64(keys.MinTime)
	for i := range r.Written {
		newest = max(newest, r.Written[i].Newest)
	}
	return newest
}

// Write notes that the entry at index stores the points of a Full outline.
func (r *Record) Write(index uint64, outline Outline) {
	for len(outline) > 0 {
		var first, last []byte
		var when times
		first, last, when, outline = outline.cut()
		if !r.widen(index, first, last, when) {
			r.add(boxOf(first, last, when, index))
		}
	}
}

// widen lets one of the latest boxes take in a write at much the same times. Live readings nearly always end here.
func (r *Record) widen(index uint64, first, last []byte, when times) bool {
	open := r.Written[max(0, len(r.Written)-openBoxes):]
	for i := len(open) - 1; i >= 0; i-- {
		b := &open[i]
		hull := b.times().hull(when)
		if hull.length() > moment && (!when.alike(b.times()) || b.First == b.Last || string(first) == string(last)) {
			continue
		}
		r.Bytes -= b.size()
		if string(first) < b.First {
			b.First = string(first)
		}
		if string(last) > b.Last {
			b.Last = string(last)
		}
		b.Oldest, b.Newest, b.Index = hull.oldest, hull.newest, index
		r.Bytes += b.size()
		for ; i < len(open)-1; i++ {
			open[i], open[i+1] = open[i+1], open[i]
		}
		return true
	}
	return false
}

// add leaves the later half of a full record as it is, and squeezes the rest into a quarter.
func (r *Record) add(b Box) {
	if r.Written, r.Bytes = append(r.Written, b), r.Bytes+b.size(); r.Bytes <= r.Limit {
		return
	}
	older := len(r.Written)
	for kept := r.Written[older-1].size(); kept <= r.Limit/2; kept += r.Written[older-1].size() {
		older--
	}
	r.Written = slices.Delete(r.Written, len(squeeze(r.Written[:older], b.Index, r.Limit/4)), older)
	r.Bytes = sizeOf(r.Written)
}

// Remove notes that the entry at index deletes some selections.
func (r *Record) Remove(index uint64, selections ...keys.Selection) {
	for _, selection := range selections {
		r.Removed = append(r.Removed, Removal{Selection: selection, Index: index})
	}
	if r.removalsOver(r.Limit/2) == 0 {
		return
	}
	r.blurRemovals(r.removalsOver(r.Limit / 4))
	if over := r.removalsOver(r.Limit / 2); over > 0 {
		r.Since = max(r.Since, r.Removed[over-1].Index)
		r.Removed = slices.Delete(r.Removed, 0, over)
	}
}

// Expire is Remove for a step of retention, which stands for the steps before it.
func (r *Record) Expire(index uint64, span keys.Span, horizon int64) {
	r.Removed = slices.DeleteFunc(r.Removed, func(old Removal) bool { return old.Selection.To <= horizon && span.Covers(old.Selection.Span) })
	r.Remove(index, keys.Selection{Span: span, From: keys.MinTime, To: horizon})
}

// removalsOver returns how many of the oldest do not fit in some bytes.
func (r *Record) removalsOver(bytes int) int {
	for i := len(r.Removed) - 1; i >= 0; i-- {
		s := &r.Removed[i].Selection
		bytes -= 48 + len(s.Span.Start.Series) + len(s.Span.End.Series)
		for _, channel := range s.Channels {
			bytes -= 4 + len(channel)
		}
		if bytes < 0 {
			return i + 1
		}
	}
	return 0
}

// blurRemovals makes one for each feeder out of the n oldest. That clears points which were never deleted, so it counts them as written again.
func (r *Record) blurRemovals(n int) {
	old := r.Removed[:n]
	slices.SortStableFunc(old, func(a, b Removal) int { return a.Selection.Span.Start.Compare(b.Selection.Span.Start) })
	blurred := old[:0]
	for len(old) > 0 {
		all, count := old[0], 1
		for feeder := feederOf(all.Selection.Span); feeder != "" && count < len(old) && feederOf(old[count].Selection.Span) == feeder; count++ {
			all.blurWith(&old[count])
		}
		if s := &all.Selection; count > 1 && s.From < s.To {
			r.Written = append(r.Written, all.box())
		}
		blurred, old = append(blurred, all), old[count:]
	}
	slices.SortStableFunc(blurred, func(a, b Removal) int { return cmp.Compare(a.Index, b.Index) })
	r.Removed = slices.Delete(r.Removed, len(blurred), n)
	r.fitWritten()
}

// fitWritten follows the adding of boxes for removals.
func (r *Record) fitWritten() {
	now := r.Removed[len(r.Removed)-1].Index
	for i := range r.Written {
		now = max(now, r.Written[i].Index)
	}
	r.Written = squeeze(r.Written, now, r.Limit)
	r.Bytes = sizeOf(r.Written)
}

// blurWith makes it one of its whole feeder, which also covers another of that feeder.
func (r *Removal) blurWith(other *Removal) {
	s := &r.Selection
	*s = keys.Selection{Span: keys.Under(feederOf(s.Span)), From: min(s.From, other.Selection.From), To: max(s.To, other.Selection.To)}
	r.Index, r.Blurred = max(r.Index, other.Index), true
}

// BlurEmptyChannel makes each removal that lists the empty channel one of all channels, and counts their points as written again.
// It is for a reader's Part. CSV, and many programs that read other formats, cannot tell that name from none.
func (r *Record) BlurEmptyChannel() {
	for i := range r.Removed {
		removal := &r.Removed[i]
		if s := &removal.Selection; slices.Contains(s.Channels, "") && s.From < s.To {
			s.Channels, removal.Blurred = nil, true
			r.Written = append(r.Written, removal.box())
		}
	}
	slices.SortStableFunc(r.Written, func(a, b Box) int { return cmp.Compare(a.Index, b.Index) })
	r.Bytes = sizeOf(r.Written)
}

// box covers all that the removal does.
func (r *Removal) box() Box {
	s := &r.Selection
	return Box{s.Span.Start.Series, s.Span.End.Series, s.From, s.To - 1, r.Index}
}

// feederOf returns the start of the keys of the one feeder that a span lies in, or nothing.
func feederOf(span keys.Span) string {
	if !keys.Space(keys.SpacePoints).Contains(span.Start) {
		return ""
	}
	if feeder := keys.FirstID(span.Start.Series); len(feeder) > 1 && keys.Under(feeder).Covers(span) {
		return feeder
	}
	return ""
}

// Part returns a copy of what the record has of a span, after an index.
func (r *Record) Part(span keys.Span, since uint64) *Record {
	part := &Record{Since: max(r.Since, since), Limit: r.Limit}
	for i := range r.Written {
		if b := &r.Written[i]; b.Index > since && b.Selection().Span.Overlaps(span) {
			part.Written, part.Bytes = append(part.Written, *b), part.Bytes+b.size()
		}
	}
	for _, removal := range r.Removed {
		if removal.Index > since && removal.Selection.Span.Overlaps(span) {
			part.Removed = append(part.Removed, removal)
		}
	}
	return part
}
