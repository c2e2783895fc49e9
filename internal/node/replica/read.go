package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// A keeper serves a read without the leader and without a lease. After the read
// arrives it asks the other seats where their logs end. Any majority includes a
// seat that acknowledged each committed entry, so once the keeper has applied as
// far as the greatest answer (term first), it has all that was committed when
// the read arrived. A round belongs to one descriptor; if that changes, the
// majority may have meant nothing, and the reads start again.
type readChecks struct {
	// queued arrived after the asking round began, and share the next.
	queued []waitingRead
	asking *readRound
	// decided rounds wait for the log to be applied as far as their targets.
	decided []*readRound
	census  census
	count   int
	// inLine means that the seat waits for the next wave.
	inLine bool
	// chaseAt is when to chase the log ahead of the next tick, or zero.
	chaseAt time.Duration
	// heldUntil is when reads stop waiting for an overdue step of retention, or zero.
	heldUntil time.Duration
	// onTimeAt is when the range last ran with no such step.
	onTimeAt time.Duration
}

type readRound struct {
	nonce      uint64
	generation uint64
	began      time.Duration
	answers    []readAnswer
	target     cluster.Position
	reads      []waitingRead
	// first are the seats that were asked before the rest.
	first [cluster.Quorum - 1]cluster.Seat
	room  [cluster.Quorum]readAnswer // for answers
}

type readAnswer struct {
	from cluster.SeatID
	last cluster.Position
}

// lacks reports whether the round could use a seat's answer.
func (r *readRound) lacks(other cluster.Seat) bool {
	return other.Standing != cluster.Learner && !slices.ContainsFunc(r.answers, func(a readAnswer) bool { return a.from == other.ID })
}

// decide sets the target from the majority whose logs end soonest, and reports
// whether there is one. Any majority will do, and an entry that only a minority
// has may stay undecided for as long as disks are full.
func (r *readRound) decide(d *cluster.Descriptor) (decided bool) {
	for _, candidate := range r.answers {
		endsNoLater := func(other cluster.Seat) bool {
			return slices.ContainsFunc(r.answers, func(a readAnswer) bool { return a.from == other.ID && !candidate.last.Less(a.last) })
		}
		if (!decided || candidate.last.Less(r.target)) && d.Majority(endsNoLater) {
			r.target, decided = candidate.last, true
		}
	}
	return decided
}

type waitingRead struct {
	start   keys.Key
	arrived time.Duration
	done    func(ReadGrant)
}

// ReadGrant is the outcome of a read check. Unless Fault is set, Store holds
// every point of its span that was committed before the read arrived.
type ReadGrant struct {
	Fault protocol.Fault
	Store *store.Store
	Route cluster.Route
	// Branch is the id of the last in the range's lineage, or Unbranched.
	Branch uint64
	// Lost are the keys for which that may not be so, after an accepted loss or a partial restore.
	Lost keys.Spans
	// Restores have yet to write what they hold.
	Restores restoring.Marks
	// Holes are the store's, if it was known to have any. One that closes later may have been written off.
	Holes []store.Hole
	// Counter takes what the read cost, for the balancer.
	Counter *ReadCounter
	record  *whereabouts.Record
	turns   *atomic.Pointer[turns.Record]
	oldest  *atomic.Int64
}

// Read starts a read check for a scan that begins at start. It calls done exactly once.
func (h *Host) Read(now time.Duration, id cluster.RangeID, start keys.Key, done func(ReadGrant)) {
	h.now = now
	h.Peers.NoteWork(now)
	s := h.seats[id]
	if s == nil {
		done(ReadGrant{Fault: h.noSeat(id)})
		return
	}
	fault := s.readFault(start)
	// One read waits in case the majority is only a moment away. More would shut out healthy ranges.
	if fault.Code == protocol.OK && s.reads.count > 0 && !s.hasLiveMajority() {
		fault = s.fault(protocol.Unavailable, s.majorityProblem())
	} else if fault.Code == protocol.OK && s.reads.count >= maxWaitingReads {
		fault = s.fault(protocol.Overloaded, "too many reads are waiting")
	}
	if fault.Code != protocol.OK {
		done(ReadGrant{Fault: fault})
		return
	}
	s.reads.count++
	s.reads.queued = append(s.reads.queued, waitingRead{start: start, arrived: now, done: done})
	s.touch()
}

func (h *Host) noSeat(id cluster.RangeID) protocol.Fault {
	fault := protocol.Fault{Code: protocol.Moved, Message: "node " + h.Self.Name + " has no seat in range " + id.String()}
	if route, ok := h.Route(id); ok {
		fault.Routes = []cluster.Route{route}
	}
	return fault
}

func (s *seat) readFault(start keys.Key) protocol.Fault {
	switch {
	case !s.known().Span.Contains(start):
		return s.fault(protocol.Moved, "the keys are outside the range")
	case s.recovery != nil:
		return s.fault(protocol.Unavailable, s.recoveryProblem())
	case !s.isKeeper() && !s.hasLiveMajority():
		return s.fault(protocol.Unavailable, s.majorityProblem())
	case !s.isKeeper():
		return s.fault(protocol.Unavailable, "this seat is a witness")
	}
	return protocol.Fault{}
}

