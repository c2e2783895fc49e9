package head

import "meterline/internal/points/batch"

// Lineage is the same for a head and those of its successors that know its series.
func (h *Head) Lineage() uint64 { return h.table.lineage }

// Unusual is a series of a batch that may be more than a known one's next readings. Its slices are only lent.
type Unusual struct {
	Position uint32
	Series   []byte
	Times    []int64
	Values   []float64
	// Stranger says that the head's lineage has not seen the series, and Late that it has seen it at the first of Times or later.
	Stranger, Late bool
}

// FindUnusual calls report, in order, for each series of b that is a stranger, is late, or has a point no later than floor. Report must not call h.
func (h *Head) FindUnusual(b batch.Batch, floor int64, report func(*Unusual)) {
	var lent struct {
		Unusual
		time  [1]int64
		value [1]float64
	}
	t := h.table
	note := func(position uint32, i id, series []byte, times []int64, values []float64) {
		if late := i != none && times[0] <= t.row(i).newest; late || i == none || times[0] <= floor {
			lent.Unusual = Unusual{position, series, times, values, i == none, late}
			report(&lent.Unusual)
		}
	}
	t.identifyAll(b, func(first uint32, readings []batch.Reading, ids []id) {
		for j, i := range ids {
			if r := &readings[j]; i == none || r.Time <= max(floor, t.row(i).newest) {
				lent.time[0], lent.value[0] = r.Time, r.Value()
				note(first+uint32(j), i, r.Key().Series(), lent.time[:], lent.value[:])
			}
		}
	}, note)
}

// Strangers calls report, in order, with the position and key of each series
// of b that neither h nor a predecessor has seen. Report must not call h.
func (h *Head) Strangers(b batch.Batch, report func(position uint32, series []byte)) {
	h.table.identifyAll(b, func(first uint32, readings []batch.Reading, ids []id) {
		for j, i := range ids {
			if i == none {
				report(first+uint32(j), readings[j].Key().Series())
			}
		}
	}, func(position uint32, i id, series []byte, _ []int64, _ []float64) {
		if i == none {
			report(position, series)
		}
	})
}

// lockedSeries is about how many series a reader visits without letting the writer in.
const lockedSeries = 128

// identifyAll is Batch.Walk with the positions and ids of the series. It holds the lock during each call.
func (t *table) identifyAll(b batch.Batch, readings func(first uint32, readings []batch.Reading, ids []id),
	other func(position uint32, i id, series []byte, times []int64, values []float64)) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var state struct {
		walk               walk
		position, lockedAt uint32
		key                batch.ShortKey
		ids                [batch.MaxReadings]id
	}
	state.walk = walkOf(b)
	advance := func(series int) {
		if state.position += uint32(series); state.position-state.lockedAt >= lockedSeries {
			state.lockedAt = state.position
			t.mu.RUnlock()
			t.mu.RLock()
		}
	}
	b.Walk(func(some []batch.Reading) {
		ids := state.ids[:len(some)]
		t.resolve(some, ids, &state.walk, false)
		readings(state.position, some, ids)
		advance(len(some))
	}, func(series []byte, times []int64, values []float64) {
		other(state.position, t.find(nameOf(series, &state.key), &state.walk), series, times, values)
		advance(1)
	})
}
