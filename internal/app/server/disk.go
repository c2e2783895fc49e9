package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
)

const (
	// spaceRetry is the wait before a write that met a full disk is tried again.
	spaceRetry = 250 * time.Millisecond
	// leastRead is what a step of verifying counts as, so that one that gets nowhere does not spin.
	leastRead  = 4 << 10
	hintsEvery = 10 * time.Second
	// longMergeRest leaves queries that many times the disk and CPU that large merges and changes of order take.
	longMergeRest = 2
)

const shortageMessage = "short of disk space, quota, file descriptors or memory; trying again until there is enough"

// persist repeats a disk step for as long as it fails only for lack of space, descriptors or memory.
func (r *runner) persist(ctx context.Context, what string, step func() error) error {
	for {
		err := step()
		if !vfs.Shortage(err) {
			if err != nil {
				err = fmt.Errorf("%s: %w", what, err)
			}
			return err
		}
		r.shortage.Do(func() { r.Logger.Warn(shortageMessage, "while", what, "error", err) })
		if errors.Is(err, syscall.EDQUOT) {
			r.ballast.overQuota.Store(true)
		}
		if freed := vfs.Full(err) && r.ballast.release(); !freed && !sleep(ctx, spaceRetry) {
			return nil
		}
	}
}

func (r *runner) syncLog(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.syncWanted:
		}
		began := r.clock()
		r.syncBegan.Store(int64(began))
		var ticket uint64
		err := r.persist(ctx, "syncing the log", func() (err error) {
			ticket, err = r.node.SyncLog()
			return err
		})
		if err != nil || ctx.Err() != nil {
			return err
		}
		r.syncBegan.Store(0)
		took := r.clock() - began
		r.longestSync.Store(max(r.longestSync.Load(), int64(took)))
		r.metrics.syncSeconds.Observe(took.Seconds())
		r.post(func(now time.Duration) {
			r.syncing = false
			r.node.Seats.Synced(now, ticket)
		})
	}
}

// readLog makes a read for the loop, as work of the lowest rank. An idle loop runs on
// the goroutine that posts to it, so the gate counts what is done with the entries too.
func (r *runner) readLog(read replica.LogRead) {
	r.gate.Go(flow.Bulk, admission.JobFunc(func(turn *admission.Turn) {
		if r.calls.TryRLock() {
			turn.Aside(read.Read)
			r.calls.RUnlock()
			r.postAs(node.Entries, read.Bytes(), func(time.Duration) { read.Done() })
		}
	}))
}

// drain runs a background step until it has no more to do.
func (r *runner) drain(ctx context.Context, what string, step func() (bool, error)) (err error) {
	for more := true; more && err == nil && ctx.Err() == nil; {
		err = r.persist(ctx, what, func() (err error) {
			more, err = step()
			return err
		})
	}
	return err
}

func (r *runner) flush(ctx context.Context) error {
	for {
		if err := r.drain(ctx, "flushing points", r.node.Stores.Flush); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-r.node.Stores.Wake():
		}
	}
}

