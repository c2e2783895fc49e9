package replica

import (
	"time"

	"meterline/internal/node/replica/expiry"
)

// Tuning holds the sizes and intervals that the simulator shrinks. None bears on the six promises.
type Tuning struct {
	// CheckpointBytes of log, or CheckpointAge with any write, make the keepers flush.
	CheckpointBytes int64
	CheckpointAge   time.Duration
	// MaxLogBytes bounds a range's log above the floor. Beyond it, point writes are refused, unless a keeper is away or being copied.
	MaxLogBytes int64
	// LeastOffer is the size from which a returning machine offers a store to its range.
	LeastOffer int64
	// MaxHeadBytes bounds a machine's unflushed points. At half of it the largest heads are flushed.
	MaxHeadBytes int64
	// MaxUnsyncedBytes bounds the log that waits for a machine's disk.
	MaxUnsyncedBytes int64
	// MessageBytes is the size at which entries and messages stop being merged. A turn of the loop takes about as much.
	MessageBytes int
	Clocks       expiry.Limits
	// RetryWriters bounds a founding range's retry table.
	RetryWriters int
	// ChangeBytes, unless zero, bounds a founding range's record of changes in place of changes.DefaultLimit.
	ChangeBytes int
	// RowBytes, unless zero, is a founding range's room for rows of turns.
	RowBytes int
	// RecentSeries is how many of the series last written a machine's leaders remember.
	RecentSeries int
}

// DefaultTuning is what nodes run with.
func DefaultTuning() Tuning {
	return Tuning{
		CheckpointBytes:  64 << 20,
		CheckpointAge:    time.Hour,
		MaxLogBytes:      512 << 20,
		LeastOffer:       512 << 10,
		MaxHeadBytes:     2 << 30,
		MaxUnsyncedBytes: 64 << 20,
		Clocks:           expiry.Limits{Slack: time.Minute, Late: 5 * time.Second},
		MessageBytes:     512 << 10,
		RetryWriters:     8192,
		RecentSeries:     1_000_000,
	}
}

// window bounds a range's points that are proposed and not yet applied, and those in
// flight to a follower. Twice as many may wait to be proposed.
func (t *Tuning) window() int { return 16 * max(t.MessageBytes, 1<<10) }

// TickInterval is how often the caller should call Tick while there is work.
const TickInterval = 50 * time.Millisecond

const (
	// A leader sends Raft heartbeats every busyBeat while a follower lags, and
	// every idleBeat otherwise. Dead machines are noticed by package peers; the
	// idle beat only catches a live machine that has stopped leading.
	busyBeat     = 100 * time.Millisecond
	idleBeat     = 2 * time.Second
	leaderExpiry = 3 * idleBeat

	// resendAfter is the wait for an answer in recovery, and between elections.
	resendAfter = 300 * time.Millisecond
	// auditAfter is how long a seat goes without a leader before it searches
	// the tree to learn whether it has been replaced.
	auditAfter = 3 * time.Second
	// readPatience bounds a read check, after which the client tries another keeper.
	readPatience = time.Second
	// catchUpPatience is added if there is no other, and this one is catching up.
	catchUpPatience = 30 * time.Second
	// linksSettle is how long the seats take to agree on who is silent.
	linksSettle = 700 * time.Millisecond
	// jamPatience is how long a leader's entries may fail to reach a healthy seat.
	jamPatience = 1500 * time.Millisecond
	jamMemory   = time.Minute
	// learnerPatience bounds a move whose target makes no progress.
	learnerPatience = 10 * time.Second

	// maxWaitingReads bounds the reads that wait for one range's check.
	maxWaitingReads = 8192
)
