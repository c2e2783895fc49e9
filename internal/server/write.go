package server

import (
	"context"
	"fmt"
	"time"

	"meterline/internal/node"
	"meterline/internal/protocol"
	"meterline/internal/transport"
)

// writePatience bounds a write whose caller gave no deadline.
const writePatience = 10 * time.Second

func (r *runner) write(ctx context.Context, data []byte, reply *transport.Reply) error {
	call, err := r.prepareWrite(ctx, protocol.BundledWrite{Request: data})
	if err != nil {
		return err
	}
	answer, err := awaitAs(ctx, r, node.Calls, len(data), call.Submit)
	if err != nil {
		return err
	}
	r.metrics.pointsWritten.Add(float64(call.Saved()))
	return finish(reply, answer)
}

func (r *runner) writeBundle(ctx context.Context, data []byte, reply *transport.Reply) error {
	var request protocol.BundleRequest
	_, err := request.UnmarshalMsg(data)
	if err != nil {
		return err
	}
	if len(request.Writes) > protocol.MaxBundledWrites {
		return fmt.Errorf("a bundle of %d writes, where the limit is %d", len(request.Writes), protocol.MaxBundledWrites)
	}
	calls := make([]*node.WriteCall, len(request.Writes))
	for i, write := range request.Writes {
		if calls[i], err = r.prepareWrite(ctx, write); err != nil {
			return err
		}
	}
	answers := make([]*protocol.WriteReply, len(calls))
	linger, err := awaitAs(ctx, r, node.Calls, len(data), func(now time.Duration, deliver func(time.Duration)) {
		waiting := len(calls) + 1
		settle := func() {
			if waiting--; waiting == 0 {
				deliver(r.node.Seats.Linger())
			}
		}
		for i, call := range calls {
			call.Submit(now, func(answer *protocol.WriteReply) {
				answers[i] = answer
				settle()
			})
		}
		settle()
	})
	if err != nil {
		return err
	}
	answer := protocol.BundleReply{Replies: make([][]byte, len(calls)), Linger: linger}
	for i, call := range calls {
		r.metrics.pointsWritten.Add(float64(call.Saved()))
		if answer.Replies[i], err = answers[i].MarshalMsg(nil); err != nil {
			return err
		}
	}
	return finish(reply, &answer)
}

func (r *runner) prepareWrite(ctx context.Context, write protocol.BundledWrite) (*node.WriteCall, error) {
	var request protocol.WriteRequest
	if _, err := request.UnmarshalMsg(write.Request); err != nil {
		return nil, err
	}
	deadline := r.clock() + writePatience
	if at, ok := ctx.Deadline(); ok {
		deadline = min(deadline, at.Sub(r.epoch)-max(write.Sooner, 0))
	}
	call := r.node.PrepareWrite(&request, deadline)
	call.Nodes = int(write.Nodes)
	return call, nil
}
