package replica

import (
	"math/bits"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/wire/protocol"
)

// An entry costs its seats more in wake-ups, envelopes and syncs than in points.
// So a machine with many writers proposes for all of its ranges together, in
// waves, and machines that share ranges fall into step: one that hears a
// partner's wave sends its own at once, and each then waits a moment, so that a
// single sync covers them all. A machine with few writers, or with cores to spare, does none
// of this. Pacing delays entries and syncs, and decides nothing.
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

// Gatherers send at one beat, but their pieces arrive over tens of milliseconds, and each would have its own envelopes
// and syncs. So the first waits for the others: holdPerPartner for each partner beyond fewPartners, which have short beats.
const (
	fewPartners             = 16
	holdPerPartner, maxHold = time.Millisecond, 40 * time.Millisecond
)

// A range fills its next entry while the last is on its way. Where a sync takes slowSync or more, that wait would cost each
// write over a sync, so a machine with cores to spare proposes entriesPerSync in that time, and takes no slow commit for load.
const slowSync, entriesPerSync = 80 * time.Millisecond, 8

func (h *Host) waitsForDisks() bool { return h.writeWave.ease > 0.5 && h.Peers.UsualSync() >= slowSync }

// mayFollow reports whether an entry that is not full may follow those on their way. None follows one that is stuck.
func (h *Host) mayFollow(proposed []proposal) bool {
	if len(proposed) == 0 {
		return true
	}
	sync := h.Peers.UsualSync()
	return h.waitsForDisks() && h.now-proposed[len(proposed)-1].at >= sync/entriesPerSync && h.now-proposed[0].at < 3*sync
}

// writeWave paces the entries of the ranges that a machine leads.
type writeWave struct {
	waiting []*seat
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
	crowd := min(time.Duration(writers)*pacePerWriter, maxPace)
	if w.nodes == 0 {
		return min(max(w.commitTime+crowd-time.Duration(w.ease*float64(crowd+promptCommit)), 0), maxPace)
	}
	stretched := crowd * time.Duration(w.nodes) / cluster.Voters
	return min(w.commitTime+stretched, max(maxWidePace, commitsPerWave*w.commitTime))
}

// SetBusy gives the share of its cores, or of its loop, that the machine has lately used.
func (h *Host) SetBusy(share float64) {
	w := &h.writeWave
	w.ease += (min(max((busyShare-share)/(busyShare-quietShare), 0), 1) - w.ease) / 2
}

func (w *writeWave) note(now time.Duration, write *Write) {
	if w.writers.add(now, write.Writer); write.wide() {
		w.nodes = write.Nodes
	}
	if w.bytes += len(write.Batch); w.bytes >= fullWaveBytes {
		w.nextAt = now
	}
}

func (w *writeWave) noteCommit(took time.Duration) {
	limit := maxPace
	if w.nodes > 0 {
		limit = maxWideCommit
	}
	w.commitTime += (min(took, limit) - w.commitTime) / 8
}

// hearEntries joins a partner's wave, unless that may itself be an answer to this machine's last.
func (h *Host) hearEntries() {
	for _, w := range h.waves() {
		if pace := w.pace(h.now); pace > 0 && h.now-w.openAt >= pace*3/4 {
			w.joining = true
		}
	}
}

func (h *Host) openWave(w *writeWave) {
	now, pace := h.now, w.pace(h.now)
	w.openAt, w.nextAt, w.bytes, w.joining = now, now+pace, 0, false
	if gather := min(pace/gatherShare, maxGather); now >= h.syncAt+gather { // waves that fill at once must not put a sync off for ever
		h.syncAt = now + gather
	}
}

func (w *Write) wide() bool { return w.Nodes >= protocol.WideNodes && len(w.Batch) < smallPieceBytes }

// holds reports whether a write is a gathered piece that should wait for the others of its beat.
func (h *Host) holds(w *Write) bool {
	return h.hold > 0 && w.Tickets != nil && w.Kind == whereabouts.Points && w.Tries == 0 && w.BeganBy == 0 && len(w.Batch) < fullWaveBytes/fewPartners
}

func (h *Host) reviewHold() {
	h.hold = min(time.Duration(len(h.Peers.Partners())-fewPartners)*holdPerPartner, maxHold)
}

func (h *Host) waves() [3]*writeWave {
	return [...]*writeWave{&h.writeWave, &h.wideWave, &h.gatheredWave}
}

func (h *Host) waveFor(w *Write) *writeWave {
	if w.wide() {
		return &h.wideWave
	}
	return &h.writeWave
}

// mayPropose reports whether a seat may start an entry now. If not, it will be woken when it may.
func (h *Host) mayPropose(s *seat, queued []Write) bool {
	w := &h.wideWave
	if !slices.ContainsFunc(queued, func(write Write) bool { return !h.holds(&write) }) {
		if w = &h.gatheredWave; len(w.waiting) == 0 && h.now != w.openAt {
			w.nextAt = queued[0].queuedAt + h.hold
		}
	} else if slices.ContainsFunc(queued, func(write Write) bool { return !write.wide() }) {
		w = &h.writeWave
	}
	if h.now >= w.nextAt {
		h.openWave(w)
	}
	if h.now != w.openAt && s.awaitsWave != w {
		s.awaitsWave, w.waiting = w, append(w.waiting, s)
	}
	return h.now == w.openAt
}

func (h *Host) releaseWrites() {
	for _, w := range h.waves() {
		if !w.joining && (len(w.waiting) == 0 || h.now < w.nextAt) {
			continue
		}
		h.openWave(w)
		for _, s := range w.waiting {
			s.awaitsWave = nil
			s.touch()
		}
		clear(w.waiting)
		w.waiting = w.waiting[:0]
	}
}

// writesWakeAt returns when a sync or a wave falls due, if one is waited for.
func (h *Host) writesWakeAt() (at time.Duration, wanted bool) {
	at, wanted = h.syncAt, h.needed > h.synced && h.now < h.syncAt
	for _, w := range h.waves() {
		if len(w.waiting) > 0 && (!wanted || w.nextAt < at) {
			at, wanted = w.nextAt, true
		}
	}
	return at, wanted
}
