package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A write with no feeder that was given up may land after its reading was sent with one and deleted there.
// So a delete that names feeders first has the empty feeder's leaders turn back the writes that are on their way.
// They add an entry that stores nothing, but that any later leader takes for a write of every key.

// shutOutPause lets the writes that were turned back get through before the next such entry.
const shutOutPause = 100 * time.Millisecond

type shuttingOut struct {
	// asking wait for the next entry, and proposed for this one.
	asking, proposed []func(protocol.WriteResult)
	proposal         uint64
	nextAt           time.Duration
	// mark is the index that the sender of a write to the empty feeder must have seen.
	mark uint64
}

func (s *seat) takeShutOut(done func(protocol.WriteResult)) {
	if o := &s.leader.shuttingOut; len(o.asking) < maxTickets {
		o.asking = append(o.asking, done)
		s.touch()
	} else {
		done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "it is busy with other deletes")})
	}
}

func (s *seat) proposeShutOut() {
	o := &s.leader.shuttingOut
	if len(o.asking) == 0 || o.proposal != 0 || s.host.now < o.nextAt {
		return
	}
	if _, ok := s.commitToProposeOn(); !ok {
		return
	}
	if command := (rangestate.Command{Proposal: s.host.Rand.Uint64() | 1}); s.raft.Propose(command.Encode()) == nil {
		*o = shuttingOut{proposed: o.asking, proposal: command.Proposal, mark: s.lastMaybeCommitted() + 1}
	}
}

func (s *seat) shutOutApplied() {
	o := &s.leader.shuttingOut
	o.proposal, o.nextAt = 0, s.host.now+shutOutPause
	answerAll(&o.proposed, protocol.WriteResult{Index: s.state.Stamp()})
}

func (o *shuttingOut) turnsBack(w *Write, seen uint64) bool {
	if seen >= o.mark {
		return false
	}
	first, _ := batch.Batch(w.Batch).Bounds()
	return first.Less(keys.EmptyFeeder.End)
}

func (o *shuttingOut) abandon(refusal protocol.WriteResult) {
	answerAll(&o.asking, refusal)
	answerAll(&o.proposed, refusal)
}

// logged is false of a piece that only shuts out writes of its keys. No delete of those readings need reach this range, and so clear its log.
// Only this leader needs the keys, as a later one takes the entry for a write of all.
func (w *Write) logged() bool { return w.Kind != whereabouts.ShutOut }

// withUnlogged completes the verdicts of an entry that has just been applied. A split may have come before it.
func (s *seat) withUnlogged(writes []Write, verdicts []rangestate.Verdict) []rangestate.Verdict {
	if len(verdicts) == len(writes) {
		return verdicts
	}
	all := slices.Clone(verdicts)
	for i := range writes {
		if w := &writes[i]; !w.logged() {
			all = slices.Insert(all, i, s.state.Judge(&w.Write))
		}
	}
	return all
}
