// Package store keeps a machine's points: one Store for each range, made of an
// in-memory head over immutable segment files.
//
// It has no goroutines and no clock. One goroutine, the node's loop, calls the
// methods that change a store, and never waits for the disk. Any goroutine may
// scan, fill, run a Feed or ask for status. Disk work happens in Flush, Compact and Scrub,
// each of which does one bounded step and may run on a goroutine of its own.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store/head"
	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/vfs"
)

var (
	// ErrNotCovered reports keys that the store, or the engine, does not hold.
	ErrNotCovered = errors.New("keys are not held here")
	// ErrHole reports keys for which some writes are missing.
	ErrHole = errors.New("history is incomplete here")
	// ErrClosed reports use of a closed Engine, Scan or Filler.
	ErrClosed = errors.New("store is closed")
)

// Engine holds the stores of one machine.
type Engine struct {
	options    Options
	files      *fileSet
	reads      readWatch
	heads      *head.Family
	wake       chan struct{}
	stores     atomic.Pointer[[]*Store] // by id; replaced, never changed
	failure    atomic.Pointer[error]
	damaged    bool
	stopNoted  bool
	savedNames atomic.Pointer[savedNames]
	// strays are the numbers of the files that the manifest does not list.
	strays []uint64
	// headBytes sums the stores' heads and the frozen ones.
	headBytes atomic.Int64
	// inherited sums what the stores' heads began with.
	inherited atomic.Int64
	// snapshotBytes sums the heads of pins.
	snapshotBytes atomic.Int64
	// excerptBytes may be out by what was being made at the last Age.
	excerptBytes atomic.Int64
	rollCalls    rollCalls
	// deferred counts the points in backlogs. Only the loop uses unfed, the stores that await a Feed, and untaken, their sum.
	deferred atomic.Int64
	unfed    []*Store
	untaken  int

	// mu serialises changes of views, and guards the fields below. It is never held across disk work.
	mu     sync.Mutex
	frozen []*head.Head // waiting for a flush, oldest first
	dirty  []*Store     // whose view is not saved, including dropped ones
	pins   []*Store
	// ties are the stores that have passed points from one to the other, and must be saved together.
	ties [][2]cluster.RangeID
	// bereft are the keys of accepted losses whose loose files have yet to be kept.
	bereft keys.Spans

	usesMu sync.Mutex // taken after any other
	// suspicions rises after a file has become unverified or frail.
	suspicions atomic.Uint64

	flushMu sync.Mutex

	saveMu   sync.Mutex
	manifest *manifest.Manifest
	// outlinesDue says that the manifest lacks some.
	outlinesDue bool

	compactMu   sync.Mutex
	brief, long lane

	scrubMu    sync.Mutex
	scrubbed   scrubPosition
	unverified []*file
}

// All returns the stores by id, which puts those that are set aside last. The caller must not change the slice.
func (e *Engine) All() []*Store { return *e.stores.Load() }

// Stores returns the part of All that is not set aside.
func (e *Engine) Stores() []*Store {
	all := e.All()
	end, _ := findStore(all, firstAside)
	return all[:end:end]
}

func findStore(stores []*Store, id cluster.RangeID) (int, bool) {
	return slices.BinarySearchFunc(stores, id, func(s *Store, id cluster.RangeID) int { return cmp.Compare(s.id, id) })
}

// Store returns a range's store, or nil.
func (e *Engine) Store(id cluster.RangeID) *Store {
	stores := e.All()
	if i, ok := findStore(stores, id); ok {
		return stores[i]
	}
	return nil
}

// Create makes an empty store with Through 0. Any other with that id is set aside:
// an error may have put it behind, and nothing says that other copies of its points exist.
func (e *Engine) Create(id cluster.RangeID, span keys.Span) *Store {
	v := &view{span: span, head: e.newHead(), whole: true}
	if old := e.Store(id); old != nil {
		v.fedIn = old.FedIn()
		old.setAside(false)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.add(id, v)
	e.markDirty(s)
	e.signal()
	return s
}

func (e *Engine) newHead() *head.Head { return e.heads.New() }

func (e *Engine) add(id cluster.RangeID, v *view) *Store {
	s := &Store{engine: e, id: id, changes: changes{since: v.checkpoint}}
	s.through.Store(v.checkpoint)
	s.gathering.due.Store(v.lastDeletion)
	s.publish(v)
	at, _ := findStore(e.All(), id)
	stores := slices.Insert(slices.Clone(e.All()), at, s)
	e.stores.Store(&stores)
	return s
}

// Drop forgets a store, which takes three whole copies elsewhere or an operator's word.
// Running scans finish, and its files go once nothing uses them.
func (e *Engine) Drop(id cluster.RangeID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.drop(id)
	e.signal()
}

func (e *Engine) drop(id cluster.RangeID) {
	at, ok := findStore(e.All(), id)
	if !ok {
		return
	}
	s := e.All()[at]
	stores := slices.Delete(slices.Clone(e.All()), at, at+1)
	e.stores.Store(&stores)
	s.catchUp(allListed)
	old := s.view.Load()
	e.headBytes.Add(-old.head.Bytes())
	s.change(&view{span: old.span, head: e.newHead(), epoch: old.epoch + 1, dropped: true})
}

// Wake is signalled when Flush has something to do.
func (e *Engine) Wake() <-chan struct{} { return e.wake }

func (e *Engine) signal() {
	select {
	case e.wake <- struct{}{}:
	default:
	}
}

// HeadBytes returns the memory that checkpointing and flushing every store would free, that of pins' heads, and any Options.BorrowedBytes in use.
func (e *Engine) HeadBytes() int64 {
	return e.headBytes.Load() + e.snapshotBytes.Load() + min(max(e.inherited.Load()-e.options.InheritedBytes, 0), e.options.BorrowedBytes)
}

// DiskBytes returns the size of all segment files.
func (e *Engine) DiskBytes() int64 { return e.files.bytes.Load() }

// Files counts the segment files.
func (e *Engine) Files() int {
	e.files.mu.Lock()
	defer e.files.mu.Unlock()
	return len(e.files.all)
}

// Damaged reports whether Read found the manifest corrupt, so that
// stores may be absent or older than they were.
func (e *Engine) Damaged() bool { return e.damaged }

func (e *Engine) failed() error {
	if err := e.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// check makes any failed write final, unless something merely ran short: after a
// failed fsync nothing says what the disk holds.
func (e *Engine) check(err error) error {
	if err != nil && !vfs.Shortage(err) {
		err := fmt.Errorf("store cannot write: %w", err)
		e.failure.CompareAndSwap(nil, &err)
		return err
	}
	return err
}

// Close waits for running steps, and releases the files. It flushes nothing:
// what is not in files is in the log. Running scans may finish or fail.
func (e *Engine) Close() error {
	e.failure.Store(&ErrClosed)
	for _, mu := range []*sync.Mutex{&e.scrubMu, &e.compactMu, &e.flushMu, &e.saveMu} {
		mu.Lock()
		defer mu.Unlock()
	}
	e.brief.end()
	e.long.end()
	e.files.close()
	return e.manifest.Close()
}
