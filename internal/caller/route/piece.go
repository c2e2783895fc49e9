package route

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// doubtEvery parts a client's searches for a range whose leader is busy, since they add to a flood.
const doubtEvery = time.Second

// A piece of over heavyBytes may be slow only for its link, which a second copy would halve. It is given as long as slowestByte needs.
const heavyBytes, slowestByte = 256 << 10, 32 * time.Microsecond

// piece is the points of one round that go to one range.
type piece struct {
	from, to int
	first    keys.Key
	// floor is the range bound that parts this piece from those to its left. A
	// route that starts below it is stale, and must not be used: two pieces with
	// one sequence number would look to that range like a write and its repeat.
	floor keys.Key
	// ceiling is at or before the first key of the next piece to its right. See rounds.reach.
	ceiling keys.Key
	// batch is nil until the piece is first sent.
	batch []byte
	// sized means that this piece, or one it was cut from, has left what did not fit to the next round.
	sized bool
	// shrunk means that it is small because larger ones were slow to send.
	shrunk bool
	// since is below the log index of every attempt that may have been saved.
	since whereabouts.Stamp
	// overtakenAt is the entry that range overtakenIn named when it last turned the piece back.
	// nextBeganBy is that answer's BeganBy, and beganBy that of the answer before, if any.
	overtakenAt, beganBy, nextBeganBy whereabouts.Stamp
	overtakenIn                       cluster.RangeID
	turnedBackAt                      time.Duration
	// shrinkBy, unless zero, means that it is to be cut if its attempts end by then.
	shrinkBy time.Duration
	// doubt means that an attempt has ended, or was given up, with its outcome unknown.
	doubt bool
	// evicted means that a leader has refused it because it no longer knows the writer.
	evicted bool
	// open lists the attempts that have not ended, oldest first.
	open []*Call
	// asking counts those of them that have no points, and only ask for an index. told means that one was answered.
	asking int
	told   bool
	// whole is a piece that this one was cut from while it had attempts open. Those are this one's too.
	whole *piece
	// settled means saved, withdrawn, or replaced by smaller pieces.
	settled bool
	// returning means that it is a wave's, and goes back to its senders once its attempts have ended.
	// sifted means that those of its points which need no registration have gone ahead.
	returning, turnedBack, sifted bool
	parting
	// checking means that it waits for the outcome of a Check.
	checking bool
	proviso  proviso

	// unregistered lists the series whose directory entries are being written, by position.
	unregistered []uint32
	// askedAt is when the leader asked for them. registered is the same, once they are done.
	askedAt, registered whereabouts.Stamp
	// notify means that it has also asked for the meters' other feeders to be told.
	notify bool
	// ids says which of those must yield. joined are the ascending pairs that have had any, and may reach beyond the piece.
	ids    declared.IDs
	joined []string
	// after, if set, is a piece that is to have one of its meters' turns first.
	after *piece

	route *cluster.Route
	// tried lists the nodes that have refused the piece since the last pause.
	tried []string
	// vouched means that a seat has named a leader which this client does not reach, and relayed that one has since been asked to relay.
	vouched, relayed bool
	forgiveAt        time.Duration
	// referredAt is when a seat last named as its leader a node that has the piece, or zero.
	referredAt time.Duration
	// heardAt is when a seat last answered it, or it was cut at a range that had just been found.
	// An answer that points elsewhere does not count, and sets mayBeCutOff.
	heardAt     time.Duration
	mayBeCutOff bool
	// heldAt is when a node first had no room for it, or zero.
	heldAt time.Duration
	// probedAt is when the leader that has a heavy piece was last asked whether it is alive.
	probedAt   time.Duration
	failures   int
	nextAt     time.Duration
	search     *search
	complaints complaints
}

func (p *piece) heavy() bool { return len(p.batch) > heavyBytes || p.shrunk }

// maybeSaved reports whether any attempt so far could have taken effect, or still can.
func (p *piece) maybeSaved() bool {
	return p != nil && (p.doubt || len(p.open) > p.asking || p.whole.maybeSaved())
}

