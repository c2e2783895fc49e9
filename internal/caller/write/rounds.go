package write

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// firstPieceBytes leaves room for a piece to grow when it is cut and encoded again.
	firstPieceBytes = protocol.MaxPieceBytes * 3 / 4
	// maxOpenAttempts bounds the calls of one write.
	maxOpenAttempts = 4096
	// Up to fewContended pieces are worth a call each.
	fewContended = 16
	// A request of over maxUnhurriedBytes is worth packets of its own.
	maxUnhurriedBytes = 64 << 10
	// reviewEvery is how often a write looks for new routes for the pieces that are out. Each
	// reply brings a step, so looking at every step would cost the square of the write's width.
	reviewEvery = 50 * time.Millisecond
)

// Rounds saves sorted points under one writer. A round has one sequence number
// and at most one piece for each range. What does not fit waits for the next
// round, which begins only when every piece of this one is saved.
type Rounds struct {
	Job      *Job
	Points   *batch.Builder
	Identity *identity
	// Proxy is set if the points are other senders'.
	Proxy     Proxy
	Registrar Registrar
	// Offers are a wave's, or the one that is being recalled.
	Offers *receipts.Tickets
	// Pieces are this round's and Later the next round's.
	Pieces, Later []*Piece
	attempts      []*attempt
	// singly means that the floors of later pieces no longer part them, so each has a round to itself.
	singly bool
	// shrunkBytes, unless zero, takes the place of firstPieceBytes.
	shrunkBytes int
	// Repeatable means that saving a piece twice does no harm, as with directory entries.
	Repeatable bool
	Kind       whereabouts.Kind
	// sampleWeight is set if the points are a presplit.Sample.
	sampleWeight format.Field[format.V6, protocol.Weight]
	// restore is the run of the restore whose points these are, or zero.
	restore uint64
	// unchecked are the pieces whose checks are due, and have not been taken.
	unchecked   []*Piece
	needsChecks bool
	smallPieces bool
	// doubt is that of the Part whose points these are, and parts are those that come after it.
	doubt whereabouts.Stamp
	parts []Part
	// blind is set by AsBlind.
	blind bool
	// onlyAsks means that nothing is saved. rules are then what the leaders have said of the ids.
	onlyAsks bool
	rules    []turns.Rule
	// OnSaved, if set, hears of each piece that is saved.
	OnSaved func(*Piece, *cluster.Route, *protocol.WriteResult)
	// OnEnded, if set, hears first of every attempt's end, with its result if it has one.
	OnEnded  func(p *Piece, result *protocol.WriteResult, maybeSaved bool)
	reviewAt time.Duration
	// width is the most calls that have been out at once.
	width int
	// Saved means that some piece was.
	Saved   bool
	saved   []savedRun
	expired *ExpiredError
	// Failure is an error that trying again cannot mend.
	Failure      error
	Registration *Registration
	// tries counts the registrations.
	tries uint32
}

// attempt is one call, with the pieces that one node was thought to lead.
type attempt struct {
	addr    string
	call    *route.Call
	request protocol.WriteRequest
	bytes   int
	pieces  []*Piece
	routes  []*cluster.Route
	// redirects means that it has a piece whose earlier attempts have all ended.
	redirects bool
}

// Init sorts the points, and borrows a writer until Close.
func (r *Rounds) Init(env *Job, points *batch.Builder) {
	points.Sort()
	r.Job, r.Identity = env, env.writer.borrow()
	r.SetPoints(points)
}

// SetPoints replaces those that are yet to be sent by others, which are sorted.
func (r *Rounds) SetPoints(points *batch.Builder) {
	if r.Points, r.Later = points, nil; points.Len() > 0 {
		all := r.newPiece(0, points.Len(), keys.Everything.Start)
		all.ceiling, r.Later = keys.Everything.End, []*Piece{all}
	}
}

// Complete reports whether no piece is left.
func (r *Rounds) Complete() bool { return len(r.Pieces) == 0 && len(r.Later) == 0 }

func (r *Rounds) maybeSaved() bool {
	return r.Saved || r.doubt != 0 || slices.ContainsFunc(r.Pieces, (*Piece).MaybeSaved)
}

