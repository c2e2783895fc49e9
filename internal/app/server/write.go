package server

import (
	"cmp"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/node"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// writePatience bounds a write whose caller gave no deadline.
const writePatience = 10 * time.Second

// write is checked when it has a core, and then goes to the loop.
type write struct {
	runner          *runner
	reply           *transport.Reply
	request         protocol.WriteRequest
	began, deadline time.Duration
	// cost counts a little for the call itself.
	cost int
}

func newWrite(r *runner, reply *transport.Reply) *write {
	w := &write{runner: r, reply: reply, began: r.clock(), cost: len(reply.Request) + 128}
	w.deadline = w.began + writePatience
	if at, ok := reply.Deadline(); ok {
		w.deadline = min(w.deadline, at.Sub(r.epoch))
	}
	r.writes.begin(w.cost)
	return w
}

// Run implements admission.Job.
func (w *write) Run(turn *admission.Turn) {
	if w.reply.DropIfExpired() {
		w.drop(turn, nil)
	} else if err := w.submit(); err != nil {
		w.drop(turn, err)
	}
}

func (w *write) drop(turn *admission.Turn, err error) {
	w.runner.writes.end(w.runner.clock(), w.began, w.cost, false)
	w.reply.End(err)
	turn.FlushSoon(w.reply.Flusher())
}

func (w *write) submit() error {
	r := w.runner
	if !r.calls.TryRLock() {
		return errStopped
	}
	defer r.calls.RUnlock()
	err := cmp.Or(protocol.Decode(w.reply.Request, &w.request, protocol.MaxPieces), w.request.Check())
	if transport.Release(w.reply.Request); err != nil {
		return err
	}
	call := r.node.PrepareWrite(&w.request, w.deadline)
	for _, setting := range call.Settings {
		if err := auth.AdminAct(w.reply.Access(), "set", setting); err != nil {
			w.reply.Deny(err)
			return err
		}
	}
	r.postAs(node.Calls, w.cost, func(now time.Duration) {
		call.Submit(now, func(answer *protocol.WriteReply) {
			r.metrics.pointsWritten.Add(float64(call.Saved()))
			r.metrics.countDoubts(&w.request, answer)
			r.writes.end(r.clock(), w.began, w.cost, call.Saved() > 0)
			if w.reply.Congested = r.writes.load(r.clock()).Congested; w.request.Relay {
				go w.relay(answer)
			} else {
				frame, _ := answer.MarshalMsg(nil) // cannot fail: all fields are plain
				r.followUps.answer(w.reply, frame)
			}
		})
	})
	return nil
}
