package digest

import (
	"bytes"

	"meterline/internal/points/run"
)

// ender finds the times of a series' first and last finite readings, mostly from its blocks' headers.
type ender struct {
	found       bool
	first, last int64
	decoded     run.Points
	// named is the start of the keys of the frame's last meter that has had a record.
	named []byte
}

// addRun takes those points of the series' next run with from <= time < to.
func (e *ender) addRun(r *run.Run, from, to int64) error {
	if from <= r.First && r.Last < to && (r.Hours != nil || r.Block != nil && r.Block.HasOnlyDecimals()) {
		e.extend(r.First, r.Last)
		return nil
	}
	e.decoded.Reset()
	err := e.decoded.Append(r)
	inside := e.decoded.Between(from, to)
	for p := range run.FiniteRuns(inside.Times, inside.Values) {
		e.extend(p.Times[0], p.Times[len(p.Times)-1])
	}
	return err
}

func (e *ender) extend(first, last int64) {
	if !e.found {
		e.found, e.first = true, first
	}
	e.last = last
}

// addToEnds is Builder.Add for that kind. Any reading from the window's end on is as good as the last, so years may be skipped.
func (b *Builder) addToEnds(r *run.Run) (skipTo []byte, err error) {
	if err := b.ender.addRun(r, b.from, b.to); err != nil || !b.ender.found || b.ender.last < b.spec.Window.To {
		return nil, err
	}
	b.key = append(append(b.key[:0], r.Series...), 0)
	return b.key, nil
}

// sendEnds leaves out those of a series that the frame has whole, if it is in none of Spec.Outages.
func (b *Builder) sendEnds(whole bool) {
	e, w := &b.ender, &b.spec.Window
	var room [16]byte
	var payload []byte
	if e.found && (!whole || w.From < e.first || e.last < w.To || onEmptyFeeder(b.series)) {
		payload = appendWords(room[:0], []int64{e.first, e.last}[:1+oneIf(e.first < e.last)])
	}
	meter := Name(Meters, b.series)
	for len(b.wanted) > 0 && b.wanted[0] < string(meter) {
		b.wanted = b.wanted[1:]
	}
	wanted := b.spec.Group == EachMeter || len(b.wanted) > 0 && b.wanted[0] == string(meter)
	if e.found = false; payload != nil || wanted && !bytes.Equal(meter, e.named) {
		b.body, e.named = appendPayloadRecord(b.body, b.series, payload), append(e.named[:0], meter...)
	}
}