// Fail notes an error that trying again cannot mend, unless that is nil.
func (r *Rounds) Fail(err error) { r.Failure = cmp.Or(r.Failure, err) }

// Step takes in replies and, if it may, makes the calls that are due.
func (r *Rounds) Step(maySend bool) {
	if r.Collect(maySend); len(r.Pieces) == 0 {
		r.hangUp()
		r.BeginRound()
	}
	if maySend && r.Failure == nil {
		r.Register()
		r.Send()
	}
}

// Collect takes in the attempts that have ended.
func (r *Rounds) Collect(maySend bool) {
	r.attempts = slices.DeleteFunc(r.attempts, func(a *attempt) bool {
		if !maySend && !a.call.HasOutcome() {
			a.call.Withdraw()
		}
		ended := a.call.HasOutcome()
		if ended {
			r.receive(a)
		}
		return ended
	})
	r.Pieces = slices.DeleteFunc(r.Pieces, func(p *Piece) bool { return p.IsSettled() })
}

// BeginRound takes the next sequence number, and the pieces that have waited for it.
func (r *Rounds) BeginRound() {
	r.Pieces, r.Later = r.Later, nil
	if r.Identity.sequence++; len(r.Pieces) == 0 {
		return
	}
	slices.SortFunc(r.Pieces, func(a, b *Piece) int { return a.From - b.From })
	if r.Pieces[0].floor = keys.Everything.Start; r.singly {
		r.Pieces, r.Later = r.Pieces[:1:1], r.Pieces[1:]
	}
}

// Send makes the attempts that are due, in one call for each node.
func (r *Rounds) Send() {
	var due []*attempt
	filling := map[target]*attempt{}
	review := len(r.Pieces) < protocol.WideNodes || r.Job.Now >= r.reviewAt
	if review {
		r.reviewAt = r.Job.Now + reviewEvery
	}
	for i := 0; i < len(r.Pieces); i++ {
		if p := r.Pieces[i]; !review && p.Route != nil && p.Search == nil && !r.Job.Due(p.NextAt) {
			continue
		}
		at, ok := r.place(i)
		if !ok || (r.needsChecks || r.looksUp(r.Pieces[i])) && r.awaitsCheck(r.Pieces[i], at) || r.Proxy != nil && !r.Proxy.MaySend(r.Pieces[i], at) {
			continue
		}
		p := r.Pieces[i]
		to, ok := p.target(&r.Job.Env, at.Route)
		if !ok {
			if p.failures > 0 && len(p.open) == 0 {
				r.Fail(p.complaints.Denial())
			}
			continue
		}
		a, redirected := filling[to], p.size != unsized && len(p.open) == 0
		alone := r.mayBeContended(p)
		if alone {
			a = nil
		}
		if a == nil && len(r.attempts)+len(due) >= maxOpenAttempts || !r.encode(p) {
			continue
		}
		if a == nil || a.bytes+len(p.Batch) > protocol.MaxRequestBytes/2 || len(a.pieces) == protocol.MaxPieces {
			a = &attempt{addr: to.addr, request: protocol.WriteRequest{Writer: r.Identity.ID, Sequence: r.Identity.sequence, Tries: r.tries, Relay: to.relay}}
			if due = append(due, a); !alone {
				filling[to] = a
			}
		}
		a.redirects = a.redirects || redirected
		next := p.prepare(at, r)
		next.End, next.Restore, next.Joined, next.SampleWeight = r.reach(p, at), r.restore, r.joinedIn(p), r.sampleWeight
		next.Onsets, next.Listed = p.onsets.of(next.Joined), p.listings.field(r.Job.Router)
		if next.Tickets = r.Offers; r.Proxy != nil {
			next = r.Proxy.Limit(p, next)
		}
		if r.Fail(r.asAdds(&next)); r.doubt != 0 && next.Adds.IsZero() {
			return
		}
		if next.Asks = r.onlyAsks || !r.Repeatable && p.AsksFirst(&r.Job.Env, at); next.Asks {
			next.Batch = nil
		}
		a.request.Pieces = append(a.request.Pieces, next)
		a.pieces, a.routes, a.bytes = append(a.pieces, p), append(a.routes, at.Route), a.bytes+len(next.Batch)
		for _, pair := range next.Joined {
			a.bytes += len(pair) + onsetBytes
		}
	}
	// The attempts say that the write was still wanted after the entries that they name, so this comes last.
	if wanted := r.Job.Wanted; wanted != nil && len(due) > 0 {
		if r.Fail(wanted()); r.Failure != nil {
			return
		}
	}
	r.width = max(r.width, len(r.attempts)+len(due))
	for _, a := range due {
		nodes := r.width
		if a.redirects && r.Job.Router.WritesArePrompt() {
			nodes = len(due) // a few pieces that have waited for one wave should not wait for another
		}
		if r.Proxy != nil {
			nodes = 0 // its points have had their wait
		}
		a.request.Nodes = uint32(nodes)
		call := &route.Call{Addr: a.addr, Method: protocol.MethodWrite, Class: flow.Write, Unhurried: nodes >= protocol.WideNodes && a.bytes <= maxUnhurriedBytes}
		call.ForRange = a.routes[0].ID
		call.ForMany = r.Proxy != nil && r.Proxy.IsCarried()
		a.call = r.Job.Send(call, &a.request)
		for i, p := range a.pieces {
			if p.sent(&r.Job.Env, a.call); a.request.Pieces[i].Asks {
				p.asking++
			}
		}
	}
	r.attempts = append(r.attempts, due...)
}

