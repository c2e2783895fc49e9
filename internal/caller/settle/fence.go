package settle

import (
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Fence has the ranges of some records turn back the writes that are on their way, whose senders may have given up.
// Any delete does that for its whole range, so this is one of no times. A read that follows finds whatever arrived before it.
func Fence(c Cluster, note string, records keys.Span) error {
	return Tell(c, protocol.EraseRequest{Note: note, Spans: []keys.Span{records}})
}
