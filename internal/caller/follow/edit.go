package follow

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"meterline/internal/points/batch"
	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

const (
	// A series begins with latestPoints, which is six minutes of most meters. They grow by leastGrowth
	// and up to growthSpread more, so that neighbours do not all hand on their oldest points in the same round.
	latestPoints, leastGrowth, growthSpread = 36, 8, 9
	// Those join the last older block if it is shorter than shortBlock, since a block has a fixed cost to hold and to read.
	shortBlock, longBlock = 192, 512
)

var errUnsorted = errors.New("a block's times do not ascend")

// editor is the working memory for changing one series after another.
type editor struct {
	points, spare run.Points
	blocks        []byte
	words         []uint32
}

var editors = sync.Pool{New: func() any { return new(editor) }}

// enqueue takes a valid batch, and returns the meters of the series that are new. Waves wait for it, so it
// leaves the points to the next reader, unless many have piled up.
func (t *Table) enqueue(points batch.Batch) (meters []string) {
	var unknown [][]byte
	for r := points.Reader(); r.Next(); {
		if t.find(r.Series()) == nil {
			unknown = append(unknown, slices.Clone(r.Series()))
		}
	}
	if len(unknown) > 0 {
		t.mu.Lock()
		for _, key := range unknown {
			added := t.addSeries(key)
			meters = append(meters, added.meter(t.names.String()))
		}
		names := t.names.String()
		slices.SortFunc(t.series, func(a, b series) int { return strings.Compare(a.key(names), b.key(names)) })
		t.place()
		t.mu.Unlock()
	}
	t.queueMu.Lock()
	t.queue = append(t.queue, points)
	full := t.queued.Add(int64(len(points))) > t.bytes.Load()/4
	t.queueMu.Unlock()
	if full {
		t.change(nil)
	}
	return meters
}

// change writes the batches that wait, and then calls more, if that is set. It reports whether the table is still sound.
func (t *Table) change(more func(*editor) error) bool {
	e := editors.Get().(*editor)
	defer editors.Put(e)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.queueMu.Lock()
	queue := t.queue
	t.queue = nil
	t.queueMu.Unlock()
	for _, points := range queue {
		t.failed.Store(t.failed.Load() || e.apply(t, points) != nil)
		t.queued.Add(-int64(len(points)))
	}
	t.failed.Store(t.failed.Load() || more != nil && more(e) != nil)
	t.weigh()
	return !t.failed.Load()
}

func (e *editor) apply(t *Table, points batch.Batch) (err error) {
	for r := points.Reader(); err == nil && r.Next(); {
		times, values := r.Points()
		err = e.write(t, t.find(r.Series()), run.Points{Times: times, Values: values})
	}
	return err
}

// write puts points, if any, into a series, and leaves it with latest points.
func (e *editor) write(t *Table, s *series, written run.Points) error {
	if len(written.Times) > 0 && s.flat[latest].Add(t.words[latest], written.Times, written.Values) {
		return nil
	}
	if err := e.openLatest(t, s); err != nil {
		return err
	}
	if firstTime(written) >= firstTime(e.points) && len(e.points.Times)+len(written.Times) <= s.mostLatest() {
		merge(&e.points, written)
	} else if err := e.handOn(t, s, written); err != nil {
		return err
	}
	s.cut = e.points.Times[0]
	e.putFlat(t, s, latest, e.points, s.mostLatest()-len(e.points.Times))
	return nil
}

func (s *series) mostLatest() int { return latestPoints + leastGrowth + int(s.nameAt/16%growthSpread) }

func (e *editor) putFlat(t *Table, s *series, in tier, p run.Points, spare int) {
	var points block.Flat
	e.words, points = block.AppendFlat(e.words[:0], p.Times, p.Values, spare)
	t.putFlat(s, in, points, e.words)
}

// handOn merges what is written with e.points, and makes all but the last latestPoints older.
func (e *editor) handOn(t *Table, s *series, written run.Points) error {
	cut, earliest := firstTime(e.points), firstTime(written)
	handed := func() run.Points { return e.points.Cut(0, max(len(e.points.Times)-latestPoints, 0)) }
	if earliest >= cut && s.flat[older].Len() > 0 {
		merge(&e.points, written)
		if p := handed(); s.flat[older].Add(t.words[older], p.Times, p.Values) {
			e.points.Discard(len(p.Times))
			return nil
		}
	}
	if err := e.openOlder(t, s, min(earliest, cut), cut); err != nil {
		return err
	}
	merge(&e.points, written)
	p := handed()
	if s.flat[older] = (block.Flat{}); t.wide.Load() && len(e.blocks) == 0 && fitsFlat(p) {
		e.putFlat(t, s, older, p, olderSpare(p))
	} else {
		e.blocks = appendBlocks(e.blocks, p)
	}
	t.putBlocks(s, e.blocks)
	e.points.Discard(len(p.Times))
	return nil
}

func appendBlocks(blocks []byte, p run.Points) []byte {
	for at, end := 0, len(p.Times); at < end; {
		next := at + run.EvenCut(end-at, longBlock)
		blocks, at = block.Append(blocks, p.Times[at:next], p.Values[at:next]), next
	}
	return blocks
}