// mayBeContended picks the pieces that get a call each: a few that have been turned back, or that gatherers have left.
// A call is answered once all its pieces are. So word that one was turned back would wait for the others' commits, and be stale by then.
func (r *Rounds) mayBeContended(p *Piece) bool {
	return r.Proxy == nil && len(r.Pieces) <= fewContended && (p.overtakenIn != 0 || r.Saved && r.width == 0)
}

// place finds the range of pieces[i], and cuts the piece if it reaches beyond.
func (r *Rounds) place(i int) (route.Place, bool) {
	p := r.Pieces[i]
	if p.Unregistered != nil || p.IsReturning() || p.IsSettled() || r.awaitsShrinking(p) {
		return route.Place{}, false
	}
	r.Fail(p.Search.Collect())
	at := r.Job.Router.Lookup(p.First)
	if !route.SameVersion(at.Route, p.Route) || at.Route == nil {
		r.cut(i, at)
		p = r.Pieces[i]
	}
	if at.Route == nil || at.Route.Span.Start.Less(p.floor) {
		if p.Route = nil; !r.putOff(p, at) {
			if p.Search == nil && (r.Proxy != nil || r.Offers != nil) { // a wave or a recall goes on through many ranges
				p.Search = route.NewSearch(&r.Job.Env, p.First)
				p.Search.Until = r.SpanOf(p.From, p.To).End
			}
			p.locate(&r.Job.Env)
		}
		return at, false
	}
	if p.Route == nil {
		p.Search.Close()
		p.Search = nil
	}
	// A round of dead and silent seats takes most of a second, so the search must not wait for one at each hop.
	if p.Search.IsOnItsWay() {
		p.Search.Ask()
	}
	return at, true
}

// cut replaces pieces[i] by two if it has points beyond a known bound. The halves
// go again, and count as repeats. Replies to its attempts then only settle their doubt.
func (r *Rounds) cut(i int, at route.Place) {
	p := r.Pieces[i]
	bound := r.Points.Search(at.Span.End)
	if bound >= p.To {
		return
	}
	half := Piece{since: p.since, whole: p.whole, proviso: p.proviso, Parting: p.Parting}
	half.size, half.HeardAt, half.Registered, half.joined, half.onsets = min(p.size, sized), r.Job.Now, p.Registered, p.joined, p.onsets
	half.listings = p.listings
	if half.outcome = p.outcome; half.outcome == indexTold { // of the range before it was cut
		half.outcome = nothingSaved
	}
	if len(p.open) > 0 {
		half.whole = p
	}
	left, right := half, half
	left.From, left.To, left.First, left.floor = p.From, bound, p.First, p.floor
	right.From, right.To, right.First, right.floor = bound, p.To, r.Points.Key(bound), at.Span.End
	left.ceiling, right.ceiling = at.Span.End, p.ceiling
	left.Search, p.Search = p.Search, nil
	p.Settle()
	if r.Pieces = append(r.Pieces, &right); p.size != unsized {
		p = new(Piece) // an attempt or a check may still refer to the whole
	}
	*p, r.Pieces[i] = left, p
}

