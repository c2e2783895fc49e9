package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/ordering"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// This is the leader's side of package ordering.

// ordered reports whether it matters which of two writes to a key comes last. Entries of the directory and of settings are only ever added.
func (w *Write) ordered() bool {
	return (w.Kind.Stores() || w.Kind == whereabouts.ShutOut) && (w.Readings || w.Exchanges)
}

// commitToProposeOn returns the commit index, if the seat has applied all that earlier leaders committed and is not handing over.
func (s *seat) commitToProposeOn() (commit uint64, ok bool) {
	status := s.raft.BasicStatus()
	return status.GetCommit(), status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None && s.leader.heir == 0 &&
		status.GetTerm() == s.leader.term && s.state.Applied.Term == s.leader.term
}

// lastMaybeCommitted bounds what any sender can have seen so far. Followers can commit by census before their leader does.
func (s *seat) lastMaybeCommitted() uint64 { return s.log.Last().Index }

// Trace does the part of ordering that reads every point. Any goroutine may call it, once the other fields are set.
func (w *Write) Trace() {
	if w.ordered() && len(w.Unregistered) == 0 {
		// Without Stored, or with a registration's stamp, it has its sender's word for the directory, and not the store's.
		w.footprint, w.Outline = ordering.FootprintOf(w.Batch, w.Kind == whereabouts.Points && (w.Stored == 0 || w.Checked != 0))
		w.Weight = max(w.Weight, len(w.Outline)/2) // with long ids it can be far longer than the batch
	}
}

// orderOf judges a write that would follow all others. If it belongs in this entry, it is noted as written.
func (s *seat) orderOf(w *Write, commit uint64) ordering.Order {
	if !w.ordered() {
		return ordering.InThisEntry
	}
	if w.Adds != nil {
		return s.orderOfAdds(w, commit)
	}
	seen := s.indexOf(w.Seen)
	if seen > commit || s.precedesRestore(seen) || s.precedesRule(seen) || s.refusesOldExchanges(w) {
		return ordering.TurnedBack
	}
	if w.ordinary() && s.leader.deletes.Proposal() != 0 {
		return ordering.InALaterEntry // the log would turn it back
	}
	deleted := s.state.Erased.Deleted
	if s.passDeletes(w); w.passed {
		deleted = w.deleted
	}
	return s.place(w, &ordering.Piece{Seen: seen, BeganBy: s.indexOf(w.BeganBy), Deleted: deleted, Firm: !w.ordinary()})
}

// precedesRule reports whether a write's sender has yet to show that it is still there after the last change of ids.
// The old rule's turns no longer keep it out, and the new one would pass on a value that it took from a write under the old.
func (s *seat) precedesRule(seen uint64) bool { return seen < s.indexOf(s.state.Doubted) }

// orderOfAdds is orderOf for them. They give way to no write, nor does any to them, since they show nobody to be still there.
func (s *seat) orderOfAdds(w *Write, commit uint64) ordering.Order {
	switch {
	case s.leader.deletes.Proposal() != 0:
		return ordering.InALaterEntry
	case w.Adds.InDoubt && s.leader.retaining > 0: // a point that has expired passes as harmless, which a longer retention would undo
		return ordering.InALaterEntry
	case w.isGathered() && s.followsClosing():
		return ordering.AfterThoseInFlight
	}
	if result, settled := s.judgeAdds(w); settled {
		w.Done(result)
		return ordering.Answered
	}
	seen := s.seenBy(w)
	if seen > commit || s.precedesRestore(seen) {
		return ordering.TurnedBack
	}
	s.passDeletes(w)
	return s.place(w, &ordering.Piece{Seen: seen, Firm: true})
}

