package store

import (
	"slices"
	"sort"
	"sync/atomic"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store/head"
)

// view is a store's state at one moment. A published view never changes, so
// scans and Status take no lock.
//
// A key's value is the one in the last layer that has it. That stays true because:
//   - layers are in order of through, and filled history goes last among equals;
//   - a merge takes the place of its last input, and includes every layer
//     between its inputs that overlaps them in time;
//   - no merge takes an input from below an open hole, whose filling will come between.
type view struct {
	span   keys.Span
	layers []*layer
	head   *head.Head // takes writes, above all layers
	// missing is writes that no file here has. With doubted it makes up holes, which publish derives.
	missing []Hole
	doubted []doubted
	holes   []Hole
	clock   clock
	unseen  unseen

	deletions []*removal // replaced, never changed
	// lastDeletion is the index of the latest deletion, and retired that of the latest which is no longer listed.
	lastDeletion, retired uint64
	// purged is like retired, but leaves out lazy deletions and those from before the start.
	purged uint64
	// fork is the epoch that the last fork in the store's history began.
	fork uint64
	// fedIn is the range's epoch when the store was last fed. Any accepted loss raises that.
	fedIn uint64
	// of is the range that a store which is set aside came from. One that is writtenOff awaits an operator.
	of         cluster.RangeID
	writtenOff bool

	checkpoint uint64 // the index at which head began
	// barrier is the index of the last split, skip or deletion. The view cannot be saved
	// until all heads frozen up to it are in files.
	barrier uint64
	// epoch rises when layers are cut or holes are added.
	epoch   uint64
	dropped bool

	flushed uint64
	whole   bool

	bytes  int64 // of file layers
	series int   // in the largest layer
	// reached has, for each layer, the latest time in it or below it. A frozen head may have any.
	reached []int64
	// soundAt is one more than Engine.suspicions was when all of its files were last found verified.
	soundAt *atomic.Uint64
}

// layer is the part of a file or a frozen head that lies in a span. It answers
// for the writes with a log index in (since, through], and may hold others too.
type layer struct {
	file *file
	head *head.Head
	// Only a scan's own layers have these: a roll call in place of the two above, or the time before which one has seen the layer.
	rollCall *rollCall
	calledTo *int64
	// times is the file's. A scan passes over dozens of layers by it, and need not fetch their files.
	times window

	span           keys.Span
	since, through uint64
	// asOf is the index through which deletions have been carried out on it.
	asOf  uint64
	bytes int64 // its share of file
}

func fileLayer(f *file, since, through, asOf uint64) *layer {
	return &layer{file: f, times: window{f.outline.MinTime, f.outline.MaxTime}, span: f.outline.Span, since: since, through: through, asOf: asOf, bytes: f.outline.Size}
}

// writes returns what l answers for, which is the hole that its loss would leave.
func (l *layer) writes() Hole {
	if l.file == nil {
		return AtAnyTime(l.span, l.since, l.through)
	}
	return Hole{l.span, l.since, l.through, l.times.first, l.times.last + 1}
}

// appendClipped appends the part of l inside span, if there is any.
func appendClipped(layers []*layer, l *layer, span keys.Span) []*layer {
	if span.Covers(l.span) {
		return append(layers, l)
	}
	part := *l
	if part.span = l.span.Intersect(span); part.span.Empty() {
		return layers
	}
	if l.file != nil {
		part.bytes = max(l.share(part.span), 1)
	}
	return append(layers, &part)
}

// share estimates a file layer's bytes in a part of its span. The loop cannot wait for an index, and splits aim for the middle.
func (l *layer) share(span keys.Span) int64 {
	if index := l.file.index.get(); index != nil {
		return index.Share(span)
	}
	return l.bytes / 2
}

// meets reports whether l may hold a selected point.
func (l *layer) meets(sel *keys.Selection) bool {
	if l.file != nil && (l.times.first >= sel.To || l.times.last < sel.From) {
		return false
	}
	return l.span.Start.Less(sel.Span.End) && sel.Span.Start.Less(l.span.End)
}