// encode gives a piece its batch, and leaves what does not fit for the next round.
func (r *Rounds) encode(p *Piece) bool {
	if p.Batch != nil {
		return true
	}
	limit, to := cmp.Or(r.shrunkBytes, firstPieceBytes), p.To
	if p.size != unsized {
		limit = protocol.MaxPieceBytes
	} else if r.smallPieces {
		to = min(to, p.From+pointsPerCheck)
	}
	// A wave has only one round. If a piece of one does owe too much, its range refuses it, and the senders cut their own.
	if p.size == unsized && r.Proxy == nil && !r.Repeatable {
		to = r.endOfDebt(p.From, to)
	}
	encoded, next := r.Points.Encode(nil, p.From, to, limit)
	if next < p.To {
		if r.Registrar != nil {
			// Its receipts would stand for the rest too.
			r.Registrar.Bar(p.From, p.To)
			p.Return()
			return false
		}
		if p.size != unsized {
			// In the next round the rest could be saved a second time, or share a range with another piece.
			r.Fail(fmt.Errorf("%w: the points from %s on no longer fit in one piece", route.ErrUnavailable, p.First))
			return false
		}
		r.Later = append(r.Later, r.newPiece(next, p.To, p.floor))
	}
	if p.Batch, p.To, p.size = encoded, next, sized; r.shrunkBytes != 0 {
		p.size = shrunk
	}
	return true
}

func (r *Rounds) receive(a *attempt) {
	var reply protocol.WriteReply
	call := a.call
	if call.Decode(&reply) && len(reply.Results) != len(a.pieces) {
		call.Err = fmt.Errorf("bad reply: %d results for %d pieces", len(reply.Results), len(a.pieces))
	}
	r.Job.End(call)
	if call.Err == nil && slices.ContainsFunc(reply.Results, func(result protocol.WriteResult) bool { return result.Fault.Code == protocol.OK }) {
		r.Job.Router.Wrote(call)
		r.Job.Succeeded(call)
	}
	for i, p := range a.pieces {
		p.open = slices.DeleteFunc(p.open, func(open *route.Call) bool { return open == call })
		if call.Err == nil && pointsElsewhere(reply.Results[i].Fault) {
			p.MayBeCutOff = true
		} else if call.Err == nil {
			p.HeardAt = r.Job.Now
		}
		var result *protocol.WriteResult
		if call.Err == nil {
			result = &reply.Results[i]
		}
		asked := a.request.Pieces[i].Asks
		maybeSaved := result != nil && !savedNothing(result.Fault.Code) || result == nil && call.Failure == route.Broken
		if asked {
			p.asking--
		} else if maybeSaved {
			p.outcome = unknown
		}
		if r.OnEnded != nil {
			r.OnEnded(p, result, maybeSaved)
		}
		switch {
		case p.IsSettled():
		case call.Err == nil && asked && r.tellsIndex(reply.Results[i].Fault.Code):
			r.takeIndex(p, a.addr, a.routes[i], &reply.Results[i])
		case call.Err == nil:
			r.takeResult(p, a.addr, a.routes[i], &reply.Results[i])
		case call.Failure == route.Busy:
			p.complaints.Failed(call)
			p.recheckLeader(&r.Job.Env)
			p.pause(&r.Job.Env, flow.MaxPause)
		default:
			p.complaints.Failed(call)
			p.passOver(a.addr)
		}
	}
}

// pointsElsewhere reports whether a seat's answer leaves it open that the range is serving those who reach other seats.
func pointsElsewhere(fault protocol.Fault) bool {
	return fault.Code == protocol.Unavailable || fault.Code == protocol.Moved || fault.Code == protocol.NotLeader && len(fault.Routes) > 0 && fault.Routes[0].Leader != 0
}

