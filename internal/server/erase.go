package server

import (
	"context"
	"time"

	"meterline/internal/protocol"
)

// retentionEvery is how often a node reads the setting. The command that changes it tells the ranges at once.
const retentionEvery = 30 * time.Second

func (r *runner) followRetention(ctx context.Context) error {
	return r.every(ctx, retentionEvery, func() error {
		if !r.ready.Load() {
			return nil
		}
		if setting, err := r.gateway.Retention(ctx); err == nil {
			r.post(func(now time.Duration) {
				r.node.Seats.NoteRetention(now, protocol.Retention{Version: setting.Version, Period: setting.Period})
			})
		}
		return nil
	})
}

func (r *runner) purge(ctx context.Context) (*protocol.PurgeReply, error) {
	reply, err := await(ctx, r, func(now time.Duration, deliver func(protocol.PurgeReply)) { deliver(r.node.Seats.Purge(now)) })
	if aside, listErr := r.node.FilesAside(); len(aside) > 0 || listErr != nil {
		reply.Remnants = append(reply.Remnants, "files that an error set aside, until every range has three sound copies")
	}
	return &reply, err
}
