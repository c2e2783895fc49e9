package replica

import (
	"slices"
	"time"

	"meterline/internal/node/replica/deletes"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// erasing is the one change of retention, copy of a setting or restore's mark that a leader has proposed and not yet applied.
type erasing struct {
	proposal uint64
	request  *protocol.EraseRequest
	done     func(protocol.WriteResult)
	// nextAt is when the next may be, and expireAt when the horizon may next be moved.
	nextAt, expireAt time.Duration
}

type eraseCall struct {
	request *protocol.EraseRequest
	done    func(protocol.WriteResult)
	// at is when it came.
	at time.Duration
}

// Erase offers a valid request to its range's leader. It calls done exactly once.
func (h *Host) Erase(now time.Duration, request *protocol.EraseRequest, done func(protocol.WriteResult)) {
	h.now = now
	s := h.seats[request.Range]
	refuse := func(code protocol.Code, message string) { done(protocol.WriteResult{Fault: s.fault(code, message)}) }
	switch {
	case s == nil:
		done(protocol.WriteResult{Fault: h.noSeat(request.Range)})
	case s.recovery != nil:
		refuse(protocol.Unavailable, s.recoveryProblem())
	case !s.hasLiveMajority():
		refuse(protocol.Unavailable, s.majorityProblem())
	case s.leader == nil:
		refuse(protocol.NotLeader, "this seat does not lead")
	case !s.serves():
		refuse(protocol.Unavailable, s.conversionProblem())
	default:
		if result, settled := s.judgeErase(request); settled {
			done(result)
		} else if request.OfFences() {
			s.takeFenceCall(eraseCall{request, done, now})
		} else if request.OfTurns() {
			h.Peers.NoteWork(now)
			s.takeTurnCall(eraseCall{request, done, now})
		} else if request.Deletes() {
			h.Peers.NoteWork(now)
			s.touch()
			s.leader.deletes.Take(now, request, done)
		} else if !s.proposeErase(request, done) {
			refuse(protocol.Overloaded, "it is busy with another change")
		}
	}
}

// judgeErase settles a request that no further entry would change the outcome of.
func (s *seat) judgeErase(request *protocol.EraseRequest) (_ protocol.WriteResult, settled bool) {
	switch {
	case slices.ContainsFunc(request.Spans, func(span keys.Span) bool { return !s.state.Descriptor.Span.Covers(span) }):
		return s.result(nil, rangestate.Outside), true
	case request.Retention != nil:
		horizon, settled := s.retention().Judge(*request.Retention)
		return protocol.WriteResult{Index: s.state.Stamp(), Horizon: horizon}, settled
	case !request.Setting.IsZero():
		if setting, _ := request.Setting.Get(); !s.state.HoldsSetting(setting) {
			return protocol.WriteResult{Fault: s.fault(protocol.Unknown, "it has yet to take the setting")}, false
		}
		return protocol.WriteResult{Index: s.state.Stamp()}, true
	case request.Mark != nil:
		return s.judgeStep(request)
	case request.Deletes() && !request.Drop:
		return s.judgeDelete(request)
	default:
		return protocol.WriteResult{}, false
	}
}

func (s *seat) proposeErase(request *protocol.EraseRequest, done func(protocol.WriteResult)) bool {
	e := &s.leader.erasing
	if e.done != nil || s.host.now < e.nextAt {
		return false
	}
	change := &rangestate.Change{Action: rangestate.StepRestore, Number: s.indexOf(request.Since), Selections: selectionsOf(request), Order: request.Mark}
	if request.Retention != nil {
		change = s.retention().Change(*request.Retention, s.clocks())
	} else if !request.Setting.IsZero() {
		change = &rangestate.Change{Action: rangestate.CopySetting, Setting: request.Setting}
	}
	command := rangestate.Command{Proposal: s.host.Rand.Uint64() | 1, Change: change}
	if change == nil || !s.proposeCommand(&command) {
		return false
	}
	e.proposal, e.request, e.done = command.Proposal, request, done
	return true
}

func selectionsOf(request *protocol.EraseRequest) (selections []keys.Selection) {
	for _, span := range request.Spans {
		selections = append(selections, request.Selection(span))
	}
	return selections
}

func (s *seat) eraseApplied(proposal uint64, changed bool) {
	e := s.leader.erasing
	if e.done == nil || e.proposal != proposal {
		return
	}
	if e.request.Mark != nil {
		s.leader.deletes.Void(func(r *protocol.EraseRequest) bool { return !r.Drop && s.state.Restores.HoldsAnyOf(selectionsOf(r)) })
		s.leader.erasing = erasing{nextAt: e.nextAt, expireAt: e.expireAt}
		s.oncePaid(s.debtsBeforeRestore(e.request.Mark), s.stepResult(e.request, changed), e.done)
		return
	}
	s.leader.erasing = erasing{nextAt: s.host.now + deletes.Pause, expireAt: e.expireAt}
	result, _ := s.judgeErase(e.request)
	e.done(result)
}

func (s *seat) abandonErase(e *erasing) {
	if e.done != nil {
		e.done(protocol.WriteResult{Fault: s.fault(protocol.Unknown, "this seat has lost the lead")})
	}
}

func deletionsBy(change *rangestate.Change, now time.Duration) (deletions []store.Deletion) {
	for _, selection := range change.Selections {
		deletions = append(deletions, store.Deletion{Selection: selection, Dropped: change.Action == rangestate.Drop, At: now})
	}
	return deletions
}

// pointsOnward leaves out the directory and the settings, whose times mean nothing.
var pointsOnward = keys.Span{Start: firstPoint, End: keys.Everything.End}

func expiredBy(erased *rangestate.Erased) []store.Deletion {
	if erased.Retention.Period == 0 {
		return nil
	}
	expired := keys.Selection{Span: pointsOnward, From: keys.MinTime, To: erased.Retention.Horizon}
	return []store.Deletion{{Selection: expired, Index: erased.Expired, Lazy: true}}
}

// erasedAt returns the state after an entry, from the log's base on. Only a checkpoint changes it.
func (s *seat) erasedAt(index uint64) *rangestate.Erased {
	for i := len(s.checkpoints) - 1; i >= 0; i-- {
		if s.checkpoints[i].at.Index <= index {
			return &s.checkpoints[i].erased
		}
	}
	return &s.baseErased
}

// skipTo leaves a hole in the store for the entries through index. The range does not remember
// what a delete removed, so a store that has missed one starts again empty.
func (s *seat) skipTo(index uint64, span keys.Span) {
	erased := s.erasedAt(index)
	if through := s.store.Status().Through; 0 < through && through < erased.Deleted {
		s.logger.Info("setting aside files that have missed a delete; the history will be copied again")
		s.useStore(s.host.Stores.Create(s.rangeID, span))
	}
	s.store.SetEpoch(s.state.Forks.EpochAt(index))
	s.store.Skip(index, span, append(expiredBy(erased), store.Deletion{Index: erased.Deleted})...)
}

// feedBatch gives the store the points of a saved batch that retention lets in. The writer is told of the rest.
func (s *seat) feedBatch(index uint64, points batch.Batch) {
	if points = s.unexpired(index, points); points != nil {
		s.store.Defer(index, points)
	}
}

// unexpired returns nil if the entry at index stores none of the points.
func (s *seat) unexpired(index uint64, points batch.Batch) batch.Batch {
	if retention := s.erasedAt(index).Retention; retention.Period != 0 {
		points = points.From(retention.Horizon)
	}
	return points
}
