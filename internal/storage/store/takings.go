package store

import (
	"math"
	"slices"
	"sync"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A deletion may select far more than there is, such as all times to come. A reader who has overlapped it needs to know what it really took.
// So the store's view from before it is held until the next Compact, which notes the times of those points. They are kept only in memory.

const (
	// An engine keeps selectedBytes of the latest entries' selections, and takenBytes of their times. Each takes takingOverhead more.
	selectedBytes, takenBytes, takingOverhead = 4 << 20, 12 << 20, 128
	// takenStretches is about how many Taken returns. Fewer points each have their own.
	takenStretches = 256
)

// takings are an engine's, oldest first. A key's indexes only rise, so they need not follow splits.
type takings struct {
	mu  sync.Mutex // also guards Store.takenSince
	all []*taking
	// noted counts the first ones, which have been looked into.
	noted int
}

// beginTaking takes a view whose head is new, and that has yet to get the removal.
func (s *Store) beginTaking(v *view, d *removal) {
	if d.lazy || !d.bounds.Span.Overlaps(keys.NamedFeeders) {
		return
	}
	before := &view{span: v.span, head: s.engine.newHead(), holes: v.holes, deletions: v.deletions}
	before.layers = slices.DeleteFunc(slices.Clone(v.layers), func(l *layer) bool { return !l.meets(&d.bounds) })
	before.hold()
	t := &s.engine.takings
	t.mu.Lock()
	defer t.mu.Unlock()
	t.all = append(t.all, &taking{selected: d, store: s, before: before})
}

// missTakings says that the entries through an index may have removed anything.
func (s *Store) missTakings(through uint64) {
	s.engine.takings.mu.Lock()
	defer s.engine.takings.mu.Unlock()
	s.takenSince = max(s.takenSince, through)
}

func (s *Store) inheritTakings(from *Store) {
	s.engine.takings.mu.Lock()
	defer s.engine.takings.mu.Unlock()
	s.takenSince = from.takenSince
}

// noteTakings lets go of the files that deletions have held, and then of what there is no room for.
func (e *Engine) noteTakings() {
	t := &e.takings
	t.mu.Lock()
	fresh := slices.Clone(t.all[t.noted:])
	t.mu.Unlock()
	for _, each := range fresh {
		each.once.Do(each.look)
		e.trimTakings()
	}
}

// trimTakings counts one more as noted.
func (e *Engine) trimTakings() {
	t := &e.takings
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noted++
	over := t.noted
	for selected, taken := 0, 0; over > 0; over-- {
		each := t.all[over-1]
		if selected += 2*takingOverhead + bytesOfSelections(each.selected.parts); selected > selectedBytes {
			break
		}
		if f := each.found.Load(); f != nil && taken+f.bytes > takenBytes {
			each.found.Store(nil)
		} else if f != nil {
			taken += f.bytes
		}
	}
	for _, each := range t.all[:over] {
		for _, s := range e.All() {
			if s.view.Load().span.Overlaps(each.selected.bounds.Span) {
				s.takenSince = max(s.takenSince, each.selected.index)
			}
		}
	}
	t.all, t.noted = slices.Delete(t.all, 0, over), t.noted-over
}

func bytesOfSelections(selections []keys.Selection) (bytes int) {
	for i := range selections {
		bytes += takingOverhead + len(selections[i].Span.Start.Series) + len(selections[i].Span.End.Series)
		for _, channel := range selections[i].Channels {
			bytes += 16 + len(channel)
		}
	}
	return bytes
}

// Taken returns selections that cover all the points of one which were deleted after an index, other than by lazy deletions.
// It must be of named feeders. The store cannot tell if it has since missed entries, been opened again, or had very many deletions.
// It may wait for the disk.
func (s *Store) Taken(within keys.Selection, since uint64) (taken []keys.Selection, known bool) {
	later, knownSince := s.takingsAfter(within.Span, since)
	if knownSince > since {
		return nil, false
	}
	var runs []takenRun
	for _, each := range later {
		some, unread := each.near(within.Span)
		runs, taken = append(runs, some...), append(taken, unread...)
	}
	slices.SortStableFunc(runs, compareTaken)
	return append(taken, stretchesOf(runs, &within)...), true
}

// TookOnlyFresh reports whether each selected point that has been deleted after knownSince was first written after an index. It may wait for the disk.
func (s *Store) TookOnlyFresh(within keys.Selection, since uint64) (fresh bool, knownSince uint64) {
	all, knownSince := s.takingsAfter(within.Span, 0)
	earliest := since
	for _, each := range all {
		runs, unread := each.near(within.Span)
		if slices.ContainsFunc(unread, func(part keys.Selection) bool { return part.From < within.To && within.From < part.To }) {
			return false, knownSince
		}
		for _, r := range runs {
			if !r.meets(&within) {
				continue
			} else if each.selected.index <= since {
				return false, knownSince
			}
			earliest = min(earliest, r.since)
		}
	}
	return s.changes.spare(&within, earliest, since), knownSince
}

// takingsAfter returns those near a span. It lacks none that came after knownSince.
func (s *Store) takingsAfter(span keys.Span, index uint64) (later []*taking, knownSince uint64) {
	t := &s.engine.takings
	t.mu.Lock()
	defer t.mu.Unlock()
	if !s.view.Load().span.Covers(span) || s.engine.Store(s.id) != s || !keys.NamedFeeders.Covers(span) {
		return nil, math.MaxUint64
	}
	for _, each := range t.all {
		if each.selected.index > index && each.selected.bounds.Span.Overlaps(span) {
			later = append(later, each)
		}
	}
	return later, s.takenSince
}

func (r takenRun) meets(sel *keys.Selection) bool {
	first, last := r.times.Times()
	return first < sel.To && sel.From <= last && len(stretchesOf([]takenRun{r}, sel)) > 0
}

// stretchesOf covers the selected points of ascending runs, with equally many in each stretch.
func stretchesOf(runs []takenRun, within *keys.Selection) (stretches []keys.Selection) {
	total := 0
	for _, r := range runs {
		whole := run.OfBlock([]byte(r.series), r.times)
		total += whole.CountBetween(within.Window(whole.Series))
	}
	var points run.Points
	room := 0
	for i, r := range runs {
		if i > 0 && r.series != runs[i-1].series {
			room = 0
		}
		points.Times, points.Values, _ = r.times.Decode(points.Times[:0], points.Values[:0]) // it was made here
		for _, at := range points.Between(within.Window([]byte(r.series))).Times {
			if room--; room < 0 {
				span := keys.Span{Start: keys.First(r.series), End: keys.First(r.series + "\x00")}
				stretches, room = append(stretches, keys.Selection{Span: span, From: at, To: at}), total/takenStretches
			}
			last := &stretches[len(stretches)-1]
			last.From, last.To = min(last.From, at), max(last.To, at+1)
		}
	}
	return stretches
}
