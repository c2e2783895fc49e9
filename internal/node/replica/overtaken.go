package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// A call may arrive long after its sender gave it up. A write names a committed entry that its sender
// had seen, and whatever began after the sender gave up lies beyond that entry. So the leader lets
// no write change a point that was written beyond it. An entry commits in the place where it was
// proposed or never, and so the check needs neither a clock nor a word in the log.

// ordered reports whether it matters which of two writes to a key comes last. Entries of the directory and of settings are only ever added.
func (w *Write) ordered() bool {
	return (w.Kind.Stores() || w.Kind == whereabouts.ShutOut) && w.Readings
}

// commitToProposeOn returns the commit index, if the seat has applied all that earlier leaders committed and is not handing over.
func (s *seat) commitToProposeOn() (commit uint64, ok bool) {
	status := s.raft.BasicStatus()
	return status.GetCommit(), status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None &&
		status.GetTerm() == s.leader.term && s.state.Applied.Term == s.leader.term
}

// lastMaybeCommitted bounds what any sender can have seen so far. Followers can commit by census before their leader does.
func (s *seat) lastMaybeCommitted() uint64 { return s.log.Last().Index }

// order is where a queued write belongs.
type order uint8

const (
	inThisEntry order = iota
	inALaterEntry
	// afterThoseInFlight holds up the writes behind it too, or some entry might always be in flight.
	afterThoseInFlight
	turnedBack
)

// orderOf judges a write that would follow those in entry. If it belongs there, it is noted as written.
func (s *seat) orderOf(w *Write, entry []Write, commit uint64) order {
	if !w.ordered() {
		return inThisEntry
	}
	recent, table := &s.leader.recent, &s.host.recent
	seen := s.indexOf(w.Seen)
	if seen > commit || s.precedesRestore(seen) || s.mayPrecedeItsEntries(w, seen) {
		return turnedBack
	}
	footprint := table.footprintOf(recent, w.Batch)
	w.times, w.own = timesOf(footprint), w.Batch
	if w.Kind.Stores() && table.mayHaveWritten(recent, footprint, seen) {
		if seen < recent.keptFrom {
			return turnedBack
		}
		if order := s.orderByKeys(w, entry, seen); order != inThisEntry {
			return order
		}
	}
	table.note(recent, footprint, s.lastMaybeCommitted()+1, s.host.Tuning.RecentSeries)
	if w.mayBringMeters() {
		s.noteMetersOf(w, s.lastMaybeCommitted()+1)
	}
	return inThisEntry
}

// orderByKeys compares a write with every one beyond seen.
//
// It may count as earlier than one whose sender was still there after it began, and then takes that one's
// values. To turn it back each time could starve it. Any other may have been given up, and must not win.
func (s *seat) orderByKeys(w *Write, entry []Write, seen uint64) order {
	points, beganBy := batch.NewOverlay(w.Batch), s.indexOf(w.BeganBy)
	// An earlier leader may not have known what was committed.
	mayAdopt := beganBy >= s.leader.recent.first
	for _, later := range s.leader.recent.keptAfter(max(seen, s.state.Erased.Deleted)) {
		switch {
		case !later.times.meets(w.times):
		case mayAdopt && later.wantedAfter > beganBy:
			points.Adopt(later.points)
		case points.Differs(later.points):
			return turnedBack
		}
	}
	differs := func(other Write) bool {
		return other.ordered() && other.times.meets(w.times) && points.Differs(other.Batch)
	}
	inFlight := slices.ContainsFunc(s.leader.proposed, func(p proposal) bool { return slices.ContainsFunc(p.writes, differs) })
	switch pending := inFlight || slices.ContainsFunc(entry, differs); {
	case pending && !mayAdopt:
		return turnedBack
	case inFlight:
		return afterThoseInFlight
	case pending:
		return inALaterEntry
	case points.Changed():
		all, own := points.Batches()
		if len(all) > protocol.MaxPieceBytes {
			return turnedBack
		}
		w.Batch, w.own = all, own
	}
	return inThisEntry
}

// turnBack asks the sender to show that it is still there.
func (s *seat) turnBack(w *Write, commit uint64) {
	w.Done(protocol.WriteResult{
		Fault: s.fault(protocol.Overtaken, "later writes may have reached its keys"),
		Index: s.stampAt(commit), BeganBy: s.stampAt(s.lastMaybeCommitted()),
	})
}

// keepSaved takes a write that the entry just applied has saved.
func (s *seat) keepSaved(w *Write) {
	if w.own == nil {
		return
	}
	if stored := s.unexpired(s.state.Applied.Index, w.own); stored != nil {
		saved := keptBatch{index: s.state.Applied.Index, at: s.host.now, times: w.times, points: slices.Clone(stored)}
		if w.Restore == 0 && w.Kind == whereabouts.Points {
			saved.wantedAfter = s.indexOf(w.Seen)
		}
		s.host.recent.keep(&s.leader.recent, saved)
		s.host.dropKept()
	}
}

func (h *Host) dropKept() { h.recent.dropKept(h.now, int(h.Tuning.MaxUnsyncedBytes/4)) }

func (s *seat) stampAt(index uint64) whereabouts.Stamp {
	return whereabouts.StampAt(s.state.Descriptor.Epoch, index)
}

// indexOf returns zero for a stamp of another epoch, whose entry an accepted loss may have written off.
func (s *seat) indexOf(stamp whereabouts.Stamp) uint64 {
	if stamp.Epoch() != s.state.Descriptor.Epoch {
		return 0
	}
	return stamp.Index()
}
