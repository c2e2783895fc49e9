package node

import (
	"bytes"
	"errors"

	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// Aside lists, reads or discards the stores that are set aside. Only the loop may discard. Reading waits for the disk.
func (n *Node) Aside(request *protocol.AsideRequest) *protocol.AsideReply {
	reply := new(protocol.AsideReply)
	switch st := n.Stores.Store(request.ID); {
	case request.ID == 0:
		for _, aside := range n.Stores.Aside() {
			reply.Stores = append(reply.Stores, protocol.Aside(aside))
		}
	case request.Node != n.Self.Name || st == nil || !st.IsAside():
		reply.Fault = n.fault(protocol.Invalid, "has nothing of that name set aside")
	case !request.Discard:
		err := store.ErrHole
		for errors.Is(err, store.ErrHole) { // each time, one more damaged part is left out
			err = readAside(st, request, reply)
		}
		if err != nil {
			reply.Fault = n.readFault(err)
		}
	case !n.Seats.Discard(request.ID):
		reply.Fault = n.fault(protocol.Invalid, "may still need those points for a repair, and deletes them itself once their range has three copies")
	}
	return reply
}

func readAside(st *store.Store, request *protocol.AsideRequest, reply *protocol.AsideReply) error {
	scan, err := st.ScanWhatIsLeft(request.From)
	if err != nil {
		return err
	}
	defer scan.Close()
	piece, err := scan.Next()
	reply.Chunk, reply.Next, reply.Last = bytes.Join(piece.Parts, nil), piece.Covered.End, piece.Last
	return err
}
