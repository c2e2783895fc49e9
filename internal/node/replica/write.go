package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/ordering"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/node/replica/readcheck"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Write is one validated piece of a client's write.
type Write struct {
	Range cluster.RangeID
	// Generation is that of the client's route.
	Generation uint64
	// End is where the client believes that the range ends.
	End keys.Key
	// Write.Since is set from SinceStamp.
	rangestate.Write
	// Weight is the batch's. Queues and entries are limited by it.
	Weight int
	// These are the Since, Seen, BeganBy and Asks of a protocol.WritePiece.
	SinceStamp, Seen, BeganBy whereabouts.Stamp
	Asks                      bool
	// Tries is that of the request.
	Tries uint32
	// Unregistered lists the series whose directory entries nobody has vouched for.
	Unregistered []uint32
	// Stored, unless zero, is an index through which the store was fed before it was asked for the other series.
	Stored uint64
	// Entries says that the batch is of directory entries, and Readings that it is of points.
	Entries, Readings bool
	// Exchanges says that it has some: under their meters, or with Readings beside those.
	Exchanges bool
	// Listing is a protocol.WritePiece's Listed. Vouched says that the piece brings a meter on its sender's word.
	Listing format.Field[format.V7, protocol.Listing]
	Vouched bool
	// Adds is nil unless CompareAdds has been called.
	Adds *Adds
	// Deadline is when the client gives up. After it, the piece is not proposed.
	Deadline time.Duration
	// Nodes is how many nodes the client's write is waiting on, or zero.
	Nodes int
	// SampleWeight is that of a presplit.Sample.
	SampleWeight float64
	// Done is called exactly once. The Host does not use Batch after that.
	Done func(protocol.WriteResult)

	queuedAt  time.Duration
	answered  bool
	footprint *ordering.Footprint
	// passed says that Since has been raised past some deletes, and deleted is then the last that the sender knew of.
	passed  bool
	deleted uint64
	// These are set when an ordered write is taken from the queue. own leaves out the points that have taken a later write's value.
	step *ordering.Step
	own  batch.Batch
}

// writeQueue merges a range's writes into few entries: while one entry is on
// its way to the disks, the next one fills.
type writeQueue struct {
	queued      []Write
	queuedBytes int
	// proposed holds the entries that are not yet applied, oldest first.
	proposed      []proposal
	proposedBytes int
}

type proposal struct {
	id     uint64
	at     time.Duration
	writes []Write
	// mayClose says that it could close the range to adds.
	mayClose bool
}

// Write offers a piece to its range's leader.
func (h *Host) Write(now time.Duration, w Write) {
	h.now = now
	h.Peers.NoteWork(now)
	s := h.seats[w.Range]
	if s == nil {
		w.Done(protocol.WriteResult{Fault: h.noSeat(w.Range)})
		return
	}
	if result, settled := s.screen(&w); settled && w.Asks && w.Kind == whereabouts.Amend && result.Fault.Code == protocol.Forgotten {
		s.tellIDs(result, w.Done)
		return
	} else if settled {
		w.Done(result)
		return
	}
	if debts := s.debtsOfRepeat(&w); debts != nil {
		s.oncePaid(debts, s.result(&w, rangestate.Repeated), w.Done)
		return
	}
	q := &s.leader.writeQueue
	w.queuedAt = now
	at := len(q.queued)
	// One that was turned back has had its wait, and the leader keeps only so much to compare it with.
	for w.BeganBy != 0 && at > 0 && q.queued[at-1].BeganBy == 0 {
		at--
	}
	q.queued, q.queuedBytes = slices.Insert(q.queued, at, w), q.queuedBytes+w.Weight
	h.pacer.NoteWrite(now, w.paced())
	s.touch()
}

// tellIDs gives the rule of ids after a read check. A leader may have been deposed, or have yet to apply a declaration.
func (s *seat) tellIDs(result protocol.WriteResult, done func(protocol.WriteResult)) {
	if s.reads.Waiting() >= maxWaitingReads {
		done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "too many reads are waiting")})
		return
	}
	s.reads.Add(readcheck.Read{Arrived: s.host.now, Selection: new(keys.Selection), Done: func(fault protocol.Fault) {
		if fault.Code == protocol.OK {
			result.IDs = s.state.Turns.Rule.IDs
			format.Put(&result.Rule, s.state.RuleForWriters())
		} else {
			result = protocol.WriteResult{Fault: fault}
		}
		done(result)
	}})
	s.touch()
}

