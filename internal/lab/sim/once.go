package sim

import (
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A write that is applied twice shows in an answer only if a correction came between, and most such repeats
// are turned back for another reason. This check sees any second effect that a seat's snapshot records.

type writerIn struct {
	id     cluster.RangeID
	writer uint64
}

// receipt says that a write had taken effect by an index.
type receipt struct{ sequence, index uint64 }

// noteReceipts keeps the first acknowledgement of each writer's latest write.
func (w *world) noteReceipts(request *protocol.WriteRequest, reply *protocol.WriteReply) {
	for i, result := range reply.Results {
		key := writerIn{request.Pieces[i].Range, request.Writer}
		if result.Fault.Code == protocol.OK && !repeatable(&request.Pieces[i]) && request.Sequence > w.receipts[key].sequence {
			w.receipts[key] = receipt{request.Sequence, result.Index.Index()}
		}
	}
}

// repeatable reports whether a client sends a piece again though the range has forgotten it. Directory entries and notices have no value to undo.
func repeatable(piece *protocol.WritePiece) bool {
	return piece.Kind != whereabouts.Points || len(piece.Batch) > 0 && batch.Batch(piece.Batch).Within(keys.Space(keys.SpaceDirectory))
}

func (w *world) checkAppliedOnce(state *rangestate.State) {
	for _, row := range state.Retries.Writers {
		if first, ok := w.receipts[writerIn{state.Descriptor.ID, row.ID}]; ok && row.Sequence == first.sequence && row.Index > first.index {
			w.failf("write %x/%d was applied twice: in range %s by entry %d, and again at %d", row.ID, row.Sequence, state.Descriptor.ID, first.index, row.Index)
		}
	}
}
