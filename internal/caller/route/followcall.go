package route

import (
	"errors"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/follow"
	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// followCall asks one node for some parts.
type followCall struct {
	*Call
	// env is its own, as that of an operation with one call.
	env     env
	keeper  *keeper
	round   follow.Round
	needs   []follow.Need
	request protocol.FollowRequest
	ranges  []cluster.RangeID // each of the request's, once
	alone   bool
	// owedSince is when it was sent, plus the time for which this client has been held up since.
	owedSince time.Duration
	// hedged means that its parts have been given to other keepers.
	hedged bool
}

// collect takes in a call's outcome, and reports whether it has one.
func (f *Follower) collect(call *followCall) bool {
	if !call.ended() {
		return false
	}
	var reply protocol.FollowReply
	if call.decode(&reply) {
		call.err = checkFollowReply(&call.request, &reply)
	}
	if call.err == nil {
		f.router.sound(call.Call)
		call.keeper.answered(call.pause)
		f.slow.Observe(call.answeredAt - call.sentAt)
		f.usual.Observe(call.answeredAt - call.sentAt)
		for i := range reply.Results {
			f.take(call, call.needs[i], &reply.Results[i])
		}
	}
	f.hangUp(call)
	return true
}

func checkFollowReply(request *protocol.FollowRequest, reply *protocol.FollowReply) error {
	if len(reply.Results) != len(request.Asks) {
		return errors.New("bad reply: it does not answer what was asked")
	}
	for i, result := range reply.Results {
		if points := batch.Batch(result.Points); len(points) > 0 && !request.Asks[i].LookUp {
			if err := points.Validate(); err != nil {
				return err
			}
			if !points.Within(request.Asks[i].Span) {
				return errors.New("bad reply: it has points that were not asked for")
			}
		}
	}
	return nil
}

func (f *Follower) take(call *followCall, need follow.Need, result *protocol.FollowResult) {
	var entries []string
	if need.Copy == nil && len(result.Points) > 0 {
		entries, result.Fault = readEntries(need.Part.Span, result.Points)
	}
	f.router.learn(call.keeper.addr, result.Fault.Routes...)
	switch p := need.Part; {
	case p.Span.Empty(): // it has been split and its halves are asked for anew, or it has been looked up
	case need.Copy == nil && result.Fault.Code == protocol.OK:
		f.shelf.LookedUp(need, call.round, entries)
	case result.Stale:
		f.shelf.Stale(need.Copy)
	case result.Fault.Code == protocol.OK:
		f.shelf.Checked(f.now, need, call.round, result)
		if len(p.Tried) > 0 {
			p.Tried = nil
			f.shelf.Recall()
		}
	default:
		if at := f.router.lookup(p.Span.Start); at.route != nil && at.span.Covers(p.Span) {
			f.router.update(at.route, func(e *entry) { e.shunned, e.shunnedUntil = call.keeper.addr, f.now+shunTime })
		}
	}
}

// readEntries returns the directory entries in a look-up's frame, or none unless it is sure of them all.
func readEntries(span keys.Span, raw []byte) (entries []string, fault protocol.Fault) {
	var head protocol.ScanFrame
	body, err := head.UnmarshalMsg(raw)
	if head.Route != nil {
		head.Fault.Routes = append(head.Fault.Routes, *head.Route)
	}
	f := frame{body: body, selection: keys.All(span)}
	if err != nil || head.Covered != span || head.Lost != nil || head.Unfilled != nil || f.check(nil) != nil {
		return nil, head.Fault
	}
	for b := f.blocks(); b.next(); {
		entries = append(entries, string(b.series))
	}
	return entries, head.Fault
}

// outlived ends a silent call that nobody needs any more or that is too old, and hedges one that is slow.
func (f *Follower) outlived(call *followCall) bool {
	r := f.router
	needed := slices.ContainsFunc(call.needs, call.owes)
	if call.hedged && !needed || f.due(call.owedSince+r.followPatience()) {
		r.overtaken(f.now, call.Call)
		f.hangUp(call)
		return true
	}
	if !call.hedged && f.due(call.owedSince+f.hedgeDelay(call)) {
		call.env.now = f.now
		if sentAt, _ := r.progress(call.Call); !needed || f.due(call.owedSince+flow.Silence) || sentAt > 0 && r.afford() {
			f.passOn(call)
		}
	}
	return false
}

func (f *Follower) hedgeDelay(call *followCall) time.Duration {
	if call.request.Crowded {
		return 2*f.slow.Value + flow.MostGathering
	}
	return 2 * f.slow.Value
}

// sound notes a node's good answer, whose wait says nothing of how scans would fare there.
func (r *Router) sound(call *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	call.node.strikes, call.node.probeGap = 0, 0
}

func (c *followCall) owes(need follow.Need) bool {
	return need.Part.Checked < c.round && !need.Part.Span.Empty()
}

// passOn has the parts that a call has not served asked of other keepers.
func (f *Follower) passOn(call *followCall) {
	call.hedged = true
	for _, need := range call.needs {
		if p := need.Part; call.owes(need) {
			if f.troubled = true; !slices.Contains(p.Tried, call.keeper.addr) {
				p.Tried = append(p.Tried, call.keeper.addr)
			}
			if p.Asked == call.round {
				p.Asked = 0
			}
		}
	}
}

func (f *Follower) hangUp(call *followCall) {
	for _, need := range call.needs {
		need.Part.Open--
	}
	f.passOn(call)
	call.env.now = f.now
	call.env.end(call.Call)
}

// followPatience is how long a call may be silent. A query waits twice that before it goes the plain way,
// since that costs far more, and would keep up the overload that has made it wait.
func (r *Router) followPatience() time.Duration { return r.patience / 3 }
