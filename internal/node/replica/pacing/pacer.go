// Package pacing decides when a machine proposes the entries of the ranges that it leads, and when it syncs.
//
// An entry costs its seats more in wake-ups, envelopes and syncs than in points.
// So a machine with many writers proposes for all of its ranges together, in
// waves, and machines that share ranges fall into step: one that hears a
// partner's wave sends its own at once, and each then waits a moment, so that a
// single sync covers them all. A machine with few writers, or with cores to spare, does none
// of this. Pacing delays entries and syncs, and decides nothing.
package pacing

import (
	"time"

	"meterline/internal/wire/protocol"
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

// Write is what pacing knows of a range's piece of a client's write.
type Write struct {
	Writer uint64
	Bytes  int
	// Nodes is how many the client's write is waiting on, or zero.
	Nodes int
	// Gathered says that it is a gatherer's first attempt.
	Gathered bool
	QueuedAt time.Duration
}

func (w Write) wide() bool { return w.Nodes >= protocol.WideNodes && w.Bytes < smallPieceBytes }

// Waiter is a range's place in the line for a wave.
type Waiter struct {
	// Wake is called when that wave opens.
	Wake   func()
	awaits *wave
}

// Pacer is one machine's. Its zero value is ready.
type Pacer struct {
	// wide takes the small pieces of wide writes, gathered those that are held, and narrow all others.
	narrow, wide, gathered wave
	hold                   time.Duration
	syncAt                 time.Duration
}

// SetBusy gives the share of its cores, or of its loop, that the machine has lately used.
func (p *Pacer) SetBusy(share float64) {
	w := &p.narrow
	w.ease += (min(max((busyShare-share)/(busyShare-quietShare), 0), 1) - w.ease) / 2
}

// SetPartners gives the number of machines that share ranges with this one.
func (p *Pacer) SetPartners(partners int) {
	p.hold = min(time.Duration(partners-fewPartners)*holdPerPartner, maxHold)
}

// NoteWrite takes one that has joined its range's queue.
func (p *Pacer) NoteWrite(now time.Duration, w Write) { p.waveFor(w).note(now, w) }

// NoteCommit takes the time in which an entry was applied, and its first write.
func (p *Pacer) NoteCommit(first Write, took, usualSync time.Duration) {
	if p.waitsForDisks(usualSync) {
		took = max(took-2*usualSync, 0) // the sync under way, and its own
	}
	p.waveFor(first).noteCommit(took)
}

// HearEntries joins a partner's wave, unless that may itself be an answer to this machine's last.
func (p *Pacer) HearEntries(now time.Duration) {
	for _, w := range p.waves() {
		if pace := w.pace(now); pace > 0 && now-w.openAt >= pace*3/4 {
			w.joining = true
		}
	}
}

// MayFollow reports whether an entry that is not full may follow those on their way, given when the first and last of them
// were proposed. None follows one that is stuck.
func (p *Pacer) MayFollow(now, first, last, usualSync time.Duration) bool {
	return p.waitsForDisks(usualSync) && now-last >= usualSync/entriesPerSync && now-first < 3*usualSync
}

// MayPropose reports whether a range may start an entry now, of the one or more writes in its queue. If not, it will be woken when it may.
func (p *Pacer) MayPropose(now time.Duration, waiter *Waiter, queued int, writeAt func(int) Write) bool {
	allHeld, allWide := true, true
	for i := 0; i < queued && (allHeld || allWide); i++ {
		write := writeAt(i)
		allHeld, allWide = allHeld && p.holds(write), allWide && write.wide()
	}
	w := &p.narrow
	if allHeld {
		if w = &p.gathered; len(w.waiting) == 0 && now != w.openAt {
			w.nextAt = writeAt(0).QueuedAt + p.hold
		}
	} else if allWide {
		w = &p.wide
	}
	if now >= w.nextAt {
		p.open(now, w)
	}
	if now != w.openAt && waiter.awaits != w {
		waiter.awaits, w.waiting = w, append(w.waiting, waiter)
	}
	return now == w.openAt
}

// Release opens the waves that are due, and wakes those who wait for them.
func (p *Pacer) Release(now time.Duration) {
	for _, w := range p.waves() {
		if !w.joining && (len(w.waiting) == 0 || now < w.nextAt) {
			continue
		}
		p.open(now, w)
		for _, waiter := range w.waiting {
			waiter.awaits = nil
			waiter.Wake()
		}
		clear(w.waiting)
		w.waiting = w.waiting[:0]
	}
}

// WakeAt returns when to call Release, or at if that is sooner.
func (p *Pacer) WakeAt(at time.Duration) time.Duration {
	for _, w := range p.waves() {
		if len(w.waiting) > 0 {
			at = min(at, w.nextAt)
		}
	}
	return at
}

// SyncAt is the time before which no sync starts.
func (p *Pacer) SyncAt() time.Duration { return p.syncAt }

// CommitTime is what entries other than those of wide writes have lately taken.
func (p *Pacer) CommitTime() time.Duration { return p.narrow.commitTime }

// WidePace is how far apart the waves of wide writes are.
func (p *Pacer) WidePace(now time.Duration) time.Duration { return p.wide.pace(now) }

func (p *Pacer) waitsForDisks(usualSync time.Duration) bool {
	return p.narrow.ease > 0.5 && usualSync >= slowSync
}

// holds reports whether a write should wait for the others of its beat.
func (p *Pacer) holds(w Write) bool {
	return p.hold > 0 && w.Gathered && w.Bytes < fullWaveBytes/fewPartners
}

func (p *Pacer) waves() [3]*wave { return [...]*wave{&p.narrow, &p.wide, &p.gathered} }

func (p *Pacer) waveFor(w Write) *wave {
	if w.wide() {
		return &p.wide
	}
	return &p.narrow
}

func (p *Pacer) open(now time.Duration, w *wave) {
	pace := w.pace(now)
	w.openAt, w.nextAt, w.bytes, w.joining = now, now+pace, 0, false
	if gather := min(pace/gatherShare, maxGather); now >= p.syncAt+gather { // waves that fill at once must not put a sync off for ever
		p.syncAt = now + gather
	}
}
