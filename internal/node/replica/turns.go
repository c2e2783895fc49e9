package replica

import (
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// turning is a leader's part in package turns. Only the waits for debts bear on safety.
type turning struct {
	// claims are the writes that have been sent to take their turns.
	claims []claim
	// asked wait for those, and proposed for their entries.
	asked, proposed []turnCall
	// owing have taken effect, and wait for debts to be paid.
	owing []owingCall
	jobs  jobs
}

// claim keeps a write's turns from being asked for by a lesser one until it is back. Two would otherwise take them from each other for ever.
type claim struct {
	by    protocol.Claimant
	pairs []string
	until time.Duration
}

type turnCall struct {
	eraseCall
	proposal uint64
}

type owingCall struct {
	debts  []uint64
	until  time.Duration
	result protocol.WriteResult
	done   func(protocol.WriteResult)
	// halves have split off with some of the debts, and pay those for themselves.
	halves []cluster.Descriptor
}

const (
	// maxTurnCalls bounds the claims, and the calls that wait for them or for their entries.
	maxTurnCalls = 1024
	// A call is told after owingPatience why it waits. Its sender then asks again.
	owingPatience = 2 * time.Second
)

// outOfTurn asks a writer to have its meters' joined feeders yield.
func (s *seat) outOfTurn(w *Write) protocol.WriteResult {
	positions, pairs := s.state.Turns.WithoutTurn(w.Batch, w.Restore != 0)
	t := &s.leader.turning
	if t.endClaim(w.Writer); len(t.claims) < maxTurnCalls {
		t.claims = append(t.claims, claim{protocol.Claimant{Tries: w.Tries + 1, Writer: w.Writer}, pairs, s.host.now + protocol.MaxHold})
	}
	if s.state.Turns.MayLackRows(w.Batch) {
		return s.unregistered(PointSeries(w.Batch)) // a gatherer looks up only those that it is asked for
	}
	result := s.unregistered(append(positions, w.Unregistered...))
	if s.state.Turns.ReachesBack(w.Batch) {
		format.Put(&result.ReachesBack, true)
	}
	return result
}

func (t *turning) endClaim(writer uint64) {
	t.claims = slices.DeleteFunc(t.claims, func(c claim) bool { return c.by.Writer == writer })
}

func (c *claim) holdsUp(request *protocol.EraseRequest) bool {
	return request.Yield != nil && c.by.Outranks(*request.Yield) && slices.ContainsFunc(request.Spans, func(span keys.Span) bool {
		_, claimed := slices.BinarySearch(c.pairs, turns.PairOf(span.Start.Series))
		return claimed
	})
}

func (s *seat) takeTurnCall(call eraseCall) {
	if t := &s.leader.turning; len(t.asked)+len(t.proposed) < maxTurnCalls {
		t.asked = append(t.asked, turnCall{eraseCall: call})
		s.touch()
	} else {
		call.done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "too many writes are waiting for their turns")})
	}
}

// advanceTurns follows the proposing of writes, so that one whose claim has just ended comes before what it held up.
func (s *seat) advanceTurns() {
	t, now := &s.leader.turning, s.host.now
	t.claims = slices.DeleteFunc(t.claims, func(c claim) bool { return now >= c.until })
	t.asked = slices.DeleteFunc(t.asked, func(call turnCall) bool {
		request := call.request
		if now < call.at+protocol.MaxHold && slices.ContainsFunc(t.claims, func(c claim) bool { return c.holdsUp(request) }) {
			return false
		}
		change := &turns.Change{Rule: request.Rule, Resurvey: request.Resurvey}
		if request.Yield != nil {
			change.Yield, change.Onsets = request.Spans, request.Onsets
		} else if !request.Dispute.IsZero() {
			format.Put(&change.Dispute, turns.Disputes{Spans: request.Spans})
		}
		// The range that hears last is also told among all the others, who may not have heard yet.
		if rule := request.Rule; rule != nil && s.state.HearsLast() && !slices.Equal(request.Spans, []keys.Span{turns.LastToHear}) {
			change.Rule = new(*rule)
			change.Rule.Everywhere = false
		}
		if call.proposal = s.proposeTurns(change); call.proposal != 0 {
			t.proposed = append(t.proposed, call)
		} else {
			call.done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "it cannot add to its log now")})
		}
		return true
	})
	s.answerOwing()
	s.startJobs()
}

// proposeTurns returns zero if the entry is declined.
func (s *seat) proposeTurns(change *turns.Change) (proposal uint64) {
	command := rangestate.Command{Proposal: s.host.Rand.Uint64() | 1, Change: &rangestate.Change{Action: rangestate.Turn, Turns: change}}
	if !s.proposeCommand(&command) {
		return 0
	}
	return command.Proposal
}

func (s *seat) turnsApplied(command *rangestate.Command) {
	t := &s.leader.turning
	if command.Change.Turns.Surveyed != nil && t.jobs.surveyAt != never {
		t.jobs.surveyAt = 0
		s.startJobs()
	}
	at := slices.IndexFunc(t.proposed, func(call turnCall) bool { return call.proposal == command.Proposal })
	if s.answerOwing(); at < 0 {
		return
	}
	call := t.proposed[at]
	t.proposed = slices.Delete(t.proposed, at, at+1)
	// A split may have come first.
	if result, settled := s.judgeErase(call.request); settled {
		call.done(result)
		return
	}
	var debts []uint64
	if call.request.Yield != nil {
		debts = s.state.Turns.DebtsOn(call.request.Spans)
	}
	result := protocol.WriteResult{Index: s.state.Stamp()}
	if rule := call.request.Rule; rule != nil {
		format.Put(&result.Rule, s.state.Turns.Rule)
		if rule.Everywhere {
			debts = s.state.Turns.Unpaid()
		} else if !rule.Announced.IsZero() {
			debts = slices.DeleteFunc(s.state.Turns.Unpaid(), func(index uint64) bool { return !s.state.Amends(index) })
		}
	}
	s.oncePaid(debts, result, call.done)
}