// screen settles the writes that need no log entry, or can have none.
func (s *seat) screen(w *Write) (protocol.WriteResult, bool) {
	h := s.host
	refuse := func(code protocol.Code, message string) (protocol.WriteResult, bool) {
		return protocol.WriteResult{Fault: s.fault(code, message)}, true
	}
	if s.recovery != nil {
		return refuse(protocol.Unavailable, s.recoveryProblem())
	}
	if !s.serves() {
		return refuse(protocol.Unavailable, s.conversionProblem())
	}
	// Ranges only shrink, so this still holds when the write is applied.
	if w.End.Less(s.state.Descriptor.Span.End) {
		return refuse(protocol.Unavailable, "the client knows of a split that this seat does not")
	}
	w.Since = s.indexOf(w.SinceStamp)
	if w.Adds != nil && s.markAdds(w) != nil {
		return refuse(protocol.Unavailable, "it has yet to log the cluster's version")
	}
	s.recallMeters(w)
	s.checkStored(w)
	s.passDeletes(w)
	s.carryListed(w)
	// What is applied is committed, so any seat can give these verdicts.
	// A new leader may not have applied a restore's last step, so only the log fences one.
	owes := s.debtsOfRepeat(w) != nil
	if verdict := s.judgeOnArrival(w); !w.Asks && !owes && verdict != rangestate.Saved && verdict != rangestate.Fenced && (s.leader != nil || verdict.Final()) {
		return s.result(w, verdict), true
	}
	switch {
	case !s.hasLiveMajority():
		return refuse(protocol.Unavailable, s.majorityProblem())
	case s.leader == nil:
		return protocol.WriteResult{Fault: s.fault(protocol.NotLeader, "this seat does not lead"), Index: s.state.Stamp()}, true
	case w.Kind == whereabouts.Sample && !w.Asks:
		return s.takeSample(w), true
	case owes:
	case s.refusesOldExchanges(w):
		return refuse(protocol.Invalid, "exchanges are now stored under their meters; run the command again")
	case len(w.Unregistered) > 0 && !s.isKeeper() && s.successor().ID != 0:
		return refuse(protocol.NotLeader, "this witness is handing over the lead")
	case len(w.Unregistered) > 0 && w.Readings && s.willSoonKnowMeters(w.Stored):
		return refuse(protocol.Unavailable, "this leader does not know the range's meters yet")
	case w.Asks:
		result := s.result(w, rangestate.Forgotten)
		result.IDs = s.state.Turns.Rule.IDs
		return result, true
	case !w.isGathered() && s.state.OwesTooMuch(&w.Write):
		return refuse(protocol.Invalid, "one piece has too many readings that their meters' other feeders may hold")
	case (h.diskFull || !s.known().Majority(s.hasRoom)) && !w.OfSettings() && w.logged(): // a shorter retention is how disks are freed
		return refuse(protocol.Overloaded, "disks are full; add nodes or free some space")
	case !w.isGathered() && w.hasOverduePoints(s.retention()):
		return refuse(protocol.Unavailable, "cannot tell whether points from before "+keys.TimeText(s.retention().UnexpiredFrom())+" are still past the retention, while the first range or the empty feeder's is down")
	case !w.isGathered() && w.awaitsExpiry(s.retention(), &s.expiryWait):
		return refuse(protocol.Unavailable, "some of the points may have expired during an outage, and the retention has yet to catch up")
	case s.logIsFull():
		return refuse(protocol.Overloaded, "the log is full until three keepers have saved it to their files")
	case s.leader.queuedBytes > 2*h.Tuning.window() || h.backlogged():
		h.counts.WritesRefused++
		return refuse(protocol.Overloaded, "writes are arriving faster than its machines take them")
	case w.Stored != 0 && w.Restore == 0 && !w.isGathered() && s.state.Turns.MayLackRows(w.Batch):
		return s.unregistered(PointSeries(w.Batch)), true // which has its sender look the readings up
	case len(w.Unregistered) > 0:
		return s.unregistered(w.Unregistered), true
	}
	return protocol.WriteResult{}, false
}

