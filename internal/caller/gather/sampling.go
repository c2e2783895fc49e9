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
	// A write needs its points' ranges anyway, and waits for their answers. It may not need the directory.
	meters, entries *showing
	// held means that it waits for the cluster's word that the ranges are ready, and queued that it waits for its turn to show a sample.
	held, wasHeld, queued bool
	// judgedAt is when the write was found to be scattered or not, or zero. It shows no sample before againAt.
	judgedAt, againAt time.Duration
	scattered         bool
}

// awaitsRanges reports whether the write is to wait before it decides on its way.
func (s *scatter) awaitsRanges(plan *protocol.GatherPlan, maySend bool) bool {
	youth, young := plan.Youth.Get()
	if young && !s.forEntries && s.judgedAt == 0 {
		s.judgedAt, s.scattered = max(s.Now, 1), presplit.IsScattered(s.rounds.Points)
	}
	over, told := s.sender.patience.state(s.Now)
	isSample := young && s.scattered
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
	asks := waits || isSample && large && youth.Nodes > 0
	if asks {
		s.Due(s.Now + flow.Late)
	}
	if s.wasHeld = s.wasHeld || s.held; s.held || !asks {
		s.endSampling()
		return s.held
	}
	if s.meters == nil {
		if s.queued = large && (s.Now < s.againAt || !s.sender.turns.take(s.Now, s.Router.Chance, youth.Nodes)); s.queued {
			return true
		}
		s.takeSamples(youth.Nodes, large)
		s.stepEntries(maySend)
	}
	s.meters.step(maySend)
	switch refusal := s.meters.refusal; {
	case s.meters.Complete() || s.meters.Failure != nil || refusal != notRefused && over:
		s.sender.turns.open(s.Now)
		return false
	case refusal != notRefused:
		s.sender.turns.close(s.Now, refusal, s.Router.Chance(), youth.Nodes)
		s.meters.Close()
		s.meters, s.queued, s.againAt = nil, true, s.Now+flow.Memory
	}
	return true
}

func (s *scatter) takeSamples(nodes int, large bool) {
	s.endSampling()
	meters, entries := presplit.Take(s.rounds.Points, nodes)
	s.meters, s.entries = newShowing(s.Job, meters, large), newShowing(s.Job, entries, large)
}

func (s *sampling) stepEntries(maySend bool) {
	if s.entries != nil {
		s.entries.step(maySend)
	}
}

func (s *sampling) endSampling() {
	for _, sample := range [...]*showing{s.meters, s.entries} {
		if sample != nil {
			sample.Close()
		}
	}
	s.meters, s.entries, s.queued = nil, nil, false
}

// explainWait returns nil unless the write is waiting for this.
func (s *sampling) explainWait(cause error) error {
	switch {
	case s.held || s.queued:
		return fmt.Errorf("%w: %s", cause, protocol.Presplitting)
	case s.meters != nil && !s.meters.Complete():
		return s.meters.Explain(cause)
	}
	return nil
}
