package server

import (
	"context"

	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// tellTags is for a writer who parses lines, and whose token cannot read the settings.
func (s *server) tellTags(ctx context.Context, reply *transport.Reply) error {
	tags, err := s.ignoredTags.Get(ctx, 0)
	answer := protocol.TagsReply{Ignored: tags.Value}
	if err != nil {
		answer.Fault = protocol.Fault{Code: protocol.Unavailable, Message: err.Error()}
	}
	return finish(reply, &answer)
}
