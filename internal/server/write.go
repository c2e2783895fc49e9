package server

import (
	"context"
	"time"

	"meterline/internal/protocol"
	"meterline/internal/transport"
)

// writePatience bounds a write whose caller gave no deadline.
const writePatience = 10 * time.Second

func (r *runner) write(ctx context.Context, data []byte, reply *transport.Reply) error {
	var request protocol.WriteRequest
	if _, err := request.UnmarshalMsg(data); err != nil {
		return err
	}
	deadline := r.clock() + writePatience
	if at, ok := ctx.Deadline(); ok {
		deadline = min(deadline, at.Sub(r.epoch))
	}
	call := r.node.PrepareWrite(&request, deadline)
	answer, err := await(ctx, r, call.Submit)
	if err != nil {
		return err
	}
	r.metrics.pointsWritten.Add(float64(call.Saved()))
	return finish(reply, answer)
}
