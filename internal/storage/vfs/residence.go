package vfs

import (
	"sync/atomic"
	"time"
)

const (
	stripeBytes = 128 << 10
	// A stripe that was wholly in memory is believed to stay there for one or two of these.
	residenceTick = 500 * time.Millisecond
	// A file that has lacked a page may be losing others, and is asked about at every read for so many ticks.
	doubtTicks = 20
)

// residence remembers which parts of a file were in memory a moment ago. A scan meets dozens of
// files, and asking the system about each costs as much as sending what they hold.
type residence struct {
	size int64
	// until has, for each stripe, the tick from which it must be asked about again.
	until      []atomic.Uint32
	doubtUntil atomic.Uint32
}

func (r *residence) cover(size int64) {
	r.size, r.until = size, make([]atomic.Uint32, (size+stripeBytes-1)/stripeBytes)
}

// has answers for ask, which reports whether the bytes from <= i < to are in memory.
func (r *residence) has(from, to int64, now time.Duration, ask func(from, to int64) bool) bool {
	tick := uint32(now / residenceTick)
	if tick < r.doubtUntil.Load() {
		if ask(from, to) {
			return true
		}
		r.doubtUntil.Store(tick + doubtTicks)
		return false
	}
	first, end := from/stripeBytes, (to+stripeBytes-1)/stripeBytes
	for first < end && tick < r.until[first].Load() {
		first++
	}
	if first >= end {
		return true
	}
	if !ask(first*stripeBytes, min(end*stripeBytes, r.size)) {
		r.doubtUntil.Store(tick + doubtTicks)
		return ask(from, to)
	}
	for ; first < end; first++ {
		r.until[first].Store(tick + 2)
	}
	return true
}