// every repeats a step at the multiples of an interval. Waking an idle process costs
// more than the steps do, and on one grid they all share the tick's wake-up.
func (r *runner) every(ctx context.Context, interval time.Duration, step func() error) error {
	for sleep(ctx, r.untilNext(interval)) {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) untilNext(interval time.Duration) time.Duration {
	return interval - r.clock()%interval
}

func (r *runner) compactBriefly(ctx context.Context) error { return r.compact(ctx, store.Brief, 0) }

func (r *runner) compactAtLength(ctx context.Context) error {
	return r.compact(ctx, store.Long, longMergeRest)
}

func (r *runner) compact(ctx context.Context, lane store.Lane, rest time.Duration) error {
	return r.every(ctx, 500*time.Millisecond, func() error {
		return r.drain(ctx, "compacting", func() (bool, error) {
			began := r.clock()
			more, err := r.node.Stores.CompactIn(lane)
			if more && rest > 0 {
				sleep(ctx, rest*(r.clock()-began))
			}
			if vfs.Shortage(err) {
				return false, nil // it can wait, and must not use up the ballast
			}
			return more, err
		})
	})
}

func (r *runner) scrub(ctx context.Context) error {
	return r.every(ctx, store.ScrubEvery, func() error {
		return r.persist(ctx, "scrubbing", func() error {
			_, err := r.node.Stores.Scrub()
			return err
		})
	})
}

// verify reads the files that were on the disk at a start after a crash. Their ranges lack a copy until then, so it goes at the pace of a repair.
func (r *runner) verify(ctx context.Context) error {
	throttle := r.newRepairThrottle()
	readAll := func() error {
		return r.drain(ctx, "verifying the files", func() (bool, error) {
			bytes, more, err := r.node.Stores.Verify()
			if more {
				_ = pay(ctx, throttle, max(bytes, leastRead)) // It fails only when ctx ends.
			}
			return more, err
		})
	}
	if err := readAll(); err != nil {
		return err
	}
	return r.every(ctx, store.ScrubEvery, readAll)
}

// tidy checks that the folder is still there, deletes dead log files, and keeps the hints, the ballast and the log's reserves in place.
func (r *runner) tidy(ctx context.Context) error {
	var hints []byte
	var hintsAt time.Duration
	var joined bool
	return r.every(ctx, time.Second, func() error {
		if joined = joined || r.ready.Load(); joined {
			if err := r.node.CheckFolder(); err != nil {
				return err
			}
		}
		if now := r.clock(); now >= hintsAt && r.ready.Load() {
			hints, hintsAt = r.saveHints(ctx, hints), now+hintsEvery
			if r.saveCount(ctx); r.ballast.restore() {
				_ = r.node.Log.Stock() // it is tried again
			}
		}
		_ = r.node.SaveDrain() // it is tried again in a second
		return r.persist(ctx, "deleting old log files", r.node.Log.Clean)
	})
}

// saveHints stores the tree's hints if they differ from those last stored, and returns what is stored.
func (r *runner) saveHints(ctx context.Context, stored []byte) []byte {
	hints, err := ask(ctx, r, r.node.Hints)
	r.hintsLock.Lock()
	defer r.hintsLock.Unlock()
	if err != nil || bytes.Equal(hints, stored) || r.node.SaveHints(hints) != nil {
		return stored
	}
	return hints
}

const (
	ballastFile  = "ballast"
	ballastBytes = 4 << 20
	// logReserves have 1 MiB each. A restart on a full disk gives up the rest of one.
	logReserves = 4
)

// ballast is a file that is deleted when something else fills the disk, so that
// the log has room to finish its writes and to record the moves that free space.
type ballast struct {
	disk    vfs.FS
	lock    sync.Mutex
	present bool
	// overQuota stands from a write that met a quota until there is room for the ballast twice over. The disk's free space does not show a quota.
	overQuota atomic.Bool
}

func (b *ballast) release() bool {
	b.lock.Lock()
	defer b.lock.Unlock()
	b.present = false
	return b.disk.Remove(ballastFile) == nil
}

// restore reports whether the ballast is there, with ample room beside it.
func (b *ballast) restore() (ample bool) {
	b.lock.Lock()
	defer b.lock.Unlock()
	free, _, err := b.disk.Space()
	if ample = err == nil && free >= 4*ballastBytes; b.present || !ample {
		return ample
	}
	err = b.write()
	if b.present = err == nil; !b.present {
		_ = b.disk.Remove(ballastFile) // It has taken the last room.
	}
	if b.present || errors.Is(err, syscall.EDQUOT) {
		b.overQuota.Store(!b.present)
	}
	return b.present
}

func (b *ballast) write() error {
	file, err := b.disk.Create(ballastFile)
	if err != nil {
		return err
	}
	defer file.Close()
	size, page := ballastBytes, make([]byte, 64<<10)
	if b.overQuota.Load() {
		size *= 2
	}
	for at := 0; at < size && err == nil; at += len(page) {
		_, err = file.WriteAt(page, int64(at))
	}
	if err != nil {
		return err
	}
	return file.Truncate(ballastBytes)
}
