package protocol

import "meterline/internal/cluster"

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple FarewellsHeld
//msgp:limit arrays:65536

// ShutdownStep is one of those that all nodes take together.
type ShutdownStep uint8

// The steps, in order.
const (
	// ShutdownHold keeps the node from beginning a split or a move for a few seconds. It is done once none is under way.
	ShutdownHold ShutdownStep = iota + 1
	// ShutdownPart stops its seats for good. It is done once they have stored their partners' farewells.
	ShutdownPart
	// ShutdownExit ends the process.
	ShutdownExit
)

// ShutdownRequest is repeated until its step is done.
type ShutdownRequest struct {
	Step ShutdownStep
	// Start is that of the RosterReply. A request that arrives late must not stop a later one.
	// A node whose disk has failed has none, and obeys any ShutdownExit.
	Start uint64
}

// ShutdownReply answers it.
type ShutdownReply struct {
	Fault Fault
	Done  bool
	// Held answers ShutdownPart.
	Held []FarewellsHeld
}

// FarewellsHeld says whether a seat has stored those of All the other voters of its range.
type FarewellsHeld struct {
	Range cluster.RangeID
	All   bool
}
