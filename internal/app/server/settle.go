package server

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxSettling bounds the jobs that a node does at once. Each may hold a megabyte of keys many times over.
const maxSettling = 64

// settle pays the debts, and makes the surveys, of the ranges that this node leads.
func (r *runner) settle(ctx context.Context) error {
	var running errgroup.Group
	running.SetLimit(maxSettling)
	for {
		select {
		case <-ctx.Done():
			return running.Wait()
		case <-r.jobsDue:
		}
		due, _ := ask(ctx, r, r.node.Seats.TakeJobs)
		for _, job := range due {
			running.Go(func() error {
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
