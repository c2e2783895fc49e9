package server

import (
	"context"
	"errors"
	"sync"

	"meterline/internal/flow"
	"meterline/internal/protocol"
	"meterline/internal/transport"
)

// relayPatience is short, since the leader may be silent to all. If the piece is
// saved later, any seat will say so when the client sends it again.
const relayPatience = 3 * flow.Late

// relay passes the pieces that this node does not lead to their leaders, for a client that cannot reach those.
func (w *write) relay(answer *protocol.WriteReply) {
	r := w.runner
	ctx, cancel := context.WithDeadline(context.Background(), r.epoch.Add(min(w.deadline, r.clock()+relayPatience)))
	defer cancel()
	byLeader := map[string][]int{}
	for i, result := range answer.Results {
		if routes := result.Fault.Routes; result.Fault.Code == protocol.NotLeader && len(routes) > 0 {
			if leader, ok := routes[0].Seat(routes[0].Leader); ok && leader.Node.Name != r.node.Self.Name {
				byLeader[leader.Node.Addr] = append(byLeader[leader.Node.Addr], i)
			}
		}
	}
	var calls sync.WaitGroup
	for addr, positions := range byLeader {
		calls.Go(func() { w.relayTo(ctx, addr, positions, answer.Results) })
	}
	calls.Wait()
	frame, _ := answer.MarshalMsg(nil) // cannot fail: all fields are plain
	w.reply.End(w.reply.Finish(frame))
}

func (w *write) relayTo(ctx context.Context, addr string, positions []int, results []protocol.WriteResult) {
	request := protocol.WriteRequest{Writer: w.request.Writer, Sequence: w.request.Sequence, Nodes: w.request.Nodes}
	for _, i := range positions {
		request.Pieces = append(request.Pieces, w.request.Pieces[i])
	}
	var reply protocol.WriteReply
	err := w.runner.pool.Ask(ctx, addr, protocol.MethodWrite, &request, &reply)
	for at, i := range positions {
		switch fault := &results[i].Fault; {
		case err == nil && len(reply.Results) == len(positions):
			results[i] = reply.Results[at]
			results[i].Relayed = true
		case !errors.Is(err, transport.ErrNotSent):
			fault.Code, fault.Message = protocol.Unknown, "passed it to the leader at "+addr+", which has not answered"
		}
	}
}
