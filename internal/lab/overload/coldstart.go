package overload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/lab/ctxtime"
)

// coldStart has collectors send meters that the cluster has never met, a feeder in each batch, and each until it is saved.
func (s *site) coldStart(ctx context.Context) error {
	const collectors, periods, spread = 16, 6, 1 << 19
	u, err := s.newUsers(s.Via, s.entrances)
	if err != nil {
		return err
	}
	// Feeders come in no order, so that every range gets its part.
	feederOf := func(batch uint32) uint32 { return oldFeeder + 1 + batch*7919%spread }
	var batches atomic.Uint32
	tries, during, judgeLeaders := s.stream("batches", nil), s.soon().next(s.Phase), s.watchLeaders(ctx)
	var sending sync.WaitGroup
	for range collectors {
		sending.Go(func() {
			for batch := u.writer.NewBatch(); s.now() < during.to && ctx.Err() == nil; batch.Reset() {
				fill(batch, feederOf(batches.Add(1)-1)*feederSize, feederSize, epoch, epoch+1)
				for saved := false; !saved && ctx.Err() == nil; {
					began := s.now()
					try, cancel := context.WithTimeout(ctx, requestTimeout)
					err := batch.Send(try)
					cancel()
					tries.note(outcome{due: began, ended: s.now(), failed: err != nil}, err)
					if saved = err == nil; !saved {
						_ = ctxtime.Sleep(ctx, time.Second)
					}
				}
			}
		})
	}
	sending.Wait()
	var best, last float64
	for period := (span{to: during.from}).next(s.Phase / periods); period.to <= during.to; period = period.next(s.Phase / periods) {
		last = s.show(fmt.Sprint("to ", (period.to-during.from).Round(time.Second)), tries, period).served
		best = max(best, last)
	}
	s.judge(fmt.Sprintf("rate after %d new meters", batches.Load()*feederSize), fmt.Sprintf("%.0f%% of the best", 100*last/best), "at least half", 2*last >= best)
	s.showErrors(tries)
	for range 100 {
		q := workload.Query{ByFeeder: true, ID: feederOf(rand.Uint32N(batches.Load())), From: epoch, To: epoch + 1}
		if err := ask(ctx, u.reader, q, always); err != nil {
			return fmt.Errorf("reading back: %w", err)
		}
	}
	return judgeLeaders()
}
