package route

import (
	"errors"
	"slices"
	"time"

	"meterline/internal/caller/follow"
	"meterline/internal/points/keys"
)

// Each core fetches a few copies at once, since answers share the links with them. A client that is already
// behind gets few turns, and fetches one more a core for each latenessPerFill by which its timers are late.
const (
	usualFills, maxFills = 4, 32
	latenessPerFill      = 2 * time.Millisecond
)

// fill fetches a new copy by an ordinary scan.
type fill struct {
	order   *follow.Fill
	query   *Query
	builder *follow.Builder
}

func (f *Follower) stepFills() {
	f.fills = slices.DeleteFunc(f.fills, f.stepFill)
	for len(f.fills) < min(f.cores*(usualFills+int(f.lateness/latenessPerFill)), maxFills) {
		order := f.shelf.NextFill()
		if order == nil {
			return
		}
		next := &fill{order: order, builder: follow.NewBuilder(order.Feeder, order.From)}
		next.query = f.router.Query(f.net, Request{Spans: []keys.Span{keys.Feeders(order.Feeder, order.Feeder)}, From: order.From, To: keys.MaxTime})
		// It does not stand in line behind the queries that it will relieve.
		next.query.admitted, next.query.passed, next.query.forCopy = true, true, true
		next.query.all.scan.opened = next.cover
		if !f.stepFill(next) {
			f.fills = append(f.fills, next)
		}
	}
}

func (fl *fill) cover(f *frame) { fl.builder.Cover(f.selection.Span, f.at) }

// stepFill reports whether the fill has ended.
func (f *Follower) stepFill(fl *fill) bool {
	q := fl.query
	q.Step(f.now)
	state := waiting
	for s := q.all.scan; q.err == nil; {
		if state = s.next(); state != ready {
			break
		}
		b := &s.blocks.clipped
		q.waiting, q.err = false, fl.builder.Add(b.series, b.block, b.from, b.to)
	}
	if !f.shelf.Grow(f.now, fl.order, fl.builder.Bytes()) {
		q.fail(follow.ErrTooLarge)
	}
	if state != finished && q.err == nil {
		f.wake = min(f.wake, q.Wake())
		return false
	}
	made := fl.builder.Finish()
	if q.Close(q.err); q.err != nil {
		made = nil
	}
	if errors.Is(q.err, follow.ErrTooLarge) {
		f.shelf.Shun(f.now, fl.order.Feeder)
	}
	f.shelf.Filled(f.now, fl.order, made, q.trace.Bytes, f.router.chance())
	return true
}

func (r *Router) chance() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rand.Float64()
}
