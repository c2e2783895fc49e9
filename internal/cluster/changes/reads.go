package changes

import (
	"cmp"
	"slices"

	"meterline/internal/points/keys"
)

// Deletions returns the record's removals within a selection. Their spans are of whole series.
func (r *Record) Deletions(within keys.Selection) (deletions []keys.Selection) {
	for _, removal := range r.Removed {
		if s, ok := Intersect(removal.Selection, within); ok {
			deletions = appendWhole(deletions, s)
		}
	}
	return deletions
}

// DeletedSince is Deletions for the Part after an index, without the steps of retention. If that cannot tell, it returns the whole selection.
func (r *Record) DeletedSince(index uint64, within keys.Selection) []keys.Selection {
	if r.Since > index && !within.Span.Empty() {
		return []keys.Selection{within}
	}
	deletes := Record{Removed: slices.DeleteFunc(slices.Clone(r.Removed), Removal.isStep)}
	return deletes.Deletions(within)
}

// Horizon returns the time before which steps of retention have removed a selection's points, or MinTime. DeletedSince may lack the deletes before it.
func (r *Record) Horizon(within keys.Selection) int64 {
	horizon := int64(keys.MinTime)
	for _, removal := range r.Removed {
		if gone, ok := Intersect(removal.Selection, within); ok && removal.isStep() {
			horizon = max(horizon, gone.To)
		}
	}
	return horizon
}

// isStep tells a step of retention by its span, which no split or blurring changes.
func (r Removal) isStep() bool { return r.Selection.Span == keys.Space(keys.SpacePoints) }

// WrittenSince is Reads in the same way.
func (r *Record) WrittenSince(index uint64, within keys.Selection) []keys.Selection {
	if r.Since > index {
		return []keys.Selection{within}
	}
	return r.Reads(within)
}

// Intersect returns the points that two selections share, if there can be any.
func Intersect(s, other keys.Selection) (both keys.Selection, ok bool) {
	both = keys.Selection{Span: s.Span.Intersect(other.Span), From: max(s.From, other.From), To: min(s.To, other.To), Channels: s.Channels}
	if len(s.Channels) == 0 {
		both.Channels = other.Channels
	} else if len(other.Channels) > 0 {
		both.Channels = slices.DeleteFunc(slices.Clone(s.Channels), func(channel string) bool { return !slices.Contains(other.Channels, channel) })
		if len(both.Channels) == 0 {
			return both, false
		}
	}
	return both, !both.Span.Empty() && both.From < both.To
}

// appendWhole gives a series that a bound of the span cuts a selection of its own, and puts the cut in its times.
func appendWhole(dst []keys.Selection, s keys.Selection) []keys.Selection {
	add := func(start, end string, from, to int64) {
		if from, to = max(from, s.From), min(to, s.To); start < end && from < to {
			dst = append(dst, keys.Selection{Span: keys.Span{Start: keys.First(start), End: keys.First(end)}, From: from, To: to, Channels: s.Channels})
		}
	}
	start, end := s.Span.Start, s.Span.End
	if start.Series == end.Series {
		add(start.Series, start.Series+"\x00", start.Time, end.Time)
		return dst
	}
	if start.Time != keys.MinTime {
		add(start.Series, start.Series+"\x00", start.Time, keys.MaxTime)
		start.Series += "\x00"
	}
	add(start.Series, end.Series, keys.MinTime, keys.MaxTime)
	add(end.Series, end.Series+"\x00", keys.MinTime, end.Time)
	return dst
}

// maxReads bounds those of one record. Boxes that cross could cut each other into millions.
const maxReads = 8192

// Reads returns selections that cover the record's boxes within a selection, and share no point.
func (r *Record) Reads(within keys.Selection) []keys.Selection {
	if len(r.Written) == 0 {
		return nil
	}
	for boxes := joinLive(r.Written); ; boxes = squeeze(boxes, 0, sizeOf(boxes)/2) {
		var wanted []keys.Selection
		for i := range boxes {
			if s, ok := Intersect(boxes[i].Selection(), within); ok {
				wanted = append(wanted, s)
			}
		}
		if reads, ok := disjoint(wanted); ok {
			return reads
		}
	}
}

// joinLive returns a copy with no indexes, in which the brief boxes of many meters that follow each other are one. Read apart, each would fetch the same blocks.
func joinLive(written []Box) (boxes []Box) {
	const pause = while/4 + moment
	live := -1
	for _, b := range slices.SortedFunc(slices.Values(written), func(a, b Box) int { return cmp.Compare(a.Oldest, b.Oldest) }) {
		switch b.Index = 0; {
		case b.First == b.Last || b.times().length() > 2*while:
			boxes = append(boxes, b)
		case live >= 0 && b.First <= boxes[live].Last && boxes[live].First <= b.Last && (b.Oldest <= boxes[live].Newest || uint64(b.Oldest-boxes[live].Newest) <= pause):
			boxes[live].absorb(&b)
		default:
			live, boxes = len(boxes), append(boxes, b)
		}
	}
	return boxes
}

// disjoint sweeps through time. A read lasts for as long as its span is one of those that the open selections come to. All have the same channels.
func disjoint(selections []keys.Selection) (reads []keys.Selection, ok bool) {
	var bounds []int64
	for _, s := range selections {
		bounds = append(bounds, s.From, s.To)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	slices.SortFunc(selections, func(a, b keys.Selection) int { return cmp.Compare(a.From, b.From) })

	var open []*keys.Selection // by their first keys
	latest := map[keys.Span]int{}
	for i := 1; i < len(bounds) && len(reads) <= maxReads; i++ {
		from, to := bounds[i-1], bounds[i]
		open = slices.DeleteFunc(open, func(s *keys.Selection) bool { return s.To == from })
		for ; len(selections) > 0 && selections[0].From == from; selections = selections[1:] {
			at, _ := slices.BinarySearchFunc(open, selections[0].Span.Start, func(s *keys.Selection, key keys.Key) int { return s.Span.Start.Compare(key) })
			open = slices.Insert(open, at, &selections[0])
		}
		for rest := open; len(rest) > 0; {
			read := keys.Selection{Span: rest[0].Span, From: from, To: to, Channels: rest[0].Channels}
			for rest = rest[1:]; len(rest) > 0 && !read.Span.End.Less(rest[0].Span.Start); rest = rest[1:] {
				read.Span = read.Span.Hull(rest[0].Span)
			}
			if at, met := latest[read.Span]; met && reads[at].To == from {
				reads[at].To = to
			} else {
				latest[read.Span], reads = len(reads), append(reads, read)
			}
		}
	}
	slices.SortStableFunc(reads, func(a, b keys.Selection) int { return a.Span.Start.Compare(b.Span.Start) })
	return reads, len(reads) <= maxReads
}
