package attributes

import (
	"slices"

	"meterline/internal/caller/settle"
	"meterline/internal/points/attribute"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Delete is the attributes' part of a delete of some meters.
type Delete struct {
	*Store
	Meters []string
	// Feeders, unless it is empty, keeps it to the rows that name one of those. They ascend.
	Feeders keys.Spans
	// Before spares the loads from that number on.
	Before int64
	// Draw differs from that of any other delete.
	Draw float64
}

// Reach returns the Before that takes all the entries which it has now.
func (d Delete) Reach() (before int64, err error) {
	err = d.Each(d.Meters, func(m attribute.Meter) bool {
		for _, e := range m {
			before = max(before, e.Load+1)
		}
		return true
	})
	return before, err
}

// Run is safe to repeat. The index goes first, since only the entries lead to it.
func (d Delete) Run() error {
	if d.Before == 0 {
		return nil // it had nothing in reach
	}
	var index, rows keys.Spans
	if err := d.Each(d.Meters, func(m attribute.Meter) bool {
		ofIndex, ofRows := d.spansOf(m)
		index, rows = append(index, ofIndex...), append(rows, ofRows...)
		return true
	}); err != nil || len(rows) == 0 {
		return err
	}
	if err := d.erase(index, keys.MaxTime); err != nil {
		return err
	}
	// A load whose entries outlast the next step sees this, and writes its index again.
	if err := d.Stir(d.Draw); err != nil {
		return err
	}
	return d.erase(rows, d.Before)
}

// Stir puts a new number in the catalog, which is then InUse.
func (s *Store) Stir(draw float64) error {
	var mark batch.Builder
	mark.Add(keys.AppendRecord(nil, keys.SpaceAttributes, "", "", ""), 0, draw)
	return s.write(&mark)
}

// spansOf leaves the index of a meter that keeps any entry.
func (d Delete) spansOf(m attribute.Meter) (index, rows keys.Spans) {
	whole := true
	for _, e := range m {
		takes := len(d.Feeders) == 0 || e.Feeder != "" && len(d.Feeders.Near(keys.Feeders(e.Feeder, e.Feeder))) > 0
		if whole = whole && takes && e.Load < d.Before; takes {
			rows = append(rows, keys.RecordsOn(keys.SpaceAttributes, e.Meter, e.Feeder))
		}
		for cell := range e.Cells {
			index = append(index, indexSpan(cell, e.Meter))
		}
	}
	if !whole {
		return nil, rows
	}
	return index, keys.Spans{keys.Records(keys.SpaceAttributes, m[0].Meter)}
}

func (d Delete) erase(spans keys.Spans, to int64) error {
	for some := range slices.Chunk(spans.Disjoint(), protocol.MaxEraseSpans) {
		if err := settle.Tell(d.Cluster, protocol.EraseRequest{Note: "attributes of deleted meters", Spans: some, From: keys.MinTime, To: to}); err != nil {
			return err
		}
	}
	return nil
}