func (s *seat) advanceReads() {
	r := &s.reads
	if r.count == 0 {
		return
	}
	generation := s.state.Descriptor.Generation()
	if r.asking != nil && r.asking.generation != generation {
		r.queued, r.asking = append(r.asking.reads, r.queued...), nil
	}
	r.decided = slices.DeleteFunc(r.decided, func(round *readRound) bool {
		switch {
		case round.generation != generation:
			r.queued = append(r.queued, round.reads...)
		case s.state.Applied.Less(round.target) || s.behindOnFeed() || s.awaitsExpiry():
			return false
		default:
			s.grant(round.reads)
		}
		return true
	})
	s.watchLog()
	if r.asking == nil && len(r.queued) > 0 && !r.inLine {
		r.inLine = true
		s.host.readWave.next = append(s.host.readWave.next, s)
	}
}

// beginRound starts a round for the queued reads, and reports whether there were any.
func (s *seat) beginRound() bool {
	r := &s.reads
	if r.inLine = false; r.asking != nil || len(r.queued) == 0 {
		return false
	}
	r.asking = &readRound{
		nonce: s.host.Rand.Uint64() | 1, generation: s.state.Descriptor.Generation(), began: s.host.now,
		reads: r.queued,
	}
	r.asking.answers, r.queued = append(r.asking.room[:0], readAnswer{s.id, s.durable}), nil
	return true
}

func (s *seat) askAll(round *readRound) {
	for _, other := range s.state.Descriptor.Seats {
		if round.lacks(other) {
			s.sendTo(other, Message{Kind: KindReadAsk, Nonce: round.nonce})
		}
	}
}

func (s *seat) answerRead(sender cluster.Seat, nonce uint64) {
	if s.raft != nil {
		s.sendTo(sender, Message{Kind: KindReadAnswer, Nonce: nonce, Position: s.durable})
	}
}

func (s *seat) readAnswered(from cluster.SeatID, nonce uint64, last cluster.Position) {
	r, round := &s.reads, s.reads.asking
	if at := slices.IndexFunc(r.decided, func(round *readRound) bool { return round.nonce == nonce }); at >= 0 {
		round = r.decided[at]
	}
	if round == nil || round.nonce != nonce || round.generation != s.state.Descriptor.Generation() || !round.lacks(cluster.Seat{ID: from}) {
		return
	}
	round.answers = append(round.answers, readAnswer{from, last})
	if round.decide(&s.state.Descriptor) && round == r.asking {
		r.decided, r.asking = append(r.decided, round), nil
		s.host.readWave.usual.Observe(s.host.now - round.began)
	}
}

func (s *seat) grant(reads []waitingRead) {
	grant := ReadGrant{Store: s.store, Route: s.route(), Branch: s.branch(), Lost: s.state.Incomplete(), Restores: s.state.Restores, Counter: s.usage.Reads, record: s.state.Whereabouts, turns: &s.turns, oldest: &s.oldest}
	if s.store != nil && !s.reported.Whole {
		grant.Holes = s.store.Status().Holes
	}
	for _, read := range reads {
		s.reads.count--
		grant.Fault = s.readFault(read.start)
		read.done(grant)
	}
}

func (s *seat) tickReads() {
	r, now := &s.reads, s.host.now
	if s.tickExpiryWait(); r.count == 0 {
		return
	}
	if r.asking != nil && now-r.asking.began >= s.host.readWave.chaseAfter() {
		s.askAll(r.asking)
	}
	s.chaseLog()
	switch cutoff := now - readPatience - 3*s.roundTrip(); {
	case !s.hasLiveMajority():
		s.endReads(s.fault(protocol.Unavailable, s.majorityProblem()), now-2*TickInterval)
	case len(r.decided) > 0 && s.hasLiveLeader():
		s.endReads(s.fault(protocol.Overloaded, "this keeper is behind with the log"), cutoff)
	default:
		s.endReads(s.fault(protocol.Unavailable, "the read check timed out waiting for the log"), cutoff)
	}
}

// chaseLog looks for a way past an entry that has kept reads waiting.
func (s *seat) chaseLog() {
	if r := &s.reads; len(r.decided) > 0 && s.host.now-r.decided[0].began >= s.host.readWave.chaseAfter()/2 {
		for _, round := range r.decided {
			s.askAll(round)
		}
		if s.leader == nil {
			s.takeCensus()
		}
	}
}

func (s *seat) failReads(fault protocol.Fault) { s.endReads(fault, s.host.now) }

// endReads fails the reads that arrived no later than cutoff.
func (s *seat) endReads(fault protocol.Fault, cutoff time.Duration) {
	r := &s.reads
	expired := func(read waitingRead) bool {
		if read.arrived <= cutoff {
			r.count--
			read.done(ReadGrant{Fault: fault})
		}
		return read.arrived <= cutoff
	}
	emptied := func(round *readRound) bool {
		round.reads = slices.DeleteFunc(round.reads, expired)
		return len(round.reads) == 0
	}
	r.queued = slices.DeleteFunc(r.queued, expired)
	r.decided = slices.DeleteFunc(r.decided, emptied)
	if r.asking != nil && emptied(r.asking) {
		r.asking = nil
		s.touch()
	}
}
