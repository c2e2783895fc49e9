package setting

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// slowLog takes a random time over each step, so that concurrent callers interleave.
type slowLog struct {
	mu      sync.Mutex
	dice    *rand.Rand
	entries []Entry
}

func (l *slowLog) step(do func()) {
	l.mu.Lock()
	wait := time.Duration(l.dice.IntN(1e6))
	l.mu.Unlock()
	time.Sleep(wait)
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
}

func (l *slowLog) Read(context.Context) (entries []Entry, _ error) {
	l.step(func() { entries = slices.Clone(l.entries) })
	return entries, nil
}

func (l *slowLog) Add(_ context.Context, e Entry) error {
	l.step(func() {
		if !slices.Contains(l.entries, e) { // an entry is a key
			l.entries = append(l.entries, e)
		}
	})
	return nil
}

func TestAtMostOneProposalIsEverTheValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := map[int]int{}
		for seed := range uint64(500) {
			log := &slowLog{dice: rand.New(rand.NewPCG(seed, 0))}
			var proposers sync.WaitGroup
			for _, value := range []string{"raw", "staging", "raw"} {
				proposers.Go(func() { _ = Propose(t.Context(), log, value) })
			}
			proposers.Wait()
			winners := map[string]bool{}
			for _, e := range log.entries {
				if e.Version == adopted {
					winners[e.Value] = true
				}
			}
			outcomes[len(winners)]++
			// An admin's choice beats any proposal, earlier or later.
			for _, value := range []string{"z", "a"} {
				err := errors.Join(Set(t.Context(), log, value), Propose(t.Context(), log, "late"))
				if state, _ := Get(t.Context(), log); err != nil || state.Value != value {
					t.Fatalf("seed %d: set %q, and got %+v, %v", seed, value, state, err)
				}
			}
		}
		if outcomes[2] > 0 || outcomes[1] == 0 || outcomes[0] == 0 {
			t.Errorf("runs by their number of winners: %v", outcomes)
		}
	})
}

func TestAnAbandonedProposalIsFinishedByTheNext(t *testing.T) {
	log := &slowLog{dice: rand.New(rand.NewPCG(0, 0)), entries: []Entry{{proposed, "raw"}}}
	err := Propose(t.Context(), log, "staging")
	if state, _ := Get(t.Context(), log); err != nil || state.Value != "raw" {
		t.Errorf("%+v, %v", state, err)
	}
}

func unchanged(context.Context) (func(int64) int64, error) {
	return func(last int64) int64 { return last }, nil
}

func TestCacheReadsByTheClockAndOutlastsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int64
		var down atomic.Bool
		cache := NewCacheOr(func(ctx context.Context) (int64, error) {
			if down.Load() {
				<-ctx.Done()
				return 0, ctx.Err()
			}
			time.Sleep(time.Millisecond)
			return reads.Add(1), nil
		}, unchanged)
		down.Store(true)
		if _, err := cache.Get(t.Context(), time.Second); err == nil {
			t.Error("a value that was never read")
		}
		down.Store(false)
		var askers sync.WaitGroup
		for range 100 {
			askers.Go(func() {
				for range 100 {
					if value, err := cache.Get(t.Context(), time.Second); value != reads.Load() || err != nil {
						t.Errorf("got %d, %v", value, err)
					}
					time.Sleep(95 * time.Millisecond)
				}
			})
		}
		if askers.Wait(); reads.Load() < 9 || reads.Load() > 10 {
			t.Errorf("%d reads in 9.5 s", reads.Load())
		}
		go KeepCurrent(t.Context(), nil, cache)
		time.Sleep(time.Second)
		down.Store(true)
		for range 100 {
			began := time.Now()
			if value, err := cache.Get(t.Context(), MaxAge); value != reads.Load() || err != nil || time.Since(began) > 0 {
				t.Fatalf("in an outage: %d, %v after %v", value, err, time.Since(began))
			}
			time.Sleep(290 * time.Millisecond)
		}
		t.Cleanup(func() { time.Sleep(readPatience) })
	})
}

func TestCacheGivesNoOldValueThatItCouldHaveReadAgain(t *testing.T) {
	for name, c := range map[string]struct {
		kept bool
		lag  time.Duration
	}{"an idle node meets an outage": {true, time.Hour}, "a paused node meets a hiccup": {false, time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			var stored, lag atomic.Int64
			cache := NewCacheOr(func(ctx context.Context) (int64, error) {
				select {
				case <-time.After(time.Duration(lag.Load())):
				case <-ctx.Done():
				}
				return stored.Load(), ctx.Err()
			}, unchanged)
			if c.kept {
				go KeepCurrent(t.Context(), nil, cache)
			}
			_, _ = cache.Get(t.Context(), MaxAge)
			stored.Store(1)
			time.Sleep(16 * time.Second)
			lag.Store(int64(c.lag))
			if value, err := cache.Get(t.Context(), MaxAge); value != 1 || err != nil {
				t.Errorf("%s: %d, %v", name, value, err)
			}
			t.Cleanup(func() { time.Sleep(readPatience) })
		})
	}
}

func TestCacheGivesNoValueThatNothingHasConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stored atomic.Int64
		var cutOff atomic.Bool
		read := func(ctx context.Context) (int64, error) {
			if cutOff.Load() {
				<-ctx.Done()
			}
			return stored.Load(), ctx.Err()
		}
		cache := NewCacheOr(read, func(ctx context.Context) (func(int64) int64, error) {
			value, err := read(ctx)
			return func(int64) int64 { return value }, err
		})
		t.Cleanup(func() { time.Sleep(2 * readPatience) })
		go KeepCurrent(t.Context(), nil, cache)
		synctest.Wait()
		cutOff.Store(true)
		stored.Store(1)
		time.Sleep(MaxAge)
		for range 10 {
			time.Sleep(700 * time.Millisecond)
			if value, err := cache.Get(t.Context(), MaxAge); err == nil {
				t.Fatalf("while cut off: %d", value)
			}
		}
		cutOff.Store(false)
		if value, err := cache.Get(t.Context(), MaxAge); value != 1 || err != nil {
			t.Errorf("afterwards: %d, %v", value, err)
		}
	})
}
