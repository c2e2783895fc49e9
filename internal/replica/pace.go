package replica

import (
	"math/bits"
	"time"
)

// An entry costs its seats more in wake-ups, envelopes and syncs than in points.
// So a machine with many writers proposes for all of its ranges together, in
// waves, and machines that share ranges fall into step: one that hears a
// partner's wave sends its own at once, and each then waits a moment, so that a
// single sync covers them all. A machine with few writers does none of this, as
// they would only stand idle. Pacing delays entries and syncs, and decides nothing.
const (
	// Waves are apart by the time that a commit takes, and pacePerWriter for each recent writer.
	pacePerWriter = 400 * time.Microsecond
	maxPace       = 20 * time.Millisecond
	// A single client uses two writers when it registers meters.
	minPacedWriters = 3
	// A writer counts for once to twice writerMemory.
	writerMemory = 250 * time.Millisecond
	// fullWaveBytes of points dwarf a wave's fixed cost, and wait no longer.
	fullWaveBytes = 256 << 10
	// A sync waits this share of the pace for the partners' waves.
	gatherShare = 5
)

// writeWave paces the entries of the ranges that a machine leads.
type writeWave struct {
	waiting []*seat
	bytes   int // that have arrived since the latest wave
	// The latest wave began at openAt. Others may join it until time moves on.
	openAt, nextAt time.Duration
	// joining means that a partner's wave has been heard since the last Flush.
	joining bool
	// No sync starts before syncAt.
	syncAt time.Duration

	writers    writerCount
	commitTime time.Duration // smoothed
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

func (w *writeWave) pace(now time.Duration) time.Duration {
	writers := w.writers.count(now)
	if writers < minPacedWriters {
		return 0
	}
	return min(w.commitTime+time.Duration(writers)*pacePerWriter, maxPace)
}

func (w *writeWave) note(now time.Duration, write *Write) {
	w.writers.add(now, write.Writer)
	if w.bytes += len(write.Batch); w.bytes >= fullWaveBytes {
		w.nextAt = now
	}
}

func (w *writeWave) noteCommit(took time.Duration) {
	w.commitTime += (min(took, maxPace) - w.commitTime) / 8
}

// hearEntries joins a partner's wave, unless that may itself be an answer to this machine's last.
func (w *writeWave) hearEntries(now time.Duration) {
	if pace := w.pace(now); pace > 0 && now-w.openAt >= pace*3/4 {
		w.joining = true
	}
}

func (w *writeWave) open(now time.Duration) {
	pace := w.pace(now)
	w.openAt, w.nextAt, w.bytes, w.joining = now, now+pace, 0, false
	if now >= w.syncAt+pace/gatherShare { // waves that fill at once must not put a sync off for ever
		w.syncAt = now + pace/gatherShare
	}
}

// mayPropose reports whether a seat may start an entry now. If not, it will be woken when it may.
func (h *Host) mayPropose(s *seat) bool {
	w := &h.writeWave
	if h.now >= w.nextAt {
		w.open(h.now)
	}
	if h.now != w.openAt && !s.awaitsWave {
		s.awaitsWave, w.waiting = true, append(w.waiting, s)
	}
	return h.now == w.openAt
}

func (h *Host) releaseWrites() {
	w := &h.writeWave
	if !w.joining && (len(w.waiting) == 0 || h.now < w.nextAt) {
		return
	}
	w.open(h.now)
	for _, s := range w.waiting {
		s.awaitsWave = false
		s.touch()
	}
	clear(w.waiting)
	w.waiting = w.waiting[:0]
}

// writesWakeAt returns when a sync or a wave falls due, if one is waited for.
func (h *Host) writesWakeAt() (at time.Duration, wanted bool) {
	w := &h.writeWave
	if h.needed > h.synced && h.now < w.syncAt && (len(w.waiting) == 0 || w.syncAt < w.nextAt) {
		return w.syncAt, true
	}
	return w.nextAt, len(w.waiting) > 0
}
