package read

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"meterline/internal/caller/follow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/keys"
)

// Each core fetches a few copies at once, since answers share the links with them. A client that is already
// behind gets few turns, and fetches one more a core for each latenessPerFill by which its timers are late.
const (
	usualFills, maxFills = 4, 32
	latenessPerFill      = 2 * time.Millisecond
)

// fill fetches a new copy by an ordinary scan. It is an Operation with a driver of its own. A client that is short of CPU
// gives each driver the same share, so if the Follower's did this work, neither fills nor waves would get enough.
type fill struct {
	*Query
	order   *follow.Fill
	builder *follow.Builder
	// tell wakes the Follower.
	tell func()

	// bytes is the memory taken so far. The Follower sets refused if there is no room for that.
	bytes   atomic.Int64
	refused atomic.Bool
	// ended hands all the rest over to the Follower.
	ended atomic.Bool
	made  *follow.Copy
}

// A fill has the Follower make room after each fillStep bytes.
const fillStep = 1 << 20

func (f *Follower) stepFills() {
	f.fills = slices.DeleteFunc(f.fills, f.tendFill)
	room := f.cores * (usualFills + int(f.lateness/latenessPerFill))
	for len(f.fills) < min(room, maxFills) {
		order := f.shelf.NextFill()
		if order == nil {
			return
		}
		next := &fill{order: order, builder: follow.NewBuilder(order.Feeder, order.From), tell: f.Net.Wake}
		f.fills = append(f.fills, next)
		f.start(func(network route.Network) route.Operation {
			q := f.reader.Query(network, Request{Spans: []keys.Span{keys.Feeders(order.Feeder, order.Feeder)}, From: order.From, To: keys.MaxTime})
			// It does not stand in line behind the queries that it will relieve.
			q.BypassGate()
			q.Owed, q.ForCopy = true, true
			q.all.scan.Opened, next.Query = next.cover, q
			return next
		})
	}
}

// tendFill reports whether the fill has ended.
func (f *Follower) tendFill(fl *fill) bool {
	ended := fl.ended.Load()
	if !f.shelf.Grow(f.Now, fl.order, fl.bytes.Load()) {
		fl.refused.Store(true)
	}
	if !ended {
		return false
	}
	if fl.refused.Load() || errors.Is(fl.Failure, follow.ErrTooLarge) {
		fl.made = nil
		f.shelf.Shun(f.Now, fl.order.Feeder)
	}
	f.shelf.Filled(f.Now, fl.order, fl.made, fl.Tally.Bytes, f.Router.Chance())
	return true
}

func (fl *fill) cover(f *scan.Frame) { fl.builder.Cover(f.Selection.Span, f.At) }

// Step takes in the frames that have come.
func (fl *fill) Step(now time.Duration) {
	q := fl.Query
	if q.done {
		return
	}
	q.Step(now)
	state := scan.Waiting
	for s := q.all.scan; q.Failure == nil; {
		if state = s.Next(); state != scan.Ready {
			break
		}
		b := &s.Blocks.Clipped
		q.Waiting, q.Failure = false, fl.builder.Add(b.Series, b.Block, b.From, b.To)
	}
	if fl.refused.Load() {
		q.Doom(follow.ErrTooLarge)
	}
	if bytes := fl.builder.Bytes(); fl.bytes.Swap(bytes)/fillStep < bytes/fillStep {
		fl.tell()
	}
	if state == scan.Finished && q.Failure == nil {
		fl.made = fl.builder.Finish()
	}
	if state == scan.Finished || q.Failure != nil {
		fl.Close(q.Failure)
	}
}

// Close hands the fill back.
func (fl *fill) Close(cause error) {
	if fl.Query.Close(cause); !fl.ended.Swap(true) {
		fl.tell()
	}
}
