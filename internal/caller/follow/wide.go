package follow

import (
	"slices"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A wide table is flat throughout. It takes nearly three times the memory, so it has only what the budget can spare.
const (
	// Widening costs about as much as it then saves in widenAfter deep reads.
	widenAfter = 6
	// A table that is refused may try again after retryAfter more.
	retryAfter = 32
	// These are sixteenths of the budget. Newcomers need room to be made for them only above both.
	widenBelow, narrowAbove = 12, 14
)

// Read is Table.Read, which first widens a table that has earned it. Fills come first, and one table is widened at a time.
func (s *Shelf) Read(t *Table, sel keys.Selection) *Reader {
	if t.deepReads.Load() >= widenAfter && !t.wide.Load() && s.unfilled.Load() < strickenAt && s.widening.TryLock() {
		s.widen(t)
		s.widening.Unlock()
	}
	return t.Read(sel)
}

func (s *Shelf) widen(t *Table) {
	t.deepReads.Store(widenAfter - retryAfter)
	s.mu.Lock()
	bytes := t.bytes.Load()
	most := min(bytes+s.budget/16*widenBelow-s.stats.Bytes, s.largest())
	s.mu.Unlock()
	if most < 2*bytes || !t.widen(most) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.feeders[t.Feeder]; f != nil {
		s.count(f)
	}
}

// narrow takes back the memory of the wide table that is worth least, if the budget is nearly spent.
func (s *Shelf) narrow(now time.Duration) {
	var least *feeder
	s.mu.Lock()
	for i := 0; s.stats.Bytes > s.budget/16*narrowAbove && i < len(s.all); i++ {
		if f := s.all[i]; f.copy != nil && f.copy.wide.Load() && !f.copy.failed.Load() && (least == nil || f.worth.now(now) < least.worth.now(now)) {
			least = f
		}
	}
	s.mu.Unlock()
	if least != nil && least.copy.narrow() {
		s.mu.Lock()
		defer s.unlock()
		s.count(least)
		s.trim(now)
	}
}

func fitsFlat(p run.Points) bool { return len(p.Times) > 0 && len(p.Times) <= block.MaxPoints }

// olderSpare is the room for what is handed on. A long series has more, since it costs more to move.
func olderSpare(p run.Points) int { return leastGrowth + growthSpread + len(p.Times)/16 }

// widen reports whether the table could be made wide within so many bytes. Otherwise it is left as it was.
func (t *Table) widen(mostBytes int64) bool {
	return t.change(func(e *editor) error {
		if t.wide.Load() {
			return nil
		}
		room := int(mostBytes-t.bytes.Load()) / wordBytes
		flats := make([]block.Flat, len(t.series))
		e.words = e.words[:0]
		for i := range t.series {
			s := &t.series[i]
			if e.points.Reset(); s.lacksLatest() {
				continue
			}
			if err := decodeAll(&e.points, s.blocks.of(t.blocks)); err != nil {
				return err
			}
			n, _ := slices.BinarySearch(e.points.Times, s.cut)
			if p := e.points.Cut(0, n); fitsFlat(p) {
				e.words, flats[i] = block.AppendFlat(e.words, p.Times, p.Values, olderSpare(p))
			}
			if len(e.words) > room {
				return nil
			}
		}
		for i, flat := range flats {
			if s := &t.series[i]; flat.Len() > 0 {
				s.blocks, s.flat[older] = stretch{}, flat
			}
		}
		t.words[older] = append(make([]uint32, 0, len(e.words)+block.FlatSlack), e.words...)
		t.packBlocks(t.usedBytes())
		t.wide.Store(true)
		return nil
	}) && t.wide.Load()
}

// narrow undoes widen, and reports whether the table is still sound.
func (t *Table) narrow() bool {
	return t.change(func(e *editor) error {
		e.blocks = e.blocks[:0]
		for i := range t.series {
			s, start := &t.series[i], len(e.blocks)
			e.points.Times, e.points.Values = s.flat[older].Decode(t.words[older], e.points.Times[:0], e.points.Values[:0])
			e.blocks = appendBlocks(append(e.blocks, s.blocks.of(t.blocks)...), e.points)
			s.blocks, s.flat[older] = stretch{uint32(start), uint32(len(e.blocks) - start)}, block.Flat{}
		}
		t.blocks, t.words[older] = slices.Clone(e.blocks), nil
		t.wide.Store(false)
		t.deepReads.Store(widenAfter - retryAfter)
		return nil
	})
}
