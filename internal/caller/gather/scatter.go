package gather

import (
	"fmt"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/presplit"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A scattered write has a few points for each of many ranges. It offers them to gatherers, one for each span of the plan,
// which save them together with those of other writes. What they leave, it takes to the ranges itself.

// scatter is the stage of a write that finds out whether it is scattered, and if so has it gathered.
type scatter struct {
	*write.Job
	sender  *Sender
	rounds  *write.Rounds
	timeout time.Duration
	// forEntries means that the points are directory entries.
	forEntries bool
	// planning fetches a plan. The write waits for that only if it has none.
	planning *route.Search
	// undecided means that it may be scattered, if it meets enough ranges.
	undecided bool
	sampling
	// gathering is what begin has made of the shares, or nil.
	begin     func(*Dispatch) write.Stage
	gathering write.Stage
}

// Step implements Stage.
func (s *scatter) Step(maySend bool) (over bool) {
	denial := s.planning.Collect()
	if s.stepEntries(maySend); s.undecided {
		s.rounds.Fail(denial)
		s.decide(maySend)
	}
	if s.planning != nil && s.planning.OnPlan != nil && maySend {
		s.planning.Ask()
	}
	return !s.undecided && (s.gathering == nil || s.gathering.Step(maySend))
}

func (s *scatter) decide(maySend bool) {
	points := s.rounds.Points
	enough := s.sender.enoughRanges(points)
	if s.forEntries {
		enough = 0
	}
	ranges, unplaced := s.sender.width(points, enough)
	wide := ranges+unplaced >= enough
	if s.undecided = wide || points.Len() >= presplit.LeastPoints; !s.undecided {
		return
	}
	plan, renew := s.sender.plans.get(s.Now)
	if renew || plan == nil && s.planning == nil {
		s.planning.Close()
		s.planning = route.NewSearch(&s.Env, points.Key(0))
		if s.planning.OnPlan = s.sender.learnPlan; plan != nil && plan.Pace == protocol.MaxWavePace && !plan.Youth.IsZero() {
			s.planning.BeginAtSeed() // any node has the plan, and the few with seats would be asked by all
		}
	}
	if s.undecided = plan == nil || s.awaitsRanges(plan, maySend); s.undecided || !wide || len(plan.Spans) == 0 || s.isHurried(plan) {
		return
	}
	// A client whose writes are all gathered learns of no ranges, and goes by the spans.
	shares := sharesOf(plan, points)
	if ranges >= enough || plan.Ranges >= enough && 4*len(shares) >= 3*min(len(plan.Spans)-spanAt(plan, keys.PointSpace.Start), enough) {
		s.gathering = s.begin(s.newDispatch(plan, shares))
	}
}

// isHurried reports whether the caller allows too little time for gathering. One that came through a door is short of it only for having waited there.
// That is a sign of load, to which a call to every range would add.
func (s *scatter) isHurried(plan *protocol.GatherPlan) bool {
	return s.timeout < leastTimeout(plan) && s.OuterPass() == nil
}

// AwaitsOutcome implements Stage.
func (s *scatter) AwaitsOutcome() bool { return s.gathering != nil && s.gathering.AwaitsOutcome() }

// MaybeSaved implements Stage.
func (s *scatter) MaybeSaved() bool { return s.gathering != nil && s.gathering.MaybeSaved() }

// Explain implements Stage.
func (s *scatter) Explain(cause error) error {
	switch err := s.explainWait(cause); {
	case s.undecided && err != nil:
		return err
	case s.undecided && s.planning != nil:
		return fmt.Errorf("%w: %s", cause, s.planning.Describe())
	case s.gathering != nil:
		return s.gathering.Explain(cause)
	}
	return cause
}

// Close implements Stage.
func (s *scatter) Close() {
	s.endSampling()
	if s.planning.Close(); s.gathering != nil {
		s.gathering.Close()
	}
}
