package server

import (
	"context"
	"time"
)

// pauseEvery is how often a node reads the setting of `balance pause` unasked. The command has it read at once.
const pauseEvery = 30 * time.Second

func (r *runner) askForPause() {
	select {
	case r.pauseWanted <- struct{}{}:
	default:
	}
}

func (r *runner) followPause(ctx context.Context) error {
	for {
		wait := time.Second
		if r.ready.Load() && r.readPause(ctx) == nil {
			wait = pauseEvery
		}
		select {
		case <-r.pauseWanted:
		case <-time.After(wait):
		case <-ctx.Done():
			return nil
		}
	}
}

func (r *runner) readPause(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settingPatience)
	defer cancel()
	askedAt := r.clock()
	version, paused, err := r.gateway.PauseInForce(ctx)
	r.post(func(time.Duration) { r.node.NoteBalanceSetting(askedAt, version, paused) })
	return err
}
