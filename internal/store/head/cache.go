package head

import (
	"bytes"
	"sync"
	"sync/atomic"

	"meterline/internal/block"
	"meterline/internal/store/run"
)

const (
	cacheSlots = 1 << 17
	// maxCachedBytes bounds a block in the cache, and so the cache.
	maxCachedBytes = 768
)

// Family makes one machine's heads, and holds what they share.
type Family struct {
	blockPoints int
	serial      atomic.Uint64
	// cache keeps loose points as scans last encoded them. Encoding is most of
	// the cost of reading a head, and a busy feeder is read many times between
	// two readings. An entry names the exact state of its stream, so it is never stale.
	cache func() *[cacheSlots]atomic.Pointer[encodedTail]
}

// NewFamily returns a Family whose heads seal blocks of up to blockPoints.
func NewFamily(blockPoints int) *Family {
	return &Family{blockPoints: blockPoints, cache: sync.OnceValue(func() *[cacheSlots]atomic.Pointer[encodedTail] {
		return new([cacheSlots]atomic.Pointer[encodedTail])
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

func (c *Cursor) cachedTail(s *copiedStream, from int64) run.Run {
	state := streamState{c.head.serial, s.id, s.sealed, s.count}
	// Neighbouring ids get neighbouring slots, so a feeder does not evict itself.
	slot := &c.head.family.cache()[(state.head*0x9e3779b1+uint64(s.id))%cacheSlots]
	tail := slot.Load()
	if tail == nil || tail.streamState != state || tail.from > from {
		r := c.looseTail(s, from)
		c.encoded = block.Append(c.encoded[:0], r.Times, r.Values)
		tail = &encodedTail{state, from, r.First, bytes.Clone(c.encoded)}
		if len(tail.block) <= maxCachedBytes {
			slot.Store(tail)
		}
	}
	return run.Run{Series: s.name, First: tail.first, Last: s.newest, Block: tail.block}
}
