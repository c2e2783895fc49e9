package setting

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// stallingLog holds up one step, until released.
type stallingLog struct {
	Log
	steps   int
	release chan struct{}
}

func (l *stallingLog) stall() {
	if l.steps--; l.steps == 0 {
		<-l.release
	}
}

func (l *stallingLog) Read(ctx context.Context) ([]Entry, error) {
	l.stall()
	return l.Log.Read(ctx)
}

func (l *stallingLog) Add(ctx context.Context, e Entry) error {
	l.stall()
	return l.Log.Add(ctx, e)
}

// A version from a fast clock leaves the clocks no say in the order of the changes that follow.
func TestAChangeThatWasHeldUpNeverUndoesALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for step := 1; step <= 3; step++ {
			log := &slowLog{dice: rand.New(rand.NewPCG(1, 0)), entries: []Entry{{time.Now().Add(time.Hour).UnixNano(), "first"}}}
			read, _ := Get(t.Context(), log)
			late := &stallingLog{log, step, make(chan struct{})}
			var heldUp sync.WaitGroup
			heldUp.Go(func() { _ = Replace(t.Context(), late, read, "stale") })
			time.Sleep(time.Second)
			err := Set(t.Context(), log, "later")
			close(late.release)
			heldUp.Wait()
			if state, _ := Get(t.Context(), log); err != nil || state.Value != "later" {
				t.Errorf("held up at step %d: %+v, %v", step, state, err)
			}
		}
	})
}

func TestNoChangeThatHasReadTheStateOutlastsOvertake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for step := 1; step <= 2; step++ { // the ranges refuse the third
			log := &slowLog{dice: rand.New(rand.NewPCG(1, 0))}
			read, _ := Get(t.Context(), log)
			late := &stallingLog{log, step, make(chan struct{})}
			var heldUp sync.WaitGroup
			heldUp.Go(func() { _ = Replace(t.Context(), late, read, "stale") })
			time.Sleep(time.Second)
			_, err := Overtake(t.Context(), log)
			close(late.release)
			heldUp.Wait()
			if state, _ := Get(t.Context(), log); err != nil || state.IsSet {
				t.Errorf("held up at step %d: %+v, %v", step, state, err)
			}
		}
	})
}

func TestChangesThatCrossAllEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &slowLog{dice: rand.New(rand.NewPCG(1, 0))}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var admins sync.WaitGroup
		errs := make([]error, 8)
		for i := range errs {
			admins.Go(func() { errs[i] = Set(ctx, log, "value") })
		}
		if admins.Wait(); errors.Join(errs...) != nil {
			t.Error(errs)
		}
	})
}
