package write

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// doubtEvery parts a client's searches for a range whose leader is busy, since they add to a flood.
const doubtEvery = time.Second

// A piece of over heavyBytes may be slow only for its link, which a second copy would halve. It is given as long as slowestByte needs.
const heavyBytes, slowestByte = 256 << 10, 32 * time.Microsecond

// Piece is the points of one round that go to one range.
type Piece struct {
	From, To int
	First    keys.Key
	// Floor is the range bound that parts this piece from those to its left. A
	// route that starts below it is stale, and must not be used: two pieces with
	// one sequence number would look to that range like a write and its repeat.
	Floor keys.Key
	// Ceiling is at or before the first key of the next piece to its right. See rounds.reach.
	Ceiling keys.Key
	// Batch is nil until the piece is first sent.
	Batch []byte
	// Sized means that this piece, or one it was cut from, has left what did not fit to the next round.
	Sized bool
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
	open []*route.Call
	// asking counts those of them that have no points, and only ask for an index. told means that one was answered.
	asking int
	told   bool
	// whole is a piece that this one was cut from while it had attempts open. Those are this one's too.
	whole *Piece
	// Settled means saved, withdrawn, or replaced by smaller pieces.
	Settled bool
	// Returning means that it is a wave's, and goes back to its senders once its attempts have ended.
	// Sifted means that those of its points which need no registration have gone ahead.
	Returning, TurnedBack, Sifted bool
	Parting
	// checking means that it waits for the outcome of a Check.
	checking bool
	proviso  proviso

	// Unregistered lists the series whose directory entries are being written, by position.
	Unregistered []uint32
	// AskedAt is when the leader asked for them. Registered is the same, once they are done.
	AskedAt, Registered whereabouts.Stamp
	// notify means that it has also asked for the meters' other feeders to be told.
	notify bool
	// IDs says which of those must yield. joined are the ascending pairs that have had any, and may reach beyond the piece.
	IDs    declared.IDs
	joined []string
	// after, if set, is a piece that is to have one of its meters' turns first.
	after *Piece

	Route *cluster.Route
	// tried lists the nodes that have refused the piece since the last pause.
	tried []string
	// vouched means that a seat has named a leader which this client does not reach, and relayed that one has since been asked to relay.
	vouched, relayed bool
	forgiveAt        time.Duration
	// ReferredAt is when a seat last named as its leader a node that has the piece, or zero.
	ReferredAt time.Duration
	// HeardAt is when a seat last answered it, or it was cut at a range that had just been found.
	// An answer that points elsewhere does not count, and sets MayBeCutOff.
	HeardAt     time.Duration
	MayBeCutOff bool
	// HeldAt is when a node first had no room for it, or zero.
	HeldAt time.Duration
	// probedAt is when the leader that has a heavy piece was last asked whether it is alive.
	probedAt   time.Duration
	failures   int
	NextAt     time.Duration
	Search     *route.Search
	complaints route.Complaints
}

func (p *Piece) heavy() bool { return len(p.Batch) > heavyBytes || p.shrunk }

// MaybeSaved reports whether any attempt so far could have taken effect, or still can.
func (p *Piece) MaybeSaved() bool {
	return p != nil && (p.doubt || len(p.open) > p.asking || p.whole.MaybeSaved())
}

// InDoubt reports whether an attempt that has ended could have taken effect.
func (p *Piece) InDoubt() bool { return p != nil && (p.doubt || p.whole.InDoubt()) }

// target is a seat to send a piece to, which may be asked to relay it to the leader.
type target struct {
	addr  string
	relay bool
}

