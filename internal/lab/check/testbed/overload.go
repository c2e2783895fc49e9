package testbed

import (
	"context"
	"errors"

	"meterline/internal/lab/check/verify"
	"meterline/internal/lab/ctxtime"
)

// flooding does something in an overload, and then waits for service to be owed again.
func (d *Driver) flooding(ctx context.Context, do func() error) error {
	flood, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	err := d.inflict(ctx, harm{
		overload: true, lasts: hold / 2,
		do: func() error {
			go func() { ended <- d.Clients.Flood(flood) }()
			return nil
		},
		undo: func() error {
			err := do()
			stop()
			return errors.Join(err, <-ended)
		},
	})
	return errors.Join(err, ctxtime.Sleep(ctx, verify.Relief+hold/2))
}

func (d *Driver) overload(ctx context.Context) error {
	return d.flooding(ctx, func() error { return ctxtime.Sleep(ctx, hold) })
}

// overloadKillTwo also has the two recover in the overload.
func (d *Driver) overloadKillTwo(ctx context.Context) error {
	return d.flooding(ctx, func() error { return errors.Join(d.crash(ctx, d.leaderFirst()[:2], hold), ctxtime.Sleep(ctx, hold/2)) })
}

func (d *Driver) overloadPauseLeader(ctx context.Context) error {
	return d.flooding(ctx, func() error { return d.inflict(ctx, pausing(d.leaderFirst()[:1], hold)) })
}
