package gather

import (
	"slices"
	"sync"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// answers is a Task that sends those of one parcel in few frames. None waits long for another, whose range or gatherer may be stuck.
type answers struct {
	route.Env
	clock func() time.Duration
	// node is nil unless the parcel's sender speaks version 7.
	node *Gatherer
	send func(frame *protocol.ParcelReply, last bool)

	mu sync.Mutex
	Departure
	unsent  protocol.ParcelReply
	awaited int
	spoken  bool
	// quiet is the longest between two frames.
	quiet time.Duration
}

// Open passes each item of a parcel to take, which must see that it is answered once, as Take does. send must not block.
func (g *Gatherer) Open(parcel *protocol.Parcel, take func(*protocol.ParcelItem, func(*protocol.GatherReply)), send func(frame *protocol.ParcelReply, last bool)) {
	if len(parcel.Items) == 0 {
		send(new(protocol.ParcelReply), true)
		return
	}
	a := &answers{Env: route.Env{Router: g.router}, clock: g.clock, send: send, Departure: Departure{LeaveAt: route.Forever}, awaited: len(parcel.Items), quiet: frameGap(paceOf(&parcel.Items[0].Request))}
	if !parcel.Items[0].Request.Era.IsZero() {
		a.node = g
	}
	cameAt := g.clock()
	for i := range parcel.Items {
		item := &parcel.Items[i]
		carried, pace := item.To != "", paceOf(&item.Request)
		take(item, func(reply *protocol.GatherReply) {
			a.add(protocol.ParcelAnswer{Item: uint32(i), Reply: *reply}, answerWait(carried, pace, g.clock()-cameAt, reply))
		})
	}
	a.mu.Lock()
	if !a.spoken {
		a.LeaveBy(cameAt + min(a.quiet, firstFrameBy(paceOf(&parcel.Items[0].Request))))
	}
	a.mu.Unlock()
	if !a.Done() {
		g.run(a)
	}
}

// firstFrameBy is when a parcel has had a frame, if only an empty one. A node that answers Hellos may yet never have got it.
func firstFrameBy(pace time.Duration) time.Duration { return 2 * pace }

// frameGap is how long a parcel goes without a frame, if only an empty one. That spares its node the Hellos of all who wait for it,
// which cost twice as much each, and come thickest just when it is behind.
func frameGap(pace time.Duration) time.Duration { return pace + flow.Silence }

// answerWait is how long an answer waits for the rest of its parcel's, which came so long ago.
func answerWait(carried bool, pace, age time.Duration, reply *protocol.GatherReply) time.Duration {
	if reply.Gone || carried && reply.Fault.Code == protocol.Unavailable {
		return 0
	}
	if !carried || age > 2*pace ||
		slices.ContainsFunc(reply.Unsaved, func(s protocol.Stretch) bool { return s.Fate == protocol.Doubted }) {
		return pace / 4
	}
	return pace // a courier's parcel is one write's, which needs them all, and has time in hand
}

func (a *answers) add(answer protocol.ParcelAnswer, wait time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unsent.Answers = append(a.unsent.Answers, answer)
	if a.awaited--; a.awaited == 0 {
		a.flush()
		wait = 0
	}
	a.LeaveBy(a.clock() + wait)
}

// flush needs mu, which keeps the frames in order.
func (a *answers) flush() {
	if a.node != nil {
		a.node.tellShortage(&a.unsent)
	}
	a.send(&a.unsent, a.awaited == 0)
	a.unsent, a.LeaveAt, a.spoken, a.Closed = protocol.ParcelReply{}, a.clock()+a.quiet, true, a.awaited == 0
}

// Over implements Task.
func (a *answers) Over(net route.Network) { a.Net = net }

// Life implements Task.
func (a *answers) Life() time.Duration { return tripLife }

// Step sends a frame if one is due.
func (a *answers) Step(now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.Begin(now); !a.Closed && a.Due(a.LeaveAt) {
		a.flush()
		a.Due(a.LeaveAt)
	}
	a.wakeUp = a.Net.Wake
}

// Done reports whether no more steps are needed.
func (a *answers) Done() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.Closed
}

// Err is always nil, since each item has its own outcome.
func (a *answers) Err() error { return nil }

// Close leaves what is unsent to go with the last answer.
func (a *answers) Close(error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Closed = true
}
