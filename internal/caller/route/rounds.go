package route

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/flow"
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
	// A request of over maxUnhurriedBytes is worth packets of its own.
	maxUnhurriedBytes = 64 << 10
	// reviewEvery is how often a write looks for new routes for the pieces that are out. Each
	// reply brings a step, so looking at every step would cost the square of the write's width.
	reviewEvery = 50 * time.Millisecond
)

// rounds saves sorted points under one writer. A round has one sequence number
// and at most one piece for each range. What does not fit waits for the next
// round, which begins only when every piece of this one is saved.
type rounds struct {
	env    *env
	points *batch.Builder
	writer *writer
	// wave is set if the points are many senders'.
	wave *Wave
	// tickets are a wave's, or the one that is being recalled.
	tickets *receipts.Tickets
	// pieces are this round's and later the next round's.
	pieces, later []*piece
	attempts      []*attempt
	// singly means that the floors of later pieces no longer part them, so each has a round to itself.
	singly bool
	// shrunkBytes, unless zero, takes the place of firstPieceBytes.
	shrunkBytes int
	// repeatable means that saving a piece twice does no harm, as with directory entries.
	repeatable bool
	kind       whereabouts.Kind
	// restore is the run of the restore whose points these are, or zero.
	restore uint64
	// unchecked are the pieces whose checks are due, and have not been taken.
	unchecked   []*piece
	needsChecks bool
	smallPieces bool
	// blind is set by AsBlind.
	blind bool
	// onlyAsks means that nothing is saved. rules are then what the leaders have said of the ids.
	onlyAsks bool
	rules    []turns.Rule
	// onSaved, if set, hears of each piece that is saved.
	onSaved  func(*piece, *cluster.Route, *protocol.WriteResult)
	reviewAt time.Duration
	// width is the most calls that have been out at once.
	width int
	// saved means that some piece was.
	saved   bool
	expired *ExpiredError
	// failure is an error that trying again cannot mend.
	failure      error
	registration *registration
	// tries counts the registrations.
	tries uint32
}

// attempt is one call, with the pieces that one node was thought to lead.
type attempt struct {
	addr    string
	call    *Call
	request protocol.WriteRequest
	bytes   int
	pieces  []*piece
	routes  []*cluster.Route
	// redirects means that it has a piece whose earlier attempts have all ended.
	redirects bool
}

func (r *rounds) init(env *env, points *batch.Builder) {
	points.Sort()
	r.env, r.writer = env, env.router.borrowWriter()
	r.setPoints(points)
}

func (r *rounds) setPoints(points *batch.Builder) {
	if r.points, r.later = points, nil; points.Len() > 0 {
		r.later = []*piece{{to: points.Len(), first: points.Key(0), floor: keys.Everything.Start, ceiling: keys.Everything.End}}
	}
}

func (r *rounds) complete() bool { return len(r.pieces) == 0 && len(r.later) == 0 }

func (r *rounds) maybeSaved() bool {
	return r.saved || slices.ContainsFunc(r.pieces, (*piece).maybeSaved)
}

func (r *rounds) fail(err error) { r.failure = cmp.Or(r.failure, err) }

var errNeverSent = errors.New("busy or out of reach, so the points were never sent")

func (r *rounds) step(maySend bool) {
	if r.collect(maySend); len(r.pieces) == 0 {
		r.hangUp()
		r.beginRound()
	}
	if maySend && r.failure == nil {
		r.register()
		r.send()
	}
}

// collect takes in the attempts that have ended.
func (r *rounds) collect(maySend bool) {
	r.attempts = slices.DeleteFunc(r.attempts, func(a *attempt) bool {
		if !maySend && !a.call.ended() && a.call.stream.Withdraw() {
			a.call.Fail(Busy, errNeverSent)
		}
		ended := a.call.ended()
		if ended {
			r.receive(a)
		}
		return ended
	})
	r.pieces = slices.DeleteFunc(r.pieces, func(p *piece) bool { return p.settled })
}

