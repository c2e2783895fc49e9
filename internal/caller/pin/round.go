package pin

import (
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// round is one call to each of some nodes.
type round struct {
	env     *route.Env
	request protocol.PinRequest
	// since is the reading of env.Waited when it began.
	since time.Duration
	calls []*route.Call
	// asked are all its nodes so far, in order. Those that are not prompt have failed to answer before, and are not waited for.
	asked   []string
	isAsked map[string]bool
	prompt  func(addr string) bool
	heard   []answer
	// troubles has what each node has said or done in place of answering for all its ranges.
	troubles map[string]route.Complaints
}

type answer struct {
	addr string
	protocol.PinReply
}

func newRound(e *route.Env, request protocol.PinRequest, nodes []string, prompt func(addr string) bool) *round {
	r := &round{env: e, request: request, since: e.Waited, isAsked: map[string]bool{}, prompt: prompt, troubles: map[string]route.Complaints{}}
	r.ask(nodes)
	return r
}

func (r *round) ask(nodes []string) {
	for _, addr := range nodes {
		if !r.isAsked[addr] {
			r.asked, r.isAsked[addr] = append(r.asked, addr), true
			r.calls = append(r.calls, r.env.Send(&route.Call{Addr: addr, Method: protocol.MethodPin, Class: flow.Small}, &r.request))
			r.env.Tally.Pins++
		}
	}
}

// collect takes in the replies, and asks the nodes that those name.
func (r *round) collect() {
	var partners []string
	r.calls = slices.DeleteFunc(r.calls, func(call *route.Call) bool {
		if !call.HasOutcome() {
			return false
		}
		got, trouble := answer{addr: call.Addr}, route.Complaints{}
		if !call.Decode(&got.PinReply) {
			trouble.Failed(call)
		} else if r.heard, partners = append(r.heard, got), append(partners, got.Partners...); got.Fault.Code != protocol.OK {
			trouble.Refused(call.Addr, got.Fault)
		}
		if r.env.End(call); len(trouble) > 0 {
			r.troubles[call.Addr] = trouble
		}
		return true
	})
	r.ask(partners)
}

// hasLasted reports whether the round has been waited for so long, and if not asks to be stepped then.
func (r *round) hasLasted(length time.Duration) bool {
	return r.env.Due(r.env.Now + r.since + length - r.env.Waited)
}

// awaitsOnlyStragglers is true once every prompt node has answered, or has had some time.
func (r *round) awaitsOnlyStragglers(grace time.Duration) bool {
	return !slices.ContainsFunc(r.calls, func(call *route.Call) bool { return r.prompt(call.Addr) }) || r.hasLasted(grace)
}

// answered returns a test for the nodes that have.
func (r *round) answered() func(addr string) bool {
	answered := map[string]bool{}
	for i := range r.heard {
		answered[r.heard[i].addr] = true
	}
	return func(addr string) bool { return answered[addr] }
}

// close may be for a nil round.
func (r *round) close() {
	if r == nil {
		return
	}
	for _, call := range r.calls {
		var trouble route.Complaints
		trouble.Silent(call.Addr)
		r.troubles[call.Addr] = trouble
		r.env.End(call)
	}
	r.calls = nil
}

func allPrompt(string) bool { return true }
