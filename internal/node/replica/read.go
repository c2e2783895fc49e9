package replica

import (
	"sync/atomic"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/readcheck"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// ReadGrant is the outcome of a read check. Unless Fault is set, Store holds
// every point that the read is for, and that was committed before the read arrived.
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
	// Changes is set for a scan that asks for them. It is of the keys in Recorded.
	Changes  *changes.Report
	Recorded keys.Span
	// UnexpiredFrom, unless zero, is the time before which points should have been removed.
	UnexpiredFrom int64
	// Stirred is the range's latest stir, or a later entry.
	Stirred whereabouts.Stamp
	// Overdue is the index of the latest debt that had outlasted DebtPatience, or zero.
	Overdue uint64
	// Counter takes what the read cost, for the balancer.
	Counter *ReadCounter
	record  *whereabouts.Record
	shown   *atomic.Pointer[shown]
}

// Read starts a read check for all that the range holds from start on. It calls done exactly once.
func (h *Host) Read(now time.Duration, id cluster.RangeID, start keys.Key, done func(ReadGrant)) {
	h.read(id, start, readcheck.Read{Arrived: now}, done)
}

// ReadWithin is Read for a selection, which must not change meanwhile. Writes of other points do not hold it up.
func (h *Host) ReadWithin(now time.Duration, id cluster.RangeID, selection *keys.Selection, done func(ReadGrant)) {
	h.read(id, selection.Span.Start, readcheck.Read{Arrived: now, Selection: selection}, done)
}

// ReadFor is Read for all that a scan's answer depends on. The request must not change meanwhile.
func (h *Host) ReadFor(now time.Duration, request *protocol.ScanRequest, done func(ReadGrant)) {
	read, span := readcheck.Read{Arrived: now, Elsewhere: request.Elsewhere, Patient: !request.Elsewhere}, request.Selection.Span
	switch s := h.seats[request.Range]; {
	case request.ChangesSince != 0: // it waits for every entry, so that no keeper is behind a cursor
		done = h.reportingChanges(request, done)
	case request.Unchecked && keys.Space(keys.SpaceDirectory).Covers(span) && s != nil && s.isKeeper() && s.serves() && !s.behindOnFeed():
		h.now = now
		done(s.grant(span.Start))
		return
	case request.View == protocol.AsStored: // its frames list the whole range's debts
	case request.Digest != nil: // it may look at a series' other times
		read.Selection = new(keys.All(keys.Span{Start: keys.Key{Series: span.Start.Series, Time: keys.MinTime}, End: keys.Key{Series: span.End.Series, Time: keys.MaxTime}}))
	default:
		read.Selection = &request.Selection
	}
	h.read(request.Range, span.Start, read, done)
}

