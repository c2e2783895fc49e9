package replica

import (
	"fmt"

	"meterline/internal/cluster"
	"meterline/internal/replica/rangestate"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple seatMeta
//msgp:limit arrays:65536

const metaVersion = 1

// seatMeta is what a node stores about a seat, beside its log.
type seatMeta struct {
	// ID is zero in a tombstone, which is kept for good.
	ID cluster.SeatID
	// Known is the descriptor that told of the seat, or a later one. In a
	// tombstone it is the one that showed the seat to be gone.
	Known cluster.Route
	// Suspect marks a seat whose disk was empty or damaged, until it is cleared.
	Suspect bool
	// Forgotten lists the seats that an operator has declared gone.
	Forgotten []cluster.SeatID
	// FedAs is the seat under which the range's store was last fed.
	FedAs cluster.SeatID
}

func (m *seatMeta) encode() []byte {
	encoded, _ := m.MarshalMsg([]byte{metaVersion}) // cannot fail: all fields are plain
	return encoded
}

func decodeMeta(data []byte) (m seatMeta, err error) {
	if data[0] != metaVersion {
		return m, fmt.Errorf("seat record of format %d: %w", data[0], rangestate.ErrNewerFormat)
	}
	_, err = m.UnmarshalMsg(data[1:])
	return m, err
}