// target returns where to send the piece now, if anywhere.
func (p *Piece) target(e *route.Env, rt *cluster.Route) (target, bool) {
	if !route.SameVersion(rt, p.Route) {
		p.tried, p.NextAt, p.vouched, p.relayed = nil, 0, false, false
	} else if rt.Leader != p.Route.Leader {
		// Two stale hints can point at each other, so refusals are forgiven only so often.
		if e.Now >= p.forgiveAt {
			p.tried, p.forgiveAt = nil, e.Now+route.SeatPatience
		}
		p.NextAt, p.vouched = 0, false
	}
	p.Route = rt
	if !e.Due(p.NextAt) || p.leaderIsBusy(e) {
		return target{}, false
	}
	var buffer [3][cluster.Voters + 1]string
	leader, keepers, witnesses := buffer[0][:0], buffer[1][:0], buffer[2][:0]
	for _, seat := range rt.Seats {
		switch addr := seat.Node.Addr; {
		case slices.Contains(p.tried, addr) || p.awaiting(e, addr) != nil:
		case seat.ID == rt.Leader:
			leader = append(leader, addr)
		case seat.Keeper:
			keepers = append(keepers, addr)
		default:
			witnesses = append(witnesses, addr)
		}
	}
	// A witness relays, since a keeper might win an election meanwhile, and be kept from answering.
	if !p.relayed && len(witnesses) > 0 && (p.vouched || len(leader) > 0 && e.Router.Avoids(e.Now, leader[0])) {
		if addr, suspect := e.Router.Pick(e.Now, witnesses); !suspect {
			p.relayed = true
			return target{addr, true}, true
		}
	}
	if len(leader) > 0 {
		return target{addr: leader[0]}, true
	}
	if len(keepers) > 0 {
		if addr, suspect := e.Router.Pick(e.Now, keepers); !suspect {
			relay := p.vouched && !p.relayed
			p.relayed = p.relayed || relay
			return target{addr, relay}, true
		}
	}
	if rest := append(keepers, witnesses...); len(rest) > 0 {
		addr, _ := e.Router.Pick(e.Now, rest)
		return target{addr: addr}, true
	}
	p.pause(e, route.SeatPatience)
	// No seat took it, so the route itself may be stale.
	p.locate(e)
	return target{}, false
}

// awaiting returns the attempt that addr has, or will get, and may yet answer.
func (p *Piece) awaiting(e *route.Env, addr string) *route.Call {
	limit := e.Router.ResendAfter()
	if p.heavy() {
		limit += time.Duration(len(p.Batch)) * slowestByte
	}
	for _, call := range p.open {
		if call.Awaited(addr, e.Now, limit) {
			return call
		}
	}
	return nil
}

// leaderIsBusy puts off the next attempt while the leader that has the piece is dealing with others.
func (p *Piece) leaderIsBusy(e *route.Env) bool {
	leader, _ := p.Route.Seat(p.Route.Leader)
	call := p.awaiting(e, leader.Node.Addr)
	if call == nil {
		return false
	}
	heavy := p.heavy()
	if heavy || e.Router.HeldBack(call) {
		p.doubtLeader(e)
	}
	aliveAt := e.Router.LastSignOfLife(call)
	if heavy {
		// Any answer from its node will do. One that is asked for has some time to come.
		aliveAt = max(aliveAt, e.Router.AliveAt(call), p.probedAt)
		if p.probedAt == 0 || e.Router.AliveAt(call) >= p.probedAt {
			e.Router.Probe(e.Now, call)
			p.probedAt, aliveAt = e.Now, e.Now
		}
	}
	if aliveAt == 0 {
		return false
	}
	p.NextAt = aliveAt + e.Router.LeaderPatience()
	return !e.Due(p.NextAt)
}

// doubtLeader is for when a node has no room for the piece. It refuses a call unread, and so cannot say that the lead has moved.
// A search can. To send the piece to another seat would have it relayed past a true leader's door.
func (p *Piece) doubtLeader(e *route.Env) {
	if p.HeldAt = cmp.Or(p.HeldAt, e.Now); p.Route == nil || e.Now < p.HeldAt+doubtEvery {
		return
	}
	if e.Router.MayDoubt(e.Now, p.Route, doubtEvery) {
		p.locate(e)
	}
}

