package digest

import (
	"bytes"
	"math"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// Flanks returns those that decide the loads of an id on several feeders, within the Horizon. No reading before since may hold in the window.
func (s *Spec) Flanks(since int64) Flanks {
	valid, _ := s.Valid.Get()
	return Flanks{From: max(since, timeline.Before(s.Window.From, cadence.LongestHold)), To: s.Window.To, Readings: cadence.PauseLead, Valid: valid}
}

// Trimmer finds the Flanks of one series after another.
type Trimmer struct {
	Flanks
	// rising is for registers. Their flanks count changes, and end only where all earlier readings are lower, or all later ones higher.
	rising  bool
	blocks  []run.Run
	hours   []block.Summary
	mask    Mask
	decoded run.Points
	body    []byte
}

// Narrow takes a reader at a series' first record, whose times from <= t < to count. It returns those of them that are needed.
// A block that cannot be decoded is left for the reader to meet.
func (t *Trimmer) Narrow(r chunk.Reader, from, to int64) (int64, int64) {
	defer t.reset()
	t.mask.begin(t.Valid, r.Series())
	for series, more := r.Series(), true; more && bytes.Equal(r.Series(), series); more = r.Next() {
		t.blocks = append(t.blocks, run.OfBlock(nil, r.Block()))
	}
	return t.narrow(from, to)
}

func (t *Trimmer) reset() {
	clear(t.blocks)
	t.blocks = t.blocks[:0]
}

func (t *Trimmer) narrow(from, to int64) (int64, int64) {
	if first, ends := t.flank(from, min(t.From, to), -1); ends {
		from = first
	}
	if last, ends := t.flank(max(t.To, from), to, 1); ends {
		to = last + 1
	}
	return from, to
}

// flank goes through some times in one direction. It returns that of the last reading that is needed, if any other lies beyond.
func (t *Trimmer) flank(from, to int64, direction int) (time int64, ends bool) {
	start := func(n int) int { return (n - 1) * oneIf(direction < 0) }
	left, value := t.Readings, math.NaN()
	// A NaN may stand for any value.
	isBeyond := func(other float64) bool {
		return !t.rising || direction < 0 && other <= value || direction > 0 && other >= value
	}
	for at := start(len(t.blocks)); 0 <= at && at < len(t.blocks) && t.Readings > 0; at += direction {
		b := &t.blocks[at]
		if b.Last < from || b.First >= to {
			continue
		}
		if left == 0 && !t.rising {
			return time, true
		}
		if left == 0 {
			if all := t.summaryOf(b); all.Count == 0 || !isBeyond(all.Min) || !isBeyond(all.Max) {
				return 0, false
			}
			ends = true
			continue
		}
		if t.decoded.Reset(); t.decoded.Append(b) != nil {
			return 0, false
		}
		p := t.decoded.Between(from, to)
		values := t.mask.Values(p.Values)
		for i := start(len(values)); 0 <= i && i < len(values); i += direction {
			switch {
			case left > 0 && run.Finite(values[i]) && (!t.rising || values[i] != value):
				left, time, value = left-1, p.Times[i], values[i]
			case left > 0:
			case !t.rising:
				return time, true
			case !isBeyond(values[i]):
				return 0, false
			default:
				ends = true
			}
		}
	}
	return time, ends
}

// summaryOf leaves a block unread if it has stored hours. Its Count is 0 if the block cannot be read.
func (t *Trimmer) summaryOf(b *run.Run) (all block.Summary) {
	t.hours = t.hours[:0]
	if b.Hours != nil {
		t.hours, _ = b.Hours.Append(t.hours)
	}
	for _, hour := range t.hours {
		all.Merge(hour)
	}
	if all.Count == 0 && b.Load() == nil {
		return b.Block.Summary()
	}
	return all
}

// Trim returns a chunk without the blocks that are not needed. It is valid until the next call.
func (t *Trimmer) Trim(body []byte, selection *keys.Selection) ([]byte, error) {
	var series, header []byte
	var from, to int64
	r := chunk.NewReader(body)
	for t.body = t.body[:0]; r.Next(); {
		if !bytes.Equal(r.Series(), series) {
			series, header = r.Series(), r.Series()
			from, to = selection.Window(series)
			from, to = t.Narrow(r, from, to)
		}
		if first, last := r.Block().Times(); from <= last && first < to {
			t.body, header = append(chunk.AppendHeader(t.body, header), r.Block()...), nil
		}
	}
	return t.body, r.Err()
}
