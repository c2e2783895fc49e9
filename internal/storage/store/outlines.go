package store

import (
	"maps"
	"path"
	"slices"

	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/store/segment"
)

// The manifest repeats each file's outline, so that a start need not open a million files.

func (l *layer) outlineRecord() manifest.Outline {
	x := l.file.outline
	return manifest.Outline{
		Size: x.Size, Points: x.Points, Series: x.Series, SliceWidth: x.SliceWidth,
		Share: l.bytes, HasStart: l.span.Start == x.Span.Start, HasEnd: l.span.End == x.Span.End,
	}
}

// listedOutline is pieced together from a file's layers.
type listedOutline struct {
	outline          *segment.Outline
	hasStart, hasEnd bool
}

// outlinesOf returns those of the files that a start leaves unread. It does read the newest, which most queries need,
// and any that is missing or whose bounds are not listed.
func (e *Engine) outlinesOf(records []manifest.Store, names []string) map[uint64]listedOutline {
	listed := map[uint64]listedOutline{}
	for _, record := range records {
		outlines, _ := record.Outlines.Get()
		for i, o := range outlines[:min(len(outlines), len(record.Layers))] {
			l := &record.Layers[i]
			file := listed[l.File]
			if file.outline == nil {
				file.outline = &segment.Outline{Size: o.Size, Sum: l.Sum, Points: o.Points, Series: o.Series, MinTime: l.From, MaxTime: l.To - 1, SliceWidth: o.SliceWidth}
			}
			if o.HasStart {
				file.outline.Span.Start, file.hasStart = l.Span.Start, true
			}
			if o.HasEnd {
				file.outline.Span.End, file.hasEnd = l.Span.End, true
			}
			listed[l.File] = file
		}
	}
	numbers := slices.Sorted(maps.Keys(listed))
	for i, number := range numbers {
		_, present := slices.BinarySearch(names, path.Base(e.files.name(number)))
		if file := listed[number]; i >= len(numbers)-e.options.OpenFiles || !present || !file.hasStart || !file.hasEnd {
			delete(listed, number)
		}
	}
	return listed
}
