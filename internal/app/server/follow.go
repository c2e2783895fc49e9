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
	runner  *runner
	reply   *transport.Reply
	request protocol.FollowRequest
	checked *node.FollowCall
	began   time.Duration
}

func newFollowing(r *runner, reply *transport.Reply) (*following, error) {
	f := &following{runner: r, reply: reply}
	return f, protocol.Decode(reply.Request, &f.request, protocol.MaxFollowAsks)
}

func (f *following) begin(now time.Duration) {
	r := f.runner
	if f.began = now; !r.throng.Meet(now, f.reply.Host()) && !f.request.Crowded && !r.checksWait() {
		f.check(now)
		return
	}
	var first bool
	if f.reply.Pause, first = r.crowd.Join(now, f); !first {
		return
	}
	if wait := r.crowd.ReleaseAt() - now; wait > 0 {
		time.AfterFunc(wait, func() { r.post(r.checkCrowd) })
	} else {
		r.checkCrowd(now)
	}
}

// checksWait reports whether such calls wait for a core. Slight ones go as small scans do.
func (r *runner) checksWait() bool {
	return r.gate.Load(flow.Check).Congested || r.gate.Load(flow.Small).Congested
}

func (r *runner) checkCrowd(now time.Duration) {
	for _, f := range r.crowd.Release(now) {
		f.check(now)
	}
}

func (f *following) check(now time.Duration) {
	r := f.runner
	r.node.CheckFollow(now, &f.request, func(checked *node.FollowCall) {
		if f.checked = checked; checked.Slight() {
			r.followUps.slight = append(r.followUps.slight, f)
		} else {
			r.followUps.run(flow.Check, f)
		}
	})
}

// Run implements admission.Job.
func (f *following) Run(turn *admission.Turn) {
	r, reply := f.runner, f.reply
	if reply.DeferIfFull(func() { r.gate.Go(flow.Check, f) }) {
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
	reply.Congested = r.checksWait()
	f.checked.Yield = turn.Yield
	if hold := func() <-chan struct{} { return f.checked.Hold(turn.Aside) }; hold() != nil {
		turn.Aside(func() { awaitPayment(hold, node.FollowDebtPatience, reply) })
	}
	answer := f.checked.Reply(turn.Aside)
	frame, _ := answer.MarshalMsg(nil) // cannot fail: all fields are plain
	reply.End(reply.Queue(true, frame))
	r.metrics.follows.Inc()
	r.metrics.followPauses.Add(f.reply.Pause.Seconds())
	r.metrics.followSeconds.Observe((r.clock() - f.began).Seconds())
}
