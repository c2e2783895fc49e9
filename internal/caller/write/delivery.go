package write

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// recheckEvery parts a client's searches for a range whose leader is busy, since they add to a flood.
const recheckEvery = time.Second

// A piece of over heavyBytes may be slow only for its link, which a second copy would halve. It is given as long as slowestByte needs.
const heavyBytes, slowestByte = 256 << 10, 32 * time.Microsecond

// delivery finds the leader of the range that holds a key, and times the attempts to reach it. A piece has one, and so has each part of an Erase.
type delivery struct {
	First keys.Key
	// Batch is nil until a piece is first sent.
	Batch []byte
	size  size

	Route  *cluster.Route
	Search *route.Search
	// open lists the attempts that have not ended, oldest first. NextAt is when another is due.
	open   []*route.Call
	NextAt time.Duration
	// tried lists the nodes that have refused it since the last pause, and failures counts the pauses.
	tried      []string
	failures   int
	forgiveAt  time.Duration
	complaints route.Complaints
	// outOfReach means that a seat has named a leader which this client does not reach, and relayed that one has since been asked to relay.
	outOfReach, relayed bool
	// ReferredAt is when a seat last named as its leader a node that has an attempt, or zero.
	ReferredAt time.Duration
	// HeldAt is when a node first had no room for one, or zero.
	HeldAt time.Duration
	// probedAt is when the leader that has a heavy one was last asked whether it is alive.
	probedAt time.Duration
}

// size says how a piece has come by its end.
type size uint8

const (
	// unsized: it may have more points than fit.
	unsized size = iota
	// sized: it, or a piece that it was cut from, has left what did not fit to the next round.
	sized
	// shrunk: it is sized, and small because larger ones were slow to send.
	shrunk
)

func (p *delivery) heavy() bool { return len(p.Batch) > heavyBytes || p.size == shrunk }

// target is a seat to send a piece to, which may be asked to relay it to the leader.
type target struct {
	addr  string
	relay bool
}

// target returns where to send the piece now, if anywhere.
func (p *delivery) target(e *route.Env, rt *cluster.Route) (target, bool) {
	if !route.SameVersion(rt, p.Route) {
		p.tried, p.NextAt, p.outOfReach, p.relayed = nil, 0, false, false
	} else if rt.Leader != p.Route.Leader {
		// Two stale hints can point at each other, so refusals are forgiven only so often.
		if e.Now >= p.forgiveAt {
			p.tried, p.forgiveAt = nil, e.Now+route.SeatPatience
		}
		p.NextAt, p.outOfReach = 0, false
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
	if !p.relayed && len(witnesses) > 0 && (p.outOfReach || len(leader) > 0 && e.Router.Avoids(e.Now, leader[0])) {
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
			relay := p.outOfReach && !p.relayed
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
func (p *delivery) awaiting(e *route.Env, addr string) *route.Call {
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
func (p *delivery) leaderIsBusy(e *route.Env) bool {
	leader, _ := p.Route.Seat(p.Route.Leader)
	call := p.awaiting(e, leader.Node.Addr)
	if call == nil {
		return false
	}
	heavy := p.heavy()
	if heavy || e.Router.HeldBack(call) {
		p.recheckLeader(e)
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

// LeaderAliveAt returns when the node that leads its range last answered anything, if that has an attempt. It is asked, unless it has since then.
func (p *delivery) LeaderAliveAt(e *route.Env, since time.Duration) time.Duration {
	if p.Route == nil {
		return 0
	}
	leader, _ := p.Route.Seat(p.Route.Leader)
	at := slices.IndexFunc(p.open, func(call *route.Call) bool { return call.Addr == leader.Node.Addr })
	if at < 0 {
		return 0
	}
	aliveAt := e.Router.AliveAt(p.open[at])
	if aliveAt < since {
		e.Router.Probe(e.Now, p.open[at])
	}
	return aliveAt
}

// recheckLeader is for when a node has no room for the piece. It refuses a call unread, and so cannot say that the lead has moved.
// A search can. To send the piece to another seat would have it relayed past a true leader's door.
func (p *delivery) recheckLeader(e *route.Env) {
	if p.HeldAt = cmp.Or(p.HeldAt, e.Now); p.Route == nil || e.Now < p.HeldAt+recheckEvery {
		return
	}
	if e.Router.MayDoubt(e.Now, p.Route, recheckEvery) {
		p.locate(e)
	}
}

// referred notes that a seat has named the leader. If that has the piece already, it is given more time.
func (p *delivery) referred(e *route.Env, named []cluster.Route) {
	if len(named) == 0 || !route.SameVersion(&named[0], p.Route) {
		return
	}
	leader, ok := named[0].Seat(named[0].Leader)
	awaited := p.awaiting(e, leader.Node.Addr) != nil
	if p.outOfReach = ok && (awaited || slices.Contains(p.tried, leader.Node.Addr) && e.Router.Avoids(e.Now, leader.Node.Addr)); awaited {
		p.ReferredAt = e.Now
		p.NextAt = e.Now + e.Router.LeaderPatience() + time.Duration(len(p.Batch))*route.PatiencePerByte
	}
}

func (p *delivery) pause(e *route.Env, longest time.Duration) {
	p.tried, p.relayed, p.NextAt = nil, false, e.Now+e.Pause(p.failures, longest)
	p.failures++
	e.Due(p.NextAt)
}

func (p *delivery) locate(e *route.Env) {
	if p.Search == nil {
		p.Search = route.NewSearch(e, p.First)
	}
	p.Search.Ask()
}

func (p *delivery) sent(e *route.Env, call *route.Call) {
	if p.open = append(p.open, call); len(p.open) == 1 {
		p.probedAt = 0
	}
	p.NextAt = e.Now + e.Router.PatienceAfter(len(p.open)) + time.Duration(len(p.Batch))*route.PatiencePerByte
	e.Due(p.NextAt)
}

// failed notes that a node did not save the piece. The next is tried at once,
// unless an earlier attempt may be just about to succeed.
func (p *delivery) failed(addr, why string) {
	p.complaints.Note(addr, why)
	p.passOver(addr)
}

func (p *delivery) passOver(addr string) {
	p.tried = append(p.tried, addr)
	if len(p.open) == 0 {
		p.NextAt = 0
	}
}

// retryNow has the next attempt go at once, to any seat.
func (p *delivery) retryNow() { p.tried, p.NextAt, p.relayed = nil, 0, false }

// describe says what is holding it up.
func (p *delivery) describe() string {
	if p.Route == nil && p.Search != nil {
		return p.Search.Describe()
	}
	for _, call := range p.open {
		p.complaints.Silent(call.Addr)
	}
	return route.DescribeRange(p.Route, p.complaints)
}
