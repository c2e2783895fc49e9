package scan

import (
	"time"

	"meterline/internal/caller/pin"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Sink is the operation for which scans read.
type Sink interface {
	// Skip reports whether the scans may go on past a gap. If not, it has doomed them.
	Skip(Gap) bool
	// Open sees each frame before it is read, and TakeEntries then what a digest's Steps have made of it.
	Open(*Frame)
	TakeEntries([]byte)
	// UnnamedFirst reports whether the empty feeder must have been read before any other is asked for.
	UnnamedFirst() bool
}

// Group is what all scans of one operation share: how they ask, and what the ranges have said.
type Group struct {
	route.Env
	Sink Sink
	// Failure dooms the operation.
	Failure error

	// These go in each request.
	View         protocol.View
	AheadOf      int64
	PassesSurvey bool
	// Background puts every call in class flow.Bulk, and the keeper at Near is asked first.
	Background bool
	Near       string
	// Inquiry is set if the scans ask for changes.
	Inquiry *Inquiry
	// Pins, if set, are what the scans of points read.
	Pins *pin.Set
	// Lists means that they are for names alone, which a reading with two values leaves whole.
	Lists bool
	// LooksUp means that they are for a write, and may have only that right.
	LooksUp bool
	// ForCopy means that they are for a copy, and so for many queries.
	ForCopy bool
	// WithExchanges means that the points which store those are wanted too, and Draining that no blocks are.
	WithExchanges, Draining bool
	// Outages is nil unless the operation goes on past ranges that cannot be read.
	Outages Outages

	// Said is what the ranges have said to scans of points as stored.
	Said   Standing
	IDRule IDRule
	// FoundAhead says that a keeper has found a reading from AheadOf on.
	FoundAhead bool
	// DisputedKeys covers the keys whose readings have two values.
	DisputedKeys keys.Span

	// legs counts those stepped in this step, and legsBefore in the last.
	legs, legsBefore int
	// The latest brief scan of points went to briefTo, at briefAt.
	briefTo string
	briefAt time.Duration
}

// Begin starts a step of the operation.
func (e *Group) Begin(now time.Duration) {
	e.Env.Begin(now)
	e.legs, e.legsBefore = 0, e.legs
}

// Doom fails the operation. It is closed once the caller's stack has unwound.
func (e *Group) Doom(err error) {
	if e.Failure == nil {
		e.Failure = err
	}
}
