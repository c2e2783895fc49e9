package wal

import (
	"encoding/binary"

	"meterline/internal/cluster"
)

// fillerGroup is no range's id. It never has all its facts, so a replay leaves it out.
const fillerGroup cluster.RangeID = 0

// newFiller returns a unit that says nothing, and reaches from position to the end of a block.
func newFiller(position, origin, blockBytes int64) *unit {
	u := newUnit(position)
	u.filler = true
	u.frame = binary.LittleEndian.AppendUint64(append(u.frame, byte(recordMeta)), uint64(fillerGroup))
	// The size always takes two bytes, which is a valid varint however small it is.
	u.frame = append(u.frame, 0, 0)
	size := (blockBytes - (u.end()-origin)%blockBytes) % blockBytes
	u.frame[len(u.frame)-2], u.frame[len(u.frame)-1] = byte(size)|0x80, byte(size>>7)
	for range size {
		u.frame = append(u.frame, 0xff)
	}
	return u
}
