package server

import (
	"context"
	"time"

	"meterline/internal/wire/protocol"
)

// tendExchanges is the work of the first range's leader. It moves an older folder's exchanges under their meters, and then removes those that expire.
func (r *runner) tendExchanges(ctx context.Context) error {
	var dueAt time.Duration
	var held protocol.Retention
	return r.every(ctx, stepsEvery, func() error {
		if !r.ready.Load() {
			return nil
		}
		if leads, _ := ask(ctx, r, r.node.Seats.LeadsRoot); !leads {
			return nil
		}
		before := held
		if held, _ = ask(ctx, r, r.node.Seats.LatestRetention); held == before && r.clock() < dueAt {
			return nil
		}
		pause, err := r.moveAndExpireExchanges(ctx)
		if dueAt = r.clock() + pause; err != nil && ctx.Err() == nil {
			r.Logger.Warn("moving or expiring exchanges", "error", err)
		}
		return nil
	})
}

func (r *runner) moveAndExpireExchanges(ctx context.Context) (pause time.Duration, err error) {
	const afterFailure = 5 * time.Second
	if err := r.gateway.MoveExchanges(ctx); err != nil {
		return afterFailure, err
	}
	retention, err := r.gateway.RetentionInForce(ctx)
	if err != nil || retention.Period == 0 {
		return retentionEvery, err
	}
	return min(protocol.RetentionLag(retention.Period), retentionEvery), r.gateway.ExpireExchanges(ctx, retention)
}
