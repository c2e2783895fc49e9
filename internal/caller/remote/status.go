package remote

import (
	"context"

	"meterline/internal/wire/protocol"
)

// Status asks the first node that knows it.
func (c *Cluster) Status(ctx context.Context) (protocol.StatusReply, error) {
	reply, _, err := AskAny(ctx, c, func(ctx context.Context, addr string) (reply protocol.StatusReply, err error) {
		if err = c.Ask(ctx, addr, QuickAnswer, protocol.MethodStatus, nil, &reply); err == nil {
			err = FaultError(addr, reply.Fault)
		}
		return reply, err
	})
	return reply, err
}
