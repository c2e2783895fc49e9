package gather

import (
	"maps"
	"slices"
	"sync"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A relay keeps the offers for one span until each point has a fate. At each beat one flight takes all that are ready, with one piece for each range.
// What a range has not taken is ready again for a later flight, or first waits for its meter's entry. So no trouble costs a call off the beat.
//
// Readings travel as adds, which change no value and which a delete fences, so they may arrive late or twice. That leaves the relay three duties:
//
//   - A piece names the least era of its points. The relay never gives a point a newer one.
//   - It vouches for a new meter only once that is listed, and has been found to have no other entry that matters.
//   - A point that any attempt may have saved, or may yet, is never said to be unsaved.
//
// The directory's entries have relays too. experiments/gathering/relay.pml is the model, and journal/relay.md has the reasons.

const (
	// answerBy bounds the time from an offer to its answer. What is left of WaveLife is for couriers.
	answerBy = WaveLife - protocol.MaxWavePace - flow.Late
	// A point that leaders have turned back so often is left to its sender, whose own write they can rank.
	maxSetbacks = 4
	// A node has up to maxRelays, and forgets one that has had no request for relayMemory.
	maxRelays, relayMemory = 1024, 15 * time.Second
	// A relay gives no permits while offers of behindAfter ago are mostly unsaved. By then it has given back those that wait for a silent range.
	behindAfter = rangePatience * 3 / 2
)

// atVersion7 speaks for a relay, whose requests show by their eras that the cluster has reached it. The node's router may have yet to hear.
var atVersion7 format.V7

// lane is what a relay takes.
type lane struct {
	span    keys.Span
	entries bool
}

type relay struct {
	lane
	gatherer *Gatherer
	// askedAt is guarded by Gatherer.mu.
	askedAt time.Duration

	// mu comes before Gatherer.mu.
	mu sync.Mutex
	timetable
	// loads are in the order of their coming, and none is overdue. readyPoints is the sum of theirs.
	loads       []*load
	readyPoints int
	// behind is as it was at judgedAt.
	behind   bool
	judgedAt time.Duration
	// next is set while any point is ready.
	next *flight
	// jams has the ranges that have left a piece unanswered for some beats.
	jams map[cluster.RangeID]*jam
	// leastEra is the greatest that any of its ranges has demanded.
	leastEra whereabouts.Stamp
	// newcomers has the pairs of feeder and meter that are being listed. enrolling takes more of them.
	newcomers map[string]*newcomer
	enrolling *enrolment
}

// jam is a range that gets no more pieces until it has answered some.
type jam struct {
	pieces  int
	waiting []ref
}

// relayOffer returns the answer to an item that has an era, unless that is to come from a task.
func (g *Gatherer) relayOffer(item *protocol.ParcelItem, answer func(*protocol.GatherReply)) *protocol.GatherReply {
	request := &item.Request
	way, space, bytes := lane{request.Span, keys.DirectorySpace.Covers(request.Span)}, keys.PointSpace, 0
	if way.entries {
		space = keys.DirectorySpace
	}
	if len(request.Batch) > 0 {
		var err error
		if bytes, err = WeighOffer(request.Batch, space); err != nil {
			return Refuse(protocol.Invalid, err.Error())
		}
	}
	now := g.clock()
	r, refusal := g.admit(now, way, item, bytes)
	if refusal != nil {
		return refusal
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hear(now, item)
	era, _ := request.Era.Get()
	switch {
	case !item.Begun && !item.Carried && r.isBehind(now):
		refusal = Refuse(protocol.Overloaded, Behind)
	case len(request.Batch) == 0 || batch.Batch(request.Batch).Len() == 0:
		refusal = g.newReply()
	case !way.entries && r.isTooOld(whereabouts.Stamp(era)):
		refusal = g.newReply()
		refusal.Unsaved = []protocol.Stretch{{To: uint32(batch.Batch(request.Batch).Len()), Fate: protocol.Stale}}
	default:
		r.take(now, newLoad(now, request, bytes, answer))
		return nil
	}
	g.Hold(-bytes)
	return refusal
}

// admit holds the bytes of a request, unless it refuses that.
func (g *Gatherer) admit(now time.Duration, way lane, item *protocol.ParcelItem, bytes int) (*relay, *protocol.GatherReply) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.relays[way]
	if r == nil {
		maps.DeleteFunc(g.relays, func(_ lane, old *relay) bool { return now > old.askedAt+relayMemory })
	}
	switch {
	case g.stopping:
		return nil, Refuse(protocol.Unavailable, "it is stopping")
	case g.bytes+bytes > g.maxBytes, !item.Begun && g.bytes > g.maxBytes/2, r == nil && len(g.relays) >= maxRelays:
		return nil, Refuse(protocol.Overloaded, Behind)
	case r == nil:
		r = &relay{lane: way, gatherer: g, timetable: newTimetable(now, item), jams: map[cluster.RangeID]*jam{}, newcomers: map[string]*newcomer{}}
		g.relays[way] = r
	}
	r.askedAt, g.bytes = now, g.bytes+bytes
	return r, nil
}

func (g *Gatherer) newReply() *protocol.GatherReply {
	reply := new(protocol.GatherReply)
	_ = reply.Era.Set(atVersion7, protocol.EraStamp(g.sender.newestEra()))
	return reply
}

// isTooOld reports whether an offer would have the pieces of all others turned back with its own. No range passes era zero.
func (r *relay) isTooOld(era whereabouts.Stamp) bool {
	return era < r.leastEra || era == 0 && r.gatherer.sender.newestEra() > 0
}

// take needs mu, as do all the relay's methods.
func (r *relay) take(now time.Duration, l *load) {
	r.loads, r.readyPoints = append(r.loads, l), r.readyPoints+l.ready
	r.schedule(now, true)
	if at, early := r.earlyDeparture(now, l); early {
		r.next.LeaveBy(at)
	}
}

func (r *relay) isBehind(now time.Duration) bool {
	if now < r.judgedAt+protocol.MinWavePace {
		return r.behind
	}
	left, all := 0, 0
	for _, l := range r.loads {
		if now < l.cameAt+behindAfter {
			break
		}
		left, all = left+l.left, all+len(l.points)
	}
	r.behind, r.judgedAt = 2*left > all && left > FullPiece, now
	return r.behind
}

// schedule sees that the ready points have a flight. Only one that is prompt may leave off the beat.
func (r *relay) schedule(now time.Duration, prompt bool) {
	if r.readyPoints == 0 {
		return
	}
	leaveAt := r.departure(now, prompt)
	if r.next == nil {
		r.next = &flight{Job: r.gatherer.writer.NewJob(nil), relay: r, Departure: Departure{LeaveAt: leaveAt}}
		r.gatherer.Start(r.next)
	}
	r.next.LeaveBy(leaveAt)
}

// board returns the points that are to fly now, load by load.
func (r *relay) board() (refs []ref) {
	refs, bytes := make([]ref, 0, r.readyPoints), 0
	for _, l := range r.loads {
		if l.ready > 0 && bytes < MaxWaveBytes {
			bytes += l.bytes * l.ready / len(l.points)
			refs = l.board(refs)
		}
	}
	r.readyPoints -= len(refs)
	return refs
}

// queue has a point that was flying or waiting go on to another stage, if it has time. It must then be scheduled.
func (r *relay) queue(p ref, next stage) (queued bool) {
	if p.overdue {
		r.settle(p, protocol.Again)
		return false
	}
	if p.progress().stage = next; next == ready {
		p.ready, r.readyPoints = p.ready+1, r.readyPoints+1
	}
	return true
}

// turnBack is queue for a point that a leader has refused, and may take next time.
func (r *relay) turnBack(p ref) {
	if p.progress().setbacks++; p.progress().setbacks >= maxSetbacks {
		r.settle(p, protocol.Alone)
	} else {
		r.queue(p, ready)
	}
}

// release makes ready those of some points that still wait, or if they are to go alone tells their senders so.
func (r *relay) release(points []ref, alone bool) {
	for _, p := range points {
		switch {
		case p.progress().stage != waiting:
		case alone:
			r.abandon(p)
		default:
			r.queue(p, ready)
		}
	}
}

// abandon leaves a point to its sender, who may reach a range that this node does not.
func (r *relay) abandon(p ref) {
	p.abandoned = p.abandoned || p.progress().doubted
	r.settle(p, protocol.Alone)
}

// settle gives a point its fate, and answers its offer if that was the last.
func (r *relay) settle(p ref, fate protocol.Fate) {
	point := p.progress()
	if point.doubted && !r.entries && fate != protocol.Saved && fate != protocol.Expired {
		fate = protocol.Doubted
	}
	if point.stage == ready {
		p.ready, r.readyPoints = p.ready-1, r.readyPoints-1
	}
	if point.stage, point.fate, p.left = settled, fate, p.left-1; p.left == 0 {
		r.gatherer.Hold(-p.bytes)
		p.batch = nil
		r.answer(p.load)
	}
}

// answer replies to an offer, unless that has been done.
func (r *relay) answer(l *load) {
	if l.answer == nil {
		return
	}
	reply := r.gatherer.newReply()
	reply.Unsaved, reply.Horizon, reply.Reaches = l.unsaved(), l.horizon, !l.abandoned
	held, most := r.gatherer.Held()
	reply.Strained = held > most/2 || r.isBehind(r.gatherer.clock())
	if r.entries {
		_ = reply.Listed.Set(atVersion7, protocol.EraStamp(l.listed))
	}
	l.answer(reply)
	l.answer = nil
}

// expire withdraws the overdue points that no flight has, and returns when it is next to be called. Each of the relay's tasks does that.
func (r *relay) expire(now time.Duration) (nextAt time.Duration) {
	for ; len(r.loads) > 0; r.loads[0], r.loads = nil, r.loads[1:] {
		l := r.loads[0]
		if l.left > 0 && now < l.dueAt() {
			return min(l.dueAt(), r.cutShort(now))
		}
		r.withdraw(l)
	}
	return now + answerBy
}

// cutShort answers the offers of entries that are mostly saved, and returns when more may be due. Each stands for many writes,
// so one stuck range of the directory would hold up the new meters of all others.
func (r *relay) cutShort(now time.Duration) (nextAt time.Duration) {
	for i := 0; r.entries && i < len(r.loads); i++ {
		if l := r.loads[i]; now < l.cameAt+rangePatience {
			return l.cameAt + rangePatience
		} else if 2*l.left <= len(l.points) {
			r.answer(l)
		}
	}
	return now + answerBy
}

func (r *relay) withdraw(l *load) {
	l.overdue = true
	for i := 0; l.left > 0 && i < len(l.points); i++ {
		if stage := l.points[i].stage; stage == ready || stage == waiting {
			r.settle(ref{l, int32(i)}, protocol.Again)
		}
	}
}

// withdrawAll is for when the node can run no more flights.
func (r *relay) withdrawAll() {
	for _, l := range r.loads {
		r.withdraw(l)
	}
	r.loads = slices.Delete(r.loads, 0, len(r.loads))
}
