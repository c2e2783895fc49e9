// Package balance decides, for each range that a machine leads, what to change
// next: replace a lost seat, split, or move a seat or the lead to a lighter
// machine. There is no central planner. Each leader acts on its own ranges, from
// what its partners say and from the summaries in the tree. The package is
// deterministic, and is only policy: package replica declines any change that
// would be unsafe.
package balance

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
)

// Policy holds the operator's settings.
type Policy struct {
	// RepairAfter is how long a node may be silent before its seats are replaced.
	RepairAfter time.Duration
	// WitnessAfter takes its place for a witness, if it is shorter. That has no history to copy, so a needless move costs little.
	WitnessAfter time.Duration
	// RepairZoneAfter takes its place, if it is longer, while the node's whole zone is silent.
	RepairZoneAfter time.Duration
	// Ranges split by their share of a machine, so they grow with the data and their number stays level.
	// They always split at SplitBytes, which bounds the time of one copy, and below MinSplitBytes only if they are hot.
	SplitBytes, MinSplitBytes int64
	// CopyRate, if set, is the bytes a second that moves are paced for.
	CopyRate int64
}

// DefaultPolicy is what nodes run with.
func DefaultPolicy() Policy {
	return Policy{RepairAfter: 10 * time.Minute, WitnessAfter: 90 * time.Second, RepairZoneAfter: 2 * time.Hour, SplitBytes: 64 << 30, MinSplitBytes: 512 << 10}
}

// Actions are what a leader can ask of a range. Each change reports whether it was
// begun. *replica.LedRange has them all.
type Actions interface {
	Middle(byLoad bool) (keys.Key, bool)
	Undivided(at keys.Key) replica.WriteWork
	SplitAt(at keys.Key, level uint8) bool
	Replace(id cluster.SeatID, to cluster.Node, keeper bool) bool
	SetKeeper(id cluster.SeatID, keeper bool) bool
	Transfer(id cluster.SeatID) bool
}

// Range is a range that this machine leads. It is changed only through Do.
type Range struct {
	*replica.LedRange
	Do       Actions
	Presplit Presplitter
	// Next is the range that follows it in key order, or nil if that is not known.
	Next *cluster.Descriptor

	copyRate int64
	*history
}

// history is what a leader has seen of a range while it has had a live majority.
type history struct {
	since, seenAt time.Duration
	ailing        map[cluster.SeatID]ailment
	urgent        bool
	// inherited means that the range was settled when the lead came, and has not been split since.
	inherited bool
	// begun means that the range may not yet show a change that this balancer has made.
	begun bool
	// cutAt is when to look again for a place to split by size.
	cutAt time.Duration
	// evenAt is when none of its keepers was last seen to be stuck with too many bytes.
	evenAt time.Duration
	// easyAt is when the keepers were last seen to keep up with its reads.
	easyAt time.Duration
	heat
}

// Surroundings is what a machine knows of the rest of the cluster.
type Surroundings struct {
	Self cluster.Machine
	// Partners are live and share seats with this machine. Strangers are light machines from the tree.
	Partners, Strangers []cluster.Machine
	// Entering names the new keepers in the moves of this machine's ranges, whose own reports may not yet say that they are copying.
	Entering []string
	// Absent are the other partners.
	Absent []Absence
	// Nodes and the cluster's means for a machine are zero until the tree has reported them.
	Nodes               int
	MeanBytes           int64
	MeanLoad, MeanSeats float64
	// Undercounted means that MeanBytes lacks a good part of the ranges, since they are down or yet to report.
	Undercounted bool
	// Presplitting means that ranges are on their way to planned places.
	Presplitting bool
}

// Absence is a partner that does not answer.
type Absence struct {
	Zone    string
	Silence time.Duration
}

// Balancer is one machine's planner.
type Balancer struct {
	policy Policy
	rand   *rand.Rand
	logger *slog.Logger

	now    time.Duration
	around *Surroundings
	scale  scale
	share  share
	// largeZones are those of the Surroundings.
	largeZones map[string]int

	histories map[cluster.RangeID]*history
	// promised is the effect of this leader's moves that reports may not show yet.
	promised []promise
	// asked has the last time that each range was sent to a node, to avoid one that never answers.
	asked map[attempt]invitation
	// darkAt is when each zone was last seen to be wholly silent, and apartAt to have several silent machines that went at different times.
	darkAt, apartAt map[string]time.Duration
	hold
	pause        pause
	presplitting presplitting
	// slidingUntil is when friction goes back up, unless this leader moves again.
	slidingUntil time.Duration
}

type attempt struct {
	id   cluster.RangeID
	node string
}

type invitation struct {
	at    time.Duration
	taken bool
}

const (
	// PlanEvery is how often the caller should call Plan.
	PlanEvery = 250 * time.Millisecond
	// A range that has not been seen for maxGap starts a new history.
	maxGap = 2 * time.Second
	// reportsIn is how long a new leader allows for its seats' first reports.
	reportsIn     = time.Second
	askAgainAfter = 30 * time.Second
)

