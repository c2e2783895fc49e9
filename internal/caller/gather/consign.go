package gather

import (
	"cmp"
	"errors"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// This is a scattered write's side of couriers.

// A client's writes go on to its next courier once they have given one so many points in a beat.
const pointsPerCourier = 32 << 10

// A client passes over couriers that are short of time, but only among its first courierChoices. In an overload it would otherwise dial them all.
const courierChoices = 3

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

// suspectsLast lists addrs round from a position. It leaves out those that have failed a call, and no Hello since: each would cost a second, and leave a doubt.
func (s *Sender) suspectsLast(now time.Duration, addrs []string, first int) []string {
	var sound, suspects []string
	for i := range addrs {
		if addr := addrs[(first+i)%len(addrs)]; !s.router.Avoids(now, addr) {
			sound = append(sound, addr)
		} else if !s.router.AvoidsGatherer(now, addr, protocol.MaxWavePace) {
			suspects = append(suspects, addr)
		}
	}
	hasTime := func(addr string) bool { return !s.standings.passesOver(now, addr) }
	if at := slices.IndexFunc(sound[:min(len(sound), courierChoices)], hasTime); at > 0 {
		sound[0], sound[at] = sound[at], sound[0]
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
	shares  []*Share
}

// HasCourier reports whether the share's next request would go by one.
func (sh *Share) HasCourier() bool { return sh.crew != nil && len(sh.crew.couriers) > 0 }

// consign puts a request in the parcel that leaves at the end of this step.
func (d *Dispatch) consign(sh *Share, request *protocol.GatherRequest, first bool) {
	c := sh.crew.filling
	if c == nil || c.call != nil || c.isFull() {
		c = &consignment{courier: sh.crew.couriers[0]}
		sh.crew.filling, d.parcels = c, append(d.parcels, c)
	}
	c.shares = append(c.shares, sh)
	item := protocol.ParcelItem{To: sh.Gatherers[0], Begun: d.Begun, First: first, Request: *request}
	c.add(item, func(reply *protocol.GatherReply) { d.takeCarried(c, sh, reply) })
}

// SendParcels ends a step.
func (d *Dispatch) SendParcels() {
	for _, c := range d.parcels {
		if c.call != nil {
			continue
		}
		hadNoBetter := d.sender.standings.passesOver(d.Now, c.courier)
		c.onFrame = func(s protocol.Shortage) {
			d.couriersAreShort = d.couriersAreShort || s == protocol.AllShort || s.IsDire() && hadNoBetter
			if s.IsDire() {
				d.sender.standings.shun(d.Now, c.courier, firstRest)
			}
		}
		c.send(&d.Env, c.courier)
		for _, sh := range c.shares {
			sh.call = c.call
		}
	}
}

// takeCarried acts on an answer that has come by a courier, or stands for one.
func (d *Dispatch) takeCarried(c *consignment, sh *Share, reply *protocol.GatherReply) {
	call, crew := c.call, sh.crew
	lost := reply.Fault.Code == protocol.Moved || c.failed && call.Failure != route.Busy
	if at := slices.Index(crew.couriers, call.Addr); at >= 0 && lost {
		crew.couriers = slices.Delete(crew.couriers, at, at+1)
	} else if at >= 0 && reply.Fault.Code == protocol.Unavailable && sh.unreached {
		// A courier that reaches neither of two gatherers may be the one at fault.
		crew.couriers = append(slices.Delete(crew.couriers, at, at+1), call.Addr)
	}
	if sh.call = nil; lost {
		sh.HungUp = call.Addr == sh.Gatherers[0] && !errors.Is(call.Err, route.ErrSilent)
		sh.complaints.Note(call.Addr, cmp.Or(reply.Fault.Message, route.ErrSilent.Error()))
		d.taker.Take(sh, reply, CourierLost)
		return
	}
	if at := slices.Index(crew.couriers, sh.Gatherers[0]); at >= 0 && reply.Gone { // it would be as silent a courier
		crew.couriers = append(slices.Delete(crew.couriers, at, at+1), sh.Gatherers[0])
	}
	if reply.Fault.Code == protocol.Unavailable {
		sh.unreached = true
		d.sender.standings.shun(d.Now, sh.Gatherers[0], shunTime)
	}
	d.taker.Take(sh, reply, ByCourier)
}
