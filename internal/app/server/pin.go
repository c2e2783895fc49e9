package server

import (
	"time"

	"meterline/internal/node/pins"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// pinning is one round of a query's pins, for all of the node's ranges.
type pinning struct {
	runner  *runner
	reply   *transport.Reply
	request protocol.PinRequest
}

func newPinning(r *runner, reply *transport.Reply) (*pinning, error) {
	p := &pinning{runner: r, reply: reply}
	return p, protocol.Decode(reply.Request, &p.request, protocol.MaxPinSpans)
}

func (p *pinning) begin(now time.Duration) {
	var caller pins.Caller
	caller.Name, caller.Trusted = auth.QuotaName(p.reply.Access())
	p.runner.node.Pins.Serve(now, caller, &p.request, func(reply *protocol.PinReply) {
		frame, _ := reply.MarshalMsg(nil) // cannot fail: all fields are plain
		p.runner.followUps.answer(p.reply, frame)
	})
}
