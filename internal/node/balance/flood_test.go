package balance

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
)

// scene is one leader's view of nine machines, which stays as it is whatever the leader does. Its ranges
// are kept by m0 to m2, and m0 leads them.
type scene struct {
	balancer *Balancer
	now      time.Duration
	machines []cluster.Machine
	ranges   int
	work     replica.WriteWork
	span     keys.Span
	middle   keys.Key
	// reads is the work of those that m0 serves.
	reads float64
	// rangeBytes is the size of each range, and meanBytes what the mean machine holds.
	rangeBytes, meanBytes int64
	// changes are those that the leader has begun.
	changes []string
}

func newScene(seed uint64, ranges int) *scene {
	s := &scene{balancer: New(DefaultPolicy(), rand.New(rand.NewPCG(seed, 0)), slog.New(slog.DiscardHandler)), now: time.Minute, ranges: ranges, rangeBytes: 100 << 10, span: keys.Space(keys.SpacePoints), middle: cellKey(feederCells)}
	for i := range 9 {
		s.machines = append(s.machines, cluster.Machine{Node: cluster.Node{Name: fmt.Sprint("m", i)}, Capacity: 1 << 40, Cores: 1})
	}
	s.run(time.Minute) // past the hold that follows a start
	return s
}

// load gives each range so much work on a keeper, and as much again on its leader.
func (s *scene) load(work float64) {
	s.work = replica.WriteWork{Keep: work, Lead: work}
	for i := range cluster.Copies {
		m := &s.machines[i]
		m.Work = float64(s.ranges) * s.work.Seat(true, i == 0)
		m.Load = m.Work
	}
}

// run plans until something is begun, and returns how long that took.
func (s *scene) run(limit time.Duration) (took time.Duration) {
	for ; took < limit && len(s.changes) == 0; took += PlanEvery {
		s.now += PlanEvery
		ranges := make([]Range, s.ranges)
		for id := range ranges {
			led := &replica.LedRange{Leader: 1, Settled: true, Writes: s.work, Stats: cluster.RangeStats{Bytes: s.rangeBytes}}
			led.Descriptor = cluster.Descriptor{ID: cluster.RangeID(id + 2), Span: s.span}
			for i, m := range s.machines[:cluster.Voters] {
				seat := cluster.Seat{ID: cluster.SeatID(i + 1), Node: m.Node, Keeper: i < cluster.Copies}
				led.Descriptor.Seats = append(led.Descriptor.Seats, seat)
				led.Members = append(led.Members, replica.Member{Seat: seat, Machine: m, Running: true, Whole: seat.Keeper})
			}
			led.Members[0].ReadLoad = s.reads
			ranges[id] = Range{LedRange: led, Do: s}
		}
		s.balancer.Plan(s.now, ranges, &Surroundings{Self: s.machines[0], Partners: s.machines[1:], Nodes: len(s.machines), MeanLoad: 0.1, MeanBytes: s.meanBytes})
	}
	return took
}

// splitsWithin passes over moves for balance.
func (s *scene) splitsWithin(limit time.Duration) bool {
	for end := s.now + limit; s.now < end && !slices.Contains(s.changes, "split"); s.run(end - s.now) {
		s.changes = nil
	}
	return slices.Contains(s.changes, "split")
}

func (s *scene) begin(what string, on any) bool {
	s.changes = append(s.changes, fmt.Sprint(what, on))
	return true
}

func (s *scene) Middle(bool) (keys.Key, bool)             { return s.middle, true }
func (s *scene) Undivided(keys.Key) replica.WriteWork     { return replica.WriteWork{} }
func (s *scene) SplitAt(keys.Key, uint8) bool             { return s.begin("split", "") }
func (s *scene) Transfer(id cluster.SeatID) bool          { return s.begin("lead to m", id-1) }
func (s *scene) SetKeeper(id cluster.SeatID, _ bool) bool { return s.begin("copy to m", id-1) }
func (s *scene) Replace(_ cluster.SeatID, to cluster.Node, _ bool) bool {
	return s.begin("copy to ", to.Name)
}

func TestARangeThatFillsItsKeepersIsSplitInTheSecondPlan(t *testing.T) {
	s := newScene(1, 1)
	s.load(0.45)
	s.machines[1].Pressure, s.machines[2].Pressure = 1, 1
	if took := s.run(time.Minute); took > 2*PlanEvery || !slices.Equal(s.changes, []string{"split"}) {
		t.Errorf("began %q after %v", s.changes, took)
	}
}

func TestNoMoveForBalanceHoldsUpAHotRangesSplit(t *testing.T) {
	for seed := range uint64(100) {
		s := newScene(seed, 1)
		s.run(PlanEvery * time.Duration(seed%3))
		s.load(0.05)
		s.machines[0].Work, s.machines[0].Load = 0.5, 0.5
		if took := s.run(time.Minute); took > probeEvery && !slices.Equal(s.changes, []string{"split"}) {
			t.Fatalf("seed %d: began %q after %v", seed, s.changes, took)
		}
	}
}

func TestTwoHalvesLeaveAFullLeaderForDifferentMachines(t *testing.T) {
	for seed := range uint64(100) {
		s := newScene(seed, 2)
		s.load(0.1)
		s.machines[0].Pressure = 1
		if s.run(PlanEvery); len(s.changes) != 2 || s.changes[0] == s.changes[1] {
			t.Fatalf("seed %d: began %q", seed, s.changes)
		}
	}
}

func TestOnSlowMachinesAHotRangeSplitsAndAMonitoredOneDoesNot(t *testing.T) {
	for name, c := range map[string]struct {
		reads  float64
		splits bool
	}{"slow": {0.01, true}, "monitored": {0.001, false}} {
		s := newScene(1, 1)
		for i := range s.machines {
			s.machines[i].Load = 0.05
		}
		s.reads, s.machines[0].Work, s.machines[0].Load = c.reads, c.reads, 0.17
		if s.splitsWithin(time.Minute) != c.splits {
			t.Errorf("%s: the leader began %q", name, s.changes)
		}
	}
}

func TestALoneFeederIsCutIfItIsTooLargeToFillAStarvedMachine(t *testing.T) {
	for level, splits := range map[float64]bool{0.5: true, 0.9: false} {
		s := newScene(1, 1)
		s.meanBytes, s.rangeBytes = 4<<20, 1800<<10
		s.span, s.middle = keys.Feeders("7", "7"), keys.Meter("7", "42").Start
		for i := range s.machines {
			s.machines[i].Bytes, s.machines[i].Keeps = s.meanBytes*11/10, 5
		}
		s.machines[8].Bytes = int64(level * float64(s.meanBytes))
		if s.splitsWithin(time.Minute) != splits {
			t.Errorf("with a machine at %v, the leader began %q", level, s.changes)
		}
	}
}
