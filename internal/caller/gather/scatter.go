package gather

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/presplit"
	"meterline/internal/cluster/receipts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A scattered write has a few points for each of many ranges. It offers them to gatherers, one for each span of the plan,
// which save them together with those of other writes: see Wave. What they leave, it takes to the ranges itself.

const (
	// maxOffers bounds how often a share is offered.
	maxOffers = 5
	// A write's first offers wait so long for a ticket from a gatherer that has not said that it is busy.
	ticketPatience = flow.Late / 2
	// So one share in fewSilent may lack a ticket when a carried write begins.
	fewSilent = 16
)

// scatter is the stage of a write at which gatherers have its points.
type scatter struct {
	*write.Job
	sender  *Sender
	rounds  *write.Rounds
	timeout time.Duration
	// listing is set if the points are its directory entries. wave is set if that is a wave's.
	listing *write.Registration
	wave    *Wave
	// planning fetches a plan. The write waits for that only if it has none.
	planning *route.Search
	// undecided means that it may be scattered, if it meets enough ranges.
	undecided bool
	pace      time.Duration
	beat      format.Field[format.V6, protocol.Beat]
	sampling
	// shares are those that have not ended. fates has one for each point, and Again for those that are yet to have an outcome.
	shares []*share
	fates  []protocol.Fate
	// recalls are those that have not ended.
	recalls []*write.Rounds
	// begun means that no gatherer is too busy. Until then nothing is offered, so that overload refuses whole writes.
	begun bool
	// metInflux means that one has refused it during an influx of new meters.
	metInflux bool
	// carried means that the plan has couriers. passage is then set once the throttle has let the write in.
	carried bool
	passage *passage
	// throttled means that it has not, though it has been asked.
	throttled bool
	// parcels are those that have not ended.
	parcels []*consignment
	// retryAt is when the shares that were refused go to the courier again, in one parcel.
	retryAt time.Duration
}

// share is the points of a write that lie in one span.
type share struct {
	from, to int
	span     keys.Span
	// position is that of its span in the plan. crew is nil unless the write is carried.
	position int
	crew     *crew
	// gatherers are those that have not failed it. The first has it now.
	gatherers []string
	ticket    receipts.Ticket
	ticketAt  time.Duration
	// doubted is the ticket of an offer that this gatherer is to recall.
	doubted receipts.Ticket
	// early means that the ticket is a spare.
	early bool
	// strained means that an answer by a courier has shown load, and unreached that one has ruled a gatherer out.
	strained, unreached bool
	// repeats means that the ticket has been offered, by a courier that has then failed.
	// hungUp means that this was its gatherer too, and that only the connection may have failed.
	repeats, hungUp bool
	// call offers the points if there is a ticket, and otherwise asks for one. It may be a parcel's.
	call             *route.Call
	offers, refusals int
	nextAt           time.Duration
	ended            bool
	complaints       route.Complaints
}

var noTicket receipts.Ticket

func (sh *share) hasTicket() bool { return sh.ticket.Gatherer != 0 }

func (s *scatter) needsNoTicket(sh *share) bool { return s.listing != nil || sh.doubted != noTicket }

func (sh *share) callsItself() bool { return sh.call != nil && sh.call.Method != protocol.MethodParcel }

// Step implements Stage.
func (s *scatter) Step(maySend bool) (over bool) {
	denial := s.planning.Collect()
	if s.stepEntries(maySend); s.undecided {
		s.rounds.Fail(denial)
		s.decide(maySend)
	}
	if s.planning != nil && s.planning.OnPlan != nil && maySend {
		s.planning.Ask()
	}
	if len(s.shares) == 0 && len(s.recalls) == 0 {
		return !s.undecided
	}
	if !s.passesThrottle() || s.tooLateForInflux() {
		return false
	}
	s.parcels = slices.DeleteFunc(s.parcels, func(c *consignment) bool { return c.listen(&s.Env, tripLife, maySend) })
	for _, sh := range s.shares {
		s.listen(sh, maySend)
	}
	s.begun = s.begun || s.mayBegin()
	for _, sh := range s.shares {
		if maySend && s.rounds.Failure == nil && !sh.ended && sh.call == nil && s.Due(sh.nextAt) {
			s.send(sh)
		}
		if sh.ended && sh.doubted != noTicket {
			sh.offers = maxOffers
			s.takeOutcome(sh, sh.doubted, doubtAll())
		}
	}
	s.sendParcels()
	s.stepRecalls(maySend)
	if s.shares = slices.DeleteFunc(s.shares, func(sh *share) bool { return sh.ended }); len(s.shares) > 0 || len(s.recalls) > 0 {
		return false
	}
	r := s.rounds
	r.SetPoints(r.Points.Subset(func(i int) bool { return s.fates[i] >= protocol.Again }))
	return true
}

