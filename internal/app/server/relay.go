package server

import (
	"context"
	"errors"
	"sync"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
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
		if addr, ok := r.leaderNamedIn(&result); ok {
			byLeader[addr] = append(byLeader[addr], i)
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
		if err == nil && len(reply.Results) == len(positions) {
			results[i] = reply.Results[at]
			results[i].Relayed = true
		} else {
			results[i] = unanswered(results[i], addr, err)
		}
	}
}

func (r *runner) relayErase(ctx context.Context, addr string, request protocol.EraseRequest, refusal protocol.WriteResult) (result protocol.WriteResult) {
	// It may have to wait for other deletes.
	ctx, cancel := context.WithTimeout(ctx, relayPatience+protocol.MaxHold)
	defer cancel()
	request.Relay = false
	if err := r.pool.Ask(ctx, addr, request.Method(), &request, &result); err != nil {
		return unanswered(refusal, addr, err)
	}
	result.Relayed = true
	return result
}

// leaderNamedIn returns the other node that a refusal refers to.
func (r *runner) leaderNamedIn(result *protocol.WriteResult) (addr string, ok bool) {
	routes := result.Fault.Routes
	if result.Fault.Code != protocol.NotLeader || len(routes) == 0 {
		return "", false
	}
	leader, ok := routes[0].Seat(routes[0].Leader)
	return leader.Node.Addr, ok && leader.Node.Name != r.node.Self.Name
}

// unanswered turns this node's refusal into doubt, if the leader may have got the call.
func unanswered(refusal protocol.WriteResult, addr string, err error) protocol.WriteResult {
	if !errors.Is(err, transport.ErrNotSent) {
		refusal.Fault.Code, refusal.Fault.Message = protocol.Unknown, "passed it to the leader at "+addr+", which has not answered"
	}
	return refusal
}
