package replica

import (
	"maps"
	"slices"
	"time"

	"meterline/internal/cluster/turns"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
)

// auditing is what a leader of version 4 has yet to prove of its rows. See turns.Audit. It logs version 5 only once nothing is left.
type auditing struct {
	begun bool
	// rest may have meters that came before this lead, and newcomers are the pairs that may have come since.
	rest      keys.Span
	newcomers map[string]bool
	// job is the one that is under way. Once found is set, its ends are being logged.
	job   *turns.Audit
	found bool
	// nextAt is when a job or an entry that has failed is tried again.
	nextAt time.Duration
}

// Over maxNewcomers are not told from their neighbours. One job takes pairsPerAudit.
const maxNewcomers, pairsPerAudit = 1 << 16, 4096

func (s *seat) auditing() *auditing {
	a := &s.leader.turning.auditing
	if !a.begun {
		*a = auditing{begun: true, rest: s.state.Turns.Unaudited()}
	}
	return a
}

func (a *auditing) done() bool { return a.rest.Empty() && len(a.newcomers) == 0 }

// noteNewcomers takes writes that have just been applied.
func (s *seat) noteNewcomers(writes []rangestate.Write) {
	a := s.auditing()
	for i := range writes {
		for _, pair := range writes[i].Joined {
			if !s.state.Turns.Inherits(pair) {
				continue
			}
			if a.newcomers == nil {
				a.newcomers = map[string]bool{}
			}
			a.newcomers[pair] = true
		}
	}
	a.begun = len(a.newcomers) <= maxNewcomers
}

// awaitsAudit reports whether a write might hide a correction. Newcomers also wait for a version that is due, or they could put it off for ever.
func (s *seat) awaitsAudit(w *Write) bool {
	if s.state.Version() < s.host.version && mayBringNewcomers(*w) {
		return true
	}
	a := s.auditing()
	return !a.done() && w.ordinary() && s.state.Turns.Trusts(w.Batch, func(pair string) bool {
		_, lookedUp := slices.BinarySearch(w.Joined, pair)
		return !lookedUp && (a.newcomers[pair] || a.rest.Overlaps(keys.Under(pair)))
	})
}

func mayBringNewcomers(w Write) bool { return len(w.Joined) > 0 && turns.Unnamed(w.Joined[0]) }

// audited reports whether the rows will be true when the next entry is applied.
func (s *seat) audited() bool {
	if s.state.Applied.Term != s.leader.term && s.state.Descriptor.Span.Overlaps(keys.EmptyFeeder) {
		return false
	}
	return s.auditing().done() && !slices.ContainsFunc(s.leader.proposed, func(p proposal) bool { return slices.ContainsFunc(p.writes, mayBringNewcomers) })
}

func (s *seat) advanceAudit() {
	a, now := s.auditing(), s.host.now
	if a.found {
		a.job.Ends = slices.DeleteFunc(a.job.Ends, func(end turns.Outcome) bool { return !s.state.Descriptor.Span.Overlaps(keys.Under(end.Pair)) })
		// An entry that is on its way can void a payment, so only the record tells that this one has counted.
		if ends := s.state.Turns.Understated(a.job.Ends); len(ends) > 0 {
			if now >= a.nextAt {
				a.nextAt = now + payPatience
				s.proposeTurns(&turns.Change{Paid: &turns.Payment{Began: s.state.Stamp(), Outcomes: ends}})
			}
			return
		}
		for _, pair := range a.job.Pairs {
			delete(a.newcomers, pair)
		}
		a.rest, a.job, a.found, a.nextAt = a.job.Span, nil, false, 0
	}
	if a.job == nil && !a.done() && now >= a.nextAt {
		pairs := slices.Sorted(maps.Keys(a.newcomers))
		a.job = &turns.Audit{Pairs: pairs[:min(len(pairs), pairsPerAudit)], Span: a.rest.Intersect(s.state.Descriptor.Span)}
		s.host.jobs = append(s.host.jobs, turns.Job{Range: s.rangeID, Audit: a.job})
	}
}

func (s *seat) endAudit(job *turns.Audit, err error) {
	a := s.auditing()
	if a.job != job {
		return
	}
	if a.found = err == nil; err != nil {
		a.job, a.nextAt, s.leader.turning.jobs.trouble = nil, s.host.now+jobPause, ": "+err.Error()
	}
	s.advanceAudit()
	s.touch()
}
