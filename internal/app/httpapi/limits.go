package httpapi

import (
	"sync/atomic"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

// limits bound what one request can cost.
type limits struct {
	// bodyBytes bounds a body, before and after decompression.
	bodyBytes int
	// heldPoints is how much of an answer is kept while finding out whether it is partial.
	heldPoints int
	// slowPeer is the time to send a body, or to take one piece of an answer.
	slowPeer time.Duration
	// patience is how long a write waits for the cluster, as collectors give up
	// after 5 s, and how long a stalled reader may keep memory that is short.
	patience time.Duration
}

var defaultLimits = limits{bodyBytes: 32 << 20, heldPoints: 1 << 20, slowPeer: 30 * time.Second, patience: 3500 * time.Millisecond}

// pool lends memory. A request waits for it only briefly.
type pool struct {
	limit           int64
	requests, bytes atomic.Int64
	// small is the part of bytes that is lent to requests other than large ones.
	small atomic.Int64
	// parts is what totals hold that may yet need their whole share.
	parts atomic.Int64
	// waiting counts the requests that lack room.
	waiting atomic.Int64
	// deniedAt is when a request last found no room.
	deniedAt atomic.Pointer[time.Time]
}

// short reports whether the pool is half used.
func (p *pool) short() bool { return p.bytes.Load() > p.limit/2 }

// bulkLimit is how far large requests may fill the pool.
func (p *pool) bulkLimit() int64 { return p.limit - p.limit/4 }

// lease is one request's share of a pool, and its place at the door.
type lease struct {
	pool  *pool
	class flow.Class
	pass  *admission.Pass
	// small is its part of the pool's.
	bytes, small int64
	released     bool
	// turn is set while it has one.
	turn *admission.Turn
	// A query's memory follows the bytes that it has received. It has covered so much, and may need overhead beyond queryMemory.
	received, covered, overhead int
	// part is what it counts for in the pool's parts.
	part int64
}

func (p *pool) lease() *lease {
	p.requests.Add(1)
	return &lease{pool: p}
}

// grow takes more memory or, if bytes is negative, gives some back. Large requests leave a quarter to the others.
// One that is alone always has room, so no request is refused for ever, and the others then still have their quarter.
func (l *lease) grow(bytes int) error {
	limit, more := l.pool.limit, int64(bytes)
	small := l.bytes + more
	if l.class == flow.Bulk {
		limit, small = l.pool.bulkLimit(), 0
	}
	total, allSmall := l.pool.bytes.Add(more), l.pool.small.Add(small-l.small)
	inOwnQuarter := l.class != flow.Bulk && allSmall <= limit/4
	if more > 0 && total > limit && total > l.bytes+more && !inOwnQuarter {
		l.pool.bytes.Add(-more)
		l.pool.small.Add(l.small - small)
		l.pool.deniedAt.Store(new(time.Now()))
		return errBusy
	}
	l.bytes, l.small = l.bytes+more, small
	return nil
}

// So many requests may wait for those before them to end, or to give way.
const maxWaiting, roomWait, roomPoll = 16, 2 * time.Second, 5 * time.Millisecond

// growSoon is grow for a request that has little to lose by waiting.
func (l *lease) growSoon(bytes int) error {
	if bytes <= smallMemory {
		return l.grow(bytes)
	}
	return l.Charge(bytes)
}

// Charge implements admission.Account.
func (l *lease) Charge(bytes int) error {
	err := l.grow(bytes)
	if err == nil {
		return nil
	}
	defer l.pool.waiting.Add(-1)
	if l.pool.waiting.Add(1) > maxWaiting {
		return err
	}
	l.turn.Aside(func() {
		for began := time.Now(); err != nil && time.Since(began) < roomWait; err = l.grow(bytes) {
			time.Sleep(roomPoll)
		}
	})
	return err
}

// cover brings the memory for an answer up to so many bytes.
func (l *lease) cover(bytes int) error {
	if bytes <= l.covered {
		return nil
	}
	bytes = l.safeShare(bytes)
	if err := l.growSoon(bytes - l.covered); err != nil {
		return err
	}
	if l.covered = bytes; bytes >= l.wholeShare() {
		l.setPart(0)
	}
	return nil
}

func (l *lease) wholeShare() int { return queryMemory + l.overhead }

// safeShare returns how much a query should take if it needs so many bytes now.
// Totals that each hold a part and wait for the rest would deadlock. So their parts together
// leave room for one whole share, and a total whose part does not fit takes its whole share instead.
func (l *lease) safeShare(bytes int) int {
	if l.overhead == 0 || bytes <= smallMemory || bytes >= l.wholeShare() {
		return bytes
	}
	room := l.pool.bulkLimit() - int64(l.wholeShare()) - maxWaiting*smallMemory
	if before := l.part; l.setPart(int64(bytes)) > room {
		l.setPart(before)
		return l.wholeShare()
	}
	return bytes
}

// setPart returns the sum of all parts.
func (l *lease) setPart(bytes int64) int64 {
	more := bytes - l.part
	l.part = bytes
	return l.pool.parts.Add(more)
}

// Received implements admission.Account.
func (l *lease) Received(bytes int) error {
	if l.received += bytes; replyGrowth*l.received < queryMemory {
		return l.cover(replyGrowth * l.received)
	}
	return l.cover(l.wholeShare())
}

// InTheWay implements admission.Account.
func (l *lease) InTheWay() bool {
	p := l.pool
	return l.bytes > smallMemory && (p.waiting.Load() > 0 || p.bytes.Load()+queryMemory > p.bulkLimit())
}

// Wanted implements admission.Account. Small leases matter only when there are enough to fill a quarter of the pool.
func (l *lease) Wanted() bool {
	p := l.pool
	denied := p.deniedAt.Load()
	return denied != nil && time.Since(*denied) < time.Second && (l.bytes > smallMemory || p.requests.Load()*smallMemory > p.limit/4)
}

// release may be repeated.
func (l *lease) release() {
	if l.released {
		return
	}
	l.released = true
	l.pass.End()
	l.pool.bytes.Add(-l.bytes)
	l.pool.small.Add(-l.small)
	l.setPart(0)
	l.pool.requests.Add(-1)
}