func (s *scatter) decide(maySend bool) {
	points := s.rounds.Points
	enough := s.sender.enoughRanges(points)
	if s.listing != nil {
		enough = 0
	}
	ranges, unplaced := s.sender.width(points, enough)
	wide := ranges+unplaced >= enough
	if s.undecided = wide || points.Len() >= presplit.LeastPoints; !s.undecided {
		return
	}
	plan, renew := s.sender.plans.get(s.Now)
	if renew || plan == nil && s.planning == nil {
		s.planning.Close()
		s.planning = route.NewSearch(&s.Env, points.Key(0))
		s.planning.OnPlan = s.sender.plans.learn
	}
	if s.undecided = plan == nil || s.awaitsRanges(plan, maySend); s.undecided || !wide || len(plan.Spans) == 0 || s.timeout < leastTimeout(plan) {
		return
	}
	// A client whose writes are all gathered learns of no ranges, and goes by the spans.
	shares := sharesOf(plan, points)
	if ranges >= enough || plan.Ranges >= enough && 4*len(shares) >= 3*min(len(plan.Spans)-spanAt(plan, keys.PointSpace.Start), enough) {
		s.shares, s.pace, s.beat, s.fates = shares, plan.Pace, plan.Beat, slices.Repeat([]protocol.Fate{protocol.Again}, points.Len())
		crews := s.sender.crewsFor(s.Now, plan, points.Len())
		if s.carried = len(crews) > 0; s.carried {
			for _, sh := range shares {
				sh.crew = &crews[sh.position*len(crews)/len(plan.Spans)]
			}
		} else if s.listing == nil {
			s.takeSpares()
		}
	}
}

// takeSpares gives the shares the tickets that earlier writes have left, and so halves the calls.
// A gatherer that has left none may be behind, and is asked before any is used.
func (s *scatter) takeSpares() {
	for _, sh := range s.shares {
		if s.passSuspects(sh); len(sh.gatherers) > 0 {
			sh.ticket, sh.ticketAt = s.sender.spares.take(spot{sh.span, sh.gatherers[0]}, s.Now-spareLife(s.pace)), s.Now
			sh.early = sh.hasTicket()
		}
	}
}

func (s *scatter) passSuspects(sh *share) {
	for len(sh.gatherers) > 0 && (s.Router.AvoidsGatherer(s.Now, sh.gatherers[0], s.pace) || s.shuns(sh)) {
		sh.gatherers = sh.gatherers[1:]
	}
}

// mayBegin waits only so long for a few gatherers that say nothing by way of a courier. They may be dead, and the other shares' tickets
// would meanwhile lapse. With no offers the couriers would run out of spare ones too, and every write would then ask every gatherer.
func (s *scatter) mayBegin() bool {
	silent := 0
	for _, sh := range s.shares {
		if !s.holdsUp(sh) {
			continue
		}
		if silent++; sh.refusals > 0 || s.passage == nil || silent > max(len(s.shares)/fewSilent, 1) {
			return false
		}
	}
	return silent == 0 || s.Due(s.passage.enteredAt+s.pace)
}

func (s *scatter) holdsUp(sh *share) bool {
	if sh.ended || sh.hasTicket() {
		return false
	}
	// By way of a courier, the refusals of an overload would come too late for any patience.
	return !sh.callsItself() || sh.refusals > 0 || !s.Due(sh.call.Started+ticketPatience) || s.Router.HeldBack(sh.call)
}

// keepsFor is how long a ticket is kept in hand. A courier's are kept longest, or a write that waits for one gatherer would use up its stock of all the others'.
func (s *scatter) keepsFor(sh *share) time.Duration {
	switch {
	case !s.carried:
		return flow.MaxPause / 2
	case sh.early:
		return flow.MaxPause/2 + 4*s.pace
	}
	return flow.MaxPause/2 + s.pace
}

