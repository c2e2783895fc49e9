package digest

import (
	"bytes"
	"slices"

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

// Trimmer finds the Flanks of the series in a chunk.
type Trimmer struct {
	Flanks
	mask  Mask
	edger edger
	body  []byte
}

// Narrow takes a reader at a series' first record, whose times from <= t < to count. It returns those of them that are needed.
// A block that cannot be decoded is left for the reader to meet.
func (t *Trimmer) Narrow(r chunk.Reader, from, to int64) (int64, int64) {
	g := &t.edger
	defer g.reset()
	t.mask.begin(t.Valid, r.Series())
	for series, more := r.Series(), true; more && bytes.Equal(r.Series(), series); more = r.Next() {
		if masked, err := t.mask.run(new(run.OfBlock(series, r.Block()))); err != nil || g.addRun(masked) != nil {
			return from, to
		}
	}
	isFull := func(side edgeSide) bool {
		g.edges = g.edges[:0]
		return g.gather(side) == nil && len(g.edges) == t.Readings && t.Readings > 0
	}
	earlier, later := edgeSide{from, min(t.From, to), t.Readings, true}, edgeSide{max(t.To, from), to, t.Readings, false}
	if isFull(earlier) {
		from = slices.Min(g.edges)
	}
	if isFull(later) {
		to = slices.Max(g.edges) + 1
	}
	return from, to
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
