package protocol

import (
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Aside
//msgp:limit arrays:4194304

// AsideRequest asks a node what it has set aside. With an ID it reads that store from a key on, or else discards it.
type AsideRequest struct {
	// Node is the name that the node must have, if there is an ID.
	Node    string
	ID      cluster.RangeID
	Discard bool
	From    keys.Key
}

// AsideReply has the list, or a chunk of points and the key that follows it.
type AsideReply struct {
	Fault  Fault
	Stores []Aside
	Chunk  []byte
	Next   keys.Key
	Last   bool
}

// Aside is a store.Aside.
type Aside struct {
	ID         cluster.RangeID
	Range      cluster.RangeID
	WrittenOff bool
	Span       keys.Span
	Bytes      int64
}

// ScrapRequest is an operator's word that the disks of some nodes are wiped or destroyed.
type ScrapRequest struct {
	Nodes []string
}

// ScrapReply has those of them that the node's ranges still count as former holders.
type ScrapReply struct {
	Left []string
}
