package route

import (
	"bytes"
	"slices"

	"meterline/internal/batch"
	"meterline/internal/keys"
)

// register writes the directory entries that leaders have asked for, and then
// lets their pieces go again. The entries take a writer of their own, because
// they may fall in a range to which this round sends points.
func (r *rounds) register() {
	if r.registration != nil {
		r.registration.step(true)
		r.fail(r.registration.failure)
		if !r.registration.complete() {
			return
		}
		for _, p := range r.registering {
			p.unregistered, p.registered = nil, true
			p.tried, p.nextAt, p.relayed = nil, 0, false
		}
		r.registration.close()
		r.registration, r.registering = nil, nil
	}
	for _, p := range r.pieces {
		if p.unregistered != nil {
			r.registering = append(r.registering, p)
		}
	}
	if len(r.registering) == 0 {
		return
	}
	entries := new(batch.Builder)
	for _, p := range r.registering {
		addEntries(entries, p.batch, p.unregistered)
	}
	r.registration = &rounds{repeatable: true}
	r.registration.init(r.env, entries)
	r.registration.step(true)
}

// addEntries adds the directory entries of the series at the given positions in a batch.
func addEntries(entries *batch.Builder, points batch.Batch, positions []uint32) {
	slices.Sort(positions)
	positions = slices.Compact(positions)
	var entry, last []byte
	reader := points.Reader()
	for i := uint32(0); len(positions) > 0 && reader.Next(); i++ {
		if i != positions[0] {
			continue
		}
		positions = positions[1:]
		if entry = keys.AppendDirectoryEntry(entry[:0], reader.Series()); !bytes.Equal(entry, last) {
			entries.Add(entry, 0, 0)
			entry, last = last, entry
		}
	}
}
