package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

const (
	// By default a node may copy its disk's size in refillTime, but within these bytes a second.
	leastRepairRate, mostRepairRate = 64 << 20, 1 << 30
	refillTime                      = 24 * time.Hour
	// maxRepairs is how many ranges a node copies at once, each from a source of its own.
	maxRepairs  = 4
	repairEvery = 250 * time.Millisecond
	// copyPatience is how long a source may be silent before another is tried.
	copyPatience = 5 * time.Second
)

func defaultRepairRate(disk vfs.FS) int64 {
	_, size, _ := disk.Space()
	return min(max(size/int64(refillTime/time.Second), leastRepairRate), mostRepairRate)
}

func (r *runner) newRepairThrottle() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(r.RepairRate), int(r.RepairRate))
}

// pay waits until a throttle allows so many bytes.
func pay(ctx context.Context, throttle *rate.Limiter, bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= throttle.Burst() {
		err = throttle.WaitN(ctx, min(bytes, throttle.Burst()))
	}
	return err
}

// repair copies missing history from other keepers, for the worst-off ranges first.
func (r *runner) repair(ctx context.Context) error {
	throttle := r.newRepairThrottle()
	var workers sync.WaitGroup
	defer workers.Wait()
	// busyUntil is when each range may next be tried; a running one has the zero time.
	busyUntil, running := map[cluster.RangeID]time.Time{}, 0
	type outcome struct {
		id  cluster.RangeID
		err error
	}
	finished := make(chan outcome, maxRepairs)
	sleep(ctx, r.untilNext(repairEvery))
	ticker := time.NewTicker(repairEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case done := <-finished:
			running--
			if delete(busyUntil, done.id); done.err != nil {
				busyUntil[done.id] = time.Now().Add(2 * repairEvery)
				r.Logger.Debug("copying history", "range", done.id.String(), "error", done.err)
			}
		}
		repairs, _ := ask(ctx, r, r.node.Seats.Repairs)
		for _, next := range repairs {
			if until, busy := busyUntil[next.Range]; running == maxRepairs || busy && (until.IsZero() || time.Now().Before(until)) {
				continue
			}
			busyUntil[next.Range] = time.Time{}
			running++
			workers.Go(func() { finished <- outcome{next.Range, r.fill(ctx, &next, throttle)} })
		}
	}
}

func (r *runner) fill(ctx context.Context, repair *replica.Repair, throttle *rate.Limiter) error {
	if repair.Wait > 0 {
		sleep(ctx, repair.Wait)
		return nil
	} else if len(repair.GivenUp) > 0 {
		return repair.Store.GiveUp(repair.GivenUp)
	}
	whole := *repair
	whole.Need.Partly = false
	progressed, err := r.fillFromAny(ctx, &whole, throttle)
	if !progressed && repair.Need.Partly {
		_, err = r.fillFromAny(ctx, repair, throttle)
	}
	return err
}

func (r *runner) fillFromAny(ctx context.Context, repair *replica.Repair, throttle *rate.Limiter) (progressed bool, err error) {
	err = errors.New("no keeper is alive")
	for _, source := range repair.Sources {
		mend := node.StartMending(repair)
		for err = nil; err == nil && !mend.Filled(); {
			err = r.copyFrom(ctx, source, mend, throttle)
			if busy, ok := errors.AsType[transport.BusyError](err); ok && sleep(ctx, busy.RetryAfter) {
				err = nil
			}
		}
		err = errors.Join(err, mend.Close())
		if mend.Progressed() {
			r.Logger.Info("copied history", "range", repair.Range.String(), "bytes", mend.Received(), "from", source.Name, "whole", err == nil)
			return true, err // the hole has changed
		}
	}
	return false, err
}

// copyFrom takes one bounded reply.
func (r *runner) copyFrom(ctx context.Context, source cluster.Node, mend *node.Mending, throttle *rate.Limiter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(copyPatience, cancel)
	defer watchdog.Stop()
	stream, err := r.pool.Call(ctx, source.Addr, protocol.MethodCopy, mend.Request())
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		watchdog.Stop()
		r.metrics.bytesCopied.Add(float64(len(frame)))
		if err := pay(ctx, throttle, len(frame)); err != nil {
			return err
		}
		if done, err := mend.Take(frame); done || err != nil {
			return err
		}
		watchdog.Reset(copyPatience)
	}
}