// savedNothing reports whether a code shows that the attempt it answers had no effect.
func savedNothing(code protocol.Code) bool {
	switch code {
	case protocol.Unregistered, protocol.Forgotten, protocol.Invalid, protocol.Overloaded, protocol.Moved, protocol.NotLeader, protocol.Unavailable, protocol.Outdated, protocol.Overtaken:
		return true
	case protocol.Restoring, protocol.Fenced, protocol.Undecided, protocol.OldEra, protocol.Differs:
		return true
	default:
		return false
	}
}

// tellsIndex reports whether a code answers an attempt that only asked. Rounds that only ask have nothing that could pass for saved.
func (r *Rounds) tellsIndex(code protocol.Code) bool {
	return code == protocol.Forgotten || code == protocol.OK && r.onlyAsks
}

// takeIndex takes the answer to an attempt that only asked.
func (r *Rounds) takeIndex(p *Piece, addr string, route *cluster.Route, result *protocol.WriteResult) {
	r.Job.Router.Learn(addr, result.Fault.Routes...)
	if r.Job.Router.RenewIndex(r.Job.Now, route, leaderBehind(addr, result), result.Index); !p.MaybeSaved() {
		p.outcome, p.NextAt, p.relayed = indexTold, 0, false
	}
	if r.onlyAsks {
		p.Settle()
		rule, _ := result.Rule.Get()
		r.rules = append(r.rules, rule)
	}
}

// takeResult acts on what the node at addr said of a piece.
func (r *Rounds) takeResult(p *Piece, addr string, rt *cluster.Route, result *protocol.WriteResult) {
	fault := result.Fault
	r.Job.Router.Learn(addr, fault.Routes...)
	leader := leaderBehind(addr, result)
	if r.Proxy != nil && r.Proxy.TakeRefusal(p, result) {
		r.Job.Router.HeardFromLeader(rt, leader, result.Index)
		return
	}
	switch fault.Code {
	case protocol.OK:
		r.Job.Router.RenewIndex(r.Job.Now, rt, leader, result.Index)
		for _, call := range p.open {
			if call.Started+r.Job.Router.LeaderPatience() <= r.Job.Now {
				r.Job.Router.Overtaken(r.Job.Now, call)
			}
		}
		if r.noteProgress(p); r.Kind == whereabouts.Points && r.Proxy == nil {
			r.NoteSaved(p.From, p.To)
		}
		if p.Settle(); r.OnSaved != nil {
			r.OnSaved(p, rt, result)
		}
		if r.Saved = true; result.Horizon != nil && r.Kind == whereabouts.Points && r.Proxy == nil {
			r.NoteExpired(p.From, p.To, *result.Horizon)
		}
	case protocol.Outdated:
		p.proviso.refused(rt.ID, result.Index, true)
		r.Job.Router.HeardFromLeader(rt, leader, result.Index)
		if p.complaints.Note(addr, route.FaultText(fault)); p.Route != nil && p.Route.ID == rt.ID {
			p.since = max(p.since, result.Index)
		}
		p.NextAt, p.relayed = 0, false
	case protocol.Overtaken:
		if r.Kind == whereabouts.Amend {
			p.proviso.refused(rt.ID, result.Index, false)
		} else if r.needsChecks {
			p.proviso.lapsed, p.turnedBack = true, p.turnedBack+1 // its next attempt may undo all that the leader has placed so far
		}
		r.Job.Router.HeardFromLeader(rt, leader, result.Index)
		p.complaints.Note(addr, route.FaultText(fault))
		// The latest lets it follow all that were then in flight. Only a piece that leaders do not rank needs an earlier one, to take a rival's value.
		if p.beganBy = result.BeganBy; p.overtakenIn == rt.ID && (r.Kind != whereabouts.Points || r.restore != 0) {
			p.beganBy = min(p.beganBy, p.nextBeganBy)
		}
		p.overtakenIn, p.overtakenAt, p.nextBeganBy, p.NextAt, p.relayed = rt.ID, result.Index, result.BeganBy, 0, false
		r.shrinkIfSlow(p)
	case protocol.Unregistered:
		r.Job.Router.HeardFromLeader(rt, leader, result.Index)
		if result.Index <= p.Registered || len(result.Unregistered) == 0 {
			p.failed(addr, "asks again for directory entries")
		} else if p.Unregistered == nil {
			p.Unregistered, p.AskedAt, p.notify, p.ids = result.Unregistered, result.Index, result.Notify, result.IDs
			p.reachesBack = p.reachesBack || !result.ReachesBack.IsZero()
		}
	case protocol.Forgotten:
		p.proviso.refused(rt.ID, result.Index, false)
		r.Job.Router.HeardFromLeader(rt, leader, result.Index)
		if p.evicted = true; p.InDoubt() && !r.Repeatable {
			r.Fail(fmt.Errorf("%w: range %s: %s", route.ErrUnavailable, rt.ID, route.FaultText(fault)))
		} else if (!p.MaybeSaved() || r.Repeatable) && result.Index > p.since {
			p.NextAt = 0
		} else {
			p.failed(addr, route.FaultText(fault))
		}
	case protocol.Undecided:
		r.Fail(fmt.Errorf("%w: %s", route.ErrUnavailable, route.FaultText(fault)))
	case protocol.Differs, protocol.OldEra:
		r.Fail(refusalInDoubt(fault))
	case protocol.Invalid:
		r.Fail(fmt.Errorf("%w: %s", route.ErrInvalid, route.FaultText(fault)))
	case protocol.Restoring, protocol.Fenced:
		r.Fail(refusalByRestore(fault))
	case protocol.Overloaded:
		p.complaints.Note(addr, route.FaultText(fault))
		r.Job.overload, r.Job.overloadAt = route.FaultText(fault), r.Job.Now
		p.pause(&r.Job.Env, flow.MaxPause)
	case protocol.NotLeader:
		r.Job.Router.HeardFromLeader(rt, "", result.Index)
		p.failed(addr, route.FaultText(fault))
		p.referred(&r.Job.Env, fault.Routes)
	default:
		p.failed(addr, route.FaultText(fault))
	}
}

