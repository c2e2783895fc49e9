// Package tickets gathers the scattered writes of a cluster at version 6, whose ranges know no adds. It goes when that version is no longer spoken.
//
// A write asks each gatherer for a ticket, and offers its points with that. The gatherer puts them in a Wave.
// Senders stop using it at `upgrade finish`, and gatherers finish the writes that had begun.
package tickets

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/gather"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/receipts"
	"meterline/internal/wire/protocol"
)

const (
	// maxOffers bounds how often a share is offered.
	maxOffers = 5
	// One share in fewSilent may lack a ticket when a carried write begins.
	fewSilent = 16
)

// Sender has the spare tickets that a client's writes leave each other. Any goroutine may use it.
type Sender struct{ spares spares }

// scatter is the stage of a write at which gatherers have its points.
// Nothing is offered until it has Begun, so that overload refuses whole writes.
type scatter struct {
	*gather.Dispatch
	sender *Sender
	// all has each share, by its number.
	all []share
	// recalls are those that have not ended.
	recalls []*write.Rounds
	// metInflux means that a gatherer has refused it during an influx of new meters.
	metInflux bool
}

// share is a gather.Share with its tickets. Its call offers the points if it has one, and otherwise asks for one.
type share struct {
	*gather.Share
	ticket   receipts.Ticket
	ticketAt time.Duration
	// doubted is the ticket of an offer that this gatherer is to recall.
	doubted receipts.Ticket
	// early means that the ticket is a spare.
	early bool
	// strained means that an answer by a courier has shown load.
	strained bool
	// repeats means that the ticket has been offered, by a courier that has then failed.
	repeats bool
	offers  int
}

var noTicket receipts.Ticket

func (sh *share) hasTicket() bool { return sh.ticket.Gatherer != 0 }

// Scatter implements gather.FormerSender.
func (c *Sender) Scatter(d *gather.Dispatch) write.Stage {
	s := &scatter{Dispatch: d, sender: c, all: make([]share, len(d.Shares))}
	for i, sh := range d.Shares {
		s.all[i].Share = sh
	}
	if !s.Carried {
		s.takeSpares()
	}
	return s
}

// any reports whether some share that has not been swept is so.
func (s *scatter) any(is func(*share) bool) bool {
	return slices.ContainsFunc(s.Shares, func(sh *gather.Share) bool { return is(&s.all[sh.Number]) })
}

// Step implements Stage.
func (s *scatter) Step(maySend bool) (over bool) {
	if len(s.Shares) == 0 && len(s.recalls) == 0 {
		return true
	}
	if !s.PassesThrottle() || s.tooLateForInflux() {
		return false
	}
	s.Listen(s, maySend)
	s.Begun = s.Begun || s.mayBegin()
	for _, open := range s.Shares {
		sh := &s.all[open.Number]
		if maySend && s.IsDue(open) {
			s.send(sh)
		}
		if sh.Ended && sh.doubted != noTicket {
			sh.offers = maxOffers
			s.takeOutcome(sh, sh.doubted, gather.DoubtAll())
		}
	}
	s.SendParcels()
	if s.stepRecalls(maySend); !s.Sweep() || len(s.recalls) > 0 {
		return false
	}
	s.Rounds.SetPoints(s.Rounds.Points.Subset(s.IsLeft))
	return true
}

// takeSpares gives the shares the tickets that earlier writes have left, and so halves the calls.
// A gatherer that has left none may be behind, and is asked before any is used.
func (s *scatter) takeSpares() {
	for i := range s.all {
		if sh := &s.all[i]; s.PassSuspects(sh.Share) {
			sh.ticket, sh.ticketAt = s.sender.spares.take(spot{sh.Span, sh.Gatherers[0]}, s.Now-spareLife(s.Pace)), s.Now
			sh.early = sh.hasTicket()
		}
	}
}

// mayBegin waits only so long for a few gatherers that say nothing by way of a courier. They may be dead, and the other shares' tickets
// would meanwhile lapse. With no offers the couriers would run out of spare ones too, and every write would then ask every gatherer.
func (s *scatter) mayBegin() bool {
	silent := 0
	for _, sh := range s.Shares {
		if s.all[sh.Number].hasTicket() || !s.AwaitsLeave(sh) {
			continue
		}
		if silent++; sh.Refusals > 0 || s.Passage == nil || silent > max(len(s.Shares)/fewSilent, 1) {
			return false
		}
	}
	return silent == 0 || s.Due(s.Passage.EnteredAt+s.Pace)
}

// keepsFor is how long a ticket is kept in hand. A courier's are kept longest, or a write that waits for one gatherer would use up its stock of all the others'.
func (s *scatter) keepsFor(sh *share) time.Duration {
	switch {
	case !s.Carried:
		return flow.MaxPause / 2
	case sh.early:
		return flow.MaxPause/2 + 4*s.Pace
	}
	return flow.MaxPause/2 + s.Pace
}

func (s *scatter) send(sh *share) {
	switch {
	case sh.repeats:
		s.repeat(sh)
		return
	case sh.hasTicket() && !s.Begun:
		return
	case sh.hasTicket() && s.Now <= sh.ticketAt+s.keepsFor(sh):
		s.offer(sh)
		return
	}
	switch sh.ticket, sh.early, sh.Ended = noTicket, false, !s.PassSuspects(sh.Share); {
	case sh.Ended:
		s.StepAgain()
	case sh.doubted != noTicket:
		s.offer(sh)
	default:
		s.Ask(sh.Share, s.NewRequest(sh.Share), false)
	}
}