func (s *scatter) send(sh *share) {
	if sh.repeats {
		s.repeat(sh)
		return
	}
	if sh.hasTicket() && !s.begun {
		return
	}
	if sh.hasTicket() && s.Now <= sh.ticketAt+s.keepsFor(sh) {
		s.offer(sh)
		return
	}
	s.passSuspects(sh)
	if sh.ticket, sh.early, sh.ended = noTicket, false, len(sh.gatherers) == 0; sh.ended {
		s.StepAgain()
		return
	}
	if s.needsNoTicket(sh) {
		s.offer(sh)
		return
	}
	s.ask(sh, &protocol.GatherRequest{Span: sh.span, Pace: s.pace, Beat: s.beat, Sender: s.rounds.Identity.ID})
}

func (s *scatter) ask(sh *share, request *protocol.GatherRequest) {
	if sh.hasCourier() {
		s.consign(sh, request)
		return
	}
	call := &route.Call{Addr: sh.gatherers[0], Method: protocol.MethodWave, Class: flow.Write}
	if s.begun {
		call.Method = protocol.MethodGather
	}
	sh.call = s.Send(call, request)
}

func (s *scatter) offer(sh *share) {
	r := s.rounds
	points, from, to := r.Points, sh.from, sh.to
	if sh.offers > 0 {
		points = points.Subset(func(i int) bool { return sh.from <= i && i < sh.to && s.fates[i] == sh.offered() })
		from, to = 0, points.Len()
	}
	encoded, next := points.Encode(nil, from, to, protocol.MaxPieceBytes)
	if sh.ended = next < to; sh.ended {
		return
	}
	// The offer says that the write was still wanted after its ticket came.
	if s.Wanted != nil {
		if r.Fail(s.Wanted()); r.Failure != nil {
			return
		}
	}
	sh.offers++
	request := &protocol.GatherRequest{Span: sh.span, Pace: s.pace, Beat: s.beat, Sender: r.Identity.ID, Ticket: sh.ticket, Early: sh.early, Doubted: sh.doubted, Batch: encoded}
	if g := s.listing; g != nil {
		request.Span, request.IDs, request.Notify = sh.span.Intersect(keys.DirectorySpace), g.IDs, g.Notify
	}
	s.ask(sh, request)
}

// listen acts on the end of a share's own call.
func (s *scatter) listen(sh *share, maySend bool) {
	call := sh.call
	switch {
	case !sh.callsItself():
		return
	case call.HasOutcome():
	case !maySend && call.Withdraw():
	case maySend && s.silent(sh):
		call.FailAsSilent()
	default:
		return
	}
	reply := new(protocol.GatherReply)
	if !call.Decode(reply) {
		reply = replyFor(call, sh.hasTicket())
	}
	s.End(call)
	s.take(sh, reply)
}

// take acts on the answer to a share's request.
func (s *scatter) take(sh *share, reply *protocol.GatherReply) {
	offeredTo, addr := sh.ticket, sh.gatherers[0]
	sh.call, sh.ticket, sh.early, sh.repeats, sh.ticketAt = nil, noTicket, false, false, s.Now
	if !s.carried { // or else it is the courier's
		s.sender.spares.keep(spot{sh.span, addr}, reply.Spare, s.Now)
	}
	switch code := reply.Fault.Code; {
	case code == protocol.OK && (offeredTo != noTicket || s.needsNoTicket(sh)):
		s.takeOutcome(sh, cmp.Or(sh.doubted, offeredTo), reply)
	case code == protocol.OK && reply.Ticket == noTicket && s.carried:
		sh.ticket, sh.early, sh.ended = reply.Spare, true, reply.Spare == noTicket
	case code == protocol.OK:
		sh.ticket, sh.ended = reply.Ticket, reply.Ticket.Gatherer == 0
	case code == protocol.Overtaken:
	case code == protocol.Overloaded:
		sh.complaints.Note(addr, route.FaultText(reply.Fault))
		s.metInflux = s.metInflux || reply.Strained
		s.backOff(sh)
	case code == protocol.Unavailable:
		sh.complaints.Note(addr, route.FaultText(reply.Fault))
		sh.gatherers, sh.refusals = sh.gatherers[1:], 0
	default:
		sh.ended = true
	}
	sh.ended = sh.ended || sh.offers >= maxOffers && reply.Fault.Code != protocol.Overloaded
}

