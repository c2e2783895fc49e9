package gather

import (
	"time"

	"meterline/internal/caller/write"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A cluster at version 6 has no adds, and gathers by package tickets. That has its part through these.

// FormerSender is a client's side.
type FormerSender interface {
	// Scatter begins to offer a write's shares.
	Scatter(*Dispatch) write.Stage
}

// FormerGatherer is a node's side.
type FormerGatherer interface {
	// Take returns the answer to an item, unless that is to come from a task.
	Take(item *protocol.ParcelItem, answer func(*protocol.GatherReply)) *protocol.GatherReply
	// FromStock returns a courier's own answer to an item for addr, or nil. Stock sees each answer that it carries back.
	FromStock(now time.Duration, addr string, item *protocol.ParcelItem) *protocol.GatherReply
	Stock(addr string, span keys.Span, reply *protocol.GatherReply)
}
