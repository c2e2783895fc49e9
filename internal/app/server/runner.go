package server

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/balance"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
)

// runner is one start of the node: its loop, and the goroutines that do its disk work.
type runner struct {
	*server
	node  *node.Node
	epoch time.Time
	*loop
	// calls is held for reading by each call, which must end before the files are closed.
	calls          sync.RWMutex
	ready, cleared atomic.Bool
	writes         writeBacklog
	// These are for the loop, and spacing says to others that the throng is being spaced out.
	crowd   flow.Crowd[*following]
	throng  flow.Throng[netip.Addr]
	pressed int64
	spacing atomic.Bool

	syncWanted, pauseWanted, jobsDue, raiseDue chan struct{}
	// syncBegan is the clock when the running sync began, or zero.
	syncBegan atomic.Int64
	// longestSync is of those that have ended since the last gauge.
	longestSync atomic.Int64
	ballast     ballast
	shortage    rate.Sometimes // paces its warning
	count       storedCount
	hintsLock   sync.Mutex
}

func (s *server) open(keepFormat bool) (r *runner, err error) {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	policy := balance.DefaultPolicy()
	policy.RepairAfter, policy.SplitBytes = cmp.Or(s.RepairAfter, policy.RepairAfter), cmp.Or(s.SplitBytes, policy.SplitBytes)
	policy.RepairZoneAfter, policy.CopyRate = cmp.Or(s.RepairZoneAfter, policy.RepairZoneAfter), s.RepairRate
	tuning := replica.DefaultTuning()
	tuning.MaxHeadBytes = s.Memory.Heads()
	r = &runner{
		server: s, epoch: time.Now().Add(-time.Second), ballast: ballast{disk: s.disk},
		shortage: rate.Sometimes{Interval: time.Minute}, loop: newLoop(), syncWanted: make(chan struct{}, 1), pauseWanted: make(chan struct{}, 1), jobsDue: make(chan struct{}, 1),
		raiseDue: make(chan struct{}, 1),
	}
	defer func() {
		if vfs.Full(err) {
			r.ballast.release()
		}
		if err != nil {
			r = nil
		}
	}()
	defer catchDiskError(&err)
	r.node, err = node.Open(node.Config{
		Self: cluster.Node{Name: s.Name, Addr: s.Advertise, Zone: s.Zone}, Seeds: s.Join, Disk: s.disk,
		Rand: rand.New(rand.NewChaCha8(seed)), Heartbeat: cmp.Or(s.Heartbeat, node.DefaultHeartbeat),
		Store: store.Options{IndexBytes: s.Memory.Indexes(), InheritedBytes: s.Memory.KnownSeries(), BorrowedBytes: tuning.MaxHeadBytes / 4, DeferredPoints: deferredPoints(tuning.MaxHeadBytes), GiveWay: admission.GiveWay, Go: func(work func()) { go work() }}, Tuning: tuning, Policy: policy, Logger: s.Logger,
		Log:  wal.Options{Reserves: logReserves},
		Boot: r.thisBoot(), KeepFormat: keepFormat, Cluster: cmp.Or(s.member.Cluster(), s.Cluster), Announce: s.announce, AnnounceVersion: s.member.RaiseVersion, WallClock: func() int64 { return time.Now().UnixNano() },
	}, r.clock())
	if err == nil {
		r.node.FollowPause(r.askForPause)
		s.current.Store(r)
	}
	return r, err
}

// deferredPoints could add half to the heads, if each were of a new series with the longest name.
func deferredPoints(headBytes int64) int { return int(headBytes / 2 / keys.MaxSeriesLength) }

func catchDiskError(err *error) {
	switch value := recover().(type) {
	case nil:
	case replica.DiskError:
		*err = value
	default:
		panic(value)
	}
}

func (r *runner) clock() time.Duration { return time.Since(r.epoch) }

// run returns when ctx ends or the disk fails.
func (r *runner) run(ctx context.Context) error {
	r.node.Seats.SetLooseFiles(r.hasLooseFiles()) // before the loop can report the disk clean
	group, working := errgroup.WithContext(ctx)
	for _, work := range []func(context.Context) error{r.runLoop, r.keepLoop, r.syncLog, r.flush, r.compactBriefly, r.compactAtLength, r.scrub, r.verify, r.tidy, r.keepIdentity, r.keepStamps, r.guardFiles, r.clearAside, r.gauge, r.repair, r.prove, r.settle, r.raiseEras, r.followIDs, r.followRetention, r.tendExchanges, r.followPause} {
		group.Go(func() error { return work(working) })
	}
	err := group.Wait()
	r.calls.Lock() // for good: later calls fail to take it, and are refused
	if err == nil && ctx.Err() != nil && r.node.CheckFolder() == nil {
		_ = r.node.Stores.NoteStop() // Without it the next start checks every file.
	}
	return errors.Join(err, r.node.Close())
}

var errStopped = errors.New("the node has stopped")

// await runs start on the loop, and waits for it to deliver a result, then or later.
func await[T any](ctx context.Context, r *runner, start func(now time.Duration, deliver func(T))) (result T, err error) {
	results := make(chan T, 1)
	r.post(func(now time.Duration) { start(now, func(value T) { results <- value }) })
	select {
	case result = <-results:
		return result, nil
	default:
	}
	select {
	case result = <-results:
	case <-r.stopped:
		err = errStopped
	case <-ctx.Done():
		err = ctx.Err()
	}
	return result, err
}

// ask runs a question on the loop.
func ask[T any](ctx context.Context, r *runner, question func() T) (T, error) {
	return await(ctx, r, func(_ time.Duration, deliver func(T)) { deliver(question()) })
}