// New returns a Balancer.
func New(policy Policy, random *rand.Rand, logger *slog.Logger) *Balancer {
	return &Balancer{
		policy: policy, rand: random, logger: logger,
		histories: map[cluster.RangeID]*history{}, asked: map[attempt]invitation{},
		darkAt: map[string]time.Duration{}, apartAt: map[string]time.Duration{},
	}
}

// Plan makes at most one change to each range, the worst off first.
func (b *Balancer) Plan(now time.Duration, ranges []Range, around *Surroundings) {
	b.NoteAbsences(now, around)
	b.scale, b.largeZones = b.measure(), around.largeZones()
	b.share.note(now, around)
	b.forget()
	b.noteSilences()
	if around.Presplitting { // the founders look busy, and the writes that have waited will then make all look so
		b.extend(now, shakenFor)
		b.share.doubt(now + shakenFor)
	}
	slices.SortStableFunc(ranges, func(x, y Range) int { return cmp.Compare(x.count(whole), y.count(whole)) })
	repairs := min(maxRepairsAtOnce, maxMoving-moving(ranges))
	for i := range ranges {
		r := &ranges[i]
		b.observe(r)
		held := b.pause.holds(r)
		if r.Descriptor.Moving() || repairs <= 0 {
			continue
		}
		if (!held || r.count(whole) < cluster.Copies) && b.takeOffer(r) || b.repair(r) {
			r.begun, repairs = true, repairs-1
			continue
		}
		if r.Plan != nil || around.Presplitting || r.Samples != nil && r.Samples.Holds(now) {
			continue
		}
		if held {
			// The first ends a move, and the second is a repair.
			r.begun = b.trimKeepers(r) || r.healthy() && now-r.since >= reportsIn && b.mendZones(r) || r.begun
		} else {
			r.begun = b.improve(r) || r.begun
		}
	}
}

// improve may make one change to a range that needs no repair, and reports whether it did.
func (b *Balancer) improve(r *Range) bool {
	if b.fanOut(r) || b.trimKeepers(r) || b.splitLarge(r) {
		return true
	}
	// A split needs no witness.
	return r.Settled && r.count(whole) >= cluster.Copies && (b.relieveHot(r) || r.healthy() && b.spread(r))
}

// The moves that follow a loss come just when the survivors have least to spare. So a plan begins at most
// maxRepairsAtOnce, worst-off ranges first, and nothing while maxMoving are under way: slow machines are given fewer.
const maxRepairsAtOnce, maxMoving = 2, 4

// moving counts the moves under way. One that stands still is waiting for something other than a core.
func moving(ranges []Range) (n int) {
	for i := range ranges {
		if r := &ranges[i]; r.Descriptor.Moving() && r.Unchanged < reportLag {
			n++
		}
	}
	return n
}

func (b *Balancer) forget() {
	maps.DeleteFunc(b.asked, func(_ attempt, asked invitation) bool { return b.now-asked.at > askAgainAfter })
	maps.DeleteFunc(b.histories, func(_ cluster.RangeID, h *history) bool { return b.now-h.seenAt > maxGap })
	b.promised = slices.DeleteFunc(b.promised, func(p promise) bool { return b.now >= p.until })
}

func (b *Balancer) observe(r *Range) {
	if r.history = b.histories[r.Descriptor.ID]; r.history == nil {
		r.history = &history{since: b.now, inherited: r.Settled, ailing: map[cluster.SeatID]ailment{}}
		b.histories[r.Descriptor.ID] = r.history
	}
	r.copyRate = b.policy.CopyRate
	b.noteTaken(r)
	b.noteAilments(r)
	r.noteUrgency()
	r.seenAt, r.begun = b.now, r.begun && r.Changing
}

func (b *Balancer) noteTaken(r *Range) {
	for _, seat := range r.Descriptor.Seats {
		key := attempt{r.Descriptor.ID, seat.Node.Name}
		if asked, found := b.asked[key]; found && !r.Descriptor.Moving() {
			b.asked[key] = invitation{at: asked.at, taken: true}
		}
	}
}

func whole(m *replica.Member) bool { return m.Whole }

func (r *Range) count(match func(*replica.Member) bool) int {
	n := 0
	for i := range r.Members {
		if match(&r.Members[i]) {
			n++
		}
	}
	return n
}

// healthy reports whether all seats run and all keepers are whole.
func (r *Range) healthy() bool {
	return r.Settled && r.complete()
}

// complete is healthy, but for what the last change has left to settle.
func (r *Range) complete() bool {
	return r.count(whole) >= cluster.Copies &&
		r.count(func(m *replica.Member) bool { return m.Running && m.Keeper == m.Whole && !m.Replaying }) == cluster.Voters
}
