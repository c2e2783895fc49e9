package replica

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/node/peers"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple seatMeta
//msgp:tuple tenure keptFarewell
//msgp:replace peers.Incarnation with:uint64
//msgp:limit arrays:65536

// metaVersion 1 reads the same, but in 0.1.0 it had no ranks, and its seats a field less.
const metaVersion = 2

// seatMeta is what a node stores about a seat, beside its log.
type seatMeta struct {
	// ID is shared with the right halves of the range's splits.
	ID cluster.SeatID
	// Tombstone marks a seat that has been given up. It is kept for good.
	Tombstone bool
	// Known is the descriptor that told of the seat, or a later one. In a
	// tombstone it is the one that showed the seat to be gone.
	Known cluster.Route
	// Intact is empty for a seat whose disk was empty or damaged, until it is
	// cleared. Then it is the range's span: as far as this disk can tell, it has
	// lost nothing of the range, nor of any that splits off later.
	Intact keys.Span
	// Earlier are the intact seats that the node had in the range before this one, latest last.
	Earlier []tenure
	// Fenced lists the seats that have been forgotten, and have not since shown that they stopped.
	Fenced []cluster.SeatID
	// FedAs is the seat under which the range's store was last fed, and FedIn the range's epoch then.
	FedAs cluster.SeatID
	FedIn uint64
	// Ranks has the highest that is known of each seat, unless that is zero. It is never changed in place.
	Ranks []SeatRank
	// Offered is the applied index at which this disk's store was last offered for a salvage, or zero.
	Offered uint64
	// Spent means that the holes of that offer have been given up. Later ones are filled like any other keeper's.
	Spent bool
	// ClearedIn is the Config.Copy of the start that last cleared the seat.
	ClearedIn uint64
	// Farewells are those that the seat held at a shutdown. They are never changed in place.
	Farewells format.Field[format.V6, storedFarewells]
	// Uncleared are the starts since the seat last ran that stopped cleanly, latest last. See farewell.go.
	Uncleared format.Field[format.V7, starts]
}

// starts are incarnations of one node.
type starts []uint64

type storedFarewells []keptFarewell

// keptFarewell is that of another seat.
type keptFarewell struct {
	Seat     cluster.SeatID
	Farewell Farewell
	// Heir is the first later start that has asked, if any, but for those known never to have been cleared.
	Heir peers.Incarnation
}

// tenure is a seat, and the span over which the disk has lost nothing of it.
type tenure struct {
	ID     cluster.SeatID
	Intact keys.Span
}

// maxEarlier bounds seatMeta.Earlier. Beyond it, a disk may be taken for an empty one, which is safe.
const maxEarlier = 8

// tenures returns the seats that this disk vouches for, the present one last.
func (m *seatMeta) tenures() []tenure {
	kept := slices.Clone(m.Earlier[max(0, len(m.Earlier)-maxEarlier):])
	if m.Intact.Empty() {
		return kept
	}
	return append(kept, tenure{m.ID, m.Intact})
}

// vouchesFor reports whether a seat split off from one that the node has had in this
// range, and so cannot have been held and lost by this disk.
func (m *seatMeta) vouchesFor(id cluster.SeatID, d *cluster.Descriptor) bool {
	return d.ID != m.Known.ID && slices.ContainsFunc(m.tenures(), func(t tenure) bool { return t.ID == id && t.Intact.Contains(d.Span.Start) })
}

func (m *seatMeta) encode() []byte {
	encoded, _ := m.MarshalMsg([]byte{metaVersion}) // cannot fail: all fields are plain
	return encoded
}

func decodeMeta(data []byte) (m seatMeta, err error) {
	if err = format.CheckUpTo("a seat's record", data[0], metaVersion); err == nil {
		_, err = m.UnmarshalMsg(data[1:])
	}
	return m, err
}
