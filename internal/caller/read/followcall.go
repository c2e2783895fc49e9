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
	// hedged means that its parts have been given to other keepers, and released that it has left its keeper's lane.
	hedged, released bool
}

// The calls for copies form a closed loop, so that slowness adds no work:
//
//   - A keeper has at most mostAwaited rounds of them to answer. More parts wait here for its next reply.
//   - A call is hedged only if it stands out from the rest, or its keeper is silent. Silence frees no place there.
//   - A late reply is used. The copy would otherwise fall behind, and its next ask would be larger.
//   - Only faults send queries the plain way.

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
		// A keeper takes long to find that a range is down, which says nothing of other calls.
		if !slices.ContainsFunc(reply.Results, isFault) {
			f.noteWait(call)
		}
		for i := range reply.Results {
			f.take(call, call.needs[i], &reply.Results[i])
		}
	} else if call.Failure != route.Busy {
		call.blame()
	}
	f.hangUp(call)
	return true
}

// noteWait takes a hedged call's wait for the usual one at once, if no hedge has beaten it. In an overload replies are few.
func (f *Follower) noteWait(call *followCall) {
	wait := call.AnsweredAt - call.SentAt
	if call.hedged && wait > flow.Silence && call.isNeeded() {
		f.slow.Value = max(f.slow.Value, wait)
	}
	f.slow.Observe(wait)
	f.usual.Observe(wait)
	call.keeper.noteWait(f.Now, wait, f.usual.Value)
}

func isFault(result protocol.FollowResult) bool {
	return result.Fault.Code != protocol.OK && result.Fault.Code != protocol.Overloaded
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
		if p.Faulted, p.Stalls = false, 0; len(p.Tried) > 0 {
			p.Tried = nil
			f.shelf.Recall()
		}
	default:
		if isFault(*result) && call.owes(need) {
			p.Faulted = true
		}
		if at := f.Router.Lookup(p.Span.Start); at.Route != nil && at.Span.Covers(p.Span) {
			f.Router.ShunKeeper(f.Now, at.Route, call.keeper.addr)
		}
	}
}

// outlived ends a call that nobody needs any more or whose keeper is down, and hedges one that is slow.
func (f *Follower) outlived(call *followCall) bool {
	r := f.Router
	call.env.Now = f.Now
	silence := f.silence(call)
	down := silence >= downAfter(r)
	if down {
		call.blame()
	}
	if down || call.hedged && !call.isNeeded() || f.Due(call.owedSince+longestCopyWait(r)) {
		r.Overtaken(f.Now, call.Call)
		f.hangUp(call)
		return true
	}
	if !call.hedged && silence >= flow.Silence {
		f.passOn(call)
	}
	if !call.released && f.Due(call.owedSince+f.hedgeDelay(call)) && silence < flow.Silence {
		if sentAt, _ := r.Progress(call.Call); !call.isNeeded() || f.Due(call.owedSince+flow.Silence) || sentAt > 0 && r.Afford() {
			for _, need := range call.needs {
				if call.owes(need) {
					need.Part.Stalls++
				}
			}
			f.release(call)
			f.passOn(call)
		}
	}
	return false
}

// silence returns how long a call's keeper has answered nothing, once that matters. It has the keeper probed, since a busy one still answers that.
func (f *Follower) silence(call *followCall) time.Duration {
	if !f.Due(call.owedSince + flow.Silence/2) {
		return 0
	}
	since := max(call.owedSince, f.Router.AliveAt(call.Call))
	if f.Due(since + flow.Silence/2) {
		f.Router.Probe(f.Now, call.Call)
		if f.Due(since + flow.Silence) {
			f.Due(f.Now + flow.Late)
		}
	}
	return f.Now - since
}

// downAfter is the silence that counts as a fault. It leaves a query time for the plain way.
func downAfter(r *route.Router) time.Duration {
	return max(min(r.Patience(), route.DefaultPatience)/3, flow.Silence)
}

// hedgeDelay is when a call stands out from the rest.
func (f *Follower) hedgeDelay(call *followCall) time.Duration {
	if call.request.Crowded {
		return 2*f.slow.Value + flow.MostGathering
	}
	return 2 * f.slow.Value
}

func (c *followCall) owes(need follow.Need) bool {
	return need.Part.Checked < c.round && !need.Part.Span.Empty()
}

func (c *followCall) isNeeded() bool { return slices.ContainsFunc(c.needs, c.owes) }

// blame notes that the keeper has failed all that the call still owes.
func (c *followCall) blame() {
	for _, need := range c.needs {
		if c.owes(need) {
			need.Part.Faulted = true
		}
	}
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
	f.release(call)
	f.passOn(call)
	call.env.Now = f.Now
	call.env.End(call.Call)
}
