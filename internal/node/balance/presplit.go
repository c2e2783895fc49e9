package balance

import (
	"math/bits"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/node/replica"
)

// A range with a presplit.Plan is all but empty, and the writes that would fill it are waiting. So it takes each step as soon as it can.
// The plan names the machines. Leaders that chose for themselves at this speed would all go by the same old reports, and never come to rest.

const (
	// Each new range has to move five seats, one at a time, and its leader does the work. So ranges split splitsPerStage
	// times where they are, and then move side by side to the homes of their first parts, where they split again.
	splitsPerStage = 4
	// A stage that would leave under leastGroups to go on side by side is not worth its moves.
	leastGroups = 4
	// No write waits for a range that has stood still for stuckAfter, and it is then left to the usual rules. So are all, on a machine that has led some for presplitLife.
	stuckAfter, presplitLife = 15 * time.Second, time.Minute
	// A step that takes slowStep is waiting for a machine that is down.
	slowStep = 4 * time.Second
)

// Presplitter is what a leader can ask of a range, besides its Actions.
type Presplitter interface {
	BeginPresplit(presplit.Plan) bool
	EndPresplit() bool
}

// Founding is what a machine knows of the cluster's presplitting.
type Founding struct {
	// Roll has all nodes that take seats, once the tree has called them.
	Roll   []cluster.Node
	Ranges int
	// Begun means that the writes are waiting for other ranges.
	Begun bool
	// Leavers may have been dealt seats before they were told to leave.
	Leavers []string
}

// presplitting says that a machine has led ranges with plans from beganAt until seenAt.
type presplitting struct{ beganAt, seenAt time.Duration }

// Presplit makes at most one change to each range that has a plan or samples, and may be called at any rate.
// It returns how many ranges the writes should wait for, and whether it has use for the roll.
func (b *Balancer) Presplit(now time.Duration, ranges []Range, founding Founding) (awaited int, wantsRoll bool) {
	b.now = now
	for i := range ranges {
		r, p := &ranges[i], &b.presplitting
		if r.Plan == nil {
			wantsRoll = r.Samples.Promising(now) && b.beginPresplit(r, founding) || wantsRoll
			continue
		}
		if p.seenAt == 0 || now > p.seenAt+presplitLife {
			p.beganAt = now
		}
		if p.seenAt = now; r.Unchanged < slowStep {
			awaited += len(r.Plan.Parts)
		}
		switch {
		case b.pause.paused || now > p.beganAt+presplitLife || r.Unchanged > stuckAfter:
			r.Presplit.EndPresplit()
		case r.count(func(m *replica.Member) bool { return unwanted(&m.Machine) }) > 0: // repair goes first, or the two would undo each other's steps
		case !r.Changing && !r.Descriptor.Moving() && r.complete():
			b.carryOut(r, founding)
		}
	}
	return awaited, wantsRoll
}

// beginPresplit reports whether the range may yet have a plan. Any writer can send samples, so the cluster's need of them is not taken on trust.
func (b *Balancer) beginPresplit(r *Range, founding Founding) bool {
	nodes := len(founding.Roll)
	if b.pause.paused || !r.healthy() || nodes > 0 && (nodes < cluster.Voters || float64(founding.Ranges) >= presplit.RangesPerNode*float64(nodes)) {
		return false
	}
	if nodes > 0 && !r.Changing && r.Samples.Ripe(b.now, founding.Begun) {
		if plan := presplit.Deal(r.Samples.Cuts(nodes), founding.Roll).Within(r.Descriptor.Span); r.Presplit.BeginPresplit(plan) {
			b.logger.Info("presplitting", "range", r.Descriptor.ID.String(), "into", len(plan.Parts), "nodes", nodes)
		}
	}
	return true
}

// carryOut takes the next step of a range's plan.
func (b *Balancer) carryOut(r *Range, founding Founding) {
	var step choice
	splitsLeft := bits.Len(uint(len(r.Plan.Parts) - 1))
	if splitsLeft == 0 || splitsLeft%splitsPerStage == 0 && r.Plan.Dealt >= leastGroups*len(r.Plan.Parts) {
		step = b.stepHome(r, founding)
	}
	switch r.history = new(history); {
	case step.found:
		b.begin(r, &step, "plan")
	case splitsLeft == 0:
		r.Presplit.EndPresplit()
	case r.Settled:
		b.splitAt(r, r.Plan.Middle(), "plan")
	}
}
