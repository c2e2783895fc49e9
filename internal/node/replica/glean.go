package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/store"
)

// maxGleaned bounds the holes that one inquiry asks about.
const maxGleaned = 32

// A salvage may take thousands of steps, so for answerWithin it looks for answers every lookEvery.
const lookEvery, answerWithin = 5 * time.Millisecond, 100 * time.Millisecond

// scraping has, for a hole that no store can close, the index through which each node's scraps have been taken.
type scraping map[string]*atomic.Uint64

func (sc scraping) taken(node string) *atomic.Uint64 {
	if sc[node] == nil {
		sc[node] = new(atomic.Uint64)
	}
	return sc[node]
}

// doomedHoles returns the first holes that this seat, as the salvager, is to glean for or give up.
func (s *seat) doomedHoles() []store.Hole {
	if s.store == nil || s.raft == nil || !s.isSalvager() || s.meta.Spent || s.fed < s.state.LossAccepted {
		return nil
	}
	holes := slices.DeleteFunc(slices.Clone(s.store.Status().Holes), func(hole store.Hole) bool {
		return hole.Through >= s.state.LossAccepted || !s.marks(hole.Span)
	})
	// Those of a fork come first, or a store that was never ahead would close them along with a wider one.
	if ofFork := slices.DeleteFunc(slices.Clone(holes), func(hole store.Hole) bool { return !hole.IsOfFork(s.state.Forks) }); len(ofFork) > 0 {
		holes = ofFork
	}
	return holes[:min(len(holes), maxGleaned)]
}

// glean keeps asking what the nodes have for the doomed holes.
func (s *seat) glean() {
	q, holes := &s.gleaning, s.doomedHoles()
	if !q.hasLapsed(s.host.now) && slices.ContainsFunc(holes, func(hole store.Hole) bool { return slices.Contains(q.holes, hole) }) {
		holes = q.holes
	}
	if len(holes) == 0 {
		s.gleaning, s.scraping = inquiry{}, nil
		return
	} else if s.scraping == nil {
		s.scraping = map[store.Hole]scraping{}
	}
	s.dropSpentAnswers()
	s.inquire(q, holes, s.salvageNeed, s.holders())
}

// dropSpentAnswers has the nodes asked again whose answers do not name their next scraps.
func (s *seat) dropSpentAnswers() {
	q := &s.gleaning
	for i, hole := range q.holes {
		for node, reaches := range q.reaches {
			if sc := s.scraping[hole]; sc != nil && reaches[i] != (cluster.Position{}) && store.ScrapsAt(reaches[i]) <= sc.taken(node).Load() {
				delete(q.reaches, node)
				q.askAt, q.changedAt = 0, s.host.now
			}
		}
	}
}

func (s *seat) salvageNeed(hole store.Hole, source cluster.Node) store.Need {
	need := s.need(hole)
	if need.Salvage = true; s.scraping[hole] != nil {
		need.Scraps = max(hole.Since, s.scraping[hole].taken(source.Name).Load()) + 1
	}
	return need
}

// gleaned returns the salvager's next step, which has nothing to do until the nodes have answered.
func (s *seat) gleaned(holes []store.Hole) Repair {
	q, repair := &s.gleaning, Repair{Range: s.rangeID, Store: s.store}
	for i, hole := range q.holes {
		if s.scraping[hole] == nil && s.isAnswered(q) && s.needsScraps(i) {
			s.scraping[hole] = scraping{}
		}
	}
	if s.glean(); !s.isAnswered(q) {
		if s.host.now-q.changedAt < answerWithin {
			repair.Wait = lookEvery
		}
		return repair
	}
	for i, hole := range q.holes {
		switch source, found := q.best(i, s.holders()); {
		case !slices.Contains(holes, hole):
		case !found:
			repair.GivenUp = append(repair.GivenUp, hole)
		case repair.Sources == nil:
			repair.Need, repair.Sources = s.salvageNeed(hole, source), []cluster.Node{source}
			if sc := s.scraping[hole]; sc != nil {
				repair.Need.Scraps, repair.Scraped = store.ScrapsAt(q.reaches[source.Name][i]), sc.taken(source.Name)
			}
		}
	}
	return repair
}

// needsScraps reports whether only scraps are left for one of the inquiry's holes.
// In that of a fork, they may be of later writes than a store that could close it was given.
func (s *seat) needsScraps(hole int) bool {
	q := &s.gleaning
	hasScraps := func(node cluster.Node) bool {
		return q.reaches[node.Name] != nil && store.ScrapsAt(q.reaches[node.Name][hole]) != 0
	}
	best, _ := q.best(hole, s.holders())
	return hasScraps(best) || q.holes[hole].IsOfFork(s.state.Forks) && slices.ContainsFunc(s.holders(), hasScraps)
}