func (h *Host) read(id cluster.RangeID, start keys.Key, read readcheck.Read, done func(ReadGrant)) {
	h.now = read.Arrived
	h.Peers.NoteWork(h.now)
	s := h.seats[id]
	if s == nil {
		done(ReadGrant{Fault: h.noSeat(id)})
		return
	}
	fault := s.readFault(start)
	// One read waits in case the majority is only a moment away. More would shut out healthy ranges.
	if fault.Code == protocol.OK && s.reads.Waiting() > 0 && !s.hasLiveMajority() {
		fault = s.fault(protocol.Unavailable, s.majorityProblem())
	} else if fault.Code == protocol.OK && s.reads.Waiting() >= maxWaitingReads {
		fault = s.fault(protocol.Overloaded, "too many reads are waiting")
	} else if fault.Code == protocol.OK && read.Elsewhere && s.syncIsLate() && s.durable.Less(s.reads.Foresee(read, s.state.Applied, s.log.Last())) {
		fault = s.behind() // a round trip sooner than divertReads would
	}
	if fault.Code != protocol.OK {
		done(ReadGrant{Fault: fault})
		return
	}
	read.Done = func(fault protocol.Fault) {
		if fault.Code == protocol.OK {
			done(s.grant(start))
		} else {
			done(ReadGrant{Fault: fault})
		}
	}
	s.reads.Add(read)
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

func (s *seat) grant(start keys.Key) ReadGrant {
	grant := ReadGrant{
		Fault: s.readFault(start), Store: s.store, Route: s.route(), Branch: s.branch(), Lost: s.state.Incomplete(), Restores: s.state.Restores,
		Counter: s.usage.Reads, record: s.state.Whereabouts, shown: &s.shown, Overdue: s.overdue(), UnexpiredFrom: s.retention().UnexpiredFrom(), Stirred: s.stirred,
	}
	if s.store != nil && !s.reported.Whole {
		grant.Holes = s.store.Status().Holes
	}
	return grant
}

func (s *seat) answerRead(sender cluster.Seat, nonce uint64) {
	if s.raft != nil {
		s.sendTo(sender, Message{Kind: KindReadAnswer, Nonce: nonce, Position: s.durable})
	}
}

// gain is when a seat's store was last seen to have been fed further, and how far.
type gain struct {
	to uint64
	at time.Duration
}

func (s *seat) tickReads() {
	now, waiting := s.host.now, s.reads.Waiting()
	s.tickExpiry()
	if s.fed != s.gained.to {
		s.gained = gain{s.fed, now}
	}
	if s.reads.Tick(now); waiting == 0 {
		return
	}
	switch cutoff := now - readPatience - 3*s.roundTrip(); {
	case !s.hasLiveMajority():
		s.reads.Fail(s.fault(protocol.Unavailable, s.majorityProblem()), now-2*TickInterval)
	case s.reads.AwaitLog() && s.hasLiveLeader():
		// A read that came again would have a later entry to wait for, so one with nowhere else to go stays while the keeper gains.
		patientCutoff := cutoff
		if s.gained.at > cutoff {
			patientCutoff -= catchUpPatience
		}
		s.reads.FailApart(s.fault(protocol.Overloaded, "this keeper is behind with the log"), cutoff, patientCutoff)
	default:
		s.reads.Fail(s.fault(protocol.Unavailable, "the read check timed out waiting for the log"), cutoff)
	}
	if s.divertReads(); s.reads.Waiting() < waiting {
		s.touch()
	}
}

// divertReads spares reads the wait for a slow disk. A seat applies no entry before it has synced it, even one that others have committed.
func (s *seat) divertReads() {
	if s.reads.AwaitLog() && s.syncIsLate() {
		s.reads.Divert(s.behind(), s.durable)
	}
}

func (s *seat) syncIsLate() bool {
	return len(s.held) > 0 && s.host.Peers.SyncIsLate(s.host.now-s.held[0].since)
}

func (s *seat) behind() protocol.Fault {
	return s.fault(protocol.Behind, "its disk is slow to sync the latest points")
}

func (s *seat) failReads(fault protocol.Fault) { s.reads.Fail(fault, s.host.now) }

// checkedSeat is a seat as its read checks see it.
type checkedSeat struct{ seat *seat }

func (c checkedSeat) Descriptor() *cluster.Descriptor  { return &c.seat.state.Descriptor }
func (c checkedSeat) Term(index uint64) (uint64, bool) { return c.seat.log.Term(index) }

func (c checkedSeat) Answer() readcheck.Answer {
	return readcheck.Answer{From: c.seat.id, Last: c.seat.durable}
}

func (c checkedSeat) Ask(other cluster.Seat, nonce uint64) {
	c.seat.sendTo(other, Message{Kind: KindReadAsk, Nonce: nonce})
}

func (c checkedSeat) Readable() (cluster.Position, bool) {
	return c.seat.state.Applied, c.seat.serves() && !c.seat.behindOnFeed() && !c.seat.expiryWait.Holds(c.seat.retention())
}

func (c checkedSeat) Points(index uint64) (batches []batch.Batch, plain bool) {
	fetch := c.seat.log.Fetch(index, index+1, 0)
	if fetch.Bytes() > 0 { // it is on the disk
		return nil, false
	}
	command, _ := decodeEntry(mustRead(fetch.Entries())[0])
	for _, w := range command.Writes {
		if w.Kind != whereabouts.Points || w.Restore != 0 {
			return nil, false
		}
		batches = append(batches, w.Batch)
	}
	return batches, command.Change == nil
}

func (c checkedSeat) Chase() {
	if c.seat.leader == nil {
		c.seat.takeCensus()
	}
}
