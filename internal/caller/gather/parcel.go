package gather

import (
	"errors"
	"math"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A parcel of fullParcelBytes takes no more items.
const fullParcelBytes = 1 << 20

// A node is asked whether it lives once a frame is frameLag late.
const frameLag = flow.Late / 2

// parcel is the sender's side of a protocol.Parcel.
type parcel struct {
	items    []protocol.ParcelItem
	bytes    int
	hasOffer bool
	// answers has one for each item, which is nil once it has been called. awaited counts the others.
	answers []func(*protocol.GatherReply)
	awaited int
	// offers marks the items that offer readings.
	offers []bool
	call   *route.Call
	// heardAt is when it last had a frame.
	heardAt time.Duration
	// onFrame hears what each says of its node, or zero.
	onFrame func(protocol.Shortage)
	// failed means that the answers from now on stand for the call's failure.
	failed bool
}

func (p *parcel) add(item protocol.ParcelItem, answer func(*protocol.GatherReply)) {
	p.items, p.answers = append(p.items, item), append(p.answers, answer)
	p.bytes, p.awaited = p.bytes+itemBytes(&item), p.awaited+1
	p.hasOffer, p.offers = p.hasOffer || len(item.Request.Batch) > 0, append(p.offers, offersReadings(&item.Request))
}

func itemBytes(item *protocol.ParcelItem) int {
	const fixed = 128
	return fixed + len(item.To) + len(item.Request.Batch) + len(item.Request.Span.Start.Series) + len(item.Request.Span.End.Series)
}

func (p *parcel) isFull() bool {
	return p.bytes >= fullParcelBytes || len(p.items) == protocol.MaxParcelItems
}

func (p *parcel) send(e *route.Env, addr string) {
	forEntries := !slices.ContainsFunc(p.items, func(item protocol.ParcelItem) bool { return !keys.DirectorySpace.Covers(item.Request.Span) })
	p.call = e.Send(&route.Call{Addr: addr, Method: protocol.MethodParcel, Class: flow.Write, ForEntries: forEntries}, &protocol.Parcel{Items: p.items})
	for i := range p.items {
		p.items[i].Request.Batch = nil
	}
}

var errStrayAnswer = errors.New("bad reply: it answers no item of the parcel")

// listen hands out the answers that have come, and reports whether every item has had one. Its node has no reason to keep it for over life.
func (p *parcel) listen(e *route.Env, life time.Duration, maySend bool) (over bool) {
	call := p.call
	for p.awaited > 0 && len(call.Frames) > 0 {
		if err := p.takeFrame(e); err != nil {
			call.Fail(route.Broken, err)
			break
		}
	}
	switch {
	case p.awaited == 0:
		call.Err = nil
	case call.Err != nil:
	case !maySend && call.Withdraw():
	case maySend && p.isSilent(e, life):
		call.FailAsSilent()
	default:
		return false
	}
	p.end(e)
	return true
}

func (p *parcel) isSilent(e *route.Env, life time.Duration) bool {
	pace, patience := paceOf(&p.items[0].Request), e.Router.ParcelPatience(e.Now, p.call)
	if pace == protocol.MaxWavePace {
		patience = e.FirstOr(p.call, patience)
	} else if !p.hasOffer {
		patience = e.Router.LeaderPatience()
	}
	if p.items[0].Carried && e.Now >= e.Router.AliveAt(p.call)+patience && e.Router.Avoids(e.Now, p.call.Addr) {
		return true // an earlier trip has found that
	}
	if p.call.AnsweredAt == 0 {
		life = firstFrameBy(pace)
	}
	// Hellos would come thickest just when a node is behind. Its frames, of any parcel, show as well that it lives.
	if pace == protocol.MaxWavePace && !p.items[0].Request.Era.IsZero() {
		silence := max(2*frameGap(pace), patience)
		sentAt, _ := e.Router.Progress(p.call)
		return e.Due(max(p.call.Started, e.Router.AliveAt(p.call))+silence) || sentAt != 0 && e.Due(sentAt+life+patience)
	}
	if pace == protocol.MaxWavePace && !e.Due(max(p.call.Started, p.heardAt)+frameGap(pace)+frameLag) {
		return false
	}
	return e.HasFallenSilent(p.call, pace, patience, life)
}

func (p *parcel) takeFrame(e *route.Env) error {
	var reply protocol.ParcelReply
	frame, _ := p.call.Take()
	_, err := reply.UnmarshalMsg(frame)
	if p.call.Stream.Release(frame); err != nil {
		return err
	}
	e.Router.Reached(e.Now, p.call.Addr, true)
	p.heardAt = e.Now
	shortage, _ := reply.Short.Get()
	p.onFrame(shortage)
	delayed := e.WasDelayed()
	for i := range reply.Answers {
		reply.Answers[i].Reply.Strained = reply.Answers[i].Reply.Strained || delayed
		item := int(reply.Answers[i].Item)
		if item >= len(p.answers) || p.answers[item] == nil {
			return errStrayAnswer
		}
		p.answer(item, &reply.Answers[i].Reply)
	}
	return nil
}

func (p *parcel) answer(item int, reply *protocol.GatherReply) {
	answer := p.answers[item]
	p.answers[item], p.awaited = nil, p.awaited-1
	answer(reply)
}

// end has the call's failure answer the items that are left.
func (p *parcel) end(e *route.Env) {
	p.failed = p.awaited > 0
	onlyLost := errors.Is(p.call.Err, route.ErrSilent) && e.Now < e.Router.AliveAt(p.call)+flow.Memory
	for i, answer := range p.answers {
		if answer != nil {
			reply := replyFor(p.call, p.offers[i])
			reply.Gone = !onlyLost
			p.answer(i, reply)
		}
	}
	e.End(p.call)
}

// replyFor stands for the reply of a gatherer or courier that has given none.
func replyFor(failed *route.Call, offered bool) *protocol.GatherReply {
	switch {
	case failed.Failure == route.Broken && offered:
		return DoubtAll()
	case failed.Failure == route.Busy:
		return Refuse(protocol.Overloaded, failed.Err.Error())
	}
	return Refuse(protocol.Unavailable, failed.Err.Error())
}

// DoubtAll stands for the answer to an offer that may have arrived.
func DoubtAll() *protocol.GatherReply {
	return &protocol.GatherReply{Unsaved: []protocol.Stretch{{To: math.MaxUint32, Fate: protocol.Doubted}}}
}

// offersReadings reports whether a request that goes unanswered leaves points in doubt.
func offersReadings(request *protocol.GatherRequest) bool {
	return request.Ticket.Gatherer != 0 || !request.Era.IsZero() && len(request.Batch) > 0 && !keys.DirectorySpace.Covers(request.Span)
}
