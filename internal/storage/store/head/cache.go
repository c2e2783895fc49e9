package head

import (
	"bytes"
	"sync"
	"sync/atomic"

	"meterline/internal/points/run"
)

const (
	cacheSlots = 1 << 17
	// maxCachedBytes bounds a block in the cache, and so the cache.
	maxCachedBytes = 1024
)

// Family makes one machine's heads, and holds what they share.
type Family struct {
	blockPoints int
	serial      atomic.Uint64
	// cache keeps loose points as scans last encoded them. Encoding is most of
	// the cost of reading a head, and a busy feeder is read many times between
	// two readings. An entry names the exact state of its stream, so it is never stale.
	cache func() *[cacheSlots]cacheSlot
}

// NewFamily returns a Family whose heads seal blocks of up to blockPoints.
func NewFamily(blockPoints int) *Family {
	return &Family{blockPoints: blockPoints, cache: sync.OnceValue(func() *[cacheSlots]cacheSlot {
		return new([cacheSlots]cacheSlot)
	})}
}

// streamState identifies a stream's contents: count only rises until sealed changes.
type streamState struct {
	head   uint64
	series id
	sealed ref
	count  uint16
}

// encodedTail is all of a stream's loose points from a time on.
type encodedTail struct {
	streamState
	from, first int64
	block       []byte
}

type cacheSlot struct {
	tail atomic.Pointer[encodedTail]
	// asked is a hash of the state last asked for. Only the second time makes an
	// entry, since most states are read once or never.
	asked atomic.Uint64
}

// cachedTail is looseTail, for a cursor that encodes.
func (c *Cursor) cachedTail(s *copiedStream, from int64) {
	state := streamState{c.head.serial, s.id, s.sealed, s.count}
	// Neighbouring ids get neighbouring slots, so a feeder does not evict itself.
	series := state.head*0x9e3779b1 + uint64(s.id)
	slot, hash := &c.head.family.cache()[series%cacheSlots], series<<16|uint64(s.count)
	if slot.asked.Load() != hash {
		slot.asked.Store(hash)
		c.looseTail(s, from)
		return
	}
	if tail := slot.tail.Load(); tail != nil && tail.streamState == state && tail.from <= from {
		c.tail = run.Run{Series: s.name, First: tail.first, Last: s.newest, Block: tail.block}
		return
	}
	if c.looseTail(s, from); len(c.tail.Block) <= maxCachedBytes {
		slot.tail.Store(&encodedTail{state, from, c.tail.First, bytes.Clone(c.tail.Block)})
	}
}
