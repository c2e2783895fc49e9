// Package balance decides, for each range that a machine leads, what to change
// next: replace a lost seat, split, or move a seat to a lighter machine. There is
// no central planner. Each leader acts on its own ranges, from what its partners
// say and from the summaries in the tree. The package is deterministic, and is
// only policy: package replica declines any change that would be unsafe.
package balance

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/replica"
)

// Policy holds the operator's settings.
type Policy struct {
	// RepairAfter is how long a node may be silent before its seats are replaced.
	RepairAfter time.Duration
	// SplitBytes is the size at which a range always splits. Smaller ranges
	// split too while machines hold few, but none below MinSplitBytes.
	SplitBytes, MinSplitBytes int64
}

// DefaultPolicy is what nodes run with.
func DefaultPolicy() Policy {
	return Policy{RepairAfter: 10 * time.Minute, SplitBytes: 2 << 30, MinSplitBytes: 1 << 20}
}

// Surroundings is what a machine knows of the rest of the cluster.
type Surroundings struct {
	Self cluster.Machine
	// Partners share seats with this machine. Strangers are light machines from the tree.
	Partners, Strangers []cluster.Machine
	// The cluster's means for a machine; zero until the tree has reported them.
	MeanFill, MeanLoad, MeanSeats float64
}

// Balancer is one machine's planner.
type Balancer struct {
	policy Policy
	rand   *rand.Rand
	logger *slog.Logger

	now    time.Duration
	around *Surroundings
	// relieving is the keeper that each range's extra keeper was added to replace.
	relieving map[cluster.RangeID]cluster.SeatID
	// tried is when each range was last sent to a node, to avoid one that never answers.
	tried map[attempt]time.Duration
	// restUntil spaces out moves made only for balance, so that their effect is seen first.
	restUntil time.Duration
}

type attempt struct {
	id   cluster.RangeID
	node string
}

const retryTargetAfter = 30 * time.Second

// New returns a Balancer.
func New(policy Policy, random *rand.Rand, logger *slog.Logger) *Balancer {
	return &Balancer{
		policy: policy, rand: random, logger: logger,
		relieving: map[cluster.RangeID]cluster.SeatID{}, tried: map[attempt]time.Duration{},
	}
}

// Plan makes at most one change to each range.
func (b *Balancer) Plan(now time.Duration, ranges []replica.LedRange, around *Surroundings) {
	b.now, b.around = now, around
	for key, at := range b.tried {
		if now-at > retryTargetAfter {
			delete(b.tried, key)
		}
	}
	slices.SortStableFunc(ranges, func(x, y replica.LedRange) int { return cmp.Compare(wholeKeepers(&x), wholeKeepers(&y)) })
	var calm []*replica.LedRange
	for i := range ranges {
		r := &ranges[i]
		if !r.Descriptor.Moving() && !b.repair(r) && !b.split(r) && healthy(r) {
			calm = append(calm, r)
		}
	}
	if now >= b.restUntil {
		b.rand.Shuffle(len(calm), func(i, j int) { calm[i], calm[j] = calm[j], calm[i] })
		b.spread(calm)
	}
}

func count(r *replica.LedRange, match func(replica.Member) bool) int {
	n := 0
	for _, m := range r.Members {
		if match(m) {
			n++
		}
	}
	return n
}

func wholeKeepers(r *replica.LedRange) int {
	return count(r, func(m replica.Member) bool { return m.Whole })
}

// healthy reports whether all seats run, with just the keepers that are needed.
func healthy(r *replica.LedRange) bool {
	return r.Settled && wholeKeepers(r) == cluster.Copies &&
		count(r, func(m replica.Member) bool { return m.Running && m.Keeper == m.Whole }) == cluster.Voters
}
