package gather

import (
	"maps"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// If every write called every gatherer, each gatherer's packets would grow with the whole cluster's writes, and with their repeats.
// So in a large cluster a write hands all its requests to one courier. That makes one trip to each gatherer for all its writes.
//
// A courier decides nothing. To a sender it is only a network, which may delay a request or lose an answer.
// See journal/couriers.md.

const (
	// tripLife bounds the time from a trip's first item to its last answer.
	tripLife = protocol.MaxWavePace + WaveLife + flow.Memory
	// CarriedQueueLimit is the wait for a core from which a node turns new carried writes away. A shorter one is only a beat's burst,
	// and a refusal would cost more packets than the write.
	CarriedQueueLimit = flow.Late
	// An offer that a node has held for lateOffer has missed its beat.
	lateOffer = flow.Memory
	// While a road has only loneTrips later requests in a beat, each goes at once.
	loneTrips = 2
	// A carried byte is held as a request, and in its connection's queue. tripBytes is for the goroutine.
	copiesCarried, tripBytes = 3, 16 << 10
)

// road is a courier's way to one gatherer.
type road struct {
	// next is the trip that takes more items, if any does.
	next             *trip
	usedAt, recallAt time.Duration
	// later counts the requests other than a share's first offer.
	later  Traffic
	credit Credit
}

// trip is a Task that takes one parcel to a gatherer. Gatherer.mu guards the parcel and the departure until it has left.
type trip struct {
	route.Env
	Departure
	courier *Gatherer
	addr    string
	road    *road
	parcel  parcel
	done    bool
}

// TurnsAway reports whether a node whose writes wait so long for a core is to refuse the parts of a parcel that have not begun.
//
// It does so only while some offer is late with it. A write needs every gatherer, so one that was busy with other work would stop them all,
// and their repeats would keep it busy.
func (g *Gatherer) TurnsAway(wait time.Duration) bool {
	if wait < CarriedQueueLimit {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.clock()
	for _, since := range g.heldSince {
		if now >= since+lateOffer {
			return true
		}
	}
	return false
}

// Strangers lists the addresses in a parcel to which Meet has opened no road.
func (g *Gatherer) Strangers(parcel *protocol.Parcel) (addrs []string) {
	for i := range parcel.Items {
		if to := parcel.Items[i].To; to != "" && !g.hasRoad(to) {
			addrs = append(addrs, to)
		}
	}
	return addrs
}

func (g *Gatherer) hasRoad(addr string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.roads[addr] != nil
}

// Meet lets items be carried to some addresses. They must be known as those of nodes, since the courier calls with a node's rights.
func (g *Gatherer) Meet(addrs []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.clock()
	maps.DeleteFunc(g.roads, func(_ string, old *road) bool { return now > old.usedAt+2*longestPlanLife })
	for _, addr := range addrs {
		if g.roads[addr] == nil {
			g.roads[addr] = &road{usedAt: now}
		}
	}
}

// carry returns the answer to an item, unless that is to come from its gatherer.
func (g *Gatherer) carry(item protocol.ParcelItem, answer func(*protocol.GatherReply)) *protocol.GatherReply {
	if g.hasRoad(item.To) && g.router.AvoidsGatherer(g.clock(), item.To, paceOf(&item.Request)) {
		return Refuse(protocol.Unavailable, "it has stopped answering its courier")
	}
	if !item.Request.Era.IsZero() && g.standings.passesOver(g.clock(), item.To) {
		return Refuse(protocol.Unavailable, "it is short of time")
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	addr, road, now := item.To, g.roads[item.To], g.clock()
	item.To, item.Carried = "", true
	bytes := copiesCarried * itemBytes(&item)
	switch {
	case g.stopping:
		return Refuse(protocol.Moved, "it is stopping")
	case road == nil:
		return Refuse(protocol.Unavailable, "its courier knows of no such gatherer")
	case itemBytes(&item) > protocol.MaxRequestBytes-2*fullParcelBytes:
		return Refuse(protocol.Invalid, "so many points are not carried")
	case g.bytes+bytes > g.maxBytes, !item.Begun && g.bytes > g.maxBytes/2:
		return Refuse(protocol.Overloaded, Behind)
	}
	if reply := g.Former.FromStock(now, addr, &item); reply != nil {
		return reply
	}
	if road.usedAt = now; road.next == nil || road.next.Closed {
		road.next = &trip{Env: route.Env{Router: g.router}, Departure: Departure{LeaveAt: route.Forever}, courier: g, addr: addr, road: road}
		g.tasks, g.bytes = g.tasks+1, g.bytes+tripBytes
		g.run(road.next)
	}
	t, span := road.next, item.Request.Span
	t.parcel.add(item, func(reply *protocol.GatherReply) {
		g.sender.hearEra(reply)
		g.Former.Stock(addr, span, reply)
		answer(reply)
	})
	if _, holds := g.heldSince[t]; !holds && len(item.Request.Batch) > 0 {
		g.heldSince[t] = now
	}
	g.bytes += bytes
	if t.Closed = t.parcel.isFull(); t.Closed {
		t.LeaveBy(now)
	} else {
		t.LeaveBy(now + g.waitOf(now, road, &item))
	}
	return nil
}

// waitOf has a first offer that finds no credit reach its gatherer just in time for the beat. Any other request holds up a write that has waited for one, or is yet to.
func (g *Gatherer) waitOf(now time.Duration, road *road, item *protocol.ParcelItem) time.Duration {
	if item.Request.Doubted.Gatherer != 0 {
		road.recallAt = now
	}
	beat := paceOf(&item.Request)
	switch {
	case item.First && road.credit.Allows(now, beat):
		return 0
	case item.First:
		return g.sender.Until(beat, beat/4)
	case now < road.recallAt+WaveLife && road.recallAt != 0: // its writes have lost a second already, but every courier's trips come to one successor
		return g.sender.Until(beat/4, 0)
	case road.later.Add(now, beat, 1) <= loneTrips:
		return 0
	case !item.Request.Era.IsZero(), len(item.Request.Batch) == 0 && !item.Begun: // trouble must cost no more trips
		return g.sender.Until(beat, beat/4)
	}
	return g.sender.Until(beat/2, beat/4)
}

// Over implements Task.
func (t *trip) Over(net route.Network) { t.Net = net }

// Life implements Task.
func (t *trip) Life() time.Duration { return tripLife }

// Step waits for the time to leave, and then passes the answers on.
func (t *trip) Step(now time.Duration) {
	if t.done {
		return
	}
	if t.Begin(now); t.parcel.call == nil {
		t.courier.mu.Lock()
		leaves := t.Leaves(&t.Env)
		if leaves {
			t.road.credit.Spend(now, paceOf(&t.parcel.items[0].Request))
		}
		t.courier.mu.Unlock()
		if !leaves {
			return
		}
		t.Deadline = now + WaveLife + flow.Memory
		t.parcel.onFrame = func(s protocol.Shortage) { t.courier.standings.note(t.Now, t.addr, s) }
		t.parcel.send(&t.Env, t.addr)
	}
	if t.parcel.listen(&t.Env, WaveLife, true) {
		t.finish()
	} else if t.Due(t.Deadline) {
		t.Close(nil)
	}
}

// Done reports whether every item has been answered.
func (t *trip) Done() bool { return t.done }

// Err is always nil, since each item has its own outcome.
func (t *trip) Err() error { return nil }

// Close answers the items that are left.
func (t *trip) Close(error) {
	if t.done {
		return
	}
	if t.finish(); t.parcel.call != nil {
		t.parcel.call.FailAsSilent()
		t.parcel.end(&t.Env)
		return
	}
	for i := range t.parcel.items {
		t.parcel.answer(i, Refuse(protocol.Moved, "it is stopping"))
	}
}

func (t *trip) finish() {
	g := t.courier
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.road.next == t {
		t.road.next = nil
	}
	delete(g.heldSince, t)
	t.done, t.Closed = true, true
	g.tasks, g.bytes = g.tasks-1, g.bytes-tripBytes-copiesCarried*t.parcel.bytes
}