// inDoubt reports whether an attempt that has ended could have taken effect.
func (p *piece) inDoubt() bool { return p != nil && (p.doubt || p.whole.inDoubt()) }

// target is a seat to send a piece to, which may be asked to relay it to the leader.
type target struct {
	addr  string
	relay bool
}

// target returns where to send the piece now, if anywhere.
func (p *piece) target(e *env, route *cluster.Route) (target, bool) {
	if !sameVersion(route, p.route) {
		p.tried, p.nextAt, p.vouched, p.relayed = nil, 0, false, false
	} else if route.Leader != p.route.Leader {
		// Two stale hints can point at each other, so refusals are forgiven only so often.
		if e.now >= p.forgiveAt {
			p.tried, p.forgiveAt = nil, e.now+seatPatience
		}
		p.nextAt, p.vouched = 0, false
	}
	p.route = route
	if !e.due(p.nextAt) || p.leaderIsBusy(e) {
		return target{}, false
	}
	var buffer [3][cluster.Voters + 1]string
	leader, keepers, witnesses := buffer[0][:0], buffer[1][:0], buffer[2][:0]
	for _, seat := range route.Seats {
		switch addr := seat.Node.Addr; {
		case slices.Contains(p.tried, addr) || p.awaiting(e, addr) != nil:
		case seat.ID == route.Leader:
			leader = append(leader, addr)
		case seat.Keeper:
			keepers = append(keepers, addr)
		default:
			witnesses = append(witnesses, addr)
		}
	}
	// A witness relays, since a keeper might win an election meanwhile, and be kept from answering.
	if !p.relayed && len(witnesses) > 0 && (p.vouched || len(leader) > 0 && e.router.avoids(e.now, leader[0])) {
		if addr, suspect := e.router.pick(e.now, witnesses); !suspect {
			p.relayed = true
			return target{addr, true}, true
		}
	}
	if len(leader) > 0 {
		return target{addr: leader[0]}, true
	}
	if len(keepers) > 0 {
		if addr, suspect := e.router.pick(e.now, keepers); !suspect {
			relay := p.vouched && !p.relayed
			p.relayed = p.relayed || relay
			return target{addr, relay}, true
		}
	}
	if rest := append(keepers, witnesses...); len(rest) > 0 {
		addr, _ := e.router.pick(e.now, rest)
		return target{addr: addr}, true
	}
	p.pause(e, seatPatience)
	// No seat took it, so the route itself may be stale.
	p.locate(e)
	return target{}, false
}

// awaiting returns the attempt that addr has, or will get, and may yet answer.
func (p *piece) awaiting(e *env, addr string) *Call {
	limit := e.router.resendAfter()
	if p.heavy() {
		limit += time.Duration(len(p.batch)) * slowestByte
	}
	for _, call := range p.open {
		if call.awaited(addr, e.now, limit) {
			return call
		}
	}
	return nil
}

// leaderIsBusy puts off the next attempt while the leader that has the piece is dealing with others.
func (p *piece) leaderIsBusy(e *env) bool {
	leader, _ := p.route.Seat(p.route.Leader)
	call := p.awaiting(e, leader.Node.Addr)
	if call == nil {
		return false
	}
	heavy := p.heavy()
	if heavy || e.router.heldBack(call) {
		p.doubtLeader(e)
	}
	aliveAt := e.router.lastSignOfLife(call)
	if heavy {
		// Any answer from its node will do. One that is asked for has some time to come.
		aliveAt = max(aliveAt, e.router.aliveAt(call), p.probedAt)
		if p.probedAt == 0 || e.router.aliveAt(call) >= p.probedAt {
			e.router.probe(e.now, call)
			p.probedAt, aliveAt = e.now, e.now
		}
	}
	if aliveAt == 0 {
		return false
	}
	p.nextAt = aliveAt + e.router.leaderPatience()
	return !e.due(p.nextAt)
}

