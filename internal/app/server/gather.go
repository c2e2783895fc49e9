package server

import (
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/cluster/receipts"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// gatherCall is a scattered write's call for a ticket, or its offer of points. Neither needs the loop.
type gatherCall struct {
	server *server
	reply  *transport.Reply
}

// Run implements admission.Job.
func (c gatherCall) Run(turn *admission.Turn) {
	s, reply := c.server, c.reply
	var request protocol.GatherRequest
	_, err := request.UnmarshalMsg(reply.Request)
	if transport.Release(reply.Request); err != nil || reply.DropIfExpired() {
		reply.End(err)
		turn.FlushSoon(reply.Flusher())
		return
	}
	answer := func(outcome *protocol.GatherReply) { reply.End(finish(reply, outcome)) }
	if len(request.Batch) > 0 {
		s.metrics.offers.Inc()
		began, send := time.Now(), answer
		answer = func(outcome *protocol.GatherReply) {
			s.metrics.offerSeconds.WithLabelValues(outcome.Outcome()).Observe(time.Since(began).Seconds())
			// A spare ticket would take its holder past the door.
			if s.gate.Load(flow.Write).Congested {
				outcome.Spare = receipts.Ticket{}
			}
			send(outcome)
		}
	} else if !s.ready() {
		answer(&protocol.GatherReply{Fault: protocol.Fault{Code: protocol.Unavailable, Message: "it does not reach its peers"}})
		return
	}
	s.gatherer.Take(&request, reply.Method == protocol.MethodGather, answer)
}
