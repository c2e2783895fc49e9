package protocol

import "meterline/internal/base/format"

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Parcel ParcelItem ParcelReply ParcelAnswer
//msgp:limit arrays:4096

// MaxParcelItems is the most that a Parcel may have.
const MaxParcelItems = 4096

// Parcel is many requests to gatherers in one call: those of one write on their way to a courier, or of many from there to one gatherer.
type Parcel struct{ Items []ParcelItem }

// ParcelItem is one of them.
type ParcelItem struct {
	// To is the gatherer's address, or empty if that is the node which is called.
	To string
	// Begun is false for what would be a MethodWave. First marks a share's first offer, which would only wait at its gatherer for the beat.
	Begun, First bool
	// Carried is set by the courier. It tells the gatherer that the cluster is too large for senders to go to many ranges.
	Carried bool
	Request GatherRequest
}

// ParcelReply is one frame. The frames answer each item once, in any order.
type ParcelReply struct {
	Answers []ParcelAnswer
	// Short is set unless the node has time to spare.
	Short format.Field[format.V7, Shortage]
}

// Shortage says how a node lacks time.
type Shortage uint8

// The shortages.
const (
	// BusyCores: it keeps up, but has no room for more.
	BusyCores Shortage = iota + 1
	// AllShort: it is a courier with one of those below, but many of its gatherers lack time too.
	AllShort
	// FullCores: hardly any of their time is idle.
	FullCores
	// Stalls: the process is often held up, as by its host.
	Stalls
)

// IsDire reports whether another node had better carry or gather in its place.
func (s Shortage) IsDire() bool { return s > AllShort }

// ParcelAnswer is for the item at a position.
type ParcelAnswer struct {
	Item  uint32
	Reply GatherReply
}