// debtsOf returns those that keep a saved piece from being acknowledged.
func (s *seat) debtsOf(w *Write, verdict rangestate.Verdict) []uint64 {
	if len(s.state.Turns.Debts) == 0 || verdict != rangestate.Saved && verdict != rangestate.Repeated {
		return nil
	}
	if w.Kind == whereabouts.Recall {
		return s.debtsOfRecall(w)
	}
	index, known := s.state.Retries.IndexOf(w.Writer)
	if !known {
		index = s.state.Applied.Index // this very entry has evicted it
	}
	for _, debt := range s.state.Turns.Debts {
		if debt.Index == index && meets(debt, w.Batch) {
			return []uint64{index}
		}
	}
	return nil
}

func (s *seat) debtsOfRepeat(w *Write) []uint64 {
	if len(s.state.Turns.Debts) == 0 || w.Asks || s.state.Judge(&w.Write) != rangestate.Repeated {
		return nil
	}
	return s.debtsOf(w, rangestate.Repeated)
}

func (s *seat) oncePaid(debts []uint64, result protocol.WriteResult, done func(protocol.WriteResult)) {
	if len(debts) == 0 {
		done(result)
		return
	}
	t := &s.leader.turning
	t.owing = append(t.owing, owingCall{debts: debts, until: s.host.now + owingPatience, result: result, done: done})
	s.startJobs()
}

func (s *seat) answerOwing() {
	t, unpaid := &s.leader.turning, s.state.Turns.Unpaid()
	t.owing = slices.DeleteFunc(t.owing, func(call owingCall) bool {
		switch halvesOwe, known := s.host.halvesOwe(&call); {
		case !known:
			call.done(protocol.WriteResult{Fault: s.fault(protocol.Unknown, "the range has split, and its other half has moved")})
		case !halvesOwe && !call.awaitsAny(unpaid):
			call.done(call.result)
		case s.host.now >= call.until:
			call.done(protocol.WriteResult{Fault: s.fault(protocol.Unknown, "it has yet to reach some readings on their meters' other feeders"+t.jobs.trouble)})
		default:
			return false
		}
		return true
	})
}

func (c *owingCall) awaitsAny(unpaid []uint64) bool {
	return slices.ContainsFunc(c.debts, func(index uint64) bool { return slices.Contains(unpaid, index) })
}

// noteSplit has the calls that waited for a range wait for its new half too. If they were sent to ask that, it might have forgotten their writers.
func (h *Host) noteSplit(left *cluster.Descriptor, right *rangestate.State) {
	whole := left.Span.Hull(right.Descriptor.Span)
	hasSplit := func(half cluster.Descriptor) bool {
		return half.ID == left.ID && half.Epoch == left.Epoch && half.Span == whole
	}
	for _, s := range h.ordered {
		if s.leader == nil {
			continue
		}
		for i := range s.leader.turning.owing {
			call := &s.leader.turning.owing[i]
			if at := slices.IndexFunc(call.halves, hasSplit); at >= 0 {
				call.halves[at] = *left
			} else if s.rangeID != left.ID {
				continue
			}
			if len(right.Turns.Owed(call.debts, right.Descriptor.Span)) > 0 {
				call.halves = append(call.halves, right.Descriptor)
			}
		}
	}
}

// halvesOwe goes by this node's seats of them. Those need not lead, since what is applied is committed.
func (h *Host) halvesOwe(call *owingCall) (owe, known bool) {
	for _, half := range call.halves {
		s := h.seats[half.ID]
		if s == nil || s.state == nil || s.state.Descriptor.Epoch != half.Epoch || s.state.Descriptor.Span != half.Span {
			return false, false
		}
		owe = owe || call.awaitsAny(s.state.Turns.Unpaid())
	}
	return owe, true
}

func (s *seat) abandonTurns(t *turning) {
	const why = "this seat has lost the lead"
	for _, call := range append(t.asked, t.proposed...) {
		call.done(protocol.WriteResult{Fault: s.fault(protocol.Unknown, why)})
	}
	for _, call := range t.owing {
		call.done(protocol.WriteResult{Fault: s.fault(protocol.Unknown, why)})
	}
	t.owing = nil
}

// judgeDelete puts off one that would uncover a replaced copy. Its ticket holds up writes meanwhile, so that debts run out.
func (s *seat) judgeDelete(request *protocol.EraseRequest) (_ protocol.WriteResult, settled bool) {
	switch selections := selectionsOf(request); {
	case s.state.Restores.HoldsAnyOf(selections):
		return s.result(nil, rangestate.Held), true
	case s.state.Turns.Upgraded:
		return protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "since the upgrade, the empty feeder has yet to be rid of replaced copies")}, true
	case !request.Blind.IsZero() && s.state.MayHaveCopies(request.Spans):
		return protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "the empty feeder may have replaced copies of the readings, and neither it nor the directory could be read")}, true
	case request.Ticket != 0 && slices.ContainsFunc(selections, s.state.Turns.Owes):
		return protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "a write has yet to reach some of the readings on their meters' other feeders")}, true
	}
	return protocol.WriteResult{}, false
}