func (s *scatter) offer(sh *share) {
	request := s.NewRequest(sh.Share)
	if request.Ticket, request.Early, request.Doubted = sh.ticket, sh.early, sh.doubted; s.Load(request, sh.Share, sh.offered()) {
		sh.offers++
		s.Ask(sh.Share, request, sh.hasTicket() && sh.offers == 1)
	}
}

// repeat makes an offer again whose courier has failed. A gatherer remembers only carried ones.
// If it has fallen silent itself, there is no time for the next courier to find that too.
func (s *scatter) repeat(sh *share) {
	if sh.HasCourier() && (sh.HungUp || !s.Router.Avoids(s.Now, sh.Gatherers[0])) {
		s.offer(sh)
	} else {
		s.take(sh, &protocol.GatherReply{Unsaved: gather.DoubtAll().Unsaved, Gone: true})
	}
}

// Take implements gather.Taker.
func (s *scatter) Take(answered *gather.Share, reply *protocol.GatherReply, path gather.Path) {
	sh := &s.all[answered.Number]
	switch path {
	case gather.CourierLost:
		if sh.repeats = sh.repeats || reply.Fault.Code == protocol.OK; !sh.repeats {
			sh.ticket = noTicket
		}
		return
	case gather.ByCourier:
		if s.noteLoad(sh, reply); sh.repeats && reply.Fault.Code != protocol.OK {
			reply = &protocol.GatherReply{Unsaved: gather.DoubtAll().Unsaved, Gone: reply.Fault.Code == protocol.Unavailable} // it says nothing of the first copy
		}
	case gather.Directly:
	}
	s.take(sh, reply)
}

func (s *scatter) noteLoad(sh *share, reply *protocol.GatherReply) {
	withheld := reply.Fault.Code == protocol.OK && len(reply.Unsaved) == 0 && reply.Ticket == noTicket && reply.Spare == noTicket
	refused := withheld || reply.Fault.Code == protocol.Overloaded
	s.Passage.Refused, sh.strained = s.Passage.Refused || refused, sh.strained || refused || reply.Strained
	if sh.strained && s.Now > s.Passage.EnteredAt+gather.BeatsNeeded*protocol.MaxWavePace {
		s.Passage.Slow = true
	}
}

// take acts on the answer to a share's request.
func (s *scatter) take(sh *share, reply *protocol.GatherReply) {
	offeredTo := sh.ticket
	sh.ticket, sh.early, sh.repeats, sh.ticketAt = noTicket, false, false, s.Now
	if !s.Carried { // or else it is the courier's
		s.sender.spares.keep(spot{sh.Span, sh.Gatherers[0]}, reply.Spare, s.Now)
	}
	switch code := reply.Fault.Code; {
	case code == protocol.OK && (offeredTo != noTicket || sh.doubted != noTicket):
		s.takeOutcome(sh, cmp.Or(sh.doubted, offeredTo), reply)
	case code == protocol.OK && reply.Ticket == noTicket && s.Carried:
		sh.ticket, sh.early, sh.Ended = reply.Spare, true, reply.Spare == noTicket
	case code == protocol.OK:
		sh.ticket, sh.Ended = reply.Ticket, reply.Ticket.Gatherer == 0
	case code == protocol.Overtaken:
	default:
		s.metInflux = s.metInflux || code == protocol.Overloaded && reply.Strained
		s.TakeRefusal(sh.Share, reply.Fault)
	}
	sh.Ended = sh.Ended || sh.offers >= maxOffers && reply.Fault.Code != protocol.Overloaded
}

// takeOutcome goes through the points that were offered.
func (s *scatter) takeOutcome(sh *share, ticket receipts.Ticket, reply *protocol.GatherReply) {
	var doubted []int
	for i := range s.Judge(sh.Share, sh.offered(), reply) {
		if s.Fates[i] >= protocol.Doubted {
			s.Fates[i], doubted = protocol.Doubted, append(doubted, i)
		}
	}
	sh.ticket, sh.doubted, sh.Ended = reply.Ticket, noTicket, !s.Has(sh.Share, protocol.Again)
	switch {
	case len(doubted) == 0:
	case s.passesRecall(sh, len(doubted), reply):
		for _, i := range doubted {
			s.Fates[i] = byReceipt
		}
		sh.ticket, sh.doubted, sh.Ended = noTicket, ticket, false
	default:
		s.recall(ticket, doubted)
	}
}

// offered is the fate of those of its points that are in its offers.
func (sh *share) offered() protocol.Fate {
	if sh.doubted != noTicket {
		return byReceipt
	}
	return protocol.Again
}

// AwaitsOutcome implements Stage.
func (s *scatter) AwaitsOutcome() bool {
	return s.any(func(sh *share) bool { return sh.IsOut() && (sh.hasTicket() || sh.doubted != noTicket) }) ||
		slices.ContainsFunc(s.recalls, (*write.Rounds).AwaitsOutcome)
}

// MaybeSaved implements Stage.
func (s *scatter) MaybeSaved() bool {
	return len(s.recalls) > 0 || s.AwaitsOutcome() || s.any(func(sh *share) bool { return sh.repeats || sh.doubted != noTicket })
}

// Explain implements Stage.
func (s *scatter) Explain(cause error) error {
	if len(s.recalls) > 0 {
		return fmt.Errorf("asking what became of points that a gatherer has not answered for: %w", s.recalls[0].Explain(cause))
	}
	return s.Dispatch.Explain(cause)
}

// Close implements Stage.
func (s *scatter) Close() {
	if s.Passage != nil {
		s.Passage.Failed = s.Now >= s.Deadline && s.any(func(sh *share) bool { return sh.strained })
	}
	for _, recall := range s.recalls {
		recall.Close()
	}
	s.Dispatch.Close()
}
