package server

import (
	"context"
	"errors"

	"meterline/client"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// holders looks readings up for a client that may only write.
func (s *server) holders(ctx context.Context, data []byte, reply *transport.Reply) error {
	var request protocol.HoldersRequest
	if _, err := request.UnmarshalMsg(data); err != nil {
		return err
	}
	readings := make([]client.Reading, len(request.Readings))
	for i, r := range request.Readings {
		readings[i] = client.Reading(r)
	}
	var answer protocol.HoldersReply
	found, err := s.gateway.Holders(ctx, readings, request.Settle)
	switch {
	case errors.Is(err, client.ErrInvalid):
		answer.Fault = protocol.Fault{Code: protocol.Invalid, Message: err.Error()}
	case err != nil:
		answer.Fault = protocol.Fault{Code: protocol.Unavailable, Message: err.Error()}
	default:
		answer.IDs, answer.Alone = found.IDs, found.Alone
		for r, feeders := range found.Of {
			answer.Held = append(answer.Held, protocol.Held{Reading: protocol.Reading(r), Feeders: feeders})
		}
	}
	return finish(reply, &answer)
}