// doubtLeader is for when a node has no room for the piece. It refuses a call unread, and so cannot say that the lead has moved.
// A search can. To send the piece to another seat would have it relayed past a true leader's door.
func (p *piece) doubtLeader(e *env) {
	if p.heldAt = cmp.Or(p.heldAt, e.now); p.route == nil || e.now < p.heldAt+doubtEvery {
		return
	}
	due := false
	e.router.update(p.route, func(known *entry) {
		if due = e.now >= known.doubtAt; due {
			known.doubtAt = e.now + doubtEvery
		}
	})
	if due {
		p.locate(e)
	}
}

// referred notes that a seat has named the leader. If that has the piece already, it is given more time.
func (p *piece) referred(e *env, named []cluster.Route) {
	if len(named) == 0 || !sameVersion(&named[0], p.route) {
		return
	}
	leader, ok := named[0].Seat(named[0].Leader)
	awaited := p.awaiting(e, leader.Node.Addr) != nil
	if p.vouched = ok && (awaited || slices.Contains(p.tried, leader.Node.Addr) && e.router.avoids(e.now, leader.Node.Addr)); awaited {
		p.referredAt = e.now
		p.nextAt = e.now + e.router.leaderPatience() + time.Duration(len(p.batch))*patiencePerByte
	}
}

func (p *piece) pause(e *env, longest time.Duration) {
	p.tried, p.relayed, p.nextAt = nil, false, e.now+e.pause(p.failures, longest)
	p.failures++
	e.due(p.nextAt)
}

func (p *piece) locate(e *env) {
	if p.search == nil {
		p.search = newSearch(e, p.first)
	}
	p.search.ask()
}

// prepare returns the next attempt.
func (p *piece) prepare(at place, repeatable bool, kind whereabouts.Kind) protocol.WritePiece {
	// Whatever this range saves from now on has a greater index than known. The
	// index of another range says nothing here, as two halves count on separately.
	known := at.committed()
	if repeatable || !p.maybeSaved() || known < p.since {
		p.since = known
	}
	if p.proviso.in == at.route.ID {
		p.since = min(p.since, p.proviso.upTo)
	}
	next := protocol.WritePiece{
		Range: at.route.ID, Generation: at.route.Generation(), Since: p.since, Seen: known, Registered: p.registered, Kind: kind, Batch: p.batch,
	}
	if kind == whereabouts.Amend {
		next.Seen = p.proviso.upTo
	} else if p.overtakenIn == at.route.ID {
		next.Seen, next.BeganBy = p.overtakenAt, p.beganBy
	}
	return next
}

// asksFirst reports whether the next attempt should leave the points out, and so leave no doubt if it goes unanswered.
func (p *piece) asksFirst(e *env, at place) bool {
	return e.router.indexLife != 0 && e.now >= at.staleAt && !p.told && !p.maybeSaved()
}

func (p *piece) sent(e *env, call *Call) {
	if p.open = append(p.open, call); len(p.open) == 1 {
		p.probedAt = 0
	}
	p.nextAt = e.now + e.router.patienceAfter(len(p.open)) + time.Duration(len(p.batch))*patiencePerByte
	e.due(p.nextAt)
}

// failed notes that a node did not save the piece. The next is tried at once,
// unless an earlier attempt may be just about to succeed.
func (p *piece) failed(addr, why string) {
	p.complaints.note(addr, why)
	p.passOver(addr)
}

func (p *piece) passOver(addr string) {
	p.tried = append(p.tried, addr)
	if len(p.open) == 0 {
		p.nextAt = 0
	}
}

// describe says what is holding the piece up.
func (p *piece) describe() string {
	if p.checking {
		return "still looking for the readings that it corrects or adds, from " + p.first.String()
	}
	if p.route == nil && p.search != nil {
		return p.search.describe()
	}
	for _, call := range p.open {
		p.complaints.silent(call.Addr)
	}
	if p.evicted && p.maybeSaved() {
		return describeRange(p.route, p.complaints) + "; the writer is not in the retry table, so the range cannot tell whether an unanswered attempt was saved"
	}
	return describeRange(p.route, p.complaints)
}
