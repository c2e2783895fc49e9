package protocol

import (
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

// InspectRequest asks a seat about its range, for an operator.
type InspectRequest struct {
	Range cluster.RangeID
	Start keys.Key
	// Level is the lowest level of the neighbours to name.
	Level uint8
}

// InspectReply is one seat's view. It is Moved if the node has no seat in the range.
type InspectReply struct {
	Fault Fault
	Route cluster.Route
	// Stats are complete only if the seat is Leading.
	Leading bool
	Stats   cluster.RangeStats
	// Near are the closest ranges of at least the level asked for, a few on each side.
	Near []cluster.Route
}
