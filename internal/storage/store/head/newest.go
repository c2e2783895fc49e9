package head

import (
	"slices"

	"meterline/internal/points/batch"
	"meterline/internal/points/run"
)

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

	head *Head
	id   id
}

// Held is working memory for Unusual.Held.
type Held struct {
	// Found and Values are in step with the series' times.
	Found  []bool
	Values []float64
	runs   []run.Run
	points run.Points
}

// Held finds the values that the head has at the series' times.
func (u *Unusual) Held(into *Held) error {
	into.Found, into.Values = append(into.Found[:0], make([]bool, len(u.Times))...), slices.Grow(into.Values[:0], len(u.Times))[:len(u.Times)]
	first, last := u.Times[0], u.Times[len(u.Times)-1]
	if !u.Late || u.head.stream(u.id) == nil {
		return nil
	}
	s := u.head.stream(u.id)
	if s.count > 0 && s.newest >= first {
		room := looseRooms.Get().(*looseRoom)
		points := s.decode(&u.head.arena, first, room)
		into.take(u.Times, points.times, points.form.floats(points.numbers))
		looseRooms.Put(room)
	}
	if !slices.Contains(into.Found, false) {
		return nil
	}
	into.runs = appendSealed(into.runs[:0], &u.head.arena, s.sealed, u.Series, first, last+1)
	for i := range into.runs {
		into.points.Reset()
		if err := into.points.Append(&into.runs[i]); err != nil {
			return err
		}
		into.take(u.Times, into.points.Times, into.points.Values)
	}
	return nil
}

// take leaves what has been found, since that arrived later.
func (h *Held) take(wanted, times []int64, values []float64) {
	for i, _ := slices.BinarySearch(wanted, times[0]); i < len(wanted) && wanted[i] <= times[len(times)-1]; i++ {
		if at, has := slices.BinarySearch(times, wanted[i]); has && !h.Found[i] {
			h.Found[i], h.Values[i] = true, values[at]
		}
	}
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
			lent.Unusual = Unusual{position, series, times, values, i == none, late, h, i}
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