// leaderBehind returns the address that gave a leader's answer, unless it only passed it on.
func leaderBehind(addr string, result *protocol.WriteResult) string {
	if result.Relayed {
		return ""
	}
	return addr
}

// Explain says why the write is not complete, given what stopped it.
func (r *Rounds) Explain(cause error) error {
	switch {
	case r.Failure != nil:
		return r.Failure
	case r.Registration != nil:
		return r.Registration.explain(cause)
	case len(r.Pieces) == 0:
		return cause
	}
	for _, p := range r.Pieces {
		p.Search.GiveUp()
	}
	worst := slices.MaxFunc(r.Pieces, func(a, b *Piece) int { return len(a.complaints) - len(b.complaints) })
	return fmt.Errorf("%w: %s", cause, worst.describe())
}

// hangUp ends all that was under way for this round.
func (r *Rounds) hangUp() {
	for _, a := range r.attempts {
		r.Job.End(a.call)
	}
	for _, p := range r.Pieces {
		p.Search.Close()
	}
	if r.Registration != nil {
		r.Registration.close()
	}
	r.attempts, r.Registration = nil, nil
}

// IsPlain reports whether the points are readings that need nothing but to be saved.
func (r *Rounds) IsPlain() bool {
	return r.Kind == whereabouts.Points && r.restore == 0 && !r.needsChecks && keys.PointSpace.Covers(r.SpanOf(0, r.Points.Len()))
}

// AwaitsOutcome reports whether any attempt is out.
func (r *Rounds) AwaitsOutcome() bool { return len(r.attempts) > 0 }

// Close ends all calls, and gives back the writer.
func (r *Rounds) Close() {
	r.hangUp()
	r.Job.writer.giveBack(r.Identity)
}

// SpanOf covers the keys of some points.
func (r *Rounds) SpanOf(from, to int) keys.Span {
	return keys.Span{Start: r.Points.Key(from), End: r.Points.Key(to - 1).Next()}
}