// checkStored has the log judge when the store was found to have a write's meters.
func (s *seat) checkStored(w *Write) {
	if w.Stored != 0 && s.state.Whereabouts != nil {
		stored := s.stampAt(w.Stored)
		w.Checked = min(cmp.Or(w.Checked, stored), stored)
	}
}

// judgeOnArrival leaves a gatherer's adds to judgeAdds, which goes series by series.
func (s *seat) judgeOnArrival(w *Write) rangestate.Verdict {
	switch {
	case !w.isGathered():
		return s.state.Judge(&w.Write)
	case w.Adds.offered.Within(s.state.Descriptor.Span):
		return rangestate.Saved
	}
	return rangestate.Outside
}

// refusesOldExchanges ends those that lie beside their readings, so that their move races with none. Only the simulator, to make an older folder, serves before version 6.
func (s *seat) refusesOldExchanges(w *Write) bool {
	return w.Exchanges && w.Readings && format.Require(s.state, 6) == nil
}

// willSoonKnowMeters reports whether a new leader's store had yet to be fed its log, or a new witness has yet to hear of a keeper
// that could lead. A writer that is sent to the directory stays there, even if that is down and its meters are known.
func (s *seat) willSoonKnowMeters(stored uint64) bool {
	if s.isKeeper() {
		return stored < s.leader.inherited
	}
	return s.host.now < s.leader.since+linksSettle
}

func (s *seat) unregistered(positions []uint32) protocol.WriteResult {
	return protocol.WriteResult{
		Fault: protocol.Fault{Code: protocol.Unregistered}, Index: s.state.Stamp(), Unregistered: positions, Notify: s.state.Whereabouts != nil,
		IDs: s.state.Turns.Rule.IDs,
	}
}

// PointSeries returns the positions of all series in a batch that need a directory entry.
func PointSeries(points batch.Batch) (positions []uint32) {
	reader := points.Reader()
	for at := uint32(0); reader.Next(); at++ {
		if reader.Series()[0] == keys.SpacePoints {
			positions = append(positions, at)
		}
	}
	return positions
}

func (s *seat) hasRoom(other cluster.Seat) bool {
	machine, _ := s.host.Peers.Machine(other.Node.Name)
	return !machine.Full
}

// backlogged reports whether the machine must take no more entries for now.
func (h *Host) backlogged() bool {
	return h.Log.Unsynced() > h.Tuning.MaxUnsyncedBytes || h.Stores.HeadBytes() > h.Tuning.MaxHeadBytes
}

func (s *seat) result(w *Write, verdict rangestate.Verdict) protocol.WriteResult {
	result := protocol.WriteResult{Index: s.state.Stamp()}
	if w != nil && w.isGathered() && verdict != rangestate.Saved && verdict != rangestate.Outside {
		result.Fault = s.fault(protocol.Outdated, "the range has changed since the points were judged")
		return result
	}
	switch verdict {
	case rangestate.Outside:
		result.Fault = s.fault(protocol.Moved, "the keys are outside the range")
	case rangestate.Stale:
		return s.unregistered(PointSeries(w.Batch))
	case rangestate.Forgotten:
		result.Fault = s.fault(protocol.Forgotten, "the writer is not in the retry table")
	case rangestate.Outdated:
		result.Fault, result.Index = s.fault(protocol.Outdated, "it was sent before the range's last delete, or change of turn"), s.stampAt(s.state.LeastSince(&w.Write))
	case rangestate.OutOfTurn:
		return s.outOfTurn(w)
	case rangestate.Indebted:
		result.Fault = s.fault(protocol.Overloaded, "earlier writes have yet to reach their meters' other feeders"+s.leader.turning.jobs.trouble)
	case rangestate.Held:
		result.Fault = s.heldFault()
	case rangestate.Fenced:
		if result.Fault = s.fault(protocol.Fenced, restoring.ErrOver.Error()); w.OfSettings() {
			result.Fault = s.fault(protocol.Fenced, "a later version of the setting has been claimed")
		}
	case rangestate.Recalled:
		result.Fault = s.fault(protocol.Overtaken, "a sender may have recalled its points")
	case rangestate.Superseded:
		result.Fault = s.fault(protocol.Unknown, "the writer has since sent a later write")
	default:
		if w.Kind == whereabouts.Recall {
			result = s.receipt(w)
		} else {
			result.Horizon = s.horizonFor(w, verdict)
		}
		if w.Entries {
			result.Listed = s.listingFence()
		} else if w.Adds != nil {
			s.describeAdds(w.Adds, &result)
		}
		// A client that only ever reached the leader would know no live seat when that fails.
		if w.Generation < s.state.Descriptor.Generation() {
			result.Fault.Routes = []cluster.Route{s.route()}
		}
	}
	return result
}

