package server

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"meterline/internal/base/admission"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster/turns"
)

// maxSettling bounds the jobs that a node does at once. One of up to smallJob bytes waits for no other, which a dead range may be holding up.
const maxSettling, smallJob = 64, 256 << 10

// jobMemory keeps the surveys' share apart, since they wait for payments.
type jobMemory struct {
	share           int64
	payers, surveys *semaphore.Weighted
}

func newJobMemory(budget admission.Budget) jobMemory {
	share := budget.Settling()
	return jobMemory{share, semaphore.NewWeighted(share), semaphore.NewWeighted(share)}
}

// take waits until a job fits, or is alone.
func (m jobMemory) take(ctx context.Context, job *turns.Job) (release func(), err error) {
	pool, bytes := m.payers, min(settle.Memory(job), m.share)
	if bytes <= smallJob {
		return func() {}, nil
	}
	if len(job.Debts) == 0 {
		pool = m.surveys
	}
	if err := pool.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	return func() { pool.Release(bytes) }, nil
}

// settle pays the debts, and makes the surveys, of the ranges that this node leads.
func (r *runner) settle(ctx context.Context) error {
	var running errgroup.Group
	running.SetLimit(maxSettling)
	memory := newJobMemory(r.Memory)
	for {
		select {
		case <-ctx.Done():
			return running.Wait()
		case <-r.jobsDue:
		}
		due, _ := ask(ctx, r, r.node.Seats.TakeJobs)
		for _, job := range due {
			running.Go(func() error {
				release, err := memory.take(ctx, &job)
				if err != nil {
					return nil // the node is stopping
				}
				defer release()
				change, err := r.gateway.Settle(ctx, &job)
				if err != nil {
					r.Logger.Debug("settling readings on their meters' other feeders", "range", job.Range.String(), "error", err)
				}
				r.post(func(now time.Duration) { r.node.Seats.EndJob(now, &job, change, err) })
				return nil
			})
		}
	}
}

// raiseEras gets the eras that open the ranges which this node leads.
func (r *runner) raiseEras(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.raiseDue:
		}
		era, err := r.gateway.RaiseEra(ctx)
		if err != nil {
			r.Logger.Debug("raising the era", "error", err)
		}
		r.post(func(now time.Duration) { r.node.Seats.EndRaise(now, era) })
	}
}

const idsEvery = 10 * time.Second

// followIDs finishes a declaration that its admin has given up. It leaves the admin one round to do so.
func (r *runner) followIDs(ctx context.Context) error {
	lagged := false
	return r.every(ctx, idsEvery, func() error {
		held, err := ask(ctx, r, r.node.Seats.RulesToCheck)
		if err != nil || held == nil {
			return nil
		}
		lags, err := r.gateway.RuleLags(ctx, held)
		if lags && lagged {
			err = r.gateway.SpreadIDs(ctx)
		}
		if lagged = lags; lags && err != nil {
			r.Logger.Warn("telling the ranges what is declared of the ids", "error", err)
		}
		return nil
	})
}
