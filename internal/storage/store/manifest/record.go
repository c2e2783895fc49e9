// Package manifest keeps the durable list of a machine's stores and their
// files. docs/internals/formats/manifest.md describes the bytes.
package manifest

import (
	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Deletion
//msgp:vartuple Layer Hole Outline

// Edit is one atomic change: first the drops, then the stores.
type Edit struct {
	Dropped []cluster.RangeID `msg:"dropped"`
	Stores  []Store           `msg:"stores"`
	// Anew has the file written anew, since earlier edits may name what has been deleted.
	Anew bool `msg:"-"`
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
	// Outlines only spare a start reading the files.
	Outlines format.Field[format.V6, Outlines] `msg:"outlines"`
	// Doubted are layers that could not be read. Each makes a hole too.
	Doubted []Layer `msg:"doubted,omitempty"`

	Deletions    []Deletion `msg:"deletions,omitempty"`
	LastDeletion uint64     `msg:"last_deletion,omitempty"`
	Retired      uint64     `msg:"retired,omitempty"`
	// Epoch is that of the last fork in the store's history. See cluster.Fork.
	Epoch uint64 `msg:"epoch,omitempty"`
	// FedIn is the range's epoch when the store was last fed.
	FedIn uint64 `msg:"fed_in,omitempty"`
	// Of is the range that a store which is set aside came from. One that is WrittenOff awaits an operator.
	Of         cluster.RangeID `msg:"of,omitempty"`
	WrittenOff bool            `msg:"written_off,omitempty"`
}

// Layer is the part of a segment file that lies in Span. It answers for the
// writes with a log index in (Since, Through].
type Layer struct {
	File           uint64
	Sum            uint32
	Span           keys.Span
	Since, Through uint64
	// AsOf is the index through which deletions have been carried out on it.
	AsOf uint64
	// From and To bound the file's times, as in a Hole.
	From, To int64
}

// Outlines has one for each layer.
type Outlines []Outline

// Outline is what a layer's file says of itself, beyond what the Layer has.
type Outline struct {
	Size, Points, Series, SliceWidth int64
	// Share is the layer's part of Size.
	Share int64
	// HasStart and HasEnd say that the layer's bound is the file's. Keys beyond its span are not named, since its store would not hear of their deletion.
	HasStart, HasEnd bool
}

// Deletion hides the selected points in the layers whose AsOf is below Index.
type Deletion struct {
	Selection keys.Selection
	Index     uint64
	Lazy      bool
}

// Hole says that the writes with a log index in (Since, Through] are missing in Span.
type Hole struct {
	Span           keys.Span
	Since, Through uint64
	// Only the times From <= t < To are missing. Before version 4 both are absent, and any time may be.
	From, To int64
}
