package server

import (
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/node"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// following is like a scan, but has a read check for each of many ranges, and one frame.
type following struct {
	runner   *runner
	reply    *transport.Reply
	request  protocol.FollowRequest
	checked  *node.FollowCall
	gathered int
}

func newFollowing(r *runner, reply *transport.Reply) (*following, error) {
	f := &following{runner: r, reply: reply}
	_, err := f.request.UnmarshalMsg(reply.Request)
	return f, err
}

// gathering has the calls of crowded clients share their read checks, once those are many. It is for the loop.
type gathering struct {
	pace    flow.Pace
	waiting []*following
}

func (f *following) begin(now time.Duration) {
	r, g := f.runner, &f.runner.gathering
	if !f.request.Crowded {
		f.check(now)
		return
	}
	if g.waiting = append(g.waiting, f); len(g.waiting) > 1 {
		return
	}
	if wait := g.pace.Next() - now; wait > 0 {
		time.AfterFunc(wait, func() { r.post(g.release) })
	} else {
		g.release(now)
	}
}

func (g *gathering) release(now time.Duration) {
	g.pace.Spend(now, protocol.MaxGathering, protocol.MaxGathering)
	for _, f := range g.waiting {
		f.gathered = len(g.waiting)
		f.check(now)
	}
	g.waiting = nil
}

func (f *following) check(now time.Duration) {
	r := f.runner
	r.node.CheckFollow(now, &f.request, func(checked *node.FollowCall) {
		if f.checked = checked; checked.Slight() {
			r.followUps.slight = append(r.followUps.slight, f)
		} else {
			r.followUps.run(f.reply.Class, f)
		}
	})
}

// Run implements admission.Job.
func (f *following) Run(turn *admission.Turn) {
	r, reply := f.runner, f.reply
	if reply.DeferIfFull(func() { r.gate.Go(reply.Class, f) }) {
		return
	}
	defer turn.FlushSoon(reply.Flusher())
	if reply.DropIfExpired() {
		return
	}
	if !r.calls.TryRLock() {
		reply.End(errStopped)
		return
	}
	defer r.calls.RUnlock()
	reply.Congested = r.gate.Load(reply.Class).Congested
	f.checked.Yield = turn.Yield
	answer := f.checked.Reply(turn.Aside)
	answer.Gathered = uint32(f.gathered)
	frame, _ := answer.MarshalMsg(nil) // cannot fail: all fields are plain
	reply.End(reply.Queue(true, frame))
	r.metrics.follows.Inc()
}