// bytesBetween estimates a file layer's bytes at the times from <= t < to.
func (l *layer) bytesBetween(from, to int64) float64 {
	if l.file == nil || from >= to || l.times.first >= to || l.times.last < from {
		return 0
	}
	return float64(l.bytes) * window{max(l.times.first, from), min(l.times.last, to-1)}.length() / l.times.length()
}

// restrict narrows span to l, but only where l leaves out some of its file:
// a bound inside a series makes a scan look at the times of every block.
func (l *layer) restrict(span keys.Span) keys.Span {
	clip := l.span
	if l.file != nil && clip.Start == l.file.outline.Span.Start {
		clip.Start = span.Start
	}
	if l.file != nil && clip.End == l.file.outline.Span.End {
		clip.End = span.End
	}
	return span.Intersect(clip)
}

// edit returns a copy of v that may be changed and then published.
func (v *view) edit() *view {
	next := *v
	next.layers, next.missing, next.doubted = slices.Clone(v.layers), slices.Clone(v.missing), slices.Clone(v.doubted)
	return &next
}

// narrowed returns an editable copy of v with only the keys in span, and a new head.
func (v *view) narrowed(span keys.Span, fresh *head.Head) *view {
	next := *v
	next.span, next.head, next.layers = span, fresh, nil
	for _, l := range v.layers {
		next.layers = appendClipped(next.layers, l, span)
	}
	next.cutHoles(func(h Hole) []Hole { return slices.DeleteFunc([]Hole{h.within(span)}, Hole.empty) })
	next.epoch++
	return &next
}

// insert puts file layers above all others with the same or a lower through.
func (v *view) insert(layers []*layer, through uint64) {
	at := sort.Search(len(v.layers), func(i int) bool { return v.layers[i].through > through })
	v.layers = slices.Insert(v.layers, at, layers...)
	v.unseen.admit(through)
}

// oldestFrozen returns the first layer that is not yet in files, or nil.
func (v *view) oldestFrozen() *layer {
	for _, l := range v.layers {
		if l.head != nil {
			return l
		}
	}
	return nil
}

func (v *view) behindBarrier() bool {
	frozen := v.oldestFrozen()
	return frozen != nil && frozen.through <= v.barrier
}

// inFiles returns the checkpoint through which all applied writes are in files.
func (v *view) inFiles() uint64 {
	if frozen := v.oldestFrozen(); frozen != nil {
		return frozen.since
	}
	return v.checkpoint
}

// layersFrom returns the layers of a published view, but for the first ones that end before a time.
// Old history lies lowest, so a read of the present does not pay for its length.
func (v *view) layersFrom(time int64) []*layer {
	first, _ := slices.BinarySearch(v.reached, time)
	return v.layers[first:]
}

func (v *view) total() {
	v.bytes, v.series, v.reached, v.soundAt = 0, 0, make([]int64, len(v.layers)), new(atomic.Uint64)
	var reached int64 = keys.MinTime
	for i, l := range v.layers {
		v.bytes += l.bytes
		if l.file == nil {
			v.series, v.reached[i], reached = max(v.series, l.head.Series()), keys.MaxTime, keys.MaxTime
			continue
		}
		reached = max(reached, l.times.last)
		v.reached[i] = reached
		share := float64(l.bytes) / float64(l.file.outline.Size)
		v.series = max(v.series, int(share*float64(l.file.outline.Series)), 1)
	}
}

// files returns the files that v needs, some of them more than once.
func (v *view) files() []*file {
	files := make([]*file, 0, len(v.layers)+len(v.doubted))
	for _, l := range v.layers {
		if l.file != nil {
			files = append(files, l.file)
		}
	}
	for _, d := range v.doubted {
		files = append(files, d.file)
	}
	return files
}

// hold keeps v's files on disk until they are released. Someone else must hold them meanwhile.
func (v *view) hold() {
	for _, f := range v.files() {
		f.holders.Add(1)
	}
}

func releaseLayers(layers []*layer) {
	for _, l := range layers {
		if l.file != nil {
			l.file.release()
		}
	}
}
