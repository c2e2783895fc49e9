package gather

import (
	"fmt"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/presplit"
	"meterline/internal/wire/protocol"
)

// In a young cluster a large scattered write first shows its ranges a sample of its keys, and waits while they are cut and placed. See package presplit.

// Whatever becomes of the plans, a client's writes wait for them only during presplitPatience, once in presplitMemory.
const presplitPatience, presplitMemory = 15 * time.Second, time.Hour

// patience is a client's.
type patience struct{ endsAt atomic.Int64 }

// begin notes that a write is kept waiting.
func (p *patience) begin(now time.Duration) {
	if endsAt := p.endsAt.Load(); endsAt == 0 || now > time.Duration(endsAt)+presplitMemory {
		p.endsAt.CompareAndSwap(endsAt, int64(now+presplitPatience))
	}
}

func (p *patience) isOver(now time.Duration) bool {
	endsAt := time.Duration(p.endsAt.Load())
	return endsAt != 0 && now >= endsAt && now <= endsAt+presplitMemory
}

// sampling is a scatter's part in that.
type sampling struct {
	// A write needs its points' ranges anyway, and waits for their answers. It may not need the directory.
	meters, entries *write.Rounds
	// held means that it waits for the cluster's word that the ranges are ready.
	held bool
	// judgedAt is when the write was found to be scattered or not, or zero.
	judgedAt  time.Duration
	scattered bool
}

// awaitsRanges reports whether the write is to wait before it decides on its way.
func (s *scatter) awaitsRanges(plan *protocol.GatherPlan, maySend bool) bool {
	youth, young := plan.Youth.Get()
	if young && s.listing == nil && s.judgedAt == 0 {
		s.judgedAt, s.scattered = max(s.Now, 1), presplit.IsScattered(s.rounds.Points)
	}
	waits := young && s.scattered && !s.sender.patience.isOver(s.Now)
	if s.held = waits && youth.Presplitting; waits {
		s.Due(s.Now + flow.Late)
	}
	if s.held || waits && s.Now >= s.judgedAt+flow.Memory { // a sample that is let by is answered sooner
		s.sender.patience.begin(s.Now)
	}
	if s.held || !waits {
		s.endSampling()
		return s.held
	}
	if s.meters == nil {
		meters, entries := presplit.Take(s.rounds.Points, youth.Nodes)
		s.meters, s.entries = write.NewSampling(s.Job, meters), write.NewSampling(s.Job, entries)
		s.entries.Step(maySend)
	}
	s.meters.Step(maySend)
	return !s.meters.Complete() && s.meters.Failure == nil
}

func (s *sampling) stepEntries(maySend bool) {
	if s.entries != nil {
		s.entries.Step(maySend)
	}
}

func (s *sampling) endSampling() {
	if s.meters != nil {
		s.meters.Close()
		s.entries.Close()
	}
	s.meters, s.entries = nil, nil
}

// explainWait returns nil unless the write is waiting for this.
func (s *sampling) explainWait(cause error) error {
	switch {
	case s.held:
		return fmt.Errorf("%w: %s", cause, protocol.Presplitting)
	case s.meters != nil && !s.meters.Complete():
		return s.meters.Explain(cause)
	}
	return nil
}
