package protocol

import "meterline/internal/points/declared"

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Reading Held
//msgp:replace declared.IDs with:uint8
//msgp:limit arrays:8192

// MaxReadings bounds a HoldersRequest.
const MaxReadings = 8192

// Reading names a point without its feeder.
type Reading struct {
	Meter, Channel string
	Time           int64
}

// HoldersRequest asks which feeders hold some readings, so that a client that
// may not read can send a correction to the right one.
type HoldersRequest struct {
	Readings []Reading
	// Settle asks that no earlier write may yet bring a reading that is not found.
	Settle bool
}

// HoldersReply lists the readings that were found.
type HoldersReply struct {
	Fault Fault
	Held  []Held
	IDs   declared.IDs
	// Alone says that none of the meters has a named feeder that is joined to the empty one.
	Alone bool
}

// Held is a reading and the feeders that hold it.
type Held struct {
	Reading Reading
	Feeders []string
}
