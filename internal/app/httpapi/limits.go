package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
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

// ErrBusy marks a request that was turned away for lack of room, and may be sent again.
var ErrBusy = errors.New("this node is busy")

var errBusy = fmt.Errorf("%w; try again, or try another node", ErrBusy)

// inLine keeps a crowd of requests parked. Each route has its own line, so a flood of reads holds up no write and no probe.
func inLine(handler http.Handler) http.Handler {
	line := admission.NewLine()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		line.Pass()
		handler.ServeHTTP(w, r)
	})
}

// admit is the door. It refuses a request, before anything is spent on it, if its class
// is behind at this node's cores or in the cluster, or if there is no memory for it.
func (a *API) admit(w http.ResponseWriter, l *lease, class flow.Class, bytes int) bool {
	err := a.enter(l, class, bytes)
	if err != nil {
		unavailable(w, err)
	}
	return err == nil
}

// Query passes work that reads the cluster through the same door as the API's own queries. memory is what it needs beyond any query's.
// The error of a refusal matches ErrBusy. The work has a core, which it must set aside while it waits for anything but the client: see admission.TurnOf.
func (a *API) Query(ctx context.Context, memory int, work func(context.Context) error) error {
	lease := a.queries.lease()
	defer lease.release()
	err := a.enter(lease, flow.Scan, smallMemory+memory)
	if err == nil {
		a.inTurn(ctx, flow.Scan, func(ctx context.Context, _ *admission.Turn) {
			err = work(admission.WithCharge(admission.WithSpare(ctx, lease.spare), lease.grow))
		})
	}
	return err
}

func (a *API) enter(l *lease, class flow.Class, bytes int) error {
	var why string
	switch l.class = class; {
	case a.config.Gate.Crowded(class):
		why = "its cores are taken"
	case class != flow.Bulk && a.clusterBusy(class): // vast queries stand in no line
		why = "the cluster is behind with its earlier requests"
	case l.growSoon(bytes) != nil:
		why = "its memory for requests is in use"
	default:
		return nil
	}
	time.Sleep(a.turnstiles[class].wait())
	return fmt.Errorf("%w: %s; try again, or try another node", ErrBusy, why)
}

// A refusal costs about as much as a small read, and senders who try again at once would spend the cores on nothing
// else. So beyond one in each refusalGap, refusals wait, though not for as long as a collector does.
const refusalGap, longestRefusal = 2 * time.Millisecond, 3 * time.Second

// turnstile spaces out one class's refusals.
type turnstile struct {
	mu   sync.Mutex
	pace flow.Pace
}

var clockStart = time.Now().Add(-time.Second)

// wait returns how long the next must be held back, which may be less than zero.
func (t *turnstile) wait() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(clockStart)
	t.pace.Spend(now, refusalGap, longestRefusal)
	return t.pace.Next() - now
}

// inTurn runs work that needs a core. It must wait for nothing but the client, unless it sets the turn aside.
func (a *API) inTurn(ctx context.Context, class flow.Class, work func(context.Context, *admission.Turn)) {
	turn := a.config.Gate.Enter(class)
	defer turn.Leave()
	work(admission.WithTurn(ctx, turn), turn)
}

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

// lease is one request's share of a pool.
type lease struct {
	pool  *pool
	class flow.Class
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
	l.pool.bytes.Add(-l.bytes)
	l.pool.small.Add(-l.small)
	l.pool.requests.Add(-1)
}
