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

// pool lends memory. Only the door waits for it, and briefly, so requests cannot deadlock over it.
type pool struct {
	limit           int64
	requests, bytes atomic.Int64
	// small is the part of bytes that is lent to requests other than large ones.
	small atomic.Int64
	// waiting counts the requests at the door.
	waiting atomic.Int64
}

// short reports whether the pool is half used.
func (p *pool) short() bool { return p.bytes.Load() > p.limit/2 }

// lease is one request's share of a pool, and its place at the door.
type lease struct {
	pool  *pool
	class flow.Class
	pass  *admission.Pass
	// small is its part of the pool's.
	bytes, small int64
	released     bool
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
		limit, small = limit-limit/4, 0
	}
	total, allSmall := l.pool.bytes.Add(more), l.pool.small.Add(small-l.small)
	inOwnQuarter := l.class != flow.Bulk && allSmall <= limit/4
	if more > 0 && total > limit && total > l.bytes+more && !inOwnQuarter {
		l.pool.bytes.Add(-more)
		l.pool.small.Add(l.small - small)
		return errBusy
	}
	l.bytes, l.small = l.bytes+more, small
	return nil
}

// spare is grow for what a request can do without. It never makes the pool short, which would cost others their time or place.
func (l *lease) spare(bytes int) bool {
	return (bytes <= 0 || l.pool.bytes.Load()+int64(bytes) <= l.pool.limit/2) && l.grow(bytes) == nil
}

// The least budget has room for only one total. So a few may wait for those before them, of which the last may already have been answered.
const maxWaiting, roomWait, roomPoll = 16, 2 * time.Second, 5 * time.Millisecond

// growSoon is grow for a request at the door.
func (l *lease) growSoon(bytes int) error {
	err := l.grow(bytes)
	if err == nil || bytes < totalOverhead {
		return err
	}
	defer l.pool.waiting.Add(-1)
	if l.pool.waiting.Add(1) > maxWaiting {
		return err
	}
	for began := time.Now(); err != nil && time.Since(began) < roomWait; err = l.grow(bytes) {
		time.Sleep(roomPoll)
	}
	return err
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
	l.pool.requests.Add(-1)
}
