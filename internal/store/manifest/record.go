// Package manifest keeps the durable list of a machine's stores and their
// files. docs/formats/manifest.md describes the bytes.
package manifest

import (
	"meterline/internal/cluster"
	"meterline/internal/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Layer Hole
//msgp:limit arrays:1048576

// Edit is one atomic change: first the drops, then the stores.
type Edit struct {
	Dropped []cluster.RangeID `msg:"dropped"`
	Stores  []Store           `msg:"stores"`
}

// Store is the whole durable state of one store. It replaces any earlier one.
type Store struct {
	ID      cluster.RangeID `msg:"id"`
	Span    keys.Span       `msg:"span"`
	Flushed uint64          `msg:"flushed"`
	Clock   int64           `msg:"clock"`
	Voters  int64           `msg:"voters"`
	Layers  []Layer         `msg:"layers"` // lowest precedence first
	Holes   []Hole          `msg:"holes"`
	// Doubted are layers that could not be read. Each makes a hole too.
	Doubted []Layer `msg:"doubted,omitempty"`
}

// Layer is the part of a segment file that lies in Span. It answers for the
// writes with a log index in (Since, Through].
type Layer struct {
	File           uint64
	Sum            uint32
	Span           keys.Span
	Since, Through uint64
}

// Hole says that the writes with a log index in (Since, Through] are missing in Span.
type Hole struct {
	Span           keys.Span
	Since, Through uint64
}