// horizonFor returns the horizon that held when a piece was saved. The retention may have changed before its repeat.
func (s *seat) horizonFor(w *Write, verdict rangestate.Verdict) *int64 {
	if verdict == rangestate.Repeated && s.state.Retries.Judge(&w.Write) == rangestate.Repeated {
		return s.state.Retries.HorizonOf(w.Writer)
	}
	if retention := s.state.Erased.Retention; retention.Period != 0 {
		return new(retention.Horizon)
	}
	return nil
}

func (s *seat) proposeWrites() {
	if s.leader == nil {
		return
	}
	defer s.advanceTurns()
	s.passLeadIfDue()
	s.leader.deletes.Advance(s.host.now)
	q, limit := &s.leader.writeQueue, s.host.Tuning.MessageBytes
	// Raft could bound what is uncommitted, but would then decline the split that relieves the range.
	for len(q.queued) > 0 && q.proposedBytes < s.host.Tuning.window() && (q.queuedBytes >= limit || s.mayPropose()) {
		s.dropLateWrites()
		entry, mayClose := s.takeEntry(limit)
		if len(entry) == 0 {
			return
		}
		command := rangestate.Command{Proposal: s.host.Rand.Uint64() | 1}
		bytes := 0
		for _, w := range entry {
			if bytes += w.Weight; w.logged() {
				command.Writes = append(command.Writes, w.forLog())
			} else {
				_ = command.ShutsOut.Set(s.state, true) // a range that has yet to log version 7 closes when it does
			}
		}
		if s.raft.Propose(command.Encode()) != nil {
			for _, w := range entry {
				s.settle(&w, false)
				w.Done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "it cannot add to its log now")})
			}
			return
		}
		q.proposed, q.proposedBytes = append(q.proposed, proposal{id: command.Proposal, at: s.host.now, writes: entry, mayClose: mayClose}), q.proposedBytes+bytes
	}
}

// takeEntry takes from the queue the writes for the next entry, and those that are turned back.
func (s *seat) takeEntry(limit int) (entry []Write, mayClose bool) {
	commit, ok := s.commitToProposeOn()
	if !ok {
		return nil, false
	}
	q, bytes := &s.leader.writeQueue, 0
	waiting, mixed := q.queued[:0], mixture{}
	for _, w := range q.queued {
		size, order := w.Weight, ordering.InALaterEntry
		if bytes < limit && !s.leader.deletes.Holds(s.host.now, w.forDeletes()) && !s.putsOff(func() bool { return s.state.LeavesDebt(&w.Write) }) &&
			mixed.with(&w).allowed() && (!mayClose || !w.isGathered()) {
			order = s.orderOf(&w, commit)
		}
		q.queuedBytes, size = q.queuedBytes+w.Weight-size, w.Weight // adds may have been traced again
		switch order {
		case ordering.InThisEntry:
			mixed, mayClose = mixed.with(&w), mayClose || s.mayClose(&w)
			s.leader.deletes.NoteWrite(w.forDeletes())
			s.leader.turning.endClaim(w.Writer)
			entry, bytes, q.queuedBytes = append(entry, w), bytes+size, q.queuedBytes-size
		case ordering.TurnedBack:
			q.queuedBytes -= size
			s.turnBack(&w, commit)
		case ordering.Answered:
			q.queuedBytes -= size
		case ordering.AfterThoseInFlight:
			waiting, bytes = append(waiting, w), limit
		case ordering.InALaterEntry:
			waiting = append(waiting, w)
		}
	}
	clear(q.queued[len(waiting):])
	q.queued = waiting
	s.leader.trail.EndEntry()
	return entry, mayClose
}

