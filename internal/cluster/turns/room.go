package turns

import (
	"maps"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

// A row takes rowBytes beside its keys.
const rowBytes = 40

// Rows decide verdicts, so a version's room never changes.
var (
	roomOfVersion4 = Room{Rows: 512 << 10, Unpaid: 4 << 20}
	roomOfVersion5 = Room{Rows: 512 << 10, Unpaid: 4 << 20, Yields: 4 << 20}
)

// RoomOfRegistration is how much of Room.Yields one writer may ask for at once.
const RoomOfRegistration = 1 << 20

// YieldBytes is about what a pair's yield takes of that.
func YieldBytes(pair string) int { return 2*rowBytes + 4*len(pair) }

func (r *Record) room() Room {
	if room, isSet := r.Room.Get(); isSet {
		return room
	}
	return roomOfVersion4
}

// WithRoomFor is for the simulator, and a new record. It has version 5's rules with other room for settled rows.
func (r *Record) WithRoomFor(bytes int) *Record {
	next, room := r.edit(), roomOfVersion5
	room.Rows = bytes
	format.Put(&next.Room, room)
	return next
}

// fit merges neighbours until the rows fit. A merged row also covers the keys between its meters, where no write ever takes the turn
// and no payment lowers From. So rows that are settled go first, then those that have yielded, and those that await a payment last.
func (room Room) fit(rows []Row, at whereabouts.Stamp) []Row {
	if bytesOf(rows) <= room.Rows {
		return rows
	}
	unpaid := func(row *Row) bool { return !row.Yielded && row.From == keys.MaxTime }
	merge := func(a, b Row) Row { return a.with(b, at) }
	spared, limit := room.latestYields(rows)
	limit += room.Rows + min(bytesOf(slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return !unpaid(&row) })), room.Unpaid)
	for _, alike := range []func(a, b *Row) bool{
		func(a, b *Row) bool {
			return a.From != keys.MaxTime && b.From != keys.MaxTime && !a.Yielded && !b.Yielded
		},
		func(a, b *Row) bool { return a.Yielded && b.Yielded },
		func(a, b *Row) bool { return !unpaid(a) && !unpaid(b) },
		func(_, _ *Row) bool { return true },
	} {
		for before := 0; before != len(rows) && bytesOf(rows) > limit; {
			before, rows = len(rows), mergePairs(rows, merge, func(a, b *Row) bool { return alike(a, b) && !spared(a) && !spared(b) })
		}
	}
	return rows
}

// latestYields picks the rows that are not to be merged, and returns what that costs. A write is on its way for each.
// Merged, its yields could cover its own pairs with a stamp later than its registration, and so turn it back at every try.
func (room Room) latestYields(rows []Row) (spared func(*Row) bool, bytes int) {
	costs := map[whereabouts.Stamp]int{}
	for i := range rows {
		if rows[i].Yielded {
			// It also keeps its neighbours apart.
			costs[rows[i].Turn] += bytesOf(rows[i:i+1]) + rowBytes + len(rows[max(i-1, 0)].End) + len(rows[min(i+1, len(rows)-1)].Start)
		}
	}
	since := ^whereabouts.Stamp(0)
	for _, turn := range slices.Backward(slices.Sorted(maps.Keys(costs))) {
		if bytes+costs[turn] > room.Yields {
			break
		}
		since, bytes = turn, bytes+costs[turn]
	}
	return func(row *Row) bool { return row.Yielded && row.Turn >= since }, bytes
}

func mergePairs[T any](all []T, merge func(a, b T) T, alike func(a, b *T) bool) []T {
	merged := all[:0]
	for i := 0; i < len(all); i++ {
		a := all[i]
		if i+1 < len(all) && alike(&a, &all[i+1]) {
			i++
			a = merge(a, all[i])
		}
		merged = append(merged, a)
	}
	return merged
}

func bytesOf(rows []Row) (bytes int) {
	for i := range rows {
		if bytes += rowBytes + len(rows[i].Start) + len(rows[i].End); !rows[i].Stay.IsZero() {
			bytes += stayBytes
		}
	}
	return bytes
}