func firstTime(p run.Points) int64 {
	if len(p.Times) == 0 {
		return keys.MaxTime
	}
	return p.Times[0]
}

// openLatest sets e.points to a series' latest points, or to those that it should have.
func (e *editor) openLatest(t *Table, s *series) error {
	if e.points.Reset(); s.cut != keys.MaxTime {
		e.points.Times, e.points.Values = s.flat[latest].Decode(t.words[latest], e.points.Times, e.points.Values)
		return nil
	}
	blocks := s.blocks.of(t.blocks)
	for left := countPoints(blocks); left > latestPoints; {
		first, rest, _ := block.Cut(blocks)
		if left -= first.Count(); left >= latestPoints {
			blocks = rest
		}
	}
	err := decodeAll(&e.points, blocks)
	e.points.Discard(max(len(e.points.Times)-latestPoints, 0))
	return err
}

// openOlder leaves in e.blocks the older blocks that end before from, and puts the other older points before e.points.
func (e *editor) openOlder(t *Table, s *series, from, cut int64) error {
	blocks := s.blocks.of(t.blocks)
	opened := blocks
	for len(opened) > 0 {
		first, rest, _ := block.Cut(opened)
		if _, last := first.Times(); last >= from || len(rest) == 0 && first.Count() < shortBlock {
			break
		}
		opened = rest
	}
	if countPoints(blocks) > 2*maxSeriesPoints {
		return ErrTooLarge
	}
	e.spare.Times, e.spare.Values = s.flat[older].Decode(t.words[older], e.spare.Times[:0], e.spare.Values[:0])
	err := decodeAll(&e.spare, opened)
	n, _ := slices.BinarySearch(e.spare.Times, cut)
	e.blocks = append(e.blocks[:0], blocks[:len(blocks)-len(opened)]...)
	e.points, e.spare = run.Points{Times: append(e.spare.Times[:n], e.points.Times...), Values: append(e.spare.Values[:n], e.points.Values...)}, e.points
	return err
}

func countPoints(blocks []byte) (points int) {
	for len(blocks) > 0 {
		var b block.Block
		b, blocks, _ = block.Cut(blocks)
		points += b.Count()
	}
	return points
}

// decodeAll appends points that are fit to be encoded again.
func decodeAll(p *run.Points, blocks []byte) (err error) {
	for len(blocks) > 0 && err == nil {
		var b block.Block
		b, blocks, _ = block.Cut(blocks)
		p.Times, p.Values, err = b.Decode(p.Times, p.Values)
	}
	for i := 1; i < len(p.Times); i++ {
		if p.Times[i-1] >= p.Times[i] {
			return cmp.Or(err, errUnsorted)
		}
	}
	return err
}

// merge writes some points over others.
func merge(p *run.Points, written run.Points) {
	old, extra := len(p.Times), len(written.Times)
	for _, t := range written.Times {
		if old == 0 || t > p.Times[old-1] {
			break
		}
		if _, found := slices.BinarySearch(p.Times, t); found {
			extra--
		}
	}
	// Make room for the new times, and merge from the back.
	p.Times, p.Values = append(p.Times, written.Times[:extra]...), append(p.Values, written.Values[:extra]...)
	for i, j, out := old-1, len(written.Times)-1, old+extra-1; j >= 0; out-- {
		if i >= 0 && p.Times[i] > written.Times[j] {
			p.Times[out], p.Values[out] = p.Times[i], p.Values[i]
			i--
			continue
		}
		if i >= 0 && p.Times[i] == written.Times[j] {
			i--
		}
		p.Times[out], p.Values[out] = written.Times[j], written.Values[j]
		j--
	}
}

// since returns a table without the flat points before from, or the blocks that end before it. Open readers may still want those, and keep this one.
// It returns nil if this one has failed.
func (t *Table) since(from int64) *Table {
	if !t.change(nil) {
		return nil
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	next, names := newTable(t.Feeder), t.names.String()
	next.series, next.memory = make([]series, 0, len(t.series)), t.memory
	next.wide.Store(t.wide.Load())
	next.names.Grow(len(names))
	for _, s := range t.series {
		for s.blocks.size > 0 {
			first, _, _ := block.Cut(s.blocks.of(t.blocks))
			if _, last := first.Times(); last >= from && s.cut > from {
				break
			}
			s.blocks.at, s.blocks.size = s.blocks.at+uint32(len(first)), s.blocks.size-uint32(len(first))
		}
		for in := range tiers {
			s.flat[in].DropBefore(t.words[in], from)
		}
		if s.blocks.size > 0 || s.flat[latest].Len() > 0 {
			key, meter := s.key(names), s.meter(names)
			s.nameAt = uint32(next.names.Len())
			next.names.WriteString(key)
			next.names.WriteString(meter)
			next.series = append(next.series, s)
		}
	}
	for in := range tiers {
		next.packWords(in, next.usedWords(in))
	}
	next.packBlocks(next.usedBytes())
	next.place()
	next.weigh()
	return next
}