func (r *rounds) beginRound() {
	r.pieces, r.later = r.later, nil
	if r.writer.sequence++; len(r.pieces) == 0 {
		return
	}
	slices.SortFunc(r.pieces, func(a, b *piece) int { return a.from - b.from })
	if r.pieces[0].floor = keys.Everything.Start; r.singly {
		r.pieces, r.later = r.pieces[:1:1], r.pieces[1:]
	}
}

// send makes the attempts that are due, in one call for each node.
func (r *rounds) send() {
	var due []*attempt
	filling := map[target]*attempt{}
	review := len(r.pieces) < protocol.WideNodes || r.env.now >= r.reviewAt
	if review {
		r.reviewAt = r.env.now + reviewEvery
	}
	for i := 0; i < len(r.pieces); i++ {
		if p := r.pieces[i]; !review && p.route != nil && p.search == nil && !r.env.due(p.nextAt) {
			continue
		}
		at, ok := r.place(i)
		if !ok || (r.needsChecks || r.looksUp(r.pieces[i])) && r.awaitsCheck(r.pieces[i], at) || r.wave != nil && !r.wave.maySend(r.pieces[i], at) {
			continue
		}
		p := r.pieces[i]
		to, ok := p.target(r.env, at.route)
		if !ok {
			if p.failures > 0 && len(p.open) == 0 {
				r.fail(p.complaints.denial())
			}
			continue
		}
		a, redirected := filling[to], p.sized && len(p.open) == 0
		if a == nil && len(r.attempts)+len(due) >= maxOpenAttempts || !r.encode(p) {
			continue
		}
		if a == nil || a.bytes+len(p.batch) > protocol.MaxRequestBytes/2 || len(a.pieces) == protocol.MaxPieces {
			a = &attempt{addr: to.addr, request: protocol.WriteRequest{Writer: r.writer.id, Sequence: r.writer.sequence, Tries: r.tries, Relay: to.relay}}
			filling[to], due = a, append(due, a)
		}
		a.redirects = a.redirects || redirected
		next := p.prepare(at, r.repeatable, r.kind)
		next.End, next.Restore, next.Joined = r.reach(p, at), r.restore, r.joinedIn(p)
		if next.Tickets = r.tickets; r.wave != nil {
			r.wave.limit(p, &next)
		}
		if next.Asks = r.onlyAsks || !r.repeatable && p.asksFirst(r.env, at); next.Asks {
			next.Batch = nil
		}
		a.request.Pieces = append(a.request.Pieces, next)
		a.pieces, a.routes, a.bytes = append(a.pieces, p), append(a.routes, at.route), a.bytes+len(next.Batch)
		for _, pair := range next.Joined {
			a.bytes += len(pair)
		}
	}
	// The attempts say that the write was still wanted after the entries that they name, so this comes last.
	if wanted := r.env.wanted; wanted != nil && len(due) > 0 {
		if r.fail(wanted()); r.failure != nil {
			return
		}
	}
	r.width = max(r.width, len(r.attempts)+len(due))
	for _, a := range due {
		nodes := r.width
		if a.redirects && r.env.router.usualWrite.get() == flow.Late {
			nodes = len(due) // a few pieces that have waited for one wave should not wait for another
		}
		if r.wave != nil {
			nodes = 0 // its points have had their wait
		}
		a.request.Nodes = uint32(nodes)
		call := &Call{Addr: a.addr, Method: protocol.MethodWrite, Class: flow.Write, Unhurried: nodes >= protocol.WideNodes && a.bytes <= maxUnhurriedBytes}
		call.forRange = a.routes[0].ID
		call.forMany = r.wave != nil && r.wave.carried
		a.call = r.env.send(call, &a.request)
		for i, p := range a.pieces {
			if p.sent(r.env, a.call); a.request.Pieces[i].Asks {
				p.asking++
			}
		}
	}
	r.attempts = append(r.attempts, due...)
}

