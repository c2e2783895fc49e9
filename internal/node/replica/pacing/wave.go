package pacing

import (
	"math/bits"
	"time"

	"meterline/internal/cluster"
)

const (
	// Waves are apart by the time that a commit takes and, on a busy machine, pacePerWriter for each recent writer.
	pacePerWriter = 400 * time.Microsecond
	maxPace       = 20 * time.Millisecond
	// A machine is quiet below the first share of its cores, and wholly busy from the second.
	quietShare, busyShare = 0.3, 0.5
	// A quiet machine has no waves while commits are prompt. Slow ones may mean that others have its cores.
	promptCommit = 3 * time.Millisecond
	// A single client uses two writers when it registers meters.
	minPacedWriters = 3
	// A writer counts for once to twice writerMemory.
	writerMemory = 250 * time.Millisecond
	// fullWaveBytes of points dwarf a wave's fixed cost, and wait no longer.
	fullWaveBytes = 256 << 10
	// A sync waits this share of the pace for the partners' waves.
	gatherShare = 5
)

// A wide write leaves a few points with every range, and each wave then costs an
// envelope to every partner. Its pieces have a wave of their own, slower in
// proportion to the width, so that a machine's entries, envelopes and syncs a second
// are bounded however large the cluster. Other writes do not wait for that wave.
const (
	maxWidePace = 80 * time.Millisecond
	// Past capacity commits are slow, and that limit gives way to so many of them, so that waves grow and cost less.
	commitsPerWave = 3
	maxWideCommit  = 150 * time.Millisecond
	// maxGather keeps reads, which wait for undecided entries, from feeling that pace.
	maxGather = maxPace / gatherShare
	// A piece of smallPieceBytes is worth an entry of its own.
	smallPieceBytes = 4 << 10
)

// wave paces one kind of entry, for all the ranges that a machine leads.
type wave struct {
	waiting []*Waiter
	bytes   int // that have arrived since the latest wave
	// The latest wave began at openAt. Others may join it until time moves on.
	openAt, nextAt time.Duration
	// joining means that a partner's wave has been heard since the last Flush.
	joining bool

	writers writerCount
	// nodes is the width of the latest wide write, or zero.
	nodes      int
	commitTime time.Duration // smoothed
	// ease is 1 on a quiet machine, and 0 on a busy one.
	ease float64
}

func (w *wave) pace(now time.Duration) time.Duration {
	writers := w.writers.count(now)
	if writers < minPacedWriters {
		return 0
	}
	crowd := min(time.Duration(writers)*pacePerWriter, maxPace)
	if w.nodes == 0 {
		return min(max(w.commitTime+crowd-time.Duration(w.ease*float64(crowd+promptCommit)), 0), maxPace)
	}
	stretched := crowd * time.Duration(w.nodes) / cluster.Voters
	return min(w.commitTime+stretched, max(maxWidePace, commitsPerWave*w.commitTime))
}

func (w *wave) note(now time.Duration, write Write) {
	if w.writers.add(now, write.Writer); write.wide() {
		w.nodes = write.Nodes
	}
	if w.bytes += write.Bytes; w.bytes >= fullWaveBytes {
		w.nextAt = now
	}
}

func (w *wave) noteCommit(took time.Duration) {
	limit := maxPace
	if w.nodes > 0 {
		limit = maxWideCommit
	}
	w.commitTime += (min(took, limit) - w.commitTime) / 8
}

// writerCount estimates how many writers were seen lately, by one bit for each.
type writerCount struct {
	current, previous [2]uint64
	period            time.Duration
}

func (c *writerCount) age(now time.Duration) {
	switch period := now / writerMemory; period - c.period {
	case 0:
	case 1:
		*c = writerCount{previous: c.current, period: period}
	default:
		*c = writerCount{period: period}
	}
}

func (c *writerCount) add(now time.Duration, writer uint64) {
	c.age(now)
	c.current[writer/64%2] |= 1 << (writer % 64) // ids are random
}

func (c *writerCount) count(now time.Duration) int {
	c.age(now)
	return bits.OnesCount64(c.current[0]|c.previous[0]) + bits.OnesCount64(c.current[1]|c.previous[1])
}