func (s *seat) place(w *Write, p *ordering.Piece) ordering.Order {
	p.ID, p.Points, p.Footprint, p.Stores = w.id(), w.Batch, w.footprint, w.Kind.Stores()
	// A write that has been turned back had all its entries by then. A gatherer's is held back by its era.
	p.Unlisted = w.Stored != 0 && w.BeganBy == 0 && !w.isGathered()
	placed, order := s.leader.trail.Place(p, s.lastMaybeCommitted()+1)
	if order == ordering.InThisEntry {
		w.step, w.Batch, w.own = placed.Step, placed.Points, placed.Own
	}
	return order
}

func (w *Write) id() ordering.WriteID {
	return ordering.WriteID{Writer: w.Writer, Sequence: w.Sequence}
}

// ordinary reports whether the points are a writer's own, and follow from nothing that it has read.
func (w *Write) ordinary() bool { return w.Kind == whereabouts.Points && w.Restore == 0 }

// passDeletes has a write count as sent after the deletes that it missed, if those were of other meters.
// Since also guards the retry table and the turns, so it must have satisfied those as it was.
// Under a longer retention the last delete stands for the step before it too, which was of all meters.
func (s *seat) passDeletes(w *Write) {
	latest := s.state.Erased.Deleted
	if w.Since >= latest || w.Since == 0 || w.Since < s.state.Erased.Expired || !w.Readings || !w.ordinary() || s.leader == nil || s.leader.trail == nil ||
		s.state.Retries.Judge(&w.Write) != rangestate.Saved || w.Since < s.state.Turns.Needs(w.Batch).Since {
		return
	}
	if known, spared := s.leader.trail.Spares(w.Batch, w.Since, latest); spared {
		if w.Since = latest; !w.passed {
			w.passed, w.deleted = true, known
		}
	}
}

// traceEntry keeps the trail in step with an entry that the leader has just applied. deleted is the last delete before it.
func (s *seat) traceEntry(command *rangestate.Command, deleted uint64) {
	l, at := s.leader, s.state.Applied
	if l.trail == nil && at.Term == l.term {
		l.trail = s.host.trails.Inherit(at.Index, &s.legacy, s.state.Changes.Newest())
	}
	if l.trail != nil && s.state.Erased.Deleted == at.Index {
		l.trail.Deleted(deleted, at.Index, command.Change.Selections)
	}
}

// bequeath keeps the legacy in step with an entry that has just been applied. Only one with a wave's piece is sure to have all of its writes: see Write.logged.
func (s *seat) bequeath(index uint64, command *rangestate.Command) {
	switch {
	case len(command.Writes) == 0 && (command.Change != nil || command.Proposal == 0):
		if s.state.Checkpoint == index {
			s.legacy.Fade()
		}
	case !s.isKeeper() || !slices.ContainsFunc(command.Writes, func(w rangestate.Write) bool { return w.Tickets != nil }):
		s.legacy.Blur(index)
	default:
		for i := range command.Writes {
			if w := &command.Writes[i]; w.Kind.Stores() {
				s.legacy.Keep(index, w.Batch)
			}
		}
	}
}

// turnBack asks the sender to show that it is still there.
func (s *seat) turnBack(w *Write, commit uint64) {
	var contended []uint32
	if w.Tickets != nil {
		contended = s.leader.trail.Contended(w.Batch, w.footprint, s.indexOf(w.Seen))
	} else if w.Adds == nil {
		s.leader.trail.TurnBack(w.id(), s.lastMaybeCommitted())
	}
	w.Done(protocol.WriteResult{
		Fault: s.fault(protocol.Overtaken, "later writes may have reached its keys"),
		Index: s.stampAt(commit), BeganBy: s.stampAt(s.lastMaybeCommitted()), Contended: contended,
	})
}

// settle tells the trail whether the entry just applied has saved a write.
func (s *seat) settle(w *Write, saved bool) {
	if w.step == nil {
		return
	}
	var stored batch.Batch
	if saved && w.own != nil {
		stored = s.unexpired(s.state.Applied.Index, w.own)
	}
	w.step.Settle(s.host.now, s.state.Applied.Index, stored)
}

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
