package gather

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// This is a scattered write's side of couriers.

// A client's writes go on to its next courier once they have given one so many points in a beat.
const pointsPerCourier = 32 << 10

// consignments spreads a client's writes over as few couriers as will do, so that its links to them stay in use.
type consignments struct {
	mu sync.Mutex
	// crews are those of plan, each in the order of its lots, which salt makes this client's own. Few clients change couriers when the plan changes.
	plan  *protocol.GatherPlan
	crews [][]string
	salt  uint64
	// Each crew has been sent about so many points in the beat of this number.
	beat   time.Duration
	points int
}

// crew has the couriers of some spans that have not failed a write, of which the first takes its requests.
type crew struct {
	couriers []string
	// filling is the parcel that leaves at the end of this step, if any does.
	filling *consignment
}

// crewsFor returns a write's own copy of each of a plan's.
func (s *Sender) crewsFor(now time.Duration, plan *protocol.GatherPlan, points int) []crew {
	if len(plan.Crews) == 0 {
		return nil
	}
	c := &s.consignments
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.salt == 0 {
		c.salt = s.router.NewID()
	}
	if c.plan != plan {
		c.plan, c.crews = plan, nil
		for _, addrs := range plan.Crews {
			c.crews = append(c.crews, slices.SortedFunc(slices.Values(addrs), func(a, b string) int { return cmp.Compare(c.lot(a), c.lot(b)) }))
		}
	}
	if beat := now / protocol.MaxWavePace; beat != c.beat {
		c.beat, c.points = beat, 0
	}
	crews := make([]crew, len(c.crews))
	for i, addrs := range c.crews {
		crews[i].couriers = s.suspectsLast(now, addrs, c.points/pointsPerCourier)
	}
	c.points += points / len(crews)
	return crews
}

// suspectsLast lists addrs round from a position.
func (s *Sender) suspectsLast(now time.Duration, addrs []string, first int) []string {
	var sound, suspects []string
	for i := range addrs {
		if addr := addrs[(first+i)%len(addrs)]; s.router.Avoids(now, addr) {
			suspects = append(suspects, addr)
		} else {
			sound = append(sound, addr)
		}
	}
	return append(sound, suspects...)
}

func (c *consignments) lot(addr string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(addr))
	return rand.NewPCG(hash.Sum64(), c.salt).Uint64()
}

// consignment is a parcel of one write's requests.
type consignment struct {
	parcel
	courier string
	shares  []*share
}

func (sh *share) hasCourier() bool { return sh.crew != nil && len(sh.crew.couriers) > 0 }

// consign puts a request in the parcel that leaves at the end of this step.
func (s *scatter) consign(sh *share, request *protocol.GatherRequest) {
	c := sh.crew.filling
	if c == nil || c.call != nil || c.isFull() {
		c = &consignment{courier: sh.crew.couriers[0]}
		sh.crew.filling, s.parcels = c, append(s.parcels, c)
	}
	c.shares = append(c.shares, sh)
	item := protocol.ParcelItem{To: sh.gatherers[0], Begun: s.begun, First: sh.hasTicket() && sh.offers == 1, Request: *request}
	c.add(item, func(reply *protocol.GatherReply) { s.takeCarried(c, sh, reply) })
}

func (s *scatter) sendParcels() {
	for _, c := range s.parcels {
		if c.call != nil {
			continue
		}
		c.send(&s.Env, c.courier)
		for _, sh := range c.shares {
			sh.call = c.call
		}
	}
}

// takeCarried acts on an answer that has come by a courier, or stands for one.
func (s *scatter) takeCarried(c *consignment, sh *share, reply *protocol.GatherReply) {
	call, crew := c.call, sh.crew
	lost := reply.Fault.Code == protocol.Moved || c.failed && call.Failure != route.Busy
	if at := slices.Index(crew.couriers, call.Addr); at >= 0 && lost {
		crew.couriers = slices.Delete(crew.couriers, at, at+1)
	} else if at >= 0 && reply.Fault.Code == protocol.Unavailable && sh.unreached {
		// A courier that reaches neither of two gatherers may be the one at fault.
		crew.couriers = append(slices.Delete(crew.couriers, at, at+1), call.Addr)
	}
	if lost {
		sh.hungUp = call.Addr == sh.gatherers[0] && !errors.Is(call.Err, route.ErrSilent)
		sh.complaints.Note(call.Addr, cmp.Or(reply.Fault.Message, route.ErrSilent.Error()))
		if sh.call, sh.repeats = nil, sh.repeats || reply.Fault.Code == protocol.OK; !sh.repeats {
			sh.ticket = noTicket
		}
		return
	}
	if reply.Fault.Code == protocol.Unavailable {
		sh.unreached = true
		s.Router.Shun(s.Now, sh.gatherers[0])
	}
	if s.listing == nil {
		s.noteLoad(sh, reply)
	}
	if sh.repeats && reply.Fault.Code != protocol.OK {
		reply = &protocol.GatherReply{Unsaved: doubtAll().Unsaved, Gone: reply.Fault.Code == protocol.Unavailable} // it says nothing of the first copy
	}
	s.take(sh, reply)
}

// repeat makes an offer again whose courier has failed. A gatherer remembers only carried ones.
// If it has fallen silent itself, there is no time for the next courier to find that too.
func (s *scatter) repeat(sh *share) {
	if sh.hasCourier() && (sh.hungUp || !s.Router.Avoids(s.Now, sh.gatherers[0])) {
		s.offer(sh)
	} else {
		s.take(sh, &protocol.GatherReply{Unsaved: doubtAll().Unsaved, Gone: true})
	}
}

// shuns always leaves a share some gatherers, or a courier that reaches none would send the next writes to the ranges.
func (s *scatter) shuns(sh *share) bool {
	return s.carried && len(sh.gatherers) > cluster.Voters && s.Router.Shuns(s.Now, sh.gatherers[0])
}

var errThrottled = fmt.Errorf("%w: %s", route.ErrUnavailable, gathererBehind)

// passesThrottle reports whether a write may make calls. One that has waited until it could hardly finish is refused,
// but only at its end. Sooner would only bring its repeat sooner, and to take in repeats can cost the nodes more than all else.
func (s *scatter) passesThrottle() bool {
	if !s.carried || s.passage != nil || s.listing != nil {
		return true
	}
	if s.throttled && s.Due(s.Deadline-min((beatsNeeded+1)*s.pace, s.timeout/4*3)) {
		if s.Due(s.Deadline) {
			s.rounds.Fail(errThrottled)
		}
		return false
	}
	if s.throttled = !s.sender.throttle.enter(s.Now); s.throttled {
		s.Due(s.Now + flow.Late/2)
	} else {
		s.passage = &passage{enteredAt: s.Now}
	}
	return !s.throttled
}

func (s *scatter) noteLoad(sh *share, reply *protocol.GatherReply) {
	withheld := reply.Fault.Code == protocol.OK && len(reply.Unsaved) == 0 && reply.Ticket == noTicket && reply.Spare == noTicket
	refused := withheld || reply.Fault.Code == protocol.Overloaded
	s.passage.refused, sh.strained = s.passage.refused || refused, sh.strained || refused || reply.Strained
	if sh.strained && s.Now > s.passage.enteredAt+beatsNeeded*protocol.MaxWavePace {
		s.passage.slow = true
	}
}

func (s *scatter) leaveThrottle() {
	if p := s.passage; p != nil {
		p.failed = s.Now >= s.Deadline && slices.ContainsFunc(s.shares, func(sh *share) bool { return sh.strained })
		s.sender.throttle.leave(s.Now, *p)
	}
}
