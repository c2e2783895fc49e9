package protocol

import "time"

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple BundleRequest BundledWrite BundleReply
//msgp:limit arrays:4194304

const (
	// WideNodes is how many nodes a write must be waiting on to count as wide.
	WideNodes = 8
	// MaxBundledWrites bounds a bundle.
	MaxBundledWrites = 256
)

// BundleRequest carries what several wide writes have for one node.
type BundleRequest struct {
	Writes []BundledWrite
}

// BundledWrite is handled as a call of its own would be.
type BundledWrite struct {
	// Sooner is how long before the call's deadline this write's falls.
	Sooner time.Duration
	// Nodes is how many nodes the write is waiting on.
	Nodes uint32
	// Request is a WriteRequest.
	Request []byte `msg:",zerocopy"`
}

// BundleReply has a WriteReply for each write, in order.
type BundleReply struct {
	Replies [][]byte
	// Linger is how long the next bundle can go on filling, and still be in time for the node's next wave.
	Linger time.Duration
}
