package read

import (
	"errors"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/follow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// followCall asks one node for some parts.
type followCall struct {
	*route.Call
	// env is its own, as that of an operation with one call.
	env     route.Env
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
	if !call.HasOutcome() {
		return false
	}
	var reply protocol.FollowReply
	if call.Decode(&reply) {
		call.Err = checkFollowReply(&call.request, &reply)
	}
	if call.Err == nil {
		f.Router.Sound(call.Call)
		call.keeper.Answered(call.Pause)
		f.slow.Observe(call.AnsweredAt - call.SentAt)
		f.usual.Observe(call.AnsweredAt - call.SentAt)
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
		entries, result.Fault = scan.ReadEntries(need.Part.Span, result.Points)
	}
	f.Router.Learn(call.keeper.addr, result.Fault.Routes...)
	switch p := need.Part; {
	case p.Span.Empty(): // it has been split and its halves are asked for anew, or it has been looked up
	case need.Copy == nil && result.Fault.Code == protocol.OK:
		f.shelf.LookedUp(need, call.round, entries)
	case result.Stale:
		f.shelf.Stale(need.Copy)
	case result.Fault.Code == protocol.OK:
		f.shelf.Checked(f.Now, need, call.round, result)
		if len(p.Tried) > 0 {
			p.Tried = nil
			f.shelf.Recall()
		}
	default:
		if at := f.Router.Lookup(p.Span.Start); at.Route != nil && at.Span.Covers(p.Span) {
			f.Router.ShunKeeper(f.Now, at.Route, call.keeper.addr)
		}
	}
}

// outlived ends a silent call that nobody needs any more or that is too old, and hedges one that is slow.
func (f *Follower) outlived(call *followCall) bool {
	r := f.Router
	needed := func() bool { return slices.ContainsFunc(call.needs, call.owes) } // every step comes here for every open call
	if call.hedged && !needed() || f.Due(call.owedSince+followPatience(r)) {
		r.Overtaken(f.Now, call.Call)
		f.hangUp(call)
		return true
	}
	if !call.hedged && f.Due(call.owedSince+f.hedgeDelay(call)) {
		call.env.Now = f.Now
		if sentAt, _ := r.Progress(call.Call); !needed() || f.Due(call.owedSince+flow.Silence) || sentAt > 0 && r.Afford() {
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
	call.env.Now = f.Now
	call.env.End(call.Call)
}

// followPatience is how long a call may be silent. A query waits twice that before it goes the plain way,
// since that costs far more, and would keep up the overload that has made it wait.
func followPatience(r *route.Router) time.Duration { return r.Patience() / 3 }
