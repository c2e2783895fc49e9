package peers

import (
	"time"

	"meterline/internal/cluster"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Header

// Incarnation is drawn at random at every start of a node.
type Incarnation uint64

// Lag says how a node has lately been far slower than its peers.
type Lag uint8

// The lags.
const (
	KeepsUp Lag = iota
	SlowToAnswer
	SlowToSync
)

// Header opens every envelope between two nodes, so all traffic doubles as heartbeat.
type Header struct {
	From        cluster.Node
	Incarnation Incarnation
	// To is the incarnation that the contents are meant for, or zero if none is known.
	To Incarnation
	// Sent is a reading of the sender's clock. Echo returns the last Sent heard from
	// incarnation EchoOf, which was Held ago. Each side only ever compares its own readings.
	Sent       time.Duration
	Echo, Held time.Duration
	EchoOf     Incarnation
	// Trip is the sender's usual round trip to its peers.
	Trip time.Duration
	// Sync is how long its slower syncs take, or zero, and Lag how it compares with its peers in both.
	Sync time.Duration
	Lag  Lag
	// Watching asks for heartbeats in return, and Brisk for frequent ones.
	Watching, Brisk bool
	// Busy says that the sender has work, so that its partners stay brisk too.
	Busy bool
	// Overdue says that a heartbeat has not come, and asks for one at once by the surest way.
	Overdue bool
	// Bulk envelopes may wait in long queues, so they stand in for no heartbeat.
	Bulk bool
	// Stalled says that the sender's disk is not keeping up, so it should not lead.
	Stalled bool
	// Machine is sent about once a second.
	Machine *cluster.Machine
}