// place finds the range of pieces[i], and cuts the piece if it reaches beyond.
func (r *rounds) place(i int) (place, bool) {
	p := r.pieces[i]
	if p.unregistered != nil || p.returning || r.awaitsShrinking(p) {
		return place{}, false
	}
	r.fail(p.search.collect())
	at := r.env.router.lookup(p.first)
	if !sameVersion(at.route, p.route) || at.route == nil {
		r.cut(i, at)
		p = r.pieces[i]
	}
	if at.route == nil || at.route.Span.Start.Less(p.floor) {
		if p.route = nil; !r.putOff(p, at) {
			if p.search == nil && (r.wave != nil || r.tickets != nil) { // a wave or a recall goes on through many ranges
				p.search = newSearch(r.env, p.first)
				p.search.until = r.spanOf(p.from, p.to).End
			}
			p.locate(r.env)
		}
		return at, false
	}
	if p.route == nil {
		p.search.close()
		p.search = nil
	}
	// A round of dead and silent seats takes most of a second, so the search must not wait for one at each hop.
	if p.search != nil && p.search.owner == nil && p.search.rounds == 0 {
		p.search.ask()
	}
	return at, true
}

// cut replaces pieces[i] by two if it has points beyond a known bound. The halves
// go again, and count as repeats. Replies to its attempts then only settle their doubt.
func (r *rounds) cut(i int, at place) {
	p := r.pieces[i]
	bound := r.points.Search(at.span.End)
	if bound >= p.to {
		return
	}
	half := piece{sized: p.sized, since: p.since, doubt: p.doubt, whole: p.whole, registered: p.registered, joined: p.joined, proviso: p.proviso}
	half.heardAt, half.parting = r.env.now, p.parting
	if len(p.open) > 0 {
		half.whole = p
	}
	left, right := half, half
	left.from, left.to, left.first, left.floor = p.from, bound, p.first, p.floor
	right.from, right.to, right.first, right.floor = bound, p.to, r.points.Key(bound), at.span.End
	left.ceiling, right.ceiling = at.span.End, p.ceiling
	left.search, p.search, p.settled = p.search, nil, true
	if r.pieces = append(r.pieces, &right); p.sized {
		p = new(piece) // an attempt or a check may still refer to the whole
	}
	*p, r.pieces[i] = left, p
}

// encode gives a piece its batch, and leaves what does not fit for the next round.
func (r *rounds) encode(p *piece) bool {
	if p.batch != nil {
		return true
	}
	limit, to := cmp.Or(r.shrunkBytes, firstPieceBytes), p.to
	if p.sized {
		limit = protocol.MaxPieceBytes
	} else if r.smallPieces {
		to = min(to, p.from+pointsPerCheck)
	}
	// A wave has only one round. If a piece of one does owe too much, its range refuses it, and the senders cut their own.
	if !p.sized && r.wave == nil && !r.repeatable {
		to = r.endOfDebt(p.from, to)
	}
	encoded, next := r.points.Encode(nil, p.from, to, limit)
	if next < p.to {
		if r.wave != nil {
			// Its receipts would stand for the rest too.
			r.wave.bar(p.from, p.to)
			p.returning = true
			return false
		}
		if p.sized {
			// In the next round the rest could be saved a second time, or share a range with another piece.
			r.fail(fmt.Errorf("%w: the points from %s on no longer fit in one piece", ErrUnavailable, p.first))
			return false
		}
		r.later = append(r.later, &piece{from: next, to: p.to, first: r.points.Key(next), floor: p.floor})
	}
	p.batch, p.to, p.sized, p.shrunk = encoded, next, true, r.shrunkBytes != 0
	return true
}