// silent reports whether a gatherer is to be given up. That costs nothing if it has only been asked for a ticket, and is then done sooner.
func (s *scatter) silent(sh *share) bool {
	expected, patience, life := time.Duration(0), s.Router.LeaderPatience(), time.Duration(0)
	if sh.hasTicket() || s.needsNoTicket(sh) {
		expected, patience, life = s.pace, flow.Memory, WaveLife
	}
	if s.pace == protocol.MaxWavePace {
		patience = s.FirstOr(sh.call, patience)
	}
	return s.HasFallenSilent(sh.call, expected, patience, life)
}

func (s *scatter) backOff(sh *share) {
	sh.nextAt = s.Now + s.Pause(sh.refusals+2, flow.MaxPause)
	if sh.refusals++; sh.hasCourier() {
		if s.retryAt <= s.Now {
			s.retryAt = sh.nextAt + s.pace
		}
		sh.nextAt = s.retryAt
	}
}

// takeOutcome goes through the points that were offered.
func (s *scatter) takeOutcome(sh *share, ticket receipts.Ticket, reply *protocol.GatherReply) {
	r, unsaved, position, offered := s.rounds, reply.Unsaved, uint32(0), sh.offered()
	sh.ticket, sh.doubted, sh.ended = reply.Ticket, noTicket, true
	var doubted []int
	var listed []string
	for i := sh.from; i < sh.to; i++ {
		if s.fates[i] != offered {
			sh.ended = sh.ended && s.fates[i] != protocol.Again
			continue
		}
		for len(unsaved) > 0 && unsaved[0].To <= position {
			unsaved = unsaved[1:]
		}
		if s.fates[i] = protocol.Saved; len(unsaved) > 0 && unsaved[0].From <= position {
			s.fates[i] = unsaved[0].Fate
		}
		switch position++; s.fates[i] {
		case protocol.Saved:
			r.Saved = true
			if r.NoteSaved(i, i+1); s.wave != nil {
				listed = append(listed, r.Points.Key(i).Series)
			}
		case protocol.Expired:
			r.NoteExpired(i, i+1, reply.Horizon)
		case protocol.Again:
			sh.ended = false
		case protocol.Alone:
		default:
			s.fates[i], doubted = protocol.Doubted, append(doubted, i)
		}
	}
	if len(listed) > 0 {
		s.wave.NoteListed(s.listing, listed)
	}
	switch {
	case len(doubted) == 0:
	case s.passesRecall(sh, len(doubted), reply):
		for _, i := range doubted {
			s.fates[i] = byReceipt
		}
		sh.ticket, sh.doubted, sh.ended = noTicket, ticket, false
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
	return slices.ContainsFunc(s.shares, func(sh *share) bool { return sh.call != nil && (sh.hasTicket() || sh.doubted != noTicket) }) ||
		slices.ContainsFunc(s.recalls, (*write.Rounds).AwaitsOutcome)
}

// MaybeSaved implements Stage.
func (s *scatter) MaybeSaved() bool {
	return len(s.recalls) > 0 || s.AwaitsOutcome() || slices.ContainsFunc(s.shares, func(sh *share) bool { return sh.repeats || sh.doubted != noTicket })
}

// Explain implements Stage.
func (s *scatter) Explain(cause error) error {
	if err := s.explainWait(cause); s.undecided && err != nil {
		return err
	}
	if s.undecided && s.planning != nil {
		return fmt.Errorf("%w: %s", cause, s.planning.Describe())
	}
	if len(s.recalls) > 0 {
		return fmt.Errorf("asking what became of points that a gatherer has not answered for: %w", s.recalls[0].Explain(cause))
	}
	if len(s.shares) == 0 {
		return cause
	}
	for _, sh := range s.shares {
		if sh.call != nil {
			sh.complaints.Silent(sh.call.Addr)
		}
	}
	worst := slices.MaxFunc(s.shares, func(a, b *share) int { return len(a.complaints) - len(b.complaints) })
	return fmt.Errorf("%w: gathering the points of %s: %s", cause, worst.span, worst.complaints.Describe(nil))
}

// Close implements Stage.
func (s *scatter) Close() {
	s.leaveThrottle()
	s.endSampling()
	s.planning.Close()
	for _, recall := range s.recalls {
		recall.Close()
	}
	for _, sh := range s.shares {
		if sh.callsItself() {
			s.End(sh.call)
		}
	}
	for _, c := range s.parcels {
		s.End(c.call)
	}
}
