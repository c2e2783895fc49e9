package replica

import (
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// A machine has the first range raise the era for all the closed ranges that it leads, and then opens them. See rangestate.Fences.
// No write waits for that: a closed range sends back the adds that it cannot spare, and their senders write them directly.

const (
	// The pause between a machine's raises doubles for as long as its ranges keep closing, so that the first range hears little of it.
	leastRaisePause, mostRaisePause = 100 * time.Millisecond, 8 * time.Second
	// hurriedRaisePause is the longest while a closed range sends writes the slow way.
	hurriedRaisePause = 500 * time.Millisecond
)

// raising is a machine's one raise.
type raising struct {
	wanted, hurried, running bool
	endedAt, pause           time.Duration
}

// opening is a leader's part in it.
type opening struct {
	// through is the entry that it had applied when the raise began, or zero if that is not for its range.
	through uint64
	// proposed says that an Open has yet to be applied.
	proposed bool
}

func (s *seat) needsEra() bool {
	return s.leader != nil && !s.leader.opening.proposed && s.state.NeedsEra() && s.serves()
}

func (s *seat) askForEra() {
	if s.needsEra() {
		s.host.raising.wanted = true
	}
}

// wantOpen is for when a closed fence has cost a write something.
func (s *seat) wantOpen() {
	if s.needsEra() {
		s.host.raising.wanted, s.host.raising.hurried = true, true
	}
}

func (r *raising) isDue(now time.Duration) bool {
	pause := r.pause
	if r.hurried {
		pause = min(pause, hurriedRaisePause)
	}
	return r.wanted && !r.running && now >= r.endedAt+pause
}

// BeginRaise reports whether the era is to be raised. That is done apart from the loop, and ended with EndRaise.
func (h *Host) BeginRaise() bool {
	r := &h.raising
	if !r.isDue(h.now) {
		return false
	}
	r.wanted, r.hurried = false, false
	for _, s := range h.ordered {
		if s.needsEra() {
			s.leader.opening.through, r.running = s.state.Applied.Index, true
		}
	}
	if h.now > r.endedAt+2*r.pause {
		r.pause = 0
	}
	return r.running
}

// EndRaise takes the new era, or zero if the raise has failed.
func (h *Host) EndRaise(now time.Duration, era whereabouts.Stamp) {
	h.now = now
	r := &h.raising
	r.running, r.endedAt, r.pause = false, now, min(max(2*r.pause, leastRaisePause), mostRaisePause)
	for _, s := range h.ordered {
		if s.leader == nil || s.leader.opening.through == 0 {
			continue
		}
		change := rangestate.Change{Action: rangestate.Open}
		_ = change.Opening.Set(s.state, rangestate.Opening{Era: era, Through: s.leader.opening.through}) // only version 7 has fences
		s.leader.opening = opening{proposed: era != 0 && s.propose(&change)}
		s.askForEra()
	}
}

// NewestEra returns the latest that any of the machine's seats has logged, or zero.
func (h *Host) NewestEra() (era whereabouts.Stamp) {
	for _, s := range h.ordered {
		if s.state != nil {
			fences := s.state.Fences()
			era = max(era, fences.Adds.Era, fences.Listing.Era)
		}
	}
	return era
}

// carryListed gives a write, for the log, what the registrations of its meters have found.
func (s *seat) carryListed(w *Write) {
	if listed, says := w.Listing.Get(); says && !listed.Familiar {
		w.Carry(s.state, listed.Fence)
	} else if says || w.Vouched {
		w.Carry(s.state, rangestate.Closing)
	}
}

// listingFence answers saved entries of the directory. It is unset while that fence is closed.
func (s *seat) listingFence() (field format.Field[format.V7, protocol.Fence]) {
	if fence := s.state.Fences().Listing; fence.Closed == 0 {
		_ = field.Set(s.state, protocol.Fence{Era: fence.Era}) // only version 7 has an open one
	} else {
		s.wantOpen()
	}
	return field
}

// sharedEntry answers many calls by one entry of an action. Each needs an entry that was proposed after it came.
type sharedEntry struct {
	waiting, proposed []eraseCall
	proposal          uint64
	nextAt            time.Duration
}

const (
	// maxSharing leaves room for a raise from each machine.
	maxSharing = 8192
	// sharedPause comes between two such entries while calls keep coming.
	sharedPause = 20 * time.Millisecond
)

// fencing is what a leader has of the calls about fences.
type fencing struct {
	opening          opening
	raises, listings sharedEntry
}

func (s *seat) takeFenceCall(call eraseCall) {
	e := &s.leader.listings
	if call.request.Method() == protocol.MethodRaiseEra {
		e = &s.leader.raises
	}
	switch {
	case e == &s.leader.raises && s.rangeID != cluster.RootRange:
		call.done(protocol.WriteResult{Fault: s.fault(protocol.Moved, "only the first range gives out eras")})
	case format.Require(s.state, 7) != nil:
		call.done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "it has yet to log the cluster's version")})
	case len(e.waiting) >= maxSharing:
		call.done(protocol.WriteResult{Fault: s.fault(protocol.Overloaded, "too many calls are waiting")})
	default:
		e.waiting = append(e.waiting, call)
		s.advanceFences()
	}
}

func (s *seat) advanceFences() {
	s.askForEra()
	s.proposeShared(&s.leader.raises, rangestate.RaiseEra)
	s.proposeShared(&s.leader.listings, rangestate.CloseListing)
}

func (s *seat) proposeShared(e *sharedEntry, action rangestate.Action) {
	if len(e.waiting) == 0 || e.proposal != 0 || s.host.now < e.nextAt {
		return
	}
	command := rangestate.Command{Proposal: s.host.Rand.Uint64() | 1, Change: &rangestate.Change{Action: action}}
	if !s.proposeCommand(&command) {
		answerAll(&e.waiting, s.fault(protocol.Overloaded, "it cannot add to its log now"))
		return
	}
	if e.proposal, e.proposed, e.waiting = command.Proposal, e.waiting, nil; len(e.proposed) > 1 {
		e.nextAt = s.host.now + sharedPause
	}
}

// fencesApplied follows every entry at a leader.
func (s *seat) fencesApplied(command *rangestate.Command) {
	l := s.leader
	if command.Change != nil && command.Change.Action == rangestate.Open {
		l.opening.proposed = false
	}
	for _, e := range [...]*sharedEntry{&l.raises, &l.listings} {
		if e.proposal == 0 || e.proposal != command.Proposal {
			continue
		}
		for _, call := range e.proposed {
			result, moved := s.judgeErase(call.request) // a split may have come first
			if !moved {
				result.Index = s.state.Stamp()
			}
			call.done(result)
		}
		e.proposal, e.proposed = 0, nil
	}
	s.advanceFences()
}

// abandon refuses the calls, which are all safe to repeat.
func (f *fencing) abandon(refusal protocol.Fault) {
	for _, e := range [...]*sharedEntry{&f.raises, &f.listings} {
		answerAll(&e.waiting, refusal)
		answerAll(&e.proposed, refusal)
	}
}

func answerAll(calls *[]eraseCall, fault protocol.Fault) {
	for _, call := range *calls {
		call.done(protocol.WriteResult{Fault: fault})
	}
	*calls = nil
}
