package gather

import (
	"fmt"
	"sync"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster/presplit"
	"meterline/internal/wire/protocol"
)

// In a young cluster a large scattered write first shows its ranges a sample of its keys, and waits while they are cut and placed. See package presplit.
// If the cluster is large too, a district's write does so with the directory alone. Every such write needs all of that,
// and with so many loaders it could not spread from five machines before they had given up.

// Whatever becomes of the plans, a client's writes wait for them only once in presplitMemory. They then wait
// until presplitPatience has passed with no news of more ranges, and for longestPresplit at most.
const presplitPatience, longestPresplit, presplitMemory = 15 * time.Second, time.Minute, time.Hour

// patience is a client's.
type patience struct {
	mu sync.Mutex
	// beganAt is zero until a write has been kept waiting.
	beganAt, endsAt time.Duration
	// ranges is the most that a plan has had since.
	ranges int
	// presplit means that a plan has said that the ranges are being cut.
	presplit bool
}

// note hears of a write that is kept waiting under a plan.
func (p *patience) note(now time.Duration, ranges int, presplitting bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.beganAt == 0 || now > p.endsAt+presplitMemory {
		p.beganAt, p.ranges, p.presplit = max(now, 1), -1, false
	}
	if p.presplit = p.presplit || presplitting; ranges > p.ranges {
		p.ranges, p.endsAt = ranges, min(now+presplitPatience, p.beganAt+longestPresplit)
	}
}

// state reports whether it is over, and whether the client has been told to wait since it began.
func (p *patience) state(now time.Duration) (over, told bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.beganAt != 0 && now >= p.endsAt && now <= p.endsAt+presplitMemory, p.presplit && now < p.endsAt
}

// sampling is a scatter's part in that.
type sampling struct {
	// A write waits for the answers to one sample. A scattered one shows the directory another besides, and may not need that.
	awaited, besides *showing
	// held means that it waits for the cluster's word that the ranges are ready, and queued that it waits for its turn to show a sample.
	held, wasHeld, queued bool
	// judgedAt is when its scope was found, or zero. It shows no sample before againAt.
	judgedAt, againAt time.Duration
	scope             presplit.Scope
}

// awaitsRanges reports whether the write is to wait before it decides on its way.
func (s *scatter) awaitsRanges(plan *protocol.GatherPlan, maySend bool) bool {
	youth, young := plan.Youth.Get()
	if young && !s.forEntries && s.judgedAt == 0 {
		s.judgedAt, s.scope = max(s.Now, 1), presplit.ScopeOf(s.rounds.Points)
	}
	over, told := s.sender.patience.state(s.Now)
	isSample := young && s.isSample(plan, youth)
	waits, large := isSample && !over, plan.Pace == protocol.MaxWavePace
	// A plan that is still young after the cutting lacks the new ranges. Writes would go straight to those, and fill their machines.
	s.held = waits && (youth.Presplitting || told)
	if s.held || waits && s.Now >= s.judgedAt+flow.Memory { // a sample that is let by is answered sooner
		s.sender.patience.note(s.Now, plan.Ranges, youth.Presplitting)
	}
	if s.held {
		s.sender.throttle.expectBacklog(s.Now)
	}
	// With no patience left, any answer will do. But if none comes, a large cluster's writes would only keep its few ranges from recovering.
	asks := waits || isSample && large && s.scope == presplit.OfFleet && youth.Nodes > 0
	if asks {
		s.Due(s.Now + flow.Late)
	}
	if s.wasHeld = s.wasHeld || s.held; s.held || !asks {
		s.endSampling()
		return s.held
	}
	if s.awaited == nil {
		if s.queued = large && (s.Now < s.againAt || !s.sender.turns.take(s.Now, s.Router.Chance, youth.Nodes)); s.queued {
			return true
		}
		s.takeSamples(youth.Nodes, large)
		s.stepBesides(maySend)
	}
	s.awaited.step(maySend)
	switch refusal := s.awaited.refusal; {
	case s.awaited.Complete() || s.awaited.Failure != nil || refusal != notRefused && over:
		s.sender.turns.open(s.Now)
		return false
	case refusal != notRefused:
		s.sender.turns.close(s.Now, refusal, s.Router.Chance(), youth.Nodes)
		s.awaited.Close()
		s.awaited, s.queued, s.againAt = nil, true, s.Now+flow.Memory
	}
	return true
}

// isSample reports whether a young cluster has use for the write's samples, or is acting on others like them.
func (s *sampling) isSample(plan *protocol.GatherPlan, youth protocol.Youth) bool {
	if s.scope == presplit.OfDirectory {
		return plan.Pace == protocol.MaxWavePace && youth.Nodes > 0 && (youth.Presplitting || presplit.DirectoryIsUncut(youth.Nodes, plan.Ranges))
	}
	return s.scope == presplit.OfFleet
}

func (s *scatter) takeSamples(nodes int, large bool) {
	s.endSampling()
	if s.scope == presplit.OfDirectory {
		s.awaited = newShowing(s.Job, presplit.TakeEntries(s.rounds.Points, nodes), large)
		return
	}
	meters, entries := presplit.Take(s.rounds.Points, nodes)
	s.awaited, s.besides = newShowing(s.Job, meters, large), newShowing(s.Job, entries, large)
}

func (s *sampling) stepBesides(maySend bool) {
	if s.besides != nil {
		s.besides.step(maySend)
	}
}

func (s *sampling) endSampling() {
	for _, sample := range [...]*showing{s.awaited, s.besides} {
		if sample != nil {
			sample.Close()
		}
	}
	s.awaited, s.besides, s.queued = nil, nil, false
}

// explainWait returns nil unless the write is waiting for this.
func (s *sampling) explainWait(cause error) error {
	switch {
	case s.held || s.queued:
		return fmt.Errorf("%w: %s", cause, protocol.Presplitting)
	case s.awaited != nil && !s.awaited.Complete():
		return s.awaited.Explain(cause)
	}
	return nil
}
