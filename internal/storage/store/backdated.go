package store

import (
	"slices"

	"meterline/internal/points/keys"
)

const maxBackdates = 64

// backdates tell a reader whether retention may have taken a point that was written while it read. They are kept only in memory.
// Both fields ascend. The list is replaced, never changed.
type backdates []backdate

// backdate says that the writes after those of the one before, and through an index, had no point before a time.
type backdate struct {
	through  uint64
	earliest int64
}

// unknownThrough is for writes that the store has not seen.
func unknownThrough(index uint64) backdates { return backdates{{index, keys.MinTime}} }

func (b backdates) with(next backdate) backdates {
	b = append(slices.Clone(b[:b.before(next.earliest)]), next)
	if len(b) <= maxBackdates {
		return b
	}
	nearest := 1
	for i := 2; i < len(b); i++ {
		if uint64(b[i].earliest-b[i-1].earliest) < uint64(b[nearest].earliest-b[nearest-1].earliest) {
			nearest = i
		}
	}
	b[nearest-1].through = b[nearest].through
	return slices.Delete(b, nearest, nearest+1)
}

// expired makes one of those before a horizon, so that the room goes to the times that are kept.
func (b backdates) expired(horizon int64) backdates {
	n := b.before(horizon)
	if n == 0 {
		return b
	}
	return append(unknownThrough(b[n-1].through), b[n:]...)
}

func (b backdates) before(time int64) (n int) {
	for n < len(b) && b[n].earliest < time {
		n++
	}
	return n
}

// LastWrite returns an index after which no write has had a point before the end of the scan's times.
func (sc *Scan) LastWrite() uint64 {
	if sc.view.head.Earliest() < sc.reader.sel.To {
		return max(sc.through, sc.view.checkpoint+1)
	}
	if n := sc.view.backdates.before(sc.reader.sel.To); n > 0 {
		return sc.view.backdates[n-1].through
	}
	return 0
}
