package route

import (
	"cmp"
	"fmt"
	"time"

	"meterline/internal/protocol"
)

// A client that is short of CPU or bandwidth finds every node slow. In a large
// cluster no one node has enough of its calls for that to show, and racing them
// all would keep it behind for good. So it also watches its reads as a whole, by
// the calls that cost a node little: searches and brief scans. One that makes none goes by its other scans.
const (
	// promptWait and less is no sign of anything.
	promptWait = 50 * time.Millisecond
	// Reads are given longer only while more than fewOpen are silent.
	fewOpen         = 16
	maxReadSlowness = 1500 * time.Millisecond
	// New queries are limited once the usual wait has been over behindAfter for as long again.
	behindAfter = 200 * time.Millisecond
	// They wait for room while the limit is no older than a hiccup, and then are refused at once.
	hiccup = 3 * time.Second
	// farthest is the most of a wait that is put down to distance.
	farthest = 400 * time.Millisecond
	// Far enough behind, every call is given up before its answer and no wait is ever seen.
	// So they are also limited when more than swamped calls are open and no answer comes.
	swamped = 1024
	// Whatever the limit, one query is let through about this often, to find out how things stand.
	trickleEvery = 50 * time.Millisecond
)

// backlog is the state of all of a client's reads. Router.mu guards it.
type backlog struct {
	// open counts the scans and searches that have had no answer yet.
	open int
	// busyFrom is when open last rose from zero.
	busyFrom time.Duration
	// unheard means that it has been swamped, and no answer has come since.
	unheard bool
	// usual is about the 30th percentile of the wait, so a few slow nodes do not move it.
	usual      time.Duration
	answeredAt time.Duration
	cheapAt    time.Duration
	lateFrom   time.Duration
	// quickest is the best wait ever seen. It is left out of all, so that distance does not pass for a queue.
	quickest time.Duration
	// While the limit lasts, a query may begin only if fewer than width calls are open.
	width        int
	refusedAt    time.Duration
	trickleAt    time.Duration
	limitedFrom  time.Duration
	limitedUntil time.Duration
	slowness     published
}

func (b *backlog) add(call *Call) {
	if call.Method == protocol.MethodScan || call.Method == protocol.MethodLocate {
		if b.open, call.backlogged = b.open+1, true; b.open == 1 {
			b.busyFrom = call.started
		}
	}
}

// settle notes that a call has been answered or given up.
func (b *backlog) settle(now time.Duration, call *Call) {
	if !call.backlogged {
		return
	}
	b.open, call.backlogged = b.open-1, false
	if now-b.answeredAt > latePatience {
		b.usual, b.lateFrom = promptWait, now
	}
	if call.answered {
		b.answeredAt, b.unheard = now, false
		b.quickest = min(cmp.Or(b.quickest, farthest), call.latency)
		b.resize(now, call.latency-b.quickest)
		cheap := call.Brief || call.Method == protocol.MethodLocate
		if cheap {
			b.cheapAt = now
		}
		if cheap || now-b.cheapAt > lateMemory {
			b.observe(now, call.latency-b.quickest)
		}
	}
	var slowness time.Duration
	if b.open > fewOpen {
		slowness = min(slowFactor*max(b.usual-promptWait, 0), maxReadSlowness)
	}
	b.slowness.set(slowness)
}

func (b *backlog) observe(now, wait time.Duration) {
	if wait > b.usual {
		b.usual = max(b.usual+b.usual/8, promptWait)
	} else {
		b.usual = max(b.usual-b.usual/4, promptWait)
	}
	switch {
	case b.usual < behindAfter || b.open <= longQueue:
		b.lateFrom = now
	case now-b.lateFrom > behindAfter:
		b.limit(now)
	}
}

// resize brings the width to where half of the answers are late. Prompt ones let the
// limit end, so calls that wait for a failed range cannot keep other queries out.
func (b *backlog) resize(now, wait time.Duration) {
	switch {
	case now >= b.limitedUntil:
	case wait > lateAfter:
		if b.width = max(b.width-1, fewOpen); now-b.refusedAt < latePatience {
			b.limit(now)
		}
	case 2*b.open >= b.width:
		b.width++
	}
}

// behind reports whether a new query must be held back, and whether that has gone on too long to be worth a wait.
func (r *Router) behind(now time.Duration) (held, lasting bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := &r.backlog
	b.unheard = b.unheard && now < b.limitedUntil || b.open > swamped && now-max(b.answeredAt, b.busyFrom) > latePatience
	if b.unheard {
		b.limit(now)
		b.limitedFrom = now // it may be an outage, which could end at any moment
	}
	if now < b.limitedUntil && b.open >= b.width && now < b.trickleAt {
		b.refusedAt = now
		return true, now-b.limitedFrom > hiccup
	}
	if now < b.limitedUntil {
		b.trickleAt = now + time.Duration(r.rand.Int64N(int64(2*trickleEvery)))
	}
	return false, false
}

// awaitRoom reports whether a new query may begin. If not, it has failed or will try again.
func (q *Query) awaitRoom() bool {
	held, lasting := q.router.behind(q.now)
	if held && (lasting || q.impatient(0)) {
		q.Close(fmt.Errorf("%w: %s", ErrUnavailable, behindText))
	} else if held {
		q.due(q.now + q.backoff(20*time.Millisecond, maxSleep, q.holds))
		q.holds++
	}
	return !held
}

// limit begins the limit, or prolongs it.
func (b *backlog) limit(now time.Duration) {
	if now >= b.limitedUntil {
		b.width, b.limitedFrom = longQueue, now
	}
	b.limitedUntil = now + latePatience
}

const behindText = "this client is overloaded: most of its reads are late or unanswered, so it starts no more for now"