func (r *rounds) receive(a *attempt) {
	var reply protocol.WriteReply
	call := a.call
	if call.decode(&reply) && len(reply.Results) != len(a.pieces) {
		call.err = fmt.Errorf("bad reply: %d results for %d pieces", len(reply.Results), len(a.pieces))
	}
	r.env.end(call)
	if call.err == nil && slices.ContainsFunc(reply.Results, func(result protocol.WriteResult) bool { return result.Fault.Code == protocol.OK }) {
		r.env.router.wrote(call)
		r.env.succeeded(call)
	}
	for i, p := range a.pieces {
		p.open = slices.DeleteFunc(p.open, func(open *Call) bool { return open == call })
		if call.err == nil && pointsElsewhere(reply.Results[i].Fault) {
			p.mayBeCutOff = true
		} else if call.err == nil {
			p.heardAt = r.env.now
		}
		asked := a.request.Pieces[i].Asks
		switch {
		case asked:
			p.asking--
		case call.err == nil:
			p.doubt = p.doubt || !savedNothing(reply.Results[i].Fault.Code)
		default:
			p.doubt = p.doubt || call.failure == Broken
		}
		switch {
		case p.settled:
		case call.err == nil && asked && reply.Results[i].Fault.Code == protocol.Forgotten:
			r.takeIndex(p, a.addr, a.routes[i], &reply.Results[i])
		case call.err == nil:
			r.settle(p, a.addr, a.routes[i], &reply.Results[i])
		case call.failure == Busy:
			p.complaints.failed(call)
			p.doubtLeader(r.env)
			p.pause(r.env, flow.MaxPause)
		default:
			p.complaints.failed(call)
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
	case protocol.Restoring, protocol.Fenced, protocol.Undecided:
		return true
	default:
		return false
	}
}

// takeIndex takes the answer to an attempt that only asked.
func (r *rounds) takeIndex(p *piece, addr string, route *cluster.Route, result *protocol.WriteResult) {
	r.env.router.learn(addr, result.Fault.Routes...)
	if r.env.router.renewIndex(r.env.now, route, leaderBehind(addr, result), result.Index); !p.maybeSaved() {
		p.told, p.nextAt, p.relayed = true, 0, false
	}
	if r.onlyAsks {
		p.search.close()
		p.settled, r.rules = true, append(r.rules, ruleIn(result))
	}
}

// renewIndex is heardFromLeader, for an index that is current.
func (r *Router) renewIndex(now time.Duration, route *cluster.Route, addr string, index whereabouts.Stamp) {
	r.update(route, func(e *entry) {
		e.heardFromLeader(addr, index)
		e.staleAt = now + r.indexLife
	})
}

// settle acts on what the node at addr said of a piece.
func (r *rounds) settle(p *piece, addr string, route *cluster.Route, result *protocol.WriteResult) {
	fault := result.Fault
	r.env.router.learn(addr, fault.Routes...)
	leader := leaderBehind(addr, result)
	if r.wave != nil && r.wave.takeRefusal(p, result) {
		r.env.router.heardFromLeader(route, leader, result.Index)
		return
	}
	switch fault.Code {
	case protocol.OK:
		r.env.router.renewIndex(r.env.now, route, leader, result.Index)
		for _, call := range p.open {
			if call.started+r.env.router.leaderPatience() <= r.env.now {
				r.env.router.overtaken(r.env.now, call)
			}
		}
		if p.search.close(); r.onSaved != nil {
			r.onSaved(p, route, result)
		}
		if r.saved, p.settled = true, true; result.Horizon != nil && r.kind == whereabouts.Points && r.wave == nil {
			r.noteExpired(p.from, p.to, *result.Horizon)
		}
	case protocol.Outdated:
		p.proviso.refused(route.ID, result.Index, true)
		r.env.router.heardFromLeader(route, leader, result.Index)
		if p.complaints.note(addr, FaultText(fault)); p.route != nil && p.route.ID == route.ID {
			p.since = max(p.since, result.Index)
		}
		p.nextAt, p.relayed = 0, false
	case protocol.Overtaken:
		if r.kind == whereabouts.Amend {
			p.proviso.refused(route.ID, result.Index, false)
		}
		r.env.router.heardFromLeader(route, leader, result.Index)
		p.complaints.note(addr, FaultText(fault))
		if p.beganBy = result.BeganBy; p.overtakenIn == route.ID {
			p.beganBy = min(p.beganBy, p.nextBeganBy)
		}
		p.overtakenIn, p.overtakenAt, p.nextBeganBy, p.nextAt, p.relayed = route.ID, result.Index, result.BeganBy, 0, false
		r.shrinkIfSlow(p)
	case protocol.Unregistered:
		r.env.router.heardFromLeader(route, leader, result.Index)
		if result.Index <= p.registered || len(result.Unregistered) == 0 {
			p.failed(addr, "asks again for directory entries")
		} else if p.unregistered == nil {
			p.unregistered, p.askedAt, p.notify, p.ids = result.Unregistered, result.Index, result.Notify, result.IDs
		}
	case protocol.Forgotten:
		p.proviso.refused(route.ID, result.Index, false)
		r.env.router.heardFromLeader(route, leader, result.Index)
		if p.evicted = true; p.inDoubt() && !r.repeatable {
			r.fail(fmt.Errorf("%w: range %s: %s", ErrUnavailable, route.ID, FaultText(fault)))
		} else if (!p.maybeSaved() || r.repeatable) && result.Index > p.since {
			p.nextAt = 0
		} else {
			p.failed(addr, FaultText(fault))
		}
	case protocol.Undecided:
		r.fail(fmt.Errorf("%w: %s", ErrUnavailable, FaultText(fault)))
	case protocol.Invalid:
		r.fail(fmt.Errorf("%w: %s", ErrInvalid, FaultText(fault)))
	case protocol.Restoring, protocol.Fenced:
		r.fail(refusalByRestore(fault))
	case protocol.Overloaded:
		p.complaints.note(addr, FaultText(fault))
		r.env.overload, r.env.overloadAt = FaultText(fault), r.env.now
		p.pause(r.env, flow.MaxPause)
	case protocol.NotLeader:
		r.env.router.heardFromLeader(route, "", result.Index)
		p.failed(addr, FaultText(fault))
		p.referred(r.env, fault.Routes)
	default:
		p.failed(addr, FaultText(fault))
	}
}

// leaderBehind returns the address that gave a leader's answer, unless it only passed it on.
func leaderBehind(addr string, result *protocol.WriteResult) string {
	if result.Relayed {
		return ""
	}
	return addr
}

func (r *Router) heardFromLeader(route *cluster.Route, addr string, index whereabouts.Stamp) {
	r.update(route, func(e *entry) { e.heardFromLeader(addr, index) })
}

func (e *entry) heardFromLeader(addr string, index whereabouts.Stamp) {
	e.index = max(e.index, index)
	if seat, ok := seatAt(e.route, addr); ok && e.route.Leader != seat.ID {
		led := *e.route
		led.Leader = seat.ID
		e.route = &led
	}
}

// explain says why the write is not complete, given what stopped it.
func (r *rounds) explain(cause error) error {
	switch {
	case r.failure != nil:
		return r.failure
	case r.registration != nil:
		return r.registration.explain(cause)
	case len(r.pieces) == 0:
		return cause
	}
	for _, p := range r.pieces {
		p.search.giveUp()
	}
	worst := slices.MaxFunc(r.pieces, func(a, b *piece) int { return len(a.complaints) - len(b.complaints) })
	return fmt.Errorf("%w: %s", cause, worst.describe())
}

// hangUp ends all that was under way for this round.
func (r *rounds) hangUp() {
	for _, a := range r.attempts {
		r.env.end(a.call)
	}
	for _, p := range r.pieces {
		p.search.close()
	}
	if r.registration != nil {
		r.registration.close()
	}
	r.attempts, r.registration = nil, nil
}

func (r *rounds) close() {
	r.hangUp()
	r.env.router.returnWriter(r.writer)
}