func (s *seat) dropLateWrites() {
	q := &s.leader.writeQueue
	q.queued = slices.DeleteFunc(q.queued, func(w Write) bool {
		late := s.host.now >= w.Deadline
		if late {
			q.queuedBytes -= w.Weight
			w.Done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "the write waited past its deadline")})
		}
		return late
	})
}

func (s *seat) writesApplied(id uint64, verdicts []rangestate.Verdict) {
	q := &s.leader.writeQueue
	at := slices.IndexFunc(q.proposed, func(p proposal) bool { return p.id == id })
	if at < 0 {
		return
	}
	s.host.pacer.NoteCommit(q.proposed[at].writes[0].paced(), s.host.now-q.proposed[at].at, s.host.Peers.UsualSync())
	verdicts = s.withUnlogged(q.proposed[at].writes, verdicts)
	familiar := s.sift(q.proposed[at].writes, verdicts)
	for i, w := range q.proposed[at].writes {
		q.proposedBytes -= w.Weight
		s.settle(&w, verdicts[i] == rangestate.Saved)
		if w.answered {
			continue
		}
		result := s.result(&w, verdicts[i])
		if familiar != nil && verdicts[i] == rangestate.Saved {
			result.Sifted, result.Familiar = true, familiar[i]
		}
		s.oncePaid(s.debtsOf(&w, verdicts[i]), result, w.Done)
	}
	clear(q.proposed[at].writes)
	q.proposed = slices.Delete(q.proposed, at, at+1)
}

// abandonWrites answers all waiting writes when the seat can no longer see them through.
// What is proposed may still commit under this leader, which must then order other writes and deletes against it.
func (s *seat) abandonWrites(q *writeQueue, refusal protocol.Fault) {
	for _, w := range q.queued {
		w.Done(protocol.WriteResult{Fault: refusal})
	}
	unknown := refusal
	unknown.Code = protocol.Unknown
	for _, p := range q.proposed {
		for i := range p.writes {
			s.answerEarly(&p.writes[i], unknown)
		}
	}
	q.queued, q.queuedBytes = nil, 0
}

// answerEarly lets the caller and its memory go, and leaves the write fit to be applied.
func (s *seat) answerEarly(w *Write, fault protocol.Fault) {
	if w.answered {
		return
	}
	w.Batch, w.own, w.answered = slices.Clone(w.Batch), slices.Clone(w.own), true
	result := protocol.WriteResult{Fault: fault}
	// A correction that was in doubt would end its write as unknown, though the lead may only have been passed on.
	if w.isGathered() {
		_ = result.Added.Set(s.state, protocol.Added{Back: union(w.Adds.back, w.Adds.Unregistered)}) // markAdds has checked the version
	}
	w.Done(result)
}

func (s *seat) majorityProblem() string {
	silent := s.silentSeats()
	if problem := s.keptApartProblem(silent); problem != "" {
		return "no majority: " + problem
	}
	if !s.survivorsCanVote() && len(silent) > 0 {
		return "no majority: " + lossProblem(silent)
	}
	return fmt.Sprintf("no majority: %d of its %d seats do not answer (%s); start those nodes or mend the network, or "+
		"for each that is gone for good run `meterline node forget NAME`",
		len(silent), len(s.known().Seats), nodeNames(silent))
}

func (s *seat) liveSeats() (live int) {
	for _, other := range s.known().Seats {
		if other.Standing != cluster.Learner && s.host.Peers.Alive(other.Node.Name) {
			live++
		}
	}
	return live
}

func (s *seat) silentSeats() []cluster.Seat {
	return slices.DeleteFunc(slices.Clone(s.known().Seats), func(other cluster.Seat) bool { return s.host.Peers.Alive(other.Node.Name) })
}
