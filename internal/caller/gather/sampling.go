package gather

import (
	"fmt"

	"meterline/internal/base/flow"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/presplit"
	"meterline/internal/wire/protocol"
)

// In a young cluster a large write first shows its ranges a sample of its keys, and waits while they are cut and placed. See package presplit.

// sampling is a scatter's part in that.
type sampling struct {
	// A write needs its points' ranges anyway, and waits for their answers. It may not need the directory.
	meters, entries *write.Rounds
	// held means that it waits for the cluster's word that the ranges are ready.
	held bool
}

// awaitsRanges reports whether the write is to wait before it decides on its way.
func (s *scatter) awaitsRanges(plan *protocol.GatherPlan, maySend bool) bool {
	youth, _ := plan.Youth.Get()
	if s.listing != nil || s.rounds.Points.Len() < presplit.LeastPoints {
		return false
	}
	if s.held = youth.Presplitting; s.held || youth.Nodes == 0 {
		s.endSampling()
		s.Due(s.Now + flow.Late)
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
