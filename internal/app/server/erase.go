package server

import (
	"context"
	"time"

	"meterline/internal/node/replica"
	"meterline/internal/wire/protocol"
)

const (
	// retentionEvery is how often a node reads the setting if no range is due a step. The command that changes it tells the ranges at once.
	retentionEvery = 30 * time.Second
	stepsEvery     = 500 * time.Millisecond
	// settingPatience bounds a read, since its steps are to the time at which it began.
	settingPatience = 3 * time.Second
)

func (r *runner) followRetention(ctx context.Context) error {
	readAt := r.clock() + retentionEvery
	var cleared protocol.Retention
	return r.every(ctx, stepsEvery, func() error {
		due, err := await(ctx, r, func(now time.Duration, deliver func(replica.DueSteps)) { deliver(r.node.Seats.DueSteps(now)) })
		if err != nil || !r.ready.Load() || len(due) == 0 && r.clock() < readAt {
			return nil
		}
		readAt = r.clock() + retentionEvery
		if setting, err := r.clearSteps(ctx, due, cleared); err == nil {
			cleared = setting
			r.post(func(now time.Duration) { r.node.Seats.NoteRetention(now, setting, due) })
		}
		return nil
	})
}

// clearSteps reads the setting, and has the empty feeder's ranges go ahead of those that are to step or to adopt it.
func (r *runner) clearSteps(ctx context.Context, due replica.DueSteps, last protocol.Retention) (protocol.Retention, error) {
	ctx, cancel := context.WithTimeout(ctx, settingPatience)
	defer cancel()
	held, err := ask(ctx, r, r.node.Seats.LatestRetention)
	if err != nil {
		return protocol.Retention{}, err
	}
	setting, err := r.gateway.RetentionSince(ctx, held.Version)
	if err != nil {
		return protocol.Retention{}, err
	}
	until := max(due.Until(), setting.Version)
	if last.Version == setting.Version && last.Period == setting.Period && last.Until >= until {
		return last, nil
	}
	until, err = r.gateway.ExpireEmptyFeeder(ctx, setting, until)
	return protocol.Retention{Version: setting.Version, Period: setting.Period, Until: until}, err
}

func (r *runner) purge(ctx context.Context) (*protocol.PurgeReply, error) {
	reply, err := await(ctx, r, func(now time.Duration, deliver func(protocol.PurgeReply)) { deliver(r.node.Seats.Purge(now)) })
	if r.hasLooseFiles() {
		reply.Remnants = append(reply.Remnants, "files that an error set aside, until its ranges have had three sound copies")
	}
	return &reply, err
}

func (r *runner) erase(ctx context.Context, method protocol.Method, data []byte) (*protocol.WriteResult, error) {
	request := new(protocol.EraseRequest)
	if _, err := request.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	result, err := await(ctx, r, func(now time.Duration, deliver func(protocol.WriteResult)) {
		r.node.Erase(now, method, request, deliver)
	})
	if set := request.Retention; set != nil && result.Fault.Code == protocol.OK && r.count.version.Swap(set.Version) != set.Version {
		r.saveCount(ctx)
	}
	if addr, ok := r.leaderNamedIn(&result); ok && request.Relay {
		result = r.relayErase(ctx, addr, *request, result)
	}
	return &result, err
}