// referred notes that a seat has named the leader. If that has the piece already, it is given more time.
func (p *Piece) referred(e *route.Env, named []cluster.Route) {
	if len(named) == 0 || !route.SameVersion(&named[0], p.Route) {
		return
	}
	leader, ok := named[0].Seat(named[0].Leader)
	awaited := p.awaiting(e, leader.Node.Addr) != nil
	if p.vouched = ok && (awaited || slices.Contains(p.tried, leader.Node.Addr) && e.Router.Avoids(e.Now, leader.Node.Addr)); awaited {
		p.ReferredAt = e.Now
		p.NextAt = e.Now + e.Router.LeaderPatience() + time.Duration(len(p.Batch))*route.PatiencePerByte
	}
}

func (p *Piece) pause(e *route.Env, longest time.Duration) {
	p.tried, p.relayed, p.NextAt = nil, false, e.Now+e.Pause(p.failures, longest)
	p.failures++
	e.Due(p.NextAt)
}

func (p *Piece) locate(e *route.Env) {
	if p.Search == nil {
		p.Search = route.NewSearch(e, p.First)
	}
	p.Search.Ask()
}

// prepare returns the next attempt.
func (p *Piece) prepare(at route.Place, repeatable bool, kind whereabouts.Kind) protocol.WritePiece {
	// Whatever this range saves from now on has a greater index than known. The
	// index of another range says nothing here, as two halves count on separately.
	known := at.Committed()
	if repeatable || !p.MaybeSaved() || known < p.since {
		p.since = known
	}
	if p.proviso.in == at.Route.ID {
		p.since = min(p.since, p.proviso.upTo)
	}
	next := protocol.WritePiece{
		Range: at.Route.ID, Generation: at.Route.Generation(), Since: p.since, Seen: known, Registered: p.Registered, Kind: kind, Batch: p.Batch,
	}
	if kind == whereabouts.Amend {
		next.Seen = p.proviso.upTo
	} else if p.overtakenIn == at.Route.ID {
		next.Seen, next.BeganBy = p.overtakenAt, p.beganBy
	}
	return next
}

// AsksFirst reports whether the next attempt should leave the points out, and so leave no doubt if it goes unanswered.
func (p *Piece) AsksFirst(e *route.Env, at route.Place) bool {
	return e.Router.IndexLife != 0 && e.Now >= at.StaleAt && !p.told && !p.MaybeSaved()
}

func (p *Piece) sent(e *route.Env, call *route.Call) {
	if p.open = append(p.open, call); len(p.open) == 1 {
		p.probedAt = 0
	}
	p.NextAt = e.Now + e.Router.PatienceAfter(len(p.open)) + time.Duration(len(p.Batch))*route.PatiencePerByte
	e.Due(p.NextAt)
}

// failed notes that a node did not save the piece. The next is tried at once,
// unless an earlier attempt may be just about to succeed.
func (p *Piece) failed(addr, why string) {
	p.complaints.Note(addr, why)
	p.passOver(addr)
}

func (p *Piece) passOver(addr string) {
	p.tried = append(p.tried, addr)
	if len(p.open) == 0 {
		p.NextAt = 0
	}
}

// describe says what is holding the piece up.
func (p *Piece) describe() string {
	if p.checking {
		return "still looking for the readings that it corrects or adds, from " + p.First.String()
	}
	if p.Route == nil && p.Search != nil {
		return p.Search.Describe()
	}
	for _, call := range p.open {
		p.complaints.Silent(call.Addr)
	}
	if p.evicted && p.MaybeSaved() {
		return route.DescribeRange(p.Route, p.complaints) + "; the writer is not in the retry table, so the range cannot tell whether an unanswered attempt was saved"
	}
	return route.DescribeRange(p.Route, p.complaints)
}

// Parting is for a wave's piece that goes in two parts, since only some of its senders' points hold it up.
type Parting struct {
	// Aside means that it stands only for the points that are set aside, while their meters are registered. It is never sent again.
	Aside bool
	// Tickets are set if it stands only for the others.
	Tickets *receipts.Tickets
	// Blamed are the positions of the series for which it has been turned back, if its range could tell.
	Blamed []uint32
}
