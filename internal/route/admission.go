package route

import (
	"fmt"
	"time"

	"meterline/internal/keys"
)

// Refusing a scan costs a node nearly as much as serving a small one, and a
// query that loses one of its scans has wasted the others. So once a node has
// said that it is overloaded, a client keeps a window for it: the scans that may
// await its answer. A new query that needs a range whose keepers' windows are all
// full ends before anything is sent. A standing queue opens a window too, since
// it may be in this client, where the node cannot see it.
const (
	minWindow = 4
	// A refusal narrows a window by one, and so many answers widen it by one.
	answersToWiden = 32
	// windowLife is how long a window is kept after it last turned a new query away.
	windowLife = time.Second
	// admittedSlack is how many times over a window a query may go once it has begun.
	admittedSlack = 2
	// A queue stands when answers have taken over lateAfter for latePatience, with no
	// break longer than lateMemory, and with more than longQueue scans behind them.
	lateAfter, latePatience, lateMemory = 100 * time.Millisecond, 500 * time.Millisecond, 200 * time.Millisecond
	longQueue                           = 64
)

type window struct {
	// silent counts the scans that have had no frame yet.
	silent  int
	width   int
	answers int
	until   time.Duration
	// The latest run of late answers.
	lateFrom, lateAt time.Duration
	answeredAt       time.Duration
}

func (w *window) full(now time.Duration, slack int) bool {
	return now < w.until && w.silent >= slack*w.width
}

// settle notes that a scan is no longer silent.
func (w *window) settle(call *Call) {
	if call.silent {
		call.silent, w.silent = false, max(w.silent-1, 0)
	}
}

// answered notes the first good frame of a scan.
func (h *health) answered(now time.Duration, w *window, call *Call) {
	w.answeredAt = now
	if w.settle(call); now-call.started > lateAfter && w.silent > longQueue {
		if now-w.lateAt > lateMemory {
			w.lateFrom = now
		}
		if w.lateAt = now; now-w.lateFrom > latePatience {
			h.narrow(now, w)
		}
		return
	}
	if 2*w.silent < w.width {
		return // a window that is hardly used proves nothing about a wider one
	}
	if w.answers++; w.answers == answersToWiden {
		w.answers, w.width = 0, w.width+1
	}
}

// overloaded notes that a node has refused a scan for overload.
func (r *Router) overloaded(now time.Duration, addr string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.health.narrow(now, &r.health.node(addr).window)
}

func (h *health) narrow(now time.Duration, w *window) {
	if now >= w.until {
		w.width = w.silent
	}
	w.width, w.until = max(min(w.width, w.silent)-1, minWindow), now+windowLife
	h.windowsUntil.set(w.until)
}

// crowded reports whether some of the keepers have full windows, and the rest are suspects.
func (r *Router) crowded(now time.Duration, keepers []string, slack int) bool {
	if !r.hasWindows(now) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	h, full := &r.health, false
	for _, addr := range keepers {
		if n := h.node(addr); !n.suspect() {
			if full = n.window.full(now, slack); !full {
				return false
			}
		}
	}
	return full
}

// queueing reports whether a node is working through a long queue of this client's scans.
func (r *Router) queueing(now time.Duration, addr string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := &r.health.node(addr).window
	return w.silent > longQueue && now-w.answeredAt < lateAfter
}

// prolong keeps the windows that have just turned a new query away.
func (r *Router) prolong(now time.Duration, keepers []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, addr := range keepers {
		if w := &r.health.node(addr).window; now < w.until {
			w.until = now + windowLife
			r.health.windowsUntil.set(w.until)
		}
	}
}

func (r *Router) hasWindows(now time.Duration) bool {
	return now < r.health.windowsUntil.get()
}

// admit fails a new query whose first scans would meet a crowded range. A
// partial one goes ahead, since it wants whatever the other ranges hold.
func (q *Query) admit() {
	if q.partial || !q.router.hasWindows(q.now) {
		return
	}
	spans := q.spans[:min(len(q.spans), 1)]
	if len(q.meters) > 0 {
		spans = []keys.Span{keys.Directory(q.meters[0])}
		for _, feeder := range q.router.guess(q.meters[0]) {
			if span := keys.Meter(feeder, q.meters[0]); q.admits(span) {
				spans = append(spans, span)
			}
		}
	}
	for _, span := range spans {
		for range legsAhead {
			at := q.router.lookup(span.Start)
			if keepers := at.keepers(q.now); q.router.crowded(q.now, keepers, 1) {
				q.router.prolong(q.now, keepers)
				q.fail(fmt.Errorf("%w: range %s: %s", ErrUnavailable, at.route.ID, crowdedText))
				return
			}
			if span.Start = at.span.End; span.Empty() {
				break
			}
		}
	}
}

const crowdedText = "overloaded, so no more is asked of it until it has answered earlier queries"

// keepers leaves out one that is shunned.
func (at *place) keepers(now time.Duration) []string {
	if at.route == nil {
		return nil
	}
	keepers := make([]string, 0, len(at.route.Seats))
	for _, seat := range at.route.Seats {
		if seat.Keeper && (seat.Node.Addr != at.shunned || now >= at.shunnedUntil) {
			keepers = append(keepers, seat.Node.Addr)
		}
	}
	return keepers
}
